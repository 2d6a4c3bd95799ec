//! The client's handling of failed nodes, dropped futures and lost responses, in virtual time.

use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use piecelog_client::{Bytes, Client, ErrorKind, File, TransactionMode, Version, VersionSelector};
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::storage::GetStorageStatus;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, read_text, run_unstarted, wait_until_resolved};

const LOG_NODE_COUNT: usize = 3;
const MAX_OPERATION_DURATION: Duration = Duration::from_millis(100);

/// Runs `scenario` on a cluster whose first nodes have only the log role, and the rest only storage.
fn run_split_cluster(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    let node_count = LOG_NODE_COUNT + storage_node_count;
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < LOG_NODE_COUNT, storage: index >= LOG_NODE_COUNT };
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/grid", false).await.unwrap();
        file.write(0, "first".into()).await.unwrap();
        scenario(cluster, &client, &file).await;
    });
}

/// Writes and reads for long enough that suspicions, keepalives and node liveness all time out.
async fn check_operation_durations(file: &File) {
    for index in 0..=u8::MAX {
        let data = Bytes::from(vec![index; 5000]);
        let start_time = Instant::now();
        file.write(0, data.clone()).await.unwrap();
        let write_duration = start_time.elapsed();
        assert_eq!(file.read(0, 5000).await.unwrap().data, data);
        let durations = [write_duration, start_time.elapsed() - write_duration];
        assert!(
            durations.iter().all(|&duration| duration < MAX_OPERATION_DURATION),
            "{durations:?}"
        );
        sleep(Duration::from_millis(50)).await;
    }
}

async fn count_stored_bytes(cluster: &TestCluster, client: &Client) -> u64 {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(LOG_NODE_COUNT)).unwrap();
    let deadline = Instant::now() + client.options().timeout;
    client.router().pool().call(&endpoint, &GetStorageStatus, deadline).await.unwrap().piece_bytes
}

fn block_log_responses(cluster: &TestCluster, is_blocked: bool) {
    for machine in &cluster.machines[..LOG_NODE_COUNT] {
        cluster.simulation.network.set_link_blocked(machine.host(), "client", is_blocked);
    }
}

#[test]
fn a_paused_slow_or_killed_storage_node_delays_no_operation() {
    for storage_node_count in [3, 5] {
        run_split_cluster(storage_node_count, async |cluster, _, file| {
            let (machine, network) =
                (&cluster.machines[LOG_NODE_COUNT], &cluster.simulation.network);
            machine.pause_process();
            check_operation_durations(file).await;
            machine.resume_process();
            cluster.wait_until_ready().await;

            network.set_added_latency(machine.host(), Duration::from_millis(300));
            check_operation_durations(file).await;
            network.set_added_latency(machine.host(), Duration::ZERO);

            cluster.cut_power(LOG_NODE_COUNT);
            check_operation_durations(file).await;
            cluster.start_nodes([LOG_NODE_COUNT]).await;
            check_operation_durations(file).await;
        });
    }
}

#[test]
fn an_upload_to_a_group_with_two_paused_members_is_hedged() {
    run_split_cluster(5, async |cluster, _, file| {
        for pair in cluster.machines[LOG_NODE_COUNT..].windows(2) {
            pair.iter().for_each(|machine| machine.pause_process());
            for _ in 0..30 {
                let write = file.append("x".into());
                tokio::time::timeout(MAX_OPERATION_DURATION, write).await.unwrap().unwrap();
            }
            pair.iter().for_each(|machine| machine.resume_process());
            sleep(Duration::from_secs(10)).await;
        }
    });
}

#[test]
fn an_interrupted_transaction_cannot_commit_and_its_pieces_are_reclaimed() {
    run_split_cluster(3, async |cluster, client, file| {
        let mut transaction = file.begin_transaction(TransactionMode::Write);
        assert_eq!(transaction.write(0, vec![1; 20 << 20].into()).now_or_never(), None);
        sleep(Duration::from_secs(30)).await;
        assert!(count_stored_bytes(cluster, client).await >= 15 << 20);

        assert_eq!(transaction.commit().await.unwrap_err().kind, ErrorKind::InvalidArgument);

        wait_until_resolved(async || {
            let byte_count = count_stored_bytes(cluster, client).await;
            (byte_count >= 1 << 20).then(|| format!("{byte_count} bytes are stored"))
        })
        .await;
        assert_eq!(read_text(file).await.unwrap(), "first");
    });
}

#[test]
fn an_append_whose_response_is_lost_applies_once() {
    run_split_cluster(3, async |cluster, _, file| {
        // A reset drops a response in transit only with some probability.
        for expected_version in (2..22).map(Version) {
            block_log_responses(cluster, true);
            let reconnect = async {
                sleep(Duration::from_secs(1)).await;
                cluster.simulation.network.reset_connections("client");
                block_log_responses(cluster, false);
            };
            let (result, ()) = tokio::join!(file.append("x".into()), reconnect);
            assert_eq!(result.unwrap().version, expected_version);
            assert_eq!(file.stat().await.unwrap().version, expected_version);
        }
        assert_eq!(read_text(file).await.unwrap(), format!("first{}", "x".repeat(20)));
    });
}

#[test]
fn an_append_whose_responses_are_all_lost_has_an_unknown_outcome() {
    run_split_cluster(3, async |cluster, _, file| {
        block_log_responses(cluster, true);
        let error = file.append(" second".into()).await.unwrap_err();
        block_log_responses(cluster, false);
        let text = read_text(file).await.unwrap();
        assert_eq!((error.kind, &*text), (ErrorKind::OutcomeUnknown, "first second"), "{error}");
    });
}

#[test]
fn a_write_without_a_storage_quorum_is_unavailable() {
    run_split_cluster(3, async |cluster, _, file| {
        cluster.cut_power(LOG_NODE_COUNT);
        cluster.cut_power(LOG_NODE_COUNT + 1);
        assert_eq!(file.append("lost".into()).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(file.stat().await.unwrap().version, Version(1));
    });
}

#[test]
fn a_write_to_full_disks_fails_at_once() {
    run_split_cluster(3, async |cluster, _, file| {
        for disk in cluster.machines[LOG_NODE_COUNT..].iter().map(|machine| machine.disk()) {
            let used_bytes = disk.count_used_bytes();
            disk.update_faults(|faults| faults.capacity_bytes = used_bytes);
        }
        sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        let error = file.write(0, vec![1; 64 << 20].into()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::NoSpace, "{error}");
        assert!(start_time.elapsed() < Duration::from_secs(1));
        assert_eq!(read_text(file).await.unwrap(), "first");
    });
}

#[test]
fn a_paused_scan_pins_its_version_implicitly() {
    run_split_cluster(3, async |_, _, file| {
        let end_offset = 100 << 20;
        file.set_retention(Some(Duration::from_secs(1)), Some(0)).await.unwrap();
        file.write(end_offset, "old".into()).await.unwrap();
        let mut scan =
            file.open_unpinned(VersionSelector::Latest, false).await.unwrap().scan(0, u64::MAX);
        assert!(scan.try_next().await.unwrap().unwrap().starts_with(b"first"));

        file.write(end_offset, "new".into()).await.unwrap();
        sleep(Duration::from_secs(60)).await;

        let chunks: Vec<Bytes> = scan.try_collect().await.unwrap();
        assert!(chunks.last().unwrap().ends_with(b"old"));
    });
}
