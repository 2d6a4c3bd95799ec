//! A *window*: ranges of one version that are resolved and fetched together.

use std::iter::{self, Peekable};
use std::ops::Range;

use bytes::{BufMut, Bytes};
use piecelog_proto::ByteRange;
use piecelog_proto::limits::MAX_RESOLVE_RANGES;
use smallvec::SmallVec;

use super::fetch::FragmentData;
use super::layout::FragmentLayout;

/// An extent of this size is returned as it arrived, without a copy, unless it is striped.
const MIN_CHUNK_BYTES: u64 = 128 << 10;
/// Other data is assembled in buffers of this size, which fit in the CPU's cache.
const MAX_COPIED_CHUNK_BYTES: u64 = 256 << 10;

/// Ascending and disjoint ranges, none of which is empty.
pub(crate) type WindowRanges = SmallVec<[ByteRange; 1]>;

/// Divides ascending and disjoint `ranges` into windows of at most `window_bytes`.
pub(crate) fn split_windows(
    ranges: impl Iterator<Item = ByteRange>,
    window_bytes: usize,
) -> impl Iterator<Item = WindowRanges> {
    let mut ranges = ranges.filter(|range| !range.is_empty()).peekable();
    iter::repeat_with(move || take_window(&mut ranges, window_bytes as u64))
        .take_while(|window| !window.is_empty())
}

fn take_window(
    ranges: &mut Peekable<impl Iterator<Item = ByteRange>>,
    window_bytes: u64,
) -> WindowRanges {
    let mut window = WindowRanges::new();
    if let Some(range) = ranges.peek_mut().filter(|range| range.len() > window_bytes) {
        // An aligned boundary avoids splitting the pieces of images and large writes.
        let end = (range.start + 1).next_multiple_of(window_bytes);
        window.push(ByteRange::new(range.start, end));
        range.start = end;
        return window;
    }
    let mut free_bytes = window_bytes;
    while window.len() < MAX_RESOLVE_RANGES
        && let Some(range) = ranges.next_if(|range| range.len() <= free_bytes)
    {
        free_bytes -= range.len();
        window.push(range);
    }
    window
}

/// The fetched data of a window. Its *content* is the concatenation of its ranges.
pub(crate) struct Window {
    pub(crate) ranges: WindowRanges,
    pub(crate) layout: FragmentLayout,
    /// The data of each fragment of `layout`.
    pub(crate) fragment_data: Vec<FragmentData>,
    /// Whether the fragments of the first resolution could not be fetched.
    pub(crate) was_resolved_again: bool,
}

impl Window {
    pub(crate) fn count_bytes(&self) -> usize {
        self.ranges.iter().map(|range| range.len() as usize).sum()
    }

    /// Returns the data of the extents within `range` in file order. Each item has a file offset,
    /// a buffer and a range of that buffer.
    fn locate_data(&self, range: ByteRange) -> impl Iterator<Item = (u64, &Bytes, Range<usize>)> {
        let FragmentLayout { extents, fragments, fragment_indexes } = &self.layout;
        let start_index = extents.partition_point(|extent| extent.range.end <= range.start);
        let end_index = extents.partition_point(|extent| extent.range.start < range.end);
        (start_index..end_index).flat_map(move |extent_index| {
            let (extent, index) =
                (extents[extent_index].clip_to(range), fragment_indexes[extent_index]);
            let (span, mut end) = (extent.piece_offset..extent.get_piece_end(), extent.range.start);
            let parts = self.fragment_data[index].locate_span(fragments[index].span.offset, span);
            parts.map(move |(buffer, part)| {
                end += part.len() as u64;
                (end - part.len() as u64, buffer, part)
            })
        })
    }

    /// Returns the data of the extents in file order, as slices with their file offsets.
    pub(crate) fn list_slices(&self) -> impl Iterator<Item = (u64, Bytes)> {
        let parts = self.locate_data(ByteRange::new(0, u64::MAX));
        parts.map(|(offset, buffer, part)| (offset, buffer.slice(part)))
    }

    fn copy_range(&self, range: ByteRange, output: &mut impl BufMut) {
        let end = self.locate_data(range).fold(range.start, |end, (offset, buffer, part)| {
            if offset > end {
                output.put_bytes(0, (offset - end) as usize);
            }
            output.put_slice(&buffer[part.clone()]);
            offset + part.len() as u64
        });
        output.put_bytes(0, (range.end - end) as usize);
    }

