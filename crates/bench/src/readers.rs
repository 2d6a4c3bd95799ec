//! The readers that accompany a write load: pinned whole-file scans, and dashboards.

use std::ops::Range;
use std::time::Duration;

use piecelog_proto::ByteRange;
use rand::prelude::*;

use crate::clock::{PreciseTimer, Timestamp};
use crate::distribution::RangeDistribution;
use crate::recorded_file::RecordedFile;
use crate::worker::Worker;

/// The shortest time between the starts of two scans, which matters for tiny files and errors.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
const FRAGMENT_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Pins the latest version and reads all of it, repeatedly, until `deadline`.
pub async fn run_scans(file: &RecordedFile, deadline: Timestamp, bytes_per_second: Option<u64>) {
    while file.now() < deadline {
        let start = file.now();
        if let Some(snapshot) = file.pin_latest().await {
            let mut scan = snapshot.scan(ByteRange::new(0, snapshot.size()));
            let mut due = start;
            while file.now() < deadline
                && let Some(length) = scan.read_chunk().await
            {
                if let Some(rate) = bytes_per_second {
                    due = due + Duration::from_secs_f64(length as f64 / rate as f64);
                    tokio::time::sleep(due.min(deadline) - file.now()).await;
                }
            }
            scan.record_completion(start);
        }
        tokio::time::sleep(deadline.min(start + MIN_SCAN_INTERVAL) - file.now()).await;
    }
}

/// Reads of the latest version, around the ranges that the writers access.
#[derive(Clone, Copy)]
pub struct DashboardLoad {
    pub write_ranges: RangeDistribution,
    pub read_size: u64,
    pub reads_per_second: u32,
}

impl DashboardLoad {
    /// Counts the fragments of ranges that a dashboard might read, until `deadline`.
    pub async fn sample_fragments(
        self,
        file: &RecordedFile,
        deadline: Timestamp,
        mut rng: SmallRng,
    ) {
        while file.now() < deadline {
            let range = self.write_ranges.generate_surrounding_range(self.read_size, &mut rng);
            if let Some(snapshot) = file.pin_latest().await {
                snapshot.count_fragments("fragments_per_mib", range).await;
            }
            tokio::time::sleep(FRAGMENT_SAMPLE_INTERVAL).await;
        }
    }

    /// Sends one read at a time. Latency counts from the due time, so a stall delays later reads.
    pub async fn run(
        self,
        worker: &Worker,
        file: &RecordedFile,
        interval: &Range<Timestamp>,
        mut rng: SmallRng,
    ) -> anyhow::Result<()> {
        let mut timer = PreciseTimer::new(worker.recorder.clock())?;

        let period = Duration::from_secs(1) / self.reads_per_second;
        let mut due = interval.start + period.mul_f64(rng.random());
        while due.max(worker.now()) < interval.end {
            let range = self.write_ranges.generate_surrounding_range(self.read_size, &mut rng);
            timer.sleep_until(due).await?;
            file.read_latest(range, Some(due)).await;
            due = due + period;
        }
        Ok(())
    }
}
