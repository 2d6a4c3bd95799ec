//! A read plan: the runs that a client overlays to obtain ranges of one version.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::access::Capability;
use crate::codec::compact;
use crate::{PieceId, StorageGroupId, StridedRange, Version};

/// A piece and the storage group that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceLocation {
    pub id: PieceId,
    pub storage_group: StorageGroupId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunSource {
    Zeros,
    /// Row `i` starts at `piece_offset + i * rows.length` of `ReadPlan::pieces[piece_index]`.
    Piece {
        piece_index: u32,
        piece_offset: u32,
    },
    /// The concatenated rows of an inline write that no storage node holds yet.
    Inline(Box<Bytes>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanRun {
    pub rows: StridedRange,
    pub source: RunSource,
}

/// Applying `runs` in order to zeros gives the requested bytes below `resolved_end` and `size`.
/// Runs may extend beyond those bytes, where the result is meaningless. The piece of a run that
/// later runs overwrite entirely may be reclaimed at any time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadPlan {
    pub version: Version,
    /// The file size at `version`.
    pub size: u64,
    /// The end of the last requested range, or less if the replica limited the size of the plan.
    /// It is above the start of the first range, and the client requests the rest at `version`.
    pub resolved_end: u64,
    #[serde(with = "compact")]
    pub pieces: Vec<PieceLocation>,
    #[serde(with = "compact")]
    pub runs: Vec<PlanRun>,
    /// One for each of `pieces` if the token is restricted, and otherwise empty.
    #[serde(default, with = "compact", skip_serializing_if = "Vec::is_empty")]
    pub capabilities: Vec<Capability>,
    /// The ascending indexes of the `pieces` that are packs, which have bytes of other files.
    #[serde(skip)]
    pub pack_indexes: Vec<u32>,
}
