//! Machines that were replaced, copied or wiped return to the cluster.

use std::time::Duration;

use piecelog_proto::cluster::NodeState;
use piecelog_proto::membership::NodeChange;
use piecelog_server::NodeError;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use crate::fixture::{TestCluster, change_node, run_cluster};

/// Starts the file of node 1 on a new machine, and returns that machine's index.
async fn start_substitute(cluster: &mut TestCluster, has_copied_disk: bool) -> usize {
    let index = cluster.add_machine();
    cluster.configs.nodes[index].name = cluster.configs.nodes[1].name.clone();
    if has_copied_disk {
        cluster.machines[index].disk().restore_files(cluster.machines[1].disk().copy_files());
    }
    cluster.start_nodes([index]).await;
    index
}

/// Checks that the node at `index` stops, and stays stopped while its successor restarts.
async fn assert_replaced(cluster: &mut TestCluster, index: usize, successor_index: usize) {
    let error = cluster.wait_for_failure(index).await;
    assert!(matches!(error, NodeError::Replaced { .. }), "{error}");
    let successor = cluster.get_node_id(successor_index);
    cluster.shut_down_node(successor_index).await;
    assert!(matches!(cluster.try_start_node(index).await, Err(NodeError::Replaced { .. })));
    cluster.start_nodes([successor_index]).await;
    cluster.wait_until_ready().await;
    let info = &cluster.get_map().nodes[&successor];
    assert_eq!(*info.address, cluster.configs.nodes[successor_index].address);
    assert_eq!(info.state, NodeState::Active);
}

#[test]
fn a_replaced_or_copied_machine_that_boots_again_stops() {
    for has_copied_disk in [false, true] {
        run_cluster(3, async |cluster, _| {
            cluster.cut_power(1);
            let index = start_substitute(cluster, has_copied_disk).await;
            cluster.wait_until_ready().await;
            cluster.start_nodes([1]).await;
            assert_replaced(cluster, 1, index).await;
        });
    }
}

#[test]
fn a_paused_original_does_not_take_its_identity_back_from_a_copy() {
    run_cluster(3, async |cluster, _| {
        cluster.machines[1].pause_process();
        let index = start_substitute(cluster, true).await;
        sleep(Duration::from_secs(10)).await;
        cluster.machines[1].resume_process();
        assert_replaced(cluster, 1, index).await;
    });
}

#[test]
fn an_empty_node_with_the_name_of_a_running_one_never_displaces_it() {
    run_cluster(3, async |cluster, _| {
        let index = start_substitute(cluster, false).await;
        assert_replaced(cluster, index, 1).await;
    });
}

#[test]
fn a_draining_node_that_gets_a_new_disk_stays_drained() {
    run_cluster(4, async |cluster, client| {
        let node = cluster.get_node_id(3);
        change_node(client, node, NodeChange::Drain).await.unwrap();
        cluster.wipe_node(3);
        cluster.start_nodes([3]).await;
        let successor = cluster.get_node_id(3);
        cluster.wait_for_map(|map| map.nodes.contains_key(&successor)).await;
        assert_eq!(cluster.get_map().nodes[&successor].state, NodeState::DRAINING);
    });
}

/// Moves everything from the seeds 0 to 2 to three new nodes, and restarts them with empty disks.
async fn wipe_drained_seeds(cluster: &mut TestCluster, is_partitioned: bool) {
    let client = cluster.connect_client().await;
    for _ in 0..3 {
        cluster.add_node().await;
    }
    cluster.wait_for_map(|map| map.nodes.len() == 6).await;
    for node in [0, 1, 2].map(|index| cluster.get_node_id(index)) {
        change_node(&client, node, NodeChange::Drain).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
    }
    (0..3).for_each(|index| cluster.wipe_node(index));
    set_partition(cluster, is_partitioned);
    cluster.start_nodes(0..3).await;
    sleep(Duration::from_secs(30)).await;
}

fn set_partition(cluster: &TestCluster, is_blocked: bool) {
    for seed in &cluster.machines[..3] {
        for other in &cluster.machines[3..] {
            cluster.simulation.network.set_link_blocked(other.host(), seed.host(), is_blocked);
        }
    }
}

fn assert_one_formation(cluster: &TestCluster) {
    let get_formation =
        |index| cluster.get_node(index).context().cluster_router.get_map().formation_id;
    assert!(get_formation(0) == get_formation(3), "the seeds formed a second cluster");
}

#[test]
fn drained_seeds_with_new_disks_join_the_running_cluster() {
    run_cluster(3, async |cluster, _| {
        wipe_drained_seeds(cluster, false).await;
        assert_one_formation(cluster);
    });
}

#[test]
fn drained_seeds_with_new_disks_form_no_cluster_during_a_partition() {
    run_cluster(3, async |cluster, _| {
        wipe_drained_seeds(cluster, true).await;
        set_partition(cluster, false);
        sleep(Duration::from_secs(30)).await;
        assert_one_formation(cluster);
    });
}

#[test]
fn a_second_cluster_stops_when_the_first_reaches_it() {
    run_cluster(3, async |cluster, _| {
        cluster.is_new_cluster.set(true);
        wipe_drained_seeds(cluster, true).await;
        cluster.is_new_cluster.set(false);
        set_partition(cluster, false);
        for index in 0..3 {
            let error = cluster.wait_for_failure(index).await;
            assert!(matches!(error, NodeError::SecondFormation { .. }), "{error}");
            let error = cluster.try_start_node(index).await.expect_err("the node started again");
            assert!(matches!(error, NodeError::SecondFormation { .. }), "{error}");
            cluster.wipe_node(index);
        }
        cluster.start_nodes(0..3).await;
    });
}

#[test]
fn a_disk_that_works_again_does_not_revive_its_identity() {
    run_cluster(3, async |cluster, _| {
        cluster.configs.nodes[1].data_directories.push("/second".into());
        let mut node_ids = Vec::new();
        for fault in [None, Some(("/data".into(), DirectoryFault::ReadOnly)), None] {
            cluster.cut_power(1);
            cluster.machines[1].disk().set_directory_fault(fault);
            cluster.start_nodes([1]).await;
            node_ids.push(cluster.get_node_id(1));
            sleep(Duration::from_secs(20)).await;
        }
        assert!(node_ids[0] != node_ids[1] && node_ids[1] == node_ids[2], "{node_ids:?}");
    });
}

#[test]
fn an_identity_that_never_joined_does_not_hide_the_intact_one() {
    run_cluster(3, async |cluster, _| {
        let node = cluster.get_node_id(1);
        cluster.configs.nodes[1].data_directories.push("/second".into());
        cluster.cut_power(1);
        cluster.wait_for_map(|map| !map.is_node_up(node)).await;
        sleep(Duration::from_secs(1)).await;
        cluster.cut_power(2);
        for fault in [Some(("/data".into(), DirectoryFault::ReadOnly)), None] {
            cluster.cut_power(1);
            cluster.machines[1].disk().set_directory_fault(fault);
            cluster.start_nodes([1]).await;
            sleep(Duration::from_secs(20)).await;
        }
        assert_eq!(cluster.get_node_id(1), node);
    });
}
