//! Decides when the disks of a node that has left all of its groups are no longer needed (I8).
//!
//! The node must have handed over its parts, and every live piece of its former storage groups must
//! have a valid part on the device of each member. The log groups say which pieces are live, so the
//! check also finds a piece that no member knows. It needs only a reader's token.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use piecelog_proto::cluster::{ClusterMap, StorageGroup};
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::reclamation::{
    GetPieceStates, ListLivePieces, LivePieceCursor, LivePieces, MAX_PIECES_PER_QUERY, PieceState,
};
use piecelog_proto::repair::{CopyStatus, MAX_PIECES_PER_READ, VerifyParts};
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{GroupId, NodeId, PieceId};
use piecelog_rpc::ClusterRouter;
use tokio::time::{Instant, sleep};

use crate::CALL_TIMEOUT;

const MAX_CONCURRENT_GROUP_COUNT: usize = 16;
/// A pack of small writes appears on many pages. Beyond this many pieces, it may be verified again.
const MAX_REMEMBERED_PIECE_COUNT: usize = 1 << 20;
/// Allows for a slow disk and for the member's throttle.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The delay before the missing and corrupt parts are verified again doubles between these limits.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DepartureProgress {
    /// The node still stores this many parts.
    HandingOver {
        part_count: u64,
    },
    Verifying {
        verified_piece_count: u64,
    },
    /// A member lacks a valid part of this piece, or does not answer.
    AwaitingRepair {
        piece: PieceId,
    },
}

/// Has no timeout, because the time grows with the data. `node` must be a holder of no group.
pub async fn wait_for_departure(
    router: &ClusterRouter,
    node: NodeId,
    on_progress: impl Fn(DepartureProgress) + Sync,
) {
    if router.get_map().nodes.get(&node).is_some_and(|info| !info.roles.storage) {
        return;
    }
    wait_for_handover(router, node, &on_progress).await;
    let select_pieces = |map: &_, pieces: &mut _| retain_affected_pieces(map, node, pieces);
    wait_for_redundancy(router, &select_pieces, &on_progress).await;
}

/// Removes the pieces that need no verification from a list.
pub type PieceFilter<'a> = dyn Fn(&ClusterMap, &mut Vec<PieceLocation>) + Sync + 'a;

/// Returns once each live piece that `select_pieces` keeps has had a valid part on every member.
pub async fn wait_for_redundancy(
    router: &ClusterRouter,
    select_pieces: &PieceFilter<'_>,
    on_progress: &(dyn Fn(DepartureProgress) + Sync),
) {
    let mut check = RedundancyCheck {
        router,
        select_pieces,
        on_progress,
        start_time: Instant::now(),
        verified_piece_count: 0,
    };
    for group in Vec::from_iter(router.get_map().list_log_groups()) {
        tokio::select! {
            biased;
            () = wait_for_group_loss(router, group) => {}
            () = check.verify_log_group(group) => {}
        }
    }
}

