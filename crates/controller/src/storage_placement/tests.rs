//! Runs the planner against a map until it proposes nothing more.

use piecelog_proto::cluster::{NodeRoles, Redundancy};
use piecelog_proto::usage::NodeUsage;

use super::creation::count_groups_per_node;
use super::*;
use crate::storage_commands::apply_storage_commands;

/// Returns a settled cluster without coded groups, whose nodes are numbered from 1.
pub fn create_cluster(node_count: u64, domain_count: u64) -> ClusterMap {
    let mut map = ClusterMap::default();
    map.settings.redundancy = Redundancy::Replicated;
    (1..=node_count).for_each(|number| add_node(&mut map, number, number % domain_count));
    settle_map(&mut map, &[]);
    map
}

/// Returns a settled cluster whose sites "0", "1" and so on have `node_counts` nodes, numbered from 1.
pub fn create_sites(node_counts: &[u64]) -> ClusterMap {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    for (site, &node_count) in node_counts.iter().enumerate() {
        (0..node_count).for_each(|domain| add_site_node(&mut map, site, domain));
    }
    settle_map(&mut map, &[]);
    map
}

pub fn add_site_node(map: &mut ClusterMap, site: usize, domain: u64) {
    let number = map.nodes.len() as u64 + 1;
    add_node(map, number, domain);
    get_node(map, number).site = Some(site.to_string());
}

pub fn add_node(map: &mut ClusterMap, number: u64, domain: u64) {
    let info = NodeInfo {
        name: format!("server-{number}.test"),
        address: format!("server-{number}.test:7000").into(),
        roles: NodeRoles { storage: true, log: false },
        failure_domain: format!("rack{domain}"),
        site: None,
        is_up: true,
        state: NodeState::Active,
        health: Default::default(),
    };
    map.nodes.insert(NodeId(number), info);
}

pub fn get_node(map: &mut ClusterMap, number: u64) -> &mut NodeInfo {
    map.nodes.get_mut(&NodeId(number)).unwrap()
}

pub fn assume_empty_nodes(map: &ClusterMap) -> ClusterUsage {
    let usage = NodeUsage { capacity_bytes: 1, free_bytes: 1, ..NodeUsage::default() };
    map.nodes.keys().map(|&node| (node, usage.clone())).collect()
}

/// Applies plans and completes their changes. Returns the number of planned commands.
pub fn settle_map(map: &mut ClusterMap, expired_numbers: &[u64]) -> usize {
    let expired_nodes = expired_numbers.iter().copied().map(NodeId).collect();
    let mut command_count = 0;
    for _ in 0..20 {
        let commands = plan_storage_commands(map, &expired_nodes, &assume_empty_nodes(map));
        if commands.is_empty() {
            return command_count;
        }
        command_count += commands.len();
        apply_storage_commands(map, &commands);
        map.storage_groups.values_mut().for_each(|group| group.previous.clear());
    }
    panic!("placement did not converge in 20 rounds");
}

fn count_groups(map: &ClusterMap, node: NodeId) -> usize {
    map.storage_groups.values().filter(|group| group.current.members.contains(&node)).count()
}

fn assert_even_spread(map: &ClusterMap) {
    for &node in map.nodes.keys() {
        let group_count = count_groups(map, node);
        let expected = count_groups_per_node(RedundancyScheme::REPLICATED, map.nodes.len());
        assert!(group_count.abs_diff(expected) <= 1, "node {node} has {group_count} groups");
    }
}

fn assert_domain_count(map: &ClusterMap, expected: usize) {
    for group in map.storage_groups.values() {
        let members = &group.current.members;
        let domains =
            BTreeSet::from_iter(members.iter().map(|member| &map.nodes[member].failure_domain));
        assert_eq!((BTreeSet::from_iter(members).len(), domains.len()), (REPLICA_COUNT, expected));
    }
}

#[test]
fn small_clusters_have_few_groups() {
    for (node_count, expected) in [(0, 0), (2, 0), (3, 1), (4, 4), (5, 10), (6, 20), (9, 30)] {
        assert_eq!(create_cluster(node_count, 100).storage_groups.len(), expected);
    }
}

#[test]
fn groups_use_as_many_failure_domains_as_exist() {
    for (domain_count, expected) in [(1, 1), (2, 2), (3, 3), (5, 3)] {
        let map = create_cluster(30, domain_count);
        assert_domain_count(&map, expected);
        assert_even_spread(&map);
    }
}

