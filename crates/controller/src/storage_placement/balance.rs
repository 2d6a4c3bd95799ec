//! Moves slots from fuller to emptier nodes, and splits the groups that are too large for that.
//!
//! A move may supersede an incomplete change, because a full member can prevent its completion.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::{ClusterMap, StorageGroup};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{NodeId, StorageGroupId};

use super::Plan;
use super::domains::{Domains, Location};
use super::space::{NEGLIGIBLE_SHARE, NodeSpace, TOLERANCE};
use crate::storage_commands::may_take_slot;

/// The number of eligible nodes, emptiest first, that are tried before a group is split.
const MAX_TARGET_COUNT: usize = 8;
/// The smallest group has 1/256 of the weight of an unsplit one.
const MAX_SPLIT_DEPTH: u8 = 8;
/// A node causes no further split once it is in this many split groups. Each costs it a few
/// messages a second.
const MAX_SPLIT_GROUPS_PER_NODE: usize = 64;
/// A group with this many incomplete epochs must complete its change first.
const MAX_PREVIOUS_EPOCH_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// The utilizations of the source and the target must approach each other. Without a `target`, any
    /// node that is more than [`TOLERANCE`] emptier may be one.
    Balance { target: Option<NodeId> },
    /// The source has no space for pieces that it lacks, so any node with space is better.
    Redundancy,
}

/// Orders the nodes by utilization. The bits of non-negative floats have the order of the floats.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    utilization_bits: u64,
    node: NodeId,
    location: Option<Location>,
}

pub struct Balancer<'a, 'b> {
    map: &'a ClusterMap,
    domains: &'a Domains,
    plan: &'a mut Plan<'b>,
    ranking: BTreeSet<Rank>,
    /// The groups of each node, largest first.
    memberships: BTreeMap<NodeId, Vec<StorageGroupId>>,
}

impl<'a, 'b> Balancer<'a, 'b> {
    pub fn new(map: &'a ClusterMap, domains: &'a Domains, plan: &'a mut Plan<'b>) -> Self {
        let mut groups = Vec::from_iter(&map.storage_groups);
        groups.sort_by_cached_key(|(id, _)| plan.space.get_slot_bytes(**id) as u64);
        let mut memberships = BTreeMap::<_, Vec<_>>::new();
        for (&id, group) in groups.into_iter().rev() {
            for &member in &group.current.members {
                memberships.entry(member).or_default().push(id);
            }
        }
        let mut balancer = Self { map, domains, plan, ranking: BTreeSet::new(), memberships };
        let nodes = balancer.plan.space.nodes.keys();
        balancer.ranking = nodes.map(|&node| balancer.get_rank(node)).collect();
        balancer
    }

    /// Relieves the fullest node that can be relieved, until there is none.
    pub fn balance_nodes(&mut self) {
        while let Some(Rank { node, .. }) = self.ranking.last().copied() {
            let groups = self.memberships.get(&node).cloned().unwrap_or_default();
            if !self.move_or_split(node, &groups, Purpose::Balance { target: None }) {
                self.ranking.pop_last();
            }
        }
    }

    /// Passes data from the fullest node to the emptiest through a third one. That is needed if the
    /// emptiest is in all groups of the fullest, while every other node is within [`TOLERANCE`] of both.
    /// One of the two steps spans at least half of the difference, and a later plan takes the other.
    pub fn balance_indirectly(&mut self) {
        let Some((emptiest, fullest)) = self.ranking.first().zip(self.ranking.last()) else {
            return;
        };
        let (emptiest, fullest) = (emptiest.node, fullest.node);
        let compute_difference = |(source, target): (NodeId, NodeId)| {
            let nodes = &self.plan.space.nodes;
            nodes[&source].get_utilization() - nodes[&target].get_utilization()
        };
        if compute_difference((fullest, emptiest)) <= TOLERANCE {
            return;
        }
        let chains = self.ranking.iter().map(|rank| [(fullest, rank.node), (rank.node, emptiest)]);
        let steps = chains
            .filter(|steps| {
                steps.iter().all(|&(source, target)| self.may_move_data(source, target))
            })
            .flatten()
            .filter(|&step| compute_difference(step) > TOLERANCE / 2.0);
        for (source, target) in Vec::from_iter(steps) {
            let groups = self.memberships[&source].clone();
            self.move_or_split(source, &groups, Purpose::Balance { target: Some(target) });
            if !self.plan.commands.is_empty() {
                return;
            }
        }
    }

    /// Returns whether `target` may take a slot of `source` that is not negligible.
    fn may_move_data(&self, source: NodeId, target: NodeId) -> bool {
        let space = &self.plan.space;
        let min_bytes = compute_min_bytes(space.nodes[&source], space.nodes[&target]);
        self.memberships.get(&source).into_iter().flatten().any(|&id| {
            let (group, purpose) =
                (&self.map.storage_groups[&id], Purpose::Balance { target: Some(target) });
            space.get_steady_bytes(id, source) >= min_bytes
                && !self.list_targets(group, source, purpose).is_empty()
        })
    }

