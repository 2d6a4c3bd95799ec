//! Disks whose reads hang: what clients, `fsck` and repair conclude, and how long they wait.

use std::ops::Range;
use std::time::Duration;

use piecelog_admin::{Health, collect_cluster_status, declare_disks_lost, verify_path};
use piecelog_client::{Bytes, Client, ClientOptions, ErrorKind, File};
use piecelog_proto::cluster::{NodeRoles, StorageGroup};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use piecelog_sim_platform::DirectoryFault;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{TestCluster, change_node, create_spec, run_unstarted, wait_until_resolved};
use crate::verification::list_volumes;

/// The nodes before this one have only the log role, and the others only the storage role.
const FIRST_STORAGE_INDEX: usize = 3;
const PIECE_BYTES: usize = 1 << 20;
/// The time within which a node notices a disk that hangs.
const DETECTION_TIME: Duration = Duration::from_secs(15);

fn create_piece_content() -> Bytes {
    (0..PIECE_BYTES).map(|index| (index % 251) as u8).collect()
}

/// Each storage node has the disks `/data` and `/second`.
fn run_with_storage_nodes(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    let node_count = FIRST_STORAGE_INDEX + storage_node_count;
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        let storage = index >= FIRST_STORAGE_INDEX;
        node.roles = NodeRoles { log: !storage, storage };
        node.data_directories.extend(storage.then(|| "/second".into()));
        node.limits.compaction_rate = Some(Default::default());
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let options = ClientOptions { timeout: Duration::from_secs(300), ..Default::default() };
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = Client::connect(environment, access, options).await.unwrap();
        let file = client.create("/grid", false).await.unwrap();
        scenario(cluster, &client, &file).await;
    });
}

async fn append_pieces(file: &File, piece_count: usize) {
    let content = create_piece_content();
    for _ in 0..piece_count {
        file.append(content.clone()).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
}

/// Makes the reads below `directory` hang, or ends that for `None`.
fn set_hung_directory(
    cluster: &TestCluster,
    indexes: impl IntoIterator<Item = usize>,
    directory: Option<&str>,
) {
    for index in indexes {
        let fault = directory.map(|directory| (directory.into(), DirectoryFault::HungReads));
        cluster.machines[index].disk().set_directory_fault(fault);
    }
}

async fn wait_for_all_parts(client: &Client) {
    wait_until_resolved(async || {
        let report = verify_path(client, "/", drop).await.unwrap();
        (report.pending_piece_count > 0 || !report.is_success()).then(|| report.to_string())
    })
    .await;
}

#[test]
fn a_read_waits_while_all_disks_stall() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, _, file| {
            append_pieces(file, 1).await;
            let indexes = FIRST_STORAGE_INDEX..cluster.machines.len();
            set_hung_directory(cluster, indexes.clone(), Some("/"));
            let end_stall = async {
                sleep(Duration::from_secs(100)).await;
                set_hung_directory(cluster, indexes, None);
            };
            let result = tokio::join!(file.read(0, PIECE_BYTES as u64), end_stall).0;
            assert!(result.unwrap().data == create_piece_content());
        });
    }
}

#[test]
fn fsck_reports_the_copies_on_stalled_disks_as_unverified() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        append_pieces(file, 1).await;
        set_hung_directory(cluster, FIRST_STORAGE_INDEX..6, Some("/"));
        let report = verify_path(client, "/", drop).await.unwrap();
        assert!(!report.to_string().contains("corrupt"), "{report}");
        assert!(report.unreachable_nodes.len() == 3 && !report.is_success(), "{report}");
    });
}

#[test]
fn repair_skips_no_piece_while_the_disks_of_its_holders_stall() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        cluster.shut_down_node(5).await;
        append_pieces(file, 1).await;
        set_hung_directory(cluster, FIRST_STORAGE_INDEX..5, Some("/"));
        sleep(DETECTION_TIME).await;
        cluster.start_nodes([5]).await;
        sleep(Duration::from_secs(100)).await;
        set_hung_directory(cluster, FIRST_STORAGE_INDEX..5, None);
        wait_for_all_parts(client).await;
    });
}

