//! Decides whether a disk needs cleaning, and which segment to clean.
//!
//! Most segments empty on their own as their pieces are overwritten, and a copy of a piece that
//! dies soon afterwards is wasted. A busy disk therefore tolerates garbage up to a limit.

use piecelog_segment::ALIGNMENT_BYTES;
use tokio::time::Instant;

use crate::catalog::{Segment, SegmentState};
use crate::index::SegmentId;

/// Moving pieces adds padding, so less garbage than this cannot be reclaimed.
const MIN_GARBAGE_BYTES: u64 = 2 * ALIGNMENT_BYTES;

/// Returns the segments that can be discarded without copying anything.
pub(crate) fn list_empty_segments<'a>(
    segments: impl Iterator<Item = (SegmentId, &'a Segment)>,
) -> Vec<SegmentId> {
    let now = Instant::now();
    let is_empty = |segment: &Segment| segment.live_bytes == 0 && is_cleanable(segment, now);
    segments.filter(|(_, segment)| is_empty(segment)).map(|(id, _)| id).collect()
}

/// Returns a failed segment, or else the segment with the best ratio of benefit to cost if the
/// garbage per live byte exceeds `max_garbage_ratio`.
pub(crate) fn select_victim<'a>(
    segments: impl Iterator<Item = (SegmentId, &'a Segment)>,
    max_garbage_ratio: f64,
) -> Option<SegmentId> {
    let now = Instant::now();
    let mut total_excess_bytes = 0.0;
    let mut best: Option<(f64, SegmentId)> = None;
    for (id, segment) in segments.filter(|(_, segment)| is_cleanable(segment, now)) {
        if segment.state == SegmentState::Failed {
            return Some(id);
        }
        let garbage_bytes = segment.written_bytes.saturating_sub(segment.live_bytes);
        let excess_bytes = garbage_bytes as f64 - segment.live_bytes as f64 * max_garbage_ratio;
        total_excess_bytes += excess_bytes;
        // The survivors of an old segment are likely to stay, so moving them frees space for long.
        let age_seconds = (now - segment.creation_time).as_secs_f64() + 1.0;
        let score = age_seconds * garbage_bytes as f64 / (segment.live_bytes + 1) as f64;
        if excess_bytes > 0.0
            && garbage_bytes > MIN_GARBAGE_BYTES
            && best.is_none_or(|(best_score, _)| score > best_score)
        {
            best = Some((score, id));
        }
    }
    best.filter(|_| total_excess_bytes > 0.0).map(|(_, id)| id)
}

fn is_cleanable(segment: &Segment, now: Instant) -> bool {
    matches!(segment.state, SegmentState::Closed | SegmentState::Failed)
        && segment.retry_time <= now
}
