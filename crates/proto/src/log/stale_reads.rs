//! Orders the state of a log replica against what a client has seen, and against the namespace.

use serde::{Deserialize, Serialize};

use super::Consistency;
use crate::{FileKey, GroupId, Version, define_methods};

define_methods! {
    318, Reader: GetRenameRevision => u64;
    399, Node: RecordRename => ();
}

/// The oldest state of a log replica that may answer a stale query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinimumState {
    /// The latest version of the file.
    pub version: Version,
    /// The revision of the group's tags, which each response of the group carries.
    pub tag_revision: u64,
    /// The highest revision of any [`RecordRename`].
    pub rename_revision: u64,
}

/// Logs that the namespace has reached `revision`. A file loses a path to a rename, or one of
/// several paths, only after its group has logged the revision that *announced* the change. Any other
/// removal of a file that stays writable is acknowledged only after the group has logged it.
///
/// A stale read takes a path from a root replica and a version from a log replica. If each has the
/// renames that the other has, the version is neither from before the file had the path nor from
/// after it lost it. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordRename {
    pub group: GroupId,
    pub revision: u64,
}

/// Returns the highest revision of any [`RecordRename`] in the group of `file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRenameRevision {
    pub file: FileKey,
    pub consistency: Consistency,
}
