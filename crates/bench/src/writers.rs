//! The writers of one process, in an open or a closed loop.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use piecelog_proto::ByteRange;
use rand::prelude::*;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::clock::{PreciseTimer, Timestamp};
use crate::distribution::{Arrivals, Cursor, RangeDistribution};
use crate::operation::Outcome;
use crate::recorded_file::RecordedFile;
use crate::statistics::HOT_FILE_INDEX;
use crate::worker::{Worker, set_up_clients};

/// Bounds the memory of an open loop. Later writes wait, and the wait counts as their latency.
const MAX_IN_FLIGHT_BYTES: u32 = 256 << 20;
const MIN_CHARGE_BYTES: u32 = 16 << 10;
/// An overloaded open loop stops sending this long after the end of its interval.
const MAX_OVERRUN: Duration = Duration::from_secs(1);
const PREFILL_WRITE_BYTES: u64 = 4 << 20;
const PREFILL_CONCURRENCY: usize = 4;

#[derive(Clone, Copy)]
pub struct WriteLoad {
    pub client_count: u32,
    pub file_count: u32,
    pub hot_share: f64,
    pub orphan_rate: f64,
    pub ranges: RangeDistribution,
}

impl WriteLoad {
    /// Returns a load on the hot file alone, without orphans.
    pub fn for_hot_file(client_count: u32, ranges: RangeDistribution) -> Self {
        Self { client_count, file_count: 1, hot_share: 1.0, orphan_rate: 0.0, ranges }
    }
}

/// One client. It opens the hot file and its share of the others.
#[derive(Clone)]
struct Writer {
    hot_file: RecordedFile,
    other_files: Vec<RecordedFile>,
    cursor: Cursor,
}

struct PlannedWrite {
    file: RecordedFile,
    range: ByteRange,
    has_orphan: bool,
}

impl Writer {
    /// Writes once to each file, which opens the leases and connections before the load starts.
    async fn connect(worker: &Worker, load: &WriteLoad, client_index: u64) -> anyhow::Result<Self> {
        let client = worker.connect_client().await?;
        let hot_file = worker.open_file(&client, HOT_FILE_INDEX).await?;
        let first_index = 1 + client_index as u32 % (load.file_count - 1).max(1);
        let mut other_files = Vec::new();
        for file_index in (first_index..load.file_count).step_by(load.client_count as usize) {
            other_files.push(worker.open_file(&client, file_index).await?);
        }
        let mut cursor = Cursor::new(client_index, load.client_count.into());
        let range =
            load.ranges.generate_range(&mut cursor, &mut SmallRng::seed_from_u64(client_index));
        for file in other_files.iter().chain([&hot_file]) {
            file.write(range.into(), None).await;
        }
        Ok(Self { hot_file, other_files, cursor })
    }

    fn plan_write(&mut self, load: &WriteLoad, rng: &mut SmallRng) -> PlannedWrite {
        let other_file =
            if rng.random_bool(load.hot_share) { None } else { self.other_files.choose(rng) };
        PlannedWrite {
            file: other_file.unwrap_or(&self.hot_file).clone(),
            range: load.ranges.generate_range(&mut self.cursor, rng),
            has_orphan: rng.random_bool(load.orphan_rate),
        }
    }
}

impl PlannedWrite {
    async fn execute(self, due: Option<Timestamp>) {
        let Self { file, range, has_orphan } = self;
        let orphan_upload = has_orphan.then(|| {
            let file = file.clone();
            tokio::spawn(async move { file.upload_orphan(range.len()).await })
        });
        file.write(range.into(), due).await;
        if let Some(task) = orphan_upload {
            task.await.expect("the upload does not panic");
        }
    }
}

pub struct Writers<'a> {
    worker: &'a Worker,
    load: WriteLoad,
    writers: Vec<Writer>,
    rng: SmallRng,
}

impl<'a> Writers<'a> {
    pub async fn connect(worker: &'a Worker, load: WriteLoad) -> anyhow::Result<Self> {
        let indexes = worker.split_by_process(load.client_count.into());
        let writers =
            set_up_clients(indexes, |index| Writer::connect(worker, &load, index)).await?;
        Ok(Self { worker, load, writers, rng: worker.create_rng() })
    }

