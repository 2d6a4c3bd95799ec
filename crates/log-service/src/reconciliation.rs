//! Requests and serves the [reconciliation](piecelog_proto::reconciliation) of a log group.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_history::Command;
use piecelog_proto::reconciliation::{BeginReconciliation, ContinueReconciliation, ReconcileGroup};
use piecelog_proto::{FileId, GroupId, RpcError};
use piecelog_service::feature_level::FeatureLevels;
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
    BeginReconciliation { attempt_id, is_root_recovered, hosts, .. }: BeginReconciliation,
) -> Result<bool, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    if group.replica.read_state().get_level() < 5 {
        return Err(RpcError::Refused("the log group is not at feature level 5 yet".into()));
    }
    // After a comparison with an old copy, the root group would remove the names of all later files.
    group.replica.require_newest_copy(&hosts).await?;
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
}
