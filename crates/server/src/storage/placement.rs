//! Decides which nodes form storage groups. The root controller proposes the resulting commands.
//!
//! A plan covers the coded groups and then the replicated ones. For each scheme, in order of
//! priority, it replaces members that must leave, creates groups, and moves members from nodes with
//! many groups to nodes with few. Members of a group are in different failure domains if the cluster
//! has enough domains. A replicated group that is a subset of a coded one follows its members.

mod candidates;
mod creation;

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::{
    ClusterMap, NodeInfo, NodeState, REPLICA_COUNT, RedundancyScheme, StorageGroup,
};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};

use self::candidates::{Candidate, Candidates, list_active_nodes, list_domain_sizes};
use super::commands::{apply_storage_commands, may_take_slot};

type Commands = BTreeMap<StorageGroupId, StorageCommand>;

/// Returns the next changes to the storage groups of `map`, at most one per group.
/// `expired_nodes` have been down for longer than the replacement timeout.
pub fn plan_storage_commands(
    map: &ClusterMap,
    expired_nodes: &BTreeSet<NodeId>,
) -> Vec<StorageCommand> {
    let can_code = can_place_scheme(map, RedundancyScheme::CODED);
    let mut coded = Planner::new(map, RedundancyScheme::CODED, expired_nodes, Commands::new());
    if can_code {
        coded.replace_leaving_members();
        coded.create_coded_groups();
        coded.rebalance_groups();
    }
    let mut map = map.clone();
    apply_storage_commands(&mut map, &Vec::from_iter(coded.commands.values().cloned()));
    let mut replicated =
        Planner::new(&map, RedundancyScheme::REPLICATED, expired_nodes, coded.commands);
    replicated.replace_leaving_members();
    if !can_code {
        replicated.convert_coded_groups();
    }
    replicated.follow_coded_groups();
    replicated.create_replicated_groups();
    replicated.rebalance_groups();
    replicated.commands.into_values().collect()
}

pub(super) fn is_active_storage_node(info: &NodeInfo) -> bool {
    info.roles.storage && info.state == NodeState::Active
}

/// Returns whether `node` will never answer again.
pub(super) fn is_lost(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|info| info.state == NodeState::Lost)
}

/// Returns whether the active nodes can fill the slots so that the loss of a domain loses no data.
fn can_place_scheme(map: &ClusterMap, scheme: RedundancyScheme) -> bool {
    let sizes = list_domain_sizes(map, list_active_nodes(map));
    sizes.map(|size| size.min(scheme.parity_count.into())).sum::<usize>() >= scheme.member_count()
}

/// Plans the groups of one scheme.
struct Planner<'a> {
    map: &'a ClusterMap,
    scheme: RedundancyScheme,
    expired_nodes: &'a BTreeSet<NodeId>,
    candidates: Candidates<'a>,
    /// The members that each subset of a coded group should have.
    target_members: BTreeMap<StorageGroupId, &'a [NodeId]>,
    commands: Commands,
}

impl<'a> Planner<'a> {
    fn new(
        map: &'a ClusterMap,
        scheme: RedundancyScheme,
        expired_nodes: &'a BTreeSet<NodeId>,
        commands: Commands,
    ) -> Self {
        let candidates = Candidates::new(map, scheme, expired_nodes);
        let groups = map.storage_groups.values().filter(|group| map.accepts_new_pieces(group));
        let target_members = groups
            .flat_map(|group| {
                group.subsets.iter().copied().zip(group.current.members.chunks(REPLICA_COUNT))
            })
            .collect();
        Self { map, scheme, expired_nodes, candidates, target_members, commands }
    }

