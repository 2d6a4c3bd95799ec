//! Plans packed deltas: images of only the bytes that small writes have changed in a block.
//!
//! Each small piece costs a reader one disk request. A delta puts dozens into one piece, for a
//! fraction of the bytes of a whole image. It frees no space, so the block still gets images.

use piecelog_history::{BlockStatistics, LogState};
use piecelog_proto::ByteRange;

use crate::{BlockKey, SchedulerOptions};

/// The cost and the benefit of a delta.
#[derive(Clone, Copy)]
pub(crate) struct DeltaEstimate {
    pub write_count: u64,
    pub byte_count: u64,
}

/// Returns `None` unless the block has enough small writes, and their deltas leave at least half
/// of the budget to images. It examines only a sample of them.
pub(crate) fn estimate_delta(
    log: &LogState,
    block: &BlockStatistics,
    options: &SchedulerOptions,
) -> Option<DeltaEstimate> {
    let write_count = u64::from(block.piece_count - block.image_piece_count);
    let sample_count = options.min_delta_write_count;
    if write_count < sample_count {
        return None;
    }
    let writes = iter_small_writes(log, (block.file, block.block_index), options);
    let (count, sample_bytes) = (writes.take(sample_count as usize))
        .fold((0, 0), |(count, byte_count), range| (count + 1, byte_count + range.len()));
    (count == sample_count && 2 * sample_bytes <= count * options.budget_bytes_per_commit)
        .then(|| DeltaEstimate { write_count, byte_count: sample_bytes * write_count / count })
}

/// Returns the ascending and disjoint ranges of the block's next delta.
pub(crate) fn list_delta_ranges(
    log: &LogState,
    block: BlockKey,
    options: &SchedulerOptions,
) -> Vec<ByteRange> {
    let mut ranges: Vec<_> = iter_small_writes(log, block, options).collect();
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_connected = next.start <= previous.end;
        if is_connected {
            *previous = previous.span(*next);
        }
        is_connected
    });
    ranges
}

fn iter_small_writes(
    log: &LogState,
    (file, block_index): BlockKey,
    options: &SchedulerOptions,
) -> impl Iterator<Item = ByteRange> {
    let max_bytes = 2 * options.fetch_cost_bytes;
    log.iter_recent_writes(file, block_index).filter(move |range| range.len() <= max_bytes)
}