#[test]
fn the_pieces_of_a_hung_disk_are_replaced_without_a_timeout_each() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 64).await;
            set_hung_directory(cluster, [FIRST_STORAGE_INDEX], Some("/second"));
            sleep(DETECTION_TIME + Duration::from_secs(5)).await;
            let report = verify_path(client, "/", drop).await.unwrap();
            assert!(report.is_success() && report.pending_piece_count == 0, "{report}");
        });
    }
}

#[test]
fn a_returning_member_does_not_await_a_timeout_of_its_peer_for_each_piece() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        cluster.shut_down_node(5).await;
        append_pieces(file, 128).await;
        set_hung_directory(cluster, [3], Some("/"));
        sleep(DETECTION_TIME).await;
        // The pause makes node 3 the first source, because its listing arrives first.
        cluster.machines[4].pause_process();
        cluster.start_nodes([5]).await;
        sleep(Duration::from_secs(1)).await;
        cluster.machines[4].resume_process();
        sleep(Duration::from_secs(5)).await;
        let report = verify_path(client, "/", drop).await.unwrap();
        assert!(report.is_success(), "{report}");
    });
}

#[test]
fn a_node_starts_while_its_second_disk_hangs() {
    for directory in ["/second", "/second/pieces"] {
        run_with_storage_nodes(3, async |cluster, client, file| {
            append_pieces(file, 16).await;
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            cluster.shut_down_node(FIRST_STORAGE_INDEX).await;
            set_hung_directory(cluster, [FIRST_STORAGE_INDEX], Some(directory));
            let start = cluster.start_nodes([FIRST_STORAGE_INDEX]);
            timeout(Duration::from_secs(60), start).await.expect("the node has not started");
            assert_eq!(cluster.get_node_id(FIRST_STORAGE_INDEX), node);
            wait_for_all_parts(client).await;
            let problems = collect_cluster_status(client).await.problems.concat();
            assert!(problems.contains("/second"), "{problems}");

            set_hung_directory(cluster, [FIRST_STORAGE_INDEX], None);
            wait_until_resolved(async || collect_cluster_status(client).await.problems.pop()).await;
            wait_for_all_parts(client).await;
        });
    }
}

#[test]
fn a_late_disk_gives_up_its_damaged_and_dead_volumes() {
    for is_damaged in [false, true] {
        run_with_storage_nodes(3, async |cluster, client, file| {
            append_pieces(file, 16).await;
            cluster.shut_down_node(FIRST_STORAGE_INDEX).await;
            let disk = cluster.machines[FIRST_STORAGE_INDEX].disk().clone();
            let mut paths = list_volumes(&disk);
            paths.retain(|path| path.starts_with("/second"));
            assert!(!paths.is_empty());
            for path in paths.iter().filter(|_| is_damaged) {
                [0, 4096].into_iter().for_each(|offset| disk.flip_bit(path, offset));
            }
            set_hung_directory(cluster, [FIRST_STORAGE_INDEX], Some("/second"));
            cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
            client.remove("/grid").await.unwrap();
            sleep(Duration::from_secs(30)).await;
            set_hung_directory(cluster, [FIRST_STORAGE_INDEX], None);
            wait_until_resolved(async || {
                let path = list_volumes(&disk).into_iter().find(|path| paths.contains(path))?;
                Some(format!("{path:?} remains"))
            })
            .await;
        });
    }
}

#[test]
fn a_node_waits_for_the_hung_disk_that_has_its_identity() {
    run_with_storage_nodes(3, async |cluster, _, _| {
        let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
        cluster.shut_down_node(FIRST_STORAGE_INDEX).await;
        set_hung_directory(cluster, [FIRST_STORAGE_INDEX], Some("/data"));
        let disk = cluster.machines[FIRST_STORAGE_INDEX].disk().clone();
        let end_stall = async {
            sleep(Duration::from_secs(100)).await;
            disk.set_directory_fault(None);
        };
        tokio::join!(cluster.start_nodes([FIRST_STORAGE_INDEX]), end_stall);
        assert_eq!(cluster.get_node_id(FIRST_STORAGE_INDEX), node);
    });
}

