//! Answers the storage requests of clients.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::limits::{MAX_FETCH_BYTES, MAX_FETCH_FRAGMENTS};
use piecelog_proto::storage::{
    FetchFragments, FetchParts, FetchUnverified, Fragment, FragmentStatus, PartKind, StripeHeader,
    UploadCause, UploadPart, UploadPiece,
};
use piecelog_proto::{Request, RpcError, format_error};
use piecelog_rpc::{Payload, Responder, Router};
use piecelog_runtime::DataSource;
use piecelog_storage::{Piece, PieceError, PutCause, VerifiedChunks};
use tokio::sync::SemaphorePermit;

use super::conversion::read_or_decode_fragments;
use super::node::StorageNode;

pub fn register_handlers(node: &Arc<StorageNode>, router: &mut Router) {
    router.add_handler(node, |node, upload: UploadPiece, data, responder| {
        upload_part(
            node,
            UploadPart { upload, cause: UploadCause::Write, shard: None },
            data,
            responder,
        );
    });
    router.add_handler(node, upload_part::<UploadPart>);
    add_payload_handler(router, node, fetch_fragments);
    add_payload_handler(router, node, fetch_unverified);
    add_payload_handler(router, node, fetch_parts);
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

fn upload_part<R: Request<Response = ()>>(
    node: &Arc<StorageNode>,
    UploadPart { upload, cause, shard }: UploadPart,
    data: Bytes,
    responder: Responder<R>,
) {
    let UploadPiece { piece: id, storage_group, epoch, checksums } = upload;
    let mut piece = Piece::from_copy(id, storage_group, checksums, data);
    if let Some((shard, stripe_checksums)) = shard {
        (piece.shard, piece.stripe_checksums) = (Some(shard), stripe_checksums);
    }
    let cause = match cause {
        UploadCause::Write => PutCause::Upload,
        UploadCause::Image => PutCause::Image,
    };
    node.store_piece(piece, storage_group, epoch, cause, |result| responder.respond(result));
}

type FetchResult = Result<(Vec<FragmentStatus>, Payload), RpcError>;

async fn fetch_fragments(node: Arc<StorageNode>, request: FetchFragments) -> FetchResult {
    let request = FetchUnverified { fragments: request.fragments, min_length: u32::MAX };
    fetch_unverified(node, request).await
}

async fn fetch_unverified(node: Arc<StorageNode>, request: FetchUnverified) -> FetchResult {
    let parts = request.fragments.into_iter().map(|fragment| (fragment, PartKind::Copy)).collect();
    fetch_parts(node, FetchParts { parts, min_length: request.min_length }).await
}

async fn fetch_parts(node: Arc<StorageNode>, request: FetchParts) -> FetchResult {
    let FetchParts { parts, min_length } = request;
    check_limit("fragment count", parts.len(), MAX_FETCH_FRAGMENTS)?;
    let byte_count = parts.iter().map(|(fragment, _)| fragment.length as usize).sum();
    check_limit("total fragment length", byte_count, MAX_FETCH_BYTES)?;
    let permit = acquire_read_permit(&node, byte_count).await;

    let (mut spans, mut stripe_reads) = (Vec::with_capacity(parts.len()), Vec::new());
    for &(fragment, kind) in &parts {
        match kind {
            PartKind::Copy => spans.push((fragment, None)),
            PartKind::Slot(slot) => spans.push((fragment, Some(slot))),
            PartKind::Stripes => stripe_reads.push(read_stripes(&node, fragment)),
        }
    }
    let (mut response, stripes) =
        try_join(node.store.open_fragments(&spans, min_length), try_join_all(stripe_reads)).await?;
    drop(permit);
    // The node has a shard instead of the copy, or the copy has replaced it since the read.
    if response.0.iter().zip(&spans).any(|(status, &(fragment, slot))| {
        (status, slot) == (&FragmentStatus::NotFound, None)
            && node.store.get_piece_info(fragment.piece).is_some()
    }) {
        let (statuses, buffers) = Box::pin(read_or_decode_fragments(&node, &spans)).await?;
        response = (statuses, buffers.into_iter().map(DataSource::Memory).collect());
    }
    response.extend(stripes);
    Ok((response.0, response.1.into_iter().collect()))
}

async fn read_stripes(
    node: &StorageNode,
    Fragment { piece, offset, length }: Fragment,
) -> Result<(FragmentStatus, DataSource), RpcError> {
    let [first_index, count] = [offset, length].map(|bytes| bytes / CHUNK_BYTES as u32);
    let (status, data) = match node.store.read_chunks(piece, first_index..first_index + count).await
    {
        Ok(VerifiedChunks { shard: Some(shard), checksums, stripe_checksums, data }) => {
            let header =
                StripeHeader { shard, length: data.len() as u32, checksums, stripe_checksums };
            (FragmentStatus::Stripes(header.into()), data)
        }
        Ok(_) | Err(PieceError::NotFound) => (FragmentStatus::NotFound, Bytes::new()),
        Err(PieceError::Corrupt) => (FragmentStatus::Corrupt, Bytes::new()),
        Err(PieceError::Overloaded | PieceError::TimedOut) => return Err(RpcError::Overloaded),
    };
    Ok((status, DataSource::Memory(data)))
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
