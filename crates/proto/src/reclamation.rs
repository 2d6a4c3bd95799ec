//! Requests with which storage nodes learn from a log group which pieces and chunks are dead.
//!
//! Death is permanent, so the answer of any replica is safe, however far it lags.

use serde::{Deserialize, Serialize};

use crate::codec::compact;
use crate::plan::PieceLocation;
use crate::shard::ChunkRanges;
use crate::{
    FileId, GroupId, LeaseId, PieceId, Result, Sequence, StorageGroupId, define_methods,
    format_error,
};

define_methods! {
    500, Reader: GetPieceStates => Vec<PieceState>;
    501, Node: ListDeadPieces => Vec<DeadPieces>;
    502, Reader: ListLivePieces => LivePieces;
    503, Node: ListDeadChunks => DeadChunkPage;
    504, Reader: ListLiveChunks => LiveChunks;
    509, Node: WaitForAllVoters => LogEpoch;
}

/// The most pieces in one [`GetPieceStates`] request or one [`DeadPieces`] page.
pub const MAX_PIECES_PER_QUERY: usize = 16_384;

/// Changes with each recovery of a log group, which may revive data that was dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEpoch(pub u64);

/// Succeeds once every voter of `group` that is not lost has logged all entries that were committed
/// before the request. No survivor of the group then refers to data that has died in the
/// returned epoch before that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForAllVoters {
    pub group: GroupId,
}

/// Returns the state of each piece, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPieceStates {
    pub group: GroupId,
    #[serde(with = "compact")]
    pub pieces: Vec<(LeaseId, Sequence)>,
    /// The caller's death queue cursors. A replica that has not reached one of them answers
    /// `Unsettled` instead of `Live`, because the caller may already have passed the piece's death.
    pub min_cursors: Vec<(StorageGroupId, u64)>,
}

impl GetPieceStates {
    pub fn validate(&self) -> Result<()> {
        let piece_count = self.pieces.len();
        if piece_count > MAX_PIECES_PER_QUERY {
            return Err(format_error!(
                InvalidArgument,
                "{piece_count} pieces exceed the limit of {MAX_PIECES_PER_QUERY} per query"
            ));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceState {
    /// Not settled, or of a lease that the replica does not know yet. The caller asks again.
    Unsettled,
    /// Settled and referenced. Its death will appear in the death queue of its storage group.
    Live,
    /// Settled and not referenced.
    Dead,
}

/// Reads the death queue of each storage group from a cursor, and returns one page for each.
/// A cursor counts the deaths before it, so it starts at 0 and is valid on every replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDeadPieces {
    pub group: GroupId,
    pub cursors: Vec<(StorageGroupId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadPieces {
    #[serde(with = "compact")]
    pub pieces: Vec<(LeaseId, Sequence)>,
    pub next_cursor: u64,
    /// The bounded queue has dropped entries after the cursor, so the caller must ask for the
    /// state of every piece that it holds for this log group and storage group.
    pub has_gap: bool,
}

/// Reads the leader's queue of partly dead pieces from `cursor`, for the ascending `storage_groups`.
/// If the queue has dropped entries after the cursor, the leader finds and queues them again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDeadChunks {
    pub group: GroupId,
    pub storage_groups: Vec<StorageGroupId>,
    pub cursor: DeadChunkCursor,
}

/// The queue is not replicated, so a cursor of another Raft term means its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadChunkCursor {
    pub term: u64,
    pub batch_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadChunkPage {
    #[serde(with = "compact")]
    pub pieces: Vec<DeadChunks>,
    pub next_cursor: DeadChunkCursor,
    pub has_more: bool,
}

/// The chunks of a settled piece of which no retained version shows a byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadChunks {
    pub storage_group: StorageGroupId,
    pub piece: (LeaseId, Sequence),
    /// Includes the chunks that were reported before.
    pub chunks: ChunkRanges,
}

/// Lists the pieces that the retained versions of `file`, or of all files, refer to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLivePieces {
    pub group: GroupId,
    pub file: Option<FileId>,
    pub cursor: LivePieceCursor,
}

/// The first block of a page. The default starts the listing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivePieceCursor {
    pub file: FileId,
    pub block_index: u64,
}

/// A piece that spans several blocks may appear on several pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivePieces {
    #[serde(with = "compact")]
    pub pieces: Vec<PieceLocation>,
    /// `None` on the last page.
    pub next_cursor: Option<LivePieceCursor>,
}

/// Lists the chunks that the retained versions of `file` show, from a block on. It omits those that a
/// pending clone or restore has yet to copy from its source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLiveChunks {
    pub group: GroupId,
    pub file: FileId,
    pub block_index: u64,
}

/// A piece may appear on several pages, with other chunks on each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveChunks {
    #[serde(with = "compact")]
    pub pieces: Vec<(PieceId, ChunkRanges)>,
    /// `None` on the last page.
    pub next_block_index: Option<u64>,
}
