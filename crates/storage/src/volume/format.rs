//! The encodings of a volume's metadata. `crates/storage/README.md` describes them.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum};
use piecelog_proto::shard::Shard;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::PieceInfo;
use crate::index::{ContainerId, Location, StoredPiece};
use crate::segment::record::compute_mask;

pub(super) type BlockIndex = u16;

pub(super) const BLOCK_BYTES: usize = CHUNK_BYTES;
/// The part of a metadata block that precedes its trailer.
pub(super) const PAYLOAD_BYTES: usize = BLOCK_BYTES - 22;
const CHECKSUM_OFFSET: usize = BLOCK_BYTES - size_of::<u32>();
/// The length of a row of a copy. A row of a shard also has a stripe checksum.
pub(super) const MIN_ROW_BYTES: usize = 6;
/// An upper bound on the encoded size of an [`Entry`].
pub(super) const MAX_ENTRY_BYTES: usize = 64;
/// The block index in the row of a released chunk. Block 0 is a superblock.
pub(super) const NO_BLOCK: BlockIndex = 0;

const MAGIC: [u8; 8] = *b"PLVOLUM2";

/// Identifies the content of metadata blocks. Nonces are random, so neither blocks from an earlier
/// use nor users' data have the expected tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tag {
    pub nonce: u64,
    /// 0 for a directory or table. Batches count from 1.
    pub number: u32,
}

impl Tag {
    pub fn from_nonce(nonce: u64) -> Self {
        Self { nonce, number: 0 }
    }

    pub fn for_superblock(sequence: u64) -> Self {
        Self { nonce: u64::from_le_bytes(MAGIC), number: sequence as u32 }
    }
}

/// Blocks 0 and 1 each hold one. They are replaced one after the other, each together with its own
/// copy of the directory, so one pair survives a power loss or a bad sector.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Superblock {
    /// Increases with every directory.
    pub generation: u64,
    /// Tags the directory and the batches that follow it.
    pub nonce: u64,
    pub is_open: bool,
    pub directory_blocks: [Vec<BlockIndex>; 2],
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Directory {
    pub block_count: BlockIndex,
    pub table_nonce: u64,
    pub table_blocks: Vec<BlockIndex>,
    pub entries: Vec<Entry>,
    /// See `Layout::released_bits`.
    pub released_bits: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The encoding of `info` omits the shard.
    info: PieceInfo,
    shard: Option<Shard>,
    /// Formats 2 and 3 stored the number of the batch here.
    reserved: u64,
    /// The offset of the first row in the concatenated payloads of the table and the headers.
    pub offset: u32,
}

impl Entry {
    pub fn new(info: PieceInfo) -> Self {
        Self { info, shard: info.shard, reserved: 0, offset: 0 }
    }

    pub fn get_info(&self) -> PieceInfo {
        PieceInfo { shard: self.shard, ..self.info }
    }

    /// An empty shard has one unused row, so that each entry has its own offset.
    pub fn count_row_bytes(&self) -> usize {
        self.info.count_chunks().max(1) as usize * get_row_length(&self.get_info())
    }

    pub fn locate_in(&self, container: ContainerId) -> StoredPiece {
        StoredPiece { info: self.get_info(), location: Location { container, offset: self.offset } }
    }
}

/// Describes one chunk. A released chunk has zeros.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Row {
    pub block: BlockIndex,
    pub checksum: u32,
    /// 0 for a copy.
    pub stripe_checksum: u32,
}

pub(super) fn get_row_length(info: &PieceInfo) -> usize {
    MIN_ROW_BYTES + info.shard.map_or(0, |_| size_of::<u32>())
}

/// The stored checksum is masked with the piece ID, the chunk index and the stripe checksum. The
/// verification of a chunk therefore also detects a damaged, stale or misplaced row.
pub(super) fn encode_rows(info: &PieceInfo, rows: &[Row], output: &mut Vec<u8>) {
    let (mask, unused_rows) = (compute_mask(info.id), [Row::default()]);
    for (chunk_index, row) in (0..).zip(if rows.is_empty() { &unused_rows } else { rows }) {
        output.put_u16_le(row.block);
        output.put_u32_le(row.checksum ^ mask ^ chunk_index ^ row.stripe_checksum);
        if info.shard.is_some() {
            output.put_u32_le(row.stripe_checksum);
        }
    }
}

