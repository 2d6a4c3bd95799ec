//! The items of a log group's snapshot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::codec::compact;
use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::index_block::{Block, Entry, StridedWrite, WritesByHold};
use crate::log_command::{ChangeKind, LeaseSecret, Lock};

type SequenceKey = (LeaseId, Sequence);
type DeathQueue = ChunkedQueue<SequenceKey>;

#[derive(Serialize, Deserialize)]
pub enum Item {
    Header(Header),
    Timer((u64, Timer)),
    Lease((u64, Lease)),
    Piece(#[serde(serialize_with = "compact::serialize")] (SequenceKey, LivePiece)),
    DeathQueue(#[serde(serialize_with = "compact::serialize")] (StorageGroupId, DeathQueue)),
    File(FileId, File),
    Versions(FileId, #[serde(serialize_with = "compact::serialize")] Vec<VersionInfo>),
    Block(FileId, u64, #[serde(serialize_with = "compact::serialize")] Block),
    FeatureLevel(u32),
    PendingCopy(FileId, PendingCopy),
    LeaseSecret(LeaseId, LeaseSecret),
    IndexLimit(u64),
    Reservation(FileId, u64),
    Staging(FileId, SequenceKey),
    OpenPackNumber(u64),
    Pack((u64, Pack)),
    LeaseTimeout(Duration),
    LeaseRenewal(LeaseId, u64),
    SkippedVersions(FileId, Numbering),
    BlockWithWrites(
        FileId,
        u64,
        #[serde(serialize_with = "compact::serialize")] Block,
        #[serde(serialize_with = "compact::serialize")] WritesByHold,
    ),
    SizeReduction(FileId, Version, u64),
    BlockWithStridedWrites(
        FileId,
        u64,
        #[serde(serialize_with = "compact::serialize")] Block,
        #[serde(serialize_with = "compact::serialize")] WritesByHold,
        #[serde(serialize_with = "compact::serialize")] Vec<StridedWrite>,
    ),
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    clock: Clock,
    totals: Totals,
    last_lease: LeaseId,
    base_death_cursor: u64,
    tombstones: Vec<(u64, u64)>,
    has_maintenance_backlog: bool,
    busy_files: BusyFiles,
}

#[derive(Serialize, Deserialize)]
pub struct Clock {
    now_ms: u64,
    unix_ms: u64,
    applied_commit_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Totals {
    block_count: u64,
    entry_count: u64,
    version_count: u64,
    piece_count: u64,
    piece_bytes: u64,
    pin_count: u64,
    commit_count: u64,
    ingested_bytes: u64,
    last_commit_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct BusyFiles {
    scores: BTreeMap<FileId, (u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub enum Timer {
    RetainResults(LeaseId),
    ExpireResults(LeaseId),
    MaintainFile(FileId),
}

#[derive(Serialize, Deserialize)]
pub struct Lease {
    phase: Phase,
    settled_end: Sequence,
    settled: Vec<(Sequence, Sequence)>,
    results: ResultMap,
    pieces: PieceSet,
    locked_files: Vec<FileId>,
    client: String,
}

#[derive(Serialize, Deserialize)]
pub enum Phase {
    Active,
    Ended,
    ResultsExpired,
}

#[derive(Serialize, Deserialize)]
pub struct PieceSet {
    last_index: u64,
    last_word: u64,
    words: BTreeMap<u64, u64>,
}

#[derive(Serialize, Deserialize)]
pub struct ResultMap {
    newest: Option<(Sequence, StoredResult)>,
    older: BTreeMap<Sequence, StoredResult>,
}

#[derive(Serialize, Deserialize)]
pub enum StoredResult {
    Succeeded(Output),
    Failed(Error),
    Holding(Resource),
}

#[derive(Serialize, Deserialize)]
pub enum Resource {
    Pin { file: FileId, pinned: PinnedVersion },
    CollectiveRank { file: FileId, name: String },
    LockWait { file: FileId },
}

#[derive(Serialize, Deserialize)]
pub enum Output {
    Done,
    Lease(LeaseId),
    Committed(CommitResult),
    Pinned(PinnedVersion),
    Tagged(Version),
    Pending,
}

#[derive(Serialize, Deserialize)]
pub struct CommitResult {
    version: Version,
    previous_size: u64,
    fence_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PinnedVersion {
    version: Version,
    size: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PieceAddress {
    key: SequenceKey,
    storage_group: StorageGroupId,
}

#[derive(Serialize, Deserialize)]
pub struct LivePiece {
    length: u32,
    entry_count: u64,
    referenced_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Pack {
    content: PackContent,
    entry_counts: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub enum PackContent {
    Inline(Bytes),
    Stored { piece: PieceAddress, length: u32 },
}

#[derive(Serialize, Deserialize)]
pub struct ChunkedQueue<T> {
    indexes: Range<u64>,
    chunks: Vec<Vec<T>>,
}

#[derive(Serialize, Deserialize)]
pub struct File {
    versions: VersionLog,
    index: BlockIndex,
    tags: TagTable,
    locks: LockTable,
    is_deleted: bool,
    maintenance_ms: Option<u64>,
    backlog_start_ms: Option<u64>,
    fence_count: u64,
    collective_tags: BTreeMap<String, CollectiveTag>,
    timers: Vec<(u64, FileTimer)>,
}

#[derive(Serialize, Deserialize)]
pub enum FileTimer {
    Tag(String),
    CollectiveTag(String),
    Pin { version: Version, pending_duration: Option<Duration> },
}

#[derive(Serialize, Deserialize)]
pub struct CollectiveTag {
    rank_count: u32,
    requests: BTreeMap<u32, SequenceKey>,
    pending_timeout: Duration,
    deadline_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct LockTable {
    held: Vec<(LeaseId, Lock)>,
    waiting: Vec<(SequenceKey, Lock)>,
}

#[derive(Serialize, Deserialize)]
pub struct TagTable {
    revision: u64,
    by_name: BTreeMap<String, StoredTag>,
    by_version: Vec<(Version, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredTag {
    version: Version,
    pending_ttl: Option<Duration>,
    timer_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct VersionLog {
    policy: RetentionPolicy,
    last_commit_ms: u64,
    ingested_bytes: u64,
    infos: ChunkedQueue<VersionInfo>,
    #[serde(serialize_with = "compact::serialize")]
    timestamps: ChunkedQueue<Timestamp>,
    pending_timestamp: Option<(Version, u64)>,
    holds: BTreeMap<Version, Hold>,
}

#[derive(Serialize, Deserialize)]
pub struct VersionInfo {
    kind: ChangeKind,
    size: u64,
    written_bytes: u64,
    committed_unix_ms: u64,
    charged_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Timestamp {
    version: Version,
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Hold {
    count: u64,
    info: VersionInfo,
}

#[derive(Serialize, Deserialize)]
pub struct Numbering {
    skipped: Vec<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
pub struct BlockIndex {
    held_blocks: Vec<(Version, u64)>,
    released_holds: Vec<Version>,
    data_end: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PendingCopy {
    source: CopySource,
    version: Version,
    blocks: Range<u64>,
    #[serde(serialize_with = "compact::serialize")]
    record: Vec<(u64, Entry)>,
}

#[derive(Serialize, Deserialize)]
pub enum CopySource {
    Zeros,
    Restore(Version),
    Clone(FileId, Version),
    Previous,
}
