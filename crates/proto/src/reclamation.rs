//! Requests with which storage nodes learn from a log group which pieces are dead.
//!
//! Death is permanent, so any replica may answer, however far it lags.

use serde::{Deserialize, Serialize};

use crate::{GroupId, LeaseId, Sequence, StorageGroupId, define_methods};

define_methods! {
    500, Node: GetPieceStates => Vec<PieceState>;
    501, Node: ListDeadPieces => Vec<DeadPieces>;
}

/// The most pieces in one [`GetPieceStates`] request or one [`DeadPieces`] page.
pub const MAX_PIECES_PER_QUERY: usize = 16_384;

/// Returns the state of each piece, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPieceStates {
    pub group: GroupId,
    pub pieces: Vec<(LeaseId, Sequence)>,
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
    pub pieces: Vec<(LeaseId, Sequence)>,
    pub next_cursor: u64,
    /// The bounded queue has dropped entries after the cursor, so the caller must ask for the
    /// state of every piece that it holds for this log group and storage group.
    pub has_gap: bool,
}
