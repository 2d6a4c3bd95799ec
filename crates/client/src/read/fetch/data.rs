//! The fetched bytes of a fragment, left in the buffers in which they arrived.

use std::iter;
use std::ops::Range;

use bytes::Bytes;
use itertools::Either;
use piecelog_erasure::Striping;

#[derive(Clone, Debug)]
pub(crate) enum FragmentData {
    Contiguous(Bytes),
    /// The fragment's bytes in each data shard, in slot order.
    Striped(Box<[Bytes]>),
}

impl FragmentData {
    /// Returns the buffers, and the ranges within them, whose concatenation is the bytes `span` of
    /// the piece. The fragment starts at `fragment_offset` in the piece.
    pub(crate) fn locate_span(
        &self,
        fragment_offset: u32,
        span: Range<u32>,
    ) -> impl Iterator<Item = (&Bytes, Range<usize>)> {
        let shift_range = |range: Range<u32>, offset: u32| {
            (range.start - offset) as usize..(range.end - offset) as usize
        };
        match self {
            Self::Contiguous(data) => {
                Either::Left(iter::once((data, shift_range(span, fragment_offset))))
            }
            Self::Striped(parts) => {
                let striping = Striping { data_count: parts.len() as u8 };
                Either::Right(striping.split_span(span).map(move |(slot, range)| {
                    let offset = striping.count_slot_bytes(fragment_offset, slot as u8);
                    (&parts[slot], shift_range(range, offset))
                }))
            }
        }
    }
}

impl From<Bytes> for FragmentData {
    fn from(data: Bytes) -> Self {
        Self::Contiguous(data)
    }
}
