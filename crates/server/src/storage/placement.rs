//! Decides which nodes form storage groups. The root controller proposes the resulting commands.
//!
//! In order of priority, a plan replaces members that must leave, creates groups until a node has
//! about [`GROUPS_PER_NODE`], and moves members from nodes with many groups to nodes with few.
//! Members of a group are in different failure domains if the cluster has enough domains.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::{ClusterMap, NodeInfo, NodeState, REPLICA_COUNT, StorageGroup};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// More groups make repair more parallel, and make it likelier that two failures share a group.
const GROUPS_PER_NODE: usize = 10;
/// A node with this many groups joins no new one, which protects a small failure domain.
const MAX_GROUPS_PER_NODE: usize = 2 * GROUPS_PER_NODE;

/// Returns the next changes to the storage groups of `map`, at most one per group.
/// `expired_nodes` have been down for longer than the replacement timeout.
pub fn plan_storage_commands(
    map: &ClusterMap,
    expired_nodes: &BTreeSet<NodeId>,
) -> Vec<StorageCommand> {
    let mut planner = Planner::new(map, expired_nodes);
    for (&id, group) in &map.storage_groups {
        planner.replace_leaving_member(id, group);
    }
    planner.create_groups();
    // The nodes with the most groups give them up first, so that no data moves twice.
    let group_counts = BTreeSet::from_iter(planner.ranking.iter().map(|node| node.group_count));
    for source_group_count in group_counts.into_iter().rev() {
        for (&id, group) in &map.storage_groups {
            planner.rebalance_group(id, group, source_group_count);
        }
    }
    planner.commands.into_values().collect()
}

pub(super) fn is_active_storage_node(info: &NodeInfo) -> bool {
    info.roles.storage && info.state == NodeState::Active
}

/// Returns whether `node` will never answer again.
pub(super) fn is_lost(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|info| info.state == NodeState::Lost)
}

fn compute_target_group_count(node_count: usize) -> usize {
    let triple_count = node_count * node_count.saturating_sub(1) * node_count.saturating_sub(2) / 6;
    triple_count.min(node_count * GROUPS_PER_NODE / REPLICA_COUNT)
}

/// Orders the nodes that may join a group. The random tie-breaker varies a node's peers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    group_count: usize,
    tie_breaker: u64,
    node: NodeId,
}

