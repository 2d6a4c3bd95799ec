//! Counts the fragments of a range, in a time that does not depend on the size of its holes.

use std::collections::BTreeSet;

use futures::stream::{self, StreamExt, TryStreamExt};
use piecelog_proto::log::{Consistency, ResolveRead, VersionSelector};
use piecelog_proto::{ByteRange, Result};

use super::layout::FragmentLayout;
use super::{Snapshot, clamp_range};

impl Snapshot {
    /// Returns the number of piece spans that a read of the range fetches.
    pub async fn count_fragments(&self, offset: u64, length: u64) -> Result<u64> {
        let options = &self.file().session.options;
        let mut range = clamp_range(offset, length, self.size())?;
        if (1..=options.read_window_bytes as u64).contains(&range.len()) {
            return self.count_window_fragments(range).await;
        }
        let mut total = 0;
        while !range.is_empty() {
            let windows = stream::iter(self.take_occupied_windows(&mut range).await?);
            let counts = windows.map(|window| self.count_window_fragments(window));
            let mut counts = counts.buffer_unordered(options.max_concurrent_windows).boxed();
            while let Some(count) = counts.try_next().await? {
                total += count;
            }
        }
        Ok(total)
    }

    /// Removes the prefix of `range` that one plan covers, and returns its windows that have runs.
    async fn take_occupied_windows(&self, range: &mut ByteRange) -> Result<Vec<ByteRange>> {
        let (file, prefix) = (self.file(), *range);
        let request = ResolveRead {
            file: file.key,
            selector: VersionSelector::Number(self.version()),
            consistency: Consistency::Linearizable,
            ranges: [prefix].into(),
            is_background: false,
        };
        let plan = file.query_log(&request).await?;
        let window_bytes = file.session.options.read_window_bytes as u64;
        range.start = plan.resolved_end.next_multiple_of(window_bytes);
        let prefix = ByteRange::new(prefix.start, prefix.end.min(range.start));
        let unresolved = ByteRange::new(plan.resolved_end, prefix.end);
        let bounds = plan.runs.iter().map(|run| run.rows.get_bounds().intersect(prefix));
        let indexes = (bounds.chain([unresolved]).filter(|bounds| !bounds.is_empty()))
            .flat_map(|bounds| bounds.start / window_bytes..bounds.end.div_ceil(window_bytes));
        let windows = BTreeSet::from_iter(indexes).into_iter().map(|index| {
            ByteRange::new(index * window_bytes, (index + 1) * window_bytes).intersect(prefix)
        });
        Ok(windows.collect())
    }

    async fn count_window_fragments(&self, window: ByteRange) -> Result<u64> {
        let session = &self.file().session;
        let extents = self.resolve_window(&[window], session.compute_deadline()).await?.extents;
        Ok(FragmentLayout::new(extents, session.options.max_gap_bytes).fragments.len() as u64)
    }
}
