//! Performs the rewrites of sealing, one at a time and at a limited rate.

use futures::{StreamExt, stream};
use piecelog_client::{Client, ClientOptions, Snapshot};
use piecelog_proto::compaction::{BLOCKS_PER_SEALED_PIECE, SealTask, SealVersion};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::{ByteRange, ErrorKind, Result};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Throttle;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::WorkerOptions;

/// One piece is read while another is uploaded. More would only delay users' requests.
const CONCURRENT_PIECE_COUNT: usize = 2;

pub(crate) struct Sealer {
    client: Client,
    execution_slot: Semaphore,
    throttle: Throttle,
}

impl Sealer {
    pub fn new(router: ClusterRouter, options: &WorkerOptions) -> Self {
        let piece_bytes = (BLOCKS_PER_SEALED_PIECE * options.block_bytes) as usize;
        let client_options = ClientOptions { piece_bytes, ..options.get_client_options() };
        Self {
            client: Client::from_router(router, client_options).expect("the options are valid"),
            execution_slot: Semaphore::new(1),
            throttle: Throttle::new(options.max_bytes_per_second),
        }
    }

    /// Returns the first error. The other ranges are still rewritten if it concerns only one piece.
    pub async fn perform_task(&self, task: &SealTask) -> Result<()> {
        let _permit = self.execution_slot.acquire().await;
        // Fencing applies only to commits that create a version.
        let file = self.client.attach_file(task.file, 0);
        let (selector, base) = match task.version {
            SealVersion::Latest => (VersionSelector::Latest, None),
            SealVersion::Held(version) => (VersionSelector::Number(version), None),
            SealVersion::LatestWithBase(base) => {
                let base = file.open_unpinned(VersionSelector::Number(base), false).await?;
                (VersionSelector::Latest, Some(base))
            }
        };
        let snapshot = file.pin(selector).await?;
        let rewrites = stream::iter(task.ranges.clone())
            .map(|range| self.rewrite_range(range, &snapshot, base.as_ref(), task));
        let (mut results, mut first_error) = (rewrites.buffered(CONCURRENT_PIECE_COUNT), None);
        while let Some(result) = results.next().await {
            match result {
                Err(error) if error.kind == ErrorKind::NoSpace => return Err(error),
                result => first_error = first_error.or(result.err()),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    async fn rewrite_range(
        &self,
        range: ByteRange,
        snapshot: &Snapshot,
        base: Option<&Snapshot>,
        task: &SealTask,
    ) -> Result<()> {
        let start_time = Instant::now();
        let byte_count = snapshot.commit_shared_image(&[range], base, task.copies.clone()).await?;
        self.throttle.consume_bytes(start_time, byte_count as usize).await;
        Ok(())
    }
}
