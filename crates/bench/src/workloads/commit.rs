//! The commit path alone. Each client uploads one piece, and writes it at many offsets.

use std::sync::Arc;

use async_trait::async_trait;
use clap::Args;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count, parse_size};
use crate::distribution::{Cursor, OffsetArguments, RangeDistribution, SizeDistribution};
use crate::worker::{Worker, set_up_clients};

const WRITE_BYTES: u64 = 4096;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Commit {
    /// The total number of clients, each with its own lease and connections
    #[arg(long, default_value = "64", value_parser = parse_count)]
    clients: u32,
    /// The number of commits that each client keeps in flight
    #[arg(long, default_value = "64", value_parser = parse_count)]
    depth: u32,
    /// Truncate the file instead, which adds no run to its index
    #[arg(long)]
    truncate: bool,
    #[arg(long, default_value = "2GiB", value_parser = parse_size)]
    file_size: u64,
    #[command(flatten)]
    offsets: OffsetArguments,
    #[command(flatten)]
    durations: DurationArguments,
    #[command(flatten)]
    common: CommonArguments,
}

impl Commit {
    fn create_ranges(&self) -> anyhow::Result<RangeDistribution> {
        RangeDistribution::new(
            self.offsets,
            SizeDistribution { min: WRITE_BYTES, max: WRITE_BYTES },
            self.file_size,
        )
    }
}

#[async_trait]
impl Workload for Commit {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        self.create_ranges()?;
        Ok(Layout::for_clients(&self.common, self.clients))
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let connect_client = |client_index| async move {
            let file = worker.open_with_new_client(0).await?;
            let data = if self.truncate { None } else { Some(file.stage_data(WRITE_BYTES).await?) };
            // The first commit opens the lease.
            file.truncate(0).await;
            Ok((client_index, file, Arc::new(data)))
        };
        let clients =
            set_up_clients(worker.split_by_process(self.clients.into()), connect_client).await?;
        let deadline = worker.start_load(self.durations).await?.end;
        let (ranges, depth) = (self.create_ranges()?, u64::from(self.depth));
        let mut rng = worker.create_rng();
        let mut tasks = JoinSet::new();
        for (client_index, file, data) in clients {
            for loop_index in client_index * depth..(client_index + 1) * depth {
                let (file, data) = (file.clone(), data.clone());
                let mut rng = SmallRng::from_rng(&mut rng);
                let mut cursor = Cursor::new(loop_index, u64::from(self.clients) * depth);
                tasks.spawn(async move {
                    while file.now() < deadline {
                        let offset = ranges.generate_range(&mut cursor, &mut rng).start;
                        match &*data {
                            Some(data) => data.write_at(offset).await,
                            None => file.truncate(rng.random_range(0..=WRITE_BYTES)).await,
                        }
                    }
                });
            }
        }
        tasks.join_all().await;
        Ok(())
    }
}
