//! Answers the fetches of clients.
//!
//! The fragments of each file are read independently, so a file whose reads hang delays only its own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use piecelog_proto::RpcError;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::limits::{MAX_FETCH_BYTES, MAX_FETCH_FRAGMENTS};
use piecelog_proto::storage::{FetchParts, Fragment, FragmentStatus, PartKind, StripeHeader};
use piecelog_rpc::Payload;
use piecelog_runtime::DataSource;
use piecelog_storage::{OpenedFragment, PartId, PieceError, VerifiedChunks};
use tokio::time::timeout;

use super::conversion::decode_missing_copies;
use super::handlers::{acquire_read_permit, check_limit};
use super::node::StorageNode;

const MAX_CONCURRENT_FILE_COUNT: usize = 64;
/// Once some fragments have been read, a fetch is answered if no further file completes in this time.
const FILE_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn fetch_parts(
    node: Arc<StorageNode>,
    FetchParts { parts, min_length }: FetchParts,
) -> Result<(Vec<FragmentStatus>, Payload), RpcError> {
    check_limit("fragment count", parts.len(), MAX_FETCH_FRAGMENTS)?;
    let byte_count = parts.iter().map(|(fragment, _)| fragment.length as usize).sum();
    check_limit("total fragment length", byte_count, MAX_FETCH_BYTES)?;
    let _permit = acquire_read_permit(&node, byte_count).await;

    let files = node.store.group_by_file(parts.iter().map(|(fragment, _)| fragment.piece));
    let reads = files.into_iter().map(|indexes| read_file(&node, &parts, indexes, min_length));
    let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_FILE_COUNT);
    let mut results = Vec::from_iter(parts.iter().map(|_| (FragmentStatus::Delayed, Vec::new())));
    // The first file has no timeout, so each response answers some fragment.
    let mut next_result = reads.next().await;
    while let Some(result) = next_result {
        result?.into_iter().for_each(|(index, fragment)| results[index] = fragment);
        next_result = timeout(FILE_TIMEOUT, reads.next()).await.unwrap_or(None);
    }
    let (statuses, sources): (_, Vec<_>) = results.into_iter().unzip();
    Ok((statuses, sources.into_iter().flatten().collect()))
}

/// Reads the `parts` at `indexes`, and returns each with its index.
async fn read_file(
    node: &StorageNode,
    parts: &[(Fragment, PartKind)],
    indexes: Vec<usize>,
    min_length: u32,
) -> Result<Vec<(usize, OpenedFragment)>, RpcError> {
    let (mut spans, mut stripe_reads): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) = Default::default();
    for index in indexes {
        match parts[index] {
            (fragment, PartKind::Copy) => spans.extend([(index, (fragment, None))]),
            (fragment, PartKind::Slot(slot)) => spans.extend([(index, (fragment, Some(slot)))]),
            (fragment, PartKind::Stripes(slot)) => {
                stripe_reads.extend([(index, read_stripes(node, fragment, slot))]);
            }
        }
    }
    let ((span_indexes, spans), (stripe_indexes, stripe_reads)) = (spans, stripe_reads);
    let (mut fragments, stripes) =
        try_join(node.store.open_fragments(&spans, min_length), try_join_all(stripe_reads)).await?;
    if fragments.iter().any(|(status, _)| *status == FragmentStatus::NotFound) {
        Box::pin(decode_missing_copies(node, &spans, &mut fragments)).await?;
    }
    let indexes = span_indexes.into_iter().chain(stripe_indexes);
    Ok(indexes.zip(fragments.into_iter().chain(stripes)).collect())
}

async fn read_stripes(
    node: &StorageNode,
    Fragment { piece, offset, length }: Fragment,
    preferred_slot: u8,
) -> Result<OpenedFragment, RpcError> {
    let [first_index, count] = [offset, length].map(|bytes| bytes / CHUNK_BYTES as u32);
    let slots = node.store.list_parts(piece).into_iter().filter_map(|part| Some(part.shard?.slot));
    let slot = slots.max_by_key(|&slot| slot == preferred_slot).unwrap_or(preferred_slot);
    let (part, chunks) = (PartId { piece, slot: Some(slot) }, first_index..first_index + count);
    let (status, data) = match node.store.read_chunks(part, chunks).await {
        Ok(VerifiedChunks { shard: Some(shard), checksums, stripe_checksums, data }) => {
            let header =
                StripeHeader { shard, length: data.len() as u32, checksums, stripe_checksums };
            (FragmentStatus::Stripes(header.into()), data)
        }
        Ok(_) | Err(PieceError::NotFound) => (FragmentStatus::NotFound, Bytes::new()),
        Err(PieceError::Corrupt) => (FragmentStatus::Corrupt, Bytes::new()),
        Err(PieceError::Overloaded | PieceError::TimedOut) => return Err(RpcError::Overloaded),
    };
    Ok((status, vec![DataSource::Memory(data)]))
}
