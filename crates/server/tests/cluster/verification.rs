//! Damage that `fsck`, `status` and the scrubber must notice, and that must not destroy more data.

use std::path::PathBuf;
use std::time::Duration;

use piecelog_admin::{FsckReport, collect_cluster_status, verify_path};
use piecelog_client::{Bytes, Client, ErrorKind, File};
use piecelog_proto::cluster::{NodeRoles, NodeState};
use piecelog_proto::log::DeleteHistories;
use piecelog_proto::membership::NodeChange;
use piecelog_proto::namespace::HoldFiles;
use piecelog_server::{Node, NodeOptions};
use piecelog_sim_platform::{DirectoryFault, Disk};
use tokio::time::{Instant, sleep};

use crate::fixture::{
    TestCluster, call_root, change_node, create_spec, run_unstarted, wait_until_resolved,
};
use crate::inline_writes::connect_writer;
use crate::log_service::create_tag;

const FILE_BYTES: usize = 1 << 20;
/// The nodes before this one have only the log role, and the others only the storage role.
const FIRST_STORAGE_INDEX: usize = 3;

fn create_content() -> Bytes {
    (0..FILE_BYTES).map(|index| (index % 251) as u8).collect()
}

fn run_with_file(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    let node_count = FIRST_STORAGE_INDEX + storage_node_count;
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        let storage = index >= FIRST_STORAGE_INDEX;
        node.roles = NodeRoles { log: !storage, storage };
        node.limits.compaction_rate = Some(Default::default());
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/grid", false).await.unwrap();
        file.set_retention(Some(Duration::from_secs(1)), Some(0)).await.unwrap();
        file.write(0, create_content()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(verify_path(&client, "/", drop).await.unwrap().is_success());
        scenario(cluster, &client, &file).await;
    });
}

pub fn list_volumes(disk: &Disk) -> Vec<PathBuf> {
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension() == Some("volume".as_ref())).collect()
}

/// Returns the paths of the damaged volumes.
fn corrupt_superblocks(disk: &Disk) -> Vec<PathBuf> {
    let paths = list_volumes(disk);
    for path in &paths {
        [0, 4096].into_iter().for_each(|offset| disk.flip_bit(path, offset));
    }
    paths
}

async fn wait_for_all_copies(client: &Client) {
    wait_until_resolved(async || {
        let report = verify_path(client, "/", drop).await.unwrap();
        (report.pending_piece_count > 0 || !report.is_success()).then(|| report.to_string())
    })
    .await;
}

#[test]
fn fsck_reports_corrupt_superblocks_until_their_pieces_are_safe() {
    run_with_file(3, async |cluster, client, file| {
        for machine in &cluster.machines[FIRST_STORAGE_INDEX..] {
            corrupt_superblocks(machine.disk());
            assert!(!verify_path(client, "/", drop).await.unwrap().is_success());
            wait_for_all_copies(client).await;
        }
        (FIRST_STORAGE_INDEX..6).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(FIRST_STORAGE_INDEX..6).await;
        assert!(file.read(0, FILE_BYTES as u64).await.unwrap().data == create_content());
    });
}

