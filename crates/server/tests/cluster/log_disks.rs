//! The placement of Raft groups avoids log nodes whose disks are full or hang.

use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::membership::NodeChange;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use crate::fixture::{TestCluster, assign_roles, change_node, create_spec, run_unstarted};

const STORAGE_NODE_COUNT: usize = 3;
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(20);

/// The scenario gets the indexes of the log nodes, in ascending order of their number of replicas.
fn run_with_log_nodes(
    log_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, Vec<usize>),
) {
    let node_count = log_node_count + STORAGE_NODE_COUNT;
    let mut spec = create_spec(node_count);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) = (1, REPLACEMENT_TIMEOUT);
    assign_roles(&mut spec, log_node_count);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let mut indexes = Vec::from_iter(0..log_node_count);
        indexes.sort_by_key(|&index| cluster.get_map().count_groups(cluster.get_node_id(index)));
        scenario(cluster, indexes).await;
    });
}

fn set_disk_hung(cluster: &TestCluster, index: usize, is_hung: bool) {
    let fault = is_hung.then(|| ("/data".into(), DirectoryFault::HungWrites));
    cluster.machines[index].disk().set_directory_fault(fault);
}

fn assert_replaced(map: &ClusterMap, node: NodeId) {
    assert_eq!(map.count_groups(node), 0, "node {node} was not replaced: {map:?}");
}

#[test]
fn a_dead_voter_is_replaced_although_the_least_loaded_node_is_full() {
    run_with_log_nodes(7, async |cluster, indexes| {
        cluster.machines[indexes[0]].disk().update_faults(|faults| faults.capacity_bytes = 0);
        let dead_node = cluster.get_node_id(indexes[6]);
        cluster.cut_power(indexes[6]);
        sleep(2 * REPLACEMENT_TIMEOUT).await;
        assert_replaced(&cluster.get_map(), dead_node);
    });
}

#[test]
fn a_substitute_whose_disk_fills_up_is_substituted_in_turn() {
    run_with_log_nodes(7, async |cluster, indexes| {
        let [substitute, dead_node] = [0, 6].map(|rank| cluster.get_node_id(indexes[rank]));
        let mut maps = cluster.get_node(indexes[0]).context().cluster_router.subscribe_map();
        cluster.cut_power(indexes[6]);
        maps.wait_for(|map| map.count_groups(substitute) > 0).await.unwrap();
        cluster.machines[indexes[0]].disk().update_faults(|faults| faults.capacity_bytes = 0);
        sleep(REPLACEMENT_TIMEOUT).await;
        assert_replaced(&cluster.get_map(), dead_node);
        assert_replaced(&cluster.get_map(), substitute);
    });
}

#[test]
fn a_log_node_loses_its_groups_while_its_disk_hangs() {
    run_with_log_nodes(4, async |cluster, indexes| {
        let node = cluster.get_node_id(indexes[3]);
        set_disk_hung(cluster, indexes[3], true);
        sleep(3 * REPLACEMENT_TIMEOUT).await;
        assert_replaced(&cluster.get_map(), node);
        set_disk_hung(cluster, indexes[3], false);
        cluster.wait_for_map(|map| map.count_groups(node) > 0).await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn a_stall_of_all_log_disks_moves_no_group() {
    run_with_log_nodes(4, async |cluster, indexes| {
        sleep(REPLACEMENT_TIMEOUT).await;
        let groups = cluster.get_map().raft_groups.clone();
        for is_hung in [true, false] {
            indexes.iter().for_each(|&index| set_disk_hung(cluster, index, is_hung));
            sleep(5 * REPLACEMENT_TIMEOUT).await;
        }
        assert_eq!(cluster.get_map().raft_groups, groups);
    });
}

/// Runs `scenario` long after the only node of one of three domains has failed, with its ID.
fn run_without_third_domain(is_down: bool, scenario: impl AsyncFnOnce(&mut TestCluster, NodeId)) {
    let mut spec = create_spec(5);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.failure_domain = Some(format!("rack-{}", index / 2));
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..5).await;
        cluster.wait_until_ready().await;
        let node = cluster.get_node_id(4);
        match is_down {
            true => cluster.cut_power(4),
            false => set_disk_hung(cluster, 4, true),
        }
        sleep(6 * REPLACEMENT_TIMEOUT).await;
        scenario(cluster, node).await;
    });
}

#[test]
fn the_only_node_of_a_failure_domain_leaves_its_raft_groups_and_can_be_drained() {
    for is_down in [false, true] {
        run_without_third_domain(is_down, async |cluster, node| {
            assert!(cluster.get_map().raft_groups.values().all(|hosts| !hosts.contains(&node)));
            change_node(&cluster.connect_client().await, node, NodeChange::Drain).await.unwrap();
            cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        });
    }
}

#[test]
fn another_node_can_be_drained_while_the_only_node_of_a_failure_domain_has_substitutes() {
    run_without_third_domain(true, async |cluster, absent_node| {
        let node = cluster.get_node_id(0);
        change_node(&cluster.connect_client().await, node, NodeChange::Remove).await.unwrap();
        cluster.wait_for_map(|map| !map.nodes.contains_key(&node)).await;
        cluster.wait_for_failure(0).await;
        cluster.start_nodes([4]).await;
        let has_returned = |map: &ClusterMap| {
            map.storage_groups.values().all(|group| group.current.members.contains(&absent_node))
        };
        cluster.wait_for_map(has_returned).await;
    });
}

#[test]
fn the_only_node_of_a_failure_domain_regains_its_groups() {
    for is_down in [true, false] {
        run_without_third_domain(is_down, async |cluster, node| {
            match is_down {
                true => cluster.start_nodes([4]).await,
                false => set_disk_hung(cluster, 4, false),
            }
            let group_count = |map: &ClusterMap| map.raft_groups.len() + map.storage_groups.len();
            cluster.wait_for_map(|map| map.count_groups(node) == group_count(map)).await;
            cluster.wait_until_ready().await;
        });
    }
}

#[test]
fn the_only_node_of_a_failure_domain_is_replaced_in_its_storage_groups() {
    for is_down in [false, true] {
        run_without_third_domain(is_down, async |cluster, node| {
            assert_replaced(&cluster.get_map(), node)
        });
    }
}