    fn list_groups(&self) -> impl Iterator<Item = (StorageGroupId, &'a StorageGroup)> + use<'a> {
        let (groups, scheme) = (self.map.storage_groups.iter(), self.scheme);
        groups.filter(move |(_, group)| group.scheme == scheme).map(|(&id, group)| (id, group))
    }

    /// This may supersede an incomplete change. The old member keeps its pieces until one completes.
    fn replace_leaving_members(&mut self) {
        for (id, group) in self.list_groups() {
            let mut members = group.current.members.clone();
            // A member that is down has priority for the last eligible node.
            members.sort_by_key(|&node| !is_lost(self.map, node) && self.map.is_node_up(node));
            for member in members {
                let is_active = self.map.nodes.get(&member).is_some_and(is_active_storage_node);
                if !is_active || self.expired_nodes.contains(&member) {
                    self.replace_member(id, group, member, usize::MAX);
                }
            }
        }
    }

    fn convert_coded_groups(&mut self) {
        for (&storage_group, group) in &self.map.storage_groups {
            if group.scheme.is_coded()
                && let Some(members) = self.choose_triple(&[], usize::MAX)
            {
                self.add_memberships(&members);
                let epoch = group.current.epoch;
                let command = StorageCommand::ConvertToReplicated { storage_group, epoch, members };
                self.commands.insert(storage_group, command);
            }
        }
    }

    fn follow_coded_groups(&mut self) {
        for (id, group) in self.list_groups() {
            if let Some(&targets) = self.target_members.get(&id)
                && let Some(members) = self.rank_healthy_members(group)
            {
                for member in members.into_iter().filter(|member| !targets.contains(&member.node)) {
                    self.replace_member(id, group, member.node, 0);
                }
            }
        }
    }

    /// The nodes with the most groups give them up first, so that no data moves twice.
    fn rebalance_groups(&mut self) {
        let group_counts = BTreeSet::from_iter(self.candidates.iter().map(|node| node.group_count));
        for source_group_count in group_counts.into_iter().rev() {
            for (id, group) in self.list_groups() {
                if !self.target_members.contains_key(&id) {
                    self.rebalance_group(id, group, source_group_count);
                }
            }
        }
    }

    /// Replaces a member of a healthy group that has at least `min_count` groups, if that separates
    /// failure domains or evens the counts.
    fn rebalance_group(&mut self, id: StorageGroupId, group: &StorageGroup, min_count: usize) {
        let members = self.rank_healthy_members(group).into_iter().flatten();
        for Candidate { node, group_count, .. } in
            members.filter(|member| member.group_count >= min_count)
        {
            let is_misplaced = self.candidates.is_misplaced(&group.current.members, node);
            let group_limit = if is_misplaced { usize::MAX } else { group_count.saturating_sub(1) };
            self.replace_member(id, group, node, group_limit);
        }
    }

    /// Returns `None` if a change is incomplete, or if a member is down or leaving.
    fn rank_healthy_members(&self, group: &StorageGroup) -> Option<BTreeSet<Candidate>> {
        let members = group.current.members.iter().map(|&member| self.candidates.get(member));
        if group.previous.is_empty() { members.collect() } else { None }
    }

    /// Replaces `old_member` with a target member, or else with a node that has fewer than
    /// `group_limit` groups, if there is one and the plan does not change the group yet.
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
        let mut others = group.current.members.clone();
        let slot = group.find_slot(old_member).expect("the old member has a slot");
        others.remove(slot);
        let targets = self.target_members.get(&storage_group).copied().unwrap_or_default();
        let new_member = (targets.iter().copied())
            .filter(|&node| self.candidates.may_join(&others, node))
            .chain(self.candidates.list_eligible(&others, group_limit))
            .find(|&node| may_take_slot(group, node, slot));
        let Some(new_member) = new_member else { return };
        self.candidates.adjust_group_count(old_member, -1);
        self.candidates.adjust_group_count(new_member, 1);
        let epoch = group.current.epoch;
        let command =
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
        self.commands.insert(storage_group, command);
    }
}

#[cfg(test)]
mod coded_tests;
#[cfg(test)]
pub(super) mod tests;
