//! Answers the fetches of clients.
//!
//! Cached fragments are answered at once, on the event loop that has received the fetch. The other
//! fragments of each file are read independently, so a file whose reads hang delays only its own.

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
use piecelog_storage::{OpenedFragment, PartId, PieceError, SlotFragment, VerifiedChunks};
use tokio::time::timeout;

use super::conversion::decode_missing_copies;
use super::handlers::check_limit;
use super::node::StorageNode;

const MAX_CONCURRENT_FILE_COUNT: usize = 64;
/// Once some fragments have been read, a fetch is answered if no further file completes in this time.
const FILE_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn fetch_parts(
    node: Arc<StorageNode>,
    FetchParts { parts, min_length, .. }: FetchParts,
) -> Result<(Vec<FragmentStatus>, Payload), RpcError> {
    check_limit("fragment count", parts.len(), MAX_FETCH_FRAGMENTS)?;
    let byte_count = parts.iter().map(|(fragment, _)| fragment.length as usize).sum();
    check_limit("total fragment length", byte_count, MAX_FETCH_BYTES)?;
    let _permit = node.fetch_budget.acquire_bytes(byte_count).await;

    let (mut indexes, mut spans) = (Vec::new(), Vec::new());
    for (index, &part) in parts.iter().enumerate() {
        if let Some(span) = get_span(part) {
            indexes.push(index);
            spans.push(span);
        }
    }
    let mut results = Vec::from_iter(parts.iter().map(|_| (FragmentStatus::Delayed, Vec::new())));
    let fragments = node.store.open_cached_fragments(&spans, min_length).await;
    for (index, fragment) in indexes.into_iter().zip(fragments) {
        if let Some(fragment) = fragment {
            results[index] = fragment;
        }
    }
    if results.iter().any(is_delayed) {
        Box::pin(read_delayed_parts(&node, &parts, min_length, &mut results)).await?;
    }
    let (statuses, sources): (_, Vec<_>) = results.into_iter().unzip();
    Ok((statuses, sources.into_iter().flatten().collect()))
}

fn is_delayed((status, _): &OpenedFragment) -> bool {
    *status == FragmentStatus::Delayed
}

/// Returns `None` for stripes.
fn get_span((fragment, kind): (Fragment, PartKind)) -> Option<SlotFragment> {
    match kind {
        PartKind::Copy => Some((fragment, None)),
        PartKind::Slot(slot) => Some((fragment, Some(slot))),
        PartKind::Stripes(_) => None,
    }
}

/// Replaces those of `results` that are `Delayed`, unless their file is slow.
async fn read_delayed_parts(
    node: &StorageNode,
    parts: &[(Fragment, PartKind)],
    min_length: u32,
    results: &mut [OpenedFragment],
) -> Result<(), RpcError> {
    let delayed_indexes = Vec::from_iter((0..parts.len()).filter(|&i| is_delayed(&results[i])));
    let files = node.store.group_by_file(delayed_indexes.iter().map(|&index| parts[index].0.piece));
    let reads = files.into_iter().map(|positions| {
        let indexes = positions.into_iter().map(|position| delayed_indexes[position]).collect();
        read_file(node, parts, indexes, min_length)
    });
    let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_FILE_COUNT);
    // The timeout begins with the first answer, so each response answers some fragment.
    let mut has_answer = delayed_indexes.len() < parts.len();
    while let Some(result) = match has_answer {
        true => timeout(FILE_TIMEOUT, reads.next()).await.unwrap_or(None),
        false => reads.next().await,
    } {
        result?.into_iter().for_each(|(index, fragment)| results[index] = fragment);
        has_answer = true;
    }
    Ok(())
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
            (fragment, PartKind::Stripes(slot)) => {
                stripe_reads.extend([(index, read_stripes(node, fragment, slot))]);
            }
            part => spans.extend(get_span(part).map(|span| (index, span))),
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