#[test]
fn a_drain_waits_for_disks_that_hang_and_takes_their_pieces_when_they_return() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 32).await;
            let indexes = Vec::from_iter(FIRST_STORAGE_INDEX..cluster.machines.len());
            restart_nodes(cluster, &indexes, Some(DirectoryFault::HungReads)).await;
            add_storage_nodes(cluster, storage_node_count).await;
            change_nodes(cluster, client, &indexes, NodeChange::Drain).await;
            sleep(Duration::from_secs(100)).await;
            for &index in &indexes {
                assert_ne!(cluster.get_map().count_groups(cluster.get_node_id(index)), 0);
            }
            let problems = collect_cluster_status(client).await.problems.concat();
            assert!(problems.contains("declare-disks-lost server-3.test"), "{problems}");

            set_hung_directory(cluster, indexes.clone(), None);
            drain_nodes(cluster, client, &indexes).await;
            check_handover(cluster, client, &indexes).await;
        });
    }
}

#[test]
fn the_only_node_of_a_failure_domain_keeps_its_copies_while_a_substitute_has_its_slots() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        append_pieces(file, 8).await;
        let index = cluster.add_machine();
        let config = &mut cluster.configs.nodes[index];
        (config.roles.log, config.failure_domain) = (false, Some("server-4.test".into()));
        cluster.start_nodes([index]).await;
        let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
        let disk = cluster.machines[FIRST_STORAGE_INDEX].disk();
        disk.set_directory_fault(Some(("/".into(), DirectoryFault::HungWrites)));
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        check_handover(cluster, client, &[]).await;
        assert_eq!(fetch_storage_status(cluster, client, FIRST_STORAGE_INDEX).await.piece_count, 8);

        disk.set_directory_fault(None);
        cluster.wait_for_map(|map| map.count_groups(node) == map.storage_groups.len()).await;
        check_handover(cluster, client, &[]).await;
        let status = fetch_storage_status(cluster, client, FIRST_STORAGE_INDEX).await;
        assert_eq!(status.repaired_bytes, 0);
    });
}

#[test]
fn one_dead_disk_at_a_time_needs_no_declaration() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 32).await;
            for index in FIRST_STORAGE_INDEX..cluster.machines.len() {
                restart_nodes(cluster, &[index], Some(DirectoryFault::Dead)).await;
                sleep(Duration::from_secs(1)).await;
                wait_until_resolved(async || {
                    fetch_storage_status(cluster, client, index).await.absent_disks.pop()
                })
                .await;
            }
            wait_for_all_parts(client).await;
        });
    }
}

#[test]
fn nodes_that_start_during_a_stall_of_their_second_disks_lose_no_piece() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        append_pieces(file, 8).await;
        let indexes = FIRST_STORAGE_INDEX..6;
        indexes.clone().for_each(|index| cluster.cut_power(index));
        let disks =
            Vec::from_iter(indexes.clone().map(|index| cluster.machines[index].disk().clone()));
        set_hung_directory(cluster, indexes.clone(), Some("/second"));
        let end_stall = async {
            sleep(Duration::from_secs(200)).await;
            disks.iter().for_each(|disk| disk.set_directory_fault(None));
        };
        tokio::join!(cluster.start_nodes(indexes), end_stall);
        wait_for_all_parts(client).await;
    });
}

async fn wait_until_healthy(client: &Client) {
    wait_until_resolved(async || collect_cluster_status(client).await.problems.pop()).await;
}

/// Checks that the status is not healthy at any time while `fsck` finds unreadable pieces.
async fn assert_loss_is_reported(client: &Client) {
    for _ in 0..120 {
        sleep(Duration::from_millis(500)).await;
        assert_ne!(collect_cluster_status(client).await.health, Health::Healthy);
    }
    let report = verify_path(client, "/", drop).await.unwrap();
    assert!(report.to_string().contains("unreadable"), "{report}");
    let problems = collect_cluster_status(client).await.problems;
    assert!(problems.concat().contains("may have lost pieces"), "{problems:?}");
}

