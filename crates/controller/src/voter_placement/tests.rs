use std::sync::Arc;

use piecelog_proto::control::FinishVoterChange;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::example_maps::create_map;

/// Applies plans, and completes their voter changes, until nothing is left to do. Returns the
/// number of commands.
pub fn run_plans(membership: &mut Membership, expired_nodes: &[NodeId]) -> usize {
    run_plans_with_load(membership, expired_nodes, &BTreeMap::new())
}

pub(super) fn run_plans_with_load(
    membership: &mut Membership,
    expired_nodes: &[NodeId],
    busy_groups: &BTreeMap<GroupId, f64>,
) -> usize {
    let mut command_count = 0;
    loop {
        for (group, change) in membership.voter_changes.clone() {
            let finish = FinishVoterChange { group, map_version: change.map_version };
            membership.apply(MembershipCommand::FinishVoterChange(finish)).unwrap();
        }
        let expired_nodes = expired_nodes.iter().copied().collect();
        let commands = plan_raft_commands(membership, &expired_nodes, busy_groups);
        if commands.is_empty() {
            return command_count;
        }
        command_count += commands.len();
        assert!(command_count < 100, "the plans do not converge");
        commands.into_iter().for_each(|command| membership.apply(command).unwrap());
    }
}

pub(super) fn assert_balanced(map: &ClusterMap) {
    let placement = Placement::new(map, map.raft_groups.clone());
    let loads: Vec<_> = map.nodes.keys().map(|&node| placement.get_load(node)).collect();
    for get_count in [|load: &Load| load.replica_count, |load: &Load| load.leader_count] {
        let counts: BTreeSet<_> = loads.iter().map(get_count).collect();
        assert!(counts.last().unwrap() - counts.first().unwrap() <= 1, "{:?}", map.raft_groups);
    }
    for voters in map.raft_groups.values() {
        assert_eq!(placement.rate_voters(voters).domain_conflict_count, 0);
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

/// Adds groups until none is due, and returns their total number.
fn add_groups(membership: &mut Membership, lacks_space: bool) -> usize {
    while let Some(command) = plan_new_group(membership, lacks_space, 1024) {
        membership.apply(command).unwrap();
        assert!(plan_raft_commands(membership, &BTreeSet::new(), &BTreeMap::new()).is_empty());
        let group = membership.map.forming_group.unwrap();
        membership.apply(MembershipCommand::FinishLogGroup { group }).unwrap();
    }
    membership.map.list_log_groups().count()
}

#[test]
fn groups_are_added_for_log_nodes_and_for_index_space() {
    for (node_count, expected) in [(3, [8, 8]), (6, [8, 16]), (12, [12, 32]), (90, [64, 240])] {
        let nodes = create_map(node_count, 3).nodes;
        let mut membership = Membership::new(Arc::new(ClusterMap { nodes, ..create_map(3, 3) }));
        assert_eq!(
            [false, true].map(|lacks_space| add_groups(&mut membership, lacks_space)),
            expected
        );
        run_plans(&mut membership, &[]);
        assert_balanced(&membership.map);
    }
}

#[test]
fn busy_groups_get_leaders_of_their_own_and_fluctuations_move_nothing() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (node_count, domain_count) in CLUSTER_SHAPES {
        let map = create_map(3, 3);
        let is_busy =
            |group: &GroupId| map.raft_groups[group][0] == map.raft_groups[&GroupId(1)][0];
        let rates = map.list_log_groups().filter(is_busy).map(|group| (group, 10_000.0));
        let rates = BTreeMap::from_iter(rates);
        assert_eq!(rates.len(), 3);
        let nodes = create_map(node_count, domain_count).nodes;
        let mut membership = Membership::new(Arc::new(ClusterMap { nodes, ..map }));
        run_plans_with_load(&mut membership, &[], &rates);
        let leaders = rates.keys().map(|group| membership.map.raft_groups[group][0]);
        assert_eq!(BTreeSet::from_iter(leaders).len(), 3);
        assert_balanced(&membership.map);
        for _ in 0..100 {
            let mut rates = rates.clone();
            rates.values_mut().for_each(|rate| *rate *= rng.random_range(0.0..2.0));
            rates.retain(|_, rate| *rate > 5000.0);
            assert_eq!(run_plans_with_load(&mut membership, &[], &rates), 0);
        }
    }
}

#[test]
fn the_moves_for_random_loads_end_and_survive_a_noise_of_5_percent() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (node_count, domain_count) in CLUSTER_SHAPES.repeat(20) {
        let mut membership = Membership::new(Arc::new(create_map(node_count, domain_count)));
        let rates = (1..=8).map(|id| (GroupId(id), 10_f64.powf(rng.random_range(2.0..5.0))));
        let rates = BTreeMap::from_iter(rates);
        run_plans_with_load(&mut membership, &[], &rates);
        let command_counts = (0..100).map(|_| {
            let mut rates = rates.clone();
            rates.values_mut().for_each(|rate| *rate *= rng.random_range(0.95..1.05));
            run_plans_with_load(&mut membership, &[], &rates)
        });
        // A move that was just below the margin may still happen, but none is reversed.
        assert!(command_counts.sum::<usize>() <= 6, "{rates:?}");
    }
}

#[test]
fn a_busy_group_gets_a_new_voter_if_all_of_its_voters_are_busy() {
    let mut map = create_map(6, 6);
    for (id, numbers) in (1..).zip([[1, 2, 3], [2, 3, 1], [3, 1, 2], [1, 3, 2]]) {
        map.raft_groups.insert(GroupId(id), numbers.map(NodeId).into());
        map.raft_groups.insert(GroupId(id + 4), numbers.map(|number| NodeId(number + 3)).into());
    }
    let mut membership = Membership::new(Arc::new(map));
    let rates = BTreeMap::from_iter((1..=4).map(|id| (GroupId(id), 10_000.0)));
    run_plans_with_load(&mut membership, &[], &rates);
    let leaders = rates.keys().map(|group| membership.map.raft_groups[group][0]);
    assert_eq!(BTreeSet::from_iter(leaders).len(), 4);
}
