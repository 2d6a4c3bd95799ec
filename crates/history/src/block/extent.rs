//! An extent: the *sealed* blocks among 64 consecutive ones, in a form without per-block memory.
//!
//! Sealing merges the entries that continue each other across blocks into *spans*, and encodes
//! those. Decoding a block gives one that answers every query about a retained version as the
//! original did. A sealed block never changes: it is decoded and leaves its extent first.
//!
//! Reference counts stay those of the decoded entries. Only a piece whose sole reference is one
//! span needs no count, and is [`Liveness::Sealed`]. All blocks of such a span are sealed.

mod normalization;
mod span;

use std::collections::BTreeMap;

use piecelog_proto::Version;
use piecelog_proto::codec::compact;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::span::{Span, decode_spans, encode_spans, merge_spans};
use super::{Block, Entry};
use crate::context::Context;
use crate::leases::{LeaseTable, Liveness};
use crate::pieces::SequenceKey;
use crate::versions::VersionLog;

pub const BLOCKS_PER_EXTENT: u64 = u64::BITS as u64;
/// The memory of an extent without its variable parts, including the liveness bits of its pieces.
const EMPTY_EXTENT_BYTES: u64 = 140;
/// The memory of a hold, in an extent and in the index.
const HOLD_BYTES: u64 = 40;
/// Decoding this many bytes takes one budget unit.
const DECODED_BYTES_PER_UNIT: usize = 4;

/// A set of the blocks of one extent. Bit `i` is the block at offset `i`.
pub type BlockMask = u64;

pub(crate) fn iter_offsets(mut mask: BlockMask) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let offset = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(offset)
    })
}

/// Returns the index of the extent of a block, and the offset of the block in it.
pub(crate) fn locate_block(block_index: u64) -> (u64, u32) {
    (block_index / BLOCKS_PER_EXTENT, (block_index % BLOCKS_PER_EXTENT) as u32)
}

/// The blocks that share a `last_version` and an encoding of their pruned writes.
type Attributes<'a> = (BlockMask, Version, &'a [u8]);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The blocks that are still sealed. The encodings may also describe others.
    pub blocks: BlockMask,
    /// Includes the blocks that show only a part of some piece, which may thus have dead chunks.
    pub partial_blocks: BlockMask,
    /// Whether any entry overwrites a part of a visible one.
    pub has_overwrites: bool,
    /// The total length of the data entries of `blocks`.
    pub data_bytes: u64,
    /// The holds for which the blocks keep entries or pruned writes.
    pub holds: Box<[Version]>,
    block_shift: u32,
    spans: Box<[u8]>,
    attributes: Box<[u8]>,
}

impl Extent {
    /// Seals `blocks`, whose pieces must not be [`Liveness::Sealed`]. `holds` are those for which
    /// pruning has listed them.
    pub fn new(
        blocks: Vec<(u32, Block)>,
        mut holds: Vec<Version>,
        versions: &VersionLog,
        context: &mut Context,
    ) -> Self {
        let block_shift = context.options.block_bytes.ilog2();
        let mut extent = Self { block_shift, ..Self::default() };
        let (mut spans, mut masks) = (Vec::new(), BTreeMap::<_, BlockMask>::new());
        for (offset, mut block) in blocks {
            let entries = block.normalize_entries(versions, context, |hold| holds.push(hold));
            spans.extend(entries.into_iter().map(|(hidden, is_overwritten)| {
                (Span::new(hidden, offset, block_shift), is_overwritten)
            }));
            *masks.entry((block.last_version, block.pruned_writes.encode())).or_default() |=
                1 << offset;
            extent.blocks |= 1 << offset;
        }
        let spans = merge_spans(spans, block_shift);
        for &(span, is_overwritten) in &spans {
            extent.add_span(span, is_overwritten, context);
        }
        holds.sort_unstable();
        holds.dedup();
        let attributes = masks.iter().flat_map(|((last_version, writes), &mask)| {
            compact::encode::<Attributes>(&(mask, *last_version, writes))
        });
        Self {
            holds: holds.into(),
            spans: encode_spans(spans.into_iter().map(|(span, _)| span)),
            attributes: attributes.collect(),
            ..extent
        }
    }

    fn add_span(&mut self, span: Span, is_overwritten: bool, context: &mut Context) {
        let Some(piece) = span.entry.get_piece() else { return };
        let (blocks, byte_count) = (span.get_blocks(self.block_shift), span.entry.count_bytes());
        self.data_bytes += u64::from(byte_count);
        self.has_overwrites |= is_overwritten;
        if span.entry.get_pack_number().is_some() {
            // A pack finds its own dead chunks.
            return;
        }
        let is_whole = (context.pieces.get(&piece.key))
            .is_none_or(|counted| (span.entry.piece_offset, byte_count) == (0, counted.length));
        if is_overwritten || !is_whole {
            self.partial_blocks |= blocks;
        } else {
            context.seal_piece(piece.key, blocks.count_ones());
        }
    }

    pub fn contains_block(&self, offset: u32) -> bool {
        self.blocks >> offset & 1 == 1
    }

    pub fn count_memory_bytes(&self) -> u64 {
        EMPTY_EXTENT_BYTES
            + (self.spans.len() + self.attributes.len()) as u64
            + self.holds.len() as u64 * HOLD_BYTES
    }

    pub fn get_encoding(&self) -> (&[u8], &[u8]) {
        (&self.spans, &self.attributes)
    }

    /// Estimates the budget units for decoding one block.
    pub fn estimate_decoding_units(&self) -> usize {
        (self.spans.len() + self.attributes.len()) / DECODED_BYTES_PER_UNIT
    }

