//! Requests to the root group about the namespace: a table of inodes, and the directory entries
//! that name them.
//!
//! The namespace has a *revision*, which increases with each command that changes an entry or an
//! inode. The leader answers with its latest revision, unless a request permits an older one.

mod caches;
mod changes;
mod details;
mod events;

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::caches::*;
pub use self::changes::*;
pub use self::details::*;
pub use self::events::*;
use crate::path::StorePath;
use crate::{ByteRange, FileId, FileKey, InodeId, Result, Version, define_methods};

define_methods! {
    200, Reader: Lookup => ResolvedInode;
    201, Reader: ListDirectory => DirectoryPage;
    202, Writer: GetResultCount => u64;
    204, Reader: HoldFiles => ();
    205, Reader: FindPaths => Vec<Option<StorePath>>;
    206, Reader: WatchNamespace => WatchResult;
    229, Admin: ReleaseHolds => u64;
    207, Reader: GetInodeDetails => (Inode, InodeDetails);
}

/// The most files in one [`HoldFiles`] request.
pub const MAX_HELD_FILES: usize = 65_536;
/// The most files in one [`FindPaths`] request.
pub const MAX_FIND_FILES: usize = 1024;
/// The writer of a temporary file holds an `Fcntl` lock on this range, or the root group removes the file.
/// No `off_t` reaches it, so it conflicts with no lock of a mount.
pub const WRITER_LOCK_RANGE: ByteRange = ByteRange { start: (1 << 63) + 1, end: u64::MAX };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    File(FileKey),
    Directory,
    /// [`InodeDetails::link_target`] has `target_length` bytes.
    SymbolicLink {
        target_length: u16,
    },
    Special(SpecialKind),
}

/// An inode without content. The kernel of each machine implements it by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpecialKind {
    Fifo,
    Socket,
    /// With its device number.
    CharacterDevice(u32),
    BlockDevice(u32),
}

impl EntryKind {
    /// Returns the name by which the CLI, the gateway and the bindings report the kind.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::File(_) => "file",
            Self::Directory => "directory",
            Self::SymbolicLink { .. } => "link",
            Self::Special(_) => "special",
        }
    }
}

/// The attributes of any kind of entry. The log group of a file has its size and its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub id: InodeId,
    pub kind: EntryKind,
    /// POSIX permission bits. Servers enforce them only for a token with a UID.
    pub mode: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
    pub modified: ModificationTime,
    /// When the inode was last renamed or had attributes set. It is `None` for a directory whose
    /// entries have changed since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed_unix_ms: Option<u64>,
    /// The number of directory entries that name the inode. It is 0 for a removed file that is open.
    pub link_count: u32,
    /// The number of the directories in this directory.
    #[serde(default, skip_serializing_if = "is_default")]
    pub subdirectory_count: u32,
    /// The access time that [`AttributeChanges`] has set. No read changes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accessed_unix_ns: Option<i64>,
    /// Whether [`InodeDetails::extended_attributes`] has an entry.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_extended_attributes: bool,
    /// The revision at which these attributes, or the entries of this directory, last changed.
    pub revision: u64,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Inode {
    /// Returns an inode without links, with mode 0644 for a file or 0755 for a directory.
    pub fn new(id: InodeId, kind: EntryKind, unix_ms: u64) -> Self {
        Self {
            id,
            kind,
            mode: if kind == EntryKind::Directory { 0o755 } else { 0o644 },
            owner: None,
            modified: ModificationTime::from_unix_ms(unix_ms),
            changed_unix_ms: None,
            link_count: 0,
            subdirectory_count: 0,
            accessed_unix_ns: None,
            has_extended_attributes: false,
            revision: 0,
        }
    }

    pub fn new_root(unix_ms: u64) -> Self {
        Self { link_count: 1, ..Self::new(InodeId::ROOT, EntryKind::Directory, unix_ms) }
    }

    pub fn is_directory(&self) -> bool {
        self.kind == EntryKind::Directory
    }

    pub fn is_symbolic_link(&self) -> bool {
        matches!(self.kind, EntryKind::SymbolicLink { .. })
    }

    pub fn get_file(&self) -> Option<FileKey> {
        match self.kind {
            EntryKind::File(file) => Some(file),
            _ => None,
        }
    }
}

/// When an inode was created, when the entries of a directory last changed, or the time that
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

