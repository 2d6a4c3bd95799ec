//! Requests to the root group about paths. Its leader answers unless a request allows stale state.

use serde::{Deserialize, Serialize};

use crate::log::{Consistency, LeaseHandle};
use crate::path::StorePath;
use crate::{ByteRange, FileId, FileKey, GroupId, Version, define_methods};

define_methods! {
    200, Reader: LookupPath => Entry;
    201, Reader: ListDirectory => DirectoryPage;
    202, Writer: GetNamespaceRevision => u64;
    203, Writer: ChangeNamespace => Entry;
    204, Reader: HoldFiles => ();
    205, Reader: FindPaths => Vec<Option<StorePath>>;
    206, Reader: LookupInode => Inode;
    207, Reader: LookupChild => Inode;
    208, Reader: ListDirectoryIf => DirectoryPage;
    209, Writer: ChangeNamespaceIf => Entry;
    212, Reader: LookupDetails => (Inode, InodeDetails);
    213, Reader: ListChildren => ChildrenPage;
    217, Reader: LookupStalePath => StaleEntry;
    218, Writer: ChangeUnderLeases => Entry;
    219, Admin: RepeatDeletions => Option<FileId>;
}

/// The most files in one [`HoldFiles`] request.
pub const MAX_HELD_FILES: usize = 65_536;
/// The most files in one [`FindPaths`] request.
pub const MAX_FIND_FILES: usize = 1024;
/// The most preconditions in one [`ChangeOptions`].
pub const MAX_PRECONDITIONS: usize = 4;
/// The most leases in one [`ChangeUnderLeases`] request: two for each log group.
pub const MAX_CHANGE_LEASES: usize = 2048;
/// The writer of a temporary file holds an `Fcntl` lock on this range, or the root group removes the file.
/// No `off_t` reaches it, so it conflicts with no lock of a mount.
pub const WRITER_LOCK_RANGE: ByteRange = ByteRange { start: (1 << 63) + 1, end: u64::MAX };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    File(FileKey),
    Directory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub kind: EntryKind,
    /// POSIX permission bits, which the store keeps but does not enforce.
    pub mode: u16,
    pub modified: ModificationTime,
}

impl Entry {
    /// Returns a new entry with mode 0644 for a file, or 0755 for a directory.
    pub fn new(kind: EntryKind, unix_ms: u64) -> Self {
        let mode = if kind == EntryKind::Directory { 0o755 } else { 0o644 };
        Self { kind, mode, modified: ModificationTime::from_unix_ms(unix_ms) }
    }
}

/// When an entry was created, when the names in a directory last changed, or the time that
/// [`NamespaceChange::SetAttributes`] set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModificationTime {
    pub unix_ns: i64,
    /// For a file, `unix_ns` holds only while this is the latest version. After a later commit,
    /// the time of that commit applies.
    pub version: Version,
}

impl ModificationTime {
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self { unix_ns: (unix_ms as i64).saturating_mul(1_000_000), version: Version(0) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupPath {
    pub path: StorePath,
    /// Lets any root replica answer if it has the path.
    pub allow_stale: bool,
}

/// Like a [`LookupPath`] with `allow_stale`. Needs format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupStalePath {
    pub path: StorePath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleEntry {
    pub entry: Entry,
    /// If set, only a query with this consistency selects a version that the file had at this path.
    pub required_consistency: Option<Consistency>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupInode {
    pub path: StorePath,
}

/// Looks `name` up in a directory, whatever its current path is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupChild {
    pub directory_id: u64,
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    /// Survives renames, and is never reused.
    pub id: u64,
    pub entry: Entry,
}

impl Inode {
    pub fn new_root(unix_ms: u64) -> Self {
        Self { id: 1, entry: Entry::new(EntryKind::Directory, unix_ms) }
    }

    pub fn is_directory(self) -> bool {
        self.entry.kind == EntryKind::Directory
    }
}

/// Numeric IDs, which the store keeps but does not enforce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub user_id: u32,
    pub group_id: u32,
}

/// The attributes that format version 3 adds to an [`Inode`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeDetails {
    pub owner: Option<Owner>,
    /// When the entry was last renamed or had attributes set. It is `None` for a directory whose
    /// names have changed since.
    pub changed_unix_ms: Option<u64>,
}

