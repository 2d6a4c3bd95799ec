//! Versions that change too many blocks for one command: clones, restores, truncations and large
//! records. They copy index entries and no data.
//!
//! The new version exists at once, but its copy may stay *pending*: maintenance advances it within
//! the budget, a change of a block first applies it to that block, and a read of any other block
//! follows it to its source. The source is held until the copy is complete (I5).

use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::{ByteRange, FileId, StridedRange, Version};
use triomphe::Arc;

use super::changes::Interval;
use super::hidden_copies::{MIN_EXCESSIVE_ENTRY_COUNT, remove_hidden_entries};
use super::{
    BlockIndex, CopySource, ENTRY_UNITS, IndexView, PendingCopy, PlacedRecord, VISIT_UNITS,
};
use crate::block::{Entry, get_block_range};
use crate::context::{Context, EMPTY_BLOCK_BYTES, ENTRY_BYTES};

/// Bounds the copies that a read examines for each block. One more completes the oldest at once,
/// which the leader avoids from feature level 2.
const MAX_PENDING_COPY_COUNT: usize = 1024;
/// Before feature level 2 charges them, this likewise bounds the entries behind the oldest copy.
const MAX_WAITING_ENTRY_COUNT: u64 = 1 << 22;
/// A commit may change this many blocks at once, whatever their size.
const MAX_MOVED_BLOCK_COUNT: usize = 16;

impl BlockIndex {
    pub fn get_clone_source(&self) -> Option<(FileId, Version)> {
        match self.pending_copies.front()?.source {
            CopySource::Clone(file, version) => Some((file, version)),
            _ => None,
        }
    }

    /// Queues `copy`, which has only zeros from the offset `data_end`.
    pub fn begin_copy(&mut self, copy: PendingCopy, data_end: u64, context: &mut Context) {
        if context.has_feature_level(1) {
            self.data_end = self.data_end.max(data_end);
        }
        self.pending_copies.push_back(copy);
    }

    /// Queues a copy that makes `version` read as zeros from `offset`.
    pub fn begin_truncation(
        &mut self,
        offset: u64,
        previous_size: u64,
        version: Version,
        context: &mut Context,
    ) {
        // A restore of a smaller version leaves `data_end` above the size.
        let max_end = if context.has_feature_level(3) { previous_size } else { u64::MAX };
        let end = self.data_end.min(max_end);
        if offset >= end {
            return;
        }
        let block_bytes = u64::from(context.options.block_bytes);
        let blocks = offset / block_bytes + 1..end.div_ceil(block_bytes);
        self.apply_copies(blocks.start - 1, context);
        self.clear_block(blocks.start - 1, offset, version, context);
        if !blocks.is_empty() {
            let mut copy = PendingCopy::new(CopySource::Zeros, version);
            copy.reserve_bytes(self.estimate_zeros_bytes(blocks.start), context);
            self.begin_copy(PendingCopy { blocks, ..copy }, 0, context);
        }
        if end == self.data_end {
            self.data_end = offset;
        }
    }

    /// Truncates the block that contains `previous_size`, without a write beyond that offset.
    pub fn truncate_last_block(
        &mut self,
        size: u64,
        previous_size: u64,
        version: Version,
        context: &mut Context,
    ) {
        let block_bytes = u64::from(context.options.block_bytes);
        let (block_index, end) = (previous_size / block_bytes, previous_size % block_bytes);
        let start = size.saturating_sub(previous_size - end);
        if size >= self.data_end.min(previous_size) || end == 0 {
            return;
        }
        self.apply_copies(block_index, context);
        let writes = [ByteRange::new(start, end).into()];
        let zeros = Entry::from_zeros(ByteRange::new(start, block_bytes));
        self.update_block(block_index, context, |block, context| {
            block.replace_content(writes.as_slice(), [zeros], version, context);
        });
    }

    /// Adds `record` to `copy`, whose entries must not be in later blocks.
    pub fn extend_copy(&self, copy: &mut PendingCopy, record: PlacedRecord, context: &mut Context) {
        let mut entries = Vec::with_capacity(record.entry_count);
        record.count_references(context, |block_index, entry| {
            entries.push((block_index, entry));
            true
        });
        entries.sort_by_key(|&(block_index, _)| block_index);
        copy.reserve_bytes(self.estimate_entry_bytes(entries.iter().copied()), context);
        Arc::make_mut(&mut copy.record).extend(entries);
    }

    /// Queues `copy`, whose source is `Previous` or `Zeros`.
    pub fn begin_record(&mut self, mut copy: PendingCopy, context: &mut Context) {
        if copy.source == CopySource::Zeros {
            copy.reserve_bytes(self.estimate_zeros_bytes(0), context);
        }
        let last_index = copy.record.last().map_or(0, |(block_index, _)| block_index);
        let block_start = get_block_range(last_index, context.options.block_bytes).start;
        let last_rows =
            copy.iter_record_entries(last_index).map(|entry| entry.get_rows(block_start));
        let data_end = last_rows.map(|rows| rows.get_bounds().end).max().unwrap_or(0);
        self.begin_copy(copy, data_end, context);
    }

