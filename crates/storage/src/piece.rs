//! A piece and its metadata.

use bytes::Bytes;
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums, compute_checksum};
use piecelog_proto::disks::WriteCause;
use piecelog_proto::limits::MAX_PIECE_BYTES;
use piecelog_proto::shard::{ChunkRanges, Shard};
use piecelog_proto::{PieceId, Result, StorageGroupId, format_error};
use serde::{Deserialize, Serialize};

/// A copy of a piece, or one of its shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub id: PieceId,
    pub storage_group: StorageGroupId,
    /// The checksums that the writing client computed, one per chunk of `data`.
    pub checksums: ChunkChecksums,
    pub data: Bytes,
    /// `None` for a copy.
    pub shard: Option<Shard>,
    /// One per chunk of a shard, and none for a copy. The store does not interpret them.
    pub stripe_checksums: ChunkChecksums,
    /// The chunks that are dead and not stored. A put ignores their data and checksums, and a read
    /// returns zeros for both.
    pub released: ChunkRanges,
}

/// Identifies a copy or a shard. A store can hold the shards of several slots of one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartId {
    pub piece: PieceId,
    /// `None` for a copy.
    pub slot: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceInfo {
    pub id: PieceId,
    pub storage_group: StorageGroupId,
    /// The length of the copy or shard, including its released chunks.
    pub length: u32,
    /// A hash of the chunk checksums, or 0 if the piece was stored with released chunks.
    pub digest: u32,
    /// Segments hold no shards, so their records omit it.
    #[serde(skip)]
    pub shard: Option<Shard>,
}

/// Consecutive chunks of one copy or shard that match their checksums.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifiedChunks {
    pub checksums: ChunkChecksums,
    pub data: Bytes,
    pub shard: Option<Shard>,
    pub stripe_checksums: ChunkChecksums,
}

/// Why a piece is stored. Only an upload has a user waiting for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutCause {
    Upload,
    Image,
    Repair,
    /// Moves a part that cannot be repaired, so that its intact chunks stay readable. The put does not
    /// verify the data, replaces nothing, and marks the part as corrupt.
    CorruptPart,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PieceError {
    #[error("the piece is not stored on this node")]
    NotFound,
    #[error("the stored piece is unreadable or does not match its checksums")]
    Corrupt,
    #[error("the node lacks the file descriptors or the memory to read the piece")]
    Overloaded,
    /// The piece may be intact. It is replaced like a corrupt one, unless a later read succeeds.
    #[error("the disk has not completed the read of the piece within the timeout")]
    TimedOut,
}

impl Piece {
    /// Returns a complete copy of a piece.
    pub fn from_copy(
        id: PieceId,
        storage_group: StorageGroupId,
        checksums: ChunkChecksums,
        data: Bytes,
    ) -> Self {
        let (shard, stripe_checksums, released) = Default::default();
        Self { id, storage_group, checksums, data, shard, stripe_checksums, released }
    }

    pub fn get_part_id(&self) -> PartId {
        PartId { piece: self.id, slot: self.shard.map(|shard| shard.slot) }
    }

    pub(crate) fn validate(&self, cause: PutCause) -> Result<()> {
        let (id, length) = (self.id, self.data.len());
        if length > MAX_PIECE_BYTES {
            return Err(format_error!(
                InvalidArgument,
                "length {length} of piece {id} exceeds the limit {MAX_PIECE_BYTES}"
            ));
        }
        let (chunk_count, stripe_count) =
            (length.div_ceil(CHUNK_BYTES), self.stripe_checksums.len());
        if !self.compute_info().is_valid() || stripe_count != self.shard.map_or(0, |_| chunk_count)
        {
            return Err(format_error!(
                InvalidArgument,
                "shard {:?} of piece {id} cannot have length {length} and {stripe_count} stripe \
                 checksums",
                self.shard
            ));
        }
        let mut chunks = (0..).zip(self.data.chunks(CHUNK_BYTES).zip(&self.checksums));
        let is_intact = chunks.all(|(index, (chunk, &checksum))| {
            self.released.contains(index) || compute_checksum(chunk) == checksum
        });
        if !(is_intact || cause == PutCause::CorruptPart) || self.checksums.len() != chunk_count {
            return Err(format_error!(Corruption, "piece {id} does not match its checksums"));
        }
        Ok(())
    }

    /// Returns the length without the released chunks.
    pub(crate) fn count_retained_bytes(&self) -> u64 {
        count_retained_bytes(self.data.len() as u32, &self.released).into()
    }

    pub(crate) fn compute_info(&self) -> PieceInfo {
        // Each step is a bijection, so a change to one checksum always changes the hash.
        let mix = |digest: u32, checksum: &u32| {
            (digest.rotate_left(13) ^ checksum).wrapping_mul(0x9E37_79B1)
        };
        let hash = if self.released.is_empty() { self.checksums.iter().fold(0, mix) } else { 0 };
        PieceInfo {
            id: self.id,
            storage_group: self.storage_group,
            length: self.data.len() as u32,
            // The index keeps the description of a shard in the upper 12 bits of its digest.
            digest: if self.shard.is_some() { hash >> 12 } else { hash },
            shard: self.shard,
        }
    }
}

/// Returns `length` without the chunks in `released`.
pub(crate) fn count_retained_bytes(length: u32, released: &ChunkRanges) -> u32 {
    let clip_offset = |chunk_index: u32| chunk_index.saturating_mul(CHUNK_BYTES as u32).min(length);
    let lengths = released.iter().map(|range| clip_offset(range.end) - clip_offset(range.start));
    length - lengths.sum::<u32>()
}

impl From<PutCause> for WriteCause {
    fn from(cause: PutCause) -> Self {
        match cause {
            PutCause::Upload => Self::Upload,
            PutCause::Image => Self::Image,
            PutCause::Repair | PutCause::CorruptPart => Self::Repair,
        }
    }
}

impl PieceInfo {
    pub fn get_part_id(&self) -> PartId {
        PartId { piece: self.id, slot: self.shard.map(|shard| shard.slot) }
    }

    pub(crate) fn count_chunks(&self) -> u32 {
        self.length.div_ceil(CHUNK_BYTES as u32)
    }

    /// Returns whether the lengths are consistent and within the limit.
    pub(crate) fn is_valid(&self) -> bool {
        self.shard.map_or(self.length, |shard| shard.piece_length) as usize <= MAX_PIECE_BYTES
            && self.shard.is_none_or(|shard| {
                shard.is_valid() && shard.get_length() == self.length && self.digest >> 20 == 0
            })
    }

    /// Returns whether `new` is a part of the same piece. No shard follows a copy, because no
    /// replicated group becomes coded. The digest of a corrupt part may be wrong.
    pub(crate) fn accepts_part(&self, new: &Self, is_corrupt: bool) -> bool {
        let has_same_shape = match (self.shard, new.shard) {
            (Some(shard), Some(new_shard)) => new_shard == Shard { slot: new_shard.slot, ..shard },
            (Some(shard), None) => shard.piece_length == new.length,
            (None, new_shard) => new_shard.is_none() && self.length == new.length,
        };
        let has_comparable_digests =
            !is_corrupt && self.shard == new.shard && self.digest.min(new.digest) > 0;
        has_same_shape
            && self.storage_group == new.storage_group
            && (!has_comparable_digests || self.digest == new.digest)
    }
}
