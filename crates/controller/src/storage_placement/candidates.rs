//! Ranks the nodes that may join the groups of one redundancy scheme.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, RedundancyScheme};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::domains::{Domains, Location};
use super::is_active_storage_node;
use super::space::Space;

/// Orders the nodes. The random tie-breaker varies a node's peers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// The rounded [load](Candidates::get_load).
    pub group_count: usize,
    tie_breaker: u64,
    pub node: NodeId,
    location: Option<Location>,
}

/// The active storage nodes that are up.
pub struct Candidates<'a> {
    pub domains: &'a Domains,
    scheme: RedundancyScheme,
    loads: BTreeMap<NodeId, f64>,
    by_node: BTreeMap<NodeId, Candidate>,
    ranking: BTreeSet<Candidate>,
    rng: SmallRng,
}

impl<'a> Candidates<'a> {
    pub fn new(
        map: &ClusterMap,
        domains: &'a Domains,
        space: &Space<'_>,
        scheme: RedundancyScheme,
        expired_nodes: &BTreeSet<NodeId>,
    ) -> Self {
        let mut loads: BTreeMap<_, _> = list_active_nodes(map)
            .filter(|node| map.is_node_up(*node) && !expired_nodes.contains(node))
            .map(|node| (node, 0.0))
            .collect();
        for group in map.storage_groups.values().filter(|group| group.scheme == scheme) {
            for &member in &group.current.members {
                loads.entry(member).and_modify(|load| *load += group.get_weight());
            }
        }
        let mean_load = loads.values().sum::<f64>() / loads.len() as f64;
        let total_bytes: f64 = space.nodes.values().map(|node| node.capacity_bytes).sum();
        let mean_bytes = total_bytes / space.nodes.len() as f64;
        let nodes = Vec::from_iter(loads.keys().copied());
        let (by_node, ranking) = Default::default();
        let rng = SmallRng::seed_from_u64(map.version);
        let mut candidates = Self { domains, scheme, loads, by_node, ranking, rng };
        for node in nodes {
            let ratio = space.nodes.get(&node).map_or(1.0, |node| node.capacity_bytes / mean_bytes);
            candidates.adjust_load(node, mean_load * (1.0 - ratio));
        }
        candidates
    }

    pub fn get(&self, node: NodeId) -> Option<Candidate> {
        self.by_node.get(&node).copied()
    }

    /// Returns the total weight of the candidate's groups of the scheme, plus an offset for its
    /// capacity. Nodes with equal loads receive uploads in proportion to their capacities.
    pub fn get_load(&self, node: NodeId) -> f64 {
        self.loads[&node]
    }

    /// Returns the candidates, those with the lowest load first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Candidate> {
        self.ranking.iter().copied()
    }

    /// Returns the nodes with fewer than `group_limit` groups that may join `members`, best first.
    pub fn list_eligible(
        &self,
        members: &[NodeId],
        group_limit: usize,
    ) -> impl Iterator<Item = NodeId> {
        let vacancy = self.domains.find_vacancy(self.scheme, members);
        (self.iter().take_while(move |candidate| candidate.group_count < group_limit))
            .filter(move |candidate| vacancy.accepts(candidate.location))
            .map(|candidate| candidate.node)
            .filter(|node| !members.contains(node))
    }

    pub fn may_join(&self, members: &[NodeId], node: NodeId) -> bool {
        let vacancy = self.domains.find_vacancy(self.scheme, members);
        !members.contains(&node)
            && self.get(node).is_some_and(|candidate| vacancy.accepts(candidate.location))
    }

    /// Returns whether too many of `members` share the failure domain of `member`.
    pub fn is_misplaced(&self, members: &[NodeId], member: NodeId) -> bool {
        self.domains.is_misplaced(self.scheme, members, member)
    }

    pub fn adjust_load(&mut self, node: NodeId, difference: f64) {
        let Some(load) = self.loads.get_mut(&node) else { return };
        *load += difference;
        let candidate = Candidate {
            group_count: load.round() as usize,
            tie_breaker: self.rng.random(),
            node,
            location: self.domains.get_location(node),
        };
        if let Some(previous) = self.by_node.insert(node, candidate) {
            self.ranking.remove(&previous);
        }
        self.ranking.insert(candidate);
    }
}

pub fn list_active_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.nodes.iter().filter(|(_, info)| is_active_storage_node(info)).map(|(&node, _)| node)
}
