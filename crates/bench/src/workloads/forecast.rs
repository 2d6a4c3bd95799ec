//! The main job: a forecast cycle in its steady state.

use std::ops::Range;

use async_trait::async_trait;
use clap::Args;
use futures::future::{OptionFuture, join_all, try_join_all};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{
    CommonArguments, DurationArguments, parse_count, parse_fraction, parse_size,
};
use crate::distribution::{OffsetArguments, RangeDistribution, SizeDistribution};
use crate::readers::{DashboardLoad, run_scans};
use crate::recorded_file::RecordedFile;
use crate::worker::{Share, Worker, set_up_clients};
use crate::writers::{WriteLoad, Writers, prefill_files};

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Forecast {
    /// Writes per second of all clients together; 0 is a closed loop
    #[arg(long, default_value_t = 2000)]
    rate: u32,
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
    #[command(flatten)]
    common: CommonArguments,
}

impl Forecast {
    fn create_write_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(self.offsets, self.write_size, self.file_size)
    }

    fn count_scan_processes(&self) -> u32 {
        self.common.count_processes(self.readers.into())
    }

    async fn run_writers(&self, worker: &Worker) -> anyhow::Result<()> {
        if self.prefill {
            prefill_files(worker, self.files, self.file_size).await?;
        } else {
            let client = worker.connect_client().await?;
            for file_index in worker.split_by_process(self.files.into()) {
                worker.open_file(&client, file_index as u32).await?.truncate(self.file_size).await;
            }
        }
        let load = WriteLoad {
            client_count: self.clients,
            file_count: self.files,
            hot_share: self.hot_share,
            orphan_rate: self.orphan_rate,
            ranges: self.create_write_ranges()?,
        };
        let mut writers = Writers::connect(worker, load).await?;
        let interval = worker.start_load(self.durations).await?;
        match self.rate {
            0 => writers.run_closed_loop(interval.end, u64::MAX, self.depth).await,
            rate => writers.run_open_loop(interval, rate).await?,
        }
        Ok(())
    }

    async fn connect_readers(
        &self,
        worker: &Worker,
        indexes: Range<u64>,
    ) -> anyhow::Result<Vec<RecordedFile>> {
        set_up_clients(indexes, |index| worker.open_with_new_client(index as u32 % self.files))
            .await
    }

    async fn run_dashboards(&self, worker: &Worker) -> anyhow::Result<()> {
        let dashboard_count = self.dashboards.map_or(4 * u64::from(self.readers), u64::from);
        let files = self.connect_readers(worker, worker.split_by_machine(dashboard_count)).await?;
        let load = DashboardLoad {
            write_ranges: self.create_write_ranges()?,
            read_size: self.read_size,
            reads_per_second: self.dashboard_rate,
        };
        let interval = worker.start_load(self.durations).await?;
        let mut rng = worker.create_rng();
        let sampler = files
            .first()
            .map(|file| load.sample_fragments(file, interval.end, SmallRng::from_rng(&mut rng)));
        let run_dashboard = |file| load.run(worker, file, &interval, SmallRng::from_rng(&mut rng));
        let dashboards = try_join_all(files.iter().map(run_dashboard));
        tokio::join!(dashboards, OptionFuture::from(sampler)).0.map(drop)
    }

    async fn run_readers(&self, worker: &Worker, share: Share) -> anyhow::Result<()> {
        let indexes = share.split_range(worker.split_by_machine(self.readers.into()));
        let files = self.connect_readers(worker, indexes).await?;
        let deadline = worker.start_load(self.durations).await?.end;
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
        Ok(Layout {
            file_count: self.files,
            main_process_count: self.common.count_processes(self.clients),
            reader_process_count: 1 + self.count_scan_processes(),
        })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        match worker.get_reader_index() {
            None => self.run_writers(worker).await,
            Some(0) => self.run_dashboards(worker).await,
            Some(index) => {
                let share = Share { index: index - 1, count: self.count_scan_processes() };
                self.run_readers(worker, share).await
            }
        }
    }
}
