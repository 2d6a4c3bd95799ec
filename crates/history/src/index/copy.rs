//! Clone, restore and truncation, which give whole blocks the content of another version.
//!
//! They copy index entries and no data. The new version exists at once, but its copy may stay
//! *pending*: maintenance advances it within the budget, a change of a block first applies it to
//! that block, and a read of any other block follows it to its source. The source is held until the
//! copy is complete (I5).

use std::ops::Range;

use piecelog_proto::{FileId, Version};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{BlockIndex, VISIT_UNITS};
use crate::block::{Block, Entry, get_block_range};
use crate::context::Context;
use crate::file::File;

/// Bounds the copies that a read examines for each block. One more completes the oldest at once.
const MAX_PENDING_COPY_COUNT: usize = 1024;
/// The cost of copying an entry and counting its piece reference, in budget units.
const ENTRY_UNITS: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum CopySource {
    Zeros,
    /// A version of the same file.
    Restore(Version),
    Clone(FileId, Version),
}

/// Gives `version` the content of `source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingCopy {
    source: CopySource,
    version: Version,
    /// The blocks that maintenance has yet to visit. Those with a write from `version` are complete.
    blocks: Range<u64>,
}

impl PendingCopy {
    /// Returns whether the copy has yet to change a block whose last write is `last_version`.
    fn changes_block(&self, block_index: u64, last_version: Version) -> bool {
        let first_changed = match self.source {
            CopySource::Zeros => Version(1),
            CopySource::Restore(source) => source.next(),
            CopySource::Clone(..) => Version(0),
        };
        self.blocks.contains(&block_index) && (first_changed..self.version).contains(&last_version)
    }
}

/// Reads an index as if its pending copies were complete.
#[derive(Clone, Copy)]
pub(crate) struct IndexView<'a> {
    pub index: &'a BlockIndex,
    /// The source of its pending clone, followed by the sources of that file.
    pub sources: &'a [Arc<File>],
}

impl<'a> IndexView<'a> {
    fn iter_indexes(self) -> impl Iterator<Item = &'a BlockIndex> {
        std::iter::once(self.index).chain(self.sources.iter().map(|file| &file.index))
    }

    /// Returns the first block from `min_index` that may have entries.
    pub fn find_next_block(self, min_index: u64) -> Option<u64> {
        self.iter_indexes().filter_map(|index| index.blocks.find_key_from(min_index)).min()
    }

    pub fn iter_blocks(self, min_index: u64) -> impl Iterator<Item = u64> {
        let find_successor = move |index: &u64| self.find_next_block(index + 1);
        std::iter::successors(self.find_next_block(min_index), find_successor)
    }

    /// Iterates over all entries of a block, including those that a pending clone will copy.
    pub fn iter_entries(self, block_index: u64) -> impl Iterator<Item = Entry> {
        let block = self.index.blocks.get(block_index);
        let source = self.find_content(block_index, Version(1)).filter(|_| block.is_none());
        let copies = source.into_iter().flat_map(|(block, version)| block.iter_visible(version));
        copies.chain(block.into_iter().flat_map(|block| block.iter_newer(Version(0))))
    }

    /// Returns the block, and the version of it, that have the content of the retained `version`.
    pub fn find_content(
        self,
        block_index: u64,
        mut version: Version,
    ) -> Option<(&'a Block, Version)> {
        'files: for index in self.iter_indexes() {
            let block = index.blocks.get(block_index);
            for copy in index.pending_copies.iter().rev() {
                if copy.version <= version
                    && copy.blocks.contains(&block_index)
                    && block.is_none_or(|block| block.last_version < copy.version)
                {
                    match copy.source {
                        CopySource::Zeros => return None,
                        CopySource::Restore(source) => version = source,
                        CopySource::Clone(_, source) => {
                            version = source;
                            continue 'files;
                        }
                    }
                }
            }
            return Some((block?, version));
        }
        unreachable!("the view has the source of every pending clone")
    }
}

impl BlockIndex {
    pub fn get_clone_source(&self) -> Option<(FileId, Version)> {
        match self.pending_copies.front()?.source {
            CopySource::Clone(file, version) => Some((file, version)),
            CopySource::Zeros | CopySource::Restore(_) => None,
        }
    }

