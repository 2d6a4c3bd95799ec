//! Compares reads of a file that many small writes have fragmented, and still do, with reads of a
//! file that was written once. One reader alternates between the two.

use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use clap::Args;
use piecelog_proto::ByteRange;
use piecelog_proto::duration::parse_duration;
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count, parse_size};
use crate::clock::Timestamp;
use crate::distribution::{OffsetArguments, RangeDistribution, SizeDistribution};
use crate::recorded_file::RecordedFile;
use crate::worker::Worker;
use crate::writers::{WriteLoad, Writers, prefill_files};

/// The number of writes that each client keeps in flight before the measurement.
const INITIAL_DEPTH: u32 = 8;
const FILE_LABELS: [&str; 2] = ["fragmented", "unfragmented"];

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Fragment {
    /// The number of small writes before the measurement
    #[arg(long, default_value_t = 500_000)]
    initial_writes: u64,
    /// Writes per second during the measurement
    #[arg(long, default_value = "20000", value_parser = parse_count)]
    rate: u32,
    #[command(flatten)]
    durations: DurationArguments,
    /// How long to wait after the last write before counting the fragments of the whole file
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    idle_duration: Duration,
    /// The total number of writers
    #[arg(long, default_value = "128", value_parser = parse_count)]
    clients: u32,
    /// The size of each of the two files
    #[arg(long, default_value = "256MiB", value_parser = parse_size)]
    file_size: u64,
    /// One size, or MIN..MAX for log-uniform sizes
    #[arg(long, default_value = "64..8KiB")]
    write_size: SizeDistribution,
    #[command(flatten)]
    offsets: OffsetArguments,
    /// The size of the reads in the first half of the measurement. The second half has scans
    #[arg(long, default_value = "1MiB", value_parser = parse_size)]
    read_size: u64,
    #[command(flatten)]
    common: CommonArguments,
}

impl Fragment {
    fn create_write_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(self.offsets, self.write_size, self.file_size)
    }

    async fn run_writers(&self, worker: &Worker) -> anyhow::Result<()> {
        prefill_files(worker, FILE_LABELS.len() as u32, self.file_size).await?;
        worker.wait_at_barrier().await?;
        let load = WriteLoad::for_hot_file(self.clients, self.create_write_ranges()?);
        let mut writers = Writers::connect(worker, load).await?;
        writers.write_burst(self.initial_writes, INITIAL_DEPTH).await;
        writers.run_open_loop([(worker.start_load(self.durations).await?, self.rate)]).await
    }

    async fn run_reader(&self, worker: &Worker) -> anyhow::Result<()> {
        let files = [worker.open_with_new_client(0).await?, worker.open_with_new_client(1).await?];
        worker.wait_at_barrier().await?;
        let end = worker.start_load(self.durations).await?.end;
        tokio::time::sleep(self.durations.warmup).await;
        self.compare_reads(worker, &files, worker.now() + self.durations.duration / 2).await?;
        self.compare_scans(worker, &files, end).await?;
        tokio::time::sleep(self.idle_duration).await;
        let snapshot = files[0].pin_latest().await.context("cannot pin the file")?;
        snapshot
            .count_fragments("final_fragments_per_mib", ByteRange::new(0, self.file_size))
            .await;
        Ok(())
    }

    async fn compare_reads(
        &self,
        worker: &Worker,
        files: &[RecordedFile],
        deadline: Timestamp,
    ) -> anyhow::Result<()> {
        let (ranges, mut rng) = (self.create_write_ranges()?, worker.create_rng());
        while worker.now() < deadline {
            let range = ranges.generate_surrounding_range(self.read_size, &mut rng);
            for (file, label) in files.iter().zip(FILE_LABELS) {
                let start = worker.now();
                file.read_latest(range, None).await;
                worker.recorder.record_phase(&format!("{label}_read"), start);
            }
        }
        Ok(())
    }

    async fn compare_scans(
        &self,
        worker: &Worker,
        files: &[RecordedFile],
        deadline: Timestamp,
    ) -> anyhow::Result<()> {
        for (file, label) in files.iter().zip(FILE_LABELS).cycle() {
            let start = worker.now();
            let snapshot = file.pin_latest().await.context("cannot pin the file")?;
            snapshot.scan(ByteRange::new(0, self.file_size)).read_until(deadline).await;
            if worker.now() >= deadline {
                break;
            }
            worker.recorder.record_transfer(&format!("{label}_scan"), start, self.file_size);
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Fragment {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        self.create_write_ranges()?;
        let layout = Layout::for_clients(&self.common, self.clients);
        Ok(Layout { file_count: FILE_LABELS.len() as u32, reader_process_count: 1, ..layout })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        match worker.get_reader_index() {
            None => self.run_writers(worker).await,
            Some(_) => self.run_reader(worker).await,
        }
    }
}
