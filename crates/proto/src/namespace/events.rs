//! The feed of the recent changes of the namespace.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CacheId, EntryKey, EntryKind};
use crate::InodeId;

/// Returns the events of the revisions after `after_revision`. If there are none yet, the leader
/// waits for one for up to `poll_timeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchNamespace {
    pub after_revision: u64,
    pub poll_timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchResult {
    /// All events up to `revision`, in order. `revision` is the `after_revision` of the next request.
    Events { events: Vec<NamespaceEvent>, revision: u64 },
    /// The feed has discarded some of the requested events, or a recovery has lost them. The caller
    /// must read the namespace again, and can then continue from `revision`.
    FellBehind { revision: u64 },
}

/// A change of one inode. A change of an entry also changes the times of its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamespaceEvent {
    /// One command can have several events, which share its revision and take effect together.
    pub revision: u64,
    pub inode: InodeId,
    pub kind: EntryKind,
    pub change: InodeChange,
    /// See [`super::ChangeOptions::author`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<CacheId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InodeChange {
    Linked(EntryKey),
    Unlinked(EntryKey),
    Moved { source: EntryKey, target: EntryKey },
    AttributesSet,
}

impl InodeChange {
    pub fn list_entries(&self) -> Vec<&EntryKey> {
        match self {
            Self::Linked(entry) | Self::Unlinked(entry) => vec![entry],
            Self::Moved { source, target } => vec![source, target],
            Self::AttributesSet => Vec::new(),
        }
    }
}
