//! Compares the pieces of the node with those of the other holders of one group, during one epoch.
//!
//! The node compares all pieces with each peer once, and then follows its announcements. It is *synchronized*
//! when the full listings cover the earlier epochs and no listed piece is deferred. Once all members
//! are, the first member asks the root group to complete the change.

use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::{ClusterMap, StorageMembership};
use piecelog_proto::comparison::{GetSynchronization, ListPieceDigests, ListPieces};
use piecelog_proto::repair::{FetchStoredParts, ListingScope, StorageCommand};
use piecelog_proto::{Epoch, ErrorKind, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_runtime::Task;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::backlog::Backlog;
use super::comparison::find_differences;
use super::coverage::{Listing, is_covered, list_required_members};
use super::membership::submit_command;
use super::node::{QUERY_TIMEOUT, StorageNode, TRANSFER_TIMEOUT};
use super::piece_repair::Part;
use super::repair::Deferral;
use super::transfer::fetch_from_holder;

/// A lack of space is reported after this time, within which reclamation often ends it.
const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(4);
/// Pieces with a [`Deferral::Optional`] delay a change for at most this long after its start.
const OPTIONAL_DEFERRAL_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A full comparison replaces more pages of announced pieces than this.
const MAX_ANNOUNCED_PAGE_COUNT: usize = 32;

pub struct Synchronizer {
    node: Arc<StorageNode>,
    storage_group: StorageGroupId,
    membership: StorageMembership,
    pub target: Part,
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
    /// The announced pieces that the node may lack, and has not begun to repair.
    announced_pieces: Vec<PieceId>,
    is_comparison_due: bool,
    /// Notified when one of the two fields above has changed.
    wakeup: Arc<Notify>,
    /// Since when every attempt to copy the peer's pieces has failed for lack of space.
    no_space_time: Option<Instant>,
    has_warned: bool,
}

impl PeerState {
    fn record_result<T>(&mut self, result: &Result<T, RpcError>) {
        let is_out_of_space =
            matches!(result, Err(RpcError::Failed(error)) if error.kind == ErrorKind::NoSpace);
        self.no_space_time =
            is_out_of_space.then(|| self.no_space_time.unwrap_or_else(Instant::now));
    }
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
            target,
            start_time: Instant::now(),
            peers: peers.clone().map(|peer| (peer, Mutex::default())).collect(),
            backlogs: (map.list_origins(storage_group).into_iter())
                .map(|origin| Backlog::new(node.clone(), storage_group, origin, target))
                .collect(),
        });
        node.synchronizers.lock().insert(storage_group, Arc::downgrade(&synchronizer));
        let follow_peer = |peer| node.environment.spawn(synchronizer.clone().follow_peer(peer));
        let mut tasks = Vec::from_iter(peers.map(follow_peer));
        tasks.push(node.environment.spawn(synchronizer.clone().complete_change()));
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
        let (own_epoch, first_epoch) =
            (self.membership.epoch, self.node.epoch_gate.get_first_epoch());
        assert!(
            first_epoch.is_ok_and(|first_epoch| first_epoch <= own_epoch),
            "I9: the node counts toward epoch {own_epoch}, which began before its start"
        );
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

    pub fn request_comparison(&self, peer: NodeId) {
        if let Some(mut state) = self.peers.get(&peer).map(Mutex::lock) {
            (state.is_comparison_due, state.announced_pieces) = (true, Vec::new());
            state.wakeup.notify_one();
        }
    }

    pub fn add_announced_pieces(&self, peer: NodeId, pieces: Vec<PieceId>) {
        let state = self.peers.get(&peer).filter(|_| !pieces.is_empty()).map(Mutex::lock);
        let Some(mut state) = state.filter(|state| !state.is_comparison_due) else { return };
        state.announced_pieces.extend(pieces);
        state.wakeup.notify_one();
        let max_count = MAX_ANNOUNCED_PAGE_COUNT * self.node.options.page_piece_count;
        if state.announced_pieces.len() > max_count {
            (state.is_comparison_due, state.announced_pieces) = (true, Vec::new());
        }
    }

    /// Returns once `peer` is no longer needed.
    async fn follow_peer(self: Arc<Self>, peer: NodeId) {
        while self.compare_pieces(peer).await.is_some()
            && self.repair_announced_pieces(peer).await.is_some()
        {}
    }

    /// Repairs every piece that `peer` has and the node lacks. Returns `None` like [`Self::retry`].
    async fn compare_pieces(&self, peer: NodeId) -> Option<()> {
        self.peers[&peer].lock().is_comparison_due = false;
        let old_map = self.node.cluster_router.get_map();
        let mut scope = ListingScope { first_epoch: Epoch(0), has_absent_disk: false };
        for backlog in &self.backlogs {
            let mut next_page = Some(None);
            while let Some(start_after) = next_page {
                next_page =
                    self.compare_page(peer, backlog, start_after, &mut scope).await?.map(Some);
            }
        }
        match has_lost_raft_host(&old_map, &self.node.cluster_router.get_map()) {
            true => self.request_comparison(peer),
            false => self.peers[&peer].lock().listing = Some(scope).into(),
        }
        Some(())
    }

    /// Compares one page of digests, and returns the start of the next one.
    async fn compare_page(
        &self,
        peer: NodeId,
        backlog: &Backlog,
        start_after: Option<PieceId>,
        scope: &mut ListingScope,
    ) -> Option<Option<PieceId>> {
        let (storage_group, origin, epoch) =
            (self.storage_group, backlog.origin, self.membership.epoch);
        let (node, router, slot) = (&*self.node, &self.node.cluster_router, self.target.get_slot());
        let compare_digests = || async move {
            let total = node.store.get_partition_digest((origin, slot));
            let request = ListPieceDigests { storage_group, origin, epoch, start_after, total };
            let page = router.call_member(peer, &request, TRANSFER_TIMEOUT).await?;
            Ok((page.scope, find_differences(node, &request, &page, slot).await?))
        };
        let (page_scope, (mut ranges, next_start_after)) =
            self.retry(peer, compare_digests).await?;
        *scope = scope.merge(page_scope);
        let mut pieces = Vec::new();
        ranges.reverse();
        while let Some(mut range) = ranges.pop() {
            let request = ListPieces { origin, epoch, range };
            let page =
                self.retry(peer, || router.call_member(peer, &request, TRANSFER_TIMEOUT)).await?;
            *scope = scope.merge(page.scope);
            pieces.extend(page.pieces);
            range.start_after = page.next_start_after;
            ranges.extend(range.start_after.map(|_| range));
            if ranges.is_empty() || pieces.len() >= node.options.page_piece_count {
                self.repair_listed_pieces(backlog, peer, &mem::take(&mut pieces)).await?;
            }
        }
        Some(next_start_after)
    }

    /// Returns when a full comparison is due, or `None` like [`Self::retry`].
    async fn repair_announced_pieces(&self, peer: NodeId) -> Option<()> {
        let (state, options) = (&self.peers[&peer], &self.node.options);
        let add_jitter = |duration| Instant::now() + self.node.environment.add_jitter(duration);
        let (end_time, wakeup) =
            (add_jitter(options.full_comparison_interval), state.lock().wakeup.clone());
        while !state.lock().is_comparison_due && Instant::now() < end_time {
            let is_partial = self.has_partial_listing(peer) && self.is_changing();
            if !is_partial && !self.membership.members.contains(&peer) {
                // A former member receives no new pieces.
                return None;
            }
            let wakeup_time =
                if is_partial { add_jitter(options.comparison_interval) } else { end_time };
            let _ = timeout_at(wakeup_time, wakeup.notified()).await;
            self.is_peer_needed(peer).then_some(())?;
            if self.has_absence_ended(peer).await {
                break;
            }
            let pieces = mem::take(&mut state.lock().announced_pieces);
            self.repair_listed_pieces(&self.backlogs[0], peer, &pieces).await?;
        }
        Some(())
    }

    /// Repeats `attempt` until it succeeds. Returns `None` once `peer` is no longer needed.
    async fn retry<T, F>(&self, peer: NodeId, attempt: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Result<T, RpcError>>,
    {
        let mut retry_delay = FIRST_RETRY_DELAY;
        while self.is_peer_needed(peer) {
            let result = attempt().await;
            self.peers[&peer].lock().record_result(&result);
            match result {
                Ok(output) => return Some(output),
                // An unreachable peer or a new epoch is routine, unlike a full disk.
                Err(error @ RpcError::Failed(_))
                    if !mem::replace(&mut self.peers[&peer].lock().has_warned, true) =>
                {
                    tracing::warn!(group = %self.storage_group, %peer, %error, "repair failed");
                }
                Err(_) => {}
            }
            self.node.sleep_with_jitter(retry_delay).await;
            retry_delay = self.node.options.comparison_interval.min(2 * retry_delay);
        }
        None
    }

    fn is_peer_needed(&self, peer: NodeId) -> bool {
        !self.node.cluster_router.get_map().is_node_lost(peer)
            && (self.membership.members.contains(&peer) || self.is_changing())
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

    /// Completes the change once this node is the first required member, and all are synchronized.
    async fn complete_change(self: Arc<Self>) {
        let (storage_group, epoch) = (self.storage_group, self.membership.epoch);
        let (router, request) =
            (&self.node.cluster_router, GetSynchronization { storage_group, epoch });
        let (mut delay, mut answers) = (FIRST_RETRY_DELAY, BTreeMap::from([(self.node.id, true)]));
        loop {
            self.node.sleep_with_jitter(delay).await;
            delay = self.node.options.comparison_interval.min(2 * delay);
            let map = router.get_map();
            let group = map.storage_groups.get(&storage_group);
            let Some(group) =
                group.filter(|group| group.current.epoch == epoch && !group.previous.is_empty())
            else {
                return;
            };
            let members =
                Vec::from_iter(list_required_members(group, |node| map.is_node_lost(node)));
            if members.first() != Some(&self.node.id) {
                continue;
            }
            let calls =
                members[1..].iter().map(|&id| router.call_member(id, &request, QUERY_TIMEOUT));
            let results = members[1..].iter().zip(join_all(calls).await);
            // A member that has failed since its answer still has what it had then (I8).
            answers.extend(results.filter_map(|(&id, result)| Some((id, result.ok()?))));
            if self.is_synchronized(epoch)
                && members.iter().all(|id| answers.get(id) == Some(&true))
            {
                assert_eq!(group.current, self.membership, "I8: an epoch must have one membership");
                submit_command(&self.node, StorageCommand::CompleteChange { storage_group, epoch })
                    .await;
                tracing::info!(%storage_group, %epoch, "completed the change of a storage group");
            }
        }
    }

    async fn repair_listed_pieces(
        &self,
        backlog: &Backlog,
        peer: NodeId,
        pieces: &[PieceId],
    ) -> Option<()> {
        let on_progress = |count| self.peers[&peer].lock().missing_count = count;
        for page in pieces.chunks(2 * self.node.options.page_piece_count) {
            self.retry(peer, || backlog.repair_missing_pieces(peer, page.to_vec(), on_progress))
                .await?;
        }
        Some(())
    }
}

/// The recovery of a log group from one member can revive pieces that this node has deleted.
pub async fn compare_after_recoveries(node: Arc<StorageNode>) {
    let (mut maps, mut map) = (node.cluster_router.subscribe_map(), node.cluster_router.get_map());
    while maps.changed().await.is_ok() {
        let old_map = mem::replace(&mut map, node.cluster_router.get_map());
        if has_lost_raft_host(&old_map, &map) {
            let groups =
                Vec::from_iter(node.synchronizers.lock().values().filter_map(Weak::upgrade));
            for group in groups {
                group.peers.keys().for_each(|&peer| group.request_comparison(peer));
            }
        }
    }
}

fn has_lost_raft_host(old_map: &ClusterMap, map: &ClusterMap) -> bool {
    let mut hosts = old_map.raft_groups.values().flatten();
    old_map.version != map.version
        && hosts.any(|&host| map.is_node_lost(host) && !old_map.is_node_lost(host))
}
