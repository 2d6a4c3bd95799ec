//! Finds corrupt pieces by reading all pieces slowly, and repairs them from peers (I7).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use piecelog_proto::comparison::PieceRange;
use piecelog_proto::repair::MAX_PIECES_PER_READ;
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};
use piecelog_runtime::Throttle;
use tokio::time::Instant;

use super::node::StorageNode;
use super::repair::repair_pieces;

/// A read counts as at least this many bytes, which limits the rate of small reads.
const MIN_READ_BYTES: usize = 16 << 10;

/// The store records every piece that fails a read.
pub async fn scrub_pieces(node: Arc<StorageNode>) {
    let throttle = Throttle::new(node.options.scrub_bytes_per_second);
    loop {
        node.sleep_with_jitter(node.options.scrub_interval).await;
        let pass =
            Pass { start_time: Instant::now(), max_sequences: node.store.list_max_sequences() };
        let storage_groups = node.store.list_storage_groups().into_iter();
        join_all(storage_groups.map(|id| scrub_group(&node, id, &pass, &throttle))).await;
    }
}

/// A pass omits later pieces, so that it ends even if writers are faster than the scrubber.
struct Pass {
    start_time: Instant,
    max_sequences: BTreeMap<(GroupId, LeaseId), Sequence>,
}

impl Pass {
    fn includes_piece(&self, id: PieceId) -> bool {
        Some(&id.sequence) <= self.max_sequences.get(&(id.group, id.lease))
    }
}

async fn scrub_group(
    node: &StorageNode,
    storage_group: StorageGroupId,
    pass: &Pass,
    throttle: &Throttle,
) {
    let mut page = Some(node.list_page(storage_group, PieceRange::default()));
    while let Some((pieces, last_piece)) = page {
        for id in pieces.into_iter().filter(|&id| pass.includes_piece(id)) {
            for part in node.store.list_parts(id) {
                let start_time = Instant::now();
                if let Ok(part) = node.store.scrub_piece(part.get_part_id(), pass.start_time).await
                {
                    throttle.consume_bytes(start_time, part.data.len().max(MIN_READ_BYTES)).await;
                }
            }
        }
        tokio::task::yield_now().await;
        page = last_piece
            .map(|piece| node.list_page(storage_group, PieceRange::from_start(Some(piece))));
    }
}

/// A piece that fails a read is only ever replaced, because the error may be transient.
pub async fn replace_corrupt_pieces(node: Arc<StorageNode>) {
    loop {
        node.sleep_with_jitter(node.options.comparison_interval).await;
        // A peer may have skipped such a piece while it was unreadable.
        for info in node.store.take_readable_parts() {
            node.stored_piece_log.lock().record_part(info.storage_group, info.get_part_id());
        }
        let map = node.cluster_router.get_map();
        let mut damaged_groups = BTreeMap::<_, Vec<_>>::new();
        for info in node.store.list_corrupt_pieces() {
            let successor = map.locate_piece(info.storage_group, info.id);
            damaged_groups.entry((info.storage_group, successor)).or_default().push(info.id);
        }
        for ((storage_group, _), mut pieces) in damaged_groups {
            pieces.dedup();
            for batch in pieces.chunks(MAX_PIECES_PER_READ) {
                if let Err(error) = repair_pieces(&node, storage_group, node.id, &[], batch).await {
                    tracing::debug!(%storage_group, %error, "repair failed");
                    break;
                }
            }
        }
    }
}
