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
    /// Returns the bytes `span` of the piece as consecutive slices, without a copy. The fragment
    /// starts at `fragment_offset` in the piece.
    pub(crate) fn list_slices(
        &self,
        fragment_offset: u32,
        span: Range<u32>,
    ) -> impl Iterator<Item = Bytes> {
        let slice = |data: &Bytes, offset: u32, range: Range<u32>| {
            data.slice((range.start - offset) as usize..(range.end - offset) as usize)
        };
        match self {
            Self::Contiguous(data) => Either::Left(iter::once(slice(data, fragment_offset, span))),
            Self::Striped(parts) => {
                let striping = Striping { data_count: parts.len() as u8 };
                Either::Right(striping.split_span(span).map(move |(slot, range)| {
                    slice(
                        &parts[slot],
                        striping.count_slot_bytes(fragment_offset, slot as u8),
                        range,
                    )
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
