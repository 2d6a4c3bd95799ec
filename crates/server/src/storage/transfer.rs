//! Copies pieces from another node, at the node's repair rate.

use std::sync::atomic::Ordering::Relaxed;

use piecelog_proto::repair::{FetchPieces, PieceCopy};
use piecelog_proto::{NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_storage::{Piece, PutCause};
use tokio::sync::oneshot;

use super::node::{StorageNode, TRANSFER_TIMEOUT};

/// What the random read and the index updates of one piece count toward the repair rate.
const PIECE_COST_BYTES: usize = 8 << 10;

/// Durably stores those of `pieces` of which `source` has a valid copy. Returns the number of
/// pieces whose copy on `source` is corrupt.
pub async fn copy_pieces(
    node: &StorageNode,
    source: NodeId,
    storage_group: StorageGroupId,
    mut pieces: &[PieceId],
) -> Result<usize, RpcError> {
    let epoch = node.cluster_router.get_map().storage_groups[&storage_group].current.epoch;
    let mut corrupt_count = 0;
    while !pieces.is_empty() {
        let request = FetchPieces { pieces: pieces.to_vec() };
        let (copies, mut payload) = node.call_node(source, &request, TRANSFER_TIMEOUT).await?;
        pieces = &pieces[copies.len()..];
        let byte_count = payload.len();
        let mut results = Vec::new();
        for (id, copy) in request.pieces.into_iter().zip(copies) {
            match copy {
                PieceCopy::Valid { length, checksums } => {
                    let data = payload.split_to(length as usize);
                    let (sender, receiver) = oneshot::channel();
                    let piece = Piece::from_copy(id, storage_group, checksums, data);
                    node.store_piece(piece, epoch, PutCause::Repair, |result| {
                        drop(sender.send(result))
                    });
                    results.push(receiver);
                }
                PieceCopy::Missing => {}
                PieceCopy::Corrupt => corrupt_count += 1,
            }
        }
        node.repair_throttle.consume_bytes(byte_count + results.len() * PIECE_COST_BYTES).await;
        for result in results {
            result
                .await
                .map_err(|_| RpcError::Interrupted("the piece store has stopped".into()))??;
        }
        node.repaired_bytes.fetch_add(byte_count as u64, Relaxed);
    }
    Ok(corrupt_count)
}
