//! How fast, in which order and how often the data of a lost storage node is copied.
//!
//! The repair rate is low, so that it alone determines the virtual time.

use std::cell::Cell;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use futures::{StreamExt, stream};
use piecelog_admin::verify_path;
use piecelog_client::{Bytes, Client};
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::disks::{ListDisks, WriteCause};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::storage::GetStorageStatus;
use tokio::time::{Instant, sleep};

use crate::client::run_split_cluster;
use crate::fixture::{TestCluster, change_node, create_spec, run_unstarted, wait_until_resolved};

/// The nodes before this one have only the log role, and the others only the storage role.
const FIRST_STORAGE_INDEX: usize = 3;
const PIECE_BYTES: usize = 48 << 10;
const REPAIR_RATE: ByteSize = ByteSize::kib(128);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `scenario` after 30 short-lived clients per storage node have each appended four pieces.
fn run_with_data(node_count: usize, scenario: impl AsyncFnOnce(&mut TestCluster, &Client)) {
    let mut spec = create_spec(FIRST_STORAGE_INDEX + node_count);
    spec.settings.log_group_count = 1;
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        let storage = index >= FIRST_STORAGE_INDEX;
        node.roles = NodeRoles { log: !storage, storage };
        node.limits.compaction_rate = Some(Default::default());
        node.limits.repair_rate = Some(REPAIR_RATE);
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..FIRST_STORAGE_INDEX + node_count).await;
        cluster.wait_until_ready().await;
        let content = Bytes::from_iter((0..PIECE_BYTES).map(|index| (index % 251) as u8));
        let append_pieces = async |_| {
            let file = cluster.connect_client().await.create("/output", true).await.unwrap();
            for _ in 0..4 {
                file.append(content.clone()).await.unwrap();
            }
        };
        stream::iter(0..30 * node_count).for_each_concurrent(30, append_pieces).await;
        sleep(Duration::from_secs(5)).await;
        let client = cluster.connect_client().await;
        scenario(cluster, &client).await;
        let report = verify_path(&client, "/output", drop).await.unwrap();
        assert!(report.is_success() && report.pending_piece_count == 0, "{report}");
    });
}

async fn fetch_piece_bytes(client: &Client, node: NodeId) -> u64 {
    client.router().call_member(node, &GetStorageStatus {}, CALL_TIMEOUT).await.unwrap().piece_bytes
}

/// Returns the bytes that repair has written on each storage node that is up.
async fn fetch_repair_bytes(cluster: &TestCluster, client: &Client) -> Vec<u64> {
    let map = cluster.get_map();
    client.router().install_map(map.clone());
    let nodes = map.nodes.iter().filter(|(_, info)| info.roles.storage && info.is_up);
    let calls = nodes.map(async |(&node, _)| {
        let disks = client.router().call_member(node, &ListDisks {}, CALL_TIMEOUT).await.unwrap();
        let writes = disks.into_iter().flat_map(|disk| disk.written_bytes);
        writes
            .filter(|&(cause, _)| cause == WriteCause::Repair)
            .map(|(_, bytes)| bytes)
            .sum::<u64>()
    });
    join_all(calls).await
}

fn is_settled(map: &ClusterMap, lost_node: NodeId) -> bool {
    !map.nodes.contains_key(&lost_node)
        && map.storage_groups.values().all(|group| group.previous.is_empty())
}

/// Returns how long one node takes for `byte_count` bytes of shards, each of which costs 8 KiB more.
fn compute_repair_duration(byte_count: u64) -> Duration {
    let shard_count = byte_count / (PIECE_BYTES as u64 / 4);
    Duration::from_secs_f64((byte_count + shard_count * (8 << 10)) as f64 / REPAIR_RATE.0 as f64)
}

async fn lose_nodes(cluster: &mut TestCluster, client: &Client, indexes: &[usize]) -> Vec<NodeId> {
    let nodes = Vec::from_iter(indexes.iter().map(|&index| cluster.get_node_id(index)));
    for &index in indexes {
        cluster.machines[index].kill_process();
        cluster.cut_power(index);
    }
    let declarations = nodes.iter().map(|&node| change_node(client, node, NodeChange::DeclareLost));
    join_all(declarations).await.into_iter().for_each(Result::unwrap);
    nodes
}

/// Returns the rate of a rebuild, in multiples of the repair rate of one node.
fn measure_rebuild(node_count: usize) -> f64 {
    let factor = Cell::new(0.0);
    run_with_data(node_count, async |cluster, client| {
        let lost_bytes = fetch_piece_bytes(client, cluster.get_node_id(FIRST_STORAGE_INDEX)).await;
        let node = lose_nodes(cluster, client, &[FIRST_STORAGE_INDEX]).await[0];
        let start_time = Instant::now();
        wait_until_resolved(async || {
            let byte_count: u64 = fetch_repair_bytes(cluster, client).await.iter().sum();
            (byte_count < lost_bytes).then(|| format!("{byte_count} of {lost_bytes} bytes"))
        })
        .await;
        factor.set(lost_bytes as f64 / start_time.elapsed().as_secs_f64() / REPAIR_RATE.0 as f64);
        cluster.wait_for_map(|map| is_settled(map, node)).await;
    });
    println!("{node_count} nodes rebuild at {:.2} times the repair rate", factor.get());
    factor.get()
}

#[test]
fn the_rate_of_a_rebuild_grows_with_the_cluster() {
    let [small, large] = [12, 36].map(measure_rebuild);
    // Six receivers that decode by themselves can reach 1.3.
    assert!(large > 3.5 && large > 2.0 * small, "{small} and {large} times the repair rate");
}

