//! Output that is written once: each cycle fills a new file, and an old cycle is read and expires.
//! Memory and disk usage become flat only if sealing and reclamation keep up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use async_trait::async_trait;
use clap::Args;
use piecelog_proto::ByteRange;
use piecelog_proto::duration::parse_duration;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count, parse_size};
use crate::clock::{PreciseTimer, Timestamp};
use crate::distribution::{Arrivals, SizeDistribution};
use crate::recorded_file::RecordedFile;
use crate::worker::{Worker, set_up_clients};

/// Bounds the memory of a process. Later writes wait, and the wait counts as their latency.
const MAX_IN_FLIGHT_BYTES: u32 = 256 << 20;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Archive {
    /// Writes per second
    #[arg(long, default_value = "2000", value_parser = parse_count)]
    rate: u32,
    /// The total number of writers, which write consecutive ranges in turn
    #[arg(long, default_value = "256", value_parser = parse_count)]
    clients: u32,
    /// One size, or MIN..MAX for log-uniform sizes
    #[arg(long, default_value = "1KB..215KB")]
    write_size: SizeDistribution,
    /// The number of cycles, each of which writes one file
    #[arg(long, default_value = "12", value_parser = parse_count)]
    cycles: u32,
    /// The length of each cycle
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    cycle_duration: Duration,
    /// The number of complete cycles that are kept
    #[arg(long, default_value = "4", value_parser = parse_count)]
    kept_cycles: u32,
    /// How much of a cycle is read and verified before it expires
    #[arg(long, default_value = "64MB", value_parser = parse_size)]
    read_size: u64,
    /// How long the load runs before the measurement, as a part of the cycles
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    warmup: Duration,
    #[command(flatten)]
    common: CommonArguments,
}

impl Archive {
    /// Returns the start of the first cycle.
    async fn start_load(&self, worker: &Worker) -> anyhow::Result<Timestamp> {
        let duration = self.cycle_duration * self.cycles - self.warmup;
        Ok(worker.start_load(DurationArguments { duration, warmup: self.warmup }).await?.start)
    }

    fn get_interval(&self, start: Timestamp, cycle: u32) -> Range<Timestamp> {
        start + self.cycle_duration * cycle..start + self.cycle_duration * (cycle + 1)
    }

    /// Every process generates the same sequence of writes, and sends those of its own clients.
    async fn run_writers(&self, worker: &Worker) -> anyhow::Result<()> {
        let client_indexes = worker.split_by_process(self.clients.into());
        let files = set_up_clients(client_indexes.clone(), async |_| {
            let client = worker.connect_client().await?;
            set_up_clients(0..self.cycles.into(), |cycle| worker.open_file(&client, cycle as u32))
                .await
        })
        .await?;
        let start = self.start_load(worker).await?;
        let mut timer = PreciseTimer::new(worker.recorder.clock())?;
        let budget = Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES as usize));
        let mut rng = SmallRng::seed_from_u64(self.common.seed);
        let mut writers = (0..u64::from(self.clients)).cycle();
        for cycle in 0..self.cycles {
            let mut arrivals = Arrivals::new(&self.get_interval(start, cycle), self.rate.into());
            let mut range = ByteRange::new(0, 0);
            while let Some((due, writer)) = arrivals.generate_time(&mut rng).zip(writers.next()) {
                range = ByteRange::from_offset(range.end, self.write_size.generate_size(&mut rng))?;
                if client_indexes.contains(&writer) {
                    let own_files = &files[(writer - client_indexes.start) as usize];
                    let file: RecordedFile = own_files[cycle as usize].clone();
                    timer.sleep_until(due).await?;
                    let charge = (range.len() as u32).min(MAX_IN_FLIGHT_BYTES);
                    let permit = budget.clone().acquire_many_owned(charge).await?;
                    tokio::spawn(async move {
                        file.write(range.into(), Some(due)).await;
                        drop(permit);
                    });
                }
            }
        }
        drop(budget.acquire_many(MAX_IN_FLIGHT_BYTES).await?);
        Ok(())
    }

    async fn expire_cycles(&self, worker: &Worker) -> anyhow::Result<()> {
        let client = worker.connect_client().await?;
        let start = self.start_load(worker).await?;
        let mut timer = PreciseTimer::new(worker.recorder.clock())?;
        let expired_count = self.cycles.saturating_sub(self.kept_cycles + 1);
        let CommonArguments { machine_index, machine_count, .. } = self.common;
        for cycle in (machine_index..expired_count).step_by(machine_count as usize) {
            timer.sleep_until(self.get_interval(start, cycle + self.kept_cycles).end).await?;
            let (file, scan_start) = (worker.open_file(&client, cycle).await?, worker.now());
            if let Some(snapshot) = file.pin_latest().await {
                let range = ByteRange::new(0, self.read_size.min(snapshot.size()));
                snapshot.scan(range).read_to_end().await;
                worker.recorder.record_transfer("old_cycle_scan", scan_start, range.len());
                snapshot.count_fragments("old_cycle_fragments_per_mib", range).await;
            }
            file.discard_content().await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Archive {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        let Self { cycles, cycle_duration, warmup, .. } = *self;
        ensure!(
            cycle_duration.checked_mul(cycles + 1).is_some() && warmup < cycle_duration * cycles,
            "--cycles {cycles} of --cycle-duration {cycle_duration:?} must be longer than --warmup \
             {warmup:?}, and finite"
        );
        let layout = Layout::for_clients(&self.common, self.clients);
        Ok(Layout { file_count: cycles, reader_process_count: 1, ..layout })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        match worker.get_reader_index() {
            None => self.run_writers(worker).await,
            Some(_) => self.expire_cycles(worker).await,
        }
    }
}
