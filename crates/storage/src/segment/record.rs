//! The stored form of a piece: its chunk checksums, followed by its data.
//!
//! Each stored checksum is masked with a hash of the piece ID, so that the intact record of
//! another piece, such as an old one that a lost write left in place, fails verification.

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use piecelog_proto::PieceId;
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums, compute_checksum, verify_chunks};
use serde::{Deserialize, Serialize};

use crate::index::{ContainerId, Location, StoredPiece};
use crate::piece::{Piece, PieceInfo, VerifiedChunks};

const CHECKSUM_BYTES: usize = size_of::<u32>();
/// An upper bound on the encoded size of a [`PieceInfo`] or [`FooterEntry`] within a list.
pub(crate) const MAX_ENTRY_BYTES: u64 = 48;

/// The footer of a segment is a list of these, in offset order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FooterEntry {
    pub info: PieceInfo,
    /// The file offset of the record.
    pub offset: u32,
}

impl FooterEntry {
    pub fn get_end_offset(&self) -> u64 {
        u64::from(self.offset) + u64::from(compute_record_length(self.info.length))
    }

    pub fn locate_in(&self, container: ContainerId) -> StoredPiece {
        StoredPiece { info: self.info, location: Location { container, offset: self.offset } }
    }
}

pub(crate) fn compute_record_length(piece_length: u32) -> u32 {
    compute_data_offset(piece_length) as u32 + piece_length
}

/// Returns an upper bound on the space that a piece needs in a segment, without padding.
pub(crate) fn compute_stored_bytes(piece_length: u32) -> u64 {
    u64::from(compute_record_length(piece_length)) + 2 * MAX_ENTRY_BYTES
}

fn compute_data_offset(piece_length: u32) -> usize {
    (piece_length as usize).div_ceil(CHUNK_BYTES) * CHECKSUM_BYTES
}

/// Returns the ranges of a record that hold the checksums and data of the chunks touching `span`.
pub(crate) fn locate_chunks(piece_length: u32, span: &Range<u32>) -> (Range<usize>, Range<usize>) {
    let first_chunk = span.start as usize / CHUNK_BYTES;
    let end_chunk = (span.end as usize).div_ceil(CHUNK_BYTES);
    let data_offset = compute_data_offset(piece_length);
    let data_end = (end_chunk * CHUNK_BYTES).min(piece_length as usize);
    (
        first_chunk * CHECKSUM_BYTES..end_chunk * CHECKSUM_BYTES,
        data_offset + first_chunk * CHUNK_BYTES..data_offset + data_end,
    )
}

/// Returns the entries of consecutive records that start at `offset`.
pub(crate) fn assign_offsets(infos: Vec<PieceInfo>, mut offset: u32) -> Vec<FooterEntry> {
    let assign_offset = |info: PieceInfo| {
        let entry = FooterEntry { info, offset };
        offset += compute_record_length(info.length);
        entry
    };
    infos.into_iter().map(assign_offset).collect()
}

/// Returns buffers whose concatenation is the records of `pieces`. It does not copy their data.
pub(crate) fn encode_records(pieces: &[Piece]) -> Vec<Bytes> {
    let checksum_count: usize = pieces.iter().map(|piece| piece.checksums.len()).sum();
    let mut checksums = BytesMut::with_capacity(checksum_count * CHECKSUM_BYTES);
    let encode_record = |piece: &Piece| {
        let mask = compute_mask(piece.id);
        piece.checksums.iter().for_each(|checksum| checksums.put_u32_le(checksum ^ mask));
        [checksums.split().freeze(), piece.data.clone()]
    };
    pieces.iter().flat_map(encode_record).collect()
}

/// Verifies the content of the two ranges that [`locate_chunks`] returns.
pub(crate) fn decode_chunks(id: PieceId, checksums: &[u8], data: Bytes) -> Option<VerifiedChunks> {
    let checksums = decode_checksums(id, checksums);
    verify_chunks(&data, &checksums).then_some(VerifiedChunks {
        checksums,
        data,
        ..Default::default()
    })
}

pub(crate) fn decode_checksums(id: PieceId, stored: &[u8]) -> ChunkChecksums {
    let mask = compute_mask(id);
    stored.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes) ^ mask).collect()
}

pub(crate) fn compute_mask(id: PieceId) -> u32 {
    let words = [u64::from(id.group.0), id.lease.0, id.sequence.0];
    compute_checksum(words.map(u64::to_le_bytes).as_flattened())
}
