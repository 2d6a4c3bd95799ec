//! Inline writes, whose commit carries their data.
//!
//! The log group appends the data to a *pack*, which is replicated state. The leader uploads each
//! full pack as one piece, after which the replicas discard its data.

use serde::{Deserialize, Serialize};

use super::RequestHeader;
use crate::record::UploadedPiece;
use crate::{GroupId, define_methods};

define_methods! {
    361, Node: StorePack => ();
}

/// The most data of one inline write.
pub const MAX_INLINE_BYTES: usize = 4096;

/// States that `piece` has the data of a full pack. It has no effect if the pack is stored or dead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePack {
    pub header: RequestHeader,
    pub group: GroupId,
    pub pack_number: u64,
    pub piece: UploadedPiece,
}
