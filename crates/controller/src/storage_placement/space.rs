//! Predicts the utilization of each node once all changes are complete.
//!
//! A node is charged for every group of which it is a current member, whether or not it has the
//! pieces yet. A plan therefore never repeats a move that is still in progress.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::storage::MIN_FREE_SHARE;
use piecelog_proto::usage::NodeUsage;
use piecelog_proto::{NodeId, StorageGroupId};

use super::candidates::list_active_nodes;

/// The latest report of each node.
pub type ClusterUsage = BTreeMap<NodeId, NodeUsage>;

/// Data moves between two nodes whose utilizations differ by more than this.
pub const TOLERANCE: f64 = 0.08;
/// While more than this share of the capacity has recently been overwritten, the balance follows the
/// average sizes of the slots.
const MAX_STEADY_TURNOVER: f64 = 0.02;
/// A move that serves another purpose may take a node this far from the mean utilization. It is
/// below half of [`TOLERANCE`], so that no such move is undone.
const OPTIONAL_MOVE_DEVIATION: f64 = 0.03;
/// The share of added space that the metadata of a small piece store can take.
const MAX_OVERHEAD_SHARE: f64 = 0.25;
/// A slot below this share of the capacity is irrelevant to the balance.
pub const NEGLIGIBLE_SHARE: f64 = 0.002;

#[derive(Clone, Copy)]
pub struct NodeSpace<'a> {
    pub usage: &'a NodeUsage,
    pub capacity_bytes: f64,
    /// The stored and the free bytes, which exclude the overhead of the piece store.
    usable_bytes: f64,
    /// The total size of the node's slots.
    pub assigned_bytes: f64,
    /// Like `assigned_bytes`, without the fluctuations that overwrites cause.
    steady_bytes: f64,
    /// What the node still stores of the groups that it has left.
    obsolete_bytes: f64,
}

impl NodeSpace<'_> {
    /// Exceeds 1 if the node cannot hold the pieces of its groups.
    pub fn get_utilization(&self) -> f64 {
        self.steady_bytes / self.capacity_bytes
    }

    /// Like [`Self::get_utilization`], by the latest reports alone.
    pub fn get_momentary_utilization(&self) -> f64 {
        self.assigned_bytes / self.capacity_bytes
    }

    /// Returns the bytes that may be assigned before the node is full.
    pub fn get_assignable_bytes(&self) -> f64 {
        self.usable_bytes - MIN_FREE_SHARE * self.capacity_bytes - self.assigned_bytes
    }

    /// Returns whether `byte_count` bytes of `group` fit before the node has dropped other groups.
    pub fn has_space(&self, group: StorageGroupId, byte_count: f64) -> bool {
        byte_count + self.obsolete_bytes - self.get_stored_bytes(group)
            <= self.get_assignable_bytes()
    }

    /// Returns the bytes of `group` that fit now, including the space that uploads cannot take.
    pub fn get_repair_bytes(&self, group: StorageGroupId) -> f64 {
        let stored_bytes = self.get_stored_bytes(group);
        let spare_bytes = self.usable_bytes - self.assigned_bytes - self.obsolete_bytes;
        stored_bytes + spare_bytes * (1.0 - MAX_OVERHEAD_SHARE)
    }

    /// Returns the bytes of `group` that the node could store if no other group needed space.
    pub fn get_available_bytes(&self, group: StorageGroupId) -> f64 {
        self.get_stored_bytes(group) + self.usage.free_bytes as f64
    }

    pub fn is_full(&self) -> bool {
        self.usage.is_full()
    }

    pub fn get_stored_bytes(&self, group: StorageGroupId) -> f64 {
        self.usage.group_bytes.get(&group).map_or(0.0, |&byte_count| byte_count as f64)
    }

    /// Returns the size of the node's slot of `group`, whose largest slot has `max_bytes`.
    fn compute_slot_bytes(&self, group: StorageGroupId, max_bytes: f64) -> f64 {
        let deficit_bytes = self.usage.slot_deficits.get(&group).copied().unwrap_or(0);
        (max_bytes - deficit_bytes as f64).max(self.get_stored_bytes(group))
    }
}

pub struct Space<'a> {
    /// The active nodes that are up and have reported a capacity.
    pub nodes: BTreeMap<NodeId, NodeSpace<'a>>,
    pub mean_utilization: f64,
    /// The lowest and the highest utilization before the plan.
    utilization_bounds: [f64; 2],
    /// The recently overwritten share of the capacity.
    pub turnover: f64,
    /// The most that any node stores of each group.
    slot_bytes: BTreeMap<StorageGroupId, f64>,
    /// The results of a split that some report does not reflect yet. Their sizes are estimates.
    unmeasured_groups: BTreeSet<StorageGroupId>,
}