    /// Iterates over the spans that have an entry in `blocks`, each with those of its blocks.
    fn iter_spans(&self, blocks: BlockMask) -> impl Iterator<Item = (Span, BlockMask)> {
        let spans = decode_spans(&self.spans).map_while(|span| span);
        (spans.map(move |span| (span, span.get_blocks(self.block_shift) & blocks)))
            .filter(|&(_, blocks)| blocks != 0)
    }

    fn find_attributes(&self, offset: u32) -> Option<Attributes<'_>> {
        let mut bytes = &self.attributes[..];
        std::iter::from_fn(|| {
            let attributes: Attributes;
            (attributes, bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(attributes)
        })
        .find(|(blocks, ..)| blocks >> offset & 1 == 1)
    }

    pub fn get_last_version(&self, offset: u32) -> Version {
        self.find_attributes(offset).expect("a sealed block has attributes").1
    }

    pub fn decode_block(&self, offset: u32) -> Block {
        let spans = self.iter_spans(1 << offset);
        let entries = spans.map(|(span, _)| span.clip(offset, self.block_shift)).collect();
        self.build_block(offset, entries).expect("a sealed block has valid attributes")
    }

    pub fn decode_blocks(&self) -> Vec<(u32, Block)> {
        let mut entries = vec![Vec::new(); BLOCKS_PER_EXTENT as usize];
        for (span, blocks) in self.iter_spans(self.blocks) {
            for offset in iter_offsets(blocks) {
                entries[offset as usize].push(span.clip(offset, self.block_shift));
            }
        }
        let blocks = iter_offsets(self.blocks).map(|offset| {
            let block = self.build_block(offset, std::mem::take(&mut entries[offset as usize]));
            (offset, block.expect("a sealed block has valid attributes"))
        });
        blocks.collect()
    }

    fn build_block(&self, offset: u32, entries: Vec<super::archive::HiddenEntry>) -> Option<Block> {
        let (_, last_version, writes) = self.find_attributes(offset)?;
        Some(Block::from_sealed(entries, last_version, super::PrunedWrites::decode(writes)?))
    }

    /// Gives a reference count to each piece of `blocks` that has none, which must precede any copy
    /// or release of their entries. Returns the blocks of all spans of data that it has visited.
    pub fn count_references(&self, blocks: BlockMask, context: &mut Context) -> BlockMask {
        let mut spanned_blocks = 0;
        for (span, _) in self.iter_spans(blocks & self.blocks) {
            if let Some(piece) = span.entry.get_piece() {
                let blocks = span.get_blocks(self.block_shift);
                context.unseal_piece(piece.key, blocks.count_ones(), span.entry.count_bytes());
                spanned_blocks |= blocks;
            }
        }
        spanned_blocks & self.blocks
    }

    /// Removes a block, and returns it and the blocks with which it shares a span.
    pub fn take_block(&mut self, offset: u32, context: &mut Context) -> (Block, BlockMask) {
        let block = self.decode_block(offset);
        let spanned_blocks = self.count_references(1 << offset, context);
        let hidden_sizes =
            block.iter_hidden_data().map(|(_, entry)| u64::from(entry.count_bytes()));
        self.data_bytes -= block.usage.stored_bytes + hidden_sizes.sum::<u64>();
        self.partial_blocks |= spanned_blocks;
        self.blocks &= !(1 << offset);
        (block, spanned_blocks)
    }

    /// Checks a restored extent. It reports each [`Liveness::Sealed`] piece to `on_reference` as an
    /// `Err`, and each entry of the other spans as `Ok`.
    pub fn is_valid(
        &self,
        block_bytes: u32,
        max_version: Version,
        leases: &LeaseTable,
        mut on_reference: impl FnMut(Result<&Entry, SequenceKey>),
    ) -> bool {
        let is_valid_span =
            |span: Option<Span>| span.is_some_and(|span| span.is_valid(block_bytes));
        if self.blocks == 0
            || self.block_shift != block_bytes.ilog2()
            || !decode_spans(&self.spans).all(is_valid_span)
        {
            return false;
        }
        let (mut last_versions, mut checked_blocks) = (SmallVec::<[_; 4]>::new(), 0);
        while let Some(offset) = iter_offsets(self.blocks & !checked_blocks).next() {
            let attributes = self.find_attributes(offset).filter(|&(blocks, version, writes)| {
                blocks & checked_blocks == 0
                    && version <= max_version
                    && super::PrunedWrites::decode(writes).is_some()
            });
            let Some((blocks, last_version, _)) = attributes else { return false };
            last_versions.push((blocks, last_version));
            checked_blocks |= blocks;
        }
        let mut data_bytes = 0;
        for (span, blocks) in self.iter_spans(self.blocks) {
            let is_older =
                |&(others, version)| others & blocks != 0 && version < span.entry.version;
            if last_versions.iter().any(is_older) {
                return false;
            }
            let Some(piece) = span.entry.get_piece() else { continue };
            if leases.get_liveness(piece.key) != Liveness::Sealed {
                for offset in iter_offsets(blocks) {
                    let entry = span.clip(offset, self.block_shift).entry;
                    data_bytes += u64::from(entry.count_bytes());
                    on_reference(Ok(&entry));
                }
            } else if blocks == span.get_blocks(self.block_shift) {
                data_bytes += u64::from(span.entry.count_bytes());
                on_reference(Err(piece.key));
            } else {
                return false;
            }
        }
        data_bytes == self.data_bytes
    }
}