#[test]
fn a_thousand_nodes_have_even_counts_and_many_peers() {
    let map = create_cluster(1000, 25);
    assert_domain_count(&map, 3);
    assert_even_spread(&map);
    for node in map.nodes.keys() {
        let memberships = map.storage_groups.values().map(|group| &group.current.members);
        let peers: BTreeSet<_> =
            memberships.filter(|members| members.contains(node)).flatten().collect();
        assert!(peers.len() > 36, "node {node} has only {} peers", peers.len() - 1);
    }
}

#[test]
fn nodes_that_join_rack_by_rack_end_up_spread() {
    let mut map = ClusterMap::default();
    for number in 1..=30 {
        add_node(&mut map, number, (number - 1) / 10);
        settle_map(&mut map, &[]);
    }
    assert_domain_count(&map, 3);
    assert_even_spread(&map);
}

#[test]
fn a_new_node_causes_few_changes() {
    let mut map = create_cluster(100, 10);
    add_node(&mut map, 101, 1);
    assert!(settle_map(&mut map, &[]) <= count_groups_per_node(RedundancyScheme::REPLICATED, 101));
    assert_even_spread(&map);
}

#[test]
fn a_node_that_is_down_is_replaced_only_once_it_has_expired() {
    let mut map = create_cluster(12, 4);
    get_node(&mut map, 5).is_up = false;
    assert_eq!(settle_map(&mut map, &[]), 0);
    settle_map(&mut map, &[5]);
    assert_eq!(count_groups(&map, NodeId(5)), 0);
    assert_domain_count(&map, 3);
}

#[test]
fn a_wiped_node_of_three_is_replaced_by_its_successor() {
    let mut map = create_cluster(3, 3);
    get_node(&mut map, 2).state = NodeState::Lost;
    assert_eq!(settle_map(&mut map, &[]), 0);
    add_node(&mut map, 4, 2);
    assert_eq!(settle_map(&mut map, &[]), 1);
    assert_eq!([2, 4].map(|number| count_groups(&map, NodeId(number))), [0, 1]);
}

#[test]
fn a_draining_node_also_leaves_groups_whose_change_is_incomplete() {
    let mut map = create_cluster(5, 5);
    apply_storage_commands(&mut map, &[StorageCommand::Rejoin { node: NodeId(1) }]);
    get_node(&mut map, 1).state = NodeState::DRAINING;
    settle_map(&mut map, &[]);
    assert_eq!(count_groups(&map, NodeId(1)), 0);
}

#[test]
fn an_expired_domain_of_two_nodes_is_not_replaced() {
    // The domains have the nodes 1 and 4, 2 and 5, and 3.
    assert_eq!(settle_map(&mut create_cluster(5, 3), &[1, 4]), 0);
}

#[test]
fn the_successor_of_a_wiped_node_takes_all_of_its_slots() {
    let mut map = create_cluster(36, 36);
    map.settings.redundancy = Redundancy::Auto;
    settle_map(&mut map, &[]);
    let group_count = count_groups(&map, NodeId(5));
    let successor = get_node(&mut map, 5).clone();
    (get_node(&mut map, 5).state, get_node(&mut map, 5).is_up) = (NodeState::Lost, false);
    // The successor has not reported its capacity yet.
    let usage = assume_empty_nodes(&map);
    map.nodes.insert(NodeId(37), successor);
    let commands = plan_storage_commands(&map, &BTreeSet::new(), &usage);
    apply_storage_commands(&mut map, &commands);
    assert_eq!([commands.len(), count_groups(&map, NodeId(37))], [group_count; 2]);
    assert_eq!(settle_map(&mut map, &[]), 0);
}

#[test]
fn the_map_of_a_thousand_nodes_is_small() {
    let mut map = ClusterMap::default();
    // Real node IDs have 53 bits.
    (1..=1000).for_each(|number| add_node(&mut map, (1 << 52) + number * 7919, number % 25));
    settle_map(&mut map, &[]);
    let map = std::sync::Arc::new(map);
    let message = piecelog_proto::codec::encode(&map.create_update(0).unwrap());
    println!("{} groups take {} bytes", map.storage_groups.len(), message.len());
    assert!(message.len() < 450_000, "the map has {} bytes", message.len());
    let update = piecelog_proto::codec::decode(&message).unwrap();
    assert!(ClusterMap::default().apply_update(update) == Some(map));
}