impl<'a> Space<'a> {
    pub fn new(map: &ClusterMap, usage: &'a ClusterUsage) -> Self {
        let (mut slot_bytes, mut unmeasured_groups) = (BTreeMap::new(), BTreeSet::new());
        let reports = usage.iter().filter(|(node, _)| map.is_node_up(**node));
        for (&origin, &byte_count) in reports.flat_map(|(_, usage)| &usage.group_bytes) {
            let successors = map.list_successors(origin);
            for &id in &successors {
                let size: &mut f64 = slot_bytes.entry(id).or_default();
                *size = size.max(byte_count as f64 / successors.len() as f64);
                unmeasured_groups.extend((id != origin).then_some(id));
            }
        }
        let describe_node = |node| {
            let usage = usage.get(&node).filter(|usage| usage.capacity_bytes > 0)?;
            let is_obsolete = |id: &StorageGroupId| {
                let group = map.storage_groups.get(id);
                group.is_some_and(|group| !group.current.members.contains(&node))
            };
            let obsolete_groups = usage.group_bytes.iter().filter(|(id, _)| is_obsolete(id));
            let obsolete_bytes = obsolete_groups.map(|(_, &byte_count)| byte_count as f64).sum();
            let capacity_bytes = usage.capacity_bytes as f64;
            let usable_bytes = (usage.group_bytes.values().sum::<u64>() + usage.free_bytes) as f64;
            Some((
                node,
                NodeSpace {
                    usage,
                    capacity_bytes,
                    usable_bytes,
                    assigned_bytes: 0.0,
                    steady_bytes: 0.0,
                    obsolete_bytes,
                },
            ))
        };
        let up_nodes = list_active_nodes(map).filter(|&node| map.is_node_up(node));
        let nodes = BTreeMap::from_iter(up_nodes.filter_map(describe_node));
        let capacity_bytes = nodes.values().map(|node| node.capacity_bytes).sum::<f64>().max(1.0);
        let uploaded_bytes: u64 = nodes.values().map(|node| node.usage.uploaded_bytes).sum();
        let deleted_bytes = nodes.values().map(|node| node.usage.deleted_bytes).sum();
        let turnover = uploaded_bytes.min(deleted_bytes) as f64 / capacity_bytes;
        let mut space = Self {
            nodes,
            mean_utilization: 0.0,
            utilization_bounds: [0.0; 2],
            turnover,
            slot_bytes,
            unmeasured_groups,
        };
        for (&id, group) in &map.storage_groups {
            for &member in &group.current.members {
                let assigned_bytes = space.get_member_bytes(id, member);
                let steady_bytes = space.get_steady_bytes(id, member);
                if let Some(node) = space.nodes.get_mut(&member) {
                    node.assigned_bytes += assigned_bytes;
                    node.steady_bytes += steady_bytes;
                    space.mean_utilization += steady_bytes / capacity_bytes;
                }
            }
        }
        let utilizations = space.nodes.values().map(NodeSpace::get_utilization);
        space.utilization_bounds =
            [utilizations.clone().fold(f64::MAX, f64::min), utilizations.fold(0.0, f64::max)];
        space
    }

    /// Returns whether the balance would leave a slot of `group` at `target`: the move must bring both
    /// nodes closer, or keep each within [`TOLERANCE`] of all others.
    pub fn keeps_spread(&self, group: StorageGroupId, source: NodeId, target: NodeId) -> bool {
        let Some((source, target)) = self.nodes.get(&source).zip(self.nodes.get(&target)) else {
            return false;
        };
        let [source_share, target_share] =
            [source, target].map(|node| self.get_slot_bytes(group) / node.capacity_bytes);
        let (source_utilization, target_utilization) =
            (source.get_utilization(), target.get_utilization());
        let [min_utilization, max_utilization] = self.utilization_bounds;
        source_share.min(target_share) < NEGLIGIBLE_SHARE
            || source_share + target_share < 2.0 * (source_utilization - target_utilization)
            || (source_utilization - source_share >= max_utilization - TOLERANCE
                && target_utilization + target_share <= min_utilization + TOLERANCE)
    }

    /// Returns whether overwrites make the sizes of the slots fluctuate.
    pub fn is_fluctuating(&self) -> bool {
        self.turnover > MAX_STEADY_TURNOVER
    }

