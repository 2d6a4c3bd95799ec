//! Repair, conversion and status of coded groups.

use std::time::Duration;

use piecelog_admin::{
    FsckReport, Health, collect_cluster_status, fetch_settings, update_settings, verify_path,
};
use piecelog_client::{Bytes, Client, File};
use piecelog_erasure::encode_piece;
use piecelog_proto::cluster::{ClusterMap, NodeRoles, Redundancy};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::storage::{
    FetchParts, Fragment, FragmentStatus, PartKind, UploadCause, UploadPart,
};
use piecelog_proto::{Epoch, ErrorKind, GroupId, NodeId, PieceId, RpcError};
use tokio::time::{Instant, sleep};

use crate::fixture::{
    TestCluster, assign_roles, change_node, create_spec, run_unstarted, wait_until_resolved,
};

const LOG_NODE_COUNT: usize = 3;
/// Not a multiple of the chunk size, so the last stripe of each piece is short.
const PIECE_BYTES: usize = 100_003;
const FILE_BYTES: usize = 30 * PIECE_BYTES;

fn create_content() -> Bytes {
    (0..FILE_BYTES).map(|index| (index % 251) as u8).collect()
}

/// Runs `scenario` once a file is fully redundant. The first nodes have only the log role.
fn run_coded_cluster(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    let node_count = LOG_NODE_COUNT + storage_node_count;
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < LOG_NODE_COUNT, storage: index >= LOG_NODE_COUNT };
        node.limits.compaction_rate = Some(Default::default());
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/grid", false).await.unwrap();
        // Each client prefers other groups.
        for data in create_content().chunks(PIECE_BYTES) {
            let file = cluster.connect_client().await.open("/grid").await.unwrap();
            file.append(Bytes::copy_from_slice(data)).await.unwrap();
        }
        assert_eq!(wait_for_stored_percent(&client).await, 153);
        scenario(cluster, &client, &file).await;
        assert!(file.read(0, FILE_BYTES as u64).await.unwrap().data == create_content());
    });
}

/// Waits until every piece is fully redundant. Returns the stored bytes per 100 of [`FILE_BYTES`].
async fn wait_for_stored_percent(client: &Client) -> u64 {
    let mut stored_bytes = 0;
    wait_until_resolved(async || {
        let before = collect_cluster_status(client).await;
        let report = verify_path(client, "/", drop).await.unwrap();
        // During a change, both the old and the new member of a slot count.
        if !before.is_fully_redundant()
            || collect_cluster_status(client).await.map_version != before.map_version
        {
            return Some(format!("{:?}", before.problems));
        }
        stored_bytes = report.verified_bytes;
        describe_damage(&report)
    })
    .await;
    (100 * stored_bytes).div_ceil(FILE_BYTES as u64)
}

fn describe_damage(report: &FsckReport) -> Option<String> {
    (report.pending_piece_count > 0 || !report.is_success()).then(|| report.to_string())
}

fn has_only_running_members(map: &ClusterMap) -> bool {
    let mut members = map.storage_groups.values().flat_map(|group| &group.current.members);
    members.all(|&member| map.is_node_up(member))
}

#[test]
fn two_stopped_members_are_rebuilt_and_the_rebuilt_shards_are_sources() {
    run_coded_cluster(10, async |cluster, client, _| {
        for (indexes, down_count) in [([3, 4], 2), ([5, 6], 4)] {
            indexes.into_iter().for_each(|index| cluster.cut_power(index));
            let count_down_nodes =
                |map: &ClusterMap| map.nodes.values().filter(|info| !info.is_up).count();
            cluster.wait_for_map(|map| count_down_nodes(map) == down_count).await;
            cluster.wait_for_map(has_only_running_members).await;
            wait_until_resolved(async || {
                describe_damage(&verify_path(client, "/", drop).await.unwrap())
            })
            .await;
        }
        [7, 8].into_iter().for_each(|index| cluster.cut_power(index));
    });
}

/// Makes the only spare of seven nodes the former holder of a slot, in changes that wait for a member
/// that is down. Returns that member, long after its replacement timeout.
async fn stop_member_during_change(cluster: &mut TestCluster, client: &Client) -> NodeId {
    let [down_node, spare_node] = [3, 9].map(|index| cluster.get_node_id(index));
    cluster.cut_power(3);
    change_node(client, spare_node, NodeChange::Drain).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    change_node(client, spare_node, NodeChange::Activate).await.unwrap();
    sleep(Duration::from_secs(120)).await;
    down_node
}