    /// Discards the newest copy within the budget, and returns its source if nothing of it is left.
    /// Its version must not be readable, because only some blocks have its content.
    pub fn cancel_last_copy(&mut self, context: &mut Context) -> Option<CopySource> {
        let mut copy = self.pending_copies.pop_back()?;
        // Any block may keep data, because the copy may have been a truncation.
        self.data_end = MAX_FILE_BYTES;
        if self.discard_copy(&mut copy, context) {
            return Some(copy.source);
        }
        self.pending_copies.push_back(copy);
        None
    }

    /// Releases what `copy` has not applied, within the budget. Returns whether nothing is left.
    pub(super) fn discard_copy(&self, copy: &mut PendingCopy, context: &mut Context) -> bool {
        while let Some(block_index) = copy.find_record_block(0) {
            if self.get_last_version(block_index) < copy.version {
                for entry in copy.iter_record_entries(block_index) {
                    context.release_entry(&entry);
                    context.budget.consume_units(ENTRY_UNITS);
                }
            }
            copy.skip_blocks(block_index);
            context.budget.consume_units(ENTRY_UNITS);
            if context.budget.is_exhausted() {
                return false;
            }
        }
        copy.release_bytes(u64::MAX, context);
        true
    }

    /// Advances the oldest copy by at least one block, and returns its source if it is complete.
    pub fn advance_copy(&mut self, context: &mut Context) -> Option<CopySource> {
        let waiting_counts =
            self.pending_copies.iter().skip(1).map(|copy| copy.record.get_indexes().end);
        let may_stay_pending = self.pending_copies.len() <= MAX_PENDING_COPY_COUNT
            && (context.has_feature_level(2)
                || waiting_counts.sum::<u64>() <= MAX_WAITING_ENTRY_COUNT);
        loop {
            let copy @ PendingCopy { blocks, .. } = self.pending_copies.front()?;
            let view = IndexView { index: self, sources: &context.clone_sources };
            let next_index = match copy.source {
                CopySource::Previous => copy.find_record_block(blocks.start),
                _ => view.find_next_block(blocks.start),
            };
            let Some(block_index) = next_index.filter(|index| blocks.contains(index)) else {
                self.pending_copies[0].release_bytes(u64::MAX, context);
                return self.pending_copies.pop_front().map(|copy| copy.source);
            };
            let entry_count = self.apply_copy(0, block_index, false, context);
            if entry_count > 0 && context.has_feature_level(2) {
                self.apply_later_copies(block_index, context);
            }
            self.pending_copies[0].skip_blocks(block_index);
            self.remove_block_if_empty(block_index, context);
            if context.has_feature_level(1) {
                context.budget.consume_units(VISIT_UNITS + entry_count * ENTRY_UNITS);
                if context.budget.is_exhausted() && may_stay_pending {
                    return None;
                }
            }
        }
    }

    /// Applies further copies, within the budget, to a block that the oldest has just changed. They
    /// share the cost of moving it.
    fn apply_later_copies(&mut self, block_index: u64, context: &mut Context) {
        for copy_index in 1..self.pending_copies.len() {
            if context.budget.is_exhausted() {
                break;
            }
            let entry_count = self.apply_copy(copy_index, block_index, false, context);
            context.budget.consume_units((1 + entry_count) * ENTRY_UNITS);
        }
        context.budget.consume_units(self.estimate_move_units(block_index));
    }

    /// Returns the cost of moving the entries of a block in memory. Any change may cause that: by
    /// exceeding their capacity, or because a snapshot shares them.
    fn estimate_move_units(&self, block_index: u64) -> usize {
        let block = self.blocks.get(block_index);
        block.map_or(0, |block| block.usage.run_count as usize)
    }

    /// Returns whether visiting the blocks of `record` would take longer than one command may.
    /// It assumes that they resemble the first.
    pub fn needs_pending_copy(&self, record: PlacedRecord, context: &Context) -> bool {
        let (options, visit_count) = (&context.options, record.block_change_count);
        let is_move_costly = |(first_index, _)| {
            visit_count * self.estimate_move_units(first_index) > context.get_command_budget().0
        };
        (visit_count * VISIT_UNITS > options.maintenance_budget && context.has_feature_level(1))
            || (visit_count > MAX_MOVED_BLOCK_COUNT
                && record.iter_entries().next().is_some_and(is_move_costly))
    }

    /// Applies all pending copies to a block. It must precede any other addition of entries.
    pub(super) fn apply_copies(&mut self, block_index: u64, context: &mut Context) {
        let mut is_excessive = context.has_feature_level(3).then_some(false);
        for copy_index in 0..self.pending_copies.len() {
            if is_excessive.is_none() && context.budget.is_exhausted() {
                let entry_count = self.estimate_restored_entries(block_index);
                is_excessive = Some(entry_count >= MIN_EXCESSIVE_ENTRY_COUNT);
            }
            self.apply_copy(copy_index, block_index, is_excessive == Some(true), context);
        }
    }

