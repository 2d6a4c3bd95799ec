//! Answers the repair requests of peers, and the requests of `fsck` and `status`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::join_all;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::repair::{
    CopyStatus, FetchPieces, ListPieces, ListRecentPieces, MAX_PIECES_PER_READ, PieceCopy,
    PiecePage, RecentPieces, VerifyPieces,
};
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use piecelog_proto::{PieceId, RpcError};
use piecelog_rpc::Router;
use piecelog_storage::{Piece, PieceError};

use super::handlers::{acquire_read_permit, add_payload_handler, check_limit};
use super::node::StorageNode;

pub fn register_handlers(node: &Arc<StorageNode>, router: &mut Router) {
    add_payload_handler(router, node, fetch_pieces);
    router.add_async_handler(node, verify_pieces);
    router.add_handler(node, |node, GetStorageStatus, _, responder| {
        responder.respond(Ok(get_status(node)));
    });
    router.add_handler(node, |node, request: ListRecentPieces, _, responder| {
        responder.respond(list_recent_pieces(node, request));
    });
    router.add_handler(node, |node, request: ListPieces, _, responder| {
        let page = list_pieces(node.clone(), request, responder.peer().endpoint.clone());
        node.environment.spawn(async move { responder.respond(page.await) }).detach();
    });
}

async fn fetch_pieces(
    node: Arc<StorageNode>,
    request: FetchPieces,
) -> Result<(Vec<PieceCopy>, Vec<Bytes>), RpcError> {
    let (mut copies, mut payload) = (Vec::new(), Vec::new());
    for result in read_batch(&node, &request.pieces).await? {
        copies.push(match result {
            Ok(Piece { checksums, data, .. }) => {
                let length = data.len() as u32;
                payload.push(data);
                PieceCopy::Valid { length, checksums }
            }
            Err(PieceError::NotFound) => PieceCopy::Missing,
            Err(PieceError::Corrupt) => PieceCopy::Corrupt,
            Err(PieceError::Overloaded) => return Err(RpcError::Overloaded),
        });
    }
    Ok((copies, payload))
}

async fn verify_pieces(
    node: Arc<StorageNode>,
    request: VerifyPieces,
) -> Result<Vec<CopyStatus>, RpcError> {
    let convert_result = |result: Result<Piece, _>| match result {
        Ok(piece) => Ok(CopyStatus::Valid { length: piece.data.len() as u32 }),
        Err(PieceError::NotFound) => Ok(CopyStatus::Missing),
        Err(PieceError::Corrupt) => Ok(CopyStatus::Corrupt),
        Err(PieceError::Overloaded) => Err(RpcError::Overloaded),
    };
    read_batch(&node, &request.pieces).await?.into_iter().map(convert_result).collect()
}

/// Reads the prefix of `pieces` that fills one transfer batch.
async fn read_batch(
    node: &StorageNode,
    pieces: &[PieceId],
) -> Result<Vec<Result<Piece, PieceError>>, RpcError> {
    check_limit("piece count", pieces.len(), MAX_PIECES_PER_READ)?;
    let (mut reads, mut byte_count) = (Vec::new(), 0);
    for &id in pieces {
        reads.push(node.store.read_piece(id));
        byte_count += node.store.get_piece_info(id).map_or(0, |info| info.length as usize);
        if byte_count >= node.options.transfer_batch_bytes {
            break;
        }
    }
    let _permit = acquire_read_permit(node, byte_count).await;
    Ok(join_all(reads).await)
}

async fn list_pieces(
    node: Arc<StorageNode>,
    ListPieces { storage_group, epoch, start_after }: ListPieces,
    sender: Option<Endpoint>,
) -> Result<PiecePage, RpcError> {
    // The map version in which `epoch` began seals the earlier epochs.
    let map = node.cluster_router.refresh_map(epoch.0.saturating_sub(1), sender.as_ref()).await;
    if map.version < epoch.0 {
        return Err(RpcError::Refused(format!("node {} does not know epoch {epoch}", node.id)));
    }
    let first_epoch = node.epoch_gate.get_first_epoch()?;
    let recent_cursor = node.arrivals.lock().get_end_cursor(storage_group);
    let (pieces, next_start_after) = node.list_page(storage_group, start_after);
    Ok(PiecePage { pieces, next_start_after, first_epoch, recent_cursor })
}

fn list_recent_pieces(
    node: &StorageNode,
    ListRecentPieces { storage_group, epoch, cursor }: ListRecentPieces,
) -> Result<RecentPieces, RpcError> {
    node.epoch_gate.check_epoch(storage_group, epoch)?;
    let (min_age, max_count) = (node.options.comparison_interval, node.options.page_piece_count);
    let pieces = node.arrivals.lock().list_recent(storage_group, cursor, min_age, max_count);
    let synchronizer = node.synchronizers.lock().get(&storage_group).and_then(Weak::upgrade);
    let is_synchronized = synchronizer.is_some_and(|group| group.is_synchronized(epoch));
    Ok(RecentPieces { pieces, is_synchronized })
}

pub fn get_status(node: &StorageNode) -> StorageStatus {
    let statistics = node.store.get_statistics();
    let groups: Vec<_> = node.synchronizers.lock().values().filter_map(Weak::upgrade).collect();
    let missing_count: usize = groups.iter().map(|group| group.count_missing_pieces()).sum();
    let corrupt_piece_count = node.store.list_corrupt_pieces().len() as u64;
    StorageStatus {
        piece_count: statistics.piece_count,
        piece_bytes: statistics.piece_bytes,
        used_bytes: statistics.used_bytes,
        free_bytes: statistics.free_bytes,
        repair_backlog_count: missing_count as u64 + corrupt_piece_count,
        corrupt_piece_count,
        awaited_nodes: groups.iter().flat_map(|group| group.list_awaited_nodes()).collect(),
        has_rejoined: node.epoch_gate.get_first_epoch().is_ok(),
        put_bytes: statistics.put_bytes,
        repaired_bytes: node.repaired_bytes.load(Relaxed),
        written_bytes: statistics.written_bytes,
    }
}