#[test]
fn a_member_that_dies_during_a_change_is_replaced_by_a_former_holder() {
    run_coded_cluster(7, async |cluster, client, _| {
        stop_member_during_change(cluster, client).await;
        let map = cluster.get_map();
        assert!(has_only_running_members(&map), "the member that is down was not replaced");
        assert_eq!(wait_for_stored_percent(client).await, 153);
    });
}

#[test]
fn a_member_that_dies_during_a_change_is_replaced_once_it_is_declared_lost() {
    run_coded_cluster(7, async |cluster, client, _| {
        let node = stop_member_during_change(cluster, client).await;
        change_node(client, node, NodeChange::DeclareLost).await.unwrap();
        assert_eq!(wait_for_stored_percent(client).await, 153);
    });
}

/// One change moves two slots of a group of eight nodes: that of a node that stays active, and that of
/// a removed node, whose successor is then lost. Returns the removed node, two minutes later.
async fn lose_successor_during_change(cluster: &mut TestCluster, client: &Client) -> NodeId {
    let map = cluster.get_map();
    let (id, group) = map.storage_groups.iter().find(|(_, group)| group.scheme.is_coded()).unwrap();
    let members = &group.current.members;
    let nodes = Vec::from_iter((0..cluster.machines.len()).map(|index| cluster.get_node_id(index)));
    let find_index = |node| nodes.iter().position(|&other| other == node).unwrap();
    let get_member = |map: &ClusterMap, slot: usize| map.storage_groups[id].current.members[slot];
    // The pause keeps the change incomplete.
    cluster.machines[find_index(members[5])].pause_process();
    for (slot, change) in [(0, NodeChange::Drain), (1, NodeChange::Remove)] {
        change_node(client, members[slot], change).await.unwrap();
        cluster.wait_for_map(|map| get_member(map, slot) != members[slot]).await;
    }
    change_node(client, members[0], NodeChange::Activate).await.unwrap();
    let successor = get_member(&cluster.get_map(), 1);
    cluster.cut_power(find_index(successor));
    change_node(client, successor, NodeChange::DeclareLost).await.unwrap();
    cluster.machines[find_index(members[5])].resume_process();
    sleep(Duration::from_secs(120)).await;
    members[1]
}

#[test]
fn a_removal_ends_although_its_successor_is_lost_during_a_change() {
    run_coded_cluster(8, async |cluster, client, _| {
        let node = lose_successor_during_change(cluster, client).await;
        assert!(!cluster.get_map().nodes.contains_key(&node), "the removal has not ended");
        assert_eq!(wait_for_stored_percent(client).await, 153);
    });
}

#[test]
fn draining_the_sixth_node_converts_shards_to_copies() {
    run_coded_cluster(6, async |cluster, client, _| {
        let node = cluster.get_node_id(3);
        change_node(client, node, NodeChange::Drain).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        cluster.wait_until_ready().await;
        assert_eq!(wait_for_stored_percent(client).await, 300);
        [3, 4, 5].into_iter().for_each(|index| cluster.cut_power(index));
    });
}

/// Stores `content`, and starts a conversion to copies that a low repair rate prolongs. Each storage
/// node reads at most 16 MiB at a time.
fn run_during_conversion(content: Bytes, scenario: impl AsyncFnOnce(&mut TestCluster)) {
    let mut spec = create_spec(LOG_NODE_COUNT + 6);
    assign_roles(&mut spec, LOG_NODE_COUNT);
    for node in &mut spec.nodes {
        node.limits.memory = Some("256MiB".parse().unwrap());
        node.limits.repair_rate = Some("64KiB".parse().unwrap());
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..LOG_NODE_COUNT + 6).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        client.create("/grid", false).await.unwrap().append(content).await.unwrap();
        change_node(&client, cluster.get_node_id(LOG_NODE_COUNT), NodeChange::Drain).await.unwrap();
        cluster
            .wait_for_map(|map| !map.storage_groups.values().any(|group| group.scheme.is_coded()))
            .await;
        scenario(cluster).await;
        assert!(cluster.get_map().storage_groups.values().any(|group| !group.previous.is_empty()));
    });
}

