//! Requests with which storage nodes obtain compaction work from the leader of a log group.

use serde::{Deserialize, Serialize};

use crate::codec::compact;
use crate::{ByteRange, FileKey, GroupId, NodeId, Version, define_methods};

define_methods! {
    600, Node: TakeCompactionTasks => Vec<CompactionTask>;
}

/// The index and compaction divide a file into blocks of this size.
pub const BLOCK_BYTES: u64 = 1 << 20;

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
}

/// The state of compaction in one log group, as its leader sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionBacklog {
    /// The blocks that are due for compaction.
    pub block_count: u64,
    /// The bytes that compacting them would write.
    pub byte_count: u64,
}
