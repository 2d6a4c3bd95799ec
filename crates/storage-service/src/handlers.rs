//! Answers the storage requests of clients.

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::storage::{UploadCause, UploadPart};
use piecelog_proto::{Request, RpcError, format_error};
use piecelog_rpc::{Payload, Responder, Router};
use piecelog_storage::{Piece, PutCause};

use super::fetch::fetch_parts;
use super::node::StorageNode;

pub fn register_handlers(node: &Arc<StorageNode>, router: &mut Router) {
    router.add_handler(node, upload_part);
    router.add_handler(node, |node, request, _, responder| {
        let response = fetch_parts(node.clone(), request);
        node.environment.spawn_local(send_response(response, responder)).detach();
    });
}

/// Like [`Router::add_async_handler`], for a response with a payload. It runs on the pool.
pub fn add_payload_handler<R: Request, P: Into<Payload> + 'static, F>(
    router: &mut Router,
    node: &Arc<StorageNode>,
    handler: fn(Arc<StorageNode>, R) -> F,
) where
    F: Future<Output = Result<(R::Response, P), RpcError>> + Send + 'static,
{
    router.add_handler(node, move |node, request, _, responder| {
        let response = handler(node.clone(), request);
        node.environment.spawn(send_response(response, responder)).detach();
    });
}

async fn send_response<R: Request, P: Into<Payload>>(
    response: impl Future<Output = Result<(R::Response, P), RpcError>>,
    responder: Responder<R>,
) {
    match response.await {
        Ok((response, payload)) => responder.respond_with_payload(response, payload),
        Err(error) => responder.respond(Err(error)),
    }
}

fn upload_part(
    node: &Arc<StorageNode>,
    UploadPart { piece: id, storage_group, epoch, checksums, cause, shard, .. }: UploadPart,
    data: Bytes,
    responder: Responder<UploadPart>,
) {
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

pub fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), RpcError> {
    if value > limit {
        return Err(
            format_error!(InvalidArgument, "{name} {value} exceeds the limit {limit}").into()
        );
    }
    Ok(())
}
