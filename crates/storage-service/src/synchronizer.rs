//! Compares the pieces of the node with those of the other holders of one group, during one epoch.
//!
//! The node lists each peer in full once, and then follows its recent pieces. It is *synchronized*
//! when the full listings cover the earlier epochs and no listed piece is deferred. Once all members
//! are, the first member asks the root group to complete the change.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::{ClusterMap, StorageMembership};
use piecelog_proto::repair::{FetchStoredParts, ListPieces, ListRecentPieces, StorageCommand};
use piecelog_proto::{Epoch, ErrorKind, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_runtime::Task;
use tokio::time::Instant;

use super::backlog::Backlog;
use super::coverage::{Listing, is_covered, list_required_members};
use super::membership::submit_command;
use super::node::{StorageNode, TRANSFER_TIMEOUT};
use super::piece_repair::Part;
use super::repair::Deferral;
use super::transfer::fetch_from_holder;

/// A lack of space is reported after this time, within which reclamation often ends it.
const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(4);
/// Pieces with a [`Deferral::Optional`] delay a change for at most this long after its start.
const OPTIONAL_DEFERRAL_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Synchronizer {
    node: Arc<StorageNode>,
    storage_group: StorageGroupId,
    membership: StorageMembership,
    start_time: Instant,
    peers: BTreeMap<NodeId, Mutex<PeerState>>,
    /// One for each origin. The first is that of the group itself, which alone receives uploads.
    backlogs: Vec<Backlog>,
}

#[derive(Default)]
struct PeerState {
    listing: Listing,
    /// The number of pieces on the current page that remain to be copied.
    missing_count: usize,
    is_synchronized: bool,
    /// Since when every attempt to copy the peer's pieces has failed for lack of space.
    no_space_time: Option<Instant>,
}

impl PeerState {
    fn record_result(&mut self, result: &Result<Position, RpcError>) {
        let is_out_of_space =
            matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::NoSpace);
        self.no_space_time =
            is_out_of_space.then(|| self.no_space_time.unwrap_or_else(Instant::now));
    }
}

/// How far the node has compared its pieces with those of one peer.
#[derive(Clone, Copy)]
enum Position {
    Start,
    Listing {
        backlog_index: usize,
        start_after: Option<PieceId>,
        recent_cursor: u64,
        has_absent_disk: bool,
    },
    Following {
        cursor: u64,
        end_time: Instant,
    },
}

impl Synchronizer {
    /// Starts one task for each peer, unless the current epoch of `group` is sealed.
    pub fn start(
        node: &Arc<StorageNode>,
        map: &ClusterMap,
        storage_group: StorageGroupId,
    ) -> Vec<Task> {
        let group = &map.storage_groups[&storage_group];
        if node.epoch_gate.check_epoch(storage_group, group.current.epoch).is_err() {
            return Vec::new();
        }
        node.epoch_gate.enter_epoch(storage_group, group.current.epoch);
        let peers = group.list_holders().into_iter().filter(|&holder| holder != node.id);
        let target = Part::find_expected(group, node.id).expect("the node is a member");
        let synchronizer = Arc::new(Self {
            node: node.clone(),
            storage_group,
            membership: group.current.clone(),
            start_time: Instant::now(),
            peers: peers.clone().map(|peer| (peer, Mutex::default())).collect(),
            backlogs: (map.list_origins(storage_group).into_iter())
                .map(|origin| Backlog::new(node.clone(), storage_group, origin, target))
                .collect(),
        });
        node.synchronizers.lock().insert(storage_group, Arc::downgrade(&synchronizer));
        let follow_peer = |peer| node.environment.spawn(synchronizer.clone().follow_peer(peer));
        let mut tasks = Vec::from_iter(peers.map(follow_peer));
        let retry_pieces = async move {
            join_all(synchronizer.backlogs.iter().map(Backlog::retry_deferred_pieces)).await;
        };
        tasks.push(node.environment.spawn(retry_pieces));
        tasks
    }

