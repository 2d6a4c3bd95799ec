//! Merges the inline writes of a read plan, so that the plan of a range that is often overwritten
//! carries each byte once, in few and ascending runs.

use piecelog_proto::plan::{PlanRun, RunSource};
use piecelog_proto::{ByteRange, StridedRange};

use crate::block::merge_rows;

/// Appends the disjoint runs that result from applying each `(offset, data)` of `writes` in order.
pub(super) fn merge_inline_writes(writes: &[(u64, &[u8])], runs: &mut Vec<PlanRun>) {
    let get_rows = |&(offset, data): &(u64, &[u8])| {
        StridedRange::from(ByteRange::new(offset, offset + data.len() as u64))
    };
    let ranges = merge_rows(writes.iter().map(get_rows));
    let mut buffers = Vec::from_iter(ranges.iter().map(|range| vec![0; range.len() as usize]));
    for &(offset, data) in writes {
        let index = ranges.partition_point(|range| range.end <= offset);
        let start = (offset - ranges[index].start) as usize;
        buffers[index][start..start + data.len()].copy_from_slice(data);
    }
    runs.extend(ranges.into_iter().zip(buffers).map(|(range, data)| PlanRun {
        rows: range.into(),
        source: RunSource::Inline(data.into()),
    }));
}
