//! A *window*: ranges of one version that are resolved and fetched together.

use std::iter::{self, Peekable};

use bytes::{BufMut, Bytes};
use piecelog_proto::ByteRange;
use piecelog_proto::limits::MAX_RESOLVE_RANGES;
use smallvec::SmallVec;

use super::fetch::FragmentData;
use super::layout::FragmentLayout;

/// Slices of this average size are returned as they arrived, without a copy.
const MIN_CHUNK_BYTES: usize = 128 << 10;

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

    /// Returns the data of the extents in file order, as slices with their file offsets.
    pub(crate) fn list_slices(&self) -> impl Iterator<Item = (u64, Bytes)> {
        let FragmentLayout { extents, fragments, fragment_indexes } = &self.layout;
        extents.iter().zip(fragment_indexes).flat_map(|(extent, &index)| {
            let span = extent.piece_offset..extent.get_piece_end();
            let slices = self.fragment_data[index].list_slices(fragments[index].span.offset, span);
            slices.scan(extent.range.start, |offset, data| {
                Some((std::mem::replace(offset, *offset + data.len() as u64), data))
            })
        })
    }

    /// Returns the content as consecutive parts, each a number of zeros followed by data.
    fn list_parts(&self) -> impl Iterator<Item = (usize, Bytes)> {
        let (mut slices, mut ranges) = (self.list_slices().peekable(), self.ranges.iter());
        let mut remaining = ByteRange::new(0, 0);
        iter::from_fn(move || {
            if remaining.is_empty() {
                remaining = *ranges.next()?;
            }
            let slice = slices.next_if(|(offset, _)| *offset < remaining.end);
            let (offset, data) = slice.unwrap_or((remaining.end, Bytes::new()));
            let zero_count = (offset - remaining.start) as usize;
            remaining.start = offset + data.len() as u64;
            Some((zero_count, data))
        })
    }

    /// Writes the content to `output`, which must have room for it.
    pub(crate) fn copy_content(&self, output: &mut impl BufMut) {
        copy_parts(self.list_parts(), output);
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
    pub(crate) fn into_chunks(self) -> impl Iterator<Item = Bytes> + Send {
        let extents = &self.layout.extents;
        let data_bytes: usize = extents.iter().map(|extent| extent.range.len() as usize).sum();
        let mut parts = Vec::from_iter(self.list_parts()).into_iter();
        let has_large_slices =
            data_bytes == self.count_bytes() && data_bytes >= parts.len() * MIN_CHUNK_BYTES;
        iter::from_fn(move || {
            if has_large_slices {
                return parts.next().map(|(_, data)| data);
            }
            let (mut part_count, mut byte_count) = (0, 0);
            while byte_count < 2 * MIN_CHUNK_BYTES
                && let Some((zero_count, data)) = parts.as_slice().get(part_count)
            {
                byte_count += zero_count + data.len();
                part_count += 1;
            }
            let mut chunk = Vec::with_capacity(byte_count);
            copy_parts(parts.by_ref().take(part_count), &mut chunk);
            (part_count > 0).then(|| chunk.into())
        })
    }
}

fn copy_parts(parts: impl Iterator<Item = (usize, Bytes)>, output: &mut impl BufMut) {
    for (zero_count, data) in parts {
        output.put_bytes(0, zero_count);
        output.put_slice(&data);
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
            capability: Default::default(),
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
            Extent {
                range,
                piece: build_location(1),
                piece_offset: start as u32,
                capability: Default::default(),
            }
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
