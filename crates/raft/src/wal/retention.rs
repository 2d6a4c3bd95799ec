//! Tracks which segments are still needed, without I/O.
//!
//! A group needs the segment of its last record, and those that hold the newest copy of an entry
//! after its snapshot. Segments are recycled oldest first.

use std::collections::{BTreeMap, VecDeque};

use piecelog_proto::GroupId;
use piecelog_segment::FIRST_BATCH_OFFSET;

use crate::RaftOptions;

/// The entries after `previous_index`, up to the next span, are in `segment`.
struct Span {
    previous_index: u64,
    segment: u64,
}

#[derive(Default)]
struct GroupUsage {
    spans: VecDeque<Span>,
    snapshot_index: u64,
    snapshot_bytes: u64,
}

impl GroupUsage {
    fn release_spans(&mut self) {
        while self.spans.get(1).is_some_and(|next| next.previous_index <= self.snapshot_index) {
            self.spans.pop_front();
        }
    }

    fn get_oldest_segment(&self) -> Option<u64> {
        self.spans.front().map(|span| span.segment)
    }
}

#[derive(Default)]
pub(super) struct Retention {
    /// Sequence numbers in ascending order. The last segment is being written.
    segments: VecDeque<u64>,
    groups: BTreeMap<GroupId, GroupUsage>,
    /// The end of the durable batches in each segment.
    pub end_offsets: BTreeMap<u64, u64>,
    /// The log leaves this segment, and all groups release it and the older ones.
    pub last_damaged_segment: Option<u64>,
}

impl Retention {
    pub fn add_segment(&mut self, sequence: u64) {
        self.segments.push_back(sequence);
    }

    /// Notes a durable record in the last segment. `previous_index` is `None` for a removal.
    pub fn add_record(&mut self, group: GroupId, previous_index: Option<u64>) {
        let Some(previous_index) = previous_index else {
            self.groups.remove(&group);
            return;
        };
        let segment = *self.segments.back().expect("a record is in a segment");
        let usage = self.groups.entry(group).or_default();
        while usage.spans.pop_back_if(|span| span.previous_index >= previous_index).is_some() {}
        if usage.spans.back().is_none_or(|span| span.segment != segment) {
            usage.spans.push_back(Span { previous_index, segment });
        }
        usage.release_spans();
    }

    pub fn set_snapshot(&mut self, group: GroupId, index: u64, length: u64) {
        let usage = self.groups.entry(group).or_default();
        (usage.snapshot_index, usage.snapshot_bytes) = (index, length);
        usage.release_spans();
    }

    /// Returns the oldest segment if no group needs it.
    pub fn find_unused_segment(&self) -> Option<u64> {
        let oldest = *self.segments.front().filter(|_| self.segments.len() > 1)?;
        let is_used = self.groups.values().any(|usage| usage.get_oldest_segment() == Some(oldest));
        (!is_used).then_some(oldest)
    }

    pub fn remove_oldest_segment(&mut self) {
        if let Some(sequence) = self.segments.pop_front() {
            self.end_offsets.remove(&sequence);
        }
    }

    /// Returns false if all groups have released segment `sequence`, which is then being recycled.
    pub fn record_damage(&mut self, sequence: u64) -> bool {
        let mut oldest_segments = self.groups.values().filter_map(GroupUsage::get_oldest_segment);
        self.last_damaged_segment = self.last_damaged_segment.max(Some(sequence));
        oldest_segments.any(|oldest| oldest <= sequence)
    }

    pub fn needs_damaged_segment(&self, group: GroupId) -> bool {
        let oldest_needed = self.groups.get(&group).and_then(GroupUsage::get_oldest_segment);
        oldest_needed.is_some() && oldest_needed <= self.last_damaged_segment
    }

    /// Returns the number of segments above which `group` must release the oldest. A group with a
    /// small snapshot does so early, so that a restart reads no segments that only it needs.
    pub fn compute_segment_budget(&self, group: GroupId, options: &RaftOptions) -> usize {
        let snapshot_bytes = self.groups.get(&group).map_or(0, |usage| usage.snapshot_bytes);
        self.count_amortizing_segments(snapshot_bytes, options)
    }

    /// Counts the segments that hold twice what all groups write to release them, if no snapshot
    /// exceeds `max_snapshot_bytes`.
    fn count_amortizing_segments(&self, max_snapshot_bytes: u64, options: &RaftOptions) -> usize {
        let rewrite_bytes = options.get_max_rewrite_bytes() + FIRST_BATCH_OFFSET;
        let sizes = self.groups.values().map(|usage| usage.snapshot_bytes.min(max_snapshot_bytes));
        let release_bytes: u64 = sizes.map(|snapshot_bytes| snapshot_bytes + rewrite_bytes).sum();
        options.log_bytes.max(2 * release_bytes).div_ceil(options.segment_bytes) as usize + 1
    }

    /// Returns the number of free files that reserve the space for a segment and the next snapshot.
    pub fn compute_spare_count(&self, options: &RaftOptions) -> usize {
        let snapshot_bytes = self.groups.values().map(|usage| usage.snapshot_bytes).max();
        2 + (snapshot_bytes.unwrap_or(0) * 3 / 2 / options.segment_bytes) as usize
    }

    pub fn compute_max_free_count(&self, options: &RaftOptions) -> usize {
        let unused_budget =
            self.count_amortizing_segments(u64::MAX, options).saturating_sub(self.segments.len());
        // The log exceeds its budget while snapshots are being written.
        unused_budget + self.compute_spare_count(options) + 2
    }

    /// Returns whether `group` needs a segment other than the newest `segment_count`.
    pub fn needs_older_segment(&self, group: GroupId, segment_count: usize) -> bool {
        let oldest_needed = self.groups.get(&group).and_then(GroupUsage::get_oldest_segment);
        let newest_excess = self.segments.iter().rev().nth(segment_count);
        oldest_needed.zip(newest_excess).is_some_and(|(needed, &excess)| needed <= excess)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId(1);

    /// Segment 1 holds the entries 1 to 10, and segment 2 the later ones.
    fn create_retention() -> Retention {
        let mut retention = Retention::default();
        for (segment, previous_index) in [(1, 0), (2, 10)] {
            retention.add_segment(segment);
            retention.add_record(GROUP, Some(previous_index));
        }
        assert!(retention.needs_older_segment(GROUP, 1));
        assert!(!retention.needs_older_segment(GROUP, 2));
        retention
    }

    #[test]
    fn a_snapshot_releases_the_segments_that_it_covers() {
        let mut retention = create_retention();
        retention.set_snapshot(GROUP, 9, 0);
        assert_eq!(retention.find_unused_segment(), None);
        retention.set_snapshot(GROUP, 10, 0);
        assert_eq!(retention.find_unused_segment(), Some(1));
    }

    #[test]
    fn a_rewrite_or_a_removal_releases_older_segments() {
        for previous_index in [Some(4), None] {
            let mut retention = create_retention();
            retention.set_snapshot(GROUP, 4, 0);
            retention.add_record(GROUP, previous_index);
            assert_eq!(retention.find_unused_segment(), Some(1));
            retention.remove_oldest_segment();
            assert_eq!(retention.find_unused_segment(), None);
        }
    }
}
