//! Requests about directory tags. Each names a *tree*: the entries below a directory at one
//! instant, with one version of each file.
//!
//! The root group stores the trees, and numbers them from one counter. That number is the version
//! of the tag. The log groups hold the versions of the files until the root group ends the tree.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::access::Caller;
use crate::codec::compact;
use crate::log::{FileStatus, VersionSelector};
use crate::namespace::{EntryKey, Inode, InodeDetails, Location};
use crate::publication::NewTag;
use crate::{FileId, FileKey, GroupId, InodeId, Version, define_methods};

define_methods! {
    250, Writer: ChangeDirectoryTag => Option<Version>;
    251, Reader: ListDirectoryTags => Vec<DirectoryTag>;
    252, Reader: LookupTagged => Option<TaggedLookup>;
    253, Reader: ListTaggedEntries => TaggedPage;
    254, Reader: ExpandLinks => Option<ExpandedPath>;
    914, Node: HoldVersions => Vec<Option<TaggedContent>>;
    915, Node: EndTrees => ();
    916, Node: ListHoldingTrees => Vec<Version>;
}

/// The most entries of one tree, including its top directory.
pub const MAX_TREE_ENTRY_COUNT: usize = 1 << 20;
/// The most directory tags of a cluster.
pub const MAX_TREE_COUNT: usize = 100_000;
/// The most entries of all trees together, whether or not trees share them.
pub const MAX_TAGGED_ENTRY_COUNT: u64 = 1 << 24;
/// The most bytes of the compressed entries of all trees. Shared entries count once.
pub const MAX_TAGGED_BYTES: u64 = 1 << 30;
/// The most ranks of one collective directory tag.
pub const MAX_DIRECTORY_RANK_COUNT: u32 = 1 << 16;
/// The most files in one [`HoldVersions`] request, and the most holds that one command ends.
pub const MAX_HOLDS_PER_COMMAND: usize = 256;

/// Replaces the version of a tagged file that only its live mode would let the token read. No file has it.
pub const DENIED_VERSION: Version = Version(crate::reconciliation::LOST_VERSION.0 - 1);

