//! A job writes a checkpoint, fails while it overwrites it with the next one, and restarts.

use async_trait::async_trait;
use clap::Args;
use futures::future::{join_all, try_join_all};
use piecelog_client::Client;
use piecelog_proto::ByteRange;
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::{CommonArguments, parse_count, parse_size};
use crate::distribution::MAX_OPERATION_BYTES;
use crate::recorded_file::RecordedFile;
use crate::worker::{Worker, set_up_clients};

const TAG: &str = "checkpoint";

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The total number of ranks
    #[arg(long, default_value = "16", value_parser = parse_count)]
    clients: u32,
    /// The size of each rank's one write to a checkpoint
    #[arg(long, default_value = "16MiB", value_parser = parse_size)]
    write_size: u64,
    /// The number of checkpoints, each followed by a failure and a restart
    #[arg(long, default_value = "3", value_parser = parse_count)]
    cycles: u32,
    #[command(flatten)]
    common: CommonArguments,
}

struct Rank {
    index: u32,
    client: Client,
    file: RecordedFile,
    range: ByteRange,
}

impl Rank {
    async fn write_checkpoint(&self, rank_count: u32) -> anyhow::Result<()> {
        self.file.write(self.range.into(), None).await;
        self.file.join_tag(TAG.to_owned(), self.index, rank_count).await
    }

    /// Half of the ranks commit their part of the next checkpoint, and the others only upload it.
    async fn fail_during_checkpoint(&self) {
        if self.index.is_multiple_of(2) {
            self.file.write(self.range.into(), None).await;
        } else {
            self.file.upload_orphan(self.range.len()).await;
        }
        self.client.close().await;
    }

    async fn read_checkpoint(&self) {
        if let Some(snapshot) = self.file.pin_latest().await {
            snapshot.scan(self.range).read_to_end().await;
        }
    }
}

impl Checkpoint {
    async fn start_job(&self, worker: &Worker) -> anyhow::Result<Vec<Rank>> {
        set_up_clients(worker.split_by_process(self.clients.into()), |index| async move {
            let client = worker.connect_client().await?;
            let file = worker.open_file(&client, 0).await?;
            let range = ByteRange::from_offset(index * self.write_size, self.write_size)?;
            Ok(Rank { index: index as u32, client, file, range })
        })
        .await
    }
}

#[async_trait]
impl Workload for Checkpoint {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        let write_size = self.write_size;
        anyhow::ensure!(
            write_size <= MAX_OPERATION_BYTES,
            "--write-size {write_size} exceeds {MAX_OPERATION_BYTES}"
        );
        Ok(Layout::for_clients(&self.common, self.clients))
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let has_first_rank = worker.split_by_process(self.clients.into()).contains(&0);
        let record_phase = |name, start| {
            if has_first_rank {
                worker.recorder.record_transfer(
                    name,
                    start,
                    u64::from(self.clients) * self.write_size,
                );
            }
        };
        let mut ranks = self.start_job(worker).await?;
        let mut start = worker.wait_at_barrier().await?;
        worker.recorder.start_measurement(start);
        for _ in 0..self.cycles {
            try_join_all(ranks.iter().map(|rank| rank.write_checkpoint(self.clients))).await?;
            record_phase("checkpoint", start);
            let mut checkpoint = None;
            if has_first_rank {
                checkpoint =
                    Some(worker.open_with_new_client(0).await?.pin_new_tag(TAG.to_owned()).await?);
            }
            worker.wait_at_barrier().await?;
            join_all(ranks.iter().map(Rank::fail_during_checkpoint)).await;

            let failure_time = worker.wait_at_barrier().await?;
            if let Some(checkpoint) = checkpoint {
                checkpoint.restore_with_fence().await?;
            }
            worker.wait_at_barrier().await?;
            ranks = self.start_job(worker).await?;
            join_all(ranks.iter().map(Rank::read_checkpoint)).await;
            start = worker.wait_at_barrier().await?;
            record_phase("restart", failure_time);
        }
        Ok(())
    }
}
