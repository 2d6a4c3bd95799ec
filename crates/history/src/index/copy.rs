//! Versions that change too many blocks for one command: clones, restores, truncations and large
//! records. They copy index entries and no data.
//!
//! The new version exists at once, but its copy may stay *pending*: maintenance advances it within
//! the budget, a change of a block first applies it to that block, and a read of any other block
//! follows it to its source. The source is held until the copy is complete (I5).

use std::ops::Range;

use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::{FileId, Version};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{BlockIndex, IndexView, PlacedRecord, VISIT_UNITS};
use crate::block::{Entry, get_block_range};
use crate::context::{Context, EMPTY_BLOCK_BYTES, ENTRY_BYTES};

/// Bounds the copies that a read examines for each block. One more completes the oldest at once.
const MAX_PENDING_COPY_COUNT: usize = 1024;
/// Likewise bounds the entries of the records that wait behind the oldest copy.
const MAX_WAITING_ENTRY_COUNT: usize = 1 << 22;
/// The cost of copying an entry and counting its piece reference, in budget units.
const ENTRY_UNITS: usize = 8;

/// What lies beneath the record of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopySource {
    Zeros,
    /// A version of the same file.
    Restore(Version),
    Clone(FileId, Version),
    /// The previous version, so only the record is copied.
    Previous,
}

/// Gives `version` the content of `source`, overlaid with `record`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingCopy {
    pub source: CopySource,
    pub version: Version,
    /// The blocks that maintenance has yet to visit. Those with a write from `version` are complete.
    pub(super) blocks: Range<u64>,
    /// `(block index, entry)`, sorted by block index. Their piece references have been counted.
    record: Arc<Vec<(u64, Entry)>>,
    /// The index memory that is charged for the remaining blocks. A snapshot encodes it separately.
    #[serde(skip)]
    pub reserved_bytes: u64,
}

impl PendingCopy {
    /// Returns a copy of all blocks, without a record.
    pub fn new(source: CopySource, version: Version, reserved_bytes: u64) -> Self {
        Self { source, version, blocks: 0..u64::MAX, record: Arc::default(), reserved_bytes }
    }

    /// Returns whether `source` has yet to replace a block whose last write is `last_version`.
    fn replaces_block(&self, block_index: u64, last_version: Version) -> bool {
        let first_replaced = match self.source {
            CopySource::Zeros => Version(1),
            CopySource::Restore(source) => source.next(),
            CopySource::Clone(..) => Version(0),
            CopySource::Previous => return false,
        };
        self.blocks.contains(&block_index) && (first_replaced..self.version).contains(&last_version)
    }

    pub fn get_record_from(&self, min_index: u64) -> &[(u64, Entry)] {
        let min_index = min_index.max(self.blocks.start);
        &self.record[self.record.partition_point(|&(index, _)| index < min_index)..]
    }

    /// Returns the first unvisited block from `min_index` that the record writes.
    pub(super) fn find_record_block(&self, min_index: u64) -> Option<u64> {
        Some(self.get_record_from(min_index).first()?.0)
    }

    /// Iterates over the entries of the record in a block, unless maintenance has visited it.
    pub(super) fn iter_record_entries(&self, block_index: u64) -> impl Iterator<Item = Entry> {
        let entries = self.get_record_from(block_index).iter();
        entries.map_while(move |&(index, entry)| (index == block_index).then_some(entry))
    }
}

impl BlockIndex {
    pub fn get_clone_source(&self) -> Option<(FileId, Version)> {
        match self.pending_copies.front()?.source {
            CopySource::Clone(file, version) => Some((file, version)),
            _ => None,
        }
    }