    /// Returns whether the node holds the pieces of all epochs before `epoch`.
    pub fn is_synchronized(&self, epoch: Epoch) -> bool {
        let map = self.node.cluster_router.get_map();
        let Some(group) = map.storage_groups.get(&self.storage_group) else { return false };
        // A listing defers its pieces before it counts, so the listings must be read first.
        epoch == self.membership.epoch
            && is_covered(&group.previous, |peer| self.get_listing(&map, peer))
            && self.count_deferred_pieces(Deferral::Required) == 0
            && (self.start_time.elapsed() >= OPTIONAL_DEFERRAL_TIMEOUT
                || self.count_deferred_pieces(Deferral::Optional) == 0)
    }

    pub fn is_out_of_space(&self) -> bool {
        let mut times = self.peers.values().filter_map(|state| state.lock().no_space_time);
        times.any(|time| time.elapsed() >= NO_SPACE_TIMEOUT)
    }

    fn count_deferred_pieces(&self, deferral: Deferral) -> usize {
        self.backlogs.iter().map(|backlog| backlog.count_deferred_pieces(deferral)).sum()
    }

    pub fn count_missing_pieces(&self) -> usize {
        let counts = self.peers.values().map(|state| state.lock().missing_count);
        counts.fold(self.count_deferred_pieces(Deferral::Required), usize::max)
    }

