//! Insertion of writes, truncations and images into the block index.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::record::{Record, Run};
use piecelog_proto::{ByteRange, LeaseId, Result, StridedRange, Version, format_error};
use smallvec::SmallVec;

use super::{BlockIndex, IndexView, VISIT_UNITS};
use crate::block::{Entry, get_block_range, split_run};
use crate::context::Context;
use crate::packs::PACK_LEASE;
use crate::pieces::{LivePiece, PieceAddress};
use crate::versions::VersionLog;

/// The most index entries of one record. A run has about one entry for each block that it touches,
/// so this allows the largest contiguous write, and bounds the cost of large strides.
const MAX_ENTRIES_PER_RECORD: usize = 1 << 22;

/// A validated record with the lease that owns its pieces and the offset at which it applies.
#[derive(Clone, Copy)]
pub(crate) struct PlacedRecord<'a> {
    pub(super) record: &'a Record,
    lease: LeaseId,
    base_offset: u64,
    block_bytes: u32,
    /// The end of the last byte written, or `base_offset` if there are no runs.
    pub end: u64,
    pub written_bytes: u64,
    /// A commit sets this before it changes any block.
    pub needs_pending_copy: bool,
    pub(super) entry_count: usize,
    /// How often consecutive entries are in different blocks.
    pub(super) block_change_count: usize,
}

impl<'a> PlacedRecord<'a> {
    pub fn new(
        record: &'a Record,
        lease: LeaseId,
        base_offset: u64,
        context: &Context,
    ) -> Result<Self> {
        record.validate()?;
        if lease != PACK_LEASE {
            context.check_unsettled(lease, &record.pieces)?;
        }
        Self::from_valid_record(record, lease, base_offset, context)
    }

    /// Like [`Self::new`], but the caller has validated `record` and its pieces may be settled.
    pub fn from_valid_record(
        record: &'a Record,
        lease: LeaseId,
        base_offset: u64,
        context: &Context,
    ) -> Result<Self> {
        let length = record.runs.iter().map(|run| run.rows.get_bounds().end).max().unwrap_or(0);
        let mut placed = Self {
            record,
            lease,
            base_offset,
            block_bytes: context.options.block_bytes,
            end: ByteRange::from_offset(base_offset, length)?.end,
            written_bytes: record.runs.iter().map(|run| run.rows.count_bytes()).sum(),
            needs_pending_copy: false,
            entry_count: 0,
            block_change_count: 0,
        };
        let mut previous_index = None;
        placed.iter_entries().take(MAX_ENTRIES_PER_RECORD + 1).for_each(|(index, _)| {
            placed.entry_count += 1;
            placed.block_change_count += usize::from(
                previous_index.replace(index).is_some_and(|previous| previous != index),
            );
        });
        if placed.entry_count > MAX_ENTRIES_PER_RECORD {
            return Err(format_error!(
                InvalidArgument,
                "the ranges of one version touch blocks of {} bytes more than \
                 {MAX_ENTRIES_PER_RECORD} times",
                placed.block_bytes
            ));
        }
        Ok(placed)
    }

    pub fn estimate_deferred_work(self) -> usize {
        estimate_deferred_work(self.record, self.entry_count)
    }

    /// Iterates over `(block index, entry)` in the order in which the entries apply.
    pub fn iter_entries(self) -> impl Iterator<Item = (u64, Entry)> {
        self.record.runs.iter().flat_map(move |run| self.split_run(run))
    }

    /// Returns one run for each entry, with file offsets, in a stable order by block.
    pub fn sort_runs(self) -> Vec<Run> {
        let mut runs = Vec::with_capacity(self.entry_count);
        for run in &self.record.runs {
            runs.extend(self.split_run(run).map(|(block_index, entry)| Run {
                rows: entry.get_rows(get_block_range(block_index, self.block_bytes).start),
                piece_index: run.piece_index,
                piece_offset: entry.piece_offset,
            }));
        }
        runs.sort_by_key(|run| run.rows.offset >> self.block_bytes.ilog2());
        runs
    }

    fn split_run(self, run: &Run) -> impl Iterator<Item = (u64, Entry)> + use<> {
        let piece = self.record.pieces[run.piece_index as usize];
        let address =
            PieceAddress { key: (self.lease, piece.sequence), storage_group: piece.storage_group };
        let rows = StridedRange { offset: self.base_offset + run.rows.offset, ..run.rows };
        split_run(rows, address, run.piece_offset, self.block_bytes)
    }

    /// Counts the piece references of the entries that `accept_entry` takes into the index.
    pub(super) fn count_references(
        self,
        context: &mut Context,
        mut accept_entry: impl FnMut(u64, Entry) -> bool,
    ) {
        let mut pieces: SmallVec<[_; 1]> =
            self.record.pieces.iter().map(|piece| LivePiece::new(piece.length)).collect();
        for run in &self.record.runs {
            for (block_index, entry) in self.split_run(run) {
                if !accept_entry(block_index, entry) {
                    continue;
                }
                match entry.get_pack_number() {
                    Some(number) => context.packs.add_reference(number, entry.get_piece_offsets()),
                    None => pieces[run.piece_index as usize].add_reference(entry.count_bytes()),
                }
            }
        }
        for (uploaded, piece) in self.record.pieces.iter().zip(pieces) {
            context.add_references((self.lease, uploaded.sequence), piece);
        }
    }
}

