//! Corrupt, old, lost and full disks of storage nodes, and what `fsck` reports about them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use piecelog_client::{Bytes, ErrorKind};
use piecelog_launcher::ClusterOptions;
use serde_json::{Value, json};

use crate::support::{ChildGuard, TestCluster, assert_bytes_equal, generate_data, wait_until};

/// Nodes 0 to 2 have the log role, and the following ones the storage role.
pub fn start_with_storage_nodes(storage_node_count: usize) -> TestCluster {
    let (node_count, log_node_count) = (3 + storage_node_count, Some(3));
    TestCluster::start_with(&ClusterOptions { node_count, log_node_count, ..Default::default() })
}

fn write_file(cluster: &TestCluster, path: &str, seed: u64, length: usize) -> Bytes {
    let data = generate_data(seed, length);
    cluster.connect().create(path, false).unwrap().write(0, data.clone()).unwrap();
    data
}

fn corrupt_copy(cluster: &TestCluster, index: usize, data: &[u8]) {
    assert!(try_corrupt_data(cluster, index, data), "node {index} does not store the data");
}

/// Changes the first byte of each chunk that starts with `data`, and returns whether the node has
/// one. A hedged upload leaves several records with the same data, of which only one is live.
pub fn try_corrupt_data(cluster: &TestCluster, index: usize, data: &[u8]) -> bool {
    let mut has_data = false;
    for entry in cluster.nodes()[index].data_directory.join("pieces").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let content = fs::read(&path).unwrap_or_default();
        let windows = content.windows(64).zip(0..);
        for (_, offset) in windows.filter(|(window, _)| *window == &data[..64]) {
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[!data[0]], offset).unwrap();
            has_data = true;
        }
    }
    has_data
}

/// Returns the report of `fsck`, after checking that the exit code agrees with it.
fn run_fsck(cluster: &TestCluster) -> Value {
    let output = cluster.cli.build_command("fsck --json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let has_problem = report["damaged_files"] != json!({}) || report["full_nodes"] != json!({});
    assert_eq!(output.status.code(), Some(i32::from(has_problem)));
    report
}

fn wait_for_three_copies(cluster: &TestCluster) {
    wait_until("every piece has three valid copies", || {
        let report = run_fsck(cluster);
        report["damaged_files"] == json!({})
            && report["pending_piece_count"] == 0
            && report["unreachable_nodes"] == json!([])
    });
}

#[test]
fn fsck_names_a_damaged_file_and_the_nodes_repair_it() {
    let cluster = TestCluster::start();
    let data = write_file(&cluster, "/run/damaged", 1, 100_000);
    write_file(&cluster, "/run/intact", 2, 100_000);
    wait_for_three_copies(&cluster);
    assert_eq!(run_fsck(&cluster)["verified_bytes"], 600_000);

    corrupt_copy(&cluster, 0, &data);
    corrupt_copy(&cluster, 1, &data);
    assert_eq!(cluster.cli.read_json("fsck /run/intact")["piece_count"], 1);
    let damage = &run_fsck(&cluster)["damaged_files"]["/run/damaged"];
    assert_eq!([&damage["damaged_piece_count"], &damage["unreadable_piece_count"]], [1, 0]);
    wait_for_three_copies(&cluster);
    cluster.cli.assert_failure("fsck /absent", 1, "/absent");
}

#[test]
fn a_piece_without_a_valid_copy_is_reported_and_never_returned() {
    let cluster = TestCluster::start();
    let data = write_file(&cluster, "/file", 1, 100_000);
    wait_for_three_copies(&cluster);
    (0..3).for_each(|index| corrupt_copy(&cluster, index, &data));
    assert_eq!(run_fsck(&cluster)["damaged_files"]["/file"]["unreadable_piece_count"], 1);
    cluster.cli.assert_failure("read /file --timeout 5s", 1, "corrupt");
}

#[test]
fn a_drain_verifies_and_repairs_the_remaining_copies() {
    let cluster = start_with_storage_nodes(4);
    let data = write_file(&cluster, "/file", 1, 100_000);
    wait_for_three_copies(&cluster);
    let mut indexes = vec![3, 4, 5, 6];
    let position = indexes.iter().position(|&index| try_corrupt_data(&cluster, index, &data));
    let command = format!("node drain node-{}", indexes.remove(position.unwrap()));
    cluster.cli.run(&command);
    assert!(indexes[..2].iter().all(|&index| try_corrupt_data(&cluster, index, &data)));
    cluster.cli.run(&command);
    cluster.kill_node(indexes[2]).unwrap();
    assert_bytes_equal(&cluster.cli.read_bytes("read /file"), &data);
}

#[test]
fn a_drain_names_an_unreadable_piece_and_ends_when_its_file_is_removed() {
    let cluster = start_with_storage_nodes(4);
    let data = write_file(&cluster, "/file", 1, 100_000);
    wait_for_three_copies(&cluster);
    // The data is on a fourth node only if a hedge has left an orphan.
    let list_holders = || {
        let status = cluster.cli.read_json("status");
        let nodes = status["nodes"].as_array().unwrap().iter();
        let holders = nodes.filter(|node| node["storage"]["piece_count"].as_u64() > Some(0));
        Vec::from_iter(holders.map(|node| node["name"].as_str().unwrap().to_owned()))
    };
    wait_until("three nodes have a piece", || list_holders().len() == 3);
    let name = list_holders().remove(0);
    (3..7).for_each(|index| _ = try_corrupt_data(&cluster, index, &data));
    assert_eq!(run_fsck(&cluster)["damaged_files"]["/file"]["unreadable_piece_count"], 1);

    let path = cluster.get_local_path("stderr");
    let mut command = cluster.cli.build_process(&format!("node drain {name}"));
    let mut drain = ChildGuard(command.stderr(fs::File::create(&path).unwrap()).spawn().unwrap());
    wait_until("the drain names the cause", || {
        fs::read_to_string(&path)
            .unwrap()
            .contains(&format!("The drain of {name} waits for each corrupt piece"))
    });
    cluster.cli.run("rm /file");
    wait_until("the drain ends", || drain.0.try_wait().unwrap().is_some());
    assert!(drain.0.wait().unwrap().success());
}

#[test]
fn a_pending_third_copy_is_not_damage() {
    let mut cluster = TestCluster::start();
    cluster.kill_node(2).unwrap();
    write_file(&cluster, "/file", 1, 5000);
    let report = cluster.cli.read_json("fsck");
    assert_eq!(report["pending_piece_count"], 1);
    assert_eq!(report["unreachable_nodes"], json!([cluster.nodes()[2].name]));
    cluster.start().unwrap();
    wait_for_three_copies(&cluster);
}

#[test]
fn a_commit_survives_the_rollback_of_one_copy_while_the_other_is_stopped() {
    let mut cluster = start_with_storage_nodes(3);
    let directory = cluster.nodes()[4].data_directory.clone();
    let backup_directory = cluster.get_local_path("backup");
    cluster.pause_node(4).unwrap();
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(&directory)
            .arg(&backup_directory)
            .status()
            .unwrap()
            .success()
    );
    cluster.resume_node(4).unwrap();
    cluster.kill_node(5).unwrap();
    let data = write_file(&cluster, "/file", 1, 5000);
    cluster.kill_node(3).unwrap();
    cluster.wipe_node(4).unwrap();
    fs::rename(backup_directory, directory).unwrap();
    cluster.start_node(4).unwrap();
    cluster.start_node(5).unwrap();

    write_file(&cluster, "/later", 2, 5000);
    cluster.cli.build_command("read /file --timeout 1s").assert().code(1).stdout("");
    cluster.start().unwrap();
    wait_for_three_copies(&cluster);
    assert_bytes_equal(&cluster.cli.read_bytes("read /file"), &data);
}

