//! Decides whether a disk needs cleaning, which segment to clean, and how fast.
//!
//! Most segments empty on their own as their pieces are overwritten, and a copy of a piece that
//! dies soon afterwards is wasted. A busy disk therefore tolerates garbage up to a limit.

use std::cmp::Reverse;

use piecelog_segment::ALIGNMENT_BYTES;
use tokio::time::Instant;

use crate::catalog::{Segment, SegmentState};
use crate::index::SegmentId;

/// Moving pieces adds padding, so less garbage than this cannot be reclaimed.
const MIN_GARBAGE_BYTES: u64 = 2 * ALIGNMENT_BYTES;
/// Segments are rated again after this many have been cleaned.
const MAX_VICTIM_COUNT: usize = 16;
const MIN_STEP_BYTES: f64 = (256 << 10) as f64;
/// The longest pause after a step, relative to the duration of the step.
const MAX_PAUSE_RATIO: f64 = 7.0;

/// The speed of cleaning. It rises with the garbage, so that the cleaner settles at the rate that
/// the load requires. Cleaning at full speed and then waiting would delay puts in bursts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pace {
    /// The bytes that one fsync covers.
    pub step_bytes: u64,
    /// The pause after a step, relative to the duration of the step.
    pub pause_ratio: f64,
}

impl Pace {
    pub const CONTINUOUS: Self = Self { step_bytes: 1 << 20, pause_ratio: 0.0 };

    /// Cleaning is continuous at 1.125 times `max_garbage_ratio`. Up to 1.25 times, its steps grow
    /// further, so that it keeps up with the large batches of a saturated disk.
    pub fn from_garbage(segments: &[(SegmentId, Segment)], max_garbage_ratio: f64) -> Self {
        let (mut garbage_bytes, mut live_bytes) = (0, 0);
        for (_, segment) in segments.iter().filter(|(_, segment)| segment.live_bytes > 0) {
            garbage_bytes += count_garbage_bytes(segment);
            live_bytes += segment.live_bytes;
        }
        Self::from_limit_share(garbage_bytes as f64 / (live_bytes as f64 * max_garbage_ratio + 1.0))
    }

    fn from_limit_share(limit_share: f64) -> Self {
        let urgency = (8.0 * (limit_share - 1.0)).clamp(0.0, 2.0);
        Self {
            step_bytes: (MIN_STEP_BYTES * 4.0_f64.powf(urgency)) as u64,
            pause_ratio: MAX_PAUSE_RATIO * (1.0 - urgency).max(0.0),
        }
    }
}

/// Returns the segments that can be discarded without copying anything.
pub(crate) fn select_empty_segments(segments: &[(SegmentId, Segment)]) -> Vec<SegmentId> {
    let now = Instant::now();
    let is_empty = |segment: &Segment| segment.live_bytes == 0 && is_cleanable(segment, now);
    segments.iter().filter(|(_, segment)| is_empty(segment)).map(|&(id, _)| id).collect()
}

/// Returns the failed segments, followed by the most rewarding ones until the remaining garbage
/// per live byte is at most `max_garbage_ratio`.
pub(crate) fn select_victims(
    mut segments: Vec<(SegmentId, Segment)>,
    max_garbage_ratio: f64,
) -> Vec<(SegmentId, Segment)> {
    let now = Instant::now();
    let is_failed = |segment: &Segment| segment.state == SegmentState::Failed;
    let count_excess_bytes = |segment: &Segment| {
        count_garbage_bytes(segment) as f64 - segment.live_bytes as f64 * max_garbage_ratio
    };
    segments.retain(|(_, segment)| segment.live_bytes > 0 && is_cleanable(segment, now));
    let mut excess_bytes: f64 =
        segments.iter().map(|(_, segment)| count_excess_bytes(segment)).sum();
    segments.retain(|(_, segment)| {
        let is_sparse =
            count_excess_bytes(segment) > 0.0 && count_garbage_bytes(segment) > MIN_GARBAGE_BYTES;
        is_failed(segment) || (is_sparse && excess_bytes > 0.0)
    });
    segments.sort_by_cached_key(|(_, segment)| {
        Reverse((is_failed(segment), compute_score(segment, now)))
    });
    segments.truncate(MAX_VICTIM_COUNT);
    segments.retain(|(_, segment)| {
        let is_needed = is_failed(segment) || excess_bytes > 0.0;
        excess_bytes -= count_garbage_bytes(segment) as f64;
        is_needed
    });
    segments
}

fn count_garbage_bytes(segment: &Segment) -> u64 {
    segment.written_bytes.saturating_sub(segment.live_bytes)
}

/// The survivors of an old segment are likely to stay, so moving them frees space for long.
fn compute_score(segment: &Segment, now: Instant) -> u128 {
    let age_ms = (now - segment.creation_time).as_millis() + 1000;
    age_ms * u128::from(count_garbage_bytes(segment)) / u128::from(segment.live_bytes)
}

fn is_cleanable(segment: &Segment, now: Instant) -> bool {
    matches!(segment.state, SegmentState::Closed | SegmentState::Failed)
        && segment.retry_time <= now
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_rises_with_the_garbage_and_is_bounded() {
        let slowest = Pace { step_bytes: 256 << 10, pause_ratio: MAX_PAUSE_RATIO };
        let fastest = Pace { step_bytes: 4 << 20, pause_ratio: 0.0 };
        let paces = [0.0, 1.0, 1.125, 1.25, 1e9].map(Pace::from_limit_share);
        assert_eq!(paces, [slowest, slowest, Pace::CONTINUOUS, fastest, fastest]);
    }
}