#[test]
fn the_status_reports_unreadable_pieces_until_the_disks_with_the_identities_return() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 8).await;
            let (indexes, mut images) = (FIRST_STORAGE_INDEX..FIRST_STORAGE_INDEX + 3, Vec::new());
            for index in indexes.clone() {
                cluster.shut_down_node(index).await;
                images.push(cluster.machines[index].disk().copy_files());
                cluster.wipe_node(index);
            }
            cluster.start_nodes(indexes.clone()).await;
            assert_loss_is_reported(client).await;
            for (index, image) in indexes.zip(images) {
                cluster.shut_down_node(index).await;
                cluster.machines[index].disk().restore_files(image);
                // The first start finds that its identity is lost, and discards it.
                cluster.start_nodes([index]).await;
                cluster.wait_for_failure(index).await;
                cluster.start_nodes([index]).await;
                sleep(Duration::from_secs(10)).await;
            }
            wait_until_healthy(client).await;
            let data = file.read(0, u64::MAX).await.unwrap().data;
            assert!(data == create_piece_content().repeat(8));
        });
    }
}

#[test]
fn the_status_reports_the_pieces_of_lost_disks_until_their_file_is_removed() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        append_pieces_to_second_disks(cluster, file).await;
        lose_second_disks(cluster, client, &[3, 4, 5]).await;
        assert_loss_is_reported(client).await;
        client.remove("/grid").await.unwrap();
        cluster.wait_for_map(|map| map.storage_groups.values().all(is_verified)).await;
    });
}

fn is_verified(group: &StorageGroup) -> bool {
    group.unverified_loss.is_none()
}

#[test]
fn a_node_without_the_storage_role_has_no_disks_to_declare_lost() {
    run_with_storage_nodes(3, async |cluster, client, _| {
        let error = declare_disks_lost(client, cluster.get_node_id(0)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument, "{error}");
    });
}

/// Restarts the nodes at `indexes`, with `fault` on their second disks.
async fn restart_nodes(
    cluster: &mut TestCluster,
    indexes: &[usize],
    fault: Option<DirectoryFault>,
) {
    for &index in indexes {
        cluster.shut_down_node(index).await;
        let fault = fault.map(|fault| ("/second".into(), fault));
        cluster.machines[index].disk().set_directory_fault(fault);
    }
    cluster.start_nodes(indexes.iter().copied()).await;
}

/// Restarts the nodes at `indexes` with dead second disks, and declares those lost.
async fn lose_second_disks(cluster: &mut TestCluster, client: &Client, indexes: &[usize]) {
    restart_nodes(cluster, indexes, Some(DirectoryFault::Dead)).await;
    declare_absent_disks_lost(cluster, client, indexes).await;
}

async fn declare_absent_disks_lost(cluster: &TestCluster, client: &Client, indexes: &[usize]) {
    for &index in indexes {
        let node = cluster.get_node_id(index);
        wait_until_resolved(async || Some(declare_disks_lost(client, node).await.err()?.message))
            .await;
    }
}

async fn add_storage_nodes(cluster: &mut TestCluster, node_count: usize) {
    for _ in 0..node_count {
        let index = cluster.add_machine();
        cluster.configs.nodes[index].roles = NodeRoles { log: false, storage: true };
        cluster.start_nodes([index]).await;
    }
    cluster.wait_for_map(|map| map.nodes.len() == cluster.machines.len()).await;
}

/// Replaces the storage nodes with `new_count` others, and returns the indexes of the drained nodes.
async fn replace_storage_nodes(
    cluster: &mut TestCluster,
    client: &Client,
    new_count: usize,
) -> Vec<usize> {
    let indexes = Vec::from_iter(FIRST_STORAGE_INDEX..cluster.machines.len());
    add_storage_nodes(cluster, new_count).await;
    drain_nodes(cluster, client, &indexes).await;
    sleep(Duration::from_secs(10)).await;
    indexes
}

/// Returns once the nodes at `indexes` have left all groups.
async fn drain_nodes(cluster: &TestCluster, client: &Client, indexes: &[usize]) {
    change_nodes(cluster, client, indexes, NodeChange::Drain).await;
    let nodes = Vec::from_iter(indexes.iter().map(|&index| cluster.get_node_id(index)));
    cluster.wait_for_map(|map| nodes.iter().all(|&node| map.count_groups(node) == 0)).await;
}

