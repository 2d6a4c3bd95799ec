//! The main job: a forecast cycle in its steady state.

use std::ops::Range;

use anyhow::ensure;
use async_trait::async_trait;
use clap::Args;
use futures::future::{OptionFuture, join_all, try_join_all};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{
    CommonArguments, DurationArguments, parse_count, parse_fraction, parse_size,
};
use crate::clock::Timestamp;
use crate::distribution::{OffsetArguments, RangeDistribution, SizeDistribution};
use crate::readers::{DashboardLoad, run_scans};
use crate::recorded_file::RecordedFile;
use crate::statistics::IntervalPlan;
use crate::worker::{Share, Worker, set_up_clients};
use crate::writers::{WriteLoad, Writers, prefill_files};

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Forecast {
    /// Writes per second of all clients together; 0 is a closed loop. Several rates, separated by
    /// commas, run one after another for --duration each
    #[arg(long = "rate", value_name = "RATE", default_value = "2000", value_delimiter = ',')]
    #[arg(action = clap::ArgAction::Set)]
    rates: Vec<u32>,
    #[command(flatten)]
    durations: DurationArguments,
    /// The total number of writers, each with its own leases and connections
    #[arg(long, default_value = "256", value_parser = parse_count)]
    clients: u32,
    /// The number of writes that each client keeps in flight in a closed loop
    #[arg(long, default_value = "1", value_parser = parse_count)]
    depth: u32,
    /// The number of files
    #[arg(long, default_value = "4", value_parser = parse_count)]
    files: u32,
    /// The size of each file
    #[arg(long, default_value = "1GiB", value_parser = parse_size)]
    file_size: u64,
    /// Write the whole of each file first. Otherwise the files start sparse
    #[arg(long)]
    prefill: bool,
    /// The fraction of the writes that go to the first file
    #[arg(long, default_value = "0.4", value_parser = parse_fraction)]
    hot_share: f64,
    /// One size, or MIN..MAX for log-uniform sizes
    #[arg(long, default_value = "1KB..215KB")]
    write_size: SizeDistribution,
    #[command(flatten)]
    offsets: OffsetArguments,
    /// Uploads that are never committed, as a fraction of the writes and in addition to them
    #[arg(long, default_value = "0.01", value_parser = parse_fraction)]
    orphan_rate: f64,
    /// The number of clients that pin and scan whole files; reader i scans file i
    #[arg(long, default_value_t = 1)]
    readers: u16,
    /// Limit each reader to this many bytes per second
    #[arg(long, value_parser = parse_size)]
    scan_rate: Option<u64>,
    /// The number of clients that read the latest version [default: 4 per reader]
    #[arg(long)]
    dashboards: Option<u16>,
    /// Reads per second of each dashboard
    #[arg(long, default_value = "10", value_parser = parse_count)]
    dashboard_rate: u32,
    /// The size of a dashboard's read
    #[arg(long, default_value = "1MiB", value_parser = parse_size)]
    read_size: u64,
    /// Run the readers and dashboards on the last N machines, and the writers on the others
    #[arg(long, default_value_t = 0, value_name = "N")]
    reader_machines: u32,
    #[command(flatten)]
    common: CommonArguments,
}

