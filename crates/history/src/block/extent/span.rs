//! A span: entries of consecutive blocks that refer to consecutive bytes of one piece.

use piecelog_proto::{LeaseId, Sequence, StorageGroupId, Version};
use serde::{Deserialize, Serialize};

use super::{BLOCKS_PER_EXTENT, BlockMask};
use crate::block::Entry;
use crate::block::archive::{HiddenEntry, NEVER};

/// The offsets of `entry` are relative to the extent. Only a single row can span blocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Span {
    pub entry: Entry,
    hidden_at: Version,
}

impl Span {
    pub fn new(HiddenEntry { entry, hidden_at }: HiddenEntry, offset: u32, shift: u32) -> Self {
        let start = (offset << shift) + entry.start;
        Self { entry: Entry { start, visible_bytes: 0, ..entry }, hidden_at }
    }

    pub fn get_blocks(self, block_shift: u32) -> BlockMask {
        let (first, last) = (self.entry.start, self.entry.get_end() - 1);
        (u64::MAX << (first >> block_shift)) & (u64::MAX >> (63 - (last >> block_shift)))
    }

    /// Returns the entry of one of its blocks.
    pub fn clip(self, offset: u32, block_shift: u32) -> HiddenEntry {
        let (mut entry, block_start) = (self.entry, offset << block_shift);
        if entry.row_count == 1 {
            let start = entry.start.max(block_start);
            let length = entry.get_end().min(block_start + (1 << block_shift)) - start;
            let skipped_bytes = entry.get_piece().map_or(0, |_| start - entry.start);
            let piece_offset = entry.piece_offset + skipped_bytes;
            entry = Entry { start, length, stride: length, piece_offset, ..entry };
        }
        entry.start -= block_start;
        HiddenEntry { entry, hidden_at: self.hidden_at }
    }

    pub fn is_valid(self, block_bytes: u32) -> bool {
        let entry = self.entry;
        entry.is_within_block(block_bytes * BLOCKS_PER_EXTENT as u32)
            && entry.is_within_piece(u32::MAX as usize)
            && (entry.row_count == 1 || self.get_blocks(block_bytes.ilog2()).count_ones() == 1)
    }

    fn is_continued_by(self, next: Self, block_shift: u32) -> bool {
        let Entry { start, length, piece_offset, .. } = self.entry;
        let continuation = Entry {
            start: start + length,
            length: next.entry.length,
            stride: next.entry.stride,
            piece_offset: self.entry.get_piece().map_or(0, |_| piece_offset + length),
            ..self.entry
        };
        next == Self { entry: continuation, ..self }
            && self.entry.row_count == 1
            && next.entry.start.trailing_zeros() >= block_shift
            && self.entry.get_pack_number().is_none()
    }
}

/// Sorts the spans of single blocks and merges them. The flag of a result is set if that of any of
/// its parts is.
pub(super) fn merge_spans(mut spans: Vec<(Span, bool)>, block_shift: u32) -> Vec<(Span, bool)> {
    spans.sort_by_key(|(span, _)| (span.hidden_at, span.entry.rank, span.entry.start));
    spans.dedup_by(|(next, next_flag), (previous, flag)| {
        let is_merged = previous.is_continued_by(*next, block_shift);
        if is_merged {
            previous.entry.length += next.entry.length;
            previous.entry.stride = previous.entry.length;
            *flag |= *next_flag;
        }
        is_merged
    });
    spans
}

/// Describes a span, given the previous one. Omitted fields are equal.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum SpanDelta {
    /// The adjacent bytes, from the start of another piece of the same lease and length.
    Successor {
        sequence_step: i64,
        storage_group: StorageGroupId,
    },
    /// One row from the start of any piece.
    Piece {
        version_step: i64,
        gap: u32,
        length: u32,
        piece: (LeaseId, Sequence, StorageGroupId),
    },
    /// The next bytes of the same piece, after a hole.
    Continuation {
        gap: u32,
        length: u32,
    },
    Complete(Span),
}

impl SpanDelta {
    fn new(previous: Span, span: Span) -> Self {
        let Entry { length, lease, sequence, storage_group, .. } = span.entry;
        let gap = span.entry.start.wrapping_sub(previous.entry.start + previous.entry.length);
        let sequence_step = sequence.0.wrapping_sub(previous.entry.sequence.0) as i64;
        let version_step = span.entry.version.0.wrapping_sub(previous.entry.version.0) as i64;
        let candidates = [
            Self::Successor { sequence_step, storage_group },
            Self::Continuation { gap, length },
            Self::Piece { version_step, gap, length, piece: (lease, sequence, storage_group) },
        ];
        let delta = candidates.into_iter().find(|delta| delta.apply_to(previous) == span);
        delta.unwrap_or(Self::Complete(span))
    }

    fn apply_to(self, previous: Span) -> Span {
        let base = previous.entry;
        let build_row = |gap: u32, length| Entry {
            start: base.start.wrapping_add(base.length).wrapping_add(gap),
            length,
            stride: length,
            row_count: 1,
            piece_offset: 0,
            ..base
        };
        let entry = match self {
            Self::Successor { sequence_step, storage_group } => Entry {
                sequence: Sequence(base.sequence.0.wrapping_add_signed(sequence_step)),
                storage_group,
                ..build_row(0, base.length)
            },
            Self::Piece { version_step, gap, length, piece: (lease, sequence, storage_group) } => {
                let version = Version(base.version.0.wrapping_add_signed(version_step));
                Entry { version, lease, sequence, storage_group, ..build_row(gap, length) }
            }
            Self::Continuation { gap, length } => Entry {
                piece_offset: base.piece_offset.wrapping_add(base.length),
                ..build_row(gap, length)
            },
            Self::Complete(span) => return span,
        };
        Span { entry, ..previous }
    }
}

/// Returns the span that precedes the first. It resembles the usual one.
fn create_initial_span() -> Span {
    let rank = crate::block::entry::FIRST_IMAGE_RANK;
    Span { entry: Entry { version: Version(1), rank, ..Entry::default() }, hidden_at: NEVER }
}

pub(super) fn encode_spans(spans: impl Iterator<Item = Span>) -> Box<[u8]> {
    let mut previous = create_initial_span();
    let encode_span = |bytes, span| {
        let delta = SpanDelta::new(std::mem::replace(&mut previous, span), span);
        postcard::to_extend(&delta, bytes).expect("a vector accepts any encoding")
    };
    spans.fold(Vec::new(), encode_span).as_slice().into()
}

/// Malformed bytes give `None`, after which the caller must stop.
pub(super) fn decode_spans(mut bytes: &[u8]) -> impl Iterator<Item = Option<Span>> {
    let mut span = create_initial_span();
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let delta: SpanDelta;
            (delta, bytes) = postcard::take_from_bytes(bytes).ok()?;
            span = delta.apply_to(span);
            Some(span)
        })
    })
}