/// Fails unless fsck finds every part, and the nodes at `drained_indexes` delete all of theirs.
async fn check_handover(cluster: &TestCluster, client: &Client, drained_indexes: &[usize]) {
    sleep(Duration::from_secs(60)).await;
    let report = verify_path(client, "/", drop).await.unwrap();
    assert!(report.is_success() && report.pending_piece_count == 0, "pieces are lost: {report}");
    for &index in drained_indexes {
        assert_eq!(fetch_storage_status(cluster, client, index).await.piece_count, 0);
    }
}

async fn fetch_storage_status(
    cluster: &TestCluster,
    client: &Client,
    index: usize,
) -> StorageStatus {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
    let deadline = Instant::now() + DETECTION_TIME;
    client.router().pool().call(&endpoint, &GetStorageStatus {}, deadline).await.unwrap()
}

fn drain_without_second_disks(old_count: usize, new_count: usize) {
    run_with_storage_nodes(old_count, async |cluster, client, file| {
        append_pieces(file, 32).await;
        let indexes = Vec::from_iter(FIRST_STORAGE_INDEX..cluster.machines.len());
        lose_second_disks(cluster, client, &indexes).await;
        replace_storage_nodes(cluster, client, new_count).await;
        restart_nodes(cluster, &indexes, None).await;
        check_handover(cluster, client, &indexes).await;
    });
}

#[test]
fn disks_that_return_after_a_drain_lose_no_copy() {
    drain_without_second_disks(3, 3);
}

#[test]
fn disks_that_return_after_a_drain_lose_no_shard() {
    drain_without_second_disks(6, 6);
}

#[test]
fn disks_that_return_after_a_conversion_lose_no_shard() {
    drain_without_second_disks(6, 3);
}

#[test]
fn a_drain_without_one_disk_loses_no_piece_that_has_two_copies() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        cluster.shut_down_node(5).await;
        append_pieces(file, 32).await;
        cluster.shut_down_node(4).await;
        lose_second_disks(cluster, client, &[3]).await;
        cluster.start_nodes([5]).await;
        sleep(Duration::from_secs(100)).await;
        assert!(cluster.get_map().storage_groups.values().all(|group| !group.previous.is_empty()));
        cluster.start_nodes([4]).await;
        let indexes = replace_storage_nodes(cluster, client, 3).await;
        check_handover(cluster, client, &indexes).await;
    });
}

/// Drains and activates the nodes at `indexes`, two at a time.
async fn change_slots(cluster: &TestCluster, client: &Client, indexes: &[usize]) {
    for pair in indexes.chunks(2) {
        drain_nodes(cluster, client, pair).await;
        change_nodes(cluster, client, pair, NodeChange::Activate).await;
        sleep(Duration::from_secs(5)).await;
    }
}

#[test]
fn disks_that_return_after_changes_of_slots_lose_no_shard() {
    run_with_storage_nodes(8, async |cluster, client, file| {
        append_pieces(file, 64).await;
        let indexes = Vec::from_iter(FIRST_STORAGE_INDEX..cluster.machines.len());
        lose_second_disks(cluster, client, &indexes).await;
        change_slots(cluster, client, &indexes).await;
        for index in indexes {
            restart_nodes(cluster, &[index], None).await;
            sleep(Duration::from_secs(3)).await;
        }
        check_handover(cluster, client, &[]).await;
    });
}

fn check_unmounted_disks(has_outage: bool) {
    run_with_storage_nodes(8, async |cluster, client, file| {
        append_pieces(file, 64).await;
        let indexes = Vec::from_iter(FIRST_STORAGE_INDEX..cluster.machines.len());
        // Like an empty mount point, an omitted directory counts as no failed disk.
        for &index in &indexes {
            cluster.configs.nodes[index].data_directories.pop();
        }
        restart_nodes(cluster, &indexes, None).await;
        declare_absent_disks_lost(cluster, client, &indexes).await;
        change_slots(cluster, client, &indexes).await;
        if has_outage {
            for &absent_index in &indexes {
                cluster.shut_down_node(absent_index).await;
                // Each node compares its pieces with those of its peers when it starts.
                for &index in indexes.iter().filter(|&&index| index != absent_index) {
                    restart_nodes(cluster, &[index], None).await;
                    sleep(Duration::from_secs(3)).await;
                }
                cluster.start_nodes([absent_index]).await;
            }
        }
        for index in indexes {
            cluster.configs.nodes[index].data_directories.push("/second".into());
            restart_nodes(cluster, &[index], None).await;
            sleep(Duration::from_secs(3)).await;
        }
        check_handover(cluster, client, &[]).await;
    });
}