#[test]
fn dead_storage_nodes_are_replaced_one_after_another() {
    let cluster = start_with_storage_nodes(5);
    cluster.cli.run("settings --replacement-timeout 1s");
    let data = write_file(&cluster, "/file", 1, 20 << 20);
    for index in [3, 4] {
        cluster.kill_node(index).unwrap();
        wait_for_three_copies(&cluster);
    }
    assert_bytes_equal(&cluster.cli.read_bytes("read /file"), &data);
}

#[test]
fn a_drain_returns_only_when_the_node_has_no_piece() {
    let cluster = start_with_storage_nodes(4);
    for seed in 0..16 {
        write_file(&cluster, &format!("/file-{seed}"), seed, 1 << 20);
    }
    let count_pieces =
        || cluster.cli.read_json("status")["nodes"][3]["storage"]["piece_count"].take();
    wait_until("the node has a piece", || count_pieces().as_u64() > Some(0));
    let name = &cluster.nodes()[3].name;
    cluster.cli.run(&format!("node drain {name}"));
    // The count is null if the node misses the timeout of `status`.
    let mut piece_count = None;
    wait_until("the node reports its piece count", || {
        piece_count = count_pieces().as_u64();
        piece_count.is_some()
    });
    assert_eq!(piece_count, Some(0));

    cluster.kill_node(3).unwrap();
    cluster.cli.run(&format!("node drain {name}"));
    cluster.cli.run(&format!("node remove {name}"));
}

#[test]
fn groups_are_rebuilt_after_two_members_are_declared_lost() {
    let cluster = start_with_storage_nodes(5);
    let data = write_file(&cluster, "/file", 1, 20 << 20);
    wait_for_three_copies(&cluster);
    cluster.kill_node(3).unwrap();
    cluster.kill_node(4).unwrap();
    for node in &cluster.nodes()[3..5] {
        let mut command = cluster.cli.build_command(&format!("node remove --lost {}", node.name));
        wait_until("the node is declared lost", || command.ok().is_ok());
    }
    wait_for_three_copies(&cluster);
    assert_bytes_equal(&cluster.cli.read_bytes("read /file"), &data);
}

#[test]
fn full_disks_refuse_writes_until_a_file_is_removed() {
    let mut cluster = TestCluster::start();
    cluster.stop().unwrap();
    for node in cluster.nodes() {
        let config = fs::read_to_string(&node.config_file).unwrap().replace("[limits]", "");
        fs::write(&node.config_file, config + "\n[limits]\ndisk_capacity = '128MiB'\n").unwrap();
    }
    cluster.start().unwrap();
    let data = write_file(&cluster, "/kept", 1, 1 << 20);
    let client = cluster.connect();
    let file = client.create("/large", false).unwrap();
    let error = (0..128).find_map(|_| file.append(data.clone()).err()).unwrap();
    assert_eq!(error.kind, ErrorKind::NoSpace, "{error}");

    cluster.kill().unwrap();
    cluster.start().unwrap();
    assert_bytes_equal(&cluster.cli.read_bytes("read /kept"), &data);
    cluster.cli.run("rm /large");
    let file = client.create("/next", false).unwrap();
    for _ in 0..20 {
        wait_until("writes resume", || file.append(data.clone()).is_ok());
    }
    wait_for_three_copies(&cluster);
}
