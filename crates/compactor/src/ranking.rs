//! The rule of compaction: an image is written when its benefit reaches its cost.
//!
//! Both are in bytes written. The benefit has three parts: the fetches that readers would save, the
//! memory of the replaced pieces, and the dead bytes that share a chunk or a pack's stripe with
//! visible ones, which reclamation cannot release.
//!
//! A *delta* is an image of only the small writes of a block. It saves their fetches for a fraction
//! of the cost, but frees neither memory nor space.

use std::time::Duration;

use piecelog_history::{ImageInputs, ImageKey, ImageVersion};
use piecelog_proto::checksum::CHUNK_BYTES;

use crate::SchedulerOptions;
use crate::read_costs::BlockReads;

/// The fixed cost of rewriting a block, in fetches.
const REWRITE_FETCH_COUNT: u64 = 16;
/// Fetches overlap with the transfer of larger pieces, and limit the read of smaller ones. A fetch
/// costs `fetch_cost_bytes` at this many visible bytes per piece, and four times as much at half.
const NOMINAL_PIECE_BYTES: f64 = 13_000.0;
const MIN_FETCH_WEIGHT: f64 = 0.25;
const MAX_FETCH_WEIGHT: f64 = 4.0;
/// A coded pack keeps all dead bytes of a live stripe, and a replicated one as few as a quarter of
/// them. Counting half is within a factor of two of both.
const PACK_GARBAGE_DIVISOR: u64 = 2;
/// The most that one write adds to the benefit of a delta, in fetches. However often a block is
/// read, a delta therefore waits for 11 tiny writes or 32 of 4 KiB, so the block gets few deltas.
const MAX_DELTA_WEIGHT: f64 = 1.5;
/// The cost of reading a run that needs no fetch of its own, in fetches.
const RUN_WEIGHT: f64 = 1.0 / 16.0;
/// The number of runs that overwrite others is estimated as one per this many hidden bytes.
const MIN_OVERWRITE_BYTES: u64 = 64;
/// A block with more runs gets no delta, because the runs of an image have no price.
const MAX_DELTA_RUN_COUNT: u32 = 512;
/// The share of `stabilization_time` after which the writes to a file count as ended.
const ENDED_WRITES_STABILITY: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rating {
    pub key: ImageKey,
    pub is_delta: bool,
    /// The benefit divided by the cost.
    pub score: f64,
    pub cost_bytes: u64,
    pub is_due: bool,
    /// Whether the image is due, or becomes so if nothing more is read or written.
    pub becomes_due: bool,
    pub have_writes_ended: bool,
}

impl Rating {
    /// Rates the delta if it is due and the image would not be due after it, and otherwise the image.
    pub fn new(
        inputs: &ImageInputs,
        reads: BlockReads,
        has_credit: bool,
        options: &SchedulerOptions,
    ) -> Self {
        let image = Self::for_image(inputs, reads, has_credit, options);
        if !(2..=MAX_DELTA_RUN_COUNT).contains(&inputs.run_count) {
            return image;
        }
        // New writes will probably be read as often as the other runs of their block have been.
        let read_count = f64::from(reads.run_read_count) / f64::from(inputs.run_count - 1);
        let weight = ((read_count - 1.0) * MAX_FETCH_WEIGHT).min(MAX_DELTA_WEIGHT);
        let fetch_bytes = u64::from(inputs.small_write_count) * options.fetch_cost_bytes;
        let cost_bytes = inputs.small_write_bytes + REWRITE_FETCH_COUNT * options.fetch_cost_bytes;
        let score = fetch_bytes as f64 * weight / cost_bytes as f64;
        let remaining_reads = BlockReads { fetch_count: 0.0, ..reads };
        if score < 1.0
            || 2 * cost_bytes >= image.cost_bytes
            || Self::for_image(inputs, remaining_reads, has_credit, options).is_due
        {
            return image;
        }
        Self { is_delta: true, score, cost_bytes, is_due: true, becomes_due: true, ..image }
    }

    fn for_image(
        inputs: &ImageInputs,
        reads: BlockReads,
        has_credit: bool,
        options: &SchedulerOptions,
    ) -> Self {
        let cost_bytes = inputs.visible_bytes + REWRITE_FETCH_COUNT * options.fetch_cost_bytes;
        let additional_count = f64::from(inputs.piece_count.saturating_sub(1));
        let density = f64::from(inputs.piece_count) * NOMINAL_PIECE_BYTES / cost_bytes as f64;
        let fetch_weight = density.powi(2).clamp(MIN_FETCH_WEIGHT, MAX_FETCH_WEIGHT);
        let fetch_bytes = options.fetch_cost_bytes as f64 * fetch_weight;
        // Much data is read exactly once, so the first read predicts no other.
        let fetch_count = f64::from(reads.fetch_count) - additional_count;
        let read_count = f64::from(reads.run_read_count) / f64::from(inputs.run_count.max(1)) - 1.0;
        // Only runs that overwrite others count, because an image keeps the runs of a sparse block.
        let run_count = (inputs.hidden_bytes / MIN_OVERWRITE_BYTES).min(inputs.run_count.into());
        let run_bytes = (run_count * options.fetch_cost_bytes) as f64 * RUN_WEIGHT;
        let read_bytes = (fetch_count * fetch_bytes).max(read_count * run_bytes).max(0.0);
        // Each end of a visible row keeps half a chunk on average.
        let unreleased_bytes = inputs.hidden_bytes.min(inputs.row_count * CHUNK_BYTES as u64)
            + inputs.pack_garbage_bytes / PACK_GARBAGE_DIVISOR;
        let kept_bytes =
            additional_count * options.piece_cost_bytes as f64 + unreleased_bytes as f64;
        let compute_score = |weight| (read_bytes + kept_bytes * weight) / cost_bytes as f64;

        let compute_stability = |idle_ms| {
            Duration::from_millis(idle_ms).div_duration_f64(options.stabilization_time).min(1.0)
        };
        let is_latest = inputs.key.version == ImageVersion::Latest;
        let stability =
            compute_stability(if is_latest { inputs.block_idle_ms } else { inputs.file_idle_ms });
        let (initial_weight, final_weight) = get_weights(inputs.key.version);
        let score = compute_score(initial_weight + (final_weight - initial_weight) * stability);
        let may_use_credit = has_credit && is_latest && inputs.piece_count > 1;
        let have_writes_ended = compute_stability(inputs.file_idle_ms) >= ENDED_WRITES_STABILITY;
        Self {
            key: inputs.key,
            is_delta: false,
            score,
            cost_bytes,
            is_due: score >= 1.0 || (may_use_credit && have_writes_ended),
            becomes_due: compute_score(final_weight) >= 1.0 || may_use_credit,
            have_writes_ended,
        }
    }
}

/// Returns the bytes that are worth writing to free one byte, just after a write and from
/// `stabilization_time` on. Data that has been unchanged for longer tends to stay so for longer.
fn get_weights(version: ImageVersion) -> (f64, f64) {
    match version {
        ImageVersion::Latest => (1.0, 2.5),
        // Further writes expire this version.
        ImageVersion::Base => (0.0, 2.5),
        // Most pins of a busy file are short, and no write can fragment this image again.
        ImageVersion::Held(_) => (0.5, 10.0),
    }
}