    /// Replaces the members that lack pieces for lack of space, and that are not about to gain any.
    pub fn replace_blocked_members(&mut self) {
        let mut blocked_nodes = self.plan.space.nodes.clone();
        blocked_nodes.retain(|_, space| !space.usage.blocked_groups.is_empty());
        for (&node, space) in &blocked_nodes {
            for id in self.list_blocked_groups(node, space) {
                self.return_slot(id, node);
            }
        }
        if !self.plan.commands.is_empty() {
            return;
        }
        let blocked_groups: BTreeSet<_> =
            blocked_nodes.values().flat_map(|space| &space.usage.blocked_groups).collect();
        for (&node, space) in &blocked_nodes {
            let will_drop = |id: &StorageGroupId| {
                let group = self.map.storage_groups.get(id);
                group.is_none_or(|group| !group.current.members.contains(&node))
                    && (!blocked_groups.contains(id) || self.plan.commands.contains_key(id))
                    && space.get_stored_bytes(*id) >= NEGLIGIBLE_SHARE * space.capacity_bytes
            };
            if !space.usage.group_bytes.keys().any(will_drop) {
                self.relieve_blocked_node(node, space);
            }
        }
    }

    /// Moves or splits a blocked group. If none has an eligible target, a full node gives up another
    /// group, whose space then takes the missing pieces.
    fn relieve_blocked_node(&mut self, node: NodeId, space: &NodeSpace) {
        let blocked_groups = self.list_blocked_groups(node, space);
        self.move_or_split(node, &blocked_groups, Purpose::Redundancy);
        if self.plan.commands.is_empty()
            && space.is_full()
            && !blocked_groups.is_empty()
            && blocked_groups.iter().all(|&id| self.plan.space.is_measured(id))
        {
            let mut groups = self.memberships[&node].clone();
            groups.retain(|&id| {
                space.get_stored_bytes(id) >= NEGLIGIBLE_SHARE * space.capacity_bytes
            });
            self.move_or_split(node, &groups, Purpose::Redundancy);
        }
    }

    fn list_blocked_groups(&self, node: NodeId, space: &NodeSpace) -> Vec<StorageGroupId> {
        let groups = self.memberships.get(&node).into_iter().flatten().copied();
        groups.filter(|id| space.usage.blocked_groups.contains(id)).collect()
    }

    /// Moves the slot of `source` to the former member that can hold the most of it, if that is more
    /// than `source` can. That member may be full, because it keeps its pieces until a change completes.
    fn return_slot(&mut self, id: StorageGroupId, source: NodeId) {
        let (space, group) = (&self.plan.space, &self.map.storage_groups[&id]);
        if self.plan.commands.contains_key(&id) || !space.is_measured(id) {
            return;
        }
        let compute_available_bytes =
            |node: &NodeId| Some(space.nodes.get(node)?.get_available_bytes(id) as u64);
        let may_replace = self.create_target_filter(group, source);
        let target = (group.list_holders().into_iter())
            .filter(|&node| may_replace(node, self.domains.get_location(node)))
            .filter(|node| compute_available_bytes(node) > compute_available_bytes(&source))
            .max_by_key(compute_available_bytes);
        if let Some(target) = target {
            self.move_slot(id, source, target);
        }
    }

    /// Moves the slot of `source` in the first of `groups` that fits a target, and returns true.
    /// Otherwise it splits the last group that is too large, unless the plan changes one of `groups`.
    fn move_or_split(
        &mut self,
        source: NodeId,
        groups: &[StorageGroupId],
        purpose: Purpose,
    ) -> bool {
        let (space, mut large_group, mut is_changing) = (&self.plan.space, None, false);
        let source_space = space.nodes[&source];
        for &id in groups {
            if self.plan.commands.contains_key(&id) || !space.is_measured(id) {
                is_changing = true;
                continue;
            }
            let (group, current_bytes) =
                (&self.map.storage_groups[&id], space.get_member_bytes(id, source));
            let slot_bytes = match purpose {
                Purpose::Balance { .. } => space.get_steady_bytes(id, source),
                // A blocked member lacks pieces even if no other member stores more.
                Purpose::Redundancy => {
                    current_bytes.max(source_space.get_available_bytes(id) + 1.0)
                }
            };
            for target in self.list_targets(group, source, purpose) {
                let target_space = space.nodes[&target];
                let min_bytes = compute_min_bytes(source_space, target_space);
                let max_bytes = match purpose {
                    Purpose::Balance { .. } => {
                        let max_bytes = self.compute_max_bytes(source_space, target_space);
                        let moved_bytes =
                            if slot_bytes <= max_bytes { current_bytes } else { max_bytes };
                        if slot_bytes < min_bytes
                            || target_space.is_full()
                            || !target_space.has_space(id, moved_bytes)
                        {
                            continue;
                        }
                        max_bytes
                    }
                    Purpose::Redundancy if target_space.usage.blocked_groups.is_empty() => {
                        target_space.get_repair_bytes(id)
                    }
                    Purpose::Redundancy => continue,
                };
                if slot_bytes <= max_bytes {
                    self.move_slot(id, source, target);
                    return true;
                }
                if max_bytes > 4.0 * min_bytes && group.split_depth < MAX_SPLIT_DEPTH {
                    large_group = Some(id);
                }
            }
        }
        if let Some(id) = large_group
            && !is_changing
            && self.count_split_groups(source) < MAX_SPLIT_GROUPS_PER_NODE
        {
            let halves = [(); 2].map(|()| self.plan.allocate_group_id());
            let epoch = self.map.storage_groups[&id].current.epoch;
            let command = StorageCommand::SplitGroup { storage_group: id, epoch, halves };
            self.plan.commands.insert(id, command);
        }
        false
    }