#[test]
fn fsck_of_a_directory_verifies_its_tags_and_its_trash() {
    run_with_file(3, async |cluster, client, _| {
        for path in ["/run/a/tagged", "/run/a/trashed", "/other/tagged"] {
            client.create(path, false).await.unwrap().write(0, create_content()).await.unwrap();
        }
        client.add_tag("/run/a/trashed", create_tag("kept")).await.unwrap();
        client.remove("/run/a/trashed").await.unwrap();
        for directory in ["/run", "/other"] {
            client.add_directory_tag(directory, create_tag("step")).await.unwrap();
        }
        for path in ["/run/a/tagged", "/other/tagged"] {
            client.remove(path).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        for machine in &cluster.machines[FIRST_STORAGE_INDEX..] {
            corrupt_superblocks(machine.disk());
        }
        let both = ["/run/a/trashed in the trash", "/run@step/a/tagged"];
        for (path, expected) in [("/run", &both[..]), ("/run/a", &both), ("/run@step", &both[1..])]
        {
            let report = verify_path(client, path, drop).await.unwrap();
            assert_eq!(Vec::from_iter(report.damaged_files.keys()), expected, "{path}");
        }
    });
}

#[test]
fn fsck_verifies_a_shared_pack_once_and_names_each_of_its_files() {
    const FILE_COUNT: usize = 600;
    run_with_file(3, async |cluster, client, _| {
        let writer = connect_writer(cluster).await;
        let create_file = async |index| {
            let file = writer.create(&format!("/small/{index}"), false).await.unwrap();
            file.write(0, vec![1; 4000].into()).await.unwrap();
        };
        futures::future::join_all((0..FILE_COUNT).map(create_file)).await;
        sleep(Duration::from_secs(120)).await;
        let report = verify_path(client, "/small", drop).await.unwrap();
        assert!(report.is_success(), "{report}");
        let max_bytes = 3 * FILE_COUNT as u64 * 4096;
        assert!((max_bytes / 2..=max_bytes).contains(&report.verified_bytes), "{report}");

        // Each pack is listed for more than 60 files.
        let piece_count = report.piece_count as usize;
        for machine in &cluster.machines[FIRST_STORAGE_INDEX..] {
            corrupt_superblocks(machine.disk());
        }
        let report = verify_path(client, "/small", drop).await.unwrap();
        assert!(report.damaged_files.len() > 60 * piece_count, "{report}");
    });
}

#[test]
fn fsck_verifies_a_removed_file_while_a_pin_or_hold_keeps_it() {
    for is_pinned in [true, false] {
        run_with_file(3, async |cluster, client, file| {
            let (mut pin, mut hold) =
                (None, HoldFiles { holder: 1, revision: 1, files: vec![], ..Default::default() });
            if is_pinned {
                pin = Some(client.pin("/grid").await.unwrap());
            } else {
                hold.files.push(file.key());
                call_root(client, hold.clone()).await.unwrap();
            }
            client.remove("/grid").await.unwrap();
            sleep(Duration::from_secs(1)).await;
            corrupt_superblocks(cluster.machines[FIRST_STORAGE_INDEX].disk());
            let report = verify_path(client, "/", drop).await.unwrap();
            let expected = format!("removed file {}", file.key().id);
            assert!(report.damaged_files.keys().eq([&expected]), "{report}");
            wait_for_all_copies(client).await;

            drop(pin);
            call_root(client, HoldFiles { revision: 2, files: vec![], ..hold }).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            assert_eq!(verify_path(client, "/", drop).await.unwrap().piece_count, 0);
        });
    }
}

#[test]
fn a_volume_without_superblocks_stays_while_it_may_hold_a_live_piece() {
    run_with_file(3, async |cluster, _, file| {
        let mut volumes = Vec::new();
        for index in FIRST_STORAGE_INDEX..6 {
            cluster.cut_power(index);
            let disk = cluster.machines[index].disk().clone();
            volumes.extend(corrupt_superblocks(&disk).into_iter().map(|path| (path, disk.clone())));
        }
        let count_volumes = || {
            let exists = |(path, disk): &&(PathBuf, Disk)| {
                disk.list_files().iter().any(|file| file.0 == *path)
            };
            volumes.iter().filter(exists).count()
        };
        cluster.start_nodes(FIRST_STORAGE_INDEX..6).await;
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_volumes(), 3);
        file.write(0, create_content()).await.unwrap();
        wait_until_resolved(async || (count_volumes() > 0).then(|| "a volume remains".into()))
            .await;
    });
}

