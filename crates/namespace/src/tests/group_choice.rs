//! The choice of a log group for new files.

use std::collections::BTreeSet;

use piecelog_controller::example_maps::create_map;
use piecelog_controller::membership::{Membership, MembershipCommand};
use piecelog_controller::voter_placement::plan_raft_commands;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::membership::{ChangeNode, NodeChange};

use crate::Namespace;

const GROUP: GroupId = GroupId(1);

/// Stops two hosts of [`GROUP`]. The first `early_count` of them expire before the other stops.
fn create_outage(early_count: usize) -> Membership {
    let mut membership = Membership::new(create_map(9, 9).into());
    for down_count in [early_count, 2] {
        let hosts = membership.map.raft_groups[&GROUP][..down_count].iter();
        let changes = hosts.map(|&host| (host, false)).collect();
        membership.apply(MembershipCommand::SetLiveness(changes)).unwrap();
        apply_plan(&mut membership);
    }
    membership
}

fn apply_plan(membership: &mut Membership) {
    let map = membership.map.clone();
    let expired_nodes = map.nodes.keys().copied().filter(|&node| !map.is_node_up(node)).collect();
    for command in plan_raft_commands(membership, &expired_nodes) {
        membership.apply(command).unwrap();
    }
}

fn assert_group_is_avoided(map: &ClusterMap) {
    let mut namespace = Namespace::new(1, 0);
    let groups = BTreeSet::from_iter(map.list_log_groups().map(|_| namespace.choose_group(map)));
    assert!(!groups.contains(&GROUP), "a new file went to a group without a majority");
}

#[test]
fn new_files_avoid_a_group_without_a_majority() {
    let mut membership = create_outage(0);
    assert_group_is_avoided(&membership.map);
    // `node recover` declares the nodes lost, and the survivor then needs their replacements.
    for &node in &membership.map.clone().raft_groups[&GROUP][..2] {
        let request = ChangeNode { node, change: NodeChange::DeclareLost };
        membership.apply(MembershipCommand::ChangeNode(request)).unwrap();
    }
    (0..2).for_each(|_| apply_plan(&mut membership));
    assert!(
        membership.voter_changes[&GROUP].voters.iter().all(|&id| membership.map.is_node_up(id))
    );
}

#[test]
fn new_files_avoid_a_group_that_lost_its_majority_during_a_replacement() {
    assert_group_is_avoided(&create_outage(1).map);
}
