//! Decides whether repair may store a shard, which replaces the node's shard of another slot (I8).
//!
//! A member has such a *misplaced* shard if a change has completed without its piece. It may even
//! be on an absent disk, and then one of the two is discarded when that disk returns. A node
//! therefore stores no shard of a piece that cannot be decoded, and replaces a shard only if the
//! piece stays decodable.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_proto::cluster::StorageGroup;
use piecelog_proto::storage::{FragmentStatus, PartKind};
use piecelog_proto::{NodeId, PieceId};

use super::node::StorageNode;
use super::probe::probe_parts;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Store,
    /// A holder has not answered, or another member must store its shard first.
    Defer,
    /// The holders have too few shards to decode the piece, even if each silent one has another.
    Skip,
}

/// The slot of the shard that each holder stores of one piece. A holder without an entry is unknown.
type StoredSlots = BTreeMap<NodeId, Option<u8>>;

pub fn get_stored_slot(node: &StorageNode, piece: PieceId) -> Option<u8> {
    Some(node.store.get_piece_info(piece)?.shard?.slot)
}

/// Returns a decision for each of `pieces`. `peers` are the other holders that are not lost, and
/// those for which `is_reachable` is false are not asked.
pub async fn decide_puts(
    node: &StorageNode,
    group: &StorageGroup,
    peers: &[NodeId],
    is_reachable: impl Fn(NodeId) -> bool,
    pieces: &[PieceId],
) -> Vec<Decision> {
    let create_slots = |&piece| StoredSlots::from([(node.id, get_stored_slot(node, piece))]);
    let mut stored_slots = Vec::from_iter(pieces.iter().map(create_slots));
    let probe_peer = async |peer| {
        (peer, probe_parts(&node.cluster_router, peer, pieces, PartKind::Stripes).await)
    };
    let mut probes = FuturesUnordered::new();
    for &peer in peers.iter().filter(|&&peer| is_reachable(peer)) {
        probes.push(probe_peer(peer));
    }
    while !stored_slots.iter().all(|slots| is_put_safe(group, node.id, slots))
        && let Some((peer, result)) = probes.next().await
    {
        for (slots, status) in stored_slots.iter_mut().zip(result.unwrap_or_default()) {
            match status {
                FragmentStatus::Stripes(header) => slots.insert(peer, Some(header.shard.slot)),
                FragmentStatus::NotFound => slots.insert(peer, None),
                _ => None,
            };
        }
    }
    stored_slots.iter().map(|slots| decide_put(group, node.id, peers, slots)).collect()
}

fn decide_put(
    group: &StorageGroup,
    own_id: NodeId,
    peers: &[NodeId],
    slots: &StoredSlots,
) -> Decision {
    let silent_count = peers.iter().filter(|peer| !slots.contains_key(peer)).count();
    let shard_count = BTreeSet::from_iter(slots.values().flatten()).len();
    if is_put_safe(group, own_id, slots) {
        Decision::Store
    } else if shard_count + silent_count < group.scheme.data_count.into() {
        Decision::Skip
    } else {
        Decision::Defer
    }
}

fn is_decodable(group: &StorageGroup, slots: impl Iterator<Item = u8>) -> bool {
    BTreeSet::from_iter(slots).len() >= group.scheme.data_count.into()
}

/// Members replace their shards concurrently. Each therefore relies on the misplaced shards only of
/// members with higher slots, which do not rely on its own.
fn is_put_safe(group: &StorageGroup, own_id: NodeId, slots: &StoredSlots) -> bool {
    let find_slot = |node| (0..).zip(&group.current.members).find(|(_, id)| **id == node);
    let Some((target_slot, _)) = find_slot(own_id) else { return false };
    let remaining_slots = slots.iter().filter_map(|(&holder, &stored_slot)| {
        let is_reliable = |(slot, _)| stored_slot == Some(slot) || slot > target_slot;
        stored_slot.filter(|_| find_slot(holder).is_none_or(is_reliable))
    });
    is_decodable(group, slots.values().flatten().copied())
        && (slots[&own_id].is_none_or(|old| remaining_slots.clone().any(|slot| slot == old))
            || is_decodable(group, remaining_slots.chain([target_slot])))
}

#[cfg(test)]
mod tests {
    use piecelog_proto::Epoch;
    use piecelog_proto::cluster::RedundancyScheme;

    use super::*;

    #[test]
    fn a_silent_holder_defers_only_a_piece_that_it_could_make_decodable() {
        let members = Vec::from_iter((0..6).map(NodeId));
        let group = StorageGroup::new(RedundancyScheme::CODED, Epoch(1), members.clone());
        for (shard_count, expected) in
            [(2, Decision::Skip), (3, Decision::Defer), (4, Decision::Store)]
        {
            let get_entry =
                |slot: u8| (NodeId(slot.into()), (1..=shard_count).contains(&slot).then_some(slot));
            let slots = StoredSlots::from_iter((0..5).map(get_entry));
            assert_eq!(decide_put(&group, NodeId(0), &members[1..], &slots), expected);
        }
    }

    /// Covers every assignment of shards to the members, and every set of simultaneous puts.
    #[test]
    fn concurrent_puts_make_progress_and_keep_a_piece_decodable() {
        let members = Vec::from_iter((0..5).map(NodeId));
        let scheme = RedundancyScheme { data_count: 3, parity_count: 2 };
        let group = StorageGroup::new(scheme, Epoch(1), members.clone());
        let can_decode =
            |slots: &StoredSlots| is_decodable(&group, slots.values().flatten().copied());
        for number in 0..6_u64.pow(5) {
            let get_slot =
                |node: NodeId| ((number / 6_u64.pow(node.0 as u32) % 6) as u8).checked_sub(1);
            let slots = StoredSlots::from_iter(members.iter().map(|&node| (node, get_slot(node))));
            let mut writers = members.clone();
            writers.retain(|node| slots[node] != Some(node.0 as u8));
            let needs_repair = can_decode(&slots) && !writers.is_empty();
            writers.retain(|&node| is_put_safe(&group, node, &slots));
            assert_eq!(!writers.is_empty(), needs_repair, "{slots:?}");
            for mask in 1..1 << writers.len() {
                let mut new_slots = slots.clone();
                for (index, &node) in writers.iter().enumerate() {
                    if mask >> index & 1 == 1 {
                        new_slots.insert(node, Some(node.0 as u8));
                    }
                }
                assert!(can_decode(&new_slots), "{slots:?} became {new_slots:?}");
            }
        }
    }
}
