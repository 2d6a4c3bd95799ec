//! Repeats the deletions that the survivor of a recovered log group may have missed.

use std::sync::Arc;

use futures::future::try_join_all;
use piecelog_proto::log::DeleteHistories;
use piecelog_proto::namespace::RepeatDeletions;
use piecelog_proto::{FileId, RpcError, require};

use super::RootService;

const MAX_RANGES_PER_REQUEST: usize = 1024;

impl RootService {
    pub(super) async fn repeat_deletions(
        self: Arc<Self>,
        RepeatDeletions { group, start }: RepeatDeletions,
    ) -> Result<Option<FileId>, RpcError> {
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let is_log_group = self.get_applied_map()?.list_log_groups().any(|id| id == group);
        require!(is_log_group, "log group {group} does not exist");
        self.record_last_rename(group).await?;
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
