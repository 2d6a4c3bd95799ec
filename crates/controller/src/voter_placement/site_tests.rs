//! Five voters, changes of their number, and sites.

use std::sync::Arc;

use itertools::Itertools;
use piecelog_proto::cluster::{ClusterSettings, NodeInfo, NodeRoles};
use piecelog_proto::control::FinishVoterChange;
use piecelog_proto::membership::{ChangeNode, NodeChange};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::tests::{assert_balanced, run_plans, run_plans_with_load};
use super::*;
use crate::example_maps::{create_map, create_node_info};

const TIEBREAKER_SITE: char = 't';

/// Each character of `sites` is the site of one node. The nodes of a site alternate between two racks.
fn create_membership(sites: &str, voter_count: usize) -> Membership {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    map.settings.log_replica_count = voter_count;
    for (id, site) in (1..).zip(sites.chars()) {
        let roles = NodeRoles { log: true, storage: site != TIEBREAKER_SITE };
        let info = NodeInfo { site: Some(site.into()), roles, ..create_node_info(id, 2) };
        map.nodes.insert(NodeId(id), info);
    }
    place_initial_groups(&mut map, 8);
    Membership::new(Arc::new(map))
}

fn set_voter_count(membership: &mut Membership, log_replica_count: usize) -> Result<(), String> {
    let settings = ClusterSettings { log_replica_count, ..membership.map.settings };
    membership.apply(MembershipCommand::SetSettings(settings)).map_err(|error| error.to_string())
}

fn change_node(membership: &mut Membership, id: u64, change: NodeChange) -> Result<(), String> {
    let command = MembershipCommand::ChangeNode(ChangeNode { node: NodeId(id), change });
    membership.apply(command).map_err(|error| error.to_string())
}

/// Returns the sorted sites of `voters`.
fn format_sites(map: &ClusterMap, voters: &[NodeId]) -> String {
    voters.iter().flat_map(|voter| map.nodes[voter].site.clone()).sorted().collect()
}

#[track_caller]
fn assert_sites(map: &ClusterMap, expected: &str) {
    let placement = Placement::new(map, BTreeMap::new());
    for (&group, voters) in &map.raft_groups {
        assert_eq!(format_sites(map, voters), expected);
        assert_eq!(placement.rate_voters(voters).domain_conflict_count, 0, "{voters:?}");
        assert!(map.may_lead(voters[0]) && !map.has_voter_change(group));
    }
}

#[test]
fn the_number_of_voters_changes_in_both_directions() {
    for node_count in [5, 6, 9] {
        let mut membership = Membership::new(Arc::new(create_map(node_count, node_count)));
        for voter_count in [5, 3, 5] {
            set_voter_count(&mut membership, voter_count).unwrap();
            run_plans(&mut membership, &[]);
            let map = &membership.map;
            assert!(map.raft_groups.keys().all(|&id| map.list_voters(id).len() == voter_count));
            assert!(map.raft_groups.values().all(|hosts| hosts.len() == voter_count));
            assert_balanced(map);
        }
    }
}

#[test]
fn the_default_is_five_voters_given_five_domains_and_no_site_with_a_majority() {
    for (sites, expected) in [("aaaaaa", 3), ("aabt", 3), ("aabbt", 5), ("aaaabbbbt", 5)] {
        let nodes = Vec::from_iter(create_membership(sites, 3).map.nodes.values().cloned());
        assert_eq!(choose_default_voter_count(&nodes), expected, "{sites}");
    }
    let mut nodes = Vec::from_iter((1..=5).map(|id| create_node_info(id, 5)));
    assert_eq!(choose_default_voter_count(&nodes), 5);
    nodes.iter_mut().zip("aaabc".chars()).for_each(|(info, site)| info.site = Some(site.into()));
    assert_eq!(choose_default_voter_count(&nodes), 3);
}

#[test]
fn shrinking_drops_lost_voters_that_have_no_substitute() {
    let mut membership = create_membership("aaaaa", 5);
    [1, 2]
        .into_iter()
        .for_each(|id| change_node(&mut membership, id, NodeChange::DeclareLost).unwrap());
    assert_eq!(run_plans(&mut membership, &[]), 0);
    set_voter_count(&mut membership, 3).unwrap();
    run_plans(&mut membership, &[]);
    assert_eq!(membership.list_droppable_nodes(), [1, 2].map(NodeId));
}

#[test]
fn a_recovered_root_group_cancels_a_pending_shrink() {
    let mut membership = create_membership("aaaaa", 5);
    let mut survivor = membership.clone();
    set_voter_count(&mut membership, 3).unwrap();
    for command in plan_raft_commands(&membership, &BTreeSet::new(), &BTreeMap::new()) {
        membership.apply(command).unwrap();
    }
    survivor.adopt_map(membership.map.clone());
    assert_eq!(survivor.get_assignment(GroupId(1)).change.voters.len(), 5);
    assert!(survivor.map.has_voter_change(GroupId(1)));
}

