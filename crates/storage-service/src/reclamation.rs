//! Deletes a piece when, and only when, its log group says that it is dead (I6), or is [abandoned](abandoned_groups).
//!
//! The node asks about each new piece until it is settled. From then on, the death queue of its
//! storage group reports its death, and is read when the group's leader signals deaths. The node asks about all of its pieces after a start, when a
//! disk has joined the store, after a gap in a death queue, and rarely as a backstop.

mod abandoned_groups;
mod chunks;
mod deletion_gate;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use piecelog_proto::comparison::PieceRange;
use piecelog_proto::log_activity::LogEvent;
use piecelog_proto::reclamation::{
    DeadPieces, GetPieceStates, ListDeadPieces, MAX_PIECES_PER_QUERY, PieceState,
};
use piecelog_proto::{GroupId, LeaseId, PieceId, RpcError, Sequence, StorageGroupId, require};
use piecelog_service::log_activity::EventReceiver;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep_until};

use self::deletion_gate::{DeletionGate, keeps_dead_pieces};
use super::node::{QUERY_TIMEOUT, StorageNode};

/// A piece that was reported unsettled is asked about again after this many `reclamation_interval`s.
const UNSETTLED_INTERVAL_COUNT: u32 = 4;
/// Rounds become more frequent until each has about this many new and dead pieces. A round with tens
/// of thousands delays the uploads and commits of its node and of a log replica.
const PIECES_PER_ROUND: usize = 1024;
const MAX_ROUNDS_PER_INTERVAL: u32 = 64;
const SCAN_INTERVAL_PER_PIECE: Duration = Duration::from_millis(1);
/// Uploads and commits run between the steps, instead of waiting for the thread or the index lock.
const DELETES_PER_STEP: usize = 64;

pub async fn reclaim_pieces(node: Arc<StorageNode>) {
    join(run_reclaimers(node.clone()), abandoned_groups::reclaim_abandoned_groups(&node)).await;
}