    /// Returns whether the steady sizes lag behind the last moves.
    pub fn is_settling(&self) -> bool {
        self.is_fluctuating() && self.nodes.values().any(|node| node.usage.are_averages_settling)
    }

    /// Like [`Self::get_member_bytes`], without the fluctuations that overwrites cause.
    pub fn get_steady_bytes(&self, group: StorageGroupId, member: NodeId) -> f64 {
        let node = self.nodes.get(&member).filter(|_| self.is_fluctuating());
        let average_bytes = node.and_then(|node| node.usage.average_slot_bytes.get(&group));
        average_bytes.copied().unwrap_or_else(|| self.get_member_bytes(group, member))
    }

    pub fn get_slot_bytes(&self, group: StorageGroupId) -> f64 {
        self.slot_bytes.get(&group).copied().unwrap_or(0.0)
    }

    /// Returns the size of the slot that `member` has in `group`.
    pub fn get_member_bytes(&self, group: StorageGroupId, member: NodeId) -> f64 {
        let max_bytes = self.get_slot_bytes(group);
        self.nodes.get(&member).map_or(max_bytes, |node| node.compute_slot_bytes(group, max_bytes))
    }

    pub fn is_measured(&self, group: StorageGroupId) -> bool {
        !self.unmeasured_groups.contains(&group)
    }

    /// Returns the utilization of `node` with a slot of `group`, or 0 if it has not reported.
    pub fn predict_utilization(&self, group: StorageGroupId, node: NodeId) -> f64 {
        let byte_count = self.get_slot_bytes(group);
        let space = self.nodes.get(&node);
        space.map_or(0.0, |space| (space.assigned_bytes + byte_count) / space.capacity_bytes)
    }

    pub fn has_space(&self, group: StorageGroupId, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.has_space(group, self.get_slot_bytes(group)))
    }

    /// Returns whether `node` has space for a slot of `group` beside the shards of another one.
    pub fn has_space_for_second_slot(&self, group: StorageGroupId, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| {
            node.has_space(group, self.get_slot_bytes(group) + node.get_stored_bytes(group))
        })
    }

    /// Returns whether `node` can take a slot of `group` without harm to the balance.
    pub fn may_gain_slot(&self, group: StorageGroupId, node: NodeId) -> bool {
        // Even a negligible slot would be blocked on such a node, and then be moved back.
        let lacks_space =
            |node: &NodeSpace| node.is_full() || !node.usage.blocked_groups.is_empty();
        if self.nodes.get(&node).is_some_and(lacks_space) {
            return false;
        }
        self.keeps_balance(group, node, |deviation, share| {
            deviation + share <= OPTIONAL_MOVE_DEVIATION && self.has_space(group, node)
        })
    }

    /// Returns whether `node` can give up its slot of `group` without harm to the balance. During
    /// fluctuations, such moves and those for the balance would keep undoing each other.
    pub fn may_lose_slot(&self, group: StorageGroupId, node: NodeId) -> bool {
        !self.is_fluctuating()
            && self.keeps_balance(group, node, |deviation, share| {
                share - deviation <= OPTIONAL_MOVE_DEVIATION
            })
    }

    /// `is_allowed` receives the node's deviation from the mean, and the slot's share of its capacity.
    fn keeps_balance(
        &self,
        group: StorageGroupId,
        node: NodeId,
        is_allowed: impl FnOnce(f64, f64) -> bool,
    ) -> bool {
        let Some(node) = self.nodes.get(&node) else { return false };
        let share = self.get_slot_bytes(group) / node.capacity_bytes;
        self.is_measured(group)
            && (share < NEGLIGIBLE_SHARE
                || is_allowed(node.get_utilization() - self.mean_utilization, share))
    }

    /// With `has_other_slot`, what `target` stores of `group` stays obsolete.
    pub fn record_move(
        &mut self,
        group: StorageGroupId,
        source: NodeId,
        target: NodeId,
        has_other_slot: bool,
    ) {
        let byte_count = self.get_member_bytes(group, source);
        let steady_bytes = self.get_steady_bytes(group, source);
        for (id, sign) in [(source, -1.0), (target, 1.0)] {
            self.nodes.entry(id).and_modify(|node| {
                node.assigned_bytes = (node.assigned_bytes + sign * byte_count).max(0.0);
                node.steady_bytes = (node.steady_bytes + sign * steady_bytes).max(0.0);
                if id == source || !has_other_slot {
                    node.obsolete_bytes -= sign * node.get_stored_bytes(group);
                }
            });
        }
    }
}
