//! Serves readers while a coded group becomes replicated.
//!
//! Clients ask for copies from the start of the conversion. A node that still has a shard decodes
//! the piece in memory, so reads also work while full disks suspend the conversion.

use bytes::Bytes;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, verify_chunks};
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_proto::{PieceId, RpcError};
use piecelog_runtime::DataSource;
use piecelog_storage::{OpenedFragment, Piece, SlotFragment};

use super::node::StorageNode;
use super::repair::recover_copy;

/// Replaces each of `results` that has not found the copy of a piece of which the node has a shard.
pub async fn decode_missing_copies(
    node: &StorageNode,
    fragments: &[SlotFragment],
    results: &mut [OpenedFragment],
) -> Result<(), RpcError> {
    let mut decoded_piece: Option<(PieceId, _, _)> = None;
    for (&(fragment, slot), result) in fragments.iter().zip(results) {
        let is_missing_copy = slot.is_none() && result.0 == FragmentStatus::NotFound;
        let Some(part) = is_missing_copy.then(|| node.find_part(fragment.piece)).flatten() else {
            continue;
        };
        if let Some(shard) = part.shard
            && decoded_piece.as_ref().is_none_or(|(id, ..)| *id != part.id)
        {
            // The permit of the previous piece must end before the wait for another.
            drop(decoded_piece.take());
            // The shards and the decoded piece have the same total length.
            let permit = node.decoding_budget.acquire_bytes(2 * shard.piece_length as usize).await;
            let copy = recover_copy(node, part.storage_group, part.id).await;
            decoded_piece = Some((part.id, copy, permit));
        }
        match &decoded_piece {
            Some((id, Some(copy), _)) if *id == part.id => {
                if let Some(data) = extract_fragment(copy, fragment) {
                    let status = FragmentStatus::Found { checksum: compute_checksum(&data) };
                    *result = (status, vec![DataSource::Memory(data)]);
                }
            }
            // A copy may have replaced the shard since the first read.
            _ => {
                *result = node.store.open_fragments(&[(fragment, None)], u32::MAX).await?.remove(0)
            }
        }
    }
    Ok(())
}

/// Returns `None` unless the chunks of `fragment` are stored and match their checksums (I4).
fn extract_fragment(copy: &Piece, fragment: Fragment) -> Option<Bytes> {
    let span = fragment.offset as usize..fragment.offset as usize + fragment.length as usize;
    let chunks = span.start / CHUNK_BYTES..span.end.div_ceil(CHUNK_BYTES);
    let data = copy.data.get(span)?;
    let chunk_data =
        &copy.data[chunks.start * CHUNK_BYTES..copy.data.len().min(chunks.end * CHUNK_BYTES)];
    let is_released = chunks.clone().any(|index| copy.released.contains(index as u32));
    (!is_released && verify_chunks(chunk_data, &copy.checksums[chunks]))
        .then(|| Bytes::copy_from_slice(data))
}
