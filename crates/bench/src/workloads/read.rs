//! Reads of one pinned version of a fully written file, without concurrent writes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use clap::Args;
use futures::future::join_all;
use piecelog_proto::ByteRange;
use piecelog_proto::duration::parse_duration;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count, parse_size};
use crate::distribution::{Cursor, OffsetArguments, RangeDistribution, SizeDistribution};
use crate::recorded_file::RecordedSnapshot;
use crate::worker::{Share, Worker, set_up_clients};
use crate::writers::prefill_files;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
struct PinnedFile {
    /// The total number of clients, each with its own pin and connections
    #[arg(long, default_value = "8", value_parser = parse_count)]
    clients: u32,
    #[arg(long, default_value = "1GiB", value_parser = parse_size)]
    file_size: u64,
    /// How long to wait after writing the file, for example while the page cache is dropped
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    delay: Duration,
    #[command(flatten)]
    durations: DurationArguments,
}

impl PinnedFile {
    /// Writes the file, and returns the index and the pin of each client of this process.
    async fn prepare_clients(
        &self,
        worker: &Worker,
    ) -> anyhow::Result<Vec<(u64, RecordedSnapshot)>> {
        prefill_files(worker, 1, self.file_size).await?;
        worker.wait_at_barrier().await?;
        tokio::time::sleep(self.delay).await;
        let pin_file = |client_index| async move {
            let snapshot = worker.open_with_new_client(0).await?.pin_latest().await;
            Ok((client_index, snapshot.context("cannot pin the file")?))
        };
        set_up_clients(worker.split_by_process(self.clients.into()), pin_file).await
    }
}

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Read {
    #[command(flatten)]
    file: PinnedFile,
    /// The number of reads that each client keeps in flight
    #[arg(long, default_value = "64", value_parser = parse_count)]
    depth: u32,
    /// One size, or MIN..MAX for log-uniform sizes
    #[arg(long, default_value = "4KiB")]
    read_size: SizeDistribution,
    #[command(flatten)]
    offsets: OffsetArguments,
    #[command(flatten)]
    common: CommonArguments,
}

impl Read {
    fn create_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(self.offsets, self.read_size, self.file.file_size)
    }
}

#[async_trait]
impl Workload for Read {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        self.create_ranges()?;
        Ok(Layout::for_clients(&self.common, self.file.clients))
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let clients = self.file.prepare_clients(worker).await?;
        let deadline = worker.start_load(self.file.durations).await?.end;
        let (ranges, clock) = (self.create_ranges()?, worker.recorder.clock());
        let depth = u64::from(self.depth);
        let mut rng = worker.create_rng();
        let mut tasks = JoinSet::new();
        for (client_index, snapshot) in clients {
            let snapshot = Arc::new(snapshot);
            for loop_index in client_index * depth..(client_index + 1) * depth {
                let (snapshot, mut rng) = (snapshot.clone(), SmallRng::from_rng(&mut rng));
                let mut cursor = Cursor::new(loop_index, u64::from(self.file.clients) * depth);
                tasks.spawn(async move {
                    while clock.now() < deadline {
                        snapshot.read(ranges.generate_range(&mut cursor, &mut rng)).await;
                    }
                });
            }
        }
        tasks.join_all().await;
        Ok(())
    }
}

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Scan {
    #[command(flatten)]
    file: PinnedFile,
    /// Read the file exactly once, as a measurement with a cold cache needs
    #[arg(long, conflicts_with_all = ["duration", "warmup"])]
    once: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[async_trait]
impl Workload for Scan {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        let PinnedFile { clients, file_size, .. } = self.file;
        anyhow::ensure!(
            u64::from(clients) <= file_size,
            "--clients {clients} exceeds --file-size {file_size}"
        );
        Ok(Layout::for_clients(&self.common, clients))
    }

    /// Each client scans its own part of the file.
    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let clients = self.file.prepare_clients(worker).await?;
        let unlimited = DurationArguments { duration: Duration::MAX, warmup: Duration::ZERO };
        let durations = if self.once { unlimited } else { self.file.durations };
        let deadline = worker.start_load(durations).await?.end;
        let scan_part = |(client_index, snapshot): (u64, RecordedSnapshot)| async move {
            let share = Share { index: client_index as u32, count: self.file.clients };
            let Range { start, end } = share.split_range(0..snapshot.size());
            loop {
                snapshot.scan(ByteRange { start, end }).read_until(deadline).await;
                if self.once || worker.now() >= deadline {
                    break;
                }
            }
        };
        join_all(clients.into_iter().map(scan_part)).await;
        Ok(())
    }
}
