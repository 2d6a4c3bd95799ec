//! A recovered group's only voter, which returns with a disk from before the group has grown.

use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_runtime::FileSystem;
use tokio::time::sleep;

use crate::fixture::{Cluster, create_command, list_segments, run_cluster};
use crate::membership::change_voters;

/// Leaves node 1 as the only voter, with 11 numbers, and stops it.
async fn recover_first_node(cluster: &mut Cluster) {
    cluster.append_numbers(0..10).await;
    cluster.wait_for_numbers(&[1], 10).await;
    cluster.cut_power(&[2, 3]);
    cluster.get_replica(1).force_sole_voter(create_command(10)).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    cluster.cut_power(&[1]);
}

/// Commits 20 numbers on the nodes 1, 4 and 5, and stops node 1.
async fn grow_group(cluster: &mut Cluster) {
    cluster.start_nodes(&[1, 4, 5]).await;
    change_voters(cluster, [1, 4, 5]).await;
    cluster.append_numbers(11..20).await;
    cluster.wait_for_numbers(&[1, 4, 5], 20).await;
    cluster.cut_power(&[1]);
}

async fn check_refusal(cluster: &Cluster) {
    sleep(Duration::from_secs(10)).await;
    let replica = cluster.get_replica(1);
    assert!(replica.wait_for_read_barrier().await.is_err(), "an outdated sole voter leads");
    assert!(replica.require_undiverged_state().is_err());
    assert!(replica.require_confirmed_state().is_err());
}

#[test]
fn a_former_sole_voter_that_has_lost_data_waits_for_the_others() {
    for is_restored in [false, true] {
        run_cluster(0, async |cluster| {
            recover_first_node(cluster).await;
            let disk = cluster.get_disk(1).clone();
            let backup = disk.copy_files();
            grow_group(cluster).await;
            cluster.cut_power(&[4, 5]);
            if is_restored {
                disk.restore_files(backup);
            } else {
                for path in list_segments(&disk) {
                    disk.remove_file(&path).await.unwrap();
                }
            }
            cluster.start_nodes(&[1]).await;
            check_refusal(cluster).await;
            cluster.start_nodes(&[4, 5]).await;
            cluster.append_numbers(20..30).await;
            cluster.wait_for_numbers(&[1, 4, 5], 30).await;
        });
    }
}

#[test]
fn a_block_level_copy_of_a_sole_voter_follows_the_others_or_diverges() {
    for are_others_running in [true, false] {
        run_cluster(0, async |cluster| {
            recover_first_node(cluster).await;
            let image = cluster.get_disk(1).clone_device();
            grow_group(cluster).await;
            cluster.get_disk(1).restore_device(image);
            if are_others_running {
                cluster.start_nodes(&[1]).await;
                cluster.append_numbers(20..30).await;
                return cluster.wait_for_numbers(&[1, 4, 5], 30).await;
            }
            cluster.cut_power(&[4, 5]);
            cluster.start_nodes(&[1]).await;
            cluster.wait_for_leader().await;
            sleep(Duration::from_secs(5)).await;
            assert!(cluster.get_replica(1).require_confirmed_state().is_err());
            cluster.start_nodes(&[4, 5]).await;
            check_refusal(cluster).await;
            assert_eq!(cluster.get_replica(4).get_status().conflicting_nodes, [NodeId(1)]);
            assert_eq!(cluster.get_replica(4).require_confirmed_state(), Ok(()));
        });
    }
}

#[test]
fn a_restored_sole_voter_continues_after_another_recovery() {
    run_cluster(0, async |cluster| {
        recover_first_node(cluster).await;
        cluster.get_disk(1).restore_files(cluster.get_disk(1).copy_files());
        cluster.start_nodes(&[1]).await;
        check_refusal(cluster).await;
        assert!(cluster.get_replica(1).get_status().is_recovering);
        cluster.get_replica(1).force_sole_voter(create_command(0)).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        grow_group(cluster).await;
    });
}
