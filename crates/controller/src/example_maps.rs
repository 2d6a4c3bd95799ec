//! Small cluster maps for the tests of several crates.

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeInfo, NodeRoles, NodeState};

use crate::voter_placement::place_initial_groups;

pub fn create_node_info(number: u64, domain_count: u64) -> NodeInfo {
    NodeInfo {
        name: format!("server-{number}.test"),
        address: format!("server-{number}.test:7000").into(),
        roles: NodeRoles { storage: true, log: true },
        failure_domain: (number % domain_count).to_string(),
        site: None,
        is_up: true,
        state: NodeState::Active,
        health: Default::default(),
    }
}

/// Returns a map with 8 log groups, no storage groups, and node IDs from 1.
pub fn create_map(node_count: u64, domain_count: u64) -> ClusterMap {
    let nodes = (1..=node_count).map(|id| (NodeId(id), create_node_info(id, domain_count)));
    let mut map = ClusterMap { version: 1, nodes: nodes.collect(), ..ClusterMap::default() };
    place_initial_groups(&mut map, 8);
    map
}
