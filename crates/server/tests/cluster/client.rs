//! The client's handling of failed nodes, dropped futures and lost responses, in virtual time.

use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use piecelog_client::{
    Bytes, Client, ClientOptions, ErrorKind, File, TransactionMode, Version, VersionSelector,
};
use piecelog_proto::GroupId;
use piecelog_proto::cluster::REPLICA_COUNT;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_server::NodeOptions;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{
    TestCluster, assign_roles, create_spec, read_text, run_cluster, run_unstarted,
    wait_until_resolved,
};

pub const LOG_NODE_COUNT: usize = 3;
const MAX_OPERATION_DURATION: Duration = Duration::from_millis(100);

/// Runs `scenario` on a cluster whose first nodes have only the log role, and the rest only storage.
pub fn run_split_cluster(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    let node_count = LOG_NODE_COUNT + storage_node_count;
    let mut spec = create_spec(node_count);
    assign_roles(&mut spec, LOG_NODE_COUNT);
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
    client
        .router()
        .pool()
        .call(&endpoint, &GetStorageStatus {}, deadline)
        .await
        .unwrap()
        .piece_bytes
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
fn copies_for_a_silent_member_are_left_to_repair_unless_the_quorum_needs_them() {
    run_split_cluster(3, async |cluster, client, file| {
        let (network, machine) = (&cluster.simulation.network, &cluster.machines[LOG_NODE_COUNT]);
        let (piece_count, piece_bytes) = (100, 4096);
        let append_piece =
            async || file.append(vec![1; piece_bytes as usize].into()).await.unwrap();
        machine.pause_process();
        for _ in 0..piece_count {
            tokio::join!(append_piece(), sleep(Duration::from_millis(20)));
        }
        let set_repair_blocked = |is_blocked| {
            for peer in &cluster.machines[LOG_NODE_COUNT + 1..] {
                network.set_link_blocked(peer.host(), machine.host(), is_blocked);
            }
        };
        set_repair_blocked(true);
        network.set_link_blocked("client", cluster.machines[LOG_NODE_COUNT + 1].host(), true);
        machine.resume_process();
        timeout(MAX_OPERATION_DURATION, append_piece()).await.unwrap();
        let byte_count = count_stored_bytes(cluster, client).await;
        assert!(byte_count < piece_count * piece_bytes / 5, "{byte_count} bytes were queued");

        set_repair_blocked(false);
        sleep(Duration::from_secs(3)).await;
        assert!(count_stored_bytes(cluster, client).await > piece_count * piece_bytes);
    });
}

#[test]
fn an_upload_to_a_group_with_two_paused_members_is_hedged() {
    run_split_cluster(5, async |cluster, _, file| {
        for pair in cluster.machines[LOG_NODE_COUNT..].windows(2) {
            pair.iter().for_each(|machine| machine.pause_process());
            for _ in 0..30 {
                let write = file.append("x".into());
                timeout(MAX_OPERATION_DURATION, write).await.unwrap().unwrap();
            }
            pair.iter().for_each(|machine| machine.resume_process());
            sleep(Duration::from_secs(10)).await;
        }
    });
}

#[test]
fn an_upload_is_hedged_during_first_handshakes_only_after_two_seconds() {
    run_split_cluster(9, async |cluster, _, _| {
        // A storage node that served as the seed would need no handshake.
        let mut access = cluster.configs.client.clone();
        access.seeds.truncate(LOG_NODE_COUNT);
        let client = cluster.connect_with(access).await.unwrap();
        let file = client.open("/grid").await.unwrap();
        file.truncate(0).await.unwrap();
        let count_connections = || client.router().pool().list_connected_addresses().len();
        let expected_count = count_connections() + REPLICA_COUNT;
        cluster.machines[LOG_NODE_COUNT..].iter().for_each(|machine| machine.pause_process());
        let mut write = pin!(file.append("x".into()));
        timeout(Duration::from_millis(1900), &mut write).await.unwrap_err();
        assert_eq!(count_connections(), expected_count);
        timeout(Duration::from_millis(2100), &mut write).await.unwrap_err();
        assert!(count_connections() > expected_count);
    });
}

#[test]
fn an_upload_is_hedged_at_once_during_a_reconnection() {
    run_split_cluster(5, async |cluster, _, file| {
        check_operation_durations(file).await;
        // The nodes stay up in the map, so the client keeps trying them.
        for pair in cluster.machines[LOG_NODE_COUNT..].windows(2) {
            let set_links_blocked = |is_blocked| {
                for machine in pair {
                    cluster.simulation.network.set_link_blocked(
                        "client",
                        machine.host(),
                        is_blocked,
                    );
                }
            };
            set_links_blocked(true);
            for _ in 0..400 {
                timeout(MAX_OPERATION_DURATION, file.append("x".into())).await.unwrap().unwrap();
                sleep(Duration::from_millis(50)).await;
            }
            set_links_blocked(false);
            sleep(Duration::from_secs(10)).await;
        }
    });
}

#[test]
fn files_are_created_while_the_root_leader_cannot_reach_a_log_leader() {
    for node_count in [3, 5] {
        run_cluster(node_count, async |cluster, client| {
            for offset in 1..node_count {
                // Each group returns to its preferred leader.
                sleep(Duration::from_secs(30)).await;
                client.lookup("/").await.unwrap();
                let leader = client.router().get_presumed_leader(GroupId::ROOT);
                let index =
                    (0..node_count).find(|&index| Some(cluster.get_node_id(index)) == leader);
                let [first, second] = [0, offset]
                    .map(|offset| cluster.machines[(index.unwrap() + offset) % node_count].host());
                let set_link_blocked = |is_blocked| {
                    cluster.simulation.network.set_link_blocked(first, second, is_blocked);
                    cluster.simulation.network.set_link_blocked(second, first, is_blocked);
                };
                set_link_blocked(true);
                let start_time = Instant::now();
                for file_index in 0..32 {
                    let file = client.create(&format!("/{offset}/{file_index}"), false).await;
                    file.unwrap().append("x".into()).await.unwrap();
                }
                let duration = start_time.elapsed();
                assert!(duration < Duration::from_secs(10), "{duration:?}");
                set_link_blocked(false);
            }
        });
    }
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

#[test]
fn a_pin_whose_lease_is_forgotten_is_requested_again_until_the_timeout() {
    run_split_cluster(3, async |cluster, _, _| {
        let outage = NodeOptions::default().history.result_retention + Duration::from_mins(1);
        let options = ClientOptions { timeout: 2 * outage, ..Default::default() };
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = Client::connect(environment, access, options).await.unwrap();
        let file = client.open("/grid").await.unwrap();
        let expected = file.append("x".into()).await.unwrap().version;
        let set_requests_blocked = |is_blocked| {
            for machine in &cluster.machines {
                cluster.simulation.network.set_link_blocked("client", machine.host(), is_blocked);
            }
        };
        set_requests_blocked(true);
        let end_outage = sleep(outage).map(|()| set_requests_blocked(false));
        let (result, ()) = tokio::join!(file.pin(VersionSelector::Latest), end_outage);
        assert_eq!(result.unwrap().version(), expected);
    });
}

#[test]
fn a_stale_open_learns_of_a_fencing_restore_from_the_majority() {
    run_split_cluster(3, async |cluster, client, _| {
        // A new client asks a follower of some group first, which applies the restore late.
        for path in (0..8).map(|index| format!("/{index}")) {
            let new_client = cluster.connect_client().await;
            let file = client.create(&path, false).await.unwrap();
            file.restore(VersionSelector::Latest, true).await.unwrap();
            new_client.open_stale(&path).await.unwrap().append("x".into()).await.unwrap();
        }
    });
}

/// Completes a file, renames it or its directory, and reads it when only the root leader runs.
fn read_published_file_without_majority(is_directory_renamed: bool) {
    run_split_cluster(3, async |cluster, client, _| {
        sleep(Duration::from_secs(30)).await;
        let reader = cluster.connect_client().await;
        let get_leader = |group| client.router().get_presumed_leader(group);
        let file = loop {
            let file = client.create("/draft/grid", false).await.unwrap();
            file.append("header ".into()).await.unwrap();
            if get_leader(file.key().group) != get_leader(GroupId::ROOT) {
                break file;
            }
            client.remove("/draft/grid").await.unwrap();
        };
        sleep(Duration::from_secs(1)).await;
        // The root leader's log replica misses the next commit. A file's rename needs that link.
        let [log_host, root_host] = [file.key().group, GroupId::ROOT].map(|group| {
            let is_leader = |&index: &usize| Some(cluster.get_node_id(index)) == get_leader(group);
            cluster.machines[(0..LOG_NODE_COUNT).find(is_leader).unwrap()].host()
        });
        cluster.simulation.network.set_link_blocked(log_host, root_host, is_directory_renamed);
        let version = file.append("data".into()).await.unwrap().version;
        if is_directory_renamed {
            client.rename("/draft", "/final", false).await.unwrap();
        } else {
            client.rename("/draft/grid", "/final/grid", false).await.unwrap();
        }
        for index in 0..LOG_NODE_COUNT {
            if Some(cluster.get_node_id(index)) != get_leader(GroupId::ROOT) {
                cluster.cut_power(index);
            }
        }
        match async { reader.open_stale("/final/grid").await?.read_stale(0, 100).await }.await {
            Ok(result) => assert_eq!(result.version, version, "the path never had this version"),
            Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable),
        }
    });
}

#[test]
fn a_stale_read_returns_no_version_from_before_the_rename_of_its_file() {
    read_published_file_without_majority(false);
}

#[test]
fn a_stale_read_returns_no_version_from_before_the_rename_of_its_directory() {
    read_published_file_without_majority(true);
}

#[test]
fn a_stale_open_returns_no_file_whose_absence_a_change_has_shown() {
    for call in ["remove", "rename", "create_directory", "lookup", "create"] {
        run_cluster(3, async move |cluster, client| {
            client.create("/run/grid", false).await.unwrap();
            client.create("/other", false).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            client.remove("/run/grid").await.unwrap();
            let reader = cluster.connect_client().await;
            let (result, expected) = match call {
                "remove" => (reader.remove("/run/grid").await, Err(ErrorKind::NotFound)),
                "rename" => {
                    (reader.rename("/run/grid", "/other", true).await, Err(ErrorKind::NotFound))
                }
                "create_directory" => {
                    client.remove("/run").await.unwrap();
                    (reader.create_directory("/run", false).await, Ok(()))
                }
                // The error does not tell which ancestor is a file.
                "lookup" => {
                    client.remove("/run").await.unwrap();
                    client.create("/run", false).await.unwrap();
                    (
                        reader.lookup("/run/other/grid").await.map(drop),
                        Err(ErrorKind::NotADirectory),
                    )
                }
                _ => {
                    client.create_directory("/run/grid", false).await.unwrap();
                    (reader.create("/run/grid", true).await.map(drop), Err(ErrorKind::IsADirectory))
                }
            };
            assert_eq!(result.map_err(|error| error.kind), expected, "{call}");
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            let result = reader.open_stale("/run/grid").await.map(drop);
            assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::Unavailable), "{call}");
            cluster.connect_client().await.open_stale("/other").await.unwrap();
            cluster.start_nodes(1..3).await;
        });
    }
}
