//! Answers the storage requests of clients.

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::limits::{MAX_FETCH_BYTES, MAX_FETCH_FRAGMENTS};
use piecelog_proto::storage::{
    FetchFragments, FetchUnverified, Fragment, FragmentStatus, UploadPiece,
};
use piecelog_proto::{Request, RpcError, format_error};
use piecelog_rpc::{Payload, Responder, Router};
use piecelog_storage::{Piece, PutCause};
use tokio::sync::SemaphorePermit;

use super::node::StorageNode;

pub fn register_handlers(node: &Arc<StorageNode>, router: &mut Router) {
    router.add_handler(node, upload_piece);
    add_payload_handler(router, node, fetch_fragments);
    add_payload_handler(router, node, fetch_unverified);
}

/// Like [`Router::add_async_handler`], for a response with a payload.
pub fn add_payload_handler<R: Request, P: Into<Payload>, F>(
    router: &mut Router,
    node: &Arc<StorageNode>,
    handler: fn(Arc<StorageNode>, R) -> F,
) where
    F: Future<Output = Result<(R::Response, P), RpcError>> + Send + 'static,
{
    router.add_handler(node, move |node, request, _, responder| {
        let response = handler(node.clone(), request);
        let task = node.environment.spawn(async move {
            match response.await {
                Ok((response, payload)) => responder.respond_with_payload(response, payload),
                Err(error) => responder.respond(Err(error)),
            }
        });
        task.detach();
    });
}

fn upload_piece(
    node: &Arc<StorageNode>,
    request: UploadPiece,
    data: Bytes,
    responder: Responder<UploadPiece>,
) {
    let UploadPiece { piece: id, storage_group, epoch, checksums } = request;
    let piece = Piece::from_copy(id, storage_group, checksums, data);
    node.store_piece(piece, epoch, PutCause::Upload, |result| responder.respond(result));
}

async fn fetch_fragments(
    node: Arc<StorageNode>,
    FetchFragments { fragments }: FetchFragments,
) -> Result<(Vec<FragmentStatus>, Vec<Bytes>), RpcError> {
    let _permit = admit_fragments(&node, &fragments).await?;
    let fragments = Vec::from_iter(fragments.into_iter().map(|fragment| (fragment, None)));
    node.store.read_fragments(&fragments).await
}

async fn fetch_unverified(
    node: Arc<StorageNode>,
    FetchUnverified { fragments, min_length }: FetchUnverified,
) -> Result<(Vec<FragmentStatus>, Payload), RpcError> {
    let _permit = admit_fragments(&node, &fragments).await?;
    let fragments = Vec::from_iter(fragments.into_iter().map(|fragment| (fragment, None)));
    let (statuses, sources) = node.store.open_fragments(&fragments, min_length).await?;
    Ok((statuses, sources.into_iter().collect()))
}

async fn admit_fragments<'a>(
    node: &'a StorageNode,
    fragments: &[Fragment],
) -> Result<SemaphorePermit<'a>, RpcError> {
    check_limit("fragment count", fragments.len(), MAX_FETCH_FRAGMENTS)?;
    let byte_count = fragments.iter().map(|fragment| fragment.length as usize).sum();
    check_limit("total fragment length", byte_count, MAX_FETCH_BYTES)?;
    Ok(acquire_read_permit(node, byte_count).await)
}

pub async fn acquire_read_permit(node: &StorageNode, byte_count: usize) -> SemaphorePermit<'_> {
    let permit_count = node.options.max_concurrent_read_bytes.min(byte_count as u32);
    node.read_permits.acquire_many(permit_count).await.expect("the semaphore is never closed")
}

pub fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), RpcError> {
    if value > limit {
        return Err(
            format_error!(InvalidArgument, "{name} {value} exceeds the limit {limit}").into()
        );
    }
    Ok(())
}
