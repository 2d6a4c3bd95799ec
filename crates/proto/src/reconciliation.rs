//! The *reconciliation* of a log group with the root group, which follows a recovery of either.
//!
//! The two groups each hold half of a file's name, its trash state, its quota account and the holds of
//! directory tags, and a recovery rolls one half back. The root group's half prevails. What the log
//! group cannot match is recorded as lost. Until then, that group serves no file and expires nothing.
//! It needs format version 5, and a cluster that reaches that version reconciles its earlier recoveries.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::directory_tags::TaggedContent;
use crate::{FileId, GroupId, InodeId, NodeId, Version, define_methods};

define_methods! {
    219, Admin: RepeatDeletions => Option<FileId>;
    930, Node: BeginReconciliation => bool;
    931, Node: ContinueReconciliation => Vec<FileId>;
    932, Node: ReconcileGroup => bool;
}

/// The most files in one [`ReconciliationStep`].
pub const MAX_STEP_FILE_COUNT: usize = 256;
/// Replaces a version that a directory tag has lost. No file has it, and JSON readers represent it.
pub const LOST_VERSION: Version = Version((1 << f64::MANTISSA_DIGITS) - 1);

/// The last step of `node recover` for the log group `group`. Returns the `start` of the next request,
/// if one is needed. Idempotent.
///
/// From format version 5 it waits for the reconciliation. Before, it repeats only the record of the
/// last rename, the ends of trees, and the deletions of the removed files from the ID `start`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepeatDeletions {
    pub group: GroupId,
    pub start: FileId,
}

/// Makes the root leader reconcile `group` if a recovery requires that. Returns false while
/// an attempt runs, and is refused while attempts fail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReconcileGroup {
    pub group: GroupId,
}

/// Ends any earlier attempt, and returns true. It has no effect, and returns false, if neither group
/// needs a reconciliation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginReconciliation {
    pub group: GroupId,
    /// Random.
    pub attempt_id: u64,
    pub is_root_recovered: bool,
    /// The hosts of `group` in the latest map.
    pub hosts: Vec<NodeId>,
}

/// Returns the files that `step` lists, or those of it that the group cannot match. Idempotent. Fails
/// with `Conflict` if the attempt has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinueReconciliation {
    pub group: GroupId,
    pub attempt_id: u64,
    pub step: ReconciliationStep,
}

/// In the order of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReconciliationStep {
    /// Lists the first [`MAX_STEP_FILE_COUNT`] files in the range that have had any content.
    ListFiles(RangeInclusive<FileId>),
    /// Makes `tree` hold these versions, even if it has ended.
    RestoreHolds {
        tree: Version,
        contents: Vec<(FileId, TaggedContent)>,
    },
    /// Gives the files the states that they have at `revision` of the namespace.
    RestoreFiles {
        revision: u64,
        states: Vec<(FileId, FileState)>,
    },
    /// Lets the root group delete files and end trees.
    PermitDeletions,
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileState {
    Linked {
        account: Option<InodeId>,
    },
    /// It has no path, but a mount keeps it open. Its account stays.
    Unlinked,
    Trashed,
}