    /// Starts writes at random times, whether or not earlier ones have completed. `schedule` has
    /// consecutive intervals, and the rate of all processes together in each.
    pub async fn run_open_loop(
        &mut self,
        schedule: impl IntoIterator<Item = (Range<Timestamp>, u32)>,
    ) -> anyhow::Result<()> {
        let Self { worker, load, writers, rng } = self;
        let mut timer = PreciseTimer::new(worker.recorder.clock())?;
        let budget = Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES as usize));
        for (interval, total_rate) in schedule {
            let rate = f64::from(total_rate) * writers.len() as f64 / f64::from(load.client_count);
            let mut arrivals = Arrivals::new(&interval, rate);
            while let Some(due) = arrivals.generate_time(rng) {
                let writer =
                    writers.choose_mut(rng).expect("a process without writers has no arrivals");
                let write = writer.plan_write(load, rng);
                let charge =
                    (write.range.len() as u32).clamp(MIN_CHARGE_BYTES, MAX_IN_FLIGHT_BYTES);
                timer.sleep_until(due).await?;
                let permit = budget.clone().acquire_many_owned(charge).await?;
                if worker.now() > interval.end + MAX_OVERRUN {
                    let count = arrivals.remaining_count + 1;
                    worker.recorder.record_event(due, Outcome::Unsent { count });
                    break;
                }
                tokio::spawn(async move {
                    write.execute(Some(due)).await;
                    drop(permit);
                });
            }
        }
        drop(budget.acquire_many(MAX_IN_FLIGHT_BYTES).await?);
        Ok(())
    }

    /// Like [`Self::run_closed_loop`], without a deadline.
    pub async fn write_burst(&mut self, total_count: u64, depth: u32) {
        self.run_closed_loop(Timestamp::MAX, total_count, depth).await;
    }

    /// Keeps `depth` writes of each client in flight until `deadline`, or until all processes
    /// together have made `total_count` writes.
    pub async fn run_closed_loop(&mut self, deadline: Timestamp, total_count: u64, depth: u32) {
        let (load, depth) = (self.load, u64::from(depth));
        let client_indexes = self.worker.split_by_process(load.client_count.into());
        let loop_count = u64::from(load.client_count) * depth;
        let mut tasks = JoinSet::new();
        for (writer, client_index) in self.writers.iter().zip(client_indexes) {
            for loop_index in client_index * depth..(client_index + 1) * depth {
                let cursor = Cursor::new(loop_index, loop_count);
                let mut writer = Writer { cursor, ..writer.clone() };
                let mut rng = SmallRng::from_rng(&mut self.rng);
                tasks.spawn(async move {
                    for _ in 0..total_count.div_ceil(loop_count) {
                        if writer.hot_file.now() >= deadline {
                            break;
                        }
                        writer.plan_write(&load, &mut rng).execute(None).await;
                    }
                });
            }
        }
        tasks.join_all().await;
    }
}

/// Writes this process's part of the first `file_size` bytes of each file.
pub async fn prefill_files(worker: &Worker, file_count: u32, file_size: u64) -> anyhow::Result<()> {
    let client = worker.connect_client().await?;
    for file_index in 0..file_count {
        fill_file(worker, &worker.open_file(&client, file_index).await?, file_size).await;
    }
    Ok(())
}

/// Writes this process's part of the first `size` bytes of `file`.
pub async fn fill_file(worker: &Worker, file: &RecordedFile, size: u64) {
    let write_chunk = |index| {
        let start = index * PREFILL_WRITE_BYTES;
        file.write(ByteRange::new(start, size.min(start + PREFILL_WRITE_BYTES)).into(), None)
    };
    let indexes = worker.split_by_process(size.div_ceil(PREFILL_WRITE_BYTES));
    stream::iter(indexes).for_each_concurrent(PREFILL_CONCURRENCY, write_chunk).await;
}
