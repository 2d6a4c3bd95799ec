//! Rates a block by what its compaction saves per byte written.

use std::time::Duration;

use piecelog_history::{BlockStatistics, FileStatistics, HeldBlockStatistics};

use crate::{ImageKey, SchedulerOptions};

const MAX_SPACE_RATIO: f64 = 1.1;
/// The fixed cost of rewriting a block, in fetches.
const REWRITE_FETCH_COUNT: u64 = 8;

/// A block that is due for compaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub block: ImageKey,
    pub score: f64,
    pub cost_bytes: u64,
    /// The blocks of an idle file are compacted without a budget.
    pub is_idle: bool,
}

/// What is known of a block besides its statistics.
pub(crate) struct BlockContext<'a> {
    pub file: &'a FileStatistics,
    /// `None` if the block has no recent image.
    pub image_age: Option<Duration>,
    pub read_count: u32,
    pub is_idle: bool,
    /// The bytes that an image of the oldest version that an idle file retains would replace.
    pub replaceable_base_bytes: u64,
}

/// Returns `None` if the block is not worth compacting.
pub(crate) fn rate_block(
    block: &BlockStatistics,
    context: BlockContext,
    options: &SchedulerOptions,
) -> Option<Candidate> {
    let BlockContext { file, is_idle, .. } = context;
    let cost_bytes = compute_cost(block.visible_bytes, options);
    let age = file.version.0.saturating_sub(block.first_version.0);
    let space_benefit = compute_space_benefit(block.stored_bytes, block.visible_bytes, age, file);
    let benefit =
        compute_read_benefit(block, &context, options).max(space_benefit * options.space_weight);
    let score = benefit / cost_bytes as f64;
    let lacks_base_image = wastes_space(context.replaceable_base_bytes, block.visible_bytes);
    let is_due =
        if is_idle { lacks_base_image || !is_fully_compacted(block) } else { score >= 1.0 };
    let block = ImageKey { file: block.file, held_version: None, block_index: block.block_index };
    is_due.then_some(Candidate { block, score, cost_bytes, is_idle })
}

/// Returns `None` unless an image frees enough of the overwritten parts of the hold's pieces.
pub(crate) fn rate_held_block(
    block: &HeldBlockStatistics,
    file: &FileStatistics,
    is_idle: bool,
    options: &SchedulerOptions,
) -> Option<Candidate> {
    let HeldBlockStatistics { version, block_index, exclusive_bytes, visible_bytes, .. } = *block;
    let cost_bytes = compute_cost(visible_bytes, options);
    let age = file.oldest_contiguous_version.0.saturating_sub(version.0);
    let benefit = compute_space_benefit(exclusive_bytes, visible_bytes, age, file);
    let score = benefit * options.space_weight / cost_bytes as f64;
    let is_due = wastes_space(exclusive_bytes, visible_bytes) && (is_idle || score >= 1.0);
    let block = ImageKey { file: block.file, held_version: Some(version), block_index };
    is_due.then_some(Candidate { block, score, cost_bytes, is_idle })
}

fn compute_cost(visible_bytes: u64, options: &SchedulerOptions) -> u64 {
    visible_bytes + REWRITE_FETCH_COUNT * options.fetch_cost_bytes
}

fn wastes_space(stored_bytes: u64, visible_bytes: u64) -> bool {
    stored_bytes as f64 > visible_bytes as f64 * MAX_SPACE_RATIO
}

fn compute_read_benefit(
    block: &BlockStatistics,
    context: &BlockContext,
    options: &SchedulerOptions,
) -> f64 {
    let saved_bytes = u64::from(block.piece_count.saturating_sub(1)) * options.fetch_cost_bytes;
    // For a fixed budget, the mean read cost is lowest if a block is rewritten at a frequency
    // proportional to the square root of its read rate.
    let read_weight = (1.0 + f64::from(context.read_count)).sqrt();
    // A block that became fragmented again quickly will also lose its next image quickly.
    let lifetime_share =
        context.image_age.map_or(1.0, |age| age.div_duration_f64(options.image_lifetime).min(1.0));
    saved_bytes as f64 * read_weight * lifetime_share
}

/// Returns the hidden bytes of the block, times how long an image would keep their space free.
///
/// That is about as long as they have existed: `age` versions. Its unit is the time in which the file
/// receives as many bytes as it retains, so the result does not depend on the rate of writes or the
/// size of the file.
fn compute_space_benefit(
    stored_bytes: u64,
    visible_bytes: u64,
    age: u64,
    file: &FileStatistics,
) -> f64 {
    let bytes_per_version = file.ingested_bytes as f64 / file.version.0.max(1) as f64;
    let retained_count = file.version.0.saturating_sub(file.oldest_contiguous_version.0);
    let retained_bytes =
        (file.block_count * visible_bytes + 1) as f64 + retained_count as f64 * bytes_per_version;
    stored_bytes.saturating_sub(visible_bytes) as f64 * (age as f64 * bytes_per_version)
        / retained_bytes
}

fn is_fully_compacted(block: &BlockStatistics) -> bool {
    match block.piece_count {
        0 | 1 => !wastes_space(block.stored_bytes, block.visible_bytes),
        // Unaligned sequential writes give two adjacent pieces, but an overlap can give three spans.
        2 => block.stored_bytes <= block.visible_bytes,
        _ => false,
    }
}