impl Forecast {
    fn create_write_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(self.offsets, self.write_size, self.file_size)
    }

    /// Starts a load whose measurement covers all rates.
    async fn start_load(&self, worker: &Worker) -> anyhow::Result<Range<Timestamp>> {
        let duration = self.durations.duration.saturating_mul(self.rates.len() as u32);
        worker.start_load(DurationArguments { duration, ..self.durations }).await
    }

    /// Returns the interval of each rate. The first includes the warm-up.
    fn plan_schedule(&self, mut start: Timestamp) -> Vec<(Range<Timestamp>, u32)> {
        let mut end = start + self.durations.warmup;
        let plan_interval = |&rate| {
            end = end + self.durations.duration;
            (std::mem::replace(&mut start, end)..end, rate)
        };
        self.rates.iter().map(plan_interval).collect()
    }

    /// Returns this machine's share of the writers, if it has one.
    fn get_writer_share(&self) -> Option<Share> {
        let (index, count) =
            (self.common.machine_index, self.common.machine_count - self.reader_machines);
        (index < count).then_some(Share { index, count })
    }

    /// Returns this machine's share of the readers and dashboards, if it has one.
    fn get_reader_share(&self) -> Option<Share> {
        let CommonArguments { machine_index, machine_count, .. } = self.common;
        let count = if self.reader_machines == 0 { machine_count } else { self.reader_machines };
        Some(Share { index: machine_index.checked_sub(machine_count - count)?, count })
    }

    fn count_scan_processes(&self, machine: Share) -> u32 {
        self.common.count_processes(u32::from(self.readers) / machine.count)
    }

    async fn run_writers(&self, worker: &Worker) -> anyhow::Result<()> {
        if self.prefill {
            prefill_files(worker, self.files, self.file_size).await?;
        } else {
            for file_index in worker.split_by_process(self.files.into()) {
                let file = worker.open_with_new_client(file_index as u32).await?;
                file.truncate(self.file_size).await;
            }
        }
        let load = WriteLoad {
            client_count: self.clients,
            file_count: self.files,
            hot_share: self.hot_share,
            orphan_rate: self.orphan_rate,
            ranges: self.create_write_ranges()?,
        };
        let start_time = worker.wait_at_barrier().await?;
        let mut writers = Writers::connect(worker, load).await?;
        worker.recorder.record_phase("writer_start", start_time);
        let interval = self.start_load(worker).await?;
        match self.rates[..] {
            [0] => writers.run_closed_loop(interval.end, u64::MAX, self.depth).await,
            _ => writers.run_open_loop(self.plan_schedule(interval.start)).await?,
        }
        Ok(())
    }

    async fn connect_readers(
        &self,
        worker: &Worker,
        indexes: Range<u64>,
    ) -> anyhow::Result<Vec<RecordedFile>> {
        worker.wait_at_barrier().await?;
        set_up_clients(indexes, |index| worker.open_with_new_client(index as u32 % self.files))
            .await
    }

    async fn run_dashboards(&self, worker: &Worker, machine: Share) -> anyhow::Result<()> {
        let dashboard_count = self.dashboards.map_or(4 * u64::from(self.readers), u64::from);
        let files = self.connect_readers(worker, machine.split_range(0..dashboard_count)).await?;
        let load = DashboardLoad {
            write_ranges: self.create_write_ranges()?,
            read_size: self.read_size,
            reads_per_second: self.dashboard_rate,
        };
        let interval = self.start_load(worker).await?;
        let mut rng = worker.create_rng();
        let sampler = files
            .first()
            .map(|file| load.sample_fragments(file, interval.end, SmallRng::from_rng(&mut rng)));
        let run_dashboard = |file| load.run(worker, file, &interval, SmallRng::from_rng(&mut rng));
        let dashboards = try_join_all(files.iter().map(run_dashboard));
        tokio::join!(dashboards, OptionFuture::from(sampler)).0.map(drop)
    }

    async fn run_readers(&self, worker: &Worker, indexes: Range<u64>) -> anyhow::Result<()> {
        let files = self.connect_readers(worker, indexes).await?;
        let deadline = self.start_load(worker).await?.end;
        join_all(files.iter().map(|file| run_scans(file, deadline, self.scan_rate))).await;
        Ok(())
    }
}

#[async_trait]
impl Workload for Forecast {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        self.create_write_ranges()?;
        let (reader_machines, machine_count) = (self.reader_machines, self.common.machine_count);
        ensure!(
            reader_machines < machine_count,
            "--reader-machines {reader_machines} must be below --machine-count {machine_count}"
        );
        ensure!(
            self.rates.len() == 1
                || !(self.rates.contains(&0) || self.durations.duration.is_zero()),
            "with --rate {:?}, each rate and --duration must be positive",
            self.rates
        );
        let count_writer_processes =
            |machine: Share| self.common.count_processes(self.clients / machine.count);
        let count_reader_processes = |machine| 1 + self.count_scan_processes(machine);
        Ok(Layout {
            file_count: self.files,
            main_machine_count: machine_count - reader_machines,
            main_process_count: self.get_writer_share().map_or(0, count_writer_processes),
            reader_process_count: self.get_reader_share().map_or(0, count_reader_processes),
        })
    }

    fn plan_intervals(&self) -> Option<IntervalPlan> {
        let (duration, count) = (self.durations.duration, self.rates.len() as u32);
        (count > 1).then_some(IntervalPlan { duration, count })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        match worker.get_reader_index().zip(self.get_reader_share()) {
            None => self.run_writers(worker).await,
            Some((0, machine)) => self.run_dashboards(worker, machine).await,
            Some((index, machine)) => {
                let process = Share { index: index - 1, count: self.count_scan_processes(machine) };
                let indexes = process.split_range(machine.split_range(0..self.readers.into()));
                self.run_readers(worker, indexes).await
            }
        }
    }
}
