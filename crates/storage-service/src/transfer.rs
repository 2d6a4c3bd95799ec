//! Transfers whole copies and shards between nodes, without their released chunks.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::repair::{
    FetchPieces, FetchStoredParts, MAX_PIECES_PER_READ, PieceCopy, StoredPart, StoredParts,
};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{Epoch, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_storage::{Piece, PieceError};
use tokio::sync::SemaphorePermit;

use super::coverage::Listing;
use super::handlers::{acquire_read_permit, check_limit};
use super::node::{StorageNode, TRANSFER_TIMEOUT};

/// What one holder has of a prefix of the requested pieces.
pub struct Transfer {
    /// What the absence of a piece proves.
    pub listing: Listing,
    pub results: Vec<Result<Piece, PieceError>>,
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
    let to_listing = |first_epoch: Option<Epoch>| {
        first_epoch.map_or(Listing::Pending, |first_epoch| Listing::Intact { first_epoch })
    };
    if holder == node.id {
        let listing = to_listing(node.epoch_gate.confirm_seal(request.epoch));
        let results = read_batch(node, &request.pieces).await?;
        return Ok(Transfer { listing, results, byte_count: 0 });
    }
    let (listing, parts, mut payload) = if node.cluster_router.get_map().has_format_version(2) {
        let (response, payload) = node.call_node(holder, &request, TRANSFER_TIMEOUT).await?;
        (to_listing(response.first_epoch), response.parts, payload)
    } else {
        // This response names no epoch, so only the answers of all holders prove an absence.
        let request = FetchPieces { pieces: request.pieces.clone() };
        let (copies, payload) = node.call_node(holder, &request, TRANSFER_TIMEOUT).await?;
        (Listing::Damaged, copies.into_iter().map(StoredPart::from).collect(), payload)
    };
    let byte_count = payload.len();
    let results = (request.pieces.into_iter().zip(parts))
        .map(|(id, part)| unpack_part(id, storage_group, part, &mut payload))
        .collect();
    Ok(Transfer { listing, results, byte_count })
}

pub async fn serve_stored_parts(
    node: Arc<StorageNode>,
    FetchStoredParts { epoch, pieces }: FetchStoredParts,
) -> Result<(StoredParts, Vec<Bytes>), RpcError> {
    // The seal must precede the reads.
    let first_epoch = node.epoch_gate.confirm_seal(epoch);
    let (results, mut payload) = (read_batch(&node, &pieces).await?, Vec::new());
    let parts = results.into_iter().map(|result| pack_part(result, &mut payload)).collect();
    Ok((StoredParts { first_epoch, parts }, payload))
}

pub async fn serve_copies(
    node: Arc<StorageNode>,
    FetchPieces { pieces }: FetchPieces,
) -> Result<(Vec<PieceCopy>, Vec<Bytes>), RpcError> {
    let request = FetchStoredParts { epoch: Epoch::default(), pieces };
    let (StoredParts { parts, .. }, payload) = serve_stored_parts(node, request).await?;
    if parts.iter().any(|part| part.shard.is_some() || !part.released.is_empty()) {
        return Err(RpcError::StaleMap);
    }
    Ok((parts.into_iter().map(|part| part.copy).collect(), payload))
}

/// Reads the prefix of `pieces` that fills one transfer batch.
async fn read_batch(
    node: &StorageNode,
    pieces: &[PieceId],
) -> Result<Vec<Result<Piece, PieceError>>, RpcError> {
    let (pieces, _permit) = admit_batch(node, pieces).await?;
    check_resources(join_all(pieces.iter().map(|&id| node.store.read_piece(id))).await)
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
        byte_count += node.store.get_piece_info(id).map_or(0, |info| info.length as usize);
        if byte_count >= node.options.transfer_batch_bytes {
            break;
        }
    }
    Ok((&pieces[..piece_count], acquire_read_permit(node, byte_count).await))
}

/// A lack of resources says nothing about a piece, so it fails the whole batch.
pub fn check_resources(
    results: Vec<Result<Piece, PieceError>>,
) -> Result<Vec<Result<Piece, PieceError>>, RpcError> {
    if results.contains(&Err(PieceError::Overloaded)) {
        Err(RpcError::Overloaded)
    } else {
        Ok(results)
    }
}

fn pack_part(result: Result<Piece, PieceError>, payload: &mut Vec<Bytes>) -> StoredPart {
    match result {
        Ok(Piece { checksums, data, shard, stripe_checksums, released, .. }) => {
            payload.extend(list_stored_spans(data.len(), &released).map(|span| data.slice(span)));
            let copy = PieceCopy::Valid { length: data.len() as u32, checksums };
            StoredPart { copy, shard, stripe_checksums, released }
        }
        Err(PieceError::NotFound) => PieceCopy::Missing.into(),
        Err(_) => PieceCopy::Corrupt.into(),
    }
}

fn unpack_part(
    id: PieceId,
    storage_group: StorageGroupId,
    StoredPart { copy, shard, stripe_checksums, released }: StoredPart,
    payload: &mut Bytes,
) -> Result<Piece, PieceError> {
    let (length, checksums) = match copy {
        PieceCopy::Valid { length, checksums } => (length as usize, checksums),
        PieceCopy::Missing => return Err(PieceError::NotFound),
        PieceCopy::Corrupt => return Err(PieceError::Corrupt),
    };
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
        let part = pack_part(Ok(piece.clone()), &mut buffers);
        let mut payload = Bytes::from(buffers.concat());
        assert_eq!(payload.len(), CHUNK_BYTES + 10);
        assert_eq!(unpack_part(id, storage_group, part, &mut payload), Ok(piece));
    }
}