#[test]
fn unmounted_disks_that_return_after_changes_of_slots_lose_no_shard() {
    check_unmounted_disks(false);
}

#[test]
fn unmounted_disks_lose_no_shard_while_a_holder_is_down() {
    check_unmounted_disks(true);
}

async fn change_nodes(
    cluster: &TestCluster,
    client: &Client,
    indexes: &[usize],
    change: NodeChange,
) {
    for &index in indexes {
        change_node(client, cluster.get_node_id(index), change).await.unwrap();
    }
}

/// Appends 32 pieces, of which at least 8 are on the second disk of every node. Nodes choose their
/// disks independently, unless only one works.
async fn append_pieces_to_second_disks(cluster: &TestCluster, file: &File) {
    append_pieces(file, 24).await;
    let set_fault = |fault: Option<DirectoryFault>| {
        for machine in &cluster.machines[FIRST_STORAGE_INDEX..] {
            machine.disk().set_directory_fault(fault.map(|fault| ("/data/pieces".into(), fault)));
        }
    };
    set_fault(Some(DirectoryFault::ReadOnly));
    sleep(DETECTION_TIME).await;
    append_pieces(file, 8).await;
    set_fault(None);
}

/// Drains the nodes 3 to 5 to the nodes 6 to 8, without the second disks, which have the only copies
/// of some pieces.
async fn drain_three_nodes(cluster: &mut TestCluster, client: &Client, file: &File) {
    append_pieces_to_second_disks(cluster, file).await;
    lose_second_disks(cluster, client, &[3, 4, 5]).await;
    replace_storage_nodes(cluster, client, 3).await;
    let report = verify_path(client, "/", drop).await.unwrap();
    assert!(report.damaged_files["/grid"].unreadable_piece_count >= 8, "{report}");
}

#[test]
fn a_removal_waits_for_the_handover_unless_the_node_is_lost() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        drain_three_nodes(cluster, client, file).await;
        let nodes = [3, 4, 5].map(|index| cluster.get_node_id(index));
        for index in 6..9 {
            cluster.shut_down_node(index).await;
        }
        restart_nodes(cluster, &[3, 4, 5], None).await;
        change_nodes(cluster, client, &[3, 4, 5], NodeChange::Remove).await;
        sleep(Duration::from_secs(5)).await;
        let problems = collect_cluster_status(client).await.problems;
        let handovers = problems.iter().filter(|problem| problem.contains("yet to hand over"));
        assert_eq!(handovers.count(), 3, "{problems:?}");

        cluster.cut_power(3);
        sleep(Duration::from_secs(20)).await;
        assert!(nodes.iter().all(|node| cluster.get_map().nodes.contains_key(node)));
        change_node(client, nodes[0], NodeChange::DeclareLost).await.unwrap();
        cluster.wait_for_map(|map| !map.nodes.contains_key(&nodes[0])).await;

        cluster.start_nodes(6..9).await;
        cluster.wait_for_map(|map| map.nodes.len() == 6).await;
        check_handover(cluster, client, &[]).await;
    });
}

#[test]
fn a_new_root_leader_waits_for_the_handover_of_nodes_that_are_down() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        drain_three_nodes(cluster, client, file).await;
        (6..9).for_each(|index| cluster.cut_power(index));
        restart_nodes(cluster, &[3, 4, 5], None).await;
        change_nodes(cluster, client, &[3, 4, 5], NodeChange::Remove).await;
        sleep(Duration::from_secs(5)).await;
        (0..6).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.get_map().nodes.len(), 9, "nodes with pieces were dropped");

        cluster.start_nodes(3..9).await;
        cluster.wait_for_map(|map| map.nodes.len() == 6).await;
        check_handover(cluster, client, &[]).await;
    });
}

