//! The membership requests that only nodes exchange.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::cluster::{ClusterMap, Endpoint, MapUpdate, NodeInfo, NodeState};
use crate::{GroupId, NodeId, define_methods};
use serde::{Deserialize, Serialize};

use crate::usage::NodeUsage;

define_methods! {
    150, Node: GetFormationState => FormationState;
    151, Node: Heartbeat => NodeState;
    152, Node: WaitForMapUpdate => Option<MapUpdate>;
    153, Node: GetGroupAssignment => GroupAssignment;
    154, Node: WaitForReplicas => ();
    155, Node: FinishVoterChange => ();
    156, Node: AnnounceMember => ();
    164, Node: ExchangeAddresses => Vec<Endpoint>;
    165, Node: ReportUsage => ();
    166, Node: ReportLogLoad => ();
    167, Node: ReachesSuitableLeader => bool;
}

/// Asks whether a voter of `group` that should lead it answers the recipient, or is the recipient.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReachesSuitableLeader {
    pub group: GroupId,
}

/// The leader of each log group sends it to the root leader every few seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportLogLoad {
    pub group: GroupId,
    /// The number of versions ever created.
    pub commit_count: u64,
    /// The charged size of the index, divided by its limit.
    pub index_share: f64,
}

/// Each storage node sends it to the root leader about once a second while its usage changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUsage {
    pub node: NodeId,
    pub usage: NodeUsage,
}

/// The state from which the root group starts. It is the same on all nodes and never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundingRecord {
    /// Version 1, whose Raft groups list their first voters.
    pub map: Arc<ClusterMap>,
    pub unix_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFormationState {
    /// Whether the sender will form the cluster if no seed has a founding record.
    pub is_from_coordinator: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FormationState {
    Unformed {
        node: NodeId,
        info: NodeInfo,
        /// Whether the operator has asked this node to form the cluster.
        is_new_cluster: bool,
    },
    Formed(FoundingRecord),
}

/// The root leader sends it to the addresses of the nodes that are down. A node with an empty disk
/// thus finds the cluster even if all of its other seeds have left. The recipient fetches the map
/// of `member`, and fails if that shows that a copy of its data directory has taken its identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceMember {
    pub member: Endpoint,
}

/// Tells the recipient the address of a node that finds no root leader, and returns the addresses
/// that the recipient knows for all hosts of the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeAddresses {
    pub sender: Endpoint,
    /// The addresses that the sender's may replace.
    pub own_addresses: BTreeSet<Arc<str>>,
    /// The recipient fetches the sender's map if it is newer, so that `node recover` finds it.
    pub map_version: u64,
}

/// Tells the root leader that a node is up, and adds or updates its entry in the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    /// The node's configuration and health. `is_up` is false if it is shutting down, and `state`
    /// is ignored.
    pub info: NodeInfo,
    /// The highest format version that the node supports.
    pub format_version: u32,
}

/// Returns an update as soon as the recipient has one, or `None` after `poll_timeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForMapUpdate {
    pub known_version: u64,
    pub poll_timeout: std::time::Duration,
}

/// A linearizable read from the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGroupAssignment {
    pub group: GroupId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupAssignment {
    /// Includes every node that is a voter, or that a change may make one.
    pub hosts: Vec<NodeId>,
    /// If no change is pending, it has version 0 and its voters are the hosts.
    pub change: VoterChange,
    /// Whether the group is the `forming_group` of the map.
    pub is_forming: bool,
    /// Whether the group has left the map for good, or will never be in it.
    pub is_abandoned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterChange {
    /// The map version that began the change, which identifies it.
    pub map_version: u64,
    pub voters: Vec<NodeId>,
}

/// Succeeds once the recipient has opened the replicas that `map_version`, or a later version,
/// assigns to it, and will remove none because of an earlier version. If its disk is full, it then
/// fails with `NoSpace`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForReplicas {
    pub map_version: u64,
}

/// Tells the root that the committed membership of `group` is that of its [`VoterChange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishVoterChange {
    pub group: GroupId,
    pub map_version: u64,
}
