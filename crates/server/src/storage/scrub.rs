//! Finds corrupt pieces by reading all pieces slowly, and replaces them with a peer's copy (I7).

use std::collections::BTreeSet;
use std::sync::Arc;

use piecelog_proto::repair::MAX_PIECES_PER_READ;
use piecelog_proto::{NodeId, RpcError, StorageGroupId};

use super::node::StorageNode;
use super::throttle::Throttle;
use super::transfer::copy_pieces;

/// A read counts as at least this many bytes, which limits the rate of small reads.
const MIN_READ_BYTES: usize = 16 << 10;

/// The store records every piece that fails a read.
pub async fn scrub_pieces(node: Arc<StorageNode>) {
    let throttle = Throttle::new(node.options.scrub_bytes_per_second);
    loop {
        node.sleep_with_jitter(node.options.scrub_interval).await;
        // Concurrently, because a group that grows faster than it is read never ends its pass.
        let storage_groups = node.store.list_storage_groups().into_iter();
        futures::future::join_all(storage_groups.map(|id| scrub_group(&node, id, &throttle))).await;
    }
}

async fn scrub_group(node: &StorageNode, storage_group: StorageGroupId, throttle: &Throttle) {
    let mut page = Some(node.list_page(storage_group, None));
    while let Some((pieces, last_piece)) = page {
        for id in pieces {
            if let Ok(piece) = node.store.read_piece(id).await {
                throttle.consume_bytes(piece.data.len().max(MIN_READ_BYTES)).await;
            }
        }
        page = last_piece.map(|piece| node.list_page(storage_group, Some(piece)));
    }
}

pub async fn replace_corrupt_pieces(node: Arc<StorageNode>) {
    loop {
        node.sleep_with_jitter(node.options.comparison_interval).await;
        let map = node.cluster_router.get_map();
        let damaged_groups: BTreeSet<_> =
            node.store.list_corrupt_pieces().iter().map(|info| info.storage_group).collect();
        for (&storage_group, group) in
            damaged_groups.iter().filter_map(|id| map.storage_groups.get_key_value(id))
        {
            for source in group.list_holders() {
                if source != node.id
                    && map.is_node_up(source)
                    && let Err(error) = replace_from_source(&node, storage_group, source).await
                {
                    tracing::debug!(%storage_group, %source, %error, "repair failed");
                }
            }
        }
    }
}

async fn replace_from_source(
    node: &StorageNode,
    storage_group: StorageGroupId,
    source: NodeId,
) -> Result<(), RpcError> {
    let pieces: Vec<_> = (node.store.list_corrupt_pieces().into_iter())
        .filter_map(|info| (info.storage_group == storage_group).then_some(info.id))
        .collect();
    for batch in pieces.chunks(MAX_PIECES_PER_READ) {
        copy_pieces(node, source, storage_group, batch).await?;
    }
    Ok(())
}