/// Numeric IDs. For a token with a UID, an inode without an owner belongs to UID 0 and GID 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub user_id: u32,
    pub group_id: u32,
}

/// Identifies a directory entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryKey {
    pub directory: InodeId,
    pub name: Arc<str>,
}

impl EntryKey {
    pub fn new(directory: InodeId, name: &str) -> Self {
        Self { directory, name: name.into() }
    }
}

/// A path that starts at the inode `base`, whatever the current path of that inode is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub base: InodeId,
    /// `/` names `base` itself.
    pub path: StorePath,
    #[serde(default, skip_serializing_if = "is_default")]
    pub links: LinkPolicy,
}

/// Which symbolic links in a path are followed. Only a relative link that stays in the store can be.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum LinkPolicy {
    /// All of them, except that a change of an entry applies to a last link itself.
    #[default]
    Follow,
    /// All but the last name.
    FollowParents,
    /// A link before the last name gives `NotADirectory`.
    Never,
}

impl LinkPolicy {
    pub fn follows_link(self, is_last_name: bool) -> bool {
        self == Self::Follow || (self == Self::FollowParents && !is_last_name)
    }
}

impl Location {
    /// Parses a path that starts at the root directory.
    pub fn parse(path: &str) -> Result<Self> {
        StorePath::parse(path).map(Self::from)
    }

    /// Names the entry itself, also if it is a symbolic link. Fails if `name` is no valid path.
    pub fn from_name(directory: InodeId, name: &str) -> Result<Self> {
        let path = StorePath::parse(&format!("/{name}"))?;
        Ok(Self { base: directory, path, links: LinkPolicy::Never })
    }

    /// Returns the location of the last name itself, also if it is a symbolic link.
    pub fn to_last_entry(&self) -> Self {
        Self { links: self.links.max(LinkPolicy::FollowParents), ..self.clone() }
    }
}

impl From<StorePath> for Location {
    fn from(path: StorePath) -> Self {
        Self { base: InodeId::ROOT, path, links: LinkPolicy::Follow }
    }
}

impl From<InodeId> for Location {
    fn from(base: InodeId) -> Self {
        Self { base, path: StorePath::root(), links: LinkPolicy::Never }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.base, self.path.as_str()) {
            (InodeId::ROOT, path) => write!(formatter, "{path:?}"),
            (base, "/") => write!(formatter, "inode {base}"),
            (base, path) => write!(formatter, "{:?} in directory {base}", &path[1..]),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub location: Location,
    /// Lets any replica that has reached this revision answer, also with an error, unless the path
    /// has a symbolic link or an inode whose rename has been announced. No such lookup waits for a
    /// cache, so `u64::MAX` gives the latest state, including changes that are not yet complete.
    pub min_revision: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolvedInode {
    pub inode: Inode,
    /// The directory of the entry that names the inode. The root directory and a removed file have none.
    pub parent: Option<InodeId>,
    /// The revision of the last rename of any inode on the path. See [`crate::log::RecordRename`].
    pub rename_revision: u64,
    /// A version that the file had before the lookup, if the leader knows one from a recent rename.
    pub earlier_version: Option<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectory {
    pub location: Location,
    /// The last name of the previous page, or empty.
    pub start_after: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// The revision of the namespace that the page shows.
    pub revision: u64,
    pub directory: ResolvedInode,
    /// Ordered by name.
    pub entries: Vec<(String, Inode)>,
    pub has_more: bool,
}

/// Returns the path of each file, or `None` for a file that has been removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindPaths {
    pub files: Vec<FileId>,
}

/// Keeps `files` readable and writable through open handles after their paths are removed.
///
/// It replaces the holder's previous set, and expires unless it is repeated within
/// `ClusterSettings::lease_timeout`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HoldFiles {
    /// Random, and the same in all requests of one process.
    pub holder: u64,
    /// Increases whenever a list changes, so that a delayed request has no effect.
    pub revision: u64,
    pub files: Vec<FileKey>,
    /// The ascending revisions of the [`CreationHold`]s whose files the holder does not know yet.
    #[serde(default)]
    pub running_creations: Vec<u64>,
}

/// Ends the holds of each holder that has been silent for longer than `ClusterSettings::lease_timeout`,
/// and returns the number of those holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseHolds {}
