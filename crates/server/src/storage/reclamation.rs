//! Deletes a piece when, and only when, its log group says that it is dead (I6).
//!
//! The node asks about each new piece until it is settled. From then on, the death queue of its
//! storage group reports its death. The node asks about all of its pieces after a start, after a
//! gap in a death queue, and rarely as a backstop.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::reclamation::{
    GetPieceStates, ListDeadPieces, MAX_PIECES_PER_QUERY, PieceState,
};
use piecelog_proto::{GroupId, LeaseId, PieceId, RpcError, Sequence, StorageGroupId};
use tokio::time::Instant;

use super::node::{QUERY_TIMEOUT, StorageNode};

/// A piece that was reported unsettled is asked about once in this many rounds.
const UNSETTLED_ROUND_COUNT: u64 = 4;
/// Uploads and commits run between the steps, instead of waiting for the thread or the index lock.
const DELETES_PER_STEP: usize = 64;

/// Runs one reclaimer for each log group.
pub async fn reclaim_pieces(node: Arc<StorageNode>) {
    let mut maps = node.cluster_router.subscribe_map();
    let mut tasks = BTreeMap::new();
    maps.mark_changed();
    while maps.changed().await.is_ok() {
        for log_group in node.cluster_router.get_map().list_log_groups() {
            let start_task =
                || node.environment.spawn(Reclaimer::new(&node, log_group).run_rounds());
            tasks.entry(log_group).or_insert_with(start_task);
        }
    }
}

/// Returns the state of each of `pieces`, which are not empty and belong to one log group.
pub async fn query_piece_states(
    node: &StorageNode,
    pieces: &[PieceId],
    min_cursors: Vec<(StorageGroupId, u64)>,
) -> Result<Vec<PieceState>, RpcError> {
    let group = pieces[0].group;
    let pieces = pieces.iter().map(|piece| (piece.lease, piece.sequence)).collect();
    let request = GetPieceStates { group, pieces, min_cursors };
    Ok(node.call_node(node.choose_log_replica(group)?, &request, QUERY_TIMEOUT).await?.0)
}

struct Reclaimer {
    node: Arc<StorageNode>,
    log_group: GroupId,
    death_cursors: BTreeMap<StorageGroupId, u64>,
    /// The full comparisons in progress, each with the last piece that it has listed.
    scans: BTreeMap<StorageGroupId, PieceId>,
    /// The pieces to ask about in the next round.
    due_pieces: Vec<PieceId>,
    unsettled_pieces: Vec<PieceId>,
}

impl Reclaimer {
    fn new(node: &Arc<StorageNode>, log_group: GroupId) -> Self {
        Self {
            node: node.clone(),
            log_group,
            death_cursors: BTreeMap::new(),
            scans: BTreeMap::new(),
            due_pieces: Vec::new(),
            unsettled_pieces: Vec::new(),
        }
    }

    async fn run_rounds(mut self) {
        let node = self.node.clone();
        let mut next_scan_time = Instant::now();
        for round in 0.. {
            if Instant::now() >= next_scan_time {
                node.store.list_storage_groups().into_iter().for_each(|id| self.begin_scan(id));
                next_scan_time +=
                    node.environment.add_jitter(node.options.full_comparison_interval);
            }
            if round % UNSETTLED_ROUND_COUNT == 0 {
                self.due_pieces.extend(std::mem::take(&mut self.unsettled_pieces));
            }
            if let Err(error) = self.run_round().await {
                tracing::debug!(log_group = %self.log_group, %error, "reclamation failed");
            }
            // New pieces wait for one interval, within which their writers settle most of them.
            let new_pieces = node.arrivals.lock().take_unchecked(self.log_group);
            self.due_pieces.extend(new_pieces);
            node.sleep_with_jitter(node.options.reclamation_interval).await;
        }
    }

    async fn run_round(&mut self) -> Result<(), RpcError> {
        while self.read_death_queues().await? {}
        self.check_due_pieces().await?;
        while self.list_scan_page() {
            self.check_due_pieces().await?;
        }
        Ok(())
    }

    /// Deletes one page from the queue of each storage group. Returns whether a page was full.
    async fn read_death_queues(&mut self) -> Result<bool, RpcError> {
        let cursors: Vec<_> = (self.node.store.list_storage_groups().into_iter())
            .map(|id| (id, self.death_cursors.get(&id).copied().unwrap_or(0)))
            .collect();
        if cursors.is_empty() {
            return Ok(false);
        }
        let replica = self.node.choose_log_replica(self.log_group)?;
        let request = ListDeadPieces { group: self.log_group, cursors };
        let (pages, _) = self.node.call_node(replica, &request, QUERY_TIMEOUT).await?;
        let has_more = pages.iter().any(|page| page.pieces.len() >= MAX_PIECES_PER_QUERY);
        for ((storage_group, _), page) in request.cursors.into_iter().zip(pages) {
            let create_id = |(lease, sequence)| PieceId { group: request.group, lease, sequence };
            self.delete_pieces(page.pieces.into_iter().map(create_id).collect()).await;
            self.death_cursors.insert(storage_group, page.next_cursor);
            if page.has_gap {
                self.begin_scan(storage_group);
            }
        }
        Ok(has_more)
    }

    async fn check_due_pieces(&mut self) -> Result<(), RpcError> {
        self.due_pieces.sort_unstable();
        self.due_pieces.dedup();
        while let Some(pieces) = self.due_pieces.rchunks(self.node.options.page_piece_count).next()
        {
            let cursors = self.death_cursors.iter().map(|(&id, &cursor)| (id, cursor)).collect();
            let states = query_piece_states(&self.node, pieces, cursors).await?;
            let select_pieces = |expected: PieceState| {
                let entries = pieces.iter().zip(&states);
                entries.filter_map(move |(&piece, &state)| (state == expected).then_some(piece))
            };
            self.delete_pieces(select_pieces(PieceState::Dead).collect()).await;
            self.unsettled_pieces.extend(select_pieces(PieceState::Unsettled));
            self.due_pieces.truncate(self.due_pieces.len() - pieces.len());
        }
        self.due_pieces.shrink_to_fit();
        Ok(())
    }

    async fn delete_pieces(&self, pieces: Vec<PieceId>) {
        for pieces in pieces.chunks(DELETES_PER_STEP) {
            self.node.store.delete_pieces(pieces.iter().copied());
            tokio::task::yield_now().await;
        }
    }

    fn begin_scan(&mut self, storage_group: StorageGroupId) {
        let (lease, sequence) = (LeaseId(u64::MAX), Sequence(u64::MAX));
        let preceding_id = PieceId { group: GroupId(self.log_group.0 - 1), lease, sequence };
        self.scans.insert(storage_group, preceding_id);
    }

    /// Makes the next page of a full comparison due. Returns false if none is in progress.
    fn list_scan_page(&mut self) -> bool {
        let Some((storage_group, last_piece)) = self.scans.pop_first() else { return false };
        let (pieces, last_piece) = self.node.list_page(storage_group, Some(last_piece));
        let is_in_log_group = |piece: &PieceId| piece.group == self.log_group;
        self.scans.extend(last_piece.filter(is_in_log_group).map(|piece| (storage_group, piece)));
        self.due_pieces.extend(pieces.into_iter().filter(is_in_log_group));
        true
    }
}
