//! The pieces of one origin that the node lacks in one group, which the listings of all peers feed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::repair::MAX_PIECES_PER_READ;
use piecelog_proto::{NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_storage::PartId;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::node::{QUERY_TIMEOUT, StorageNode};
use super::piece_repair::Part;
use super::reclamation::query_needed_pieces;
use super::remote_decoding::{DecoderFailures, fetch_rebuilt_shards};
use super::repair::{Deferral, repair_pieces};

/// Unless the map changes, this limits the retries of deferred pieces to 100 a second.
pub const RETRY_DELAY_PER_PIECE: Duration = Duration::from_millis(10);

pub struct Backlog {
    node: Arc<StorageNode>,
    storage_group: StorageGroupId,
    pub origin: StorageGroupId,
    /// A stored piece counts only if it is this part.
    target: Part,
    /// The pieces that are being repaired. Peers take different ones, and so share the load.
    claimed_pieces: Mutex<FxHashSet<PieceId>>,
    claim_released: Notify,
    /// The pieces that need a holder that did not answer. They delay no other piece.
    deferred_pieces: Mutex<BTreeMap<PieceId, Deferral>>,
    piece_deferred: Notify,
    decoder_failures: DecoderFailures,
}

impl Backlog {
    pub fn new(
        node: Arc<StorageNode>,
        storage_group: StorageGroupId,
        origin: StorageGroupId,
        target: Part,
    ) -> Self {
        Self {
            node,
            storage_group,
            origin,
            target,
            claimed_pieces: Mutex::default(),
            claim_released: Notify::new(),
            deferred_pieces: Mutex::default(),
            piece_deferred: Notify::new(),
            decoder_failures: DecoderFailures::default(),
        }
    }

    pub fn count_deferred_pieces(&self, deferral: Deferral) -> usize {
        self.deferred_pieces.lock().values().filter(|&&other| other == deferral).count()
    }

    /// Returns once each of `pieces` is stored, dead, skipped, deferred or in another group.
    /// `on_progress` receives the number of those that remain.
    pub async fn repair_missing_pieces(
        &self,
        first_source: NodeId,
        mut pieces: Vec<PieceId>,
        on_progress: impl Fn(usize),
    ) -> Result<(), RpcError> {
        let map = self.node.cluster_router.get_map();
        pieces.retain(|&piece| map.locate_piece(self.origin, piece) == self.storage_group);
        self.retain_missing_pieces(&mut pieces).await;
        on_progress(pieces.len());
        let mut pieces = self.exclude_dead_pieces(pieces).await;
        loop {
            let release = self.claim_released.notified();
            self.retain_missing_pieces(&mut pieces).await;
            on_progress(pieces.len());
            if pieces.is_empty() {
                return Ok(());
            }
            let batch = self.claim_pieces(&mut pieces);
            if batch.is_empty() {
                release.await;
                continue;
            }
            let result = self.repair_batch(first_source, batch.clone()).await;
            let result = result.map(|deferred| self.update_deferred_pieces(&batch, deferred));
            self.release_pieces(&batch);
            result?;
        }
    }

    /// Returns the deferred pieces.
    async fn repair_batch(
        &self,
        first_source: NodeId,
        mut pieces: Vec<PieceId>,
    ) -> Result<Vec<(PieceId, Deferral)>, RpcError> {
        let Self { node, origin, storage_group, decoder_failures, .. } = self;
        self.wait_for_queued_puts(&pieces).await;
        self.retain_missing_pieces(&mut pieces).await;
        fetch_rebuilt_shards(node, *origin, *storage_group, &pieces, decoder_failures).await?;
        self.retain_missing_pieces(&mut pieces).await;
        match pieces.is_empty() {
            true => Ok(Vec::new()),
            false => repair_pieces(&self.node, self.origin, first_source, &[], &pieces).await,
        }
    }

    /// A new epoch cancels the repairs of the previous one, but not the puts that they have submitted.
    /// The timeout lets a piece that is queued for a hung disk be stored on another.
    async fn wait_for_queued_puts(&self, pieces: &[PieceId]) {
        let mut queued_repairs = self.node.queued_repairs.subscribe();
        let completion =
            queued_repairs.wait_for(|queued| !pieces.iter().any(|piece| queued.contains(piece)));
        let _ = tokio::time::timeout(QUERY_TIMEOUT, completion).await;
    }

    pub async fn retry_deferred_pieces(&self) {
        let mut maps = self.node.cluster_router.subscribe_map();
        loop {
            while self.deferred_pieces.lock().is_empty() {
                self.piece_deferred.notified().await;
            }
            self.node.sleep_with_jitter(self.node.options.comparison_interval).await;
            let delay = RETRY_DELAY_PER_PIECE * self.deferred_pieces.lock().len() as u32;
            let _ = tokio::time::timeout(delay, maps.changed()).await;
            let pieces = Vec::from_iter(self.deferred_pieces.lock().keys().copied());
            for page in pieces.chunks(self.node.options.page_piece_count) {
                let repair = self.repair_missing_pieces(self.node.id, page.to_vec(), drop);
                if let Err(error) = repair.await {
                    tracing::debug!(group = %self.storage_group, %error, "repair failed");
                }
            }
        }
    }

    async fn retain_missing_pieces(&self, pieces: &mut Vec<PieceId>) {
        for piece in std::mem::take(pieces) {
            let part = PartId { piece, slot: self.target.get_slot() };
            if self.node.store.get_part_info(part).is_some() {
                self.deferred_pieces.lock().remove(&piece);
            } else {
                pieces.push(piece);
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Keeps the pieces of a log group that does not answer, because only its answer proves a
    /// piece dead (I6), and repair must not wait for it.
    async fn exclude_dead_pieces(&self, mut pieces: Vec<PieceId>) -> Vec<PieceId> {
        pieces.sort_unstable();
        let mut remaining_pieces = Vec::new();
        for pieces in pieces.chunk_by(|left, right| left.group == right.group) {
            let Ok(needs) = query_needed_pieces(&self.node, pieces).await else {
                remaining_pieces.extend(pieces);
                continue;
            };
            for (piece, is_needed) in pieces.iter().zip(needs) {
                if is_needed {
                    remaining_pieces.push(*piece);
                } else {
                    self.deferred_pieces.lock().remove(piece);
                }
            }
        }
        remaining_pieces
    }

    /// Removes one batch of unclaimed pieces from `pieces`.
    fn claim_pieces(&self, pieces: &mut Vec<PieceId>) -> Vec<PieceId> {
        let mut claimed_pieces = self.claimed_pieces.lock();
        let unclaimed_pieces = pieces.extract_if(.., |piece| claimed_pieces.insert(*piece));
        unclaimed_pieces.take(MAX_PIECES_PER_READ).collect()
    }

    /// One critical section, so that a piece that stays deferred is never absent from the set (I8).
    fn update_deferred_pieces(&self, attempted: &[PieceId], deferred: Vec<(PieceId, Deferral)>) {
        let mut deferred_pieces = self.deferred_pieces.lock();
        attempted.iter().for_each(|piece| _ = deferred_pieces.remove(piece));
        deferred_pieces.extend(deferred);
        self.piece_deferred.notify_one();
    }

    fn release_pieces(&self, pieces: &[PieceId]) {
        let mut claimed_pieces = self.claimed_pieces.lock();
        pieces.iter().for_each(|piece| _ = claimed_pieces.remove(piece));
        self.claim_released.notify_waiters();
    }
}
