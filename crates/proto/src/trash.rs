//! The trash, which keeps removed files for a limited time.
//!
//! The root group records each file that loses its last entry. Only its log group knows whether it has
//! tags, so that group decides whether the file is deleted or *trashed*. A trashed file keeps its
//! versions and tags, but answers every request like a deleted one, unless a rename has replaced it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::namespace::{EntryKind, Location, Owner};
use crate::path::StorePath;
use crate::{FileId, FileKey, GroupId, InodeId, define_methods};

define_methods! {
    260, Reader: ListTrash => TrashPage;
    261, Reader: GetTrashPolicy => TrashPolicy;
    920, Node: TrashHistory => bool;
    921, Node: RestoreHistory => ();
    922, Node: DescribeHistories => Vec<Option<HistorySummary>>;
}

/// The most files in one request or response about the trash.
pub const MAX_TRASH_PAGE_LENGTH: usize = 256;
/// The most [`RemovedName`]s that one command discards.
pub const MAX_DISCARDED_NAME_COUNT: usize = 1024;

/// The policy of the nearest directory that has one applies to a file at its removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashPolicy {
    /// Zero deletes every file at once.
    pub retention: Duration,
    /// Whether the trash also keeps files without tags.
    pub all_files: bool,
}

impl Default for TrashPolicy {
    fn default() -> Self {
        Self { retention: Duration::from_hours(24), all_files: false }
    }
}

/// Returns the policy that applies in the directory `location`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTrashPolicy {
    pub location: Location,
}

/// Lists the files in the trash whose former path is `path` or lies below it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTrash {
    pub path: StorePath,
    /// The [`TrashPage::next_start`] of the previous page.
    pub start_after: Option<(String, FileKey)>,
    /// Whether the page has `names` instead of `entries`. It needs format version 5.
    #[serde(default)]
    pub lists_names: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrashPage {
    /// Ordered by path. A page before the last may be empty.
    pub entries: Vec<TrashEntry>,
    pub next_start: Option<(String, FileKey)>,
    /// Whether the page omits files because the token's user may not search or list a directory at or below the path.
    #[serde(default)]
    pub has_hidden_files: bool,
    /// Ordered by path.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<RemovedName>,
    /// With `names`, the UID of the token if it can create entries only for that user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user_id: Option<u32>,
}

/// The last removed entry of a path, among those that are no file or were one of several hard links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedName {
    pub path: String,
    /// The revision of the namespace at the removal.
    pub revision: u64,
    pub kind: EntryKind,
    pub link_target: Option<String>,
    /// The mode and the owner of the entry, and then of each directory on `path`, from the innermost.
    pub attributes: Vec<(u16, Option<Owner>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashEntry {
    pub removal: Removal,
    /// The path that the file had at its removal.
    pub path: String,
    pub removed_unix_ms: u64,
    /// The trash keeps the file for about this long.
    pub ttl: Duration,
    pub summary: HistorySummary,
}

/// Identifies one removal of a file, which may be restored and removed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub file: FileKey,
    /// The revision of the namespace at the removal.
    pub revision: u64,
}

/// Deletes the file, or trashes it if it has a tag or `keeps_untagged` is set. Returns whether it exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashHistory {
    pub file: FileKey,
    /// A revision of the namespace. The request has no effect unless it exceeds that of every earlier
    /// `TrashHistory` and [`RestoreHistory`] of the file, so a delayed copy is harmless.
    pub revision: u64,
    pub keeps_untagged: bool,
    /// Whether a rename has replaced the file, which then stays usable through its handles.
    /// Below feature level 5, it is never set.
    #[serde(default)]
    pub is_replaced: bool,
    /// Whether a hold keeps the file. The request then only returns whether the trash would keep it.
    /// Leases with `needs_linked_files` can no longer change the file, unless it is kept and replaced.
    /// Below feature level 5, it is never set.
    #[serde(default)]
    pub is_held: bool,
}

/// Reverses [`TrashHistory`], under the same rule for `revision`, which it also records as a rename.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestoreHistory {
    pub file: FileKey,
    pub revision: u64,
    /// The directory whose [quota](crate::quota) the file is charged to.
    pub account: Option<InodeId>,
}

/// Describes each of `files`, trashed or not. A deleted one gives `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeHistories {
    pub group: GroupId,
    pub files: Vec<FileId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistorySummary {
    /// The size of the latest version.
    pub size: u64,
    pub tag_count: u64,
}
