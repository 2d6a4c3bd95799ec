//! Reads an index as if its pending copies were complete.

use piecelog_proto::Version;
use triomphe::Arc;

use super::hidden_copies::remove_hidden_entries;
use super::{BlockIndex, CopySource};
use crate::block::Entry;
use crate::file::File;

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
        let stored = self.iter_indexes().filter_map(|index| index.find_block_from(min_index));
        let copies = self.iter_indexes().flat_map(|index| &index.pending_copies);
        stored.chain(copies.filter_map(|copy| copy.find_record_block(min_index))).min()
    }

    pub fn iter_blocks(self, min_index: u64) -> impl Iterator<Item = u64> {
        let find_successor = move |index: &u64| self.find_next_block(index + 1);
        std::iter::successors(self.find_next_block(min_index), find_successor)
    }

    /// Iterates over all entries of a block, including those that pending copies will add.
    pub fn iter_entries(self, block_index: u64) -> impl Iterator<Item = Entry> {
        let block = self.index.get_block(block_index);
        let stored = block.map(|block| Vec::from_iter(block.iter_newer(Version(0))));
        let cloned =
            self.sources.first().map(|_| self.list_visible(block_index, Version(1), |_| true));
        let copies = self.index.pending_copies.iter();
        let recorded = copies.flat_map(move |copy| copy.iter_record_entries(block_index));
        stored.into_iter().flatten().chain(cloned.into_iter().flatten()).chain(recorded)
    }

    /// Returns the entries that a copy of the block at `version` would have, without their order.
    /// Equal results prove equal content.
    pub fn list_content(self, block_index: u64, version: Version, block_bytes: u32) -> Vec<Entry> {
        let mut entries = self.list_visible(block_index, version, |_| true);
        remove_hidden_entries(&mut entries, block_bytes);
        let entries = entries.into_iter().skip_while(|entry| entry.get_piece().is_none());
        entries.map(Entry::to_content).collect()
    }

    /// Returns, in order, the entries that give the content of a block at the retained `version`
    /// and satisfy `is_selected`.
    pub fn list_visible(
        self,
        block_index: u64,
        mut version: Version,
        mut is_selected: impl FnMut(&Entry) -> bool,
    ) -> Vec<Entry> {
        let (mut entries, mut records) = (Vec::new(), Vec::new());
        'files: for index in self.iter_indexes() {
            let block = index.get_block(block_index);
            for copy in index.pending_copies.iter().rev() {
                if copy.version > version
                    || !copy.blocks.contains(&block_index)
                    || block.as_ref().is_some_and(|block| block.last_version >= copy.version)
                {
                    continue;
                }
                records.push(copy);
                match copy.source {
                    CopySource::Previous => {}
                    CopySource::Zeros => break 'files,
                    CopySource::Restore(source) => version = source,
                    CopySource::Clone(_, source) => {
                        version = source;
                        continue 'files;
                    }
                }
            }
            if let Some(block) = block {
                block
                    .iter_visible(version)
                    .filter(&mut is_selected)
                    .for_each(|entry| entries.push(entry));
            }
            break;
        }
        entries.sort_by_key(Entry::get_order);
        let recorded =
            records.into_iter().rev().flat_map(|copy| copy.iter_record_entries(block_index));
        entries.extend(recorded.filter(is_selected));
        entries
    }
}
