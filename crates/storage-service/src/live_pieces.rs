//! Checks that the holders of the storage groups can supply every live piece (I8).
//!
//! A complete change does not prove that, because a node lists no piece of an absent disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use piecelog_proto::cluster::{ClusterMap, REPLICA_COUNT};
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::reclamation::{
    GetPieceStates, ListLivePieces, LivePieceCursor, LivePieces, MAX_PIECES_PER_QUERY, PieceState,
};
use piecelog_proto::repair::{CopyStatus, MAX_PIECES_PER_READ, VerifyPieces};
use piecelog_proto::shard::Shard;
use piecelog_proto::storage::{FragmentStatus, GetStorageStatus, PartKind};
use piecelog_proto::{GroupId, NodeId, PieceId, StorageGroupId};
use piecelog_rpc::ClusterRouter;
use piecelog_service::NodeContext;
use tokio::time::Instant;

use super::node::{QUERY_TIMEOUT, call_node};
use super::probe::probe_parts;

const MAX_CONCURRENT_GROUP_COUNT: usize = 16;
/// Allows for a slow disk, because the holder reads the data.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Returns one page of the live pieces of all files of `group`, as soon as that group answers.
pub async fn fetch_live_pieces(
    router: &ClusterRouter,
    group: GroupId,
    cursor: LivePieceCursor,
) -> LivePieces {
    loop {
        let (request, deadline) =
            (ListLivePieces { group, file: None, cursor }, Instant::now() + QUERY_TIMEOUT);
        match router.call_group(group, &request, deadline).await {
            Ok(page) => return page,
            Err(_) => tokio::time::sleep_until(deadline).await,
        }
    }
}

/// Returns once each piece that is live at the call has been found on its holders, or has died.
/// It reads data only on holders that report corrupt pieces, and thus misses undetected corruption.
pub async fn wait_for_readable_pieces(context: NodeContext) {
    let router = &context.cluster_router;
    for group in Vec::from_iter(router.get_map().list_log_groups()) {
        let mut next_cursor = Some(Default::default());
        while let Some(cursor) = next_cursor {
            let page = tokio::select! {
                biased;
                () = wait_for_group_loss(router, group) => break,
                page = fetch_live_pieces(router, group, cursor) => page,
            };
            for pieces in page.pieces.chunks(MAX_PIECES_PER_QUERY) {
                wait_until_readable_or_dead(&context, group, pieces.to_vec()).await;
            }
            next_cursor = page.next_cursor;
        }
    }
}