/// Like the request that it contains, with the details. Needs format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LookupDetails {
    Path(LookupInode),
    Child(LookupChild),
}

/// Lists a directory, whatever its current path is. Needs format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChildren {
    pub directory_id: u64,
    /// The last name of the previous page, or empty.
    pub start_after: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildrenPage {
    /// The ID of the directory's parent. The root is its own.
    pub parent_id: u64,
    /// Ordered by name.
    pub children: Vec<(String, Inode)>,
    pub has_more: bool,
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

/// Returns the path of each file that has one, for display. Any root replica answers, from a
/// state that may be stale, and the time grows with the size of the namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindPaths {
    pub files: Vec<FileId>,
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
    /// Creates `target`, in the log group of `source`, with the content of a pinned `version`.
    CloneFile {
        source: FileKey,
        version: Version,
        target: StorePath,
    },
    /// Sets the attributes that are not `None`.
    SetAttributes {
        path: StorePath,
        mode: Option<u16>,
        modified: Option<ModificationTime>,
    },
    /// Creates a file or directory that must not exist. Needs format version 3.
    CreateOwned {
        path: StorePath,
        is_directory: bool,
        owner: Owner,
    },
    /// Needs format version 3.
    SetOwner {
        path: StorePath,
        owner: Owner,
    },
    /// Treats the file of `entry` as replaced at `path`, which need not exist, so that it becomes a
    /// backup if it has tags. Fails with `NotFound` unless only a hold keeps that file. Needs format
    /// version 3.
    LinkBackup {
        path: StorePath,
        entry: Entry,
        owner: Option<Owner>,
    },
}

/// What `path` must name at the moment when the root group applies a change or answers a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precondition {
    pub path: StorePath,
    pub expected: ExpectedEntry,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExpectedEntry {
    /// The directory with this [`Inode::id`]. Another entry, or none, gives `Conflict`.
    Directory(u64),
    /// This file. Another entry, or none, gives `Conflict`, except that a file that has been
    /// removed gives `NotFound` until its history is deleted.
    File(FileKey),
    /// A directory gives `IsADirectory`, and no entry `NotFound`.
    AnyFile,
    /// A file gives `NotADirectory`, and no entry `NotFound`.
    AnyDirectory,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectoryIf {
    pub request: ListDirectory,
    pub precondition: Precondition,
}

/// Unless `options` is the default, it is refused until all hosts of the root group support it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNamespaceIf {
    pub request: ChangeNamespace,
    pub options: ChangeOptions,
}

/// Like `request`, but fails with `Fenced` if one of `leases` has ended before it arrives. Needs
/// format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeUnderLeases {
    pub request: ChangeNamespaceIf,
    pub leases: Vec<(GroupId, LeaseHandle)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeOptions {
    /// The first one that does not hold determines the error.
    pub preconditions: Vec<Precondition>,
    /// Replaces the default mode of the entry that the change creates, but not of its parents.
    pub creation_mode: Option<u16>,
}

/// Keeps `files` readable and writable through open handles after their paths are removed.
///
/// It replaces the holder's previous set, and expires unless it is repeated within
/// `ClusterSettings::lease_timeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldFiles {
    /// Random, and the same in all requests of one process.
    pub holder: u64,
    /// Increases whenever `files` changes, so that a delayed request has no effect.
    pub revision: u64,
    pub files: Vec<FileKey>,
}

/// Deletes again the histories of the removed files of `group` from the ID `start`, and returns the
/// `start` of the next request, if one is needed. It also lowers the indexes of rename barriers to
/// the length of the recovered log. Idempotent. Needs format version 3.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepeatDeletions {
    pub group: GroupId,
    pub start: FileId,
}