#[test]
fn settings_and_drains_that_the_nodes_cannot_support_are_refused() {
    for (sites, voter_count, expected) in [
        ("aaaaa", 4, "must be 3 or 5"),
        ("aaaa", 5, "would have 4"),
        ("aaabt", 5, "one site would have a majority"),
    ] {
        let error = set_voter_count(&mut create_membership(sites, 3), voter_count).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    for (sites, voter_count, expected) in [
        ("aaaaa", 5, "would have 4"),
        ("taaabb", 5, "first add a log node at its site"),
        ("taabb", 3, "first add a log node at its site"),
        ("bbaaat", 5, "one site would have a majority"),
    ] {
        let mut membership = create_membership(sites, voter_count);
        let error = change_node(&mut membership, 1, NodeChange::Drain).unwrap_err();
        assert!(error.contains(expected), "{sites}: {error}");
    }
}

#[test]
fn no_site_has_a_majority_and_the_tiebreaker_leads_no_group() {
    let rates = BTreeMap::from_iter((1..=8).map(|id| (GroupId(id), 10_000.0)));
    for sites in ["taabb", "aaaabbbbt", "aaaaaabbtt"] {
        let mut membership = create_membership(sites, 5);
        assert_sites(&membership.map, "aabbt");
        for (voter_count, expected) in [(5, "aabbt"), (3, "abt"), (5, "aabbt")] {
            set_voter_count(&mut membership, voter_count).unwrap();
            run_plans_with_load(&mut membership, &[], &rates);
            run_plans(&mut membership, &[]);
            assert_sites(&membership.map, expected);
        }
    }
}

#[test]
fn the_groups_of_one_hall_spread_to_added_sites() {
    let mut membership = create_membership("aaaa", 3);
    let nodes = create_membership("aaaabbt", 3).map.nodes.clone();
    membership.update_map(|map| map.nodes = nodes);
    set_voter_count(&mut membership, 5).unwrap();
    run_plans(&mut membership, &[]);
    assert_sites(&membership.map, "aabbt");
}

#[test]
fn the_voters_of_a_site_that_is_down_stay_there() {
    for (sites, voter_count) in list_layouts() {
        let mut membership = create_membership(sites, voter_count);
        run_plans(&mut membership, &[]);
        let down_nodes = Vec::from_iter((1..=3).map(NodeId));
        let changes = down_nodes.iter().map(|&node| (node, false)).collect();
        membership.apply(MembershipCommand::SetLiveness(changes)).unwrap();
        assert_eq!(run_plans(&mut membership, &down_nodes), 0, "{sites}");
        assert!(plan_new_group(&membership, true, 1024).is_none(), "{sites}");

        membership
            .apply(MembershipCommand::SetLiveness(vec![(NodeId(2), true), (NodeId(3), true)]))
            .unwrap();
        run_plans(&mut membership, &[NodeId(1)]);
        assert_eq!(membership.map.count_groups(NodeId(1)), 0, "{sites}");
    }
}

#[test]
fn no_step_under_random_failures_gives_a_site_a_majority() {
    let mut rng = SmallRng::seed_from_u64(1);
    for (sites, voter_count) in list_layouts().cycle().take(120) {
        let mut membership = create_membership(sites, voter_count);
        for _ in 0..60 {
            let id = rng.random_range(1..=sites.len() as u64);
            let is_up = rng.random_bool(0.6);
            // A refusal changes nothing.
            let _ = match rng.random_range(0..20) {
                0 => change_node(&mut membership, id, NodeChange::DeclareLost),
                1 | 2 => change_node(&mut membership, id, NodeChange::Drain),
                3 | 4 => change_node(&mut membership, id, NodeChange::Activate),
                5..8 => set_voter_count(&mut membership, if is_up { 5 } else { 3 }),
                _ => membership
                    .apply(MembershipCommand::SetLiveness(vec![(NodeId(id), is_up)]))
                    .map_err(|error| error.to_string()),
            };
            let map = membership.map.clone();
            let expired_nodes = map.nodes.keys().copied().filter(|&node| !map.is_node_up(node));
            let rates = BTreeMap::from([(GroupId(1), 10_000.0), (GroupId(2), 10_000.0)]);
            let commands = plan_raft_commands(&membership, &expired_nodes.collect(), &rates);
            for command in commands.into_iter().chain(plan_new_group(&membership, true, 12)) {
                if let MembershipCommand::BeginVoterChange { voters, .. }
                | MembershipCommand::BeginLogGroup { voters } = &command
                {
                    let counts = format_sites(&map, voters).chars().counts();
                    assert!(counts.values().all(|&count| 2 * count < voters.len()), "{command:?}");
                }
                membership.apply(command).unwrap();
            }
            if let Some(group) = membership.map.forming_group {
                membership.apply(MembershipCommand::FinishLogGroup { group }).unwrap();
            }
            let changes = membership.voter_changes.clone();
            for (group, change) in changes.into_iter().choose_multiple(&mut rng, 3) {
                let finish = FinishVoterChange { group, map_version: change.map_version };
                membership.apply(MembershipCommand::FinishVoterChange(finish)).unwrap();
            }
        }
    }
}

fn list_layouts() -> impl Iterator<Item = (&'static str, usize)> + Clone {
    ["aaabbbt", "aaabbbbtt", "aaabbbccc"].into_iter().cartesian_product([3, 5])
}
