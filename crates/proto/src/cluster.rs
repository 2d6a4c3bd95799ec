//! The versioned cluster map: nodes, groups and cluster-wide settings.

mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::update::{MapJournal, MapUpdate};
use crate::{Epoch, GroupId, NodeId, StorageGroupId};

/// The number of members of a storage group or a Raft group.
pub const REPLICA_COUNT: usize = 3;
/// The number of durable copies at which an upload succeeds.
pub const QUORUM_COUNT: usize = 2;

/// Where to connect, and which identity must answer there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// `None` accepts any node of the cluster, as for a seed address.
    pub node: Option<NodeId>,
    /// `host:port`.
    pub address: Arc<str>,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(formatter)
    }
}

/// How long a superseded version without a pin or tag stays readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// A version is retained for this long after it is superseded.
    pub window: Duration,
    /// It is retained for up to 24 hours while fewer bytes than this have been written since.
    pub history_bytes: u64,
}

impl Default for RetentionPolicy {
    fn default() -> Self {
        Self { window: Duration::from_secs(60), history_bytes: 256 << 20 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub retention: RetentionPolicy,
    pub lease_timeout: Duration,
    /// A node that is down for this long is replaced in its groups, if another node is eligible.
    pub replacement_timeout: Duration,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            retention: RetentionPolicy::default(),
            lease_timeout: Duration::from_secs(60),
            replacement_timeout: Duration::from_secs(120),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRoles {
    pub storage: bool,
    pub log: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The configured name. A node that returns with an empty disk keeps it under a new ID.
    pub name: String,
    pub address: Arc<str>,
    pub roles: NodeRoles,
    pub failure_domain: String,
    /// Whether the root group has heard from the node recently. It is only a routing hint.
    pub is_up: bool,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Active,
    /// The node is being replaced in all of its groups, and still serves them.
    Draining,
    /// The identity will never return: its disk was wiped, or an operator declared it lost.
    Lost,
}

/// The members of a storage group during one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageMembership {
    pub epoch: Epoch,
    pub members: [NodeId; REPLICA_COUNT],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageGroup {
    pub current: StorageMembership,
    /// While a change is incomplete, the epochs since the last complete one, oldest first.
    /// Their members may hold pieces that the current members lack.
    pub previous: Vec<StorageMembership>,
}

impl StorageGroup {
    /// Returns every node that may hold a piece of the group, current members first.
    pub fn list_holders(&self) -> Vec<NodeId> {
        let mut holders = self.current.members.to_vec();
        for node in self.previous.iter().rev().flat_map(|membership| membership.members) {
            if !holders.contains(&node) {
                holders.push(node);
            }
        }
        holders
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change. Version 0 is the empty map of a node that has not joined yet.
    pub version: u64,
    /// Random. It tells apart clusters that were formed from the same configuration files.
    pub formation_id: u64,
    pub settings: ClusterSettings,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that host a replica of each Raft group, including [`GroupId::ROOT`]. The first
    /// is the preferred leader.
    pub raft_groups: BTreeMap<GroupId, Vec<NodeId>>,
    pub storage_groups: BTreeMap<StorageGroupId, StorageGroup>,
    /// The IDs of the tokens that every node must refuse.
    pub revoked_tokens: BTreeSet<u64>,
    pub journal: MapJournal,
}

impl ClusterMap {
    pub fn get_endpoint(&self, node: NodeId) -> Option<Endpoint> {
        let address = self.nodes.get(&node)?.address.clone();
        Some(Endpoint { node: Some(node), address })
    }

    /// Returns whether `node` is a member that the root group has heard from recently.
    pub fn is_node_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|info| info.is_up)
    }

    /// Returns the number of Raft groups and storage groups for which `node` may hold data.
    pub fn count_groups(&self, node: NodeId) -> usize {
        let holders = self.storage_groups.values().map(StorageGroup::list_holders);
        self.raft_groups.values().filter(|hosts| hosts.contains(&node)).count()
            + holders.filter(|holders| holders.contains(&node)).count()
    }

    pub fn list_log_groups(&self) -> impl Iterator<Item = GroupId> + '_ {
        self.raft_groups.keys().copied().filter(|&group| group != GroupId::ROOT)
    }
}
