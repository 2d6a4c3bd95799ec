//! Replicas whose history or state differs from that of their group.

use std::path::PathBuf;
use std::time::Duration;

use itertools::iproduct;
use piecelog_proto::{NodeId, RpcError};
use piecelog_runtime::FileSystem;
use piecelog_sim_platform::Disk;
use tokio::time::sleep;

use crate::damaged_files::{read_file, write_file};
use crate::fixture::{Cluster, create_command, list_segments, run_cluster};
use crate::node::FOUNDERS;

/// Returns the content of the files that a commit changes.
pub async fn read_log_files(disk: &Disk) -> Vec<(bytes::Bytes, PathBuf)> {
    let mut contents = Vec::new();
    for path in list_segments(disk).into_iter().chain(["/raft/log-watermark".into()]) {
        contents.push((read_file(disk, &path).await, path));
    }
    contents
}

/// Commits the number 5 on nodes 1 and 2, and stops node 1 after `stop_delay`. Nodes 2 and 3 then
/// resume without that number, because the disk of node 2 has ignored its last flushes.
pub async fn lose_last_commit(cluster: &mut Cluster, stop_delay: Duration) {
    cluster.append_numbers(0..5).await;
    sleep(Duration::from_secs(3)).await;
    cluster.cut_power(&[3]);
    let old_contents = read_log_files(cluster.get_disk(2)).await;
    cluster.append_numbers(5..6).await;
    cluster.cut_power(&[2]);
    if !stop_delay.is_zero() {
        sleep(stop_delay).await;
    }
    cluster.cut_power(&[1]);
    for (content, path) in old_contents {
        write_file(cluster.get_disk(2), &path, content).await;
    }
    cluster.start_nodes(&[2, 3]).await;
}

/// Checks that only node `id` refuses service, also after a restart, and keeps `expected` numbers.
async fn check_divergence(cluster: &mut Cluster, id: u64, expected: &[u64]) {
    let others = Vec::from_iter(FOUNDERS.into_iter().filter(|&other| other != id));
    sleep(Duration::from_secs(5)).await;
    for &other in &others {
        let replica = cluster.get_replica(other);
        assert_eq!(replica.get_status().conflicting_nodes, [NodeId(id)]);
        assert_eq!(replica.require_confirmed_state(), Ok(()));
    }
    assert_eq!(cluster.get_replica(id).get_status().conflicting_nodes.len(), 2);
    cluster.append_numbers(10_000..10_010).await;
    for is_alone in [false, true] {
        if is_alone {
            cluster.cut_power(&FOUNDERS);
            cluster.start_nodes(&[id]).await;
        }
        let replica = cluster.get_replica(id);
        assert!(replica.get_status().is_diverged && !replica.get_status().is_caught_up);
        assert!(replica.require_undiverged_state().is_err());
        assert!(replica.require_confirmed_state().is_err());
        assert!(matches!(replica.execute(create_command(0)).await, Err(RpcError::Refused(_))));
        assert_eq!(replica.read_state().0, expected);
    }
    cluster.start_nodes(&FOUNDERS).await;
    cluster.append_numbers(10_010..10_020).await;
}

/// Follows the procedure in `docs/operations/recovery.md`.
async fn repair_replica(cluster: &mut Cluster, id: u64) {
    cluster.kill_node(id);
    cluster.get_disk(id).remove_file("/raft/snapshots/1.snapshot".as_ref()).await.unwrap();
    cluster.start_nodes(&[id]).await;
    wait_for_agreement(cluster).await;
}

async fn wait_for_agreement(cluster: &Cluster) {
    let is_confirmed = |id| {
        let replica = cluster.get_replica(id);
        replica.require_confirmed_state().is_ok()
            && replica.get_status().conflicting_nodes.is_empty()
    };
    cluster.wait_until("agreement", async || FOUNDERS.into_iter().all(is_confirmed)).await;
    let get_numbers = |id| cluster.get_replica(id).read_state().0.clone();
    let are_equal = async || FOUNDERS.into_iter().all(|id| get_numbers(id) == get_numbers(1));
    cluster.wait_until("equal states", are_equal).await;
}

/// Commits a command without an effect after the interval of the state checks.
async fn run_until_next_check(cluster: &Cluster) {
    sleep(Duration::from_secs(61)).await;
    cluster.append_numbers(0..1).await;
    sleep(Duration::from_secs(5)).await;
}

