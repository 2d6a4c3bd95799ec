//! Copies the pieces that the node lacks from the other holders of one group, during one epoch.
//!
//! The node lists each peer in full once, and then follows its recent pieces. It is *synchronized*
//! when the full listings cover the earlier epochs. Once all members are, the first member asks the
//! root group to complete the change.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::cluster::{ClusterMap, StorageGroup, StorageMembership};
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::repair::{ListPieces, ListRecentPieces, MAX_PIECES_PER_READ, StorageCommand};
use piecelog_proto::{Epoch, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_runtime::Task;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::coverage::{Listing, is_covered};
use super::membership::submit_command;
use super::node::{StorageNode, TRANSFER_TIMEOUT};
use super::placement::is_lost;
use super::reclamation::query_piece_states;
use super::transfer::copy_pieces;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Synchronizer {
    node: Arc<StorageNode>,
    storage_group: StorageGroupId,
    membership: StorageMembership,
    peers: BTreeMap<NodeId, Mutex<PeerState>>,
    /// The pieces that are being copied. Peers take different ones, and so share the load.
    claimed_pieces: Mutex<FxHashSet<PieceId>>,
    claim_released: Notify,
}

#[derive(Default)]
struct PeerState {
    listing: Listing,
    /// The number of pieces on the current page that remain to be copied.
    missing_count: usize,
    is_synchronized: bool,
}

/// How far the node has compared its pieces with those of one peer.
#[derive(Clone, Copy)]
enum Position {
    Start,
    Listing { last_piece: PieceId, recent_cursor: u64, corrupt_count: usize },
    Following { cursor: u64, end_time: Instant },
}

impl Synchronizer {
    /// Starts one task for each peer, unless the current epoch of `group` is sealed.
    pub fn start(
        node: &Arc<StorageNode>,
        storage_group: StorageGroupId,
        group: &StorageGroup,
    ) -> Vec<Task> {
        if node.epoch_gate.check_epoch(storage_group, group.current.epoch).is_err() {
            return Vec::new();
        }
        node.epoch_gate.enter_epoch(storage_group, group.current.epoch);
        let peers = group.list_holders().into_iter().filter(|&holder| holder != node.id);
        let synchronizer = Arc::new(Self {
            node: node.clone(),
            storage_group,
            membership: group.current.clone(),
            peers: peers.clone().map(|peer| (peer, Mutex::default())).collect(),
            claimed_pieces: Mutex::default(),
            claim_released: Notify::new(),
        });
        node.synchronizers.lock().insert(storage_group, Arc::downgrade(&synchronizer));
        peers.map(|peer| node.environment.spawn(synchronizer.clone().follow_peer(peer))).collect()
    }

    /// Returns whether the node holds the pieces of all epochs before `epoch`.
    pub fn is_synchronized(&self, epoch: Epoch) -> bool {
        let map = self.node.cluster_router.get_map();
        let previous = &map.storage_groups[&self.storage_group].previous;
        epoch == self.membership.epoch && is_covered(previous, |peer| self.get_listing(&map, peer))
    }

    pub fn count_missing_pieces(&self) -> usize {
        self.peers.values().map(|state| state.lock().missing_count).max().unwrap_or(0)
    }

    pub fn list_awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_waiting = !self.is_synchronized(self.membership.epoch);
        let map = self.node.cluster_router.get_map();
        let peers = self.peers.keys().copied();
        peers.filter(move |&peer| is_waiting && self.get_listing(&map, peer) == Listing::Pending)
    }

    fn get_listing(&self, map: &ClusterMap, holder: NodeId) -> Listing {
        if holder == self.node.id
            && let Ok(first_epoch) = self.node.epoch_gate.get_first_epoch()
        {
            return Listing::Intact { first_epoch };
        }
        match self.peers.get(&holder).map(|state| state.lock().listing).unwrap_or_default() {
            Listing::Pending if is_lost(map, holder) => Listing::Damaged,
            listing => listing,
        }
    }

    async fn follow_peer(self: Arc<Self>, peer: NodeId) {
        let (mut position, mut retry_delay) = (Position::Start, FIRST_RETRY_DELAY);
        let mut has_warned = false;
        while self.is_peer_needed(peer, position) {
            let result = match position {
                Position::Following { cursor, end_time } if Instant::now() < end_time => {
                    self.compare_recent_pieces(peer, cursor, end_time).await
                }
                _ => self.compare_page(peer, position).await,
            };
            match result {
                Ok(next_position) => (position, retry_delay) = (next_position, FIRST_RETRY_DELAY),
                Err(error) => {
                    // An unreachable peer or a new epoch is routine, unlike a full disk.
                    if matches!(error, RpcError::Failed(_)) && !mem::replace(&mut has_warned, true)
                    {
                        tracing::warn!(group = %self.storage_group, %peer, %error, "repair failed");
                    }
                    self.node.sleep_with_jitter(retry_delay).await;
                    retry_delay = self.node.options.comparison_interval.min(2 * retry_delay);
                }
            }
        }
    }

    /// A former member receives no new pieces, so it is needed for at most one listing.
    fn is_peer_needed(&self, peer: NodeId, position: Position) -> bool {
        let is_unlisted = !matches!(position, Position::Following { .. });
        !is_lost(&self.node.cluster_router.get_map(), peer)
            && (self.membership.members.contains(&peer) || (is_unlisted && self.is_changing()))
    }

    fn is_changing(&self) -> bool {
        !self.node.cluster_router.get_map().storage_groups[&self.storage_group].previous.is_empty()
    }

    /// Continues the full listing at `position`, or begins a new one.
    async fn compare_page(&self, peer: NodeId, position: Position) -> Result<Position, RpcError> {
        let (start_after, recent_cursor, corrupt_count) = match position {
            Position::Listing { last_piece, recent_cursor, corrupt_count } => {
                (Some(last_piece), Some(recent_cursor), corrupt_count)
            }
            Position::Start | Position::Following { .. } => (None, None, 0),
        };
        let (storage_group, epoch) = (self.storage_group, self.membership.epoch);
        let request = ListPieces { storage_group, epoch, start_after };
        let (page, _) = self.node.call_node(peer, &request, TRANSFER_TIMEOUT).await?;
        let recent_cursor = recent_cursor.unwrap_or(page.recent_cursor);
        let corrupt_count = corrupt_count + self.copy_missing_pieces(peer, page.pieces).await?;
        if let Some(last_piece) = page.next_start_after {
            return Ok(Position::Listing { last_piece, recent_cursor, corrupt_count });
        }
        self.peers[&peer].lock().listing = match corrupt_count {
            0 => Listing::Intact { first_epoch: page.first_epoch },
            _ => Listing::Damaged,
        };
        let duration = self.node.environment.add_jitter(self.node.options.full_comparison_interval);
        Ok(Position::Following { cursor: recent_cursor, end_time: Instant::now() + duration })
    }

    async fn compare_recent_pieces(
        &self,
        peer: NodeId,
        cursor: u64,
        end_time: Instant,
    ) -> Result<Position, RpcError> {
        let (storage_group, epoch) = (self.storage_group, self.membership.epoch);
        let request = ListRecentPieces { storage_group, epoch, cursor };
        let (response, _) = self.node.call_node(peer, &request, TRANSFER_TIMEOUT).await?;
        self.peers[&peer].lock().is_synchronized = response.is_synchronized;
        self.complete_change().await;
        let Some(pieces) = response.pieces else { return Ok(Position::Start) };
        let piece_count = pieces.len();
        self.copy_missing_pieces(peer, pieces).await?;
        if piece_count < self.node.options.page_piece_count {
            self.node.sleep_with_jitter(self.node.options.comparison_interval).await;
        }
        Ok(Position::Following { cursor: cursor + piece_count as u64, end_time })
    }

    /// Completes the change if this node is the first member and all members are synchronized.
    async fn complete_change(&self) {
        let StorageMembership { epoch, ref members } = self.membership;
        if members[0] == self.node.id
            && self.is_changing()
            && self.is_synchronized(epoch)
            && members[1..].iter().all(|member| self.peers[member].lock().is_synchronized)
        {
            let storage_group = self.storage_group;
            submit_command(&self.node, StorageCommand::CompleteChange { storage_group, epoch })
                .await;
            tracing::info!(%storage_group, %epoch, "completed the change of a storage group");
        }
    }

    /// Obtains all of `pieces` that are not dead, except those that `peer` no longer has or has only
    /// a corrupt copy of. Returns the number of the latter.
    async fn copy_missing_pieces(
        &self,
        peer: NodeId,
        mut pieces: Vec<PieceId>,
    ) -> Result<usize, RpcError> {
        self.retain_missing_pieces(peer, &mut pieces).await;
        let mut pieces = self.exclude_dead_pieces(pieces).await;
        let mut corrupt_count = 0;
        loop {
            let release = self.claim_released.notified();
            self.retain_missing_pieces(peer, &mut pieces).await;
            if pieces.is_empty() {
                return Ok(corrupt_count);
            }
            let batch = self.claim_pieces(&mut pieces);
            if batch.is_empty() {
                release.await;
                continue;
            }
            let result = copy_pieces(&self.node, peer, self.storage_group, &batch).await;
            self.release_pieces(&batch);
            corrupt_count += result?;
        }
    }

    async fn retain_missing_pieces(&self, peer: NodeId, pieces: &mut Vec<PieceId>) {
        for piece in std::mem::take(pieces) {
            pieces.extend(self.node.store.get_piece_info(piece).is_none().then_some(piece));
            tokio::task::consume_budget().await;
        }
        self.peers[&peer].lock().missing_count = pieces.len();
    }

    /// Keeps the pieces of a log group that does not answer, because repair must not wait for it.
    async fn exclude_dead_pieces(&self, mut pieces: Vec<PieceId>) -> Vec<PieceId> {
        pieces.sort_unstable();
        let mut remaining_pieces = Vec::new();
        for pieces in pieces.chunk_by(|left, right| left.group == right.group) {
            let states =
                query_piece_states(&self.node, pieces, Vec::new()).await.unwrap_or_default();
            let is_dead = |index| states.get(index) == Some(&PieceState::Dead);
            remaining_pieces.extend(
                (0..pieces.len()).filter(|&index| !is_dead(index)).map(|index| pieces[index]),
            );
        }
        remaining_pieces
    }

    /// Removes one batch of unclaimed pieces from `pieces`.
    fn claim_pieces(&self, pieces: &mut Vec<PieceId>) -> Vec<PieceId> {
        let mut claimed_pieces = self.claimed_pieces.lock();
        let unclaimed_pieces = pieces.extract_if(.., |piece| claimed_pieces.insert(*piece));
        unclaimed_pieces.take(MAX_PIECES_PER_READ).collect()
    }

    fn release_pieces(&self, pieces: &[PieceId]) {
        let mut claimed_pieces = self.claimed_pieces.lock();
        for piece in pieces {
            claimed_pieces.remove(piece);
        }
        self.claim_released.notify_waiters();
    }
}
