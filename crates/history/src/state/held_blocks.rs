//! What pins and tags below the retention floor keep on disk, which an image of them would free.

use std::ops::Bound;

use piecelog_proto::{ByteRange, FileId, Version};

use super::LogState;
use crate::file::File;

/// Describes one block at a held version.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeldBlockStatistics {
    pub file: FileId,
    pub version: Version,
    pub block_index: u64,
    /// The number of data runs that may be visible at `version`.
    pub run_count: usize,
    /// The share of their pieces of the runs that no other version retains. It is 0 if an image
    /// would be omitted.
    pub exclusive_bytes: u64,
    /// An upper bound of the size of an image.
    pub visible_bytes: u64,
}

impl LogState {
    /// Iterates, in `(file, version, block index)` order, over the blocks that keep entries for a hold.
    pub fn iter_held_blocks(
        &self,
        start_after: Option<HeldBlockStatistics>,
    ) -> impl Iterator<Item = HeldBlockStatistics> {
        let first_file = start_after.map_or(Bound::Unbounded, |block| Bound::Included(block.file));
        self.iter_files(first_file).flat_map(move |(id, file)| {
            let previous = start_after.filter(|block| block.file == id);
            let start = previous.map_or(Bound::Unbounded, |block| {
                Bound::Excluded((block.version, block.block_index))
            });
            let keys = file.index.held_blocks.range((start, Bound::Unbounded));
            keys.map(move |&(version, block_index)| {
                self.describe_held_block(id, file, version, block_index)
            })
        })
    }

    pub fn get_held_block(
        &self,
        file: FileId,
        version: Version,
        block_index: u64,
    ) -> Option<HeldBlockStatistics> {
        Some(self.describe_held_block(file, self.get_file(file).ok()?, version, block_index))
    }

    fn describe_held_block(
        &self,
        id: FileId,
        file: &File,
        version: Version,
        block_index: u64,
    ) -> HeldBlockStatistics {
        let mut statistics =
            HeldBlockStatistics { file: id, version, block_index, ..Default::default() };
        let block = file.index.blocks.get(block_index).filter(|_| file.versions.is_held(version));
        let Some(block) = block else { return statistics };
        let runs = block.iter_visible(version).filter(|entry| entry.get_piece().is_some());
        let bounds =
            runs.inspect(|_| statistics.run_count += 1).map(|entry| entry.get_rows(0).get_bounds());
        statistics.visible_bytes = bounds.reduce(ByteRange::span).map_or(0, ByteRange::len);
        if block.find_image_version(version, self.context.options.max_rewind_entries).is_some() {
            let entries = block.iter_exclusive(version, &file.versions);
            statistics.exclusive_bytes =
                entries.map(|entry| self.context.compute_piece_share(&entry)).sum();
        }
        statistics
    }
}