    /// Queues `copy`, which has only zeros from the offset `data_end`.
    pub fn begin_copy(&mut self, mut copy: PendingCopy, data_end: u64, context: &mut Context) {
        if context.has_feature_level(1) {
            self.data_end = self.data_end.max(data_end);
        }
        if !context.has_feature_level(2) {
            copy.reserved_bytes = 0;
        }
        context.reserved_index_bytes += copy.reserved_bytes;
        self.pending_copies.push_back(copy);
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
            let reserved_bytes = self.estimate_zeros_bytes(blocks.start);
            let copy = PendingCopy::new(CopySource::Zeros, version, reserved_bytes);
            self.begin_copy(PendingCopy { blocks, ..copy }, 0, context);
        }
        self.data_end = offset;
    }

    /// Queues the copy of `record`. `source` is `Previous` or `Zeros`.
    pub fn begin_record(
        &mut self,
        source: CopySource,
        record: PlacedRecord,
        version: Version,
        context: &mut Context,
    ) {
        let mut entries = Vec::with_capacity(record.entry_count);
        record.count_references(context, |block_index, entry| {
            entries.push((block_index, entry));
            true
        });
        entries.sort_by_key(|&(block_index, _)| block_index);
        let zeros_bytes =
            if source == CopySource::Zeros { self.estimate_zeros_bytes(0) } else { 0 };
        let reserved_bytes = zeros_bytes + self.estimate_entry_bytes(entries.iter().copied());
        let copy = PendingCopy::new(source, version, reserved_bytes);
        self.begin_copy(PendingCopy { record: Arc::new(entries), ..copy }, record.end, context);
    }

    /// Discards the newest copy within the budget, and returns its source if nothing of it is left.
    /// Its version must not be readable, because only some blocks have its content.
    pub fn cancel_last_copy(&mut self, context: &mut Context) -> Option<CopySource> {
        let mut copy = self.pending_copies.pop_back()?;
        // Any block may keep data, because the copy may have been a truncation.
        self.data_end = MAX_FILE_BYTES;
        while let Some(block_index) = copy.find_record_block(0) {
            if self.get_last_version(block_index) < copy.version {
                for entry in copy.iter_record_entries(block_index) {
                    context.release_entry(&entry);
                    context.budget.consume_units(ENTRY_UNITS);
                }
            }
            copy.blocks.start = block_index + 1;
            context.budget.consume_units(ENTRY_UNITS);
            if context.budget.is_exhausted() {
                self.pending_copies.push_back(copy);
                return None;
            }
        }
        context.reserved_index_bytes -= copy.reserved_bytes;
        Some(copy.source)
    }

    /// Advances the oldest copy by at least one block, and returns its source if it is complete.
    pub fn advance_copy(&mut self, context: &mut Context) -> Option<CopySource> {
        let waiting_counts = self.pending_copies.iter().skip(1).map(|copy| copy.record.len());
        let may_stay_pending = self.pending_copies.len() <= MAX_PENDING_COPY_COUNT
            && waiting_counts.sum::<usize>() <= MAX_WAITING_ENTRY_COUNT;
        loop {
            let copy @ PendingCopy { blocks, .. } = self.pending_copies.front()?;
            let view = IndexView { index: self, sources: &context.clone_sources };
            let next_index = match copy.source {
                CopySource::Previous => copy.find_record_block(blocks.start),
                _ => view.find_next_block(blocks.start),
            };
            let Some(block_index) = next_index.filter(|index| blocks.contains(index)) else {
                context.reserved_index_bytes -= copy.reserved_bytes;
                return self.pending_copies.pop_front().map(|copy| copy.source);
            };
            let entry_count = self.apply_copy(0, block_index, context);
            self.pending_copies[0].blocks.start = block_index + 1;
            self.remove_block_if_empty(block_index, context);
            if context.has_feature_level(1) {
                context.budget.consume_units(VISIT_UNITS + entry_count * ENTRY_UNITS);
                if context.budget.is_exhausted() && may_stay_pending {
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

    /// Returns whether an empty block must stay, or a pending copy would add its entries again.
    pub(super) fn has_pending_entries(&self, block_index: u64) -> bool {
        self.pending_copies.iter().any(|copy| match copy.source {
            CopySource::Clone(..) => copy.blocks.contains(&block_index),
            _ => copy.find_record_block(block_index) == Some(block_index),
        })
    }

    /// Returns entries that cover what the pending copies of `versions` change in a block.
    pub(super) fn list_pending_writes(
        &self,
        block_index: u64,
        versions: Range<Version>,
        block_bytes: u32,
    ) -> Vec<Entry> {
        let (mut writes, mut last_version) = (Vec::new(), self.get_last_version(block_index));
        let first_index = self.pending_copies.partition_point(|copy| copy.version <= last_version);
        for copy in self.pending_copies.range(first_index..) {
            let zeros = (copy.replaces_block(block_index, last_version))
                .then(|| Entry::from_zeros(get_block_range(0, block_bytes)));
            for entry in zeros.into_iter().chain(copy.iter_record_entries(block_index)) {
                last_version = copy.version;
                writes.extend(versions.contains(&copy.version).then_some(entry));
            }
        }
        writes
    }

    pub fn get_last_version(&self, block_index: u64) -> Version {
        self.blocks.get(block_index).map_or(Version(0), |block| block.last_version)
    }

    /// Returns the number of entries copied.
    fn apply_copy(&mut self, copy_index: usize, block_index: u64, context: &mut Context) -> usize {
        let copy @ &PendingCopy { source, version, .. } = &self.pending_copies[copy_index];
        let last_version = self.get_last_version(block_index);
        if last_version >= version {
            return 0;
        }
        let (record, mut copies) =
            (Vec::from_iter(copy.iter_record_entries(block_index)), Vec::new());
        if copy.replaces_block(block_index, last_version) {
            if source != CopySource::Zeros {
                let view = IndexView { index: self, sources: &context.clone_sources };
                copies = view.list_visible(block_index, version, |_| true);
            }
            self.clear_block(block_index, 0, version, context);
            if source != CopySource::Zeros {
                self.append_copies(block_index, &copies, version, context);
            }
        }
        if !record.is_empty() {
            self.update_block(block_index, context, |block, context| {
                record.iter().for_each(|&entry| block.append_entry(entry, version, context));
            });
        }
        let entry_count = copies.len() + record.len();
        let is_new_block = entry_count > 0 && last_version == Version(0);
        let added_bytes =
            entry_count as u64 * ENTRY_BYTES + u64::from(is_new_block) * EMPTY_BLOCK_BYTES;
        let reserved_bytes = &mut self.pending_copies[copy_index].reserved_bytes;
        let used_bytes = added_bytes.min(*reserved_bytes);
        *reserved_bytes -= used_bytes;
        context.reserved_index_bytes -= used_bytes;
        entry_count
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