#[test]
fn concurrent_scans_during_a_conversion_all_end() {
    let content = Bytes::from(create_content().repeat(8));
    run_during_conversion(content.clone(), async |cluster| {
        let scans = (0..16).map(async |_| {
            let file = cluster.connect_client().await.open("/grid").await.unwrap();
            assert!(file.read(0, content.len() as u64).await.unwrap().data == content);
        });
        futures::future::join_all(scans).await;
    });
}

#[test]
fn a_paused_node_delays_no_read_for_long_during_a_conversion() {
    let content = Bytes::from(create_content().repeat(8));
    for index in LOG_NODE_COUNT..LOG_NODE_COUNT + 3 {
        run_during_conversion(content.clone(), async |cluster| {
            let file = cluster.connect_client().await.open("/grid").await.unwrap();
            cluster.machines[index].pause_process();
            let (offset, start_time) = (content.len() - 4096, Instant::now());
            assert!(file.read(offset as u64, 4096).await.unwrap().data == content[offset..]);
            assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
        });
    }
}

#[test]
fn the_setting_replicated_applies_only_to_new_pieces() {
    run_coded_cluster(6, async |_, client, file| {
        let settings =
            update_settings(client, |settings| settings.redundancy = Redundancy::Replicated)
                .await
                .unwrap();
        assert_eq!(fetch_settings(client).await.unwrap(), settings);
        file.append(create_content()).await.unwrap();
        assert_eq!(wait_for_stored_percent(client).await, 153 + 300);
    });
}

#[test]
fn the_status_counts_the_shards_of_an_orphan_once() {
    run_coded_cluster(6, async |_, client, file| {
        file.upload_orphan(create_content().slice(..2 << 20)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        let status = collect_cluster_status(client).await;
        assert_eq!(status.health, Health::Healthy);
        // A last stripe within one chunk is stored three times, so the estimate counts it twice.
        let tail_bytes = FILE_BYTES / PIECE_BYTES * (PIECE_BYTES % (16 << 10));
        assert_eq!(
            status.space.awaiting_reclamation_bytes.unwrap() as usize,
            (2 << 20) + tail_bytes
        );
    });
}

#[test]
fn a_delayed_upload_does_not_replace_the_shard_of_a_later_slot() {
    run_coded_cluster(6, async |cluster, client, _| {
        let map = cluster.get_map();
        let mut groups = map.storage_groups.iter();
        let (&storage_group, group) = groups.find(|(_, group)| group.scheme.is_coded()).unwrap();
        let endpoint = map.get_endpoint(group.current.members[0]).unwrap();
        let piece = PieceId { group: GroupId(1), ..PieceId::default() };
        let upload_shard = async |slot, epoch| {
            let shard = encode_piece(&create_content()[..PIECE_BYTES], 4, 2).remove(slot);
            let request = UploadPart {
                capability: None,
                piece,
                storage_group,
                epoch,
                checksums: shard.checksums,
                cause: UploadCause::Write,
                shard: Some((shard.shard, shard.stripe_checksums)),
            };
            let (pool, deadline) =
                (client.router().pool(), Instant::now() + Duration::from_secs(5));
            pool.call_with_payload(&endpoint, &request, shard.data, deadline).await.map(drop)
        };
        let result = upload_shard(1, group.current.epoch).await;
        assert!(
            matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::InvalidArgument)
        );
        assert_eq!(upload_shard(1, Epoch(map.version + 3)).await, Ok(()));
        assert_eq!(upload_shard(0, group.current.epoch).await, Ok(()));
        let fragment = Fragment { piece, offset: 0, length: 100 };
        let parts = [0, 1].map(|slot| (fragment, PartKind::Slot(slot))).into();
        let (request, member) = (
            FetchParts { parts, min_length: u32::MAX, capabilities: Vec::new() },
            group.current.members[0],
        );
        let statuses = client.router().call_member(member, &request, Duration::from_secs(5)).await;
        assert!(matches!(
            statuses.unwrap()[..],
            [FragmentStatus::Found { .. }, FragmentStatus::Found { .. }]
        ));
    });
}
