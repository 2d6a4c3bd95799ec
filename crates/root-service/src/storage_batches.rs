//! Applies the storage commands of concurrent requests as one version of the cluster map.
//!
//! Each version copies the map on every node. After a restart of the cluster, every node rejoins and
//! every group completes a change, so one version for each request would cost the square of its size.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::repair::{ChangeStorageGroups, StorageCommand};
use piecelog_proto::{Epoch, RpcError};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::RootService;
use super::machine::{RootCommand, RootOutput};

/// The pause between batches for each storage group, which is many times what a version costs.
const PAUSE_PER_GROUP: Duration = Duration::from_micros(10);

type EpochSender = oneshot::Sender<Result<Epoch, RpcError>>;

#[derive(Default)]
pub(super) struct StorageBatches {
    next_batch: Mutex<(Vec<StorageCommand>, Vec<EpochSender>)>,
    /// The earliest time of the next batch. It is locked while one is executed.
    next_time: tokio::sync::Mutex<Option<Instant>>,
}

pub(super) async fn change_storage_groups(
    service: Arc<RootService>,
    ChangeStorageGroups { commands }: ChangeStorageGroups,
) -> Result<Epoch, RpcError> {
    let (batches, (sender, mut receiver)) = (&service.storage_batches, oneshot::channel());
    {
        let mut batch = batches.next_batch.lock();
        batch.0.extend(commands);
        batch.1.push(sender);
    }
    loop {
        let mut next_time = tokio::select! {
            biased;
            result = &mut receiver => {
                return result.map_err(|_| RpcError::Interrupted("the node is stopping".into()))?;
            }
            guard = batches.next_time.lock() => guard,
        };
        if let Some(time) = next_time.take().filter(|&time| time > Instant::now()) {
            sleep_until(time).await;
        }
        let (commands, senders) = std::mem::take(&mut *batches.next_batch.lock());
        if senders.is_empty() {
            continue;
        }
        let output = service.execute_command(RootCommand::Storage(commands)).await;
        let group_count = service.context.cluster_router.get_map().storage_groups.len();
        *next_time = Some(Instant::now() + PAUSE_PER_GROUP * group_count as u32);
        let result = output.map(|output| match output {
            RootOutput::Epoch(epoch) => epoch,
            output => unreachable!("storage commands have the output {output:?}"),
        });
        senders.into_iter().for_each(|sender| drop(sender.send(result.clone())));
    }
}
