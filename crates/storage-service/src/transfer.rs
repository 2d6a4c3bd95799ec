//! Transfers whole copies and shards between nodes, without their released chunks.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::repair::{FetchStoredParts, MAX_PIECES_PER_READ, StoredPart, StoredParts};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{NodeId, PieceId, Request, RpcError, StorageGroupId};
use piecelog_rpc::Payload;
use piecelog_storage::{Piece, PieceError};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::coverage::Listing;
use super::handlers::check_limit;
use super::node::{StorageNode, TRANSFER_TIMEOUT};

type PartResults = Vec<Result<Piece, PieceError>>;

/// What one holder has of a prefix of the requested pieces.
pub struct Transfer {
    /// What the absence of a piece proves.
    pub listing: Listing,
    /// For each piece, one result per stored part.
    pub results: Vec<PartResults>,
    /// The bytes of data that crossed the network.
    pub byte_count: usize,
}

/// Reads a prefix of `pieces` from `holder`, which may be the node itself.
pub async fn fetch_from_holder(
    node: &StorageNode,
    holder: NodeId,
    storage_group: StorageGroupId,
    request: FetchStoredParts,
) -> Result<Transfer, RpcError> {
    if holder == node.id {
        let listing = node.get_listing_scope(request.epoch).into();
        let results = read_batch(node, &request).await?;
        return Ok(Transfer { listing, results, byte_count: 0 });
    }
    call_for_parts(node, holder, storage_group, &request, &request.pieces).await
}

/// Sends `request`, which asks for `pieces`, to another node.
pub async fn call_for_parts<R: Request<Response = StoredParts>>(
    node: &StorageNode,
    holder: NodeId,
    storage_group: StorageGroupId,
    request: &R,
    pieces: &[PieceId],
) -> Result<Transfer, RpcError> {
    let (router, deadline) = (&node.cluster_router, Instant::now() + TRANSFER_TIMEOUT);
    let endpoint = router.get_endpoint(holder).ok_or(RpcError::StaleMap)?;
    let (response, mut payload) =
        router.pool().call_with_payload(&endpoint, request, Payload::default(), deadline).await?;
    let byte_count = payload.len();
    let unpack_parts = |(id, parts): (PieceId, Vec<Option<StoredPart>>)| {
        let unpack = |part| unpack_part(id, storage_group, part, &mut payload);
        parts.into_iter().map(unpack).collect()
    };
    let results = pieces.iter().copied().zip(response.parts).map(unpack_parts).collect();
    Ok(Transfer { listing: response.scope.into(), results, byte_count })
}

pub async fn serve_stored_parts(
    node: Arc<StorageNode>,
    request: FetchStoredParts,
) -> Result<(StoredParts, Vec<Bytes>), RpcError> {
    // The seal must precede the reads.
    let (scope, mut payload) = (node.get_listing_scope(request.epoch), Vec::new());
    let mut parts = Vec::new();
    for results in read_batch(&node, &request).await? {
        let pack = |result: Result<_, _>| Some(pack_part(result.ok()?, &mut payload));
        parts.push(results.into_iter().map(pack).collect());
    }
    Ok((StoredParts { scope, parts }, payload))
}

/// Reads all parts of the prefix of `pieces` that fills one transfer batch.
async fn read_batch(
    node: &StorageNode,
    request: &FetchStoredParts,
) -> Result<Vec<PartResults>, RpcError> {
    let (pieces, _permit) = admit_batch(node, &request.pieces).await?;
    let results =
        join_all(pieces.iter().map(|&id| read_parts(node, id, request.is_unverified))).await;
    results.into_iter().map(check_resources).collect()
}

async fn read_parts(node: &StorageNode, id: PieceId, is_unverified: bool) -> PartResults {
    let read_part = async |part| match is_unverified {
        true => node.store.read_corrupt_part(part).await,
        false => node.store.read_piece(part).await,
    };
    loop {
        let parts = node.store.list_parts(id).into_iter();
        let results = join_all(parts.map(|part| read_part(part.get_part_id()))).await;
        // A copy may have replaced a shard since the listing.
        if !results.contains(&Err(PieceError::NotFound)) {
            return results;
        }
    }
}

