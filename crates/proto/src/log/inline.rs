//! Inline writes, whose commit carries their data. They need format version 2.
//!
//! The log group appends the data to a *pack*, which is replicated state. The leader uploads each
//! full pack as one piece, after which the replicas discard its data.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Commit, CommitResult, RequestHeader};
use crate::record::UploadedPiece;
use crate::{GroupId, define_methods};

define_methods! {
    360, Writer: CommitInline => Option<CommitResult>;
    361, Node: StorePack => ();
}

/// The most data of one inline write.
pub const MAX_INLINE_BYTES: usize = 4096;

/// Like [`Commit`], but the record has no pieces, and its runs refer to `data` as piece 0.
///
/// `None` means that the group has declined the write, so the client must upload the data. That is a
/// stored result, which proves that no attempt has taken effect or will (I2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitInline {
    pub commit: Commit,
    pub data: Bytes,
}

/// States that `piece` has the data of a full pack. It has no effect if the pack is stored or dead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePack {
    pub header: RequestHeader,
    pub group: GroupId,
    pub pack_number: u64,
    pub piece: UploadedPiece,
}
