//! Requests to a log group about tags, waiting for versions, and the history of a file.
//!
//! The leader answers all of them. A request with a [`RequestHeader`] takes effect at most once.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::RetentionPolicy;
use crate::codec::compact;
use crate::limits::MAX_NAME_BYTES;
use crate::log::{FileStatus, RequestHeader, VersionSelector};
use crate::path::StorePath;
use crate::{ByteRange, FileKey, Result, Version, define_methods, format_error};

define_methods! {
    900, Writer: AddTag => Version;
    901, Writer: JoinCollectiveTag => Option<Version>;
    902, Writer: RemoveTag => Version;
    903, Reader: ListTags => TagPage;
    904, Reader: WaitForVersion => Option<ReachedVersion>;
    905, Reader: ListVersions => Vec<VersionSummary>;
    906, Reader: DiffVersions => DiffPage;
    907, Writer: SetRetention => ();
    908, Reader: GetRetention => RetentionPolicy;
    913, Writer: ChangeAtPath => Option<Version>;
}

/// The longest time for which a server holds a long poll.
pub const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// The most tags of one file, including collective tags that are still incomplete.
pub const MAX_TAGS_PER_FILE: usize = 100_000;
/// The most ranks of one collective tag.
pub const MAX_RANK_COUNT: u32 = 1 << 20;
/// The most items in a [`TagPage`] or in the response to [`ListVersions`].
pub const MAX_PAGE_ITEMS: usize = 1024;

/// Checks that `name` cannot be mistaken for a version number, a pattern or a part of a path.
pub fn validate_tag_name(name: &str) -> Result<()> {
    validate_tag_pattern(name)?;
    if name.contains('*') {
        return Err(format_error!(InvalidArgument, "tag name {name:?} contains '*'"));
    }
    Ok(())
}

/// Checks a tag name in which each `*` matches any text.
pub fn validate_tag_pattern(pattern: &str) -> Result<()> {
    if pattern.is_empty() || pattern.len() > MAX_NAME_BYTES {
        let length = pattern.len();
        return Err(format_error!(
            InvalidArgument,
            "tag name has {length} bytes; expected 1 to {MAX_NAME_BYTES}"
        ));
    }
    if pattern.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(format_error!(InvalidArgument, "tag name {pattern:?} has only digits"));
    }
    match pattern.chars().find(|&character| character.is_control() || "/@".contains(character)) {
        Some(character) => {
            Err(format_error!(InvalidArgument, "tag name {pattern:?} contains {character:?}"))
        }
        None => Ok(()),
    }
}

/// Names cannot contain NUL, so `*` is the only wildcard.
pub type TagPattern = wildmatch::WildMatchPattern<'*', '\0'>;

/// Returns the error of a collective tag to which only the ascending `ranks` have reported.
pub fn describe_collective_timeout<'a>(
    name: &str,
    ranks: impl ExactSizeIterator<Item = &'a u32>,
    rank_count: u32,
) -> crate::Error {
    format_error!(
        WaitTimeout,
        "collective tag {name:?} timed out with {} of {rank_count} ranks; the first missing rank is {}",
        ranks.len(),
        ranks.zip(0..).take_while(|&(&rank, index)| rank == index).count()
    )
}

/// A tag to create. It retains its version until it is removed or `ttl` has elapsed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewTag {
    pub name: String,
    pub ttl: Option<Duration>,
    /// Moves a tag that names another version, instead of failing with `AlreadyExists`.
    /// A tag that already names the same version only takes the new `ttl`.
    pub replace: bool,
}

/// Tags a retained version and returns it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddTag {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened.
    pub fence_count: u64,
    pub tag: NewTag,
    pub selector: VersionSelector,
}