/// A node that is down hands nothing over, so the verification alone decides.
async fn wait_for_handover(
    router: &ClusterRouter,
    node: NodeId,
    on_progress: &impl Fn(DepartureProgress),
) {
    loop {
        match router.call_member(node, &GetStorageStatus {}, CALL_TIMEOUT).await {
            Ok(status) if status.piece_count == 0 => return,
            Ok(status) => {
                on_progress(DepartureProgress::HandingOver { part_count: status.piece_count })
            }
            Err(_) if router.get_map().is_node_up(node) => router.request_map_refresh(None),
            Err(_) => return,
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A log group whose voters are all lost never answers, and no read can reach its pieces.
async fn wait_for_group_loss(router: &ClusterRouter, group: GroupId) {
    while !router.get_map().is_group_lost(group) {
        sleep(FIRST_RETRY_DELAY).await;
    }
}

/// Returns one page of the live pieces of all files of `group`, as soon as that group answers.
pub async fn fetch_live_pieces(
    router: &ClusterRouter,
    group: GroupId,
    cursor: LivePieceCursor,
) -> LivePieces {
    loop {
        let (request, deadline) =
            (ListLivePieces { group, file: None, cursor }, Instant::now() + CALL_TIMEOUT);
        match router.call_group(group, &request, deadline).await {
            Ok(page) => return page,
            Err(_) => tokio::time::sleep_until(deadline).await,
        }
    }
}

struct RedundancyCheck<'a> {
    router: &'a ClusterRouter,
    select_pieces: &'a PieceFilter<'a>,
    on_progress: &'a (dyn Fn(DepartureProgress) + Sync),
    start_time: Instant,
    verified_piece_count: u64,
}

struct PendingPiece {
    location: PieceLocation,
    /// The members whose parts have been verified, each with its slot, or `None` for a copy.
    valid_parts: Vec<(NodeId, Option<u8>)>,
}

impl RedundancyCheck<'_> {
    async fn verify_log_group(&mut self, group: GroupId) {
        let (mut next_cursor, mut seen_pieces) = (Some(Default::default()), BTreeSet::new());
        while let Some(cursor) = next_cursor {
            let mut page = fetch_live_pieces(self.router, group, cursor).await;
            if seen_pieces.len() > MAX_REMEMBERED_PIECE_COUNT {
                seen_pieces.clear();
            }
            (self.select_pieces)(&self.router.get_map(), &mut page.pieces);
            page.pieces.retain(|piece| seen_pieces.insert(piece.id));
            for pieces in page.pieces.chunks(MAX_PIECES_PER_QUERY) {
                self.wait_until_redundant_or_dead(group, pieces).await;
                self.verified_piece_count += pieces.len() as u64;
                let verified_piece_count = self.verified_piece_count;
                (self.on_progress)(DepartureProgress::Verifying { verified_piece_count });
            }
            next_cursor = page.next_cursor;
        }
    }

    /// Reads each valid part once.
    async fn wait_until_redundant_or_dead(&self, group: GroupId, pieces: &[PieceLocation]) {
        let create_piece = |&location| PendingPiece { location, valid_parts: Vec::new() };
        let mut pieces = Vec::from_iter(pieces.iter().map(create_piece));
        let mut retry_delay = FIRST_RETRY_DELAY;
        loop {
            pieces = self.verify_pieces(pieces).await;
            if !pieces.is_empty() {
                let ids = pieces.iter().map(|piece| piece.location.id);
                let keys = ids.map(|id| (id.lease, id.sequence)).collect();
                let request = GetPieceStates { group, pieces: keys, min_cursors: Vec::new() };
                let call = self.router.call_group(group, &request, Instant::now() + CALL_TIMEOUT);
                let mut states = call.await.into_iter().flatten();
                pieces.retain(|_| states.next() != Some(PieceState::Dead));
            }
            let Some(piece) = pieces.first() else { return };
            (self.on_progress)(DepartureProgress::AwaitingRepair { piece: piece.location.id });
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            self.router.request_map_refresh(None);
        }
    }

    /// Returns those of `pieces` that lack a valid part on some member.
    async fn verify_pieces(&self, pieces: Vec<PendingPiece>) -> Vec<PendingPiece> {
        let (map, mut pieces_by_group) = (self.router.get_map(), BTreeMap::<_, Vec<_>>::new());
        for piece in pieces {
            let id = map.locate_piece(piece.location.storage_group, piece.location.id);
            pieces_by_group.entry(id).or_default().push(piece);
        }
        let verifications = (pieces_by_group.into_iter())
            .map(|(id, pieces)| self.verify_in_group(map.storage_groups.get(&id), pieces));
        let verifications = stream::iter(Vec::from_iter(verifications));
        verifications.buffer_unordered(MAX_CONCURRENT_GROUP_COUNT).concat().await
    }

    async fn verify_in_group(
        &self,
        group: Option<&StorageGroup>,
        mut pieces: Vec<PendingPiece>,
    ) -> Vec<PendingPiece> {
        let Some(group) = group else { return pieces };
        let parts = Vec::from_iter(group.current.list_parts());
        let calls = Vec::from_iter(parts.iter().map(|&part| self.list_valid_parts(part, &pieces)));
        for (indexes, &part) in join_all(calls).await.into_iter().zip(&parts) {
            indexes.into_iter().for_each(|index| pieces[index].valid_parts.push(part));
        }
        pieces.retain(|piece| !parts.iter().all(|part| piece.valid_parts.contains(part)));
        pieces
    }

    /// Has `member` verify its part of those `pieces` that lack it, until a request fails. Returns the
    /// indexes of the pieces whose part is valid.
    async fn list_valid_parts(
        &self,
        part @ (member, slot): (NodeId, Option<u8>),
        pieces: &[PendingPiece],
    ) -> Vec<usize> {
        let indexes = (0..pieces.len()).filter(|&index| !pieces[index].valid_parts.contains(&part));
        let (indexes, mut valid_indexes) = (Vec::from_iter(indexes), Vec::new());
        let mut remaining = &indexes[..];
        while !remaining.is_empty() && self.router.get_map().is_node_up(member) {
            let batch = remaining.iter().take(MAX_PIECES_PER_READ);
            let request = VerifyParts {
                pieces: batch.map(|&index| pieces[index].location.id).collect(),
                max_metadata_age_ms: self
                    .start_time
                    .elapsed()
                    .as_millis()
                    .try_into()
                    .unwrap_or(u32::MAX),
                is_throttled: true,
            };
            let call = self.router.call_member(member, &request, VERIFICATION_TIMEOUT);
            let Ok(statuses) = call.await else { break };
            for (&index, (status, _)) in remaining.iter().zip(&statuses) {
                let is_valid = match status {
                    CopyStatus::Valid { .. } => slot.is_none(),
                    CopyStatus::ValidShard(shard) => slot == Some(shard.slot),
                    CopyStatus::Missing | CopyStatus::Corrupt | CopyStatus::Incomplete => false,
                };
                valid_indexes.extend(is_valid.then_some(index));
            }
            remaining = &remaining[statuses.len().min(remaining.len())..];
        }
        valid_indexes
    }
}

/// Keeps the pieces of the groups that `node` has left. It keeps all if no group names the node, as
/// after a drain in format 3.
fn retain_affected_pieces(map: &ClusterMap, node: NodeId, pieces: &mut Vec<PieceLocation>) {
    let is_affected = |group: &StorageGroup| group.former_members.contains(&node);
    if map.storage_groups.values().any(is_affected) {
        pieces.retain(|piece| {
            let id = map.locate_piece(piece.storage_group, piece.id);
            map.storage_groups.get(&id).is_none_or(is_affected)
        });
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::RedundancyScheme;
    use piecelog_proto::{Epoch, StorageGroupId};

    use super::*;

    #[test]
    fn only_the_groups_that_a_node_has_left_are_verified() {
        let (mut map, ids) = (ClusterMap::default(), [0, 1].map(StorageGroupId));
        for (id, former_member) in ids.into_iter().zip([4, 5].map(NodeId)) {
            let members = [1, 2, 3].map(NodeId).into();
            let group = StorageGroup::new(RedundancyScheme::REPLICATED, Epoch(1), members);
            let former_members = [former_member].into();
            map.storage_groups.insert(id, StorageGroup { former_members, ..group });
        }
        let all_pieces =
            ids.map(|storage_group| PieceLocation { id: PieceId::default(), storage_group });
        for (node, expected) in [(4, &all_pieces[..1]), (5, &all_pieces[1..]), (6, &all_pieces)] {
            let mut pieces = all_pieces.to_vec();
            retain_affected_pieces(&map, NodeId(node), &mut pieces);
            assert_eq!(pieces, expected);
        }
    }
}
