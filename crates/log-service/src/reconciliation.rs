//! Requests and serves the [reconciliation](piecelog_proto::reconciliation) of a log group.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_history::Command;
use piecelog_proto::reconciliation::{BeginReconciliation, ContinueReconciliation, ReconcileGroup};
use piecelog_proto::{FileId, GroupId, RpcError};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{GroupRoutes, LogGroup};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Whether the state of a replica awaits a reconciliation.
#[derive(Default)]
pub(super) struct ReconciliationFlag {
    is_pending: AtomicBool,
    change: Notify,
}

impl ReconciliationFlag {
    fn is_pending(&self) -> bool {
        self.is_pending.load(Ordering::Relaxed)
    }

    pub(super) fn set_pending(&self, is_pending: bool) {
        if self.is_pending() != is_pending {
            self.is_pending.store(is_pending, Ordering::Relaxed);
            self.change.notify_one();
        }
    }
}

impl GroupRoutes<'_> {
    pub(super) fn add_reconciliation_requests(&mut self) {
        self.add_async_handler(begin_reconciliation, |request| request.group);
        self.add_async_handler(continue_reconciliation, |request| request.group);
    }
}

async fn begin_reconciliation(
    group: Arc<LogGroup>,
    BeginReconciliation { attempt_id, is_root_recovered, .. }: BeginReconciliation,
) -> Result<bool, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    if group.replica.is_sole_voter() {
        group.lost_host_check.get_or_try_init(|| group.require_lost_host()).await?;
    }
    if !is_root_recovered && group.replica.read_state().is_reconciled() {
        return Ok(false);
    }
    group.execute_command(Command::BeginReconciliation { attempt_id }).await.map(|_| true)
}

async fn continue_reconciliation(
    group: Arc<LogGroup>,
    ContinueReconciliation { attempt_id, step, .. }: ContinueReconciliation,
) -> Result<Vec<FileId>, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    let (step, lost_files) =
        group.replica.read_state().plan_reconciliation_step(attempt_id, step)?;
    if let Some(step) = step {
        group.execute_command(Command::ContinueReconciliation { attempt_id, step }).await?;
    }
    Ok(lost_files)
}

impl LogGroup {
    pub(super) fn require_reconciliation(&self) -> Result<(), RpcError> {
        match self.reconciliation.is_pending() {
            true => Err(self.replica.read_state().describe_pending_reconciliation()),
            false => Ok(()),
        }
    }

    /// Runs on the leader, and never returns.
    pub(super) async fn request_reconciliations(&self) {
        let request = ReconcileGroup { group: self.replica.get_group() };
        loop {
            while self.reconciliation.is_pending() {
                if let Err(error) = self.context.call_group(GroupId::ROOT, &request).await {
                    tracing::debug!(%error, "the request for a reconciliation will be repeated");
                }
                sleep(RETRY_DELAY).await;
            }
            self.reconciliation.change.notified().await;
        }
    }

    /// The map lists the lost hosts of a recovered group until that has grown. Without one, a sole voter
    /// is an old copy of a replica, and the root group would remove the names of all later files.
    async fn require_lost_host(&self) -> Result<(), RpcError> {
        let map = self.context.cluster_router.fetch_newest_map().await;
        let mut hosts = map.raft_groups.get(&self.replica.get_group()).into_iter().flatten();
        if hosts.any(|&host| map.is_node_lost(host)) {
            return Ok(());
        }
        Err(RpcError::Refused("the group has one voter, but none of its hosts is lost".into()))
    }
}