/// Reports one rank. When all ranks have reported, the latest version is tagged and returned.
///
/// The response is `None` after `poll_timeout`, and the client then sends the same request again.
/// The attempt fails for all ranks with `WaitTimeout` when the `timeout` of one elapses, with
/// `Unavailable` when one settles its sequence or loses its lease, with `Conflict` when one reports
/// under a second lease or another `rank_count`, and with `Fenced` after a fencing restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinCollectiveTag {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened.
    pub fence_count: u64,
    pub tag: NewTag,
    pub rank: u32,
    pub rank_count: u32,
    pub timeout: Duration,
    pub poll_timeout: Duration,
}

/// Returns the version that the tag named, or fails with `VersionNotFound`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoveTag {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened.
    pub fence_count: u64,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTags {
    pub file: FileKey,
    /// The last name of the previous page.
    pub start_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagPage {
    /// Ordered by name.
    pub tags: Vec<Tag>,
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub name: String,
    pub version: Version,
    /// The time until the tag expires.
    pub ttl: Option<Duration>,
}

/// Only the commands and snapshots of formats 2 and 3 have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntaggedFile {
    pub file: FileKey,
    /// A tag revision at which the file had no tag. It starts at 0, and every new tag raises it.
    pub tag_revision: u64,
}

/// A long poll that returns once `selector` selects a version of at least `min_version`, or `None`
/// after `poll_timeout`. A version number is reached even if that version has expired.
///
/// To watch a file, select `Latest` or a tag pattern, with the version after the last one seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForVersion {
    pub file: FileKey,
    pub selector: VersionSelector,
    pub min_version: Version,
    pub poll_timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReachedVersion {
    pub version: Version,
    /// The status of the latest version at that moment.
    pub status: FileStatus,
}

/// Lists retained versions, newest first. A page with fewer than `max_count` items is the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVersions {
    pub file: FileKey,
    /// Only lower versions are listed.
    pub before: Option<Version>,
    /// At most [`MAX_PAGE_ITEMS`].
    pub max_count: u32,
    /// The tag or pattern for [`VersionSummary::selected_unix_ms`].
    pub tag: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    pub version: Version,
    pub kind: ChangeKind,
    pub size: u64,
    pub written_bytes: u64,
    /// The approximate time of the commit, in milliseconds since the Unix epoch.
    pub committed_unix_ms: u64,
    pub tags: Vec<String>,
    /// A time since which the version that [`ListVersions::tag`] selects has not changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub selected_unix_ms: Option<u64>,
    /// At least this many of the `size` bytes are holes. It counts only whole blocks of the index.
    #[serde(default)]
    pub hole_bytes: u64,
}

impl VersionSummary {
    /// Returns the time of the commit, or of any later change of the tag that selects the version. It
    /// advances whenever a tag or pattern begins to select another version, even an older one.
    pub fn get_change_unix_ms(&self) -> u64 {
        self.committed_unix_ms.max(self.selected_unix_ms.unwrap_or(0))
    }
}

/// The operation that created a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ChangeKind {
    Create,
    Write,
    Append,
    Truncate,
    Replace,
    Restore,
    Clone,
}

/// Lists ranges from offset `start` that cover every byte in which two retained versions differ,
/// including the bytes that only the longer one has. The versions may be in either order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiffVersions {
    pub file: FileKey,
    pub old: Version,
    pub new: Version,
    /// 0, or the `next_start` of the previous page.
    pub start: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPage {
    /// Ascending and disjoint. The last range may be adjacent to the first of the next page.
    #[serde(with = "compact")]
    pub ranges: Vec<ByteRange>,
    /// `None` on the last page.
    pub next_start: Option<u64>,
}

/// Changes the given fields of a file's retention policy. Expired versions stay expired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetRetention {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened.
    pub fence_count: u64,
    pub window: Option<Duration>,
    pub history_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRetention {
    pub file: FileKey,
}

/// Applies `change` to a version that its file has had at `path`, and returns the tagged or the
/// new version. The response is `None`, without any effect, if `path` no longer names the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeAtPath {
    pub path: StorePath,
    pub change: VersionChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionChange {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened.
    pub fence_count: u64,
    pub selector: VersionSelector,
    pub action: VersionAction,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VersionAction {
    AddTag(NewTag),
    Restore { fence: bool },
}
