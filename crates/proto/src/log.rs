//! Requests to a log group: leases, commits, pins and read plans.
//!
//! The pieces, requests and pins of a lease share one sequence counter. A client *settles* a
//! sequence when it has finished with it. That discards the stored result of a request, releases a
//! pin, and forbids any later commit to name the sequence.

mod commit_request;
pub mod delegations;
pub mod inline;
mod lease_handle;
pub mod locks;
pub mod pins;
pub mod space;
mod stale_reads;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::commit_request::CommitRequest;
pub use self::lease_handle::{LeaseHandle, LeaseSecret};
pub use self::stale_reads::{GetRenameRevision, MinimumState, RecordRename};
use crate::cluster::RetentionPolicy;
use crate::codec::compact;
use crate::compaction::{CompactionBacklog, ImageCopy, SealStatus};
use crate::plan::ReadPlan;
use crate::record::Record;
use crate::{
    ByteRange, FileId, FileKey, GroupId, InodeId, LeaseId, Result, Sequence, Version,
    define_methods, format_error,
};

define_methods! {
    300, Reader: OpenLease => LeaseId;
    301, Reader: RenewLease => ();
    302, Reader: CloseLease => ();
    304, Reader: AcquirePin => PinnedVersion;
    305, Reader: GetFileStatus => FileStatus;
    306, Reader: ResolveRead => ReadPlan;
    307, Node: CommitImage => ();
    308, Reader: GetLogStatus => Vec<LogGroupStatus>;
    309, Node: CreateHistory => ();
    310, Node: DeleteHistories => ();
    317, Reader: GetAppliedIndex => u64;
}

/// Newly settled sequences. The client repeats them until a request that carries them succeeds.
pub type SettledSequences = SmallVec<[Range<Sequence>; 1]>;

/// Identifies a request that takes effect at most once. A retry returns the stored result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHeader {
    pub lease: LeaseHandle,
    pub sequence: Sequence,
    pub settled: SettledSequences,
}

/// Allocates a lease, which expires after `ClusterSettings::lease_timeout` without a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenLease {
    pub group: GroupId,
    /// Tells operators who holds the lease. It is cut to [`crate::limits::MAX_NAME_BYTES`].
    pub client: String,
    /// If it is set, the lease refuses every request that lacks it.
    pub secret: Option<LeaseSecret>,
    /// For how long the client repeats a request. After the end of the lease, the group keeps its
    /// results for this long, but for at least 15 minutes and at most 24 hours (I2).
    pub retry_timeout: Duration,
    /// From format version 5, the lease then cannot change a removed file that only holds keep.
    #[serde(default)]
    pub needs_linked_files: bool,
}

/// Restarts the timeout of a lease. It is logged if `settled` is not empty, or if the lease has had
/// no logged request for 30 s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLease {
    pub group: GroupId,
    pub lease: LeaseHandle,
    pub settled: SettledSequences,
}

/// Ends a lease, which settles all of its sequences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseLease {
    pub group: GroupId,
    pub lease: LeaseHandle,
}

/// The commit record. Messages and commands embed it in the [`compact`] encoding, so it gains no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub header: RequestHeader,
    pub file: FileKey,
    /// The file's [`FileStatus::fence_count`] when the handle was opened, or a
    /// [`delegations::DelegationToken`].
    pub fence_count: u64,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Fails with `Conflict` if a version after `if_unchanged_since` touched the record's bytes.
    Write { record: Record, if_unchanged_since: Option<Version> },
    /// The offsets of the record are relative to the end of the file.
    Append { record: Record },
    /// Shrinks the file, or extends it with a hole.
    Truncate { size: u64 },
    /// Replaces the whole content: a hole of `size` bytes, to which the record is then applied.
    Replace { record: Record, size: u64 },
    /// Replaces the whole content with that of a retained version. `fence` raises the fence count.
    Restore { selector: VersionSelector, fence: bool },
}

impl Change {
    pub fn get_record(&self) -> Option<&Record> {
        match self {
            Self::Write { record, .. } | Self::Append { record } | Self::Replace { record, .. } => {
                Some(record)
            }
            Self::Truncate { .. } | Self::Restore { .. } => None,
        }
    }

    pub fn get_record_mut(&mut self) -> Option<&mut Record> {
        match self {
            Self::Write { record, .. } | Self::Append { record } | Self::Replace { record, .. } => {
                Some(record)
            }
            Self::Truncate { .. } | Self::Restore { .. } => None,
        }
    }