    pub fn list_awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_waiting = !self.is_synchronized(self.membership.epoch);
        let map = self.node.cluster_router.get_map();
        let needs_down_peers = self.needs_down_peers(&map);
        let peers = self.peers.keys().copied();
        peers.filter(move |&peer| {
            let is_down = !map.is_node_up(peer) && !map.is_node_lost(peer);
            let is_pending =
                matches!(self.get_listing(&map, peer), Listing::Pending | Listing::Partial { .. });
            is_waiting && if is_down { needs_down_peers } else { is_pending }
        })
    }

    /// Returns whether the peers that are up cannot supply everything, even if all are intact.
    fn needs_down_peers(&self, map: &ClusterMap) -> bool {
        let predict_listing = |peer| match self.get_listing(map, peer) {
            Listing::Pending if map.is_node_up(peer) => Listing::Intact { first_epoch: Epoch(0) },
            listing => listing,
        };
        let group = map.storage_groups.get(&self.storage_group);
        self.count_deferred_pieces(Deferral::Required) > 0
            || group.is_some_and(|group| !is_covered(&group.previous, predict_listing))
    }

    fn get_listing(&self, map: &ClusterMap, holder: NodeId) -> Listing {
        if holder == self.node.id {
            return self.node.get_listing_scope(self.membership.epoch).into();
        }
        match self.peers.get(&holder).map(|state| state.lock().listing).unwrap_or_default() {
            Listing::Pending if map.is_node_lost(holder) => Listing::Damaged,
            listing => listing,
        }
    }

    async fn follow_peer(self: Arc<Self>, peer: NodeId) {
        let (mut position, mut retry_delay) = (Position::Start, FIRST_RETRY_DELAY);
        let mut has_warned = false;
        let mut map = self.node.cluster_router.get_map();
        while self.is_peer_needed(peer, position) {
            let old_map = mem::replace(&mut map, self.node.cluster_router.get_map());
            // The recovery of a log group from one member can revive pieces that this node has deleted.
            if has_lost_raft_host(&old_map, &map) {
                position = Position::Start;
            }
            let result = match position {
                Position::Following { .. } if self.has_absence_ended(peer).await => {
                    self.compare_page(peer, Position::Start).await
                }
                Position::Following { .. } if !self.membership.members.contains(&peer) => {
                    self.node.sleep_with_jitter(self.node.options.comparison_interval).await;
                    Ok(position)
                }
                Position::Following { cursor, end_time } if Instant::now() < end_time => {
                    self.compare_recent_pieces(peer, cursor, end_time).await
                }
                _ => self.compare_page(peer, position).await,
            };
            self.peers[&peer].lock().record_result(&result);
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

    /// A former member receives no new pieces, so it is needed for at most one complete listing.
    fn is_peer_needed(&self, peer: NodeId, position: Position) -> bool {
        let is_unlisted =
            !matches!(position, Position::Following { .. }) || self.has_partial_listing(peer);
        !self.node.cluster_router.get_map().is_node_lost(peer)
            && (self.membership.members.contains(&peer) || (is_unlisted && self.is_changing()))
    }

    fn has_partial_listing(&self, peer: NodeId) -> bool {
        matches!(self.peers[&peer].lock().listing, Listing::Partial { .. })
    }

    /// Returns whether the disks that `peer` lacked during its listing have returned or are lost.
    async fn has_absence_ended(&self, peer: NodeId) -> bool {
        let request = FetchStoredParts {
            epoch: self.membership.epoch,
            is_unverified: false,
            pieces: Vec::new(),
        };
        self.has_partial_listing(peer)
            && self.is_changing()
            && (fetch_from_holder(&self.node, peer, self.storage_group, request).await)
                .is_ok_and(|transfer| matches!(transfer.listing, Listing::Intact { .. }))
    }

    fn is_changing(&self) -> bool {
        let map = self.node.cluster_router.get_map();
        map.storage_groups.get(&self.storage_group).is_some_and(|group| !group.previous.is_empty())
    }

    /// Continues the full listing at `position`, or begins a new one.
    async fn compare_page(&self, peer: NodeId, position: Position) -> Result<Position, RpcError> {
        let (backlog_index, start_after, recent_cursor, has_absent_disk) = match position {
            Position::Listing { backlog_index, start_after, recent_cursor, has_absent_disk } => {
                (backlog_index, start_after, Some(recent_cursor), has_absent_disk)
            }
            Position::Start | Position::Following { .. } => (0, None, None, false),
        };
        let (backlog, epoch) = (&self.backlogs[backlog_index], self.membership.epoch);
        let request = ListPieces { storage_group: backlog.origin, epoch, start_after };
        let mut page =
            self.node.cluster_router.call_member(peer, &request, TRANSFER_TIMEOUT).await?;
        page.scope.has_absent_disk |= has_absent_disk;
        let recent_cursor = recent_cursor.unwrap_or(page.recent_cursor);
        self.repair_listed_pieces(backlog, peer, page.pieces).await?;
        let start_after = page.next_start_after;
        let backlog_index = backlog_index + usize::from(start_after.is_none());
        if backlog_index < self.backlogs.len() {
            let has_absent_disk = page.scope.has_absent_disk;
            return Ok(Position::Listing {
                backlog_index,
                start_after,
                recent_cursor,
                has_absent_disk,
            });
        }
        self.peers[&peer].lock().listing = Some(page.scope).into();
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
        let response =
            self.node.cluster_router.call_member(peer, &request, TRANSFER_TIMEOUT).await?;
        self.peers[&peer].lock().is_synchronized = response.is_synchronized;
        self.complete_change().await;
        let Some(pieces) = response.pieces else { return Ok(Position::Start) };
        let piece_count = pieces.len();
        self.repair_listed_pieces(&self.backlogs[0], peer, pieces).await?;
        if piece_count < self.node.options.page_piece_count {
            self.node.sleep_with_jitter(self.node.options.comparison_interval).await;
        }
        Ok(Position::Following { cursor: cursor + piece_count as u64, end_time })
    }

    /// Completes the change if this node is the first required member, and all are synchronized.
    async fn complete_change(&self) {
        let (storage_group, epoch) = (self.storage_group, self.membership.epoch);
        let map = self.node.cluster_router.get_map();
        let Some(group) = map.storage_groups.get(&storage_group) else { return };
        if group.current.epoch != epoch || group.previous.is_empty() {
            return;
        }
        let mut members = list_required_members(group, |node| map.is_node_lost(node));
        if members.next() == Some(self.node.id)
            && self.is_synchronized(epoch)
            && members.all(|member| self.peers[&member].lock().is_synchronized)
        {
            assert_eq!(group.current, self.membership, "an epoch has one membership (I8)");
            submit_command(&self.node, StorageCommand::CompleteChange { storage_group, epoch })
                .await;
            tracing::info!(%storage_group, %epoch, "completed the change of a storage group");
        }
    }

    async fn repair_listed_pieces(
        &self,
        backlog: &Backlog,
        peer: NodeId,
        pieces: Vec<PieceId>,
    ) -> Result<(), RpcError> {
        let on_progress = |count| self.peers[&peer].lock().missing_count = count;
        backlog.repair_missing_pieces(peer, pieces, on_progress).await
    }
}

fn has_lost_raft_host(old_map: &ClusterMap, map: &ClusterMap) -> bool {
    let mut hosts = old_map.raft_groups.values().flatten();
    old_map.version != map.version
        && hosts.any(|&host| map.is_node_lost(host) && !old_map.is_node_lost(host))
}
