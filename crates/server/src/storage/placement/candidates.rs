//! Ranks the nodes that may join the groups of one redundancy scheme.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, RedundancyScheme};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::is_active_storage_node;

/// Orders the nodes. The random tie-breaker varies a node's peers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// Counts only the groups of the scheme.
    pub group_count: usize,
    tie_breaker: u64,
    pub node: NodeId,
}

/// The active storage nodes that are up.
pub struct Candidates<'a> {
    map: &'a ClusterMap,
    max_members_per_domain: usize,
    by_node: BTreeMap<NodeId, Candidate>,
    ranking: BTreeSet<Candidate>,
    rng: SmallRng,
}

impl<'a> Candidates<'a> {
    pub fn new(
        map: &'a ClusterMap,
        scheme: RedundancyScheme,
        expired_nodes: &BTreeSet<NodeId>,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(map.version);
        let mut by_node: BTreeMap<_, _> = list_active_nodes(map)
            .filter(|node| map.is_node_up(*node) && !expired_nodes.contains(node))
            .map(|node| (node, Candidate { group_count: 0, tie_breaker: rng.random(), node }))
            .collect();
        let groups = map.storage_groups.values().filter(|group| group.scheme == scheme);
        for &member in groups.flat_map(|group| &group.current.members) {
            by_node.entry(member).and_modify(|candidate| candidate.group_count += 1);
        }
        let domain_count = list_domain_sizes(map, list_active_nodes(map)).count();
        Self {
            map,
            max_members_per_domain: scheme.member_count().div_ceil(domain_count.max(1)),
            ranking: by_node.values().copied().collect(),
            by_node,
            rng,
        }
    }

    pub fn get(&self, node: NodeId) -> Option<Candidate> {
        self.by_node.get(&node).copied()
    }

    /// Returns the candidates, those with the fewest groups first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Candidate> {
        self.ranking.iter().copied()
    }

    /// Returns the nodes with fewer than `group_limit` groups that may join `members`, best first.
    pub fn list_eligible(
        &self,
        members: &[NodeId],
        group_limit: usize,
    ) -> impl Iterator<Item = NodeId> {
        (self.iter().take_while(move |candidate| candidate.group_count < group_limit))
            .map(|candidate| candidate.node)
            .filter(|&node| self.may_join(members, node))
    }

    pub fn may_join(&self, members: &[NodeId], node: NodeId) -> bool {
        self.by_node.contains_key(&node)
            && !members.contains(&node)
            && self.count_in_domain(members, node) < self.max_members_per_domain
    }

    /// Returns whether too many of `members` share the failure domain of `member`.
    pub fn is_misplaced(&self, members: &[NodeId], member: NodeId) -> bool {
        self.count_in_domain(members, member) > self.max_members_per_domain
    }

    fn count_in_domain(&self, members: &[NodeId], node: NodeId) -> usize {
        let get_domain = |node| self.map.nodes.get(&node).map(|info| &info.failure_domain);
        members.iter().filter(|&&member| get_domain(member) == get_domain(node)).count()
    }

    pub fn adjust_group_count(&mut self, node: NodeId, difference: isize) {
        if let Some(candidate) = self.by_node.get_mut(&node) {
            self.ranking.remove(candidate);
            candidate.group_count = candidate.group_count.strict_add_signed(difference);
            candidate.tie_breaker = self.rng.random();
            self.ranking.insert(*candidate);
        }
    }
}

pub fn list_active_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.nodes.iter().filter(|(_, info)| is_active_storage_node(info)).map(|(&node, _)| node)
}

/// Returns how many of `nodes` each of their failure domains has.
pub fn list_domain_sizes(
    map: &ClusterMap,
    nodes: impl Iterator<Item = NodeId>,
) -> impl Iterator<Item = usize> {
    let mut sizes = BTreeMap::new();
    nodes.for_each(|node| *sizes.entry(&map.nodes[&node].failure_domain).or_default() += 1);
    sizes.into_values()
}
