//! Restarts with intact, old, damaged and wiped disks (I7 and I9).

use std::path::Path;
use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_sim_platform::{Disk, DiskImage};
use tokio::time::sleep;

use crate::fixture::{Cluster, create_command, list_segments, run_cluster};
use crate::node::FOUNDERS;

/// Commits 20 numbers, the last 10 only on nodes 1 and 2. Then it lets `damage_disk` change node 2,
/// given a backup with the first 10, and checks that nodes 2 and 3 wait for node 1.
async fn damage_second_node(cluster: &mut Cluster, damage_disk: impl FnOnce(&Disk, DiskImage)) {
    cluster.append_numbers(0..10).await;
    sleep(Duration::from_secs(3)).await;
    let backup = cluster.get_disk(2).copy_files();
    cluster.cut_power(&[3]);
    cluster.append_numbers(10..20).await;
    sleep(Duration::from_millis(200)).await;
    cluster.cut_power(&[1, 2]);

    damage_disk(cluster.get_disk(2), backup);
    cluster.start_nodes(&[2, 3]).await;
    sleep(Duration::from_secs(10)).await;
    // Another restart must not clear the suspicion.
    cluster.kill_node(2);
    cluster.start_nodes(&[2]).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.get_replica(2).get_status().awaited_nodes, [NodeId(1)]);
    assert_eq!(cluster.find_leader(), None);
}

fn check_repair_from_peer(damage_disk: impl FnOnce(&Disk, DiskImage)) {
    run_cluster(0, async |cluster| {
        damage_second_node(cluster, damage_disk).await;
        cluster.start_nodes(&[1]).await;
        cluster.append_numbers(20..30).await;
        cluster.wait_for_numbers(&FOUNDERS, 30).await;
    });
}

#[test]
fn a_restored_or_emptied_disk_waits_for_the_node_with_the_lost_commits() {
    check_repair_from_peer(|disk, backup| disk.restore_files(backup));
    check_repair_from_peer(|disk, _| disk.restore_files(DiskImage::default()));
}

#[test]
fn a_corrupt_log_is_repaired_from_a_peer() {
    check_repair_from_peer(|disk, _| disk.flip_bit(&list_segments(disk)[0], 12 * 4096 + 41));
    check_repair_from_peer(|disk, _| {
        for header_offset in [0, 4096] {
            disk.flip_bit(&list_segments(disk)[0], header_offset);
        }
    });
}

#[test]
fn a_log_with_an_unreadable_block_is_repaired_from_a_peer() {
    check_repair_from_peer(|disk, _| disk.mark_unreadable(&list_segments(disk)[0], 12 * 4096));
}

#[test]
fn a_corrupt_snapshot_is_repaired_from_a_peer() {
    check_repair_from_peer(|disk, _| disk.flip_bit(Path::new("/raft/snapshots/1.snapshot"), 10));
}

#[test]
fn a_leader_replaces_a_corrupt_snapshot_that_a_follower_needs() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..10).await;
        cluster.cut_power(&[3]);
        cluster.append_numbers(10..500).await;
        sleep(Duration::from_secs(1)).await;
        cluster.get_disk(1).flip_bit(Path::new("/raft/snapshots/1.snapshot"), 400);
        cluster.start_nodes(&[3]).await;
        cluster.wait_for_numbers(&[3], 500).await;
    });
}

#[test]
fn only_an_operator_answers_for_a_lost_node_to_a_restored_one() {
    run_cluster(0, async |cluster| {
        cluster.set_hosts(&FOUNDERS);
        damage_second_node(cluster, |disk, _| disk.restore_files(disk.copy_files())).await;
        cluster.start_successor(1, "node-1").await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None);
        cluster.nodes[&2].host.declare_lost(NodeId(1));
        cluster.append_numbers(20..30).await;
        cluster.wait_for_numbers(&[2, 3], 30).await;
    });
}

#[test]
fn only_a_successor_with_its_name_answers_for_a_wiped_node() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..1).await;
        // Node 3 misses too many disk generations to confirm node 2.
        cluster.cut_power(&[3]);
        for number in 1..6 {
            cluster.append_numbers(number..number + 1).await;
            sleep(Duration::from_secs(2)).await;
        }
        cluster.cut_power(&[1, 2]);
        cluster.start_successor(1, "unrelated").await;
        cluster.start_nodes(&[2, 3]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None);
        cluster.kill_node(11);
        cluster.start_successor(1, "node-1").await;
        cluster.append_numbers(6..10).await;
        cluster.wait_for_numbers(&[2, 3], 10).await;
    });
}

#[test]
fn a_bare_majority_resumes_after_repeated_power_losses() {
    for seed in 0..10 {
        run_cluster(seed, async |cluster| {
            let mut count = 0;
            for _ in 0..8 {
                let added_count = cluster.simulation.random.choose_value(&[0, 1, 30, 1000]);
                cluster.append_numbers(count..count + added_count).await;
                count += added_count;
                sleep(Duration::from_millis(cluster.simulation.random.sample_range(0..700))).await;
                cluster.cut_power(&FOUNDERS);
                cluster.start_nodes(&[2, 3]).await;
            }
            cluster.append_numbers(count..count + 1).await;
            cluster.wait_for_numbers(&[2, 3], count + 1).await;
        });
    }
}

#[test]
fn a_group_that_lost_every_copy_of_a_commit_waits_for_an_operator() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..20).await;
        sleep(Duration::from_millis(200)).await;
        FOUNDERS.into_iter().for_each(|id| cluster.kill_node(id));
        for disk in FOUNDERS.map(|id| cluster.get_disk(id)) {
            disk.flip_bit(&list_segments(disk)[0], 16 * 4096 + 41);
        }
        for _ in 0..2 {
            cluster.start_nodes(&FOUNDERS).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(cluster.find_leader(), None);
        }
        cluster.cut_power(&[2, 3]);
        cluster.get_replica(1).force_sole_voter(create_command(0)).await.unwrap();
        cluster.wait_for_numbers(&[1], 1).await;
    });
}

#[test]
fn a_replica_reports_a_voter_that_has_missed_its_disk_generations() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..1).await;
        cluster.cut_power(&[3]);
        for number in 1..6 {
            cluster.append_numbers(number..number + 1).await;
            sleep(Duration::from_secs(2)).await;
        }
        let status = cluster.get_replica(1).get_status();
        assert!(status.is_caught_up && !status.is_witnessed_by_all, "{status:?}");
        cluster.start_nodes(&[3]).await;
        let is_witnessed = async || cluster.get_replica(1).get_status().is_witnessed_by_all;
        cluster.wait_until("node 3 has stored the generation of node 1", is_witnessed).await;
    });
}

#[test]
fn a_declaration_of_loss_that_was_never_committed_expires() {
    run_cluster(0, async |cluster| {
        cluster.set_hosts(&FOUNDERS);
        damage_second_node(cluster, |disk, backup| disk.restore_files(backup)).await;
        cluster.kill_node(3);
        cluster.start_nodes(&[2]).await;
        cluster.nodes[&2].host.declare_lost(NodeId(1));
        sleep(Duration::from_secs(15)).await;
        cluster.start_nodes(&[3]).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader(), None);
    });
}