    /// Writes the content to `output`, which must have room for it.
    pub(crate) fn copy_content(&self, output: &mut impl BufMut) {
        self.ranges.iter().for_each(|&range| self.copy_range(range, output));
    }

    /// Returns the content as one buffer.
    pub(crate) fn into_bytes(self) -> Bytes {
        let byte_count = self.count_bytes();
        match self.list_slices().next() {
            None => vec![0; byte_count].into(),
            Some((_, data)) if data.len() == byte_count => data,
            Some(_) => {
                let mut content = Vec::with_capacity(byte_count);
                self.copy_content(&mut content);
                content.into()
            }
        }
    }

    /// Returns the content as consecutive buffers. Small slices are copied only when their buffer
    /// is requested, so that it is still in the CPU's cache when the consumer reads it.
    pub(crate) fn into_chunks(mut self) -> impl Iterator<Item = Bytes> + Send {
        let mut ranges = std::mem::take(&mut self.ranges).into_iter().peekable();
        iter::from_fn(move || {
            ranges.next_if(|range| range.is_empty());
            let range = ranges.peek_mut()?;
            let chunk = self.read_prefix(*range);
            range.start += chunk.len() as u64;
            Some(chunk)
        })
    }

    fn read_prefix(&self, mut range: ByteRange) -> Bytes {
        let max_end = range.end.min(range.start + MAX_COPIED_CHUNK_BYTES);
        let mut parts = self.locate_data(range).take_while(|&(offset, ..)| offset < max_end);
        let min_length = MIN_CHUNK_BYTES.min(range.len()) as usize;
        range.end = match parts.find(|(.., part)| part.len() >= min_length) {
            Some((offset, buffer, part)) if offset == range.start => return buffer.slice(part),
            Some((offset, ..)) => offset,
            None => max_end,
        };
        let mut chunk = Vec::with_capacity(range.len() as usize);
        self.copy_range(range, &mut chunk);
        chunk.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::overlay::Extent;
    use crate::read::overlay::tests::build_location;

    #[test]
    fn long_ranges_are_split_at_aligned_offsets_and_short_ones_are_grouped() {
        let ranges = [(3, 25), (30, 32), (40, 40), (50, 59)];
        let ranges = ranges.into_iter().map(|(start, end)| ByteRange::new(start, end));
        let windows: Vec<Vec<_>> = split_windows(ranges, 10)
            .map(|window| window.iter().map(|range| (range.start, range.end)).collect())
            .collect();
        let expected = [vec![(3, 10)], vec![(10, 20)], vec![(20, 25), (30, 32)], vec![(50, 59)]];
        assert_eq!(windows, expected);
    }

    #[test]
    fn holes_read_as_zeros() {
        let extents = [(11, 13, 5), (20, 21, 8)].map(|(start, end, piece_offset)| Extent {
            range: ByteRange::new(start, end),
            piece: build_location(1),
            piece_offset,
        });
        let window = Window {
            ranges: [ByteRange::new(10, 14), ByteRange::new(20, 22)].into_iter().collect(),
            layout: FragmentLayout::new(extents.into(), 1),
            fragment_data: vec![Bytes::from_static(b"ab-c").into()],
            was_resolved_again: false,
        };
        assert_eq!(window.into_bytes(), &b"\0ab\0c\0"[..]);
    }

    #[test]
    fn small_extents_are_copied_into_several_chunks() {
        let data = Bytes::from_iter((0..1_000_000_u32).map(|index| (index % 251) as u8));
        let mut expected = vec![0; data.len()];
        let extents = (0..1000).map(|index| {
            let (start, end) = (index * 1000 + 1, index * 1000 + 900);
            expected[start..end].copy_from_slice(&data[start..end]);
            let range = ByteRange::new(start as u64, end as u64);
            Extent { range, piece: build_location(1), piece_offset: start as u32 }
        });
        let window = Window {
            ranges: [ByteRange::new(0, data.len() as u64)].into(),
            layout: FragmentLayout::new(extents.collect(), 4096),
            fragment_data: vec![data.slice(1..).into()],
            was_resolved_again: false,
        };
        let chunks = Vec::from_iter(window.into_chunks());
        assert!(chunks.len() == 4 && chunks.concat() == expected);
    }
}