    /// Queues the copy of a whole version, which has `size` bytes.
    pub fn begin_copy(
        &mut self,
        source: CopySource,
        size: u64,
        version: Version,
        context: &Context,
    ) {
        if context.has_feature_level(1) {
            self.data_end = self.data_end.max(size);
        }
        self.pending_copies.push_back(PendingCopy { source, version, blocks: 0..u64::MAX });
    }

    /// Queues a copy that makes `version` read as zeros from `offset`.
    pub fn begin_truncation(&mut self, offset: u64, version: Version, context: &mut Context) {
        if offset >= self.data_end {
            return;
        }
        let block_bytes = u64::from(context.options.block_bytes);
        let blocks = offset / block_bytes + 1..self.data_end.div_ceil(block_bytes);
        self.apply_copies(blocks.start - 1, context);
        self.clear_block(blocks.start - 1, offset, version, context);
        if !blocks.is_empty() {
            self.pending_copies.push_back(PendingCopy {
                source: CopySource::Zeros,
                version,
                blocks,
            });
        }
        self.data_end = offset;
    }

    /// Advances the oldest copy by at least one block, and returns its source if it is complete.
    pub fn advance_copy(&mut self, context: &mut Context) -> Option<CopySource> {
        loop {
            let blocks = self.pending_copies.front()?.blocks.clone();
            let sources = self.get_clone_source().map_or(&[][..], |_| &context.clone_sources);
            let next_index = IndexView { index: self, sources }.find_next_block(blocks.start);
            let Some(block_index) = next_index.filter(|index| blocks.contains(index)) else {
                return self.pending_copies.pop_front().map(|copy| copy.source);
            };
            let entry_count = self.apply_copy(0, block_index, context);
            self.pending_copies[0].blocks.start = block_index + 1;
            self.remove_block_if_empty(block_index, context);
            if context.has_feature_level(1) {
                context.budget.consume_units(VISIT_UNITS + entry_count * ENTRY_UNITS);
                if context.budget.is_exhausted()
                    && self.pending_copies.len() <= MAX_PENDING_COPY_COUNT
                {
                    return None;
                }
            }
        }
    }

    /// Applies all pending copies to a block. It must precede any other addition of entries.
    pub(super) fn apply_copies(&mut self, block_index: u64, context: &mut Context) {
        for copy_index in 0..self.pending_copies.len() {
            self.apply_copy(copy_index, block_index, context);
        }
    }

    /// Returns whether an empty block must stay, to show that a pending clone has been applied.
    pub(super) fn is_clone_pending(&self, block_index: u64) -> bool {
        self.get_clone_source().is_some() && self.pending_copies[0].blocks.contains(&block_index)
    }

    /// Returns whether a pending copy of a version after `old` and up to `new` changes the block.
    pub(super) fn has_pending_change(&self, block_index: u64, old: Version, new: Version) -> bool {
        let mut last_version = self.get_last_version(block_index);
        self.pending_copies.iter().take_while(|copy| copy.version <= new).any(|copy| {
            let is_changed = copy.changes_block(block_index, last_version);
            if is_changed {
                last_version = copy.version;
            }
            is_changed && copy.version > old
        })
    }

    pub(super) fn get_last_version(&self, block_index: u64) -> Version {
        self.blocks.get(block_index).map_or(Version(0), |block| block.last_version)
    }

    /// Returns the number of entries copied.
    fn apply_copy(&mut self, copy_index: usize, block_index: u64, context: &mut Context) -> usize {
        let copy @ &PendingCopy { source, version, .. } = &self.pending_copies[copy_index];
        if !copy.changes_block(block_index, self.get_last_version(block_index)) {
            return 0;
        }
        let view = IndexView { index: self, sources: &context.clone_sources };
        let content = view.find_content(block_index, version);
        let entries = content.map_or(Vec::new(), |(block, source)| block.list_visible(source));
        self.clear_block(block_index, 0, version, context);
        if !matches!(source, CopySource::Zeros) {
            self.append_copies(block_index, &entries, version, context);
        }
        entries.len()
    }

    fn append_copies(
        &mut self,
        block_index: u64,
        entries: &[Entry],
        version: Version,
        context: &mut Context,
    ) {
        let block_end = get_block_range(block_index, context.options.block_bytes).end;
        self.data_end = self.data_end.max(block_end);
        self.update_block(block_index, context, |block, context| {
            context.share_entries(entries);
            for &entry in entries.iter().skip_while(|entry| entry.get_piece().is_none()) {
                block.append_entry(entry, version, context);
            }
        });
    }
}
