//! The versioned cluster map: nodes, groups and cluster-wide settings.

mod epoch;
mod log_groups;
mod node_state;
mod packing;
mod quorum;
mod sites;
mod splits;
mod storage_group;
mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::epoch::{ClusterEpoch, CounterSkip};
pub use self::log_groups::{
    FULL_INDEX_SHARE, LogPressure, MAX_LOG_GROUP_COUNT, MAX_VOTER_COUNT, MIN_VOTER_COUNT,
    compute_majority,
};
pub use self::node_state::{DrainCause, NodeHealth, NodeState};
pub use self::quorum::{MemberSet, QuorumRule};
pub use self::storage_group::{
    Mirroring, RedundancyScheme, SpacePressure, StorageGroup, StorageMembership,
};
pub use self::update::{MapJournal, MapUpdate};
use crate::{GroupId, MIN_FORMAT_VERSION, NodeId, StorageGroupId};

/// The number of members of a replicated storage group.
pub const REPLICA_COUNT: usize = 3;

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
    /// A version is retained for up to 24 hours while fewer bytes than this have been written since.
    pub history_bytes: u64,
}

impl Default for RetentionPolicy {
    fn default() -> Self {
        Self { window: Duration::from_secs(60), history_bytes: 256 << 20 }
    }
}

/// Which storage groups receive new pieces. Stored pieces keep their scheme.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Redundancy {
    /// Large pieces are erasure-coded if each slot can have a failure domain of its own.
    #[default]
    Auto,
    Replicated,
}

impl fmt::Display for Redundancy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterSettings {
    pub retention: RetentionPolicy,
    pub lease_timeout: Duration,
    /// A node that is down for this long is replaced in its groups, if another node is eligible.
    pub replacement_timeout: Duration,
    pub redundancy: Redundancy,
    /// The limit for the index memory of each log group.
    pub max_index_bytes: u64,
    /// Data that has had no write for this long is sealed. An index near its limit shortens it.
    pub seal_after: Duration,
    /// The number of voters that each Raft group should have: [`MIN_VOTER_COUNT`] or [`MAX_VOTER_COUNT`].
    pub log_replica_count: usize,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            retention: RetentionPolicy::default(),
            lease_timeout: Duration::from_secs(60),
            replacement_timeout: Duration::from_secs(120),
            redundancy: Redundancy::Auto,
            max_index_bytes: 16 << 30,
            seal_after: Duration::from_mins(30),
            log_replica_count: MIN_VOTER_COUNT,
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
    /// Unique only within `site`.
    pub failure_domain: String,
    /// A computer hall or data center, whose failure domains may all fail together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// Whether the root group has heard from the node recently. It is only a routing hint.
    pub is_up: bool,
    pub state: NodeState,
    /// What the node has last reported. It is the default while the node is down.
    #[serde(default)]
    pub health: NodeHealth,
}

impl NodeInfo {
    /// Returns the site and the name that together identify the node's failure domain.
    pub fn get_domain(&self) -> (Option<&str>, &str) {
        (self.site.as_deref(), &self.failure_domain)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change. Version 0 is the empty map of a node that has not joined yet.
    pub version: u64,
    /// Random. It tells apart clusters that were formed from the same configuration files.
    pub formation_id: u64,
    #[serde(default)]
    pub epoch: ClusterEpoch,
    /// The highest format version that may be used. Every member supports it, and nodes that do not
    /// are refused. It never decreases.
    pub format_version: u32,
    pub settings: ClusterSettings,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    /// The nodes that host a replica of each Raft group, including [`GroupId::ROOT`]. The first
    /// is the preferred leader. The further hosts of a pending change follow the voters.
    pub raft_groups: BTreeMap<GroupId, Vec<NodeId>>,
    /// The number of voters before any pending change. Omits [`MIN_VOTER_COUNT`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub voter_counts: BTreeMap<GroupId, usize>,
    /// The groups with a pending change to fewer voters, which may need no further host.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub shrinking_groups: BTreeSet<GroupId>,
    /// A log group in `raft_groups` whose hosts are founding it. It has no files, and the root group
    /// removes it if that fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forming_group: Option<GroupId>,
    /// Omits [`LogPressure::Normal`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub log_pressures: BTreeMap<GroupId, LogPressure>,
    pub storage_groups: BTreeMap<StorageGroupId, StorageGroup>,
    /// The two groups that have replaced each split group. Commit records may still name it.
    pub split_groups: BTreeMap<StorageGroupId, [StorageGroupId; 2]>,
    /// The site without which mirrored groups acknowledge uploads, because it has stopped answering.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excluded_site: Option<String>,
    /// Whether clients upload only to groups that span sites. It is set once a replicated group does,
    /// and cleared only when the storage nodes are no longer in several sites.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_site_redundancy: bool,
    /// The IDs of the tokens that every node must refuse.
    pub revoked_tokens: BTreeSet<u64>,
    pub journal: MapJournal,
}

impl Default for ClusterMap {
    fn default() -> Self {
        Self {
            version: 0,
            formation_id: 0,
            epoch: ClusterEpoch::default(),
            format_version: MIN_FORMAT_VERSION,
            settings: ClusterSettings::default(),
            nodes: BTreeMap::new(),
            raft_groups: BTreeMap::new(),
            voter_counts: BTreeMap::new(),
            shrinking_groups: BTreeSet::new(),
            forming_group: None,
            log_pressures: BTreeMap::new(),
            storage_groups: BTreeMap::new(),
            split_groups: BTreeMap::new(),
            excluded_site: None,
            requires_site_redundancy: false,
            revoked_tokens: BTreeSet::new(),
            journal: MapJournal::default(),
        }
    }
}

impl ClusterMap {
    /// Returns whether the cluster has enabled `format_version`. The empty map enables none.
    pub fn has_format_version(&self, format_version: u32) -> bool {
        self.version > 0 && self.format_version >= format_version
    }

    /// Returns whether `group` is fit for uploads, regardless of sites. A coded group needs the setting
    /// [`Redundancy::Auto`], and no two of its members may share a failure domain.
    pub fn accepts_new_pieces(&self, group: &StorageGroup) -> bool {
        let mut domains = BTreeSet::new();
        let mut members = group.current.members.iter().filter_map(|member| self.nodes.get(member));
        !group.scheme.is_coded()
            || (self.settings.redundancy == Redundancy::Auto
                && members.all(|member| domains.insert(member.get_domain())))
    }

    pub fn get_endpoint(&self, node: NodeId) -> Option<Endpoint> {
        let address = self.nodes.get(&node)?.address.clone();
        Some(Endpoint { node: Some(node), address })
    }

    /// Returns whether `node` is a member that the root group has heard from recently.
    pub fn is_node_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|info| info.is_up)
    }

    /// Returns whether `node` will never answer again.
    pub fn is_node_lost(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|info| info.state.is_lost())
    }

    /// Returns the number of Raft groups and storage groups for which `node` may hold data.
    pub fn count_groups(&self, node: NodeId) -> usize {
        let holders = self.storage_groups.values().map(StorageGroup::list_holders);
        self.raft_groups.values().filter(|hosts| hosts.contains(&node)).count()
            + holders.filter(|holders| holders.contains(&node)).count()
    }

    /// Returns the nodes that are not lost.
    pub fn list_member_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().filter(|(_, info)| !info.state.is_lost()).map(|(&node, _)| node)
    }

    /// Returns whether all voters of `group` are lost.
    pub fn is_group_lost(&self, group: GroupId) -> bool {
        self.list_voters(group).iter().all(|&voter| self.is_node_lost(voter))
    }
}
