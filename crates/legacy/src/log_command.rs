//! The commands of a log group.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::codec::compact;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::common::*;
use crate::layout::{Layout, deserialize_layout};

pub type LeaseSecret = [u8; 8];

#[derive(Serialize)]
pub struct LeaseHandle {
    id: LeaseId,
    secret: Option<LeaseSecret>,
}

/// A handle is either a lease ID, or the unused ID 0 followed by the ID and the secret.
impl<'de> Deserialize<'de> for LeaseHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match deserialize_layout(deserializer, 0)? {
            Layout::Unmarked(id, ()) => Self { id, secret: None },
            Layout::Marked((id, secret)) => Self { id, secret: Some(secret) },
        })
    }
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    CreateFile {
        file: FileId,
        retention: RetentionPolicy,
    },
    DeleteFiles {
        files: RangeInclusive<FileId>,
    },
    CloneFile {
        source: FileId,
        version: Version,
        target: FileId,
        retention: RetentionPolicy,
    },
    OpenLease {
        client: String,
    },
    SettleLease {
        lease: LeaseHandle,
        settled: Vec<Range<Sequence>>,
    },
    EndLeases {
        leases: Vec<LeaseHandle>,
    },
    Commit(#[serde(serialize_with = "compact::serialize")] Commit),
    AcquirePin(AcquirePin),
    CommitImage(CommitImage),
    AdvanceClock {
        now_ms: u64,
        unix_ms: u64,
        applied_commit_count: u64,
    },
    AddTag(AddTag),
    JoinCollectiveTag(JoinCollectiveTag),
    RemoveTag(#[serde(serialize_with = "serialize_unfenced")] RemoveTag),
    SetRetention(#[serde(serialize_with = "serialize_unfenced")] SetRetention),
    RecoverFromMinority,
    SetLock(SetLock),
    AddTimedPin(AddTimedPin),
    RaiseFeatureLevel {
        level: u32,
    },
    #[serde(rename(serialize = "OpenLease"))]
    OpenProtectedLease {
        client: String,
        secret: LeaseSecret,
    },
    ReleasePins {
        file: FileId,
        pins: Vec<PinId>,
    },
    SetIndexLimit {
        max_index_bytes: u64,
    },
    CloseTags(UntaggedFile),
    CommitStep(CommitStep),
    AdvanceCopies {
        file: FileId,
    },
    CommitInline(CommitInline),
    DeclineInline(RequestHeader),
    StorePack(StorePack),
    SetLeaseTimeout(Duration),
    #[serde(rename(serialize = "RemoveTag"))]
    FencedRemoveTag(Fenced<RemoveTag>),
    #[serde(rename(serialize = "SetRetention"))]
    FencedSetRetention(Fenced<SetRetention>),
    BoundedChange {
        change: VersionChange,
        max_version: Option<Version>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct RequestHeader {
    lease: LeaseHandle,
    sequence: Sequence,
    settled: Vec<Range<Sequence>>,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    header: RequestHeader,
    file: FileKey,
    fence_count: u64,
    change: Change,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Write { record: Record, if_unchanged_since: Option<Version> },
    Append { record: Record },
    Truncate { size: u64 },
    Replace { record: Record, size: u64 },
    Restore { selector: VersionSelector, fence: bool },
}

#[derive(Serialize, Deserialize)]
pub struct CommitImage {
    header: RequestHeader,
    file: FileKey,
    version: Version,
    #[serde(serialize_with = "compact::serialize")]
    cleared: Vec<ByteRange>,
    #[serde(serialize_with = "compact::serialize")]
    record: Record,
}

#[derive(Serialize, Deserialize)]
pub enum VersionSelector {
    Latest,
    Number(Version),
    Tag(String),
}

#[derive(Serialize, Deserialize)]
pub struct AcquirePin {
    header: RequestHeader,
    file: FileKey,
    selector: VersionSelector,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pieces: Vec<UploadedPiece>,
    runs: Vec<Run>,
}

#[derive(Serialize, Deserialize)]
pub struct UploadedPiece {
    sequence: Sequence,
    storage_group: StorageGroupId,
    length: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    rows: StridedRange,
    piece_index: u32,
    piece_offset: u32,
}

#[derive(Serialize, Deserialize)]
pub struct ByteRange {
    start: u64,
    end: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StridedRange {
    offset: u64,
    length: u64,
    stride: u64,
    count: u32,
}

#[derive(Serialize, Deserialize)]
pub struct CommitInline {
    #[serde(serialize_with = "compact::serialize")]
    commit: Commit,
    data: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct StorePack {
    header: RequestHeader,
    group: GroupId,
    pack_number: u64,
    piece: UploadedPiece,
}

#[derive(Serialize, Deserialize)]
pub struct SetLock {
    header: RequestHeader,
    file: FileKey,
    lock: Lock,
    poll_timeout: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
pub struct Lock {
    kind: LockKind,
    owner: u64,
    process_id: u32,
    range: ByteRange,
    mode: LockMode,
}

#[derive(Serialize, Deserialize)]
pub enum LockKind {
    Fcntl,
    Flock,
}

#[derive(Serialize, Deserialize)]
pub enum LockMode {
    Unlocked,
    Shared,
    Exclusive,
}

#[derive(Serialize, Deserialize)]
pub enum PinId {
    Leased(LeaseId, Sequence),
    Timed(TimedPin),
}

#[derive(Serialize, Deserialize)]
pub struct TimedPin {
    version: Version,
    pending_duration: Option<Duration>,
    deadline_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct AddTimedPin {
    file: FileKey,
    selector: VersionSelector,
    duration: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct NewTag {
    name: String,
    ttl: Option<Duration>,
    replace: bool,
}

#[derive(Serialize, Deserialize)]
pub struct AddTag {
    header: RequestHeader,
    file: FileKey,
    fence_count: u64,
    tag: NewTag,
    selector: VersionSelector,
}

#[derive(Serialize, Deserialize)]
pub struct JoinCollectiveTag {
    header: RequestHeader,
    file: FileKey,
    fence_count: u64,
    tag: NewTag,
    rank: u32,
    rank_count: u32,
    timeout: Duration,
    poll_timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct RemoveTag {
    header: RequestHeader,
    file: FileKey,
    name: String,
}

#[derive(Serialize, Deserialize)]
pub struct SetRetention {
    header: RequestHeader,
    file: FileKey,
    window: Option<Duration>,
    history_bytes: Option<u64>,
}

#[derive(Deserialize)]
pub struct Fenced<R> {
    request: R,
    fence_count: u64,
}

/// In format 4, `fence_count` is a field of the request itself.
#[derive(Serialize)]
struct FlatRequest<'a, R> {
    #[serde(flatten)]
    request: &'a R,
    fence_count: u64,
}

impl<R: Serialize> Serialize for Fenced<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        FlatRequest { request: &self.request, fence_count: self.fence_count }.serialize(serializer)
    }
}

fn serialize_unfenced<R: Serialize, S: Serializer>(
    request: &R,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    FlatRequest { request, fence_count: u64::MAX }.serialize(serializer)
}

#[derive(Serialize, Deserialize)]
pub struct VersionChange {
    header: RequestHeader,
    file: FileKey,
    fence_count: u64,
    selector: VersionSelector,
    action: VersionAction,
}

#[derive(Serialize, Deserialize)]
pub enum VersionAction {
    AddTag(NewTag),
    Restore { fence: bool },
}

#[derive(Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
pub struct CommitStep {
    header: RequestHeader,
    file: FileKey,
    action: StepAction,
}

#[derive(Serialize, Deserialize)]
pub enum StepAction {
    Stage {
        is_first: bool,
        #[serde(serialize_with = "compact::serialize")]
        part: Record,
    },
    Finish(NewVersion),
    Fail(Error),
}

#[derive(Serialize, Deserialize)]
pub struct NewVersion {
    fence_count: u64,
    expected_latest: Option<Version>,
    kind: ChangeKind,
    end: u64,
    written_bytes: u64,
}
