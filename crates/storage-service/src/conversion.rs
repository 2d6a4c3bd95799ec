//! Serves readers while a coded group becomes replicated.
//!
//! Clients ask for copies from the start of the conversion. A node that still has a shard decodes
//! the piece in memory, so reads also work while full disks suspend the conversion.

use bytes::Bytes;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, verify_chunks};
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_proto::{PieceId, RpcError, StorageGroupId};
use piecelog_storage::Piece;

use super::node::StorageNode;
use super::repair::recover_copy;

/// Returns the storage group of `piece` if the node has a shard of it.
fn find_shard_group(node: &StorageNode, piece: PieceId) -> Option<StorageGroupId> {
    let info = node.store.get_piece_info(piece)?;
    info.shard.map(|_| info.storage_group)
}

/// Reads `fragments`, and decodes those of a copy (slot `None`) of which the node has a shard.
pub async fn read_or_decode_fragments(
    node: &StorageNode,
    fragments: &[(Fragment, Option<u8>)],
) -> Result<(Vec<FragmentStatus>, Vec<Bytes>), RpcError> {
    let (mut statuses, mut buffers) = (Vec::new(), Vec::new());
    for fragments in
        fragments.chunk_by(|left, right| (left.0.piece, left.1) == (right.0.piece, right.1))
    {
        if let (Fragment { piece, .. }, None) = fragments[0]
            && let Some(storage_group) = find_shard_group(node, piece)
            && let Some(copy) = recover_copy(node, storage_group, piece).await
        {
            for &(fragment, _) in fragments {
                let data = extract_fragment(&copy, fragment);
                statuses.push(data.as_ref().map_or(FragmentStatus::NotFound, |data| {
                    FragmentStatus::Found { checksum: compute_checksum(data) }
                }));
                buffers.extend(data);
            }
        } else {
            let response = node.store.read_fragments(fragments).await?;
            statuses.extend(response.0);
            buffers.extend(response.1);
        }
    }
    Ok((statuses, buffers))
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
