//! Requests about the cluster map, its nodes and its tokens.
//!
//! All are idempotent, and go to the leader of the root group unless they mention their recipient.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::access::TokenScope;
use crate::cluster::{ClusterSettings, MapUpdate, Redundancy};
use crate::{GroupId, NodeId, Role, define_methods};

define_methods! {
    100, Reader: GetMapUpdate => Option<MapUpdate>;
    110, Admin: ChangeNode => ();
    111, Admin: SetClusterSettings => ();
    112, Admin: RecoverGroups => RecoveredGroups;
    115, Admin: ApplyAdminChange => Result<(), AdminRevision>;
    120, Admin: CreateToken => String;
    121, Admin: ListTokens => Vec<TokenInfo>;
    122, Admin: RevokeToken => ();
}

/// Returns the changes from `known_version` to the recipient's map, if that is newer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMapUpdate {
    pub known_version: u64,
}

/// Records an operator's decision about a node. The cluster map shows the progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNode {
    pub node: NodeId,
    pub change: NodeChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeChange {
    /// Moves all groups to other nodes. It is complete when `ClusterMap::count_groups` is 0.
    /// It fails if fewer than three active nodes would remain for one of the node's roles.
    Drain,
    /// Cancels `Drain` or an incomplete `Remove`.
    Activate,
    /// Drains the node and then drops it from the map, whereupon its process exits.
    Remove,
    /// States that a node that is down will never return with its data.
    DeclareLost,
    /// Like `Drain`, but the node is active again once it has new disks.
    DrainFailedDisks,
    /// Cancels `DrainFailedDisks`, but not an operator's drain.
    ActivateRecoveredDisks,
}

/// Makes the recipient, a log node, the only voter of each Raft group whose other voters are all
/// lost. Commits that the recipient lacks are discarded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverGroups {
    /// In addition to the nodes that the cluster map shows as lost. None of them may answer.
    pub lost_nodes: Vec<NodeId>,
    /// Selects the root group instead of the log groups. Its recovery ends the sender's token.
    pub is_root: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveredGroups {
    pub groups: Vec<GroupId>,
    /// The only valid token, if this request has recovered the root group.
    pub admin_token: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetClusterSettings {
    pub settings: ClusterSettings,
}

/// Applies `change` if the root leader has `revision`, and otherwise returns the leader's revision.
/// An attempt that is delayed in the network can therefore not undo a later change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplyAdminChange {
    pub revision: AdminRevision,
    pub change: AdminChange,
}

/// Changes with each [`AdminChange`] and each root leader. No leader has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminRevision {
    pub term: u64,
    pub change_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminChange {
    Node(ChangeNode),
    Settings(SetClusterSettings),
    Revocation(RevokeToken),
}

/// Enables `format_version`, unless the cluster has it. Only entries before format 4 contain it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpgradeFormat {
    pub format_version: u32,
    /// The first value of the setting.
    pub redundancy: Redundancy,
    /// The nodes that support `format_version`. They must include every node that is not lost.
    pub verified_nodes: BTreeSet<NodeId>,
}

/// Registers a token and returns its secret text, which every node accepts at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateToken {
    /// Random, and the same in every attempt.
    pub id: u64,
    /// Must differ from the name of every token that is neither revoked nor expired.
    pub name: String,
    pub role: Role,
    /// `None` creates a token that never expires.
    pub lifetime: Option<Duration>,
    pub scope: Option<TokenScope>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokens {}

/// Makes every node refuse the tokens called `name`, also on open connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: u64,
    pub name: String,
    pub role: Role,
    pub created_unix_ms: u64,
    pub expires_unix_ms: Option<u64>,
    pub is_revoked: bool,
    pub scope: Option<TokenScope>,
}