#[test]
fn a_node_whose_disk_hangs_is_reported_and_replaced() {
    for fault in [DirectoryFault::HungWrites, DirectoryFault::HungReads] {
        run_with_file(4, async |cluster, client, file| {
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            let disk = cluster.machines[FIRST_STORAGE_INDEX].disk();
            disk.set_directory_fault(Some(("/data".into(), fault)));
            for _ in 0..15 {
                file.append(create_content().slice(..50_000)).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            let problems = collect_cluster_status(client).await.problems.concat();
            assert!(problems.contains("on server-3.test has failed"), "{problems}");
            sleep(Duration::from_secs(100)).await;
            cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
            wait_for_all_copies(client).await;

            cluster.wipe_node(FIRST_STORAGE_INDEX);
            cluster.machines[FIRST_STORAGE_INDEX].disk().set_directory_fault(None);
            cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
            let successor = cluster.get_node_id(FIRST_STORAGE_INDEX);
            cluster.wait_for_map(|map| map.count_groups(successor) > 0).await;
        });
    }
}

#[test]
fn fsck_names_a_file_whose_live_chunks_are_released() {
    run_with_file(3, async |cluster, _, file| {
        // All log nodes return to a time before the overwrite.
        let images = [0, 1, 2].map(|index| cluster.machines[index].disk().copy_files());
        file.write(0, create_content().slice(..FILE_BYTES / 4)).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(
            verify_path(&cluster.connect_client().await, "/", drop).await.unwrap().is_success()
        );
        for (index, image) in images.into_iter().enumerate() {
            cluster.cut_power(index);
            cluster.machines[index].disk().restore_files(image);
        }
        cluster.start_nodes(0..FIRST_STORAGE_INDEX).await;
        let report = verify_path(&cluster.connect_client().await, "/", drop).await.unwrap();
        assert!(report.to_string().contains("is incomplete on"), "{report}");
        assert_eq!(report.damaged_files["/grid"].unreadable_piece_count, 1);
    });
}

#[test]
fn released_live_chunks_are_restored_from_an_intact_copy() {
    check_restoration_of_chunks(3);
}

#[test]
fn released_live_chunks_are_restored_from_other_shards() {
    check_restoration_of_chunks(6);
}

fn check_restoration_of_chunks(storage_node_count: usize) {
    run_with_file(storage_node_count, async |cluster, _, file| {
        // All nodes but two storage nodes return to a time before the overwrite.
        let indexes = (0..FIRST_STORAGE_INDEX).chain(5..cluster.machines.len());
        let images = Vec::from_iter(
            indexes.clone().map(|index| cluster.machines[index].disk().copy_files()),
        );
        file.write(0, vec![0; FILE_BYTES / 4].into()).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        for (index, image) in indexes.clone().zip(images) {
            cluster.cut_power(index);
            cluster.machines[index].disk().restore_files(image);
        }
        cluster.start_nodes(indexes).await;
        sleep(Duration::from_secs(20)).await;
        let client = cluster.connect_client().await;
        let report = verify_path(&client, "/", drop).await.unwrap();
        assert!(report.to_string().contains("incomplete on"), "{report}");
        wait_for_all_copies(&client).await;

        (FIRST_STORAGE_INDEX..cluster.machines.len().min(7))
            .for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(FIRST_STORAGE_INDEX..5).await;
        let file = client.open("/grid").await.unwrap();
        assert!(file.read(0, FILE_BYTES as u64).await.unwrap().data == create_content());
    });
}

#[test]
fn the_scrubber_reaches_old_data_beside_a_writer_that_is_faster() {
    run_with_file(3, async |cluster, client, _| {
        let disk = cluster.machines[FIRST_STORAGE_INDEX].disk().clone();
        let paths = list_volumes(&disk);
        // The scrubber reads 16 small pieces per second, and the writer adds about 40.
        let mut options = NodeOptions::default();
        options.storage.scrub_bytes_per_second = 256 << 10;
        options.storage.scrub_interval = Duration::from_secs(1);
        options.storage.page_piece_count = 8;
        cluster.cut_power(FIRST_STORAGE_INDEX);
        let environment = cluster.machines[FIRST_STORAGE_INDEX].start_process();
        let config = cluster.configs.nodes[FIRST_STORAGE_INDEX].clone();
        let _node =
            environment.spawn(Node::start(environment.clone(), config, options)).await.unwrap();
        let busy_file = client.create("/busy", false).await.unwrap();
        busy_file.set_retention(Some(Duration::from_secs(1)), Some(0)).await.unwrap();
        for index in 0..2000 {
            if index == 600 {
                paths.iter().for_each(|path| disk.flip_durable_bit(path, FILE_BYTES as u64 / 2));
            }
            let write = busy_file.write(0, Bytes::from_static(&[1; 5000]));
            tokio::join!(write, sleep(Duration::from_millis(25))).0.unwrap();
        }
        let report = verify_path(client, "/grid", drop).await.unwrap();
        assert!(report.is_success(), "{report}");
    });
}

#[test]
fn fsck_finds_no_damage_during_a_rolling_restart() {
    run_with_file(3, async |cluster, client, _| {
        for index in 0..400 {
            let file = client.create(&format!("/{index}"), false).await.unwrap();
            file.write(0, create_content().slice(..5000)).await.unwrap();
        }
        wait_for_all_copies(client).await;
        // Slow disks make the check outlast the restarts.
        for machine in &cluster.machines[FIRST_STORAGE_INDEX..] {
            machine.disk().update_faults(|faults| faults.max_latency = Duration::from_millis(500));
        }
        let restart_nodes = async {
            for index in FIRST_STORAGE_INDEX..6 {
                cluster.shut_down_node(index).await;
                cluster.start_nodes([index]).await;
                cluster.wait_until_ready().await;
            }
        };
        let report = tokio::join!(verify_path(client, "/", drop), restart_nodes).0.unwrap();
        assert!(report.unreachable_nodes.len() > 1 && report.damaged_files.is_empty(), "{report}");
    });
}

#[test]
fn fsck_misses_no_file_while_its_directory_is_renamed() {
    run_with_file(3, async |_, client, _| {
        client.create("/0/nested/file", false).await.unwrap();
        for index in 0..20 {
            let (source, target) = (format!("/{index}"), format!("/{}", index + 1));
            let (report, result) = tokio::join!(
                verify_path(client, "/", drop),
                client.rename(&source, &target, false)
            );
            result.unwrap();
            assert_eq!(report.unwrap().file_count, 2);
        }
    });
}

#[test]
fn fsck_names_a_path_whose_history_is_lost() {
    run_with_file(3, async |cluster, client, file| {
        let request =
            DeleteHistories { group: file.key().group, files: file.key().id..=file.key().id };
        let (router, deadline) = (
            &cluster.get_node(0).context().cluster_router,
            Instant::now() + Duration::from_secs(10),
        );
        router.call_group(request.group, &request, deadline).await.unwrap();
        let report = verify_path(client, "/", drop).await.unwrap();
        assert!(
            report.damaged_files.get("/grid").is_some_and(|file| file.is_history_missing),
            "{report}"
        );
    });
}

/// Has a new node replace each node that has a part of the file, after a bit has flipped in all parts.
fn check_drain_of_corrupt_parts(storage_node_count: usize) {
    run_with_file(storage_node_count, async |cluster, client, file| {
        let indexes = FIRST_STORAGE_INDEX..cluster.machines.len();
        for disk in cluster.machines[indexes.clone()].iter().map(|machine| machine.disk()) {
            list_volumes(disk).iter().for_each(|path| disk.flip_bit(path, FILE_BYTES as u64 / 8));
        }
        for index in indexes {
            cluster.add_node().await;
            cluster.wait_for_map(|map| map.nodes.len() == cluster.machines.len()).await;
            let node = cluster.get_node_id(index);
            change_node(client, node, NodeChange::Drain).await.unwrap();
            let is_holder = || cluster.get_map().count_groups(node) > 0;
            wait_until_resolved(async || is_holder().then(|| "the drain has not ended".into()))
                .await;
        }
        // The intact chunks have moved, and the others are still recognized as corrupt.
        let offset = FILE_BYTES * 3 / 4;
        let data = file.read(offset as u64, FILE_BYTES as u64).await.unwrap().data;
        assert!(data == create_content().slice(offset..));
        let error = file.read(0, FILE_BYTES as u64).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::Corruption, "{error}");
        let report = verify_path(client, "/", drop).await.unwrap();
        assert_eq!(report.damaged_files["/grid"].unreadable_piece_count, 1);
    });
}