#[test]
fn the_data_of_a_wiped_node_is_copied_once() {
    run_with_data(9, async |cluster, client| {
        let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
        let lost_bytes = fetch_piece_bytes(client, node).await;
        cluster.wipe_node(FIRST_STORAGE_INDEX);
        cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
        sleep(compute_repair_duration(lost_bytes) + Duration::from_secs(5)).await;
        assert!(is_settled(&cluster.get_map(), node), "{:?}", cluster.get_map());
        sleep(Duration::from_secs(30)).await;
        let mut byte_counts = fetch_repair_bytes(cluster, client).await;
        byte_counts.retain(|&byte_count| byte_count > 0);
        assert_eq!(byte_counts, [lost_bytes]);
    });
}

#[test]
fn groups_that_have_lost_two_members_are_rebuilt_first() {
    run_with_data(12, async |cluster, client| {
        let old_map = cluster.get_map();
        let nodes =
            lose_nodes(cluster, client, &[FIRST_STORAGE_INDEX, FIRST_STORAGE_INDEX + 1]).await;
        let measure_duration = async |lost_count| {
            let groups = old_map.storage_groups.iter().filter(|(_, group)| {
                let lost_members = group.current.members.iter().filter(|id| nodes.contains(id));
                group.scheme.is_coded() && lost_members.count() == lost_count
            });
            let (ids, start_time) = (Vec::from_iter(groups.map(|(id, _)| id)), Instant::now());
            assert!(!ids.is_empty());
            let is_rebuilt = |map: &ClusterMap| {
                let mut holders = ids.iter().flat_map(|id| map.storage_groups[id].list_holders());
                holders.all(|holder| !nodes.contains(&holder))
            };
            cluster.wait_for_map(is_rebuilt).await;
            start_time.elapsed()
        };
        let (two_lost, one_lost) = tokio::join!(measure_duration(2), measure_duration(1));
        println!("two lost members: {two_lost:?}; one: {one_lost:?}");
        // Each of these groups has twice as much to rebuild.
        assert!(two_lost < one_lost, "{two_lost:?} and {one_lost:?}");
    });
}

#[test]
fn a_decoder_with_a_repair_backlog_of_its_own_does_not_stop_a_rebuild() {
    run_split_cluster(9, async |cluster, client, _| {
        let append_pieces = async |cluster: &TestCluster, length, count| {
            let append = async |_| {
                let file = cluster.connect_client().await.open("/grid").await.unwrap();
                for _ in 0..count {
                    file.append(vec![7; length].into()).await.unwrap();
                }
            };
            stream::iter(0..60).for_each_concurrent(30, append).await;
            sleep(Duration::from_secs(5)).await;
        };
        let busy_index = FIRST_STORAGE_INDEX + 1;
        let busy_node = cluster.get_node_id(busy_index);
        append_pieces(cluster, PIECE_BYTES, 4).await;
        let image = cluster.machines[busy_index].disk().copy_files();
        append_pieces(cluster, client.options().min_coded_bytes - 1, 20).await;
        cluster.shut_down_node(busy_index).await;
        cluster.machines[busy_index].disk().restore_files(image);
        cluster.configs.nodes[busy_index].limits.repair_rate = Some(ByteSize::kib(64));
        cluster.start_nodes([busy_index]).await;
        sleep(Duration::from_secs(5)).await;

        let old_map = cluster.get_map();
        let node = lose_nodes(cluster, client, &[FIRST_STORAGE_INDEX]).await[0];
        let groups = old_map.storage_groups.iter().filter(|(_, group)| {
            let members = &group.current.members;
            group.scheme.is_coded() && members.contains(&node) && members.contains(&busy_node)
        });
        let (ids, start_time) = (Vec::from_iter(groups.map(|(id, _)| id)), Instant::now());
        assert!(!ids.is_empty());
        let is_rebuilt = |map: &ClusterMap| {
            ids.iter().all(|id| !map.storage_groups[id].list_holders().contains(&node))
        };
        cluster.wait_for_map(is_rebuilt).await;
        assert!(start_time.elapsed() < Duration::from_secs(25), "{:?}", start_time.elapsed());
        let status = client.router().call_member(busy_node, &GetStorageStatus {}, CALL_TIMEOUT);
        assert!(status.await.unwrap().repair_backlog_count > 0);
    });
}

#[test]
fn reads_of_a_hot_file_do_not_stall_during_a_rebuild() {
    for is_wiped in [false, true] {
        run_with_data(12, async |cluster, client| {
            let (end_time, mut files) = (Instant::now() + Duration::from_secs(25), Vec::new());
            for _ in 0..12 {
                files.push(cluster.connect_client().await.create("/hot", true).await.unwrap());
            }
            let reader = files.pop().unwrap();
            let writers = files.iter().zip(0..).map(async |(file, index)| {
                for step in (0..).take_while(|_| Instant::now() < end_time) {
                    let offset = (index * 7919 + step * 104_729) % (1 << 20);
                    file.write(offset, vec![step as u8; 40_000].into()).await.unwrap();
                    sleep(Duration::from_millis(500)).await;
                }
            });
            let read_repeatedly = async {
                while Instant::now() < end_time {
                    let start_time = Instant::now();
                    reader.read(0, 1 << 20).await.unwrap();
                    assert!(
                        start_time.elapsed() < Duration::from_millis(500),
                        "{:?}",
                        start_time.elapsed()
                    );
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            let lose_node = async {
                sleep(Duration::from_secs(5)).await;
                if is_wiped {
                    cluster.wipe_node(FIRST_STORAGE_INDEX);
                    cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
                } else {
                    lose_nodes(cluster, client, &[FIRST_STORAGE_INDEX]).await;
                }
            };
            tokio::join!(join_all(writers), read_repeatedly, lose_node);
            cluster.wait_for_map(|map| is_settled(map, node)).await;
        });
    }
}
