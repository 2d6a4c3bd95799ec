//! Storage groups: their redundancy schemes, slots and epochs.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{MemberSet, QuorumRule};
use crate::{Epoch, NodeId, StorageGroupId};

/// How a group spreads a piece over its slots. Any `data_count` slots determine the piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RedundancyScheme {
    pub data_count: u8,
    pub parity_count: u8,
    /// Whether each slot has two members. The members then form two *mirrors*, in different sites.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_mirrored: bool,
}

impl RedundancyScheme {
    /// Each of three slots holds a whole copy.
    pub const REPLICATED: Self = Self { data_count: 1, parity_count: 2, is_mirrored: false };
    /// The erasure code of new coded groups.
    pub const CODED: Self = Self { data_count: 4, parity_count: 2, is_mirrored: false };
    /// Two copies in each of two sites.
    pub const MIRRORED_REPLICATED: Self =
        Self { data_count: 1, parity_count: 1, is_mirrored: true };
    /// The schemes of a cluster with two storage sites, widest first. Both codes store three times
    /// the size of a piece.
    pub const MIRRORED: [Self; 3] = [
        Self { is_mirrored: true, ..Self::CODED },
        Self { data_count: 2, parity_count: 1, is_mirrored: true },
        Self::MIRRORED_REPLICATED,
    ];

    pub const fn is_coded(self) -> bool {
        self.data_count > 1
    }

    pub fn is_supported(self) -> bool {
        [Self::REPLICATED, Self::CODED].contains(&self) || Self::MIRRORED.contains(&self)
    }

    pub const fn slot_count(self) -> usize {
        self.data_count as usize + self.parity_count as usize
    }

    pub const fn member_count(self) -> usize {
        self.slot_count() * (1 + self.is_mirrored as usize)
    }

    /// Returns what the member with `index` stores: the shards of a slot, or `None` for copies.
    pub fn get_part(self, index: usize) -> Option<u8> {
        self.is_coded().then_some((index % self.slot_count()) as u8)
    }
}

impl fmt::Display for RedundancyScheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_coded() {
            true => write!(formatter, "{}+{}", self.data_count, self.parity_count)?,
            false => write!(formatter, "{} copies", self.slot_count())?,
        }
        formatter.write_str(if self.is_mirrored { " in each of two sites" } else { "" })
    }
}

/// The members of a storage group during one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StorageMembership {
    pub epoch: Epoch,
    /// Distinct nodes, in the order of their slots, one mirror after the other.
    pub members: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirroring: Option<Mirroring>,
}

/// Describes an epoch whose scheme is mirrored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mirroring {
    pub data_count: u8,
    /// The mirror that receives no uploads in the epoch, because its site is excluded.
    pub excluded_mirror: Option<u8>,
}

impl StorageMembership {
    pub fn new(scheme: RedundancyScheme, epoch: Epoch, members: Vec<NodeId>) -> Self {
        let mirroring = Mirroring { data_count: scheme.data_count, excluded_mirror: None };
        let membership =
            Self { epoch, members, mirroring: scheme.is_mirrored.then_some(mirroring) };
        assert_eq!(membership.get_scheme(), scheme, "the members must fill the slots");
        membership
    }

    /// Returns the scheme that the group had in the epoch. Without mirrors, each has two parity slots.
    pub fn get_scheme(&self) -> RedundancyScheme {
        let member_count = self.members.len() as u8;
        let (data_count, slot_count) = match self.mirroring {
            Some(mirroring) => (mirroring.data_count, member_count / 2),
            None => (member_count - 2, member_count),
        };
        let is_mirrored = self.mirroring.is_some();
        RedundancyScheme { data_count, parity_count: slot_count - data_count, is_mirrored }
    }

    pub fn get_excluded_mirror(&self) -> Option<u8> {
        self.mirroring?.excluded_mirror
    }

    pub fn get_quorum_rule(&self) -> QuorumRule {
        QuorumRule { scheme: self.get_scheme(), excluded_mirror: self.get_excluded_mirror() }
    }

    /// Returns the members that satisfy `predicate`.
    pub fn select(&self, predicate: impl FnMut(NodeId) -> bool) -> MemberSet {
        MemberSet::from_flags(self.members.iter().copied().map(predicate))
    }

    /// Returns each member with what it stores: the shards of a slot, or `None` for copies.
    pub fn list_parts(&self) -> impl Iterator<Item = (NodeId, Option<u8>)> + Clone {
        let scheme = self.get_scheme();
        self.members.iter().enumerate().map(move |(index, &node)| (node, scheme.get_part(index)))
    }

    /// Returns the members that store the shards of `slot`.
    pub fn list_slot_members(&self, slot: u8) -> impl Iterator<Item = NodeId> + Clone {
        self.list_parts().filter(move |&(_, part)| part == Some(slot)).map(|(node, _)| node)
    }

    /// Returns the members of both mirrors, or nothing if the scheme has none.
    pub fn list_mirrors(&self) -> impl Iterator<Item = &[NodeId]> {
        self.members.chunks(self.members.len() / 2).filter(|_| self.mirroring.is_some())
    }

    pub fn find_index(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|&member| member == node)
    }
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
    /// The scheme of the current epoch. A group gains or loses its mirrors when the sites change, and a
    /// coded one becomes replicated when the cluster has too few nodes for it.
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
        Self {
            scheme,
            current: StorageMembership::new(scheme, epoch, members),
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
        collect_distinct(
            self.list_memberships().flat_map(|membership| membership.members.iter().copied()),
        )
    }

    /// Returns every node that has had the shards of `slot` since the last complete change, newest first.
    pub fn list_slot_holders(&self, slot: u8) -> Vec<NodeId> {
        collect_distinct(
            self.list_memberships().flat_map(|membership| membership.list_slot_members(slot)),
        )
    }

    /// Returns what `node` stores in each of its listed epochs: a slot, or `None` for copies.
    pub fn list_assigned_parts(&self, node: NodeId) -> impl Iterator<Item = Option<u8>> {
        self.list_memberships().filter_map(move |membership| {
            Some(membership.get_scheme().get_part(membership.find_index(node)?))
        })
    }

    /// Returns the latest slot of `node`, if it is a holder.
    pub fn find_slot(&self, node: NodeId) -> Option<usize> {
        self.list_memberships().find_map(|membership| {
            Some(membership.find_index(node)? % membership.get_scheme().slot_count())
        })
    }
}

fn collect_distinct(nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut distinct = Vec::new();
    for node in nodes {
        if !distinct.contains(&node) {
            distinct.push(node);
        }
    }
    distinct
}