#[test]
fn a_drain_ends_although_every_copy_of_a_piece_is_corrupt() {
    check_drain_of_corrupt_parts(3);
}

#[test]
fn a_drain_ends_although_every_shard_of_a_piece_is_corrupt() {
    check_drain_of_corrupt_parts(6);
}

#[test]
fn a_node_is_active_again_when_its_disk_stops_hanging() {
    run_with_file(4, async |cluster, _, _| {
        let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
        let disk = cluster.machines[FIRST_STORAGE_INDEX].disk();
        disk.set_directory_fault(Some(("/data".into(), DirectoryFault::HungWrites)));
        sleep(Duration::from_secs(120)).await;
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        disk.set_directory_fault(None);
        cluster.wait_for_map(|map| map.count_groups(node) > 0).await;
    });
}

#[test]
fn a_new_root_leader_gives_no_group_to_a_node_whose_disk_hangs() {
    for storage_node_count in [4, 7] {
        run_with_file(storage_node_count, async |cluster, _, _| {
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            let fault = ("/data".into(), DirectoryFault::HungWrites);
            cluster.machines[FIRST_STORAGE_INDEX].disk().set_directory_fault(Some(fault));
            cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
            for index in 0..FIRST_STORAGE_INDEX {
                cluster.shut_down_node(index).await;
                cluster.start_nodes([index]).await;
                for _ in 0..15 {
                    sleep(Duration::from_secs(1)).await;
                    assert_eq!(cluster.get_map().count_groups(node), 0);
                }
            }
        });
    }
}

