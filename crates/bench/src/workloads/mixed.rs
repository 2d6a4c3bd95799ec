//! Light writers, first on an idle cluster and then beside bulk writers that saturate it.

use std::ops::Range;

use async_trait::async_trait;
use clap::Args;
use futures::future::try_join_all;
use piecelog_client::Client;
use piecelog_proto::ByteRange;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count, parse_size};
use crate::clock::{PreciseTimer, Timestamp};
use crate::distribution::{Arrivals, MAX_OPERATION_BYTES};
use crate::worker::{Worker, set_up_clients};

const BULK_FILE_INDEX: u32 = 0;
const LIGHT_FILE_INDEX: u32 = 1;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Mixed {
    /// The total number of bulk writers
    #[arg(long, default_value = "8", value_parser = parse_count)]
    clients: u32,
    /// The number of writes that each bulk writer keeps in flight
    #[arg(long, default_value = "4", value_parser = parse_count)]
    depth: u32,
    /// The size of a bulk write
    #[arg(long, default_value = "4MiB", value_parser = parse_size)]
    write_size: u64,
    /// The sizes of light writes. Each has a writer with its own client, and one in a bulk writer's
    #[arg(long, default_value = "100,40KB", value_delimiter = ',', value_parser = parse_size)]
    light_sizes: Vec<u64>,
    /// Writes per second of each light writer
    #[arg(long, default_value = "100", value_parser = parse_count)]
    light_rate: u32,
    #[command(flatten)]
    durations: DurationArguments,
    #[command(flatten)]
    common: CommonArguments,
}

impl Mixed {
    /// Records the latencies as the phases `{name}_{size}`.
    async fn run_light_writers(
        &self,
        worker: &Worker,
        client: &Client,
        name: &str,
        interval: &Range<Timestamp>,
    ) -> anyhow::Result<()> {
        let file = worker.open_file(client, LIGHT_FILE_INDEX).await?;
        let measurement_start = interval.start + self.durations.warmup;
        let run_writer = async |size: u64, mut rng: SmallRng| {
            let mut timer = PreciseTimer::new(worker.recorder.clock())?;
            let mut arrivals = Arrivals::new(interval, self.light_rate.into());
            let mut writes = JoinSet::new();
            while let Some(due) = arrivals.generate_time(&mut rng) {
                timer.sleep_until(due).await?;
                let (file, recorder) = (file.clone(), worker.recorder.clone());
                let phase = format!("{name}_{size}");
                writes.spawn(async move {
                    file.write(ByteRange::new(0, size).into(), Some(due)).await;
                    if due >= measurement_start {
                        recorder.record_phase(&phase, due);
                    }
                });
            }
            anyhow::Ok(writes.join_all().await)
        };
        let mut rng = worker.create_rng();
        let sizes = self.light_sizes.iter().copied();
        try_join_all(sizes.map(|size| run_writer(size, SmallRng::from_rng(&mut rng)))).await?;
        Ok(())
    }

    /// Records the bandwidth of all bulk writers, as extrapolated from those of this process.
    async fn run_bulk_writers(
        &self,
        worker: &Worker,
        clients: &[Client],
        interval: &Range<Timestamp>,
    ) -> anyhow::Result<()> {
        let measured = interval.start + self.durations.warmup..interval.end;
        let (depth, mut loops) = (u64::from(self.depth), JoinSet::new());
        for (client, index) in clients.iter().zip(worker.split_by_process(self.clients.into())) {
            let file = worker.open_file(client, BULK_FILE_INDEX).await?;
            for loop_index in index * depth..(index + 1) * depth {
                let range = ByteRange::from_offset(loop_index * self.write_size, self.write_size)?;
                let (file, measured) = (file.clone(), measured.clone());
                loops.spawn(async move {
                    let mut write_count = 0;
                    while file.now() < measured.end {
                        file.write(range.into(), None).await;
                        write_count += u64::from(file.now() >= measured.start);
                    }
                    write_count
                });
            }
        }
        let byte_count = loops.join_all().await.iter().sum::<u64>() * self.write_size;
        if let Some(client_bytes) = byte_count.checked_div(clients.len() as u64) {
            let total_bytes = client_bytes * u64::from(self.clients);
            worker.recorder.record_transfer("bulk", measured.start, total_bytes);
        }
        Ok(())
    }
}

#[async_trait]
impl Workload for Mixed {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        anyhow::ensure!(
            self.light_sizes
                .iter()
                .chain([&self.write_size])
                .all(|&size| size <= MAX_OPERATION_BYTES),
            "--write-size or one of --light-sizes exceeds {MAX_OPERATION_BYTES}"
        );
        let layout = Layout::for_clients(&self.common, self.clients);
        Ok(Layout { file_count: 2, reader_process_count: 1, ..layout })
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        if worker.get_reader_index().is_some() {
            let client = worker.connect_client().await?;
            let idle = worker.start_load(self.durations).await?;
            self.run_light_writers(worker, &client, "idle", &idle).await?;
            let loaded = idle.end..idle.end + (idle.end - idle.start);
            return self.run_light_writers(worker, &client, "own_client", &loaded).await;
        }
        let indexes = worker.split_by_process(self.clients.into());
        let clients = set_up_clients(indexes.clone(), |_| worker.connect_client()).await?;
        let idle = worker.start_load(self.durations).await?;
        PreciseTimer::new(worker.recorder.clock())?.sleep_until(idle.end).await?;
        let loaded = idle.end..idle.end + (idle.end - idle.start);
        let light_writers = async {
            match indexes.contains(&0) {
                true => self.run_light_writers(worker, &clients[0], "bulk_client", &loaded).await,
                false => Ok(()),
            }
        };
        tokio::try_join!(self.run_bulk_writers(worker, &clients, &loaded), light_writers).map(drop)
    }
}