/// Runs one reclaimer for each log group.
async fn run_reclaimers(node: Arc<StorageNode>) {
    let mut maps = node.cluster_router.subscribe_map();
    let (mut tasks, pacer) = (BTreeMap::new(), RoundPacer::new(node.options.reclamation_interval));
    maps.mark_changed();
    while maps.changed().await.is_ok() {
        for log_group in node.cluster_router.get_map().list_log_groups() {
            tasks.entry(log_group).or_insert_with(|| {
                let deletion = Reclaimer::new(&node, log_group).run_rounds(pacer.clone());
                let release = chunks::release_dead_chunks(node.clone(), log_group, pacer.clone());
                node.environment.spawn(join(deletion, release))
            });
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
    let replica = node.choose_log_replica(group)?;
    let states = node.cluster_router.call_member(replica, &request, QUERY_TIMEOUT).await?;
    let (state_count, piece_count) = (states.len(), request.pieces.len());
    require!(
        state_count == piece_count,
        "{replica} sent {state_count} states for {piece_count} pieces"
    );
    Ok(states)
}

/// Returns for each of `pieces` whether a repair must store it. They are as for [`query_piece_states`].
pub async fn query_needed_pieces(
    node: &StorageNode,
    pieces: &[PieceId],
) -> Result<Vec<bool>, RpcError> {
    if keeps_dead_pieces(node, pieces[0].group) {
        return Ok(vec![true; pieces.len()]);
    }
    let states = query_piece_states(node, pieces, Vec::new()).await?;
    Ok(states.into_iter().map(|state| state != PieceState::Dead).collect())
}

/// Limits the small rounds of all log groups together, so that the requests of a node do not grow
/// with the number of groups.
struct RoundPacer(AsyncMutex<Interval>);

impl RoundPacer {
    fn new(reclamation_interval: Duration) -> Arc<Self> {
        let mut ticks = tokio::time::interval(reclamation_interval / MAX_ROUNDS_PER_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Arc::new(Self(ticks.into()))
    }

    async fn wait_for_turn(&self) {
        self.0.lock().await.tick().await;
    }
}

/// Returns the time until the next backstop scan, whose mean cost does not grow with the store.
fn choose_scan_interval(node: &StorageNode) -> Duration {
    let duration =
        SCAN_INTERVAL_PER_PIECE.mul_f64(node.store.estimate_statistics().piece_count as f64);
    node.environment.add_jitter(duration.max(node.options.full_comparison_interval))
}

/// Returns the pause before the next round, given that the last one brought `piece_count` pieces.
fn adapt_interval(interval: Duration, piece_count: usize, max_interval: Duration) -> Duration {
    let factor = PIECES_PER_ROUND as f64 / piece_count.max(PIECES_PER_ROUND * 4 / 5) as f64;
    interval.mul_f64(factor).clamp(max_interval / MAX_ROUNDS_PER_INTERVAL, max_interval)
}

/// Returns false, and deletes nothing, if the report of the deaths must be repeated.
async fn delete_pieces(node: &StorageNode, gate: &mut DeletionGate, pieces: Vec<PieceId>) -> bool {
    let group = gate.group;
    assert!(
        pieces.iter().all(|piece| piece.group == group),
        "I6: log group {group} has reported the death of another group's piece"
    );
    if !pieces.is_empty() && !gate.confirm_deaths(node).await {
        return false;
    }
    for pieces in pieces.chunks(DELETES_PER_STEP) {
        node.store.delete_pieces(pieces.iter().copied());
        tokio::task::yield_now().await;
    }
    true
}

struct Reclaimer {
    node: Arc<StorageNode>,
    log_group: GroupId,
    gate: DeletionGate,
    death_events: EventReceiver,
    death_cursors: BTreeMap<StorageGroupId, u64>,
    /// Whether the death queues may have entries for which no further event will come.
    may_have_deaths: bool,
    /// The full comparisons in progress, each with the last piece that it has listed.
    scans: BTreeMap<StorageGroupId, PieceId>,
    /// The pieces to ask about in the next round.
    due_pieces: Vec<PieceId>,
    /// New and unsettled pieces, by the time at which they become due.
    scheduled_pieces: BTreeMap<Instant, Vec<PieceId>>,
    /// The pieces that the death queues have reported in this round.
    death_count: usize,
}

impl Reclaimer {
    fn new(node: &Arc<StorageNode>, log_group: GroupId) -> Self {
        Self {
            node: node.clone(),
            log_group,
            gate: DeletionGate::new(log_group),
            death_events: node.log_activity.subscribe_event(log_group, LogEvent::DeadPieces),
            death_cursors: BTreeMap::new(),
            may_have_deaths: false,
            scans: BTreeMap::new(),
            due_pieces: Vec::new(),
            scheduled_pieces: BTreeMap::new(),
            death_count: 0,
        }
    }

    async fn run_rounds(mut self, pacer: Arc<RoundPacer>) {
        let node = self.node.clone();
        let (max_interval, mut next_scan_time) =
            (node.options.reclamation_interval, Instant::now());
        let (mut interval, mut disk_openings) =
            (max_interval, node.store.subscribe_disk_openings());
        let first_piece = node.stored_piece_log.lock().subscribe_unchecked(self.log_group);
        loop {
            let due_time = self.scheduled_pieces.keys().next().copied().unwrap_or(next_scan_time);
            tokio::select! {
                biased;
                _ = disk_openings.changed() => next_scan_time = Instant::now(),
                _ = self.death_events.changed() => self.may_have_deaths = true,
                () = std::future::ready(()), if self.may_have_deaths => {}
                () = sleep_until(due_time.min(next_scan_time)) => {}
                () = first_piece.notified() => {}
            }
            if Instant::now() >= next_scan_time {
                node.store.list_storage_groups().into_iter().for_each(|id| self.begin_scan(id));
                next_scan_time = Instant::now() + choose_scan_interval(&node);
            }
            for (_, pieces) in self.scheduled_pieces.extract_if(..=Instant::now(), |_, _| true) {
                self.due_pieces.extend(pieces);
            }
            if self.may_have_deaths || !self.due_pieces.is_empty() || !self.scans.is_empty() {
                if interval == max_interval {
                    pacer.wait_for_turn().await;
                }
                if let Err(error) = self.run_round().await {
                    tracing::debug!(log_group = %self.log_group, %error, "reclamation failed");
                    self.may_have_deaths = true;
                }
            }
            let new_pieces = node.stored_piece_log.lock().take_unchecked(self.log_group);
            let piece_count = new_pieces.len() + std::mem::take(&mut self.death_count);
            // Writers settle most new pieces within `max_interval`.
            self.schedule_pieces(new_pieces, max_interval);
            interval = adapt_interval(interval, piece_count, max_interval);
            // Events are not more frequent than `max_interval`.
            self.may_have_deaths |= interval < max_interval;
            node.sleep_with_jitter(interval).await;
        }
    }

    fn schedule_pieces(&mut self, pieces: Vec<PieceId>, delay: Duration) {
        if !pieces.is_empty() {
            self.scheduled_pieces.entry(Instant::now() + delay).or_default().extend(pieces);
        }
    }

    async fn run_round(&mut self) -> Result<(), RpcError> {
        self.may_have_deaths = false;
        while self.read_death_queues().await? {}
        while self.list_scan_page() {
            if self.due_pieces.len() >= self.node.options.page_piece_count {
                self.check_due_pieces().await?;
            }
        }
        self.check_due_pieces().await
    }

    /// Only the leader that has reported an event is known to have its deaths.
    async fn fetch_deaths(
        &mut self,
        request: &ListDeadPieces,
    ) -> Result<Vec<DeadPieces>, RpcError> {
        let (router, leader) = (&self.node.cluster_router, *self.death_events.borrow_and_update());
        if let Some(leader) = leader {
            match router.call_member(leader, request, QUERY_TIMEOUT).await {
                Ok(pages) => return Ok(pages),
                Err(_) => self.may_have_deaths = true,
            }
        }
        let replica = self.node.choose_log_replica(self.log_group)?;
        router.call_member(replica, request, QUERY_TIMEOUT).await
    }

    /// Deletes one page from the queue of each storage group. Returns whether more may remain.
    async fn read_death_queues(&mut self) -> Result<bool, RpcError> {
        let cursors: Vec<_> = (self.node.store.list_storage_groups().into_iter())
            .map(|id| (id, self.death_cursors.get(&id).copied().unwrap_or(0)))
            .collect();
        if cursors.is_empty() {
            return Ok(false);
        }
        let request = ListDeadPieces { group: self.log_group, cursors };
        let pages = self.fetch_deaths(&request).await?;
        let has_more = pages.iter().any(|page| page.pieces.len() >= MAX_PIECES_PER_QUERY);
        let create_id = |&(lease, sequence)| PieceId { group: request.group, lease, sequence };
        let pieces = Vec::from_iter(pages.iter().flat_map(|page| &page.pieces).map(create_id));
        let piece_count = pieces.len();
        if !delete_pieces(&self.node, &mut self.gate, pieces).await {
            return Ok(true);
        }
        self.death_count += piece_count;
        for ((storage_group, _), page) in request.cursors.into_iter().zip(pages) {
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
            let dead_pieces = select_pieces(PieceState::Dead).collect();
            if !delete_pieces(&self.node, &mut self.gate, dead_pieces).await {
                continue;
            }
            let unsettled_pieces = select_pieces(PieceState::Unsettled).collect();
            self.due_pieces.truncate(self.due_pieces.len() - pieces.len());
            let delay = self.node.options.reclamation_interval * UNSETTLED_INTERVAL_COUNT;
            self.schedule_pieces(unsettled_pieces, delay);
        }
        self.due_pieces.shrink_to_fit();
        Ok(())
    }

    fn begin_scan(&mut self, storage_group: StorageGroupId) {
        self.scans.insert(storage_group, get_last_id(GroupId(self.log_group.0 - 1)));
    }

    /// Makes the next page of a full comparison due. Returns false if none is in progress.
    fn list_scan_page(&mut self) -> bool {
        let Some((storage_group, piece)) = self.scans.pop_first() else { return false };
        let range =
            PieceRange { start_after: Some(piece), last: Some(get_last_id(self.log_group)) };
        let (pieces, last_piece) = self.node.list_page(storage_group, range);
        self.scans.extend(last_piece.map(|piece| (storage_group, piece)));
        self.due_pieces.extend(pieces);
        true
    }
}

fn get_last_id(group: GroupId) -> PieceId {
    PieceId { group, lease: LeaseId(u64::MAX), sequence: Sequence(u64::MAX) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_the_rate_of_pieces() {
        let max_interval = Duration::from_secs(1);
        let mut interval = max_interval;
        for (pieces_per_second, expected_ms) in [(20_000.0, 51), (1e6, 15), (0.0, 1000)] {
            for _ in 0..20 {
                let piece_count = (interval.as_secs_f64() * pieces_per_second) as usize;
                interval = adapt_interval(interval, piece_count, max_interval);
            }
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }
}
