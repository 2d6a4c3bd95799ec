//! Restarts with intact, old, damaged and wiped disks (I7 and I9).

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use piecelog_proto::NodeId;

use crate::fixture::FOUNDERS;
use crate::{Cluster, start_cluster, wait_until};

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

fn flip_bit(path: &Path, offset: usize) {
    let mut content = std::fs::read(path).unwrap();
    content[offset] ^= 1;
    std::fs::write(path, content).unwrap();
}

/// Commits 20 numbers, the last 10 only on nodes 1 and 2. Then it lets `damage_disk` change node 2,
/// given a backup with the first 10, and checks that nodes 2 and 3 wait for node 1.
fn create_waiting_cluster(damage_disk: impl FnOnce(&Cluster, &Path)) -> Cluster {
    let mut cluster = start_cluster();
    cluster.append_numbers(0..10);
    cluster.wait_for_numbers(&FOUNDERS, 10);
    let backup = cluster.get_directory(2).with_extension("backup");
    cluster.stop_node(2);
    copy_directory(&cluster.get_directory(2), &backup);
    cluster.start_node(2);
    cluster.stop_node(3);
    cluster.append_numbers(10..20);
    cluster.nodes.clear();

    damage_disk(&cluster, &backup);
    cluster.start_node(2);
    cluster.start_node(3);
    wait_until("the status", || cluster.get_replica(2).get_status().awaited_nodes == [NodeId(1)]);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(cluster.get_replica(3).get_leadership().leader, None);
    cluster
}

fn check_repair_from_peer(damage_disk: impl FnOnce(&Cluster, &Path)) {
    let mut cluster = create_waiting_cluster(damage_disk);
    cluster.start_node(1);
    cluster.append_numbers(20..30);
    cluster.wait_for_numbers(&FOUNDERS, 30);
}

#[test]
fn a_restored_disk_waits_for_the_node_with_the_lost_commits() {
    check_repair_from_peer(|cluster, backup| {
        std::fs::remove_dir_all(cluster.get_directory(2)).unwrap();
        copy_directory(backup, &cluster.get_directory(2));
    });
}

#[test]
fn a_corrupt_log_is_repaired_from_a_peer() {
    check_repair_from_peer(|cluster, _| {
        let segment = &cluster.list_segments(2)[0];
        (2..12).for_each(|block_index| flip_bit(segment, block_index * 4096 + 41));
    });
}

#[test]
fn a_corrupt_snapshot_is_repaired_from_a_peer() {
    check_repair_from_peer(|cluster, _| {
        flip_bit(&cluster.get_directory(2).join("snapshots/1.snapshot"), 10);
    });
}

#[test]
fn a_deleted_log_is_repaired_from_a_peer() {
    check_repair_from_peer(|cluster, _| {
        std::fs::remove_dir_all(cluster.get_directory(2).join("wal")).unwrap();
    });
}

#[test]
fn a_successor_answers_for_a_wiped_node() {
    let mut cluster = create_waiting_cluster(|cluster, _| {
        flip_bit(&cluster.get_directory(2).join("generation-0"), 0);
    });
    let info = cluster.map.nodes[&NodeId(1)].clone();
    cluster.map.nodes.insert(NodeId(11), info);
    cluster.start_node(11);
    cluster.append_numbers(20..30);
    cluster.wait_for_numbers(&[2, 3], 30);
}

#[test]
fn a_bare_majority_resumes_after_all_nodes_stop() {
    let mut cluster = start_cluster();
    for round in 0..3 {
        cluster.append_numbers(round * 10..round * 10 + 10);
        cluster.nodes.clear();
        cluster.start_node(2);
        cluster.start_node(3);
        cluster.wait_for_leader();
        cluster.wait_for_numbers(&[2, 3], round * 10 + 10);
    }
}
