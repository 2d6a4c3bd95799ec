//! Releases the chunks of live pieces that the leader of their log group reports as dead (I6).

use std::sync::Arc;

use piecelog_proto::log_activity::LogEvent;
use piecelog_proto::reclamation::{DeadChunkCursor, DeadChunks, ListDeadChunks};
use piecelog_proto::{GroupId, PieceId};
use tokio::time::Instant;

use super::deletion_gate::DeletionGate;
use super::{DELETES_PER_STEP, RoundPacer};
use crate::node::{QUERY_TIMEOUT, StorageNode};

pub(super) async fn release_dead_chunks(
    node: Arc<StorageNode>,
    group: GroupId,
    pacer: Arc<RoundPacer>,
) {
    let router = &node.cluster_router;
    let (mut cursor, mut gate) = (DeadChunkCursor::default(), DeletionGate::new(group));
    let mut events = node.log_activity.subscribe_event(group, LogEvent::DeadChunks);
    while events.changed().await.is_ok() {
        pacer.wait_for_turn().await;
        loop {
            let request =
                ListDeadChunks { group, storage_groups: node.store.list_storage_groups(), cursor };
            let deadline = Instant::now() + QUERY_TIMEOUT;
            let Ok(page) = router.call_group(group, &request, deadline).await else {
                events.mark_changed();
                break;
            };
            if !page.pieces.is_empty() && !gate.confirm_deaths(&node).await {
                continue;
            }
            for pieces in page.pieces.chunks(DELETES_PER_STEP) {
                for &DeadChunks { piece: (lease, sequence), ref chunks, .. } in pieces {
                    node.store.release_chunks(PieceId { group, lease, sequence }, chunks);
                }
                tokio::task::yield_now().await;
            }
            cursor = page.next_cursor;
            if !page.has_more {
                break;
            }
        }
        node.sleep_with_jitter(node.options.reclamation_interval).await;
    }
}
