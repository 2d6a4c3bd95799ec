//! Storage groups: their redundancy schemes, slots and epochs.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::REPLICA_COUNT;
use crate::{Epoch, NodeId, StorageGroupId};

/// How a group spreads a piece over its slots. Any `data_count` slots determine the piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RedundancyScheme {
    pub data_count: u8,
    pub parity_count: u8,
}

impl RedundancyScheme {
    /// Each of three slots holds a whole copy.
    pub const REPLICATED: Self = Self { data_count: 1, parity_count: 2 };
    /// The erasure code of new coded groups.
    pub const CODED: Self = Self { data_count: 4, parity_count: 2 };

    pub const fn is_coded(self) -> bool {
        self.data_count > 1
    }

    pub const fn member_count(self) -> usize {
        self.data_count as usize + self.parity_count as usize
    }

    /// The number of durable slots at which a piece survives the loss of any one member (I1).
    pub const fn quorum_count(self) -> usize {
        self.data_count as usize + 1
    }
}

impl fmt::Display for RedundancyScheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_coded() {
            true => write!(formatter, "{}+{}", self.data_count, self.parity_count),
            false => write!(formatter, "{} copies", self.member_count()),
        }
    }
}

/// The members of a storage group during one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StorageMembership {
    pub epoch: Epoch,
    /// Distinct nodes, indexed by slot.
    pub members: Vec<NodeId>,
}

/// Clients upload to the groups with the least pressure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SpacePressure {
    Normal,
    /// The members are fuller than those of other groups.
    High,
    /// A member is full, so a new piece may remain without its copy or shard there.
    Full,
}

/// A node can have different slots in the listed epochs, and then stores the shards of all of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StorageGroup {
    /// A coded group becomes replicated when the cluster has too few nodes for it. Its previous
    /// epochs then have more members than the current one.
    pub scheme: RedundancyScheme,
    pub current: StorageMembership,
    /// While a change is incomplete, the epochs since the last complete one, oldest first.
    /// Their members may hold pieces that the current members lack.
    pub previous: Vec<StorageMembership>,
    /// For a coded group, the replicated groups whose members follow its slots, three slots each.
    pub subsets: Vec<StorageGroupId>,
    /// The number of splits that have led to the group.
    pub split_depth: u8,
    pub pressure: SpacePressure,
    /// The nodes that complete changes have removed from the group. The departure of such a node from
    /// the cluster verifies the group.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_members: BTreeSet<NodeId>,
    /// The unavailable former member that is alone in its failure domain. It keeps its copies while it is
    /// active, because the current members span fewer domains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absent_member: Option<NodeId>,
    /// The map version that last recorded a loss of more disks than an acknowledged piece is sure to
    /// survive. The root leader clears it once it has verified every live piece of the group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unverified_loss: Option<Epoch>,
}

impl StorageGroup {
    pub fn new(scheme: RedundancyScheme, epoch: Epoch, members: Vec<NodeId>) -> Self {
        assert_eq!(members.len(), scheme.member_count(), "each slot has one member");
        Self {
            scheme,
            current: StorageMembership { epoch, members },
            previous: Vec::new(),
            subsets: Vec::new(),
            split_depth: 0,
            pressure: SpacePressure::Normal,
            former_members: BTreeSet::new(),
            absent_member: None,
            unverified_loss: None,
        }
    }

    /// Returns the current and the previous epochs, newest first.
    pub fn list_memberships(&self) -> impl Iterator<Item = &StorageMembership> + Clone {
        std::iter::once(&self.current).chain(self.previous.iter().rev())
    }

    /// Returns every node that may hold a piece of the group, current members first.
    pub fn list_holders(&self) -> Vec<NodeId> {
        collect_distinct(self.list_memberships().flat_map(|membership| &membership.members))
    }

    /// Returns every node that has had `slot` since the last complete change, newest first.
    pub fn list_slot_holders(&self, slot: usize) -> Vec<NodeId> {
        collect_distinct(self.list_memberships().map(|membership| &membership.members[slot]))
    }

    /// Returns what `node` stores in each of its listed epochs: a slot, or `None` for copies.
    pub fn list_assigned_parts(&self, node: NodeId) -> impl Iterator<Item = Option<u8>> {
        self.list_memberships().filter_map(move |StorageMembership { members, .. }| {
            let slot = members.iter().position(|&member| member == node)?;
            Some((members.len() > REPLICA_COUNT).then_some(slot as u8))
        })
    }

    /// Returns the latest slot of `node`, if it is a holder.
    pub fn find_slot(&self, node: NodeId) -> Option<usize> {
        self.list_memberships()
            .find_map(|membership| membership.members.iter().position(|&member| member == node))
    }
}

fn collect_distinct<'a>(nodes: impl Iterator<Item = &'a NodeId>) -> Vec<NodeId> {
    let mut distinct = Vec::new();
    for node in nodes {
        if !distinct.contains(node) {
            distinct.push(*node);
        }
    }
    distinct
}
