//! The membership requests that only nodes exchange.

use std::collections::BTreeSet;
use std::sync::Arc;

use piecelog_proto::cluster::{ClusterMap, Endpoint, MapUpdate, NodeInfo};
use piecelog_proto::log::RenewLease;
use piecelog_proto::namespace::{Entry, LookupPath};
use piecelog_proto::{GroupId, NodeId, define_methods};
use serde::{Deserialize, Serialize};

use crate::disk_faults::{DiskFault, DiskFaults};
use crate::storage::NodeUsage;

define_methods! {
    150, Node: GetFormationState => FormationState;
    151, Node: Heartbeat => Standing;
    152, Node: WaitForMapUpdate => Option<MapUpdate>;
    153, Node: GetGroupAssignment => GroupAssignment;
    154, Node: WaitForReplicas => ();
    155, Node: FinishVoterChange => ();
    156, Node: AnnounceMember => ();
    157, Node: GetFeatureLevel => u32;
    158, Node: GetRootFeatureLevel => u32;
    164, Node: ExchangeAddresses => Vec<Endpoint>;
    165, Node: ReportUsage => ();
    168, Node: ReportDiskFault => ();
    179, Node: ListDiskFaults => DiskFaults;
    186, Node: ForwardedLookup => Entry;
    187, Node: ForwardedRenewal => ();
}

/// Makes a host of the root group send `request` to the leader of `group`. Needs format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forwarded<R> {
    pub(crate) group: GroupId,
    pub(crate) request: R,
}

pub(crate) type ForwardedLookup = Forwarded<LookupPath>;
pub(crate) type ForwardedRenewal = Forwarded<RenewLease>;

/// A node with a `fault` notifies each host of the root group once a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReportDiskFault {
    pub(crate) node: NodeId,
    pub(crate) fault: DiskFault,
}

/// Returns the faults that were reported to the recipient within the last seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ListDiskFaults;

/// Each storage node sends it to the root leader about once a second, from format version 2.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReportUsage {
    pub(crate) node: NodeId,
    pub(crate) usage: NodeUsage,
}

/// The state from which the root group starts. It is the same on all nodes and never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FoundingRecord {
    /// Version 1, whose Raft groups list their first voters.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) unix_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetFormationState {
    /// Whether the sender will form the cluster if no seed has a founding record.
    pub(crate) is_from_coordinator: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FormationState {
    Unformed { node: NodeId, info: NodeInfo },
    Formed(FoundingRecord),
}

/// The root leader sends it to the addresses of the nodes that are down. A node with an empty disk
/// thus finds the cluster even if all of its other seeds have left. The recipient fetches the map
/// of `member`, and fails if that shows that a copy of its data directory has taken its identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AnnounceMember {
    pub(crate) member: Endpoint,
}

/// Tells the recipient the address of a node that finds no root leader, and returns the addresses
/// that the recipient knows for all hosts of the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExchangeAddresses {
    pub(crate) sender: Endpoint,
    /// The addresses that the sender's may replace.
    pub(crate) own_addresses: BTreeSet<Arc<str>>,
    /// The recipient fetches the sender's map if it is newer, so that `node recover` finds it.
    pub(crate) map_version: u64,
}

/// Tells the root leader that a node is up, and adds or updates its entry in the map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub(crate) node: NodeId,
    /// The node's configuration. `is_up` is false if it is shutting down, and `state` is ignored.
    pub(crate) info: NodeInfo,
}

/// The relation of an identity to the cluster. Any value but `Member` is permanent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Member,
    Lost,
    Removed,
}

/// Returns an update as soon as the recipient has one, or `None` after a heartbeat interval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WaitForMapUpdate {
    pub(crate) known_version: u64,
}

/// A linearizable read from the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetGroupAssignment {
    pub(crate) group: GroupId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupAssignment {
    /// Includes every node that is a voter, or that a change may make one.
    pub(crate) hosts: Vec<NodeId>,
    /// If no change is pending, it has version 0 and its voters are the hosts.
    pub(crate) change: VoterChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoterChange {
    /// The map version that began the change, which identifies it.
    pub(crate) map_version: u64,
    pub(crate) voters: Vec<NodeId>,
}

/// Succeeds once the recipient has opened the replicas that `map_version`, or a later version,
/// assigns to it, and will remove none because of an earlier version. If its disk is full, it then
/// fails with `NoSpace`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WaitForReplicas {
    pub(crate) map_version: u64,
}

/// Tells the root that the committed membership of `group` is that of its [`VoterChange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FinishVoterChange {
    pub(crate) group: GroupId,
    pub(crate) map_version: u64,
}

/// Asks for the highest feature level of log groups that the recipient supports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetFeatureLevel;

/// Like [`GetFeatureLevel`], for the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetRootFeatureLevel;
