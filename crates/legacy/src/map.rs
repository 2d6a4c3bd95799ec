//! The cluster map and the settings, each of which has two layouts.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::common::*;
use crate::layout::{Layout, deserialize_layout};

/// Precedes the layout of formats 2 and 3. It is neither a map version nor a duration of format 1.
const MARKER: (u64, u64) = (u64::MAX, u64::MAX);

#[derive(Serialize)]
pub struct ClusterMap(pub MapFields);

#[derive(Serialize)]
pub struct ClusterSettings(SettingsFields);

#[derive(Serialize, Deserialize)]
pub struct MapFields {
    version: u64,
    formation_id: u64,
    format_version: u32,
    settings: ClusterSettings,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    raft_groups: BTreeMap<GroupId, Vec<NodeId>>,
    storage_groups: BTreeMap<StorageGroupId, StorageGroup>,
    split_groups: BTreeMap<StorageGroupId, [StorageGroupId; 2]>,
    revoked_tokens: Vec<u64>,
    journal: MapJournal,
}

#[derive(Serialize, Deserialize)]
pub struct SettingsFields {
    retention: RetentionPolicy,
    lease_timeout: Duration,
    replacement_timeout: Duration,
    redundancy: Redundancy,
    max_index_bytes: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Redundancy {
    Auto,
    Replicated,
}

#[derive(Serialize, Deserialize)]
pub struct NodeInfo {
    name: String,
    address: String,
    roles: NodeRoles,
    failure_domain: String,
    is_up: bool,
    pub state: NodeState,
}

#[derive(Serialize, Deserialize)]
pub struct NodeRoles {
    storage: bool,
    log: bool,
}

#[derive(Deserialize)]
enum StoredNodeState {
    Active,
    Draining,
    Lost,
}

/// The root group's `Membership` has the details that a stored map lacks.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase", from = "StoredNodeState")]
pub enum NodeState {
    Active,
    Draining { cause: DrainCause, then_remove: bool },
    Lost,
    Removed,
}

#[derive(Serialize)]
pub enum DrainCause {
    Operator,
    FailedDisks,
}

impl From<StoredNodeState> for NodeState {
    fn from(state: StoredNodeState) -> Self {
        match state {
            StoredNodeState::Active => Self::Active,
            StoredNodeState::Draining => {
                Self::Draining { cause: DrainCause::Operator, then_remove: false }
            }
            StoredNodeState::Lost => Self::Lost,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StorageGroup {
    scheme: RedundancyScheme,
    current: StorageMembership,
    previous: Vec<StorageMembership>,
    subsets: Vec<StorageGroupId>,
    split_depth: u8,
    pressure: SpacePressure,
}

#[derive(Serialize, Deserialize)]
pub struct RedundancyScheme {
    data_count: u8,
    parity_count: u8,
}

#[derive(Serialize, Deserialize)]
pub struct StorageMembership {
    epoch: Epoch,
    members: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub enum SpacePressure {
    Normal,
    High,
    Full,
}

#[derive(Serialize, Deserialize)]
pub struct MapJournal {
    base_version: u64,
    changes: Vec<(u64, MapKey)>,
}

#[derive(Serialize, Deserialize)]
pub enum MapKey {
    Node(NodeId),
    StorageGroup(StorageGroupId),
}

impl<'de> Deserialize<'de> for ClusterSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match deserialize_layout(deserializer, MARKER)? {
            Layout::Marked(fields) => fields,
            Layout::Unmarked(window, (history_bytes, lease_timeout, replacement_timeout)) => {
                let window = Duration::from_secs(window.0)
                    .checked_add(Duration::from_nanos(window.1))
                    .ok_or_else(|| D::Error::custom("the retention window overflows"))?;
                SettingsFields {
                    retention: RetentionPolicy { window, history_bytes },
                    lease_timeout,
                    replacement_timeout,
                    redundancy: Redundancy::Auto,
                    max_index_bytes: 16 << 30,
                }
            }
        }))
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match deserialize_layout(deserializer, MARKER)? {
            Layout::Marked(fields) => fields,
            Layout::Unmarked(prefix, map) => FirstMap::into_fields(map, prefix),
        }))
    }
}

type FirstMembership = (Epoch, [NodeId; 3]);

/// The fields after `version` and `formation_id` in format 1.
#[derive(Deserialize)]
struct FirstMap {
    settings: ClusterSettings,
    nodes: BTreeMap<NodeId, NodeInfo>,
    raft_groups: BTreeMap<GroupId, Vec<NodeId>>,
    storage_groups: BTreeMap<StorageGroupId, (FirstMembership, Vec<FirstMembership>)>,
    revoked_tokens: Vec<u64>,
    journal: MapJournal,
}

impl FirstMap {
    fn into_fields(self, (version, formation_id): (u64, u64)) -> MapFields {
        let convert_membership = |(epoch, members): FirstMembership| StorageMembership {
            epoch,
            members: members.into(),
        };
        let convert_group = |(current, previous): (_, Vec<_>)| StorageGroup {
            scheme: RedundancyScheme { data_count: 1, parity_count: 2 },
            current: convert_membership(current),
            previous: previous.into_iter().map(convert_membership).collect(),
            subsets: Vec::new(),
            split_depth: 0,
            pressure: SpacePressure::Normal,
        };
        let groups = self.storage_groups.into_iter().map(|(id, group)| (id, convert_group(group)));
        MapFields {
            version,
            formation_id,
            format_version: 1,
            settings: self.settings,
            nodes: self.nodes,
            raft_groups: self.raft_groups,
            storage_groups: groups.collect(),
            split_groups: BTreeMap::new(),
            revoked_tokens: self.revoked_tokens,
            journal: self.journal,
        }
    }
}