#[test]
fn a_stall_of_many_disks_drains_no_node_and_converts_no_group() {
    for stalled_count in [3, 8] {
        run_with_file(8, async |cluster, client, _| {
            let initial_map = cluster.get_map();
            let machines = &cluster.machines[FIRST_STORAGE_INDEX..][..stalled_count];
            for machine in machines {
                machine
                    .disk()
                    .set_directory_fault(Some(("/data".into(), DirectoryFault::HungWrites)));
            }
            sleep(Duration::from_secs(200)).await;
            let map = cluster.get_map();
            assert!(
                map.nodes.values().all(|info| info.state == NodeState::Active),
                "a node drains"
            );
            machines.iter().for_each(|machine| machine.disk().set_directory_fault(None));
            sleep(Duration::from_secs(60)).await;
            let map = cluster.get_map();
            for (id, group) in &initial_map.storage_groups {
                let mut successors = map.list_successors(*id).into_iter();
                assert!(successors.all(|id| map.storage_groups[&id].scheme == group.scheme));
                assert!(stalled_count < 8 || map.storage_groups[id].current == group.current);
            }
            wait_for_all_copies(client).await;
        });
    }
}

#[test]
fn a_restart_with_working_disks_cancels_only_the_own_drain_of_a_node() {
    for (change, expected) in [
        (NodeChange::DrainFailedDisks, NodeState::Active),
        (NodeChange::Drain, NodeState::DRAINING),
    ] {
        run_with_file(4, async |cluster, client, _| {
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            cluster.cut_power(FIRST_STORAGE_INDEX);
            change_node(client, node, change).await.unwrap();
            cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
            sleep(Duration::from_secs(40)).await;
            assert_eq!(cluster.get_map().nodes[&node].state, expected);
        });
    }
}

