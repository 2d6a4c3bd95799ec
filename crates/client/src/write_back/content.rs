//! The bytes of a file that are in memory.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use piecelog_proto::ByteRange;
use rangemap::RangeSet;

/// The memory of an extent apart from its data.
const EXTENT_OVERHEAD_BYTES: u64 = 128;

#[derive(Default)]
pub(super) struct Content {
    /// Disjoint and not empty, by offset.
    extents: BTreeMap<u64, Bytes>,
}

/// Returns the memory that an extent with `data` is charged.
pub(super) fn compute_charge(data: &Bytes) -> u64 {
    data.len() as u64 + EXTENT_OVERHEAD_BYTES
}

impl Content {
    pub(super) fn insert_data(&mut self, offset: u64, data: Bytes) {
        if data.is_empty() {
            return;
        }
        let end = offset + data.len() as u64;
        while let Some((&start, old)) = self.extents.range(..end).next_back()
            && start + old.len() as u64 > offset
        {
            let old = self.extents.remove(&start).expect("the extent was just found");
            if start + old.len() as u64 > end {
                self.extents.insert(end, old.slice((end - start) as usize..));
            }
            if start < offset {
                self.extents.insert(start, old.slice(..(offset - start) as usize));
            }
        }
        self.extents.insert(offset, data);
    }

    /// Iterates over the offset and the data of each part of `range` that is present.
    pub(super) fn iter_parts(&self, range: ByteRange) -> impl Iterator<Item = (u64, Bytes)> {
        let first = self.extents.range(..range.start).next_back();
        let extents =
            first.into_iter().chain(self.extents.range(range.start..range.end.max(range.start)));
        extents.filter_map(move |(&start, data)| {
            let part = range.intersect(ByteRange::new(start, start + data.len() as u64));
            (!part.is_empty()).then(|| {
                (part.start, data.slice((part.start - start) as usize..(part.end - start) as usize))
            })
        })
    }

    pub(super) fn list_gaps(&self, range: ByteRange) -> Vec<ByteRange> {
        let (mut gaps, mut position) = (Vec::new(), range.start);
        for (start, data) in self.iter_parts(range).chain([(range.end, Bytes::new())]) {
            gaps.extend((position < start).then(|| ByteRange::new(position, start)));
            position = start + data.len() as u64;
        }
        gaps
    }

    /// Returns `range`, with zeros in its gaps.
    pub(super) fn read_range(&self, range: ByteRange) -> Bytes {
        let mut result = BytesMut::new();
        for (start, data) in self.iter_parts(range) {
            if data.len() as u64 == range.len() {
                return data;
            }
            result.resize((start - range.start) as usize, 0);
            result.extend_from_slice(&data);
        }
        result.resize(range.len() as usize, 0);
        result.freeze()
    }

    /// Keeps only the extents in `ranges`, each of which must lie entirely inside or outside.
    pub(super) fn retain_ranges(&mut self, ranges: &RangeSet<u64>) {
        self.extents.retain(|start, _| ranges.contains(start));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn content_equals_an_array(
            writes in prop::collection::vec((0..24_usize, 0..9_usize), 0..10),
            (start, length) in (0..24_usize, 0..9_usize),
        ) {
            let (mut content, mut expected) = (Content::default(), [0; 32]);
            let mut values = 1..=u8::MAX;
            for (offset, length) in writes {
                let data: Bytes = values.by_ref().take(length).collect();
                expected[offset..offset + length].copy_from_slice(&data);
                content.insert_data(offset as u64, data);
            }
            let range = ByteRange::new(start as u64, (start + length) as u64);
            prop_assert_eq!(&content.read_range(range)[..], &expected[start..start + length]);
            let absent = content.list_gaps(range).into_iter().flat_map(|gap| gap.start..gap.end);
            prop_assert!(absent.eq((range.start..range.end).filter(|&offset| expected[offset as usize] == 0)));
        }
    }
}
