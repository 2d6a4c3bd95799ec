//! The rule of compaction: an image is written when its benefit reaches its cost.
//!
//! Both are in bytes written. The benefit has three parts: the fetches that readers would save, the
//! memory of the replaced pieces, and their hidden bytes that share a chunk with visible ones, which
//! reclamation cannot release.

use std::time::Duration;

use piecelog_history::{ImageInputs, ImageKey, ImageVersion};
use piecelog_proto::checksum::CHUNK_BYTES;

use crate::SchedulerOptions;

/// The fixed cost of rewriting a block, in fetches.
const REWRITE_FETCH_COUNT: u64 = 16;
/// Fetches overlap with the transfer of larger pieces, and limit the read of smaller ones. A fetch
/// costs `fetch_cost_bytes` at this many visible bytes per piece, and four times as much at half.
const NOMINAL_PIECE_BYTES: f64 = 13_000.0;
const MIN_FETCH_WEIGHT: f64 = 0.25;
const MAX_FETCH_WEIGHT: f64 = 4.0;
/// The share of `stabilization_time` after which the writes to a file count as ended.
const ENDED_WRITES_STABILITY: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rating {
    pub key: ImageKey,
    /// The benefit divided by the cost.
    pub score: f64,
    pub cost_bytes: u64,
    pub is_due: bool,
    /// Whether the image is due, or becomes so if nothing more is read or written.
    pub becomes_due: bool,
    pub have_writes_ended: bool,
}

impl Rating {
    /// `fetch_count` is what recent reads fetched from the additional pieces of `inputs`.
    pub fn new(
        inputs: &ImageInputs,
        fetch_count: f64,
        has_budget: bool,
        options: &SchedulerOptions,
    ) -> Self {
        let cost_bytes = inputs.visible_bytes + REWRITE_FETCH_COUNT * options.fetch_cost_bytes;
        let additional_count = f64::from(inputs.piece_count.saturating_sub(1));
        let density = f64::from(inputs.piece_count) * NOMINAL_PIECE_BYTES / cost_bytes as f64;
        let fetch_weight = density.powi(2).clamp(MIN_FETCH_WEIGHT, MAX_FETCH_WEIGHT);
        let fetch_bytes = options.fetch_cost_bytes as f64 * fetch_weight;
        // Much data is read exactly once, so the first read predicts no other.
        let read_bytes = (fetch_count - additional_count).max(0.0) * fetch_bytes;
        // Each end of a visible row keeps half a chunk on average.
        let unreleased_bytes = inputs.hidden_bytes.min(inputs.row_count * CHUNK_BYTES as u64);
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
        let may_use_budget = has_budget && is_latest && inputs.piece_count > 1;
        let have_writes_ended = compute_stability(inputs.file_idle_ms) >= ENDED_WRITES_STABILITY;
        Self {
            key: inputs.key,
            score,
            cost_bytes,
            is_due: score >= 1.0 || (may_use_budget && have_writes_ended),
            becomes_due: compute_score(final_weight) >= 1.0 || may_use_budget,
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
