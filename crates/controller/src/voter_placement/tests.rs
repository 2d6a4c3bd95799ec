use std::sync::Arc;

use piecelog_proto::control::FinishVoterChange;

use super::*;
use crate::example_maps::create_map;

/// Applies plans, and completes their voter changes, until nothing is left to do. Returns the
/// number of commands.
pub fn run_plans(membership: &mut Membership, expired_nodes: &[NodeId]) -> usize {
    let mut command_count = 0;
    loop {
        for (group, change) in membership.voter_changes.clone() {
            let finish = FinishVoterChange { group, map_version: change.map_version };
            membership.apply(MembershipCommand::FinishVoterChange(finish)).unwrap();
        }
        let commands = plan_raft_commands(membership, &expired_nodes.iter().copied().collect());
        if commands.is_empty() {
            return command_count;
        }
        command_count += commands.len();
        assert!(command_count < 100, "the plans do not converge");
        commands.into_iter().for_each(|command| membership.apply(command).unwrap());
    }
}

fn assert_balanced(map: &ClusterMap) {
    let placement = Placement::new(map, map.raft_groups.clone());
    let loads: Vec<_> = map.nodes.keys().map(|&node| placement.get_load(node)).collect();
    for get_count in [|load: &Load| load.replica_count, |load: &Load| load.leader_count] {
        let counts: BTreeSet<_> = loads.iter().map(get_count).collect();
        assert!(counts.last().unwrap() - counts.first().unwrap() <= 1, "{:?}", map.raft_groups);
    }
    for voters in map.raft_groups.values() {
        assert!(voters.iter().all(|&voter| placement.count_domain_conflicts(voter, voters) == 1));
    }
}

const CLUSTER_SHAPES: [(u64, u64); 8] =
    [(3, 3), (4, 4), (5, 5), (6, 3), (6, 6), (8, 4), (9, 3), (30, 5)];

#[test]
fn the_initial_placement_is_balanced_and_stable() {
    for (node_count, domain_count) in CLUSTER_SHAPES {
        let map = create_map(node_count, domain_count);
        assert_balanced(&map);
        assert_eq!(run_plans(&mut Membership::new(Arc::new(map)), &[]), 0);
    }
}

#[test]
fn added_nodes_receive_an_even_share() {
    for (node_count, domain_count) in CLUSTER_SHAPES {
        let nodes = create_map(node_count, domain_count).nodes;
        let mut membership = Membership::new(Arc::new(ClusterMap { nodes, ..create_map(3, 3) }));
        run_plans(&mut membership, &[]);
        assert_balanced(&membership.map);
    }
}

#[test]
fn a_node_that_is_down_is_replaced_only_once_it_has_expired() {
    let mut membership = Membership::new(Arc::new(create_map(4, 4)));
    membership.apply(MembershipCommand::SetLiveness(vec![(NodeId(2), false)])).unwrap();
    assert_eq!(run_plans(&mut membership, &[]), 0);
    run_plans(&mut membership, &[NodeId(2)]);
    assert_eq!(membership.map.count_groups(NodeId(2)), 0);
}
