//! The commit path alone. A truncation is a commit that needs no upload.

use async_trait::async_trait;
use clap::Args;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, DurationArguments, parse_count};
use crate::worker::{Worker, set_up_clients};

const MAX_FILE_SIZE: u64 = 4096;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Commit {
    /// The total number of clients, each with its own lease and connections
    #[arg(long, default_value = "64", value_parser = parse_count)]
    clients: u32,
    /// The number of commits that each client keeps in flight
    #[arg(long, default_value = "64", value_parser = parse_count)]
    depth: u32,
    #[command(flatten)]
    durations: DurationArguments,
    #[command(flatten)]
    common: CommonArguments,
}

#[async_trait]
impl Workload for Commit {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        Ok(Layout::for_clients(&self.common, self.clients))
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let connect_client = |_| async {
            let file = worker.open_with_new_client(0).await?;
            // The first commit opens the lease.
            file.truncate(0).await;
            Ok(file)
        };
        let files =
            set_up_clients(worker.split_by_process(self.clients.into()), connect_client).await?;
        let deadline = worker.start_load(self.durations).await?.end;
        let mut rng = worker.create_rng();
        let mut tasks = JoinSet::new();
        for file in
            files.into_iter().flat_map(|file| std::iter::repeat_n(file, self.depth as usize))
        {
            let mut rng = SmallRng::from_rng(&mut rng);
            tasks.spawn(async move {
                while file.now() < deadline {
                    file.truncate(rng.random_range(0..=MAX_FILE_SIZE)).await;
                }
            });
        }
        tasks.join_all().await;
        Ok(())
    }
}