/// Returns the prefix of `pieces` that fills one transfer batch, and the permit to read it.
pub async fn admit_batch<'a>(
    node: &'a StorageNode,
    pieces: &'a [PieceId],
) -> Result<(&'a [PieceId], SemaphorePermit<'a>), RpcError> {
    check_limit("piece count", pieces.len(), MAX_PIECES_PER_READ)?;
    let (mut piece_count, mut byte_count) = (0, 0);
    for &id in pieces {
        piece_count += 1;
        byte_count +=
            node.store.list_parts(id).iter().map(|part| part.length as usize).sum::<usize>();
        if byte_count >= node.options.transfer_batch_bytes {
            break;
        }
    }
    Ok((&pieces[..piece_count], node.transfer_budget.acquire_bytes(byte_count).await))
}

/// A lack of resources says nothing about a piece, so it fails the whole batch.
pub fn check_resources(results: PartResults) -> Result<PartResults, RpcError> {
    if results.contains(&Err(PieceError::Overloaded)) {
        Err(RpcError::Overloaded)
    } else {
        Ok(results)
    }
}

pub fn pack_part(part: Piece, payload: &mut Vec<Bytes>) -> StoredPart {
    let Piece { checksums, data, shard, stripe_checksums, released, .. } = part;
    payload.extend(list_stored_spans(data.len(), &released).map(|span| data.slice(span)));
    StoredPart { length: data.len() as u32, checksums, shard, stripe_checksums, released }
}

fn unpack_part(
    id: PieceId,
    storage_group: StorageGroupId,
    part: Option<StoredPart>,
    payload: &mut Bytes,
) -> Result<Piece, PieceError> {
    let StoredPart { length, checksums, shard, stripe_checksums, released } =
        part.ok_or(PieceError::Corrupt)?;
    let length = length as usize;
    let data = if released.is_empty() {
        payload.split_to(length)
    } else {
        let mut data = BytesMut::zeroed(length);
        for span in list_stored_spans(length, &released) {
            data[span.clone()].copy_from_slice(&payload.split_to(span.len()));
        }
        data.freeze()
    };
    Ok(Piece { id, storage_group, checksums, data, shard, stripe_checksums, released })
}

/// Returns the bytes below `length` that are in no `released` chunk.
fn list_stored_spans(length: usize, released: &ChunkRanges) -> impl Iterator<Item = Range<usize>> {
    let to_offset = move |index: u32| length.min(index as usize * CHUNK_BYTES);
    let starts = [0].into_iter().chain(released.iter().map(move |chunks| to_offset(chunks.end)));
    let ends = released.iter().map(move |chunks| to_offset(chunks.start)).chain([length]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|span| !span.is_empty())
}

#[cfg(test)]
mod tests {
    use piecelog_proto::checksum::compute_chunk_checksums;

    use super::*;

    #[test]
    fn released_chunks_are_not_transferred() {
        let data =
            [[0; CHUNK_BYTES], [1; CHUNK_BYTES], [0; CHUNK_BYTES], [3; CHUNK_BYTES]].concat();
        let data = Bytes::from(data).slice(..3 * CHUNK_BYTES + 10);
        let (id, storage_group) = Default::default();
        let mut piece = Piece::from_copy(id, storage_group, compute_chunk_checksums(&data), data);
        piece.released = vec![0..1, 2..3, 5..6].into();
        let mut buffers = Vec::new();
        let part = Some(pack_part(piece.clone(), &mut buffers));
        let mut payload = Bytes::from(buffers.concat());
        assert_eq!(payload.len(), CHUNK_BYTES + 10);
        assert_eq!(unpack_part(id, storage_group, part, &mut payload), Ok(piece));
    }
}