/// Removes the drained nodes at `indexes`, and fails if one of them leaves the map.
async fn check_removals_wait(cluster: &TestCluster, client: &Client, indexes: &[usize]) {
    change_nodes(cluster, client, indexes, NodeChange::Remove).await;
    sleep(Duration::from_secs(20)).await;
    let node_count = cluster.get_map().nodes.len();
    assert_eq!(node_count, cluster.machines.len(), "the nodes with the only copies were removed");
}

#[test]
fn a_removal_waits_for_absent_disks_with_the_only_copies() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        drain_three_nodes(cluster, client, file).await;
        check_removals_wait(cluster, client, &[3, 4, 5]).await;
        restart_nodes(cluster, &[3], None).await;
        cluster.wait_for_map(|map| map.nodes.len() == 6).await;
        check_handover(cluster, client, &[]).await;
    });
}

/// Flips a bit in each volume of the nodes at `indexes`, within the first copy or shard.
fn corrupt_volumes(cluster: &TestCluster, indexes: Range<usize>) {
    for disk in cluster.machines[indexes].iter().map(|machine| machine.disk()) {
        list_volumes(disk).iter().for_each(|path| disk.flip_bit(path, PIECE_BYTES as u64 / 8));
    }
}

/// Replaces node 3, which is in every group, and corrupts all other parts of the first piece of `file`.
async fn corrupt_piece_after_drain(cluster: &mut TestCluster, client: &Client, file: &File) {
    append_pieces(file, 1).await;
    add_storage_nodes(cluster, 1).await;
    drain_nodes(cluster, client, &[3]).await;
    check_handover(cluster, client, &[3]).await;
    corrupt_volumes(cluster, 4..cluster.machines.len());
}

#[test]
fn a_removal_counts_no_part_that_is_known_to_be_corrupt() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            corrupt_piece_after_drain(cluster, client, file).await;
            assert!(!verify_path(client, "/", drop).await.unwrap().is_success());
            check_removals_wait(cluster, client, &[3]).await;
            client.remove("/grid").await.unwrap();
            cluster.wait_for_map(|map| map.nodes.len() == cluster.machines.len() - 1).await;
        });
    }
}

#[test]
fn a_removal_counts_no_part_with_undetected_corruption() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            corrupt_piece_after_drain(cluster, client, file).await;
            check_removals_wait(cluster, client, &[3]).await;
        });
    }
}

#[test]
fn a_waiting_removal_verifies_a_corrupt_part_ever_more_rarely() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        corrupt_piece_after_drain(cluster, client, file).await;
        check_removals_wait(cluster, client, &[3]).await;
        let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(4)).unwrap();
        let count_verifications = async || {
            let deadline = Instant::now() + DETECTION_TIME;
            let call = client.router().pool().call(&endpoint, &GetRequestStatistics {}, deadline);
            let methods = call.await.unwrap();
            methods.iter().find(|method| method.name == "VerifyParts").unwrap().request_count
        };
        let first_count = count_verifications().await;
        sleep(Duration::from_secs(160)).await;
        assert!((1..=11).contains(&(count_verifications().await - first_count)));
    });
}

/// A node forgets at its restart which pieces are corrupt.
#[test]
fn a_removal_counts_no_corrupt_part_after_a_restart_of_its_holder() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        corrupt_piece_after_drain(cluster, client, file).await;
        append_pieces(file, 8).await;
        assert!(!verify_path(client, "/", drop).await.unwrap().is_success());
        check_removals_wait(cluster, client, &[3]).await;
        for index in (4..cluster.machines.len()).cycle().take(30) {
            cluster.shut_down_node(index).await;
            cluster.start_nodes([index]).await;
            sleep(Duration::from_millis(2370)).await;
            let has_all_nodes = cluster.get_map().nodes.len() == cluster.machines.len();
            assert!(has_all_nodes, "a restart of the holders let the removal end");
        }
    });
}

