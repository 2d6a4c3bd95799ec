//! Requests to the root group about paths. Its leader answers unless a request allows stale state.

use serde::{Deserialize, Serialize};

use crate::path::StorePath;
use crate::{FileKey, define_methods};

define_methods! {
    200, Reader: LookupPath => Entry;
    201, Reader: ListDirectory => DirectoryPage;
    202, Writer: GetNamespaceRevision => u64;
    203, Writer: ChangeNamespace => Entry;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    File(FileKey),
    Directory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub kind: EntryKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupPath {
    pub path: StorePath,
    /// Lets any root replica answer if it has the path.
    pub allow_stale: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectory {
    pub path: StorePath,
    /// The last name of the previous page.
    pub start_after: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Names and entries, ordered by name.
    pub entries: Vec<(String, Entry)>,
    pub has_more: bool,
}

/// Returns the number of [`ChangeNamespace`] requests applied so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNamespaceRevision;

/// Applies `change` at most once, and returns the entry that it created, moved or removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNamespace {
    /// Random, and the same in every attempt. The root keeps the most recent results by this ID.
    pub request_id: u128,
    /// A revision read before the first attempt. If the root has discarded the result of any later
    /// revision and does not know `request_id`, it answers `ResultExpired`.
    pub known_revision: u64,
    pub change: NamespaceChange,
}

/// Missing parent directories of a new path are created.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamespaceChange {
    CreateFile {
        path: StorePath,
        exist_ok: bool,
    },
    CreateDirectory {
        path: StorePath,
        exist_ok: bool,
    },
    /// Moves a file or directory. An existing target gives `AlreadyExists` unless `replace` is set.
    Rename {
        source: StorePath,
        target: StorePath,
        replace: bool,
    },
    /// Removes a file or an empty directory.
    Remove {
        path: StorePath,
    },
}
