//! Moves the pieces that a complete change has overlooked from former members to current ones (I8).
//!
//! A node that runs without one of its disks lists none of that disk's pieces. A former member
//! therefore offers each piece to the members, and deletes it only when a write quorum has it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::StorageGroup;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::repair::{MAX_PIECES_PER_READ, OfferPieces};
use piecelog_proto::storage::{FragmentStatus, PartKind};
use piecelog_proto::{GroupId, NodeId, PieceId, RpcError, StorageGroupId};
use tokio::sync::Notify;

use super::backlog::RETRY_DELAY_PER_PIECE;
use super::node::{QUERY_TIMEOUT, StorageNode};
use super::piece_repair::Part;
use super::probe::probe_parts;
use super::reclamation::query_piece_states;
use super::repair::repair_pieces;

/// How a node of format version 1 or 2 refuses `OfferPieces`.
const UNKNOWN_METHOD_MESSAGE: &str = "the node does not serve method";
/// The longest time for which pieces that cannot be repaired delay the next offers.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The pieces that former members have offered, and that the node lacks.
#[derive(Default)]
pub struct Offers {
    pieces: Mutex<BTreeMap<OfferKey, BTreeSet<PieceId>>>,
    /// The nodes that have offered pieces of each group. Decoding needs the shards of several.
    sources: Mutex<BTreeMap<StorageGroupId, BTreeSet<NodeId>>>,
    piece_offered: Notify,
}

impl Offers {
    pub fn count_pieces(&self) -> usize {
        self.pieces.lock().values().map(BTreeSet::len).sum()
    }

    fn remove_pieces(&self, key: OfferKey, pieces: &[PieceId]) {
        if let Entry::Occupied(mut entry) = self.pieces.lock().entry(key) {
            pieces.iter().for_each(|piece| _ = entry.get_mut().remove(piece));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }
}

/// What the pieces of one repair batch have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OfferKey {
    origin: StorageGroupId,
    storage_group: StorageGroupId,
    log_group: GroupId,
}

/// Offers `pieces` to the members of `group`, and returns those that all members but one store.
/// Skips `failed_members`, and adds the members that do not answer to it.
pub async fn offer_pieces(
    node: &StorageNode,
    origin: StorageGroupId,
    group: &StorageGroup,
    pieces: Vec<PieceId>,
    failed_members: &mut BTreeSet<NodeId>,
) -> Vec<PieceId> {
    let (map, members) = (node.cluster_router.get_map(), &group.current.members);
    let is_reachable = |id: &NodeId| map.is_node_up(*id) && !failed_members.contains(id);
    let recipients = Vec::from_iter(members.iter().copied().filter(is_reachable));
    let request = OfferPieces { source: node.id, origin, pieces };
    let calls = recipients.iter().map(|&member| send_offer(node, group, member, &request));
    let mut holder_counts = vec![0; request.pieces.len()];
    for (result, member) in join_all(calls).await.into_iter().zip(recipients) {
        let stored_flags = match result {
            Ok(stored_flags) => stored_flags,
            Err(error) => {
                tracing::debug!(%origin, %member, %error, "a member did not answer an offer");
                failed_members.insert(member);
                continue;
            }
        };
        for (count, is_stored) in holder_counts.iter_mut().zip(stored_flags) {
            *count += usize::from(is_stored);
        }
    }
    let pieces = request.pieces.into_iter().zip(holder_counts);
    pieces.filter(|(_, count)| count + 1 >= members.len()).map(|(piece, _)| piece).collect()
}

/// Returns for each piece whether `member` stores its part. A member of an earlier release copies
/// no offered piece, so those that it lacks stay on the node until its upgrade.
async fn send_offer(
    node: &StorageNode,
    group: &StorageGroup,
    member: NodeId,
    request: &OfferPieces,
) -> Result<Vec<bool>, RpcError> {
    match node.call_node(member, request, QUERY_TIMEOUT).await {
        Err(RpcError::Refused(message)) if message.contains(UNKNOWN_METHOD_MESSAGE) => {}
        result => return Ok(result?.0),
    }
    let kind = match Part::find_expected(group, member) {
        Some(Part::Shard { slot, .. }) => PartKind::Slot(slot),
        _ => PartKind::Copy,
    };
    let statuses = probe_parts(&node.cluster_router, member, &request.pieces, kind).await?;
    Ok(statuses.iter().map(|status| matches!(status, FragmentStatus::Found { .. })).collect())
}

/// Returns for each piece whether the node is a member and stores its part. Queues the missing ones.
pub fn receive_offer(node: &StorageNode, request: OfferPieces) -> Vec<bool> {
    let (OfferPieces { source, origin, pieces }, map) = (request, node.cluster_router.get_map());
    let check_piece = |piece: PieceId| {
        let storage_group = map.locate_piece(origin, piece);
        let group = map.storage_groups.get(&storage_group);
        let Some(group) = group.filter(|group| group.current.members.contains(&node.id)) else {
            return false;
        };
        let is_stored = has_expected_part(node, group, piece);
        if !is_stored {
            let key = OfferKey { origin, storage_group, log_group: piece.group };
            node.offers.sources.lock().entry(storage_group).or_default().insert(source);
            node.offers.pieces.lock().entry(key).or_default().insert(piece);
            node.offers.piece_offered.notify_one();
        }
        is_stored
    };
    pieces.into_iter().map(check_piece).collect()
}

/// Makes one attempt for each offered piece. Its source repeats the offer until it has deleted it.
pub async fn repair_offered_pieces(node: Arc<StorageNode>) {
    loop {
        node.offers.piece_offered.notified().await;
        let (offers, mut failure_count) = (node.offers.pieces.lock().clone(), 0);
        for (key, pieces) in offers {
            let pieces = Vec::from_iter(pieces);
            for batch in pieces.chunks(MAX_PIECES_PER_READ) {
                let result = repair_live_pieces(&node, key, batch).await;
                node.offers.remove_pieces(key, if result.is_ok() { batch } else { &pieces });
                match result {
                    Ok(missing_count) => failure_count += missing_count,
                    Err(error) => {
                        tracing::debug!(group = %key.storage_group, %error, "repair failed");
                        break;
                    }
                }
            }
        }
        tokio::time::sleep(MAX_RETRY_DELAY.min(RETRY_DELAY_PER_PIECE * failure_count as u32)).await;
    }
}

/// Returns the number of live pieces that are still missing. The source keeps an unsettled piece,
/// and reclaims a dead one.
async fn repair_live_pieces(
    node: &StorageNode,
    key: OfferKey,
    pieces: &[PieceId],
) -> Result<usize, RpcError> {
    let states = query_piece_states(node, pieces, Vec::new()).await?;
    let live_pieces = pieces.iter().zip(states).filter(|(_, state)| *state == PieceState::Live);
    let live_pieces = Vec::from_iter(live_pieces.map(|(&piece, _)| piece));
    if !live_pieces.is_empty() {
        let sources = Vec::from_iter(node.offers.sources.lock()[&key.storage_group].clone());
        repair_pieces(node, key.origin, node.id, &sources, &live_pieces).await?;
    }
    let map = node.cluster_router.get_map();
    let group = map.storage_groups.get(&key.storage_group).ok_or(RpcError::StaleMap)?;
    Ok(live_pieces.iter().filter(|&&piece| !has_expected_part(node, group, piece)).count())
}

fn has_expected_part(node: &StorageNode, group: &StorageGroup, piece: PieceId) -> bool {
    let part = node.store.get_piece_info(piece).map(|info| info.shard.into());
    part == Part::find_expected(group, node.id)
}