    /// Returns the emptiest nodes that may replace `source`, or none unless all members are healthy.
    fn list_targets(&self, group: &StorageGroup, source: NodeId, purpose: Purpose) -> Vec<NodeId> {
        let nodes = &self.plan.space.nodes;
        if group.previous.len() >= MAX_PREVIOUS_EPOCH_COUNT && purpose != Purpose::Redundancy
            || !group.current.members.iter().all(|member| nodes.contains_key(member))
        {
            return Vec::new();
        }
        let may_replace = self.create_target_filter(group, source);
        let max_utilization = match purpose {
            Purpose::Balance { target: Some(target) } => {
                let is_eligible = may_replace(target, self.domains.get_location(target));
                return Vec::from_iter(is_eligible.then_some(target));
            }
            Purpose::Balance { target: None } => nodes[&source].get_utilization() - TOLERANCE,
            Purpose::Redundancy => 1.0,
        };
        (self.ranking.iter())
            .take_while(|rank| f64::from_bits(rank.utilization_bits) < max_utilization)
            .filter(|rank| may_replace(rank.node, rank.location))
            .map(|rank| rank.node)
            .take(MAX_TARGET_COUNT)
            .collect()
    }

    /// Returns a predicate for whether a node in a failure domain may replace `source`.
    fn create_target_filter<'g>(
        &self,
        group: &'g StorageGroup,
        source: NodeId,
    ) -> impl Fn(NodeId, Option<Location>) -> bool + use<'g> {
        let mut others = group.current.members.clone();
        let slot = group.find_slot(source).expect("the source has a slot");
        others.retain(|&member| member != source);
        let vacancy = self.domains.find_vacancy(group.scheme, &others);
        let site = self.domains.find_move_site(source);
        move |node, location| {
            vacancy.accepts(location) && site.accepts(location) && may_take_slot(group, node, slot)
        }
    }

    /// A balancing move takes neither node far past the mean, so that no data moves twice, and it
    /// reverses at most half of the difference between them, so that the moves end.
    fn compute_max_bytes(&self, source: NodeSpace, target: NodeSpace) -> f64 {
        let excess = source.get_utilization() - self.plan.space.mean_utilization;
        let deficit = self.plan.space.mean_utilization - target.get_utilization();
        let equalizing_bytes =
            (excess + deficit) / (source.capacity_bytes.recip() + target.capacity_bytes.recip());
        (1.5 * equalizing_bytes)
            .min((excess.max(0.0) + TOLERANCE / 2.0) * source.capacity_bytes)
            .min((deficit.max(0.0) + TOLERANCE / 2.0) * target.capacity_bytes)
            .min(target.get_assignable_bytes())
    }

    fn move_slot(&mut self, id: StorageGroupId, source: NodeId, target: NodeId) {
        for node in [source, target] {
            self.ranking.remove(&self.get_rank(node));
        }
        self.plan.replace_member(id, &self.map.storage_groups[&id], source, target);
        self.ranking.extend([source, target].map(|node| self.get_rank(node)));
    }

    fn count_split_groups(&self, node: NodeId) -> usize {
        let groups = self.memberships[&node].iter().map(|id| &self.map.storage_groups[id]);
        groups.filter(|group| group.split_depth > 0).count()
    }

    fn get_rank(&self, node: NodeId) -> Rank {
        let utilization_bits = self.plan.space.nodes[&node].get_utilization().to_bits();
        Rank { utilization_bits, node, location: self.domains.get_location(node) }
    }
}

/// Returns the size below which a slot is irrelevant to the balance of two nodes.
fn compute_min_bytes(source: NodeSpace, target: NodeSpace) -> f64 {
    NEGLIGIBLE_SHARE * source.capacity_bytes.min(target.capacity_bytes)
}
