//! The lifecycle and the health of a node, as the cluster map records them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::disks::LogDiskFault;

/// The lifecycle of a node's identity. `Lost` and `Removed` are permanent, and the map keeps such
/// an identity only until no group lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Active,
    /// The node is being replaced in all of its groups, and still serves them.
    Draining {
        cause: DrainCause,
        /// Whether the node leaves the cluster once it holds no data.
        then_remove: bool,
    },
    /// The identity's data is gone. Its machine may join again under a new identity.
    Lost,
    /// Like `Lost`, but an operator has removed the node, so its process exits.
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainCause {
    Operator,
    /// The node drains itself, and is active again once it has a working disk.
    FailedDisks,
}

impl NodeState {
    /// The state that `piecelog node drain` sets.
    pub const DRAINING: Self = Self::Draining { cause: DrainCause::Operator, then_remove: false };

    pub fn is_draining(self) -> bool {
        matches!(self, Self::Draining { .. })
    }

    pub fn is_draining_failed_disks(self) -> bool {
        matches!(self, Self::Draining { cause: DrainCause::FailedDisks, .. })
    }

    /// Returns whether the identity will never answer again, which includes a removed one.
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::Removed)
    }

    /// Returns the permanent state that follows this one when the identity leaves the cluster.
    pub fn get_final_state(self) -> Self {
        match self {
            Self::Draining { then_remove: true, .. } | Self::Removed => Self::Removed,
            _ => Self::Lost,
        }
    }
}

/// The word in status reports.
impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Active => "active",
            Self::Draining { .. } => "draining",
            Self::Lost | Self::Removed => "lost",
        })
    }
}

/// The faults with which a node keeps running. It reports them in each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeHealth {
    /// Every disk of the piece store has failed or hangs.
    pub has_failed_storage: bool,
    pub log_disk_fault: Option<LogDiskFault>,
}

impl NodeHealth {
    pub fn has_hung_log_disk(self) -> bool {
        self.log_disk_fault == Some(LogDiskFault::Hung)
    }
}
