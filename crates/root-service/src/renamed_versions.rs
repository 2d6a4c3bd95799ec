//! Records the version that a file has when it is renamed.
//!
//! A stale read takes the path from a root replica and the content from a log replica. With that
//! version as its minimum, it cannot return content from before the file had the path. A
//! directory, or a file whose version is unknown, gets a rename barrier instead.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_namespace::NamespaceCommand;
use piecelog_proto::cluster::QUORUM_COUNT;
use piecelog_proto::log::{Consistency, GetAppliedIndex, GetFileStatus};
use piecelog_proto::namespace::{Entry, EntryKind, ModificationTime};
use piecelog_proto::path::StorePath;
use piecelog_proto::{GroupId, RpcError};
use piecelog_service::feature_level::require_feature_level;
use tokio::time::Instant;

use super::RootService;
use super::machine::RootCommand;

/// A rename needs only the root group, so it proceeds without the version after this time.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

impl RootService {
    pub(super) async fn record_latest_commit(
        &self,
        path: &StorePath,
        Entry { kind, modified, .. }: Entry,
    ) -> Result<(), RpcError> {
        if require_feature_level(&self.get_leading_replica()?, 3).is_err() {
            return Ok(());
        }
        let deadline = Instant::now() + STATUS_TIMEOUT;
        let build_request = |file| GetFileStatus { file, consistency: Consistency::Linearizable };
        if let EntryKind::File(file) = kind
            && let Ok(status) = self
                .context
                .cluster_router
                .call_group(file.group, &build_request(file), deadline)
                .await
        {
            if status.version > modified.version {
                let time = ModificationTime::from_unix_ms(status.modified_unix_ms);
                let modified = ModificationTime { version: status.version, ..time };
                let command = NamespaceCommand::RecordCommit { path: path.clone(), file, modified };
                self.execute_command(RootCommand::Namespace(command)).await?;
            }
            return Ok(());
        }
        let command = NamespaceCommand::AddBarrier { path: path.clone() };
        self.execute_command(RootCommand::Namespace(command)).await?;
        self.record_barrier_indexes(deadline).await
    }

    /// Records the indexes of the log groups that did not answer during a rename.
    pub(super) async fn retry_barrier_indexes(&self) {
        loop {
            tokio::time::sleep(STATUS_TIMEOUT).await;
            if let Err(error) = self.record_barrier_indexes(Instant::now() + RETRY_TIMEOUT).await {
                tracing::debug!(%error, "the indexes of a rename barrier will be requested again");
            }
        }
    }

    /// Replaces the indexes that the recovery of `group` has removed from its log.
    pub(super) async fn lower_barrier_indexes(&self, group: GroupId) -> Result<(), RpcError> {
        let barrier = self.read_namespace(|namespace| namespace.barrier_indexes.last_barrier)?;
        if barrier == 0 {
            return Ok(());
        }
        let applied_index = self.context.call_group(group, &GetAppliedIndex { group }).await?;
        let command = NamespaceCommand::RecordBarrierIndex { group, barrier, applied_index };
        self.execute_command(RootCommand::Namespace(command)).await.map(drop)
    }

    async fn record_barrier_indexes(&self, deadline: Instant) -> Result<(), RpcError> {
        let indexes = self.read_namespace(|namespace| namespace.barrier_indexes.clone())?;
        let record_index = |group, barrier| async move {
            let (router, request) = (&self.context.cluster_router, GetAppliedIndex { group });
            if let Ok(applied_index) = router.call_group(group, &request, deadline).await {
                let command =
                    NamespaceCommand::RecordBarrierIndex { group, barrier, applied_index };
                self.execute_command(RootCommand::Namespace(command)).await?;
            }
            Ok(())
        };
        let map = self.get_applied_map()?;
        // `retry_barrier_indexes` asks the other groups once their hosts are up.
        let groups = map.list_log_groups().filter(|group| {
            map.raft_groups[group].iter().filter(|&&host| map.is_node_up(host)).count()
                >= QUORUM_COUNT
        });
        let calls =
            Vec::from_iter(groups.filter_map(|group| {
                Some(record_index(group, indexes.find_pending_barrier(group)?))
            }));
        try_join_all(calls).await.map(drop)
    }
}
