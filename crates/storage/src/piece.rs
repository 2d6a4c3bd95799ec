//! A piece and its metadata.

use bytes::Bytes;
use piecelog_proto::checksum::{ChunkChecksums, verify_chunks};
use piecelog_proto::limits::MAX_PIECE_BYTES;
use piecelog_proto::{PieceId, Result, StorageGroupId, format_error};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub id: PieceId,
    pub storage_group: StorageGroupId,
    /// The checksums that the writing client computed.
    pub checksums: ChunkChecksums,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceInfo {
    pub id: PieceId,
    pub storage_group: StorageGroupId,
    pub length: u32,
    /// A hash of the chunk checksums.
    pub digest: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PieceError {
    #[error("the piece is not stored on this node")]
    NotFound,
    #[error("the stored piece is unreadable or does not match its checksums")]
    Corrupt,
}

impl Piece {
    pub(crate) fn validate(&self) -> Result<()> {
        let (id, length) = (self.id, self.data.len());
        if length > MAX_PIECE_BYTES {
            return Err(format_error!(
                InvalidArgument,
                "length {length} of piece {id} exceeds the limit {MAX_PIECE_BYTES}"
            ));
        }
        if !verify_chunks(&self.data, &self.checksums) {
            return Err(format_error!(Corruption, "piece {id} does not match its checksums"));
        }
        Ok(())
    }

    pub(crate) fn compute_info(&self) -> PieceInfo {
        // Each step is a bijection, so a change to one checksum always changes the digest.
        let mix = |digest: u32, checksum: &u32| {
            (digest.rotate_left(13) ^ checksum).wrapping_mul(0x9E37_79B1)
        };
        PieceInfo {
            id: self.id,
            storage_group: self.storage_group,
            length: self.data.len() as u32,
            digest: self.checksums.iter().fold(0, mix),
        }
    }
}
