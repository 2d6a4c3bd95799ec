//! Drains a node whose disks have failed.
//!
//! Such a node still answers the root group, so it would never be replaced, and every new piece of
//! its groups would keep only two copies.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_proto::membership::{ChangeNode, NodeChange};
use piecelog_proto::{GroupId, RpcError};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use super::node::{QUERY_TIMEOUT, StorageNode};

/// The timeout is divided into this many periods, each of which must have a failure and no success.
const PERIOD_COUNT: u32 = 4;

#[derive(Default)]
pub struct PutOutcomes {
    has_success: AtomicBool,
    has_io_error: AtomicBool,
}

impl PutOutcomes {
    pub fn record_result(&self, result: &Result<(), RpcError>) {
        match result {
            Ok(()) => self.has_success.store(true, Relaxed),
            Err(RpcError::Interrupted(_)) => self.has_io_error.store(true, Relaxed),
            Err(_) => {}
        }
    }

    /// Returns whether there was an I/O error and no success since the last call.
    fn end_period(&self) -> bool {
        let has_success = self.has_success.swap(false, Relaxed);
        self.has_io_error.swap(false, Relaxed) && !has_success
    }
}

pub async fn drain_on_disk_failure(node: Arc<StorageNode>) {
    loop {
        let has_failed_probes = tokio::select! {
            biased;
            () = wait_for_disk_failure(&node) => false,
            () = wait_for_failed_probes(&node) => true,
        };
        let change = match node.cluster_router.get_map().has_format_version(3) {
            true => NodeChange::DrainFailedDisks,
            false => NodeChange::Drain,
        };
        let result = send_change(&node, change).await;
        let duration = node.options.disk_failure_timeout;
        match &result {
            Ok(()) => tracing::error!(?duration, "every disk has failed, so the node drains"),
            Err(error) => tracing::error!(?duration, %error, "cannot drain after a disk failure"),
        }
        if has_failed_probes && result.is_ok() && change == NodeChange::DrainFailedDisks {
            while node.store.get_failure_time().is_some()
                || send_change(&node, NodeChange::ActivateRecoveredDisks).await.is_err()
            {
                tokio::time::sleep(node.options.comparison_interval).await;
            }
        }
    }
}

async fn send_change(node: &StorageNode, change: NodeChange) -> Result<(), CallError> {
    let (request, deadline) =
        (ChangeNode { node: node.id, change }, Instant::now() + QUERY_TIMEOUT);
    node.cluster_router.call_group(GroupId::ROOT, &request, deadline).await
}

/// The puts of a disk that hangs have no outcome, and those of one that only fails reads succeed.
async fn wait_for_failed_probes(node: &StorageNode) {
    let (start_time, timeout) = (Instant::now(), node.options.disk_failure_timeout);
    while node.store.get_failure_time().is_none_or(|time| time.max(start_time).elapsed() < timeout)
    {
        tokio::time::sleep(node.options.comparison_interval).await;
    }
}

async fn wait_for_disk_failure(node: &StorageNode) {
    let mut failed_period_count = 0;
    while failed_period_count < PERIOD_COUNT {
        tokio::time::sleep(node.options.disk_failure_timeout / PERIOD_COUNT).await;
        let has_only_failures = node.put_outcomes.end_period();
        failed_period_count = if has_only_failures { failed_period_count + 1 } else { 0 };
    }
}
