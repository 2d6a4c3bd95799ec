//! Requests with which storage nodes obtain the work of compaction and sealing from the leader of a log group.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::compact;
use crate::{ByteRange, FileId, FileKey, GroupId, NodeId, Version, define_methods};

define_methods! {
    600, Node: TakeCompactionTasks => Vec<CompactionTask>;
    601, Node: TakeSealTask => Option<SealTask>;
}

/// The index and compaction divide a file into blocks of this size.
pub const BLOCK_BYTES: u64 = 1 << 20;
/// Sealing writes one piece for this many aligned blocks.
pub const BLOCKS_PER_SEALED_PIECE: u64 = 4;
/// The most further versions that share one image.
pub const MAX_IMAGE_COPIES: usize = 1024;

/// Assigns blocks to `worker`. It also reports the end of the worker's previous tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeCompactionTasks {
    pub group: GroupId,
    pub worker: NodeId,
    pub max_block_count: u32,
    /// A previous task failed, so its blocks are not assigned again at once.
    pub has_failed: bool,
}

/// Asks for an image of the block-aligned, ascending `ranges`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactionTask {
    pub file: FileKey,
    #[serde(with = "compact")]
    pub ranges: Vec<ByteRange>,
    /// An older version that stays retained, and so needs an image too. If it is a pinned or tagged
    /// version below the oldest contiguous one, only it needs an image.
    pub base_version: Option<Version>,
    /// The blocks have so many writes that they cannot wait for an absent member of a storage group.
    #[serde(default)]
    pub is_urgent: bool,
}

/// The state of compaction in one log group, as its leader sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionBacklog {
    /// The blocks that are due for compaction.
    pub block_count: u64,
    /// The bytes that compacting them would write.
    pub byte_count: u64,
}

/// Assigns a rewrite to `worker`. It also reports the end of the worker's previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeSealTask {
    pub group: GroupId,
    pub worker: NodeId,
    /// The previous task failed, so its blocks are not assigned again at once.
    pub has_failed: bool,
}

/// Asks for an image of each range, in one piece. The log group then seals their blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealTask {
    pub file: FileKey,
    pub version: SealVersion,
    #[serde(with = "compact")]
    pub ranges: Vec<ByteRange>,
    pub copies: Vec<ImageCopy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SealVersion {
    Latest,
    /// The oldest contiguous version gets an image too, which shares its unchanged bytes.
    LatestWithBase(Version),
    /// A pinned or tagged version.
    Held(Version),
}

/// A version that a clone or restore has given the same data as that of an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImageCopy {
    pub file: FileId,
    /// `None` is the latest version.
    pub version: Option<Version>,
}

/// The state of sealing in one log group, as its leader sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealStatus {
    /// The cold data that waits for its rewrite.
    pub backlog_bytes: u64,
    /// When the index will reach its limit, at its recent growth. `None` unless it has grown.
    pub time_until_full: Option<Duration>,
}
