//! Loads a whole region of a file once many small ranges of it have missed the page cache.
//!
//! A scan of a fragmented file needs hundreds of ranges of each region, in no order. A region is
//! loaded when its single reads have cost as much as the load does, so a load that is of no use at
//! most doubles the work of the disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_runtime::File;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::catalog::Container;
use crate::disk::ContainerName;

const REGION_BYTES: u64 = 1 << 20;
/// A disk request costs about as much as transferring this many bytes.
const BYTES_PER_REQUEST: u64 = 16 << 10;
/// Longer ranges are not counted, because a region has too few of them for a load to gain.
const MAX_SMALL_RANGE_BYTES: usize = 16 << 10;
/// The counts restart after this time.
const INTERVAL: Duration = Duration::from_secs(30);
/// The counts also restart at this many regions, which bounds their memory.
const MAX_REGION_COUNT: usize = 1 << 16;

type Region = (ContainerName, u64);

#[derive(Default)]
pub(crate) struct Readahead(Mutex<ReadCounts>);

#[derive(Default)]
struct ReadCounts {
    start_time: Option<Instant>,
    /// The small reads since `start_time` or the last load.
    by_region: FxHashMap<Region, u64>,
}

impl Readahead {
    /// Counts each `(offset, length)` that is about to be read from `file`.
    pub fn record_reads(
        &self,
        container: &Container,
        file: &Arc<dyn File>,
        ranges: &[(u64, usize)],
    ) {
        let due_indexes = self.0.lock().add_reads(container.name, ranges);
        for index in due_indexes {
            let (file, range) = (file.clone(), (index * REGION_BYTES, REGION_BYTES as usize));
            // At the end of the file, the load fails after it has read what exists.
            let load = async move { file.load_ranges(&[range]).await.ok() };
            container.disk.environment.spawn_local(load).detach();
        }
    }
}

impl ReadCounts {
    /// Returns the indexes of the regions that are now due.
    fn add_reads(&mut self, name: ContainerName, ranges: &[(u64, usize)]) -> Vec<u64> {
        if self.start_time.is_none_or(|time| time.elapsed() >= INTERVAL)
            || self.by_region.len() >= MAX_REGION_COUNT
        {
            (self.start_time, self.by_region) = (Some(Instant::now()), FxHashMap::default());
        }
        let small_ranges = ranges.iter().filter(|(_, length)| *length <= MAX_SMALL_RANGE_BYTES);
        let add_read = |&index: &u64| {
            let count = self.by_region.entry((name, index)).or_default();
            *count = (*count + 1) % (REGION_BYTES / BYTES_PER_REQUEST);
            *count == 0
        };
        small_ranges.map(|(offset, _)| offset / REGION_BYTES).filter(add_read).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::ContainerKind;

    #[tokio::test(start_paused = true)]
    async fn only_frequent_small_reads_load_a_region() {
        let name = ContainerName { kind: ContainerKind::Volume, sequence: 1 };
        let ranges = [(5 * REGION_BYTES, 100), (0, MAX_SMALL_RANGE_BYTES + 1)];
        for (pause, expected) in
            [(Duration::ZERO, vec![5; 6]), (INTERVAL / 100, vec![5; 4]), (INTERVAL / 50, vec![])]
        {
            let (mut counts, mut due_indexes) = (ReadCounts::default(), Vec::new());
            for _ in 0..400 {
                due_indexes.extend(counts.add_reads(name, &ranges));
                tokio::time::advance(pause).await;
            }
            assert_eq!(due_indexes, expected);
        }
    }
}