/// Each holder has a corrupt part of another piece, which its read-only disks cannot replace.
#[test]
fn a_removal_waits_until_corrupt_parts_have_been_replaced() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 32).await;
            add_storage_nodes(cluster, 1).await;
            drain_nodes(cluster, client, &[3]).await;
            let part_bytes = PIECE_BYTES / if storage_node_count == 3 { 1 } else { 4 };
            for (index, machine) in cluster.machines[4..].iter().enumerate() {
                let (disk, offset) = (machine.disk(), PIECE_BYTES / 8 + 2 * index * part_bytes);
                disk.set_directory_fault(Some(("/".into(), DirectoryFault::ReadOnly)));
                disk.flip_bit(&list_volumes(disk)[0], offset as u64);
            }
            check_removals_wait(cluster, client, &[3]).await;
            cluster.machines.iter().for_each(|machine| machine.disk().set_directory_fault(None));
            cluster.wait_for_map(|map| map.nodes.len() == cluster.machines.len() - 1).await;
            wait_for_all_parts(client).await;
        });
    }
}

#[test]
fn a_removal_waits_for_unmounted_disks_with_needed_shards() {
    run_with_storage_nodes(6, async |cluster, client, file| {
        append_pieces_to_second_disks(cluster, file).await;
        let indexes = [3, 4, 5];
        indexes.iter().for_each(|&index| _ = cluster.configs.nodes[index].data_directories.pop());
        let all_indexes = Vec::from_iter(FIRST_STORAGE_INDEX..9);
        all_indexes.iter().for_each(|&index| cluster.cut_power(index));
        cluster.start_nodes(all_indexes).await;
        declare_absent_disks_lost(cluster, client, &indexes).await;
        replace_storage_nodes(cluster, client, 6).await;
        check_removals_wait(cluster, client, &indexes).await;
        for index in indexes {
            cluster.cut_power(index);
            cluster.configs.nodes[index].data_directories.push("/second".into());
        }
        cluster.start_nodes(indexes).await;
        cluster.wait_for_map(|map| map.nodes.len() == 12).await;
        check_handover(cluster, client, &[]).await;
    });
}

#[test]
fn a_removal_waits_for_down_nodes_with_the_only_copies_unless_they_are_lost() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        drain_three_nodes(cluster, client, file).await;
        let nodes = [3, 4, 5].map(|index| cluster.get_node_id(index));
        (3..6).for_each(|index| cluster.machines[index].pause_process());
        cluster.wait_for_map(|map| nodes.iter().all(|&node| !map.is_node_up(node))).await;
        check_removals_wait(cluster, client, &[3, 4, 5]).await;
        change_nodes(cluster, client, &[3, 4, 5], NodeChange::DeclareLost).await;
        cluster.wait_for_map(|map| map.nodes.len() == 6).await;
    });
}

#[test]
fn a_removal_ends_once_the_file_with_unreadable_pieces_is_removed() {
    run_with_storage_nodes(3, async |cluster, client, file| {
        drain_three_nodes(cluster, client, file).await;
        check_removals_wait(cluster, client, &[3, 4, 5]).await;
        client.remove("/grid").await.unwrap();
        cluster.wait_for_map(|map| map.nodes.len() == 6).await;
    });
}

/// The file has copies, shards, packs of small writes, and pieces whose first chunks are released.
#[test]
fn a_removal_waits_for_a_down_member_but_not_for_its_own_dead_disk_or_down_node() {
    for storage_node_count in [3, 6] {
        run_with_storage_nodes(storage_node_count, async |cluster, client, file| {
            append_pieces(file, 16).await;
            file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
            for index in 0..16 {
                let content = create_piece_content().slice(..100 << (index % 12));
                file.write(index * PIECE_BYTES as u64, content).await.unwrap();
            }
            sleep(Duration::from_secs(30)).await;
            add_storage_nodes(cluster, 2).await;
            restart_nodes(cluster, &[3], Some(DirectoryFault::Dead)).await;
            drain_nodes(cluster, client, &[3]).await;
            cluster.machines[4].pause_process();
            drain_nodes(cluster, client, &[4]).await;
            cluster.cut_power(5);
            sleep(Duration::from_secs(10)).await;
            check_removals_wait(cluster, client, &[3, 4]).await;
            cluster.start_nodes([5]).await;
            sleep(Duration::from_secs(30)).await;
            assert_eq!(cluster.get_map().nodes.len(), cluster.machines.len() - 2);
        });
    }
}
