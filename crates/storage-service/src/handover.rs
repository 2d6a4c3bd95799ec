//! Deletes the parts that the node no longer needs, once their new holders have them (I8).
//!
//! A complete change lacks the parts on a disk that was declared lost, and that has returned since.
//! The node therefore offers each obsolete part to the members that must store it, which copy it if
//! they lack it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::StorageGroup;
use piecelog_proto::repair::{MAX_PIECES_PER_READ, OfferPieces};
use piecelog_proto::{Epoch, GroupId, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_storage::{PartId, Partition};
use tokio::sync::Notify;

use super::backlog::RETRY_DELAY_PER_PIECE;
use super::node::{QUERY_TIMEOUT, StorageNode};
use super::piece_repair::Part;
use super::reclamation::query_needed_pieces;
use super::repair::repair_pieces;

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

#[derive(Default)]
pub struct Handover {
    /// For each partition, the groups and epochs whose obsolete parts have all been dropped.
    dropped_groups: BTreeMap<Partition, BTreeMap<StorageGroupId, Epoch>>,
    /// The members that have not answered in the current round.
    failed_members: BTreeSet<NodeId>,
}

impl Handover {
    pub async fn drop_obsolete_parts(&mut self, node: &StorageNode) {
        self.failed_members.clear();
        for partition in node.store.list_partitions() {
            self.drop_partition(node, partition).await;
        }
    }

    /// A partition of a split group can be obsolete in only some successors. If those have not changed
    /// since their parts were dropped, the listing stops at the first page without such a part.
    async fn drop_partition(&mut self, node: &StorageNode, partition @ (origin, slot): Partition) {
        let (map, max_count) = (node.cluster_router.get_map(), node.options.page_piece_count);
        let obsolete_groups: BTreeMap<_, _> = (map.list_successors(origin).into_iter())
            .filter_map(|id| Some((id, map.storage_groups.get(&id)?)))
            .filter(|&(id, group)| {
                node.epoch_gate.drop_if_obsolete(id, group.current.epoch, slot, || ())
                    && list_recipients(group, slot).iter().all(|&member| map.is_node_up(member))
            })
            .map(|(id, group)| (id, group.current.epoch))
            .collect();
        let is_repetition =
            self.dropped_groups.remove(&partition).as_ref() == Some(&obsolete_groups);
        let (mut start_after, mut has_kept_parts) = (None, false);
        let mut has_more = !obsolete_groups.is_empty();
        while has_more {
            let pieces = node.store.list_partition(partition, start_after, max_count);
            start_after = pieces.get(max_count - 1).copied();
            let mut pieces_by_group = BTreeMap::<_, Vec<_>>::new();
            for piece in pieces {
                pieces_by_group.entry(map.locate_piece(origin, piece)).or_default().push(piece);
            }
            pieces_by_group.retain(|id, _| obsolete_groups.contains_key(id));
            has_more = start_after.is_some() && !(is_repetition && pieces_by_group.is_empty());
            for (id, pieces) in pieces_by_group {
                let (group, piece_count) = (&map.storage_groups[&id], pieces.len());
                let offer = OfferPieces { source: node.id, origin, slot, pieces };
                let pieces = self.offer_pieces(node, &list_recipients(group, slot), offer).await;
                has_kept_parts |= pieces.len() < piece_count;
                let parts = pieces.into_iter().map(|piece| PartId { piece, slot });
                let drop_parts = || node.store.delete_parts(parts);
                has_kept_parts |=
                    !node.epoch_gate.drop_if_obsolete(id, group.current.epoch, slot, drop_parts);
            }
            tokio::task::yield_now().await;
        }
        if !has_kept_parts && !obsolete_groups.is_empty() {
            self.dropped_groups.insert(partition, obsolete_groups);
        }
    }

    /// Returns the pieces of `offer` that all `recipients` store.
    async fn offer_pieces(
        &mut self,
        node: &StorageNode,
        recipients: &[NodeId],
        offer: OfferPieces,
    ) -> Vec<PieceId> {
        assert!(!recipients.is_empty(), "I8: no part may be deleted without a confirmation");
        if recipients.iter().any(|member| self.failed_members.contains(member)) {
            return Vec::new();
        }
        let router = &node.cluster_router;
        let calls = recipients.iter().map(|&id| router.call_member(id, &offer, QUERY_TIMEOUT));
        let mut holder_counts = vec![0; offer.pieces.len()];
        for (result, &member) in join_all(calls).await.into_iter().zip(recipients) {
            if let Err(error) = &result {
                tracing::debug!(origin = %offer.origin, %member, %error, "an offer has failed");
                self.failed_members.insert(member);
            }
            for (count, is_stored) in holder_counts.iter_mut().zip(result.unwrap_or_default()) {
                *count += usize::from(is_stored);
            }
        }
        let pieces = offer.pieces.into_iter().zip(holder_counts);
        pieces.filter(|(_, count)| *count == recipients.len()).map(|(piece, _)| piece).collect()
    }
}

/// Returns the members that must have their part of a piece before its part of `slot` is deleted
/// elsewhere: the members of that slot in a coded group, and otherwise all.
fn list_recipients(group: &StorageGroup, slot: Option<u8>) -> Vec<NodeId> {
    let members =
        Vec::from_iter(slot.into_iter().flat_map(|slot| group.current.list_slot_members(slot)));
    if members.is_empty() { group.current.members.clone() } else { members }
}

/// Returns for each piece whether the node is a recipient in its own map, and stores its part. Queues the missing ones.
pub fn receive_offer(node: &StorageNode, request: OfferPieces) -> Vec<bool> {
    let (OfferPieces { source, origin, slot, pieces }, map) =
        (request, node.cluster_router.get_map());
    let check_piece = |piece: PieceId| {
        let storage_group = map.locate_piece(origin, piece);
        let group = map.storage_groups.get(&storage_group);
        let Some(group) = group.filter(|group| list_recipients(group, slot).contains(&node.id))
        else {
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
                let result = repair_batch(&node, key, batch).await;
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

/// Returns the number of pieces that are still missing and not dead. The source reclaims a dead one.
async fn repair_batch(
    node: &StorageNode,
    key: OfferKey,
    pieces: &[PieceId],
) -> Result<usize, RpcError> {
    let needs = query_needed_pieces(node, pieces).await?;
    let needed_pieces = pieces.iter().zip(needs).filter(|&(_, is_needed)| is_needed);
    let needed_pieces = Vec::from_iter(needed_pieces.map(|(&piece, _)| piece));
    if !needed_pieces.is_empty() {
        let sources = Vec::from_iter(node.offers.sources.lock()[&key.storage_group].clone());
        repair_pieces(node, key.origin, node.id, &sources, &needed_pieces).await?;
    }
    let map = node.cluster_router.get_map();
    let group = map.storage_groups.get(&key.storage_group).ok_or(RpcError::StaleMap)?;
    Ok(needed_pieces.iter().filter(|&&piece| !has_expected_part(node, group, piece)).count())
}

fn has_expected_part(node: &StorageNode, group: &StorageGroup, piece: PieceId) -> bool {
    Part::find_expected(group, node.id)
        .is_some_and(|part| node.store.has_valid_part(PartId { piece, slot: part.get_slot() }))
}
