//! Finds the data and the holes of a version, for `SEEK_DATA` and `SEEK_HOLE`.

use piecelog_proto::log::{Consistency, ResolveRead, VersionSelector};
use piecelog_proto::plan::RunSource;
use piecelog_proto::{ByteRange, Result};

use super::{Snapshot, merge_overlaps};

/// A hole consists of whole blocks of this size.
const BLOCK_BYTES: u64 = 4096;
/// The first request of a search covers this many bytes, and each further one twice as many.
const FIRST_WINDOW_BYTES: u64 = 1 << 20;

impl Snapshot {
    /// Returns the first offset from `offset` that may have data, or the size if there is none.
    pub async fn find_data(&self, offset: u64) -> Result<u64> {
        self.search_windows(offset, |_, ranges| ranges.first().map(|range| range.start)).await
    }

    /// Returns the first offset from `offset` that lies in a hole, or the size if there is none.
    pub async fn find_hole(&self, offset: u64) -> Result<u64> {
        let find_gap = |window: ByteRange, ranges: &[ByteRange]| {
            let first_range = ranges.first().filter(|range| range.start == window.start);
            Some(first_range.map_or(window.start, |range| range.end))
                .filter(|&end| end < window.end)
        };
        self.search_windows(offset, find_gap).await
    }

    /// Returns the ascending, disjoint parts of `range` that may have data.
    pub async fn list_data_ranges(&self, range: ByteRange) -> Result<Vec<ByteRange>> {
        let mut remainder = range.intersect(ByteRange::new(0, self.size()));
        let mut ranges = Vec::new();
        while !remainder.is_empty() {
            let (window, window_ranges) = self.resolve_data_ranges(remainder).await?;
            ranges.extend(window_ranges);
            remainder.start = window.end;
        }
        Ok(merge_overlaps(ranges))
    }

    /// Passes consecutive windows to `find`, each with the disjoint ranges in it that may have data.
    async fn search_windows(
        &self,
        offset: u64,
        find: impl Fn(ByteRange, &[ByteRange]) -> Option<u64>,
    ) -> Result<u64> {
        let (mut start, mut window_bytes) = (offset - offset % BLOCK_BYTES, FIRST_WINDOW_BYTES);
        while start < self.size() {
            let window = ByteRange::new(start, self.size().min(start + window_bytes));
            let (window, ranges) = self.resolve_data_ranges(window).await?;
            if let Some(position) = find(window, &ranges) {
                return Ok(position.max(offset));
            }
            (start, window_bytes) = (window.end, self.size().min(2 * window_bytes));
        }
        Ok(self.size())
    }

    /// Returns the prefix of `window` that one request covers, and its parts that may have data.
    async fn resolve_data_ranges(
        &self,
        mut window: ByteRange,
    ) -> Result<(ByteRange, Vec<ByteRange>)> {
        let request = ResolveRead {
            file: self.file().key,
            selector: VersionSelector::Number(self.version()),
            consistency: Consistency::Linearizable,
            ranges: [window].into(),
            is_background: false,
        };
        let plan = self.file().query_log(&request).await?;
        window.end = window.end.min(plan.resolved_end);
        let runs = plan.runs.iter().filter(|run| !matches!(run.source, RunSource::Zeros));
        let ranges = runs.map(|run| {
            let ByteRange { start, end } = run.rows.get_bounds();
            ByteRange::new(start - start % BLOCK_BYTES, end.next_multiple_of(BLOCK_BYTES))
                .intersect(window)
        });
        Ok((window, merge_overlaps(ranges.filter(|range| !range.is_empty()).collect())))
    }
}