struct Planner<'a> {
    map: &'a ClusterMap,
    expired_nodes: &'a BTreeSet<NodeId>,
    max_members_per_domain: usize,
    /// The active storage nodes that are up.
    candidates: BTreeMap<NodeId, Candidate>,
    ranking: BTreeSet<Candidate>,
    rng: SmallRng,
    commands: BTreeMap<StorageGroupId, StorageCommand>,
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap, expired_nodes: &'a BTreeSet<NodeId>) -> Self {
        let mut rng = SmallRng::seed_from_u64(map.version);
        let active_nodes = || map.nodes.iter().filter(|(_, info)| is_active_storage_node(info));
        let domains: BTreeSet<_> = active_nodes().map(|(_, info)| &info.failure_domain).collect();
        let mut candidates: BTreeMap<_, _> = active_nodes()
            .filter(|(node, info)| info.is_up && !expired_nodes.contains(node))
            .map(|(&node, _)| (node, Candidate { group_count: 0, tie_breaker: rng.random(), node }))
            .collect();
        for &member in map.storage_groups.values().flat_map(|group| &group.current.members) {
            candidates.entry(member).and_modify(|candidate| candidate.group_count += 1);
        }
        Self {
            map,
            expired_nodes,
            max_members_per_domain: REPLICA_COUNT.div_ceil(domains.len().max(1)),
            ranking: candidates.values().copied().collect(),
            candidates,
            rng,
            commands: BTreeMap::new(),
        }
    }

    /// This may supersede an incomplete change. The old member keeps its pieces until one completes.
    fn replace_leaving_member(&mut self, id: StorageGroupId, group: &StorageGroup) {
        let mut members = group.current.members.clone();
        // A member that is down has priority for the last eligible node.
        members.sort_by_key(|&member| !is_lost(self.map, member) && self.map.is_node_up(member));
        for member in members {
            let is_active = self.map.nodes.get(&member).is_some_and(is_active_storage_node);
            if !is_active || self.expired_nodes.contains(&member) {
                self.replace_member(id, group, member, usize::MAX);
            }
        }
    }

    fn create_groups(&mut self) {
        // Groups are never removed, because commit records name them. IDs are therefore dense.
        let group_count = compute_target_group_count(self.candidates.len());
        for index in self.map.storage_groups.len()..group_count {
            let mut members = [NodeId::default(); REPLICA_COUNT];
            for member_index in 0..REPLICA_COUNT {
                let chosen = &members[..member_index];
                let Some(node) = self.find_candidate(chosen, MAX_GROUPS_PER_NODE) else { return };
                members[member_index] = node;
            }
            members.iter().for_each(|&member| self.adjust_group_count(member, 1));
            let storage_group = StorageGroupId(index as u32);
            self.commands
                .insert(storage_group, StorageCommand::CreateGroup { storage_group, members });
        }
    }

    /// Replaces a member of a healthy group that has at least `min_count` groups, if that separates
    /// failure domains or evens the counts.
    fn rebalance_group(&mut self, id: StorageGroupId, group: &StorageGroup, min_count: usize) {
        let members = &group.current.members;
        let ranked: BTreeSet<Candidate> =
            members.iter().filter_map(|member| self.candidates.get(member).copied()).collect();
        if !group.previous.is_empty() || ranked.len() < REPLICA_COUNT {
            return;
        }
        for Candidate { node, group_count, .. } in
            ranked.into_iter().filter(|node| node.group_count >= min_count)
        {
            let is_misplaced = self.count_in_domain(members, node) > self.max_members_per_domain;
            let group_limit = if is_misplaced { usize::MAX } else { group_count.saturating_sub(1) };
            self.replace_member(id, group, node, group_limit);
        }
    }

    /// Replaces `old_member` with a node that has fewer than `group_limit` groups, if there is one
    /// and the plan does not change the group yet.
    fn replace_member(
        &mut self,
        storage_group: StorageGroupId,
        group: &StorageGroup,
        old_member: NodeId,
        group_limit: usize,
    ) {
        if self.commands.contains_key(&storage_group) {
            return;
        }
        let mut others = group.current.members.to_vec();
        others.retain(|&member| member != old_member);
        let Some(new_member) = self.find_candidate(&others, group_limit) else { return };
        self.adjust_group_count(old_member, -1);
        self.adjust_group_count(new_member, 1);
        let epoch = group.current.epoch;
        let command =
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
        self.commands.insert(storage_group, command);
    }

    /// Returns the node with the fewest groups, below `group_limit`, that may join `members`.
    fn find_candidate(&self, members: &[NodeId], group_limit: usize) -> Option<NodeId> {
        self.ranking
            .iter()
            .take_while(|candidate| candidate.group_count < group_limit)
            .map(|candidate| candidate.node)
            .filter(|node| !members.contains(node))
            .find(|&node| self.count_in_domain(members, node) < self.max_members_per_domain)
    }

    /// Counts the `members` in the failure domain of `node`.
    fn count_in_domain(&self, members: &[NodeId], node: NodeId) -> usize {
        let get_domain = |node| self.map.nodes.get(&node).map(|info| &info.failure_domain);
        members.iter().filter(|&&member| get_domain(member) == get_domain(node)).count()
    }

    fn adjust_group_count(&mut self, node: NodeId, difference: isize) {
        if let Some(candidate) = self.candidates.get_mut(&node) {
            self.ranking.remove(candidate);
            candidate.group_count = candidate.group_count.strict_add_signed(difference);
            candidate.tie_breaker = self.rng.random();
            self.ranking.insert(*candidate);
        }
    }
}

#[cfg(test)]
pub(super) mod tests;
