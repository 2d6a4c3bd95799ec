//! Releases the chunks of live pieces that the leader of their log group reports as dead (I6).

use std::sync::Arc;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::reclamation::{DeadChunkCursor, DeadChunks, ListDeadChunks};
use piecelog_proto::shard::{ChunkRanges, Shard};
use piecelog_proto::{GroupId, PieceId};
use tokio::time::Instant;

use super::DELETES_PER_STEP;
use crate::storage::node::{QUERY_TIMEOUT, StorageNode};

pub async fn release_dead_chunks(node: Arc<StorageNode>, group: GroupId) {
    let router = &node.cluster_router;
    let mut cursor = DeadChunkCursor::default();
    loop {
        node.sleep_with_jitter(node.options.reclamation_interval).await;
        while router.get_map().has_format_version(2) {
            let request =
                ListDeadChunks { group, storage_groups: node.store.list_storage_groups(), cursor };
            let deadline = Instant::now() + QUERY_TIMEOUT;
            let Ok(page) = router.call_group(group, &request, deadline).await else { break };
            for pieces in page.pieces.chunks(DELETES_PER_STEP) {
                pieces.iter().for_each(|dead| release_piece_chunks(&node, group, dead));
                tokio::task::yield_now().await;
            }
            cursor = page.next_cursor;
            if !page.has_more {
                break;
            }
        }
    }
}

fn release_piece_chunks(node: &StorageNode, group: GroupId, dead: &DeadChunks) {
    let id = PieceId { group, lease: dead.piece.0, sequence: dead.piece.1 };
    let Some(info) = node.store.get_piece_info(id) else { return };
    match info.shard {
        Some(shard) => node.store.release_chunks(id, &list_dead_stripes(&dead.chunks, shard)),
        None => node.store.release_chunks(id, &dead.chunks),
    }
}

/// Returns the stripes whose chunks are all dead. Each is one chunk of every shard.
fn list_dead_stripes(piece_chunks: &ChunkRanges, shard: Shard) -> ChunkRanges {
    let data_count = u32::from(shard.data_count);
    let chunk_count = shard.piece_length.div_ceil(CHUNK_BYTES as u32);
    let stripes = piece_chunks.iter().map(|chunks| {
        let is_last = chunks.end >= chunk_count;
        let end = if is_last { chunk_count.div_ceil(data_count) } else { chunks.end / data_count };
        chunks.start.div_ceil(data_count)..end
    });
    stripes.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_is_dead_if_and_only_if_all_of_its_chunks_are() {
        const CHUNK_COUNT: u32 = 10;
        let piece_length = CHUNK_COUNT * CHUNK_BYTES as u32 - 100;
        let shard = Shard { slot: 0, data_count: 4, parity_count: 2, piece_length };
        for dead_bits in 0..1 << CHUNK_COUNT {
            let is_dead = |chunk: u32| dead_bits >> chunk & 1 == 1;
            let chunks = (0..CHUNK_COUNT).filter(|&chunk| is_dead(chunk));
            let stripes = list_dead_stripes(&chunks.map(|chunk| chunk..chunk + 1).collect(), shard);
            let expected =
                (0..3).filter(|stripe| (stripe * 4..CHUNK_COUNT.min(stripe * 4 + 4)).all(is_dead));
            assert!(stripes.iter().flatten().eq(expected), "{dead_bits:b}");
        }
    }
}
