//! The state of Raft replicas, as shown to operators and to callers that look for a leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId, define_methods};

define_methods! {
    710, Reader: GetReplicaStatus => Vec<ReplicaStatus>;
    711, Reader: VerifyRaftFiles => Vec<String>;
    712, Reader: CompareReplicas => Vec<ReplicaStatus>;
    719, Reader: WaitForLeader => Option<NodeId>;
}

pub const LEADER_WATCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the leader that a member knows, once that is news or after [`LEADER_WATCH_TIMEOUT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitForLeader {
    pub group: GroupId,
    pub known: KnownLeader,
}

/// What members have told a caller about the leader, without that leading to an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KnownLeader {
    Unknown,
    Absent,
    Node(NodeId),
}

impl KnownLeader {
    pub fn is_news(self, leader: Option<NodeId>) -> bool {
        self == Self::Unknown || leader.is_some_and(|leader| self != Self::Node(leader))
    }
}

/// Reads the identity of the recipient and, with the log role, its write-ahead log and snapshots.
/// Returns the paths of the damaged files, which the recipient then replaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyRaftFiles {}

/// Has the replicas of each group that the recipient leads compare their current states, and then
/// answers like [`GetReplicaStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareReplicas {}

/// Returns the status of each replica on the recipient, which must have the log role.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReplicaStatus {}

/// One node's view of a Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub term: u64,
    pub leader: Option<NodeId>,
    /// In ascending order. During a membership change, it holds both the old and the new voters.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub last_index: u64,
    pub committed_index: u64,
    pub applied_index: u64,
    pub snapshot_index: u64,
    /// Whether the replica leads, or has applied what the leader had committed a moment ago. Its
    /// reachable peers must also know its disk generation, which a bare majority needs to resume.
    pub is_caught_up: bool,
    /// Whether every other voter knows its disk generation, including those that it cannot reach.
    pub is_witnessed_by_all: bool,
    /// A restarted replica takes no part in its group until these nodes answer or are lost (I9).
    pub awaited_nodes: Vec<NodeId>,
    /// Whether the replica has restarted, and is not yet known to be up to date.
    pub is_recovering: bool,
    /// The peers whose history or state differs. The replica treats them as stopped.
    pub conflicting_nodes: Vec<NodeId>,
    /// Whether the replica refuses requests, because it has differed from a peer and no majority of
    /// the voters has confirmed its state since.
    pub is_diverged: bool,
}