impl BlockIndex {
    pub fn insert_record(&mut self, record: PlacedRecord, version: Version, context: &mut Context) {
        record.count_references(context, |_, _| true);
        self.data_end = self.data_end.max(record.end);
        let mut entries = record.iter_entries().peekable();
        while let Some(&(block_index, _)) = entries.peek() {
            self.apply_copies(block_index, context);
            self.update_block(block_index, context, |block, context| {
                while let Some((_, entry)) = entries.next_if(|next| next.0 == block_index) {
                    block.append_entry(entry, version, context);
                }
            });
        }
    }

    /// Clears blocks from the end until the budget is exhausted, and returns whether all are clear.
    /// `version` must not be readable, because its content changes with each call.
    pub fn clear_incrementally(&mut self, version: Version, context: &mut Context) -> bool {
        let block_bytes = u64::from(context.options.block_bytes);
        while self.data_end > 0 && !context.budget.is_exhausted() {
            let block_index =
                self.find_block_before(self.data_end.div_ceil(block_bytes)).unwrap_or(0);
            self.clear_block(block_index, 0, version, context);
            self.remove_block_if_empty(block_index, context);
            self.data_end = block_index * block_bytes;
            context.budget.consume_units(VISIT_UNITS);
        }
        self.data_end == 0
    }

    /// Overwrites the block with zeros from the file offset `start`.
    pub(super) fn clear_block(
        &mut self,
        block_index: u64,
        start: u64,
        version: Version,
        context: &mut Context,
    ) {
        if self.get_block(block_index).is_some_and(|block| block.usage.run_count > 0) {
            let block_range = get_block_range(block_index, context.options.block_bytes);
            let zeros = create_zeros(ByteRange::new(start, u64::MAX), block_range);
            self.update_block(block_index, context, |block, context| {
                block.append_entry(zeros, version, context);
            });
        }
    }

    /// Inserts an image of the retained `version`: zeros in the disjoint `cleared` ranges, overlaid
    /// with `record`. In each block it follows the last write up to `version`.
    ///
    /// An image changes no content, so it is omitted where it would be useless or expensive.
    pub fn insert_image(
        &mut self,
        cleared: &[ByteRange],
        record: PlacedRecord,
        version: Version,
        versions: &VersionLog,
        context: &mut Context,
    ) {
        assert!(
            versions.get_info(version).is_ok(),
            "I5: version {version} of an image is not retained"
        );
        let (block_bytes, max_rewind) = (record.block_bytes, context.options.max_rewind_entries);
        if !self.pending_copies.is_empty() {
            let view = IndexView { index: self, sources: &context.clone_sources };
            let indexes =
                cleared.iter().flat_map(|&range| iter_blocks_in(view, range, block_bytes));
            let indexes = indexes.chain(record.iter_entries().map(|(index, _)| index));
            BTreeSet::from_iter(indexes)
                .into_iter()
                .for_each(|index| self.apply_copies(index, context));
        }
        let mut images = BTreeMap::<u64, Option<(Version, Vec<Entry>)>>::new();
        let mut add_entry = |block_index, entry| {
            let image = images.entry(block_index).or_insert_with(|| {
                Some((
                    self.get_block(block_index)?.find_image_version(version, max_rewind)?,
                    vec![],
                ))
            });
            image.as_mut().map(|(_, entries)| entries.push(entry)).is_some()
        };
        for &range in cleared {
            for index in iter_blocks_in(IndexView { index: self, sources: &[] }, range, block_bytes)
            {
                add_entry(index, create_zeros(range, get_block_range(index, block_bytes)));
            }
        }
        record.count_references(context, add_entry);
        self.data_end = self.data_end.max(record.end);
        for (block_index, image) in images {
            if let Some((last_write, entries)) = image {
                context.changes.record_block(block_index, last_write);
                self.update_block(block_index, context, |block, context| {
                    block.insert_image(last_write, &entries, versions, context);
                });
            }
        }
    }
}

/// Returns a high estimate of the budget units for analyzing and pruning a record.
pub(crate) fn estimate_deferred_work(record: &Record, entry_count: usize) -> usize {
    let row_count: usize = record.runs.iter().map(|run| run.rows.count as usize).sum();
    128 * entry_count + 8 * row_count.min(MAX_ENTRIES_PER_RECORD)
}

/// Estimates the entries of a record, which may be invalid, without splitting its runs.
pub(crate) fn estimate_entry_count(record: &Record, block_bytes: u32) -> usize {
    let counts = record.runs.iter().map(|&Run { rows, .. }| {
        let count_blocks = |byte_count: u64| 1 + (byte_count >> block_bytes.ilog2());
        let row_count = u64::from(rows.count);
        let spanned_count = count_blocks(rows.stride.saturating_mul(row_count));
        spanned_count.min(row_count.saturating_mul(count_blocks(rows.length)))
    });
    counts.fold(0, u64::saturating_add).min(MAX_ENTRIES_PER_RECORD as u64) as usize
}

fn iter_blocks_in(
    view: IndexView,
    range: ByteRange,
    block_bytes: u32,
) -> impl Iterator<Item = u64> {
    let block_bytes = u64::from(block_bytes);
    view.iter_blocks(range.start / block_bytes)
        .take_while(move |index| index * block_bytes < range.end)
}

/// Returns a zero entry for the part of `range` that lies in the block.
fn create_zeros(range: ByteRange, block: ByteRange) -> Entry {
    let range = range.intersect(block);
    Entry::from_zeros(ByteRange::new(range.start - block.start, range.end - block.start))
}