    /// Returns whether an empty block must stay, or a pending copy would add its entries again.
    pub(super) fn has_pending_entries(&self, block_index: u64) -> bool {
        self.pending_copies.iter().any(|copy| match copy.source {
            CopySource::Clone(..) => copy.blocks.contains(&block_index),
            _ => copy.find_record_block(block_index) == Some(block_index),
        })
    }

    /// Returns entries that cover what the pending copies write in a block during `interval`, and
    /// the version after which the stored writes count. A restore repeats those since its source.
    pub(super) fn list_pending_writes(
        &self,
        block_index: u64,
        &Interval { mut old, new, context }: &Interval,
    ) -> (Vec<Entry>, Version) {
        let (mut writes, mut restores) = (Vec::new(), Vec::new());
        let mut last_version = self.get_last_version(block_index);
        let first_index = self.pending_copies.partition_point(|copy| copy.version <= last_version);
        let copies = self.pending_copies.range(first_index..);
        for copy in copies.take_while(|copy| copy.version <= new) {
            let mut zeros = (copy.replaces_block(block_index, last_version))
                .then(|| Entry::from_zeros(get_block_range(0, context.options.block_bytes)));
            if let (CopySource::Restore(source), Some(_)) = (copy.source, zeros)
                && context.has_feature_level(3)
            {
                restores.push((copy.version, source));
                (zeros, last_version) = (None, copy.version);
            }
            for entry in zeros.into_iter().chain(copy.iter_record_entries(block_index)) {
                last_version = copy.version;
                writes.push((copy.version, entry));
            }
        }
        while let Some((_, source)) = restores.pop_if(|(version, _)| *version > old) {
            old = old.min(source);
        }
        let writes = writes.into_iter().filter(|&(version, _)| version > old);
        (writes.map(|(_, entry)| entry).collect(), old)
    }

    /// Returns the number of entries copied.
    fn apply_copy(
        &mut self,
        copy_index: usize,
        block_index: u64,
        is_in_excessive_chain: bool,
        context: &mut Context,
    ) -> usize {
        let copy @ &PendingCopy { source, version, .. } = &self.pending_copies[copy_index];
        let last_version = self.get_last_version(block_index);
        if last_version >= version {
            return 0;
        }
        let (record, mut copies) =
            (Vec::from_iter(copy.iter_record_entries(block_index)), Vec::new());
        let mut write_count = 0;
        if copy.replaces_block(block_index, last_version) {
            if source != CopySource::Zeros {
                let view = IndexView { index: self, sources: &context.clone_sources };
                copies = view.list_visible(block_index, version, |_| true);
                if context.has_feature_level(3) || is_in_excessive_chain {
                    remove_hidden_entries(&mut copies, context.options.block_bytes);
                }
                for file in context.clone_sources.clone() {
                    if let Some((extent, offset)) = file.index.find_extent(block_index) {
                        extent.count_references(1 << offset, context);
                    }
                }
            }
            let writes = match source {
                CopySource::Restore(source) if context.has_feature_level(3) => {
                    self.find_reverted_rows(block_index, source, context.options.block_bytes)
                }
                _ => None,
            };
            if let Some(writes) = writes {
                self.revert_block(block_index, &writes, &copies, version, context);
                write_count = writes.len();
            } else {
                self.clear_block(block_index, 0, version, context);
                if source != CopySource::Zeros {
                    self.append_copies(block_index, &copies, version, context);
                }
            }
        }
        if !record.is_empty() {
            self.update_block(block_index, context, |block, context| {
                record.iter().for_each(|&entry| block.append_entry(entry, version, context));
            });
        }
        let entry_count = write_count + copies.len() + record.len();
        let is_new_block = entry_count > 0 && last_version == Version(0);
        let added_bytes =
            entry_count as u64 * ENTRY_BYTES + u64::from(is_new_block) * EMPTY_BLOCK_BYTES;
        self.pending_copies[copy_index].release_bytes(added_bytes, context);
        entry_count
    }

    /// Gives `version` the `entries` of an older one, and counts only `writes` as written.
    fn revert_block(
        &mut self,
        block_index: u64,
        writes: &[StridedRange],
        entries: &[Entry],
        version: Version,
        context: &mut Context,
    ) {
        let block_bytes = context.options.block_bytes;
        self.data_end = self.data_end.max(get_block_range(block_index, block_bytes).end);
        self.update_block(block_index, context, |block, context| {
            context.share_entries(entries);
            let zeros = Entry::from_zeros(get_block_range(0, block_bytes));
            let data = entries.iter().copied().skip_while(|entry| entry.get_piece().is_none());
            block.replace_content(writes, std::iter::once(zeros).chain(data), version, context);
        });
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
