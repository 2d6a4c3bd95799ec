//! The expected content of one version of one file, as extents in copy-on-write blocks.
//!
//! Memory follows the number of visible extents, not the number of writes.

use std::sync::Arc;

use piecelog_proto::ByteRange;
use rustc_hash::FxHashMap;

use crate::content::Content;
use crate::operation::Change;

const BLOCK_BYTES: u64 = 256 << 10;

/// Where the bytes of an extent come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Hole,
    Written(Content),
    /// One of several writes with unknown outcomes may have changed the bytes.
    Uncertain,
}

/// An extent starts where its predecessor ends. The extents of a block cover all of it.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub end: u64,
    pub source: Source,
}

#[derive(Clone)]
pub struct FileModel {
    /// An absent block is a hole.
    blocks: FxHashMap<u64, Arc<Vec<Extent>>>,
    /// The bounds of the file size, which differ only after uncertain changes.
    min_size: u64,
    max_size: u64,
}

impl FileModel {
    pub fn new() -> Self {
        Self { blocks: FxHashMap::default(), min_size: 0, max_size: 0 }
    }

    pub fn may_have_size(&self, size: u64) -> bool {
        (self.min_size..=self.max_size).contains(&size)
    }

    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Write { rows, content } => {
                for row_index in 0..rows.count {
                    self.assign_range(rows.get_row(row_index), Source::Written(content));
                }
                self.min_size = self.min_size.max(rows.get_bounds().end);
            }
            Change::Append { length, content } if self.min_size == self.max_size => {
                let source = Source::Written(content.move_to_offset(self.min_size));
                self.assign_range(ByteRange::new(self.min_size, self.min_size + length), source);
                self.min_size += length;
            }
            Change::Append { length, .. } => {
                self.apply_uncertain_change(change);
                self.min_size += length;
            }
            Change::Truncate { size } => {
                self.assign_range(ByteRange::new(size, self.max_size), Source::Hole);
                (self.min_size, self.max_size) = (size, size);
            }
        }
    }

    /// Allows for `change` to have been applied or not.
    pub fn apply_uncertain_change(&mut self, change: Change) {
        let range = match change {
            Change::Write { rows, .. } => rows.get_bounds(),
            Change::Append { length, .. } => ByteRange::new(self.min_size, self.max_size + length),
            Change::Truncate { size } => {
                self.min_size = self.min_size.min(size);
                ByteRange::new(size, self.max_size.max(size))
            }
        };
        self.assign_range(range, Source::Uncertain);
    }

    /// Returns the extents that a read of `range` must return, or `None` if they are uncertain.
    pub fn resolve_range(&self, range: ByteRange) -> Option<Vec<Extent>> {
        if range.end > self.min_size && self.min_size != self.max_size {
            return None;
        }
        let mut resolved = Vec::new();
        for (block_index, part) in split_blocks(range.intersect(ByteRange::new(0, self.max_size))) {
            let Some(extents) = self.blocks.get(&block_index) else {
                resolved.push(Extent { end: part.end, source: Source::Hole });
                continue;
            };
            let first = extents.partition_point(|extent| extent.end <= part.start);
            let last = extents.partition_point(|extent| extent.end < part.end);
            resolved.extend_from_slice(&extents[first..last]);
            resolved.push(Extent { end: part.end, source: extents[last].source });
        }
        resolved.iter().all(|extent| extent.source != Source::Uncertain).then_some(resolved)
    }

    fn assign_range(&mut self, range: ByteRange, source: Source) {
        self.max_size = self.max_size.max(range.end);
        for (block_index, part) in split_blocks(range) {
            let block_start = block_index * BLOCK_BYTES;
            let extents = Arc::make_mut(self.blocks.entry(block_index).or_insert_with(|| {
                Arc::new(vec![Extent { end: block_start + BLOCK_BYTES, source: Source::Hole }])
            }));
            let first = extents.partition_point(|extent| extent.end <= part.start);
            let end = extents.partition_point(|extent| extent.end <= part.end);
            let first_start = extents[..first].last().map_or(block_start, |extent| extent.end);
            let prefix = (first_start < part.start)
                .then(|| Extent { end: part.start, source: extents[first].source });
            extents
                .splice(first..end, prefix.into_iter().chain([Extent { end: part.end, source }]));
        }
    }
}

/// Returns the index of each block that `range` overlaps, with the overlap.
fn split_blocks(range: ByteRange) -> impl Iterator<Item = (u64, ByteRange)> {
    let get_block = |index: u64| ByteRange::new(index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES);
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES))
        .map(move |index| (index, range.intersect(get_block(index))))
        .filter(|(_, part)| !part.is_empty())
}
