//! Repeats the deletions that the survivor of a recovered log group may have missed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use piecelog_proto::log::DeleteHistories;
use piecelog_proto::namespace::RepeatDeletions;
use piecelog_proto::{FileId, RpcError, require};
use piecelog_raft::Replica;

use super::RootService;
use super::machine::{RootCommand, RootMachine};

const MAX_RANGES_PER_REQUEST: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl RootService {
    /// Repeats the deletions of all log groups, if the migration of the root group requires that.
    pub(super) async fn repeat_deletions_after_migration(
        self: &Arc<Self>,
        replica: &Replica<RootMachine>,
    ) {
        if !replica.read_state().must_repeat_deletions {
            return;
        }
        let map = replica.read_state().membership.map.clone();
        let repetitions = map.list_log_groups().map(|group| async move {
            let mut next_start = Some(FileId(0));
            while let Some(start) = next_start {
                match self.clone().repeat_deletions(RepeatDeletions { group, start }).await {
                    Ok(start) => next_start = start,
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        });
        join_all(Vec::from_iter(repetitions)).await;
        // After a failure, the next leader starts again.
        let _ = replica.execute(RootCommand::FinishRepeatedDeletions).await;
    }

    pub(super) async fn repeat_deletions(
        self: Arc<Self>,
        RepeatDeletions { group, start }: RepeatDeletions,
    ) -> Result<Option<FileId>, RpcError> {
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let is_log_group = self.get_applied_map()?.list_log_groups().any(|id| id == group);
        require!(is_log_group, "log group {group} does not exist");
        self.record_last_rename(group).await?;
        self.end_trees(group).await?;
        let context = &self.context;
        let list_ranges = move || namespace.list_deleted_files(group, start);
        let mut ranges = context.environment.run_blocking(list_ranges).await.into_iter();
        let deletions = ranges.by_ref().take(MAX_RANGES_PER_REQUEST).map(|files| async move {
            context.call_group(group, &DeleteHistories { group, files }).await
        });
        let result = try_join_all(Vec::from_iter(deletions)).await;
        result.map_err(|error| RpcError::Interrupted(format!("log group {group}: {error}")))?;
        Ok(ranges.next().map(|files| *files.start()))
    }
}
