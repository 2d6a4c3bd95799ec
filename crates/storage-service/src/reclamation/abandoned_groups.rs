//! Deletes the pieces of the log groups that a recovery of the root group has abandoned.
//!
//! No file refers to such a group, its hosts delete their replicas, and its ID is never used again.
//! Only a linearizable answer of the root group proves that, because this node's map may be outdated.
//! The root group gives it once a second voter has confirmed its state.

use std::collections::BTreeSet;

use piecelog_proto::comparison::PieceRange;
use piecelog_proto::control::GetGroupAssignment;
use piecelog_proto::{GroupId, Result};
use tokio::time::{Instant, sleep};

use super::{DELETES_PER_STEP, choose_scan_interval, get_last_id};
use crate::node::{QUERY_TIMEOUT, StorageNode};

/// Checks after the start, after each recovery, when a disk has joined the store, and rarely as a backstop.
pub(super) async fn reclaim_abandoned_groups(node: &StorageNode) {
    let (mut maps, mut disk_openings) =
        (node.cluster_router.subscribe_map(), node.store.subscribe_disk_openings());
    loop {
        let epoch = maps.borrow_and_update().epoch;
        let delay = match delete_abandoned_groups(node).await {
            Ok(()) => choose_scan_interval(node),
            Err(error) => {
                tracing::debug!(%error, "the check for abandoned log groups failed");
                QUERY_TIMEOUT
            }
        };
        tokio::select! {
            biased;
            Ok(_) = maps.wait_for(|map| map.epoch != epoch) => {}
            Ok(()) = disk_openings.changed() => {}
            () = sleep(delay) => {}
        }
    }
}

async fn delete_abandoned_groups(node: &StorageNode) -> Result<()> {
    let (router, leases) = (&node.cluster_router, node.store.list_max_sequences());
    let groups = BTreeSet::from_iter(leases.into_keys().map(|(group, _)| group));
    for group in groups {
        let (request, deadline) = (GetGroupAssignment { group }, Instant::now() + QUERY_TIMEOUT);
        if !router.get_map().raft_groups.contains_key(&group)
            && router.call_group(GroupId::ROOT, &request, deadline).await?.is_abandoned
        {
            tracing::warn!(%group, "deleting the pieces of an abandoned log group");
            delete_group_pieces(node, group).await;
        }
    }
    Ok(())
}

async fn delete_group_pieces(node: &StorageNode, group: GroupId) {
    let Some(previous_group) = group.0.checked_sub(1).map(GroupId) else { return };
    for storage_group in node.store.list_storage_groups() {
        let mut start_after = Some(get_last_id(previous_group));
        while start_after.is_some() {
            let range = PieceRange { start_after, last: Some(get_last_id(group)) };
            let pieces;
            (pieces, start_after) = node.list_page(storage_group, range);
            for pieces in pieces.chunks(DELETES_PER_STEP) {
                node.store.delete_pieces(pieces.iter().copied());
                tokio::task::yield_now().await;
            }
        }
    }
}
