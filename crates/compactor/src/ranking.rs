//! Rates a block by what its compaction saves per byte written.

use std::time::Duration;

use piecelog_history::BlockStatistics;

use crate::{BlockKey, SchedulerOptions};

/// A block of a busy file is due once it stores this many times its visible bytes.
const BUSY_SPACE_RATIO: f64 = 2.5;
const IDLE_SPACE_RATIO: f64 = 1.1;
/// The fixed cost of rewriting a block, in fetches.
const REWRITE_FETCH_COUNT: u64 = 8;

/// A block that is due for compaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub block: BlockKey,
    pub score: f64,
    pub cost_bytes: u64,
    /// The blocks of an idle file are compacted without a budget.
    pub is_idle: bool,
}

/// What is known of a block besides its statistics.
pub(crate) struct BlockContext {
    /// `None` if the block has no recent image.
    pub image_age: Option<Duration>,
    pub read_count: u32,
    pub is_idle: bool,
    /// An older retained version keeps the fragments beneath the block's image.
    pub lacks_base_image: bool,
}

/// Returns `None` if the block is not worth compacting.
pub(crate) fn rate_block(
    block: &BlockStatistics,
    context: BlockContext,
    options: &SchedulerOptions,
) -> Option<Candidate> {
    let BlockContext { image_age, read_count, is_idle, lacks_base_image } = context;
    let cost_bytes = block.visible_bytes + REWRITE_FETCH_COUNT * options.fetch_cost_bytes;
    // For a fixed budget, the mean read cost is lowest if a block is rewritten at a frequency
    // proportional to the square root of its read rate.
    let read_weight = (1.0 + f64::from(read_count)).sqrt();
    let saved_bytes = u64::from(block.piece_count.saturating_sub(1)) * options.fetch_cost_bytes;
    let hidden_bytes = block.stored_bytes.saturating_sub(block.visible_bytes);
    let benefit =
        (saved_bytes as f64 * read_weight).max(hidden_bytes as f64 / (BUSY_SPACE_RATIO - 1.0));
    // A block that became fragmented again quickly will also lose its next image quickly.
    let lifetime_share =
        image_age.map_or(1.0, |age| age.div_duration_f64(options.image_lifetime).min(1.0));
    let score = lifetime_share * benefit / cost_bytes as f64;
    let is_due =
        if is_idle { lacks_base_image || !is_fully_compacted(block) } else { score >= 1.0 };
    let block = (block.file, block.block_index);
    is_due.then_some(Candidate { block, score, cost_bytes, is_idle })
}

fn is_fully_compacted(block: &BlockStatistics) -> bool {
    match block.piece_count {
        0 | 1 => block.stored_bytes as f64 <= block.visible_bytes as f64 * IDLE_SPACE_RATIO,
        // Unaligned sequential writes give two adjacent pieces, but an overlap can give three spans.
        2 => block.stored_bytes <= block.visible_bytes,
        _ => false,
    }
}