/// Identifies a tree, whatever the names of its directory and its tag are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeKey {
    pub directory: InodeId,
    /// A later tag of the directory has a higher version. The versions are not dense.
    pub version: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryTag {
    pub key: TreeKey,
    /// Empty if the tag has been moved to another tree. The version stays readable for `ttl`.
    pub name: String,
    /// The time until the tag expires.
    pub ttl: Option<Duration>,
    pub created_unix_ms: u64,
    pub entry_count: u64,
    /// The files whose tagged versions a recovery has lost.
    #[serde(default)]
    pub lost_file_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedEntry {
    pub inode: Inode,
    pub details: InodeDetails,
    /// Present exactly for a file. Its version may be [`crate::reconciliation::LOST_VERSION`].
    pub content: Option<TaggedContent>,
}

impl TaggedEntry {
    /// Returns the file and its tagged version.
    pub fn get_file_version(&self) -> Option<(FileKey, Version)> {
        Some((self.inode.get_file()?, self.content?.version))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedContent {
    pub version: Version,
    pub size: u64,
    pub committed_unix_ms: u64,
}

impl From<TaggedContent> for FileStatus {
    /// Describes the file as if the tagged version were its only one.
    fn from(TaggedContent { version, size, committed_unix_ms }: TaggedContent) -> Self {
        Self {
            version,
            size,
            oldest_contiguous_version: version,
            fence_count: 0,
            modified_unix_ms: committed_unix_ms,
            hole_bytes: 0,
        }
    }
}

/// Applies `change` at most once, like [`crate::namespace::ChangeNamespace`], and returns the version
/// of the tag. The response is `None` after `poll_timeout`, and the client then sends the request again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeDirectoryTag {
    pub request_id: u128,
    pub known_result_count: u64,
    pub location: Location,
    pub change: TagChange,
    pub poll_timeout: Duration,
    /// Set by the root leader, which discards the value of a client.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<Arc<Caller>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TagChange {
    /// Records the tree once all ranks have reported. The attempt fails for all of them with
    /// `WaitTimeout` when the `timeout` of one elapses first, with `Unavailable` when one is silent
    /// for the lease timeout, and with `Conflict` when one reports twice or with another `rank_count`.
    Add {
        tag: NewTag,
        rank: u32,
        rank_count: u32,
        timeout: Duration,
    },
    Remove {
        name: String,
    },
    /// Ends the `Add` that has the same request ID. Its attempt fails with `Unavailable` if it still
    /// lacks a rank. It needs format version 5.
    Withdraw,
    /// Fails with `Fenced` the attempts of the base of the location, and of the directories at or below
    /// the location, if the caller may change their tags. It returns version 0, and needs format version 5.
    Fence,
}

/// Lists tags by version. A page with fewer than [`crate::publication::MAX_PAGE_ITEMS`] is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectoryTags {
    pub location: Location,
    pub min_version: Version,
}

/// Looks up an entry of a tree. While no tag of at least `min_version` is selected, it waits for up
/// to `poll_timeout`, and then fails with `VersionNotFound`. With a `poll_timeout` of 0, a selector in
/// the path that has selected a tag before, but no longer does, gives `VersionExpired`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupTagged {
    pub location: Location,
    pub tree: TreeSelection,
    pub min_version: Version,
    pub poll_timeout: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TreeSelection {
    /// The location has the form `DIRECTORY@SELECTOR[/PATH]`. If not, the response is `None`.
    InPath,
    /// The location is the tagged directory. `Latest` selects its tag with the highest version.
    Selector(VersionSelector),
    /// The location starts at a directory of this tree.
    Key(TreeKey),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedLookup {
    pub tag: DirectoryTag,
    pub entry: TaggedEntry,
    /// The path of `entry` from the top of the tree, or from the start of the location, without links.
    pub relative_path: String,
    /// `DIRECTORY@VERSION` without links, with leading zeros in `VERSION` if an entry has that name.
    /// Absent for [`TreeSelection::Key`], and from nodes of format version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tree_path: Option<String>,
    /// A time since which the selector of [`TreeSelection::InPath`] has selected this tree. Absent for a
    /// version, and for a name that no other tree has had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub selected_unix_ms: Option<u64>,
}

/// Replaces the symbolic links in `location` with their targets. The response is `None` if they cannot
/// be followed. It needs format version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpandLinks {
    pub location: Location,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpandedPath {
    /// It may not exist. After a missing name, it can contain `..`.
    pub path: String,
    /// Whether the target of a link has a selector. A lookup of the location then gives `InvalidArgument`.
    pub has_link_selector: bool,
}

/// Lists entries in the order of their keys. The top directory has no key, and is not listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTaggedEntries {
    pub tree: TreeKey,
    pub start_after: EntryKey,
    /// Whether the listing continues beyond the directory of `start_after`.
    pub includes_all_directories: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaggedPage {
    pub entries: Vec<(EntryKey, TaggedEntry)>,
    pub has_more: bool,
}

/// Makes `tree` hold the latest version of each file for which it holds none, and returns the held
/// versions. A deleted file gives `None`. Idempotent. Fails with `Conflict` if the tree has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldVersions {
    pub group: GroupId,
    pub tree: Version,
    #[serde(with = "compact")]
    pub files: Vec<FileId>,
}

/// Releases the holds of `trees`, and forbids further ones. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndTrees {
    pub group: GroupId,
    #[serde(with = "compact")]
    pub trees: Vec<RangeInclusive<u64>>,
}

/// Returns [`crate::access::GetFilePermissions::holding_trees`]. It needs format version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHoldingTrees {
    pub file: FileKey,
    pub version: Version,
    /// Also lists the trees of a superseded version that the history or a tag of the file retains.
    #[serde(default)]
    pub includes_retained: bool,
}