pub(super) fn decode_rows(info: &PieceInfo, first_chunk_index: u32, bytes: &[u8]) -> Vec<Row> {
    let mask = compute_mask(info.id);
    let decode_row = |(mut fields, chunk_index): (&[u8], u32)| {
        let (block, masked_checksum) = (fields.get_u16_le(), fields.get_u32_le());
        let stripe_checksum = info.shard.map_or(0, |_| fields.get_u32_le());
        let checksum = masked_checksum ^ mask ^ chunk_index ^ stripe_checksum;
        Row { block, checksum, stripe_checksum }
    };
    bytes
        .chunks_exact(get_row_length(info))
        .zip(first_chunk_index..info.count_chunks())
        .map(decode_row)
        .collect()
}

pub(super) fn get_block_offset(block: BlockIndex) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

pub(super) fn count_metadata_blocks(content_bytes: usize) -> usize {
    content_bytes.div_ceil(PAYLOAD_BYTES)
}

/// Splits `content` into whole metadata blocks.
pub(super) fn encode_blocks(tag: Tag, content: &[u8]) -> Vec<Bytes> {
    let part_count = count_metadata_blocks(content.len()) as u16;
    let encode_part = |(payload, part_index)| {
        MetadataBlock { tag, part_index, part_count, start: 0, payload }.encode()
    };
    content.chunks(PAYLOAD_BYTES).zip(0..).map(encode_part).collect()
}

pub(super) struct MetadataBlock<'a> {
    pub tag: Tag,
    pub part_index: u16,
    pub part_count: u16,
    /// The offset of `payload` in the block. The bytes before it are the last chunk of a piece.
    pub start: usize,
    pub payload: &'a [u8],
}

impl MetadataBlock<'_> {
    /// Returns the block from `start` on: the payload, zeros and the trailer.
    pub fn encode(&self) -> Bytes {
        assert!(self.start + self.payload.len() <= PAYLOAD_BYTES, "the payload fits in its block");
        let mut bytes = Vec::with_capacity(BLOCK_BYTES - self.start);
        bytes.put_slice(self.payload);
        bytes.resize(PAYLOAD_BYTES - self.start, 0);
        bytes.put_u64_le(self.tag.nonce);
        bytes.put_u32_le(self.tag.number);
        bytes.put_u16_le(self.part_index);
        bytes.put_u16_le(self.part_count);
        bytes.put_u16_le(self.start as u16);
        bytes.put_u32_le(compute_checksum(&bytes));
        bytes.into()
    }
}

/// Returns `None` if `block` is damaged or has another nonce.
pub(super) fn decode_block(block: &[u8], nonce: u64) -> Option<MetadataBlock<'_>> {
    let mut fields = block.get(PAYLOAD_BYTES..BLOCK_BYTES)?;
    let tag = Tag { nonce: fields.get_u64_le(), number: fields.get_u32_le() };
    let (part_index, part_count) = (fields.get_u16_le(), fields.get_u16_le());
    let start = usize::from(fields.get_u16_le());
    let payload = block.get(start..PAYLOAD_BYTES)?;
    (tag.nonce == nonce && compute_checksum(&block[start..CHECKSUM_OFFSET]) == fields.get_u32_le())
        .then_some(MetadataBlock { tag, part_index, part_count, start, payload })
}

/// Returns the padded content that starts in the first of `blocks`, unless a part is missing.
pub(super) fn decode_blocks(tag: Tag, blocks: &[Bytes]) -> Option<Vec<u8>> {
    let mut content = Vec::new();
    for (block, part_index) in blocks.iter().zip(0..) {
        let block = decode_block(block, tag.nonce)
            .filter(|block| (block.tag.number, block.part_index) == (tag.number, part_index))?;
        content.extend_from_slice(block.payload);
        if part_index + 1 == block.part_count {
            return Some(content);
        }
    }
    blocks.is_empty().then_some(content)
}

/// Decodes the value at the start of `content`, and also returns its encoded length.
pub(super) fn decode_prefix<T: DeserializeOwned>(content: &[u8]) -> Option<(T, usize)> {
    let (value, remainder) = postcard::take_from_bytes(content).ok()?;
    Some((value, content.len() - remainder.len()))
}

/// Returns the first block of each run of consecutive blocks in `rows`, and the range that it holds
/// of the `length` bytes that the rows describe. Released chunks are left out.
pub(super) fn list_extents(
    rows: &[Row],
    length: usize,
) -> impl Iterator<Item = (BlockIndex, Range<usize>)> {
    let is_consecutive = |left: &Row, right: &Row| {
        left.block != NO_BLOCK && left.block.checked_add(1) == Some(right.block)
    };
    let mut end = 0;
    rows.chunk_by(is_consecutive).filter_map(move |run| {
        let start = end;
        end = length.min(start + run.len() * BLOCK_BYTES);
        (run[0].block != NO_BLOCK).then_some((run[0].block, start..end))
    })
}
