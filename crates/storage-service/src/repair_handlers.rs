//! Answers the repair requests of peers, and the requests of `fsck` and `status`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::comparison::GetSynchronization;
use piecelog_proto::repair::{GetShardBytes, OfferPieces};
use piecelog_proto::storage::{DeclareDisksLost, GetStorageStatus, StorageStatus};
use piecelog_proto::{Request, RpcError};
use piecelog_rpc::Router;

use super::absent_disks::declare_disks_lost;
use super::announcements::receive_announcement;
use super::comparison::{list_digests, list_pieces};
use super::handlers::add_payload_handler;
use super::handover::receive_offer;
use super::node::StorageNode;
use super::remote_decoding::serve_rebuilt_shards;
use super::repair::restore_chunks;
use super::transfer::serve_stored_parts;
use super::verification::verify_parts;

pub fn register_handlers(node: &Arc<StorageNode>, router: &mut Router) {
    add_payload_handler(router, node, serve_stored_parts);
    add_payload_handler(router, node, serve_rebuilt_shards);
    router.add_handler(node, |node, DeclareDisksLost {}, _, responder| {
        let (router, node) = (&node.cluster_router, node.clone());
        let name = router.get_map().nodes.get(&node.id).map(|info| info.name.clone());
        let description = ("node declare-disks-lost", name.unwrap_or_default(), None);
        let declaration = async move { Ok(declare_disks_lost(&node).await) };
        piecelog_service::audit::spawn_audited(router, responder, description, declaration);
    });
    router.add_async_handler(node, verify_parts);
    router.add_async_handler(node, async |node, request| {
        // The next verification shows the result. An error would make the node count as unreachable.
        if let Err(error) = restore_chunks(&node, request).await {
            tracing::warn!(%error, "cannot restore the released chunks of a piece");
        }
        Ok(())
    });
    router.add_handler(node, |node, request: OfferPieces, _, responder| {
        responder.respond(Ok(receive_offer(node, request)));
    });
    router.add_handler(node, |node, GetShardBytes {}, _, responder| {
        responder.respond(Ok(estimate_shard_bytes(node)));
    });
    router.add_handler(node, |node, GetStorageStatus {}, _, responder| {
        responder.respond(Ok(get_status(node)));
    });
    router.add_handler(node, |node, request, _, responder| {
        receive_announcement(node, request);
        responder.respond(Ok(()));
    });
    router.add_handler(node, |node, GetSynchronization { storage_group, epoch }, _, responder| {
        let is_synchronized = |()| {
            node.get_synchronizer(storage_group).is_some_and(|group| group.is_synchronized(epoch))
        };
        responder.respond(node.epoch_gate.check_epoch(storage_group, epoch).map(is_synchronized));
    });
    add_peer_handler(router, node, list_pieces);
    add_peer_handler(router, node, list_digests);
}

/// Like [`Router::add_async_handler`], for a handler that needs the endpoint of the sender.
fn add_peer_handler<R: Request, F>(
    router: &mut Router,
    node: &Arc<StorageNode>,
    handler: fn(Arc<StorageNode>, R, Option<Endpoint>) -> F,
) where
    F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
{
    router.add_handler(node, move |node, request, _, responder| {
        let response = handler(node.clone(), request, responder.peer().endpoint.clone());
        node.environment.spawn(async move { responder.respond(response.await) }).detach();
    });
}

/// Divides the length of all pieces like their space, which includes padding.
fn estimate_shard_bytes(node: &StorageNode) -> u64 {
    let (map, mut group_bytes) = (node.cluster_router.get_map(), node.store.get_group_bytes());
    let total_bytes: u64 = group_bytes.values().sum();
    let is_coded = |id| map.storage_groups.get(&id).is_some_and(|group| group.scheme.is_coded());
    group_bytes.retain(|&origin, _| map.list_successors(origin).into_iter().all(is_coded));
    let coded_share = group_bytes.values().sum::<u64>() as f64 / total_bytes.max(1) as f64;
    (node.store.get_statistics().piece_bytes as f64 * coded_share) as u64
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
        repair_backlog_count: (missing_count + node.offers.count_pieces()) as u64
            + corrupt_piece_count,
        corrupt_piece_count,
        awaited_nodes: groups.iter().flat_map(|group| group.list_awaited_nodes()).collect(),
        absent_disks: node.store.list_absent_disks(),
        has_rejoined: node.epoch_gate.get_first_epoch().is_ok(),
        put_bytes: statistics.put_bytes,
        repaired_bytes: node.repaired_bytes.load(Relaxed),
        written_bytes: statistics.written_bytes,
    }
}
