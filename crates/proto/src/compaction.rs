//! Requests with which storage nodes obtain compaction work from the leader of a log group.

use serde::{Deserialize, Serialize};

use crate::{ByteRange, FileKey, GroupId, define_methods};

define_methods! {
    600, Node: TakeCompactionTasks => Vec<CompactionTask>;
}

/// The index and compaction divide a file into blocks of this size.
pub const BLOCK_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeCompactionTasks {
    pub group: GroupId,
    pub max_task_count: u32,
}

/// Asks for an image of the block-aligned, ascending `ranges`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactionTask {
    pub file: FileKey,
    pub ranges: Vec<ByteRange>,
}
