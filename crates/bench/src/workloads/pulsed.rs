//! A forecast cycle that pauses: bursts of overwrites, checkpoints and appends with silence between
//! them, beside a file that is written once. It shows what background work costs when a load stops.

use std::time::Duration;

use async_trait::async_trait;
use clap::Args;
use piecelog_proto::ByteRange;
use piecelog_proto::duration::parse_duration;
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, parse_count, parse_size};
use crate::distribution::{OffsetArguments, RangeDistribution, SizeDistribution};
use crate::statistics::HOT_FILE_INDEX;
use crate::worker::Worker;
use crate::writers::{WriteLoad, Writers, fill_file};

const CHECKPOINT_FILE_INDEX: u32 = 1;
const APPEND_FILE_INDEX: u32 = 2;
const INPUT_FILE_INDEX: u32 = 3;
const FILE_COUNT: u32 = 4;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Pulsed {
    /// The silence before each step
    #[arg(long, default_value = "5s,20s,60s,10s,30s,15s", value_delimiter = ',')]
    #[arg(value_parser = parse_duration)]
    pauses: Vec<Duration>,
    /// The total number of writers, each with one write in flight during a step
    #[arg(long, default_value = "64", value_parser = parse_count)]
    clients: u32,
    /// The size of the file that the steps overwrite
    #[arg(long, default_value = "512MB", value_parser = parse_size)]
    file_size: u64,
    /// The number of overwrites in each step
    #[arg(long, default_value = "6400", value_parser = parse_count)]
    step_writes: u32,
    /// The number of appends to the append-only file in each step
    #[arg(long, default_value = "640", value_parser = parse_count)]
    step_appends: u32,
    /// One size, or MIN..MAX for log-uniform sizes, of overwrites and appends
    #[arg(long, default_value = "1KB..215KB")]
    write_size: SizeDistribution,
    #[command(flatten)]
    offsets: OffsetArguments,
    /// The size of the checkpoint file, which each checkpoint overwrites whole
    #[arg(long, default_value = "256MB", value_parser = parse_size)]
    checkpoint_size: u64,
    /// The number of steps per checkpoint
    #[arg(long, default_value = "2", value_parser = parse_count)]
    checkpoint_steps: u32,
    /// The size of the file that is written once, before the first step
    #[arg(long, default_value = "256MB", value_parser = parse_size)]
    input_size: u64,
    #[command(flatten)]
    common: CommonArguments,
}

impl Pulsed {
    fn create_write_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(self.offsets, self.write_size, self.file_size)
    }

    async fn run_writers(&self, worker: &Worker) -> anyhow::Result<()> {
        let client = worker.connect_client().await?;
        for (file_index, size) in
            [(INPUT_FILE_INDEX, self.input_size), (HOT_FILE_INDEX, self.file_size)]
        {
            fill_file(worker, &worker.open_file(&client, file_index).await?, size).await;
        }
        let checkpoint_file = worker.open_file(&client, CHECKPOINT_FILE_INDEX).await?;
        let append_file = worker.open_file(&client, APPEND_FILE_INDEX).await?;
        let load = WriteLoad::for_hot_file(self.clients, self.create_write_ranges()?);
        let mut writers = Writers::connect(worker, load).await?;
        let mut rng = worker.create_rng();
        for (step_number, &pause) in (1_u32..).zip(&self.pauses) {
            tokio::time::sleep(pause).await;
            writers.write_burst(self.step_writes.into(), 1).await;
            for _ in worker.split_by_process(self.step_appends.into()) {
                append_file.append(self.write_size.generate_size(&mut rng)).await;
            }
            if step_number.is_multiple_of(self.checkpoint_steps) {
                fill_file(worker, &checkpoint_file, self.checkpoint_size).await;
            }
            // The reader scans between the two barriers, so the pause has no reads either.
            worker.wait_at_barrier().await?;
            worker.wait_at_barrier().await?;
        }
        Ok(())
    }

    async fn run_reader(&self, worker: &Worker) -> anyhow::Result<()> {
        let file = worker.open_with_new_client(HOT_FILE_INDEX).await?;
        for _ in &self.pauses {
            let start = worker.wait_at_barrier().await?;
            if let Some(snapshot) = file.pin_latest().await {
                snapshot.scan(ByteRange::new(0, self.file_size)).read_to_end().await;
                worker.recorder.record_transfer("step_scan", start, self.file_size);
            }
            worker.wait_at_barrier().await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Pulsed {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        self.create_write_ranges()?;
        let layout = Layout::for_clients(&self.common, self.clients);
        Ok(Layout { file_count: FILE_COUNT, reader_process_count: 1, ..layout })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        worker.recorder.start_measurement(worker.wait_at_barrier().await?);
        match worker.get_reader_index() {
            None => self.run_writers(worker).await,
            Some(_) => self.run_reader(worker).await,
        }
    }
}
