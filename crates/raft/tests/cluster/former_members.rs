//! Former members that return while the current voters are down must not revive their membership.

use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::NodeState;
use piecelog_raft::GroupOrigin;
use piecelog_sim_platform::{DirectoryFault, DiskImage};
use tokio::time::sleep;

use crate::fixture::{Cluster, NumberList, run_cluster};
use crate::membership::change_voters;
use crate::node::GROUPS;

/// Pauses node 1 while it leads, moves the group to `voters`, commits there, and stops those.
/// Returns a backup of node 2 from before the move.
async fn move_group(cluster: &mut Cluster, voters: [u64; 3]) -> DiskImage {
    cluster.append_numbers(0..10).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.find_leader(), Some(1));
    let backup = cluster.get_disk(2).copy_files();
    cluster.machines[&1].pause_process();
    set_first_node_isolated(cluster, true);
    cluster.start_nodes(&[4, 5, 6]).await;
    let paused_node = cluster.nodes.remove(&1).unwrap();
    change_voters(cluster, voters).await;
    cluster.append_numbers(10..20).await;
    cluster.cut_power(&[2, 3, 4, 5, 6]);
    cluster.simulation.network.reset_connections("1");
    set_first_node_isolated(cluster, false);
    cluster.nodes.insert(1, paused_node);
    backup
}

fn set_first_node_isolated(cluster: &Cluster, is_isolated: bool) {
    for sender in 2..=6 {
        cluster.simulation.network.set_link_blocked(&sender.to_string(), "1", is_isolated);
    }
}

/// Starts node `id`, and replaces its replica as a removal and a later assignment do.
async fn start_with_new_replica(cluster: &mut Cluster, id: u64) {
    cluster.start_nodes(&[id]).await;
    let node = cluster.nodes.get_mut(&id).unwrap();
    node.host.remove_group(GROUPS[0]).await.unwrap();
    let opening = node.host.open_group(GROUPS[0], GroupOrigin::Learner, NumberList::default);
    node.replicas[0] = opening.await.unwrap();
}

async fn check_wait_for_voters(cluster: &mut Cluster, voters: &[u64]) {
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.find_leader(), None, "an outdated membership has a leader");
    cluster.start_nodes(voters).await;
    cluster.append_numbers(20..30).await;
    cluster.wait_for_numbers(voters, 30).await;
}

#[test]
fn new_replicas_neither_elect_nor_follow_a_former_member() {
    for is_still_leading in [false, true] {
        run_cluster(0, async |cluster| {
            move_group(cluster, [4, 5, 6]).await;
            start_with_new_replica(cluster, 2).await;
            start_with_new_replica(cluster, 3).await;
            cluster.machines[&1].resume_process();
            if !is_still_leading {
                cluster.start_nodes(&[1]).await;
            }
            check_wait_for_voters(cluster, &[4, 5, 6]).await;
            change_voters(cluster, [1, 2, 3]).await;
            cluster.wait_for_numbers(&[1, 2, 3], 30).await;
        });
    }
}

#[test]
fn a_new_replica_does_not_answer_for_the_voter_that_its_node_was() {
    run_cluster(0, async |cluster| {
        let backup = move_group(cluster, [4, 5, 6]).await;
        start_with_new_replica(cluster, 3).await;
        cluster.get_disk(2).restore_files(backup);
        cluster.start_nodes(&[1, 2]).await;
        check_wait_for_voters(cluster, &[4, 5, 6]).await;
    });
}

#[test]
fn a_partly_removed_replica_does_not_answer_for_its_voter() {
    for loses_power in [false, true] {
        for step in 1.. {
            let is_complete = run_cluster(0, async |cluster| {
                let backup = move_group(cluster, [4, 5, 6]).await;
                cluster.start_nodes(&[3]).await;
                let disk = cluster.get_disk(3);
                let is_complete = tokio::select! {
                    biased;
                    () = disk.wait_for_operation_count(disk.count_operations() + step) => false,
                    result = cluster.nodes[&3].host.remove_group(GROUPS[0]) => {
                        result.unwrap();
                        true
                    }
                };
                if loses_power {
                    cluster.cut_power(&[3]);
                }
                cluster.founders.clear();
                cluster.get_disk(2).restore_files(backup);
                cluster.start_nodes(&[3, 1, 2]).await;
                check_wait_for_voters(cluster, &[4, 5, 6]).await;
                change_voters(cluster, [1, 2, 3]).await;
                cluster.start_nodes(&[3]).await;
                cluster.wait_for_numbers(&[1, 2, 3], 30).await;
                is_complete
            });
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn a_lost_voter_does_not_complete_the_reports_of_an_outdated_membership() {
    for is_restored in [false, true] {
        run_cluster(0, async |cluster| {
            let backup = move_group(cluster, [3, 4, 5]).await;
            cluster.map.nodes.get_mut(&NodeId(3)).unwrap().state = NodeState::Lost;
            if is_restored {
                cluster.get_disk(2).restore_files(backup);
                cluster.start_nodes(&[2]).await;
            } else {
                start_with_new_replica(cluster, 2).await;
            }
            cluster.start_nodes(&[1]).await;
            check_wait_for_voters(cluster, &[4, 5]).await;
        });
    }
}

#[test]
fn a_wiped_former_member_does_not_end_the_wait_of_a_restored_voter() {
    run_cluster(0, async |cluster| {
        let backup = move_group(cluster, [2, 4, 5]).await;
        cluster.get_disk(2).restore_files(backup);
        cluster.set_hosts(&[1, 2, 3]);
        cluster.start_successor(3, "node-3").await;
        cluster.start_nodes(&[1, 2]).await;
        check_wait_for_voters(cluster, &[2, 4, 5]).await;
    });
}

#[test]
fn a_replica_is_removed_without_a_new_directory_entry() {
    run_cluster(0, async |cluster| {
        move_group(cluster, [4, 5, 6]).await;
        cluster.start_nodes(&[3]).await;
        let disk = cluster.get_disk(3);
        disk.set_directory_fault(Some(("/raft".into(), DirectoryFault::FailedRenames)));
        cluster.nodes[&3].host.remove_group(GROUPS[0]).await.unwrap();
        let files = disk.list_files();
        assert!(files.iter().all(|(path, _)| !path.ends_with("1.snapshot")), "{files:?}");
    });
}

#[test]
fn a_corrupt_former_member_does_not_answer_for_its_voter() {
    run_cluster(0, async |cluster| {
        let backup = move_group(cluster, [4, 5, 6]).await;
        cluster.get_disk(3).flip_bit("/raft/snapshots/1.snapshot".as_ref(), 20);
        cluster.get_disk(2).restore_files(backup);
        cluster.start_nodes(&[1, 2, 3]).await;
        check_wait_for_voters(cluster, &[4, 5, 6]).await;
    });
}