/// Checks each millisecond for one second that node `id` answers no request.
async fn check_refusal(cluster: &Cluster, id: u64) {
    for elapsed_ms in 0..1000 {
        let replica = cluster.get_replica(id);
        assert!(
            replica.require_undiverged_state().is_err(),
            "node {id} serves after {elapsed_ms} ms: {:?}",
            replica.get_status()
        );
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn the_loss_of_a_disk_that_ignored_its_flushes_is_reported_when_the_third_member_returns() {
    // The new leader has few entries, or has replaced them with a snapshot.
    for (seed, later_count) in iproduct!(0..20, [0, 1, 1000]) {
        run_cluster(seed, async |cluster| {
            lose_last_commit(cluster, Duration::from_millis(150)).await;
            cluster.wait_for_leader().await;
            cluster.append_numbers(100..100 + later_count).await;
            cluster.start_nodes(&[1]).await;
            check_refusal(cluster, 1).await;
            check_divergence(cluster, 1, &[0, 1, 2, 3, 4, 5]).await;
            repair_replica(cluster, 1).await;
        });
    }
}

/// The follower has not learned of the new leader's commits, so its history and its digest agree
/// with those of node 1. It answers first.
#[test]
fn a_lagging_follower_does_not_confirm_a_forked_replica() {
    for seed in 0..20 {
        run_cluster(seed, async |cluster| {
            lose_last_commit(cluster, Duration::from_millis(150)).await;
            let leader = cluster.wait_for_leader().await.to_string();
            cluster.simulation.network.set_added_latency(&leader, Duration::from_millis(60));
            cluster.start_nodes(&[1]).await;
            check_refusal(cluster, 1).await;
            cluster.simulation.network.set_added_latency(&leader, Duration::ZERO);
            check_divergence(cluster, 1, &[0, 1, 2, 3, 4, 5]).await;
        });
    }
}

#[test]
fn a_fork_with_equal_terms_is_detected_at_any_length() {
    for (false_count, true_count) in [(1, 1), (1, 1000), (1000, 1), (1000, 1000), (20, 1)] {
        for is_paused in [false, true] {
            run_cluster(0, async |cluster| {
                cluster.append_numbers(0..5).await;
                sleep(Duration::from_secs(3)).await;
                cluster.cut_power(&FOUNDERS);
                let originals = [1, 2].map(|id| (id, cluster.get_disk(id).clone_device()));
                cluster.start_nodes(&FOUNDERS).await;
                cluster.append_numbers(5..5 + false_count).await;
                sleep(Duration::from_secs(1)).await;
                // A paused replica gets the messages of the leader without a recovery.
                if is_paused {
                    cluster.machines[&3].pause_process();
                } else {
                    cluster.cut_power(&[3]);
                }
                cluster.cut_power(&[1, 2]);
                for (id, original) in originals {
                    cluster.get_disk(id).restore_device(original);
                }
                let paused_node = cluster.nodes.remove(&3);
                cluster.start_nodes(&[1, 2]).await;
                cluster.append_numbers(2000..2000 + true_count).await;
                cluster.machines[&3].resume_process();
                match paused_node {
                    Some(node) => drop(cluster.nodes.insert(3, node)),
                    None => cluster.start_nodes(&[3]).await,
                }
                check_divergence(cluster, 3, &Vec::from_iter(0..5 + false_count)).await;
                repair_replica(cluster, 3).await;
            });
        }
    }
}

#[test]
fn a_corrupt_state_is_excluded_until_a_restart_rebuilds_it() {
    for is_leader in [false, true] {
        run_cluster(0, async |cluster| {
            cluster.append_numbers(0..5).await;
            cluster.wait_for_numbers(&FOUNDERS, 5).await;
            let leader = cluster.wait_for_leader().await;
            let id = if is_leader { leader } else { leader % 3 + 1 };
            cluster.get_replica(id).write_state().0[2] = 77;
            run_until_next_check(cluster).await;
            for other in FOUNDERS {
                assert_eq!(cluster.get_replica(other).get_status().is_diverged, other == id);
            }
            cluster.append_numbers(5..10).await;
            cluster.start_nodes(&[id]).await;
            wait_for_agreement(cluster).await;
            cluster.wait_for_numbers(&FOUNDERS, 10).await;
        });
    }
}

#[test]
fn a_corrupt_state_in_a_snapshot_stays_excluded() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        cluster.wait_for_numbers(&FOUNDERS, 5).await;
        cluster.get_replica(3).write_state().0[2] = 77;
        cluster.append_numbers(5..300).await;
        run_until_next_check(cluster).await;
        cluster.start_nodes(&[3]).await;
        let expected = Vec::from_iter([0, 1, 77].into_iter().chain(3..300));
        check_divergence(cluster, 3, &expected).await;
        repair_replica(cluster, 3).await;
    });
}

#[test]
fn two_replicas_that_differ_both_refuse_service_until_the_third_decides() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..5).await;
        cluster.wait_for_numbers(&FOUNDERS, 5).await;
        cluster.cut_power(&[3]);
        cluster.get_replica(1).write_state().0[2] = 77;
        run_until_next_check(cluster).await;
        assert!([1, 2].iter().all(|&id| cluster.get_replica(id).get_status().is_diverged));
        assert_eq!(cluster.find_leader(), None);
        cluster.start_nodes(&[3]).await;
        cluster.append_numbers(5..10).await;
        cluster.wait_for_numbers(&[2, 3], 10).await;
        assert!(cluster.get_replica(1).get_status().is_diverged);
    });
}

#[test]
fn a_restarted_replica_is_unconfirmed_until_a_quorum_has_its_state() {
    run_cluster(0, async |cluster| {
        cluster.append_numbers(0..500).await;
        wait_for_agreement(cluster).await;
        cluster.cut_power(&FOUNDERS);
        cluster.start_nodes(&[3]).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.get_replica(3).require_undiverged_state(), Ok(()));
        assert!(cluster.get_replica(3).require_confirmed_state().is_err());
        cluster.start_nodes(&[1, 2]).await;
        cluster.append_numbers(500..1000).await;
        // The snapshot of node 3 is beyond the leader's state check.
        cluster.start_nodes(&[3]).await;
        wait_for_agreement(cluster).await;
    });
}