/// A log group whose voters are all lost never answers, and no read can reach its pieces.
async fn wait_for_group_loss(router: &ClusterRouter, group: GroupId) {
    while !router.get_map().is_group_lost(group) {
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn wait_until_readable_or_dead(
    context: &NodeContext,
    group: GroupId,
    mut pieces: Vec<PieceLocation>,
) {
    let mut next_warning_time = Instant::now() + WARNING_INTERVAL;
    loop {
        pieces = list_unreadable_pieces(&context.cluster_router, pieces).await;
        if !pieces.is_empty() {
            let keys = pieces.iter().map(|piece| (piece.id.lease, piece.id.sequence)).collect();
            let request = GetPieceStates { group, pieces: keys, min_cursors: Vec::new() };
            let mut states = context.call_group(group, &request).await.into_iter().flatten();
            pieces.retain(|_| states.next() != Some(PieceState::Dead));
        }
        if pieces.is_empty() || context.cluster_router.get_map().is_group_lost(group) {
            return;
        }
        if Instant::now() >= next_warning_time {
            let piece = pieces[0].id;
            tracing::warn!(%piece, "a removal waits for an unreadable piece: run `piecelog fsck`");
            next_warning_time = Instant::now() + WARNING_INTERVAL;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn list_unreadable_pieces(
    router: &ClusterRouter,
    pieces: Vec<PieceLocation>,
) -> Vec<PieceLocation> {
    let (map, mut groups) = (router.get_map(), BTreeMap::<_, Vec<_>>::new());
    for piece in pieces {
        groups.entry(map.locate_piece(piece.storage_group, piece.id)).or_default().push(piece);
    }
    let holders = groups.keys().filter_map(|id| map.storage_groups.get(id));
    let holders = holders.flat_map(|group| group.list_holders()).filter(|&id| map.is_node_up(id));
    let corrupt_counts = fetch_corrupt_piece_counts(router, holders.collect()).await;
    let probes = (groups.into_iter())
        .map(|(id, pieces)| probe_holders(router, &map, &corrupt_counts, id, pieces));
    stream::iter(Vec::from_iter(probes)).buffer_unordered(MAX_CONCURRENT_GROUP_COUNT).concat().await
}

/// Omits the `holders` that do not answer. A holder that evacuates a failed disk counts its pieces.
async fn fetch_corrupt_piece_counts(
    router: &ClusterRouter,
    holders: BTreeSet<NodeId>,
) -> BTreeMap<NodeId, u64> {
    let calls = holders.into_iter().map(async |holder| {
        let (status, _) = call_node(router, holder, &GetStorageStatus, QUERY_TIMEOUT).await.ok()?;
        Some((holder, status.corrupt_piece_count))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Returns those of `pieces` of which the holders that answer have no copy and too few shards.
/// A probe also finds corrupt parts, so a holder that has any must verify those that are needed.
async fn probe_holders(
    router: &ClusterRouter,
    map: &ClusterMap,
    corrupt_counts: &BTreeMap<NodeId, u64>,
    storage_group: StorageGroupId,
    pieces: Vec<PieceLocation>,
) -> Vec<PieceLocation> {
    let Some(group) = map.storage_groups.get(&storage_group) else { return pieces };
    // During a conversion, shards come first, because a node decodes a piece to answer for its copy.
    let has_shards = group.list_memberships().any(|epoch| epoch.members.len() > REPLICA_COUNT);
    let kinds = [(PartKind::Stripes, has_shards), (PartKind::Copy, !group.scheme.is_coded())];
    let mut piece_slots = Vec::from_iter(pieces.into_iter().map(|piece| (piece, BTreeSet::new())));
    let (intact_holders, damaged_holders): (Vec<_>, Vec<_>) = (group.list_holders().into_iter())
        .filter(|holder| corrupt_counts.contains_key(holder))
        .partition(|holder| corrupt_counts[holder] == 0);
    for (kind, _) in kinds.into_iter().filter(|&(_, is_expected)| is_expected) {
        for &holder in &intact_holders {
            let ids = Vec::from_iter(piece_slots.iter().map(|(piece, _)| piece.id));
            let mut statuses = probe_parts(router, holder, &ids, kind).await.into_iter().flatten();
            piece_slots.retain_mut(|(_, slots)| match statuses.next() {
                Some(FragmentStatus::Found { .. }) => false,
                Some(FragmentStatus::Stripes(header)) => !insert_shard(slots, header.shard),
                _ => true,
            });
        }
    }
    for holder in damaged_holders {
        let ids = Vec::from_iter(piece_slots.iter().map(|(piece, _)| piece.id));
        let mut statuses = fetch_verified_statuses(router, holder, &ids).await.into_iter();
        piece_slots.retain_mut(|(_, slots)| match statuses.next() {
            Some(CopyStatus::Valid { .. }) => false,
            Some(CopyStatus::ValidShard(shard)) => !insert_shard(slots, shard),
            _ => true,
        });
    }
    piece_slots.into_iter().map(|(piece, _)| piece).collect()
}

/// Adds the slot of `shard` to `slots`, and returns whether those suffice to decode the piece.
fn insert_shard(slots: &mut BTreeSet<u8>, shard: Shard) -> bool {
    slots.insert(shard.slot);
    slots.len() >= shard.data_count.into()
}

/// Returns the statuses of a prefix of `pieces`, which ends at the first request that fails.
async fn fetch_verified_statuses(
    router: &ClusterRouter,
    holder: NodeId,
    pieces: &[PieceId],
) -> Vec<CopyStatus> {
    let mut statuses = Vec::new();
    while statuses.len() < pieces.len() {
        let batch = pieces[statuses.len()..].iter().take(MAX_PIECES_PER_READ);
        let request = VerifyPieces { pieces: batch.copied().collect() };
        match call_node(router, holder, &request, VERIFICATION_TIMEOUT).await {
            Ok((response, _)) => statuses.extend(response),
            Err(_) => break,
        }
    }
    statuses
}