    /// Returns whether another commit could change where the record applies, or whether it does.
    pub fn depends_on_latest(&self) -> bool {
        matches!(self, Self::Write { if_unchanged_since: Some(_), .. } | Self::Append { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitResult {
    pub version: Version,
    /// The file size before the commit, which is the offset of an append.
    pub previous_size: u64,
    /// The file's [`FileStatus::fence_count`] after the commit.
    pub fence_count: u64,
}

/// States what `version` already contains: zeros in `cleared`, overlaid with `record`.
/// It creates no version, and is accepted only while `version` is retained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitImage {
    pub header: RequestHeader,
    pub file: FileKey,
    pub version: Version,
    #[serde(with = "compact")]
    pub cleared: Vec<ByteRange>,
    #[serde(with = "compact")]
    pub record: Record,
    /// Further versions that get the image, if their entries in its one `cleared` range are equal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<ImageCopy>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionSelector {
    #[default]
    Latest,
    Number(Version),
    /// A tag name, or a pattern with `*` that selects the matching tag with the highest version.
    Tag(String),
}

/// Retains a version until `header.sequence` is settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcquirePin {
    pub header: RequestHeader,
    pub file: FileKey,
    pub selector: VersionSelector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedVersion {
    pub version: Version,
    pub size: u64,
}

/// Which replica state may answer a query.
///
/// Any replica answers for a version number that it has applied and retains. A replica that cannot
/// answer from its own state needs a quorum check, and so returns `NotLeader` unless it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// The answer reflects every commit acknowledged before the query began.
    Linearizable,
    /// Any replica that has reached this state may answer.
    Stale(MinimumState),
}

/// Returns a Raft log index that covers every commit acknowledged before the request began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAppliedIndex {
    pub group: GroupId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFileStatus {
    pub file: FileKey,
    pub consistency: Consistency,
    /// Set by the holder of the file's delegation, after it has committed its buffer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<delegations::DelegationToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStatus {
    pub version: Version,
    pub size: u64,
    /// Every version from this one to `version` is retained.
    pub oldest_contiguous_version: Version,
    /// The number of fencing restores so far.
    pub fence_count: u64,
    /// The approximate time of the latest commit, in milliseconds since the Unix epoch.
    pub modified_unix_ms: u64,
    /// At least this many of the `size` bytes are holes. It counts only whole blocks of the index.
    #[serde(default)]
    pub hole_bytes: u64,
}

/// Fails if a handle's `fence_count` is below the file's.
pub fn check_fence(fence_count: u64, file_fence_count: u64) -> Result<()> {
    if fence_count >= file_fence_count {
        return Ok(());
    }
    Err(format_error!(
        Fenced,
        "the handle was opened before a fencing restore: its fence_count {fence_count} is below \
         the file's {file_fence_count}"
    ))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveRead {
    pub file: FileKey,
    pub selector: VersionSelector,
    pub consistency: Consistency,
    /// Ascending, disjoint and not empty. With no ranges, the plan has only the version and size.
    #[serde(with = "compact")]
    pub ranges: SmallVec<[ByteRange; 1]>,
    /// Set by a node that reads for compaction, and not for a client whose request it relays. Such a
    /// read does not count as demand for compaction.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_background: bool,
}

/// Creates the history of a file. It has no effect if the file exists or has been deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateHistory {
    pub file: FileKey,
    /// A version in the same group, whose content becomes version 1. Every repetition has the same
    /// final outcome, until `file` is deleted.
    pub clone_source: Option<(FileKey, Version)>,
    /// The root group's policy, because the recipient's map may be outdated.
    pub retention: RetentionPolicy,
    /// The directory whose [quota](crate::quota) the file is charged to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account: Option<InodeId>,
}

/// Deletes the histories of `files`, except for their pinned versions, and forbids creating any
/// file with such an ID. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteHistories {
    pub group: GroupId,
    pub files: RangeInclusive<FileId>,
}

/// Describes every log replica on the recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogStatus {}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogGroupStatus {
    pub group: GroupId,
    pub is_leader: bool,
    pub feature_level: u32,
    pub file_count: u64,
    pub lease_count: u64,
    pub pin_count: u64,
    pub live_piece_count: u64,
    pub live_piece_bytes: u64,
    /// Whether `live_piece_bytes` omits all freed chunks, which only a leader knows that has
    /// finished its first sweep. Otherwise it is an upper bound.
    pub omits_freed_chunks: bool,
    pub index_bytes: u64,
    /// What counts toward the limit of the index.
    pub charged_index_bytes: u64,
    /// The data that sealed blocks refer to. Shared data counts for each file and version.
    #[serde(default)]
    pub sealed_bytes: u64,
    /// The data of inline writes that is not on storage nodes yet.
    pub inline_bytes: u64,
    /// The number of versions ever created, and the bytes that they wrote.
    pub commit_count: u64,
    pub ingested_bytes: u64,
    /// Up to 32 files with the highest recent commit rates.
    pub busy_files: Vec<FileActivity>,
    /// Only the leader knows it.
    pub compaction_backlog: CompactionBacklog,
    /// Only the leader knows it.
    #[serde(default)]
    pub sealing: SealStatus,
}

impl LogGroupStatus {
    /// Returns the size of one copy of the retained data, if this replica knows it.
    pub fn get_retained_bytes(&self) -> Option<u64> {
        self.omits_freed_chunks.then_some(self.live_piece_bytes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileActivity {
    pub file: FileId,
    pub version: Version,
    /// The bytes that all versions so far wrote.
    pub ingested_bytes: u64,
}
