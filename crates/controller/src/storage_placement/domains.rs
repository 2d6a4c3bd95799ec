//! Numbers the failure domains, and limits the members that a group has in each.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, RedundancyScheme};
use rustc_hash::FxHashMap;

use super::candidates::list_active_nodes;

pub struct Domains {
    indexes: FxHashMap<NodeId, usize>,
    /// The number of domains that have an active storage node.
    active_count: usize,
}

impl Domains {
    pub fn new(map: &ClusterMap) -> Self {
        let (mut indexes_by_name, mut indexes) = (BTreeMap::new(), FxHashMap::default());
        for (&node, info) in &map.nodes {
            let next_index = indexes_by_name.len();
            indexes.insert(node, *indexes_by_name.entry(info.get_domain()).or_insert(next_index));
        }
        let active_indexes = BTreeSet::from_iter(list_active_nodes(map).map(|node| indexes[&node]));
        Self { indexes, active_count: active_indexes.len() }
    }

    /// Returns `None` for a node that has left the map.
    pub fn get_index(&self, node: NodeId) -> Option<usize> {
        self.indexes.get(&node).copied()
    }

    /// Returns the domains from which no further node may join `members`.
    pub fn list_closed(&self, scheme: RedundancyScheme, members: &[NodeId]) -> Vec<Option<usize>> {
        (members.iter())
            .filter(|&&member| self.count_members(members, member) >= self.get_limit(scheme))
            .map(|&member| self.get_index(member))
            .collect()
    }

    /// Returns whether too many of `members` share the failure domain of `member`.
    pub fn is_misplaced(
        &self,
        scheme: RedundancyScheme,
        members: &[NodeId],
        member: NodeId,
    ) -> bool {
        self.count_members(members, member) > self.get_limit(scheme)
    }

    /// Returns how many of `nodes` each of their failure domains has.
    pub fn list_sizes(&self, nodes: impl Iterator<Item = NodeId>) -> impl Iterator<Item = usize> {
        let mut sizes = BTreeMap::new();
        nodes.for_each(|node| *sizes.entry(self.get_index(node)).or_default() += 1);
        sizes.into_values()
    }

    fn get_limit(&self, scheme: RedundancyScheme) -> usize {
        scheme.member_count().div_ceil(self.active_count.max(1))
    }

    fn count_members(&self, members: &[NodeId], node: NodeId) -> usize {
        members.iter().filter(|&&member| self.get_index(member) == self.get_index(node)).count()
    }
}
