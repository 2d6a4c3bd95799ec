//! Drains a node whose puts all fail.
//!
//! Such a node still answers the root group, so every new piece of its groups would keep only two
//! copies. Disks that hang cause no drain: the root group replaces their node while it reports them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_controller::storage_placement::would_convert_groups;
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
    // An earlier process may have drained the node.
    let mut may_recover = true;
    loop {
        let activation = async {
            if may_recover {
                activate_after_recovery(&node).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = wait_for_own_disk_failure(&node) => {}
            () = activation => {}
        }
        // If only puts fail, the probes cannot show that the failure has ended.
        may_recover = node.store.get_failure_time().is_some();
        let duration = node.options.disk_failure_timeout;
        match send_change(&node, NodeChange::DrainFailedDisks).await {
            Ok(()) => tracing::error!(?duration, "every disk has failed, so the node drains"),
            Err(error) => tracing::error!(?duration, %error, "cannot drain after a disk failure"),
        }
    }
}

/// Cancels the node's own drain once its probes succeed. The root group keeps an operator's drain.
async fn activate_after_recovery(node: &StorageNode) {
    loop {
        // After a start, the probes need this time to detect a failure.
        tokio::time::sleep(node.options.disk_failure_timeout / PERIOD_COUNT).await;
        // Until the node has rejoined, its map may lack the drain.
        if node.store.get_failure_time().is_some() || node.epoch_gate.get_first_epoch().is_err() {
            continue;
        }
        let map = node.cluster_router.get_map();
        if !map.nodes.get(&node.id).is_some_and(|info| info.state.is_draining_failed_disks())
            || send_change(node, NodeChange::ActivateRecoveredDisks).await.is_ok()
        {
            return;
        }
    }
}

async fn send_change(node: &StorageNode, change: NodeChange) -> Result<(), CallError> {
    let (request, deadline) =
        (ChangeNode { node: node.id, change }, Instant::now() + QUERY_TIMEOUT);
    node.cluster_router.call_group(GroupId::ROOT, &request, deadline).await
}

/// Ignores a failure that other nodes share if a drain would convert the coded groups, because no
/// conversion is reversed.
async fn wait_for_own_disk_failure(node: &StorageNode) {
    loop {
        wait_for_disk_failure(node).await;
        let map = node.cluster_router.get_map();
        let failed_nodes = map.nodes.iter().filter(|(_, info)| info.health.has_failed_storage);
        let failed_nodes = BTreeSet::from_iter(failed_nodes.map(|(&id, _)| id).chain([node.id]));
        if failed_nodes.len() == 1 || !would_convert_groups(&map, &failed_nodes) {
            return;
        }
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