#[test]
fn an_operators_drain_outlasts_the_own_drain_of_a_node() {
    for has_new_disk in [false, true] {
        run_with_file(4, async |cluster, client, _| {
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            match has_new_disk {
                true => cluster.wipe_node(FIRST_STORAGE_INDEX),
                false => cluster.cut_power(FIRST_STORAGE_INDEX),
            }
            for change in [NodeChange::DrainFailedDisks, NodeChange::Drain] {
                change_node(client, node, change).await.unwrap();
            }
            cluster.start_nodes([FIRST_STORAGE_INDEX]).await;
            sleep(Duration::from_secs(40)).await;
            let node = cluster.get_node_id(FIRST_STORAGE_INDEX);
            assert_eq!(cluster.get_map().nodes[&node].state, NodeState::DRAINING);
        });
    }
}

/// Runs fsck after `slow_down_disk` has changed the disk of each storage node.
async fn verify_with_slow_disks(
    cluster: &TestCluster,
    slow_down_disk: impl Fn(&Disk),
) -> FsckReport {
    let timeout = Duration::from_secs(600);
    let options = piecelog_client::ClientOptions { timeout, ..Default::default() };
    let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
    let client = Client::connect(environment, access, options).await.unwrap();
    cluster.machines[FIRST_STORAGE_INDEX..]
        .iter()
        .for_each(|machine| slow_down_disk(machine.disk()));
    verify_path(&client, "/", drop).await.unwrap()
}

#[test]
fn fsck_waits_for_slow_disks() {
    run_with_file(3, async |cluster, _, _| {
        // A single operation stays below the 10 s after which a disk counts as failed.
        let fault = DirectoryFault::SlowReads(Duration::from_secs(4));
        let slow_down_disk =
            |disk: &Disk| disk.set_directory_fault(Some(("/data/pieces".into(), fault)));
        let start_time = Instant::now();
        let report = verify_with_slow_disks(cluster, slow_down_disk).await;
        assert!(report.unreachable_nodes.is_empty(), "{report}");
        assert_eq!((report.piece_count, report.verified_bytes), (1, 3 * FILE_BYTES as u64));
        assert!(start_time.elapsed() > Duration::from_secs(15), "{:?}", start_time.elapsed());
    });
}

/// Returns the report of fsck while each disk operation takes up to `max_latency`.
async fn verify_with_max_latency(cluster: &TestCluster, max_latency: Duration) -> FsckReport {
    verify_with_slow_disks(cluster, |disk| {
        disk.update_faults(|faults| faults.max_latency = max_latency)
    })
    .await
}

fn check_wait_for_disks(max_latency: Duration) {
    run_with_file(3, async |cluster, _, _| {
        // The latencies are random, so one run can avoid the long ones.
        for _ in 0..10 {
            let report = verify_with_max_latency(cluster, max_latency).await;
            assert!(
                report.unreachable_nodes.is_empty(),
                "fsck has not waited for a disk: {report}"
            );
        }
    });
}

#[test]
fn fsck_waits_for_disks_whose_operations_take_up_to_9_s() {
    check_wait_for_disks(Duration::from_secs(9));
}

#[test]
fn fsck_reports_no_damage_on_disks_whose_operations_take_up_to_15_s() {
    run_with_file(3, async |cluster, _, _| {
        let report = verify_with_max_latency(cluster, Duration::from_secs(15)).await;
        assert!(report.damaged_files.is_empty(), "{report}");
        assert_eq!(report.piece_count, 1);
    });
}

/// A node counts a disk as failed while one of its operations has taken over 10 s.
#[test]
fn fsck_waits_for_disks_whose_operations_take_up_to_15_s() {
    check_wait_for_disks(Duration::from_secs(15));
}
