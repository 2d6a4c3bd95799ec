//! Takes tasks from the leader of each log group, and performs them at a limited rate.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_client::{Client, ClientOptions, Snapshot};
use piecelog_proto::compaction::{BLOCK_BYTES, CompactionTask, TakeCompactionTasks, TakeSealTask};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::log_activity::LogEvent;
use piecelog_proto::{GroupId, NodeId, Result};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::{Task, Throttle};
use piecelog_service::log_activity::LogActivityWatcher;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::sealer::Sealer;

#[derive(Clone, Debug)]
pub struct WorkerOptions {
    /// The block size of the index, which is also the size of an image piece.
    pub block_bytes: u64,
    pub blocks_per_request: u32,
    /// The most that one node uploads for compaction, and again for sealing. That bounds the
    /// interference with other requests.
    pub max_bytes_per_second: u64,
    /// The first delay after a log group had no task. It doubles up to `max_poll_interval`.
    pub min_poll_interval: Duration,
    pub max_poll_interval: Duration,
    /// The timeout of each step of a task.
    pub timeout: Duration,
}

impl Default for WorkerOptions {
    fn default() -> Self {
        Self {
            block_bytes: BLOCK_BYTES,
            blocks_per_request: 4,
            max_bytes_per_second: 128 << 20,
            min_poll_interval: Duration::from_millis(50),
            max_poll_interval: Duration::from_secs(1),
            timeout: Duration::from_secs(10),
        }
    }
}

impl WorkerOptions {
    pub(crate) fn get_client_options(&self) -> ClientOptions {
        ClientOptions {
            timeout: self.timeout,
            piece_bytes: self.block_bytes as usize,
            // The pin of the last task keeps superseded images until it is settled.
            settlement_delay: self.min_poll_interval * 4,
            ..ClientOptions::default()
        }
    }
}

#[derive(Clone, Copy)]
enum TaskKind {
    Compaction,
    Sealing,
}

/// Runs the worker of a storage node until the task is dropped.
pub fn start_worker(
    node_id: NodeId,
    router: ClusterRouter,
    activity: Arc<LogActivityWatcher>,
    options: WorkerOptions,
) -> Task {
    let environment = router.pool().environment().clone();
    let sealer = Sealer::new(router.clone(), &options);
    let client =
        Client::from_router(router, options.get_client_options()).expect("the options are valid");
    let (execution_slot, throttle) =
        (Semaphore::new(1), Throttle::new(options.max_bytes_per_second));
    environment.spawn(
        Worker { node_id, client, activity, options, execution_slot, throttle, sealer }.run(),
    )
}

struct Worker {
    node_id: NodeId,
    client: Client,
    activity: Arc<LogActivityWatcher>,
    options: WorkerOptions,
    /// The log groups take turns. They are polled independently, because one may be unreachable.
    execution_slot: Semaphore,
    throttle: Throttle,
    sealer: Sealer,
}

impl Worker {
    async fn run(self) {
        let mut maps = self.client.router().subscribe_map();
        let mut groups = Vec::new();
        let mut group_loops = FuturesUnordered::new();
        loop {
            for group in maps.borrow_and_update().list_log_groups() {
                if !groups.contains(&group) {
                    groups.push(group);
                    group_loops.push(self.serve_group(group, TaskKind::Compaction));
                    group_loops.push(self.serve_group(group, TaskKind::Sealing));
                }
            }
            tokio::select! {
                biased;
                _ = maps.changed() => {}
                Some(()) = group_loops.next() => {}
            }
        }
    }

    async fn serve_group(&self, group: GroupId, kind: TaskKind) {
        let WorkerOptions { min_poll_interval, max_poll_interval, .. } = self.options;
        let router = self.client.router();
        let mut has_failed = false;
        let mut poll_interval = max_poll_interval;
        let mut events = self.activity.subscribe_event(group, LogEvent::CompactionWork);
        loop {
            if poll_interval == max_poll_interval {
                events.changed().await.expect("the watcher keeps the sender");
            }
            sleep(router.pool().environment().add_jitter(poll_interval)).await;
            poll_interval = max_poll_interval.min(poll_interval * 2);
            while let Some(is_success) = self.take_and_perform(group, kind, has_failed).await {
                has_failed = !is_success;
                if has_failed {
                    break;
                }
                poll_interval = min_poll_interval;
            }
        }
    }

    /// Returns whether the next tasks succeeded, or `None` if the group has given none.
    async fn take_and_perform(
        &self,
        group: GroupId,
        kind: TaskKind,
        has_failed: bool,
    ) -> Option<bool> {
        let (router, worker) = (self.client.router(), self.node_id);
        let deadline = Instant::now() + self.options.timeout;
        match kind {
            TaskKind::Compaction => {
                let max_block_count = self.options.blocks_per_request;
                let request = TakeCompactionTasks { group, worker, max_block_count, has_failed };
                let tasks = router.call_group(group, &request, deadline).await.ok();
                Some(self.perform_tasks(&tasks.filter(|tasks| !tasks.is_empty())?).await)
            }
            TaskKind::Sealing => {
                let request = TakeSealTask { group, worker, has_failed };
                let task = router.call_group(group, &request, deadline).await.ok()??;
                let result = self.sealer.perform_task(&task).await.inspect_err(|error| {
                    tracing::debug!(file = %task.file.id, %error, "a sealing task failed");
                });
                Some(result.is_ok())
            }
        }
    }

    /// Returns whether all tasks succeeded.
    async fn perform_tasks(&self, tasks: &[CompactionTask]) -> bool {
        let _permit = self.execution_slot.acquire().await;
        let start_time = Instant::now();
        let (mut byte_count, mut is_success) = (0, true);
        for task in tasks {
            match self.compact_blocks(task).await {
                Ok(uploaded_bytes) => byte_count += uploaded_bytes,
                Err(error) => {
                    tracing::debug!(file = %task.file.id, %error, "a compaction task failed");
                    is_success = false;
                }
            }
        }
        self.throttle.consume_bytes(start_time, byte_count as usize).await;
        is_success
    }

    async fn compact_blocks(&self, task: &CompactionTask) -> Result<u64> {
        // Fencing applies only to commits that create a version.
        let file = self.client.attach_file(task.file, 0);
        let base = match task.base_version {
            Some(version) => {
                Some(file.open_unpinned(VersionSelector::Number(version), false).await?)
            }
            None => None,
        };
        let commit_image = async |snapshot: &Snapshot, base| match task.is_urgent {
            true => snapshot.commit_urgent_image(&task.ranges, base).await,
            false => snapshot.commit_image(&task.ranges, base).await,
        };
        // Sharing bytes with the latest version would let a pin or tag keep that whole image too.
        if let Some(base) = &base
            && base.version() < file.stat().await?.oldest_contiguous_version
        {
            return commit_image(base, None).await;
        }
        commit_image(&file.pin(VersionSelector::Latest).await?, base.as_ref()).await
    }
}
