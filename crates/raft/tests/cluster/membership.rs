//! Changes of the voters, and removal of replicas.

use futures::executor::block_on;
use piecelog_proto::NodeId;

use crate::fixture::GROUPS;
use crate::{Cluster, start_cluster, wait_until};

fn change_voters(cluster: &Cluster, voters: [u64; 3]) {
    wait_until("the membership change", || {
        let leader = cluster.get_replica(cluster.wait_for_leader());
        let term = leader.get_leadership().term;
        block_on(leader.change_voters(term, voters.map(NodeId).to_vec())).is_ok()
    });
    let status = cluster.get_replica(cluster.wait_for_leader()).get_status();
    assert_eq!((status.voters, status.learners), (voters.map(NodeId).to_vec(), Vec::new()));
}

#[test]
fn a_learner_replaces_a_dead_voter() {
    let mut cluster = start_cluster();
    cluster.append_numbers(0..10);
    cluster.stop_node(3);
    cluster.start_node(4);
    change_voters(&cluster, [1, 2, 4]);
    cluster.append_numbers(10..20);
    cluster.wait_for_numbers(&[1, 2, 4], 20);
    cluster.stop_node(1);
    cluster.append_numbers(20..30);
    cluster.wait_for_numbers(&[2, 4], 30);
}

#[test]
fn a_group_moves_to_other_nodes_and_its_old_replicas_are_removed() {
    let mut cluster = start_cluster();
    cluster.append_numbers(0..10);
    (4..=6).for_each(|id| cluster.start_node(id));
    change_voters(&cluster, [4, 5, 6]);

    let node = &cluster.nodes[&1];
    node.runtime.block_on(node.host.remove_group(GROUPS[0])).unwrap();
    assert_eq!(node.host.list_groups(), [GROUPS[1]]);
    assert!(!cluster.get_directory(1).join("snapshots/1.snapshot").exists());
    cluster.nodes.retain(|&id, _| id >= 4);
    cluster.append_numbers(10..20);
    cluster.wait_for_numbers(&[4, 5, 6], 20);
}
