//! Has every holder verify its part of each piece that a retained version refers to.
//!
//! It needs only a reader's token, and runs while the cluster serves writes. Pieces therefore die
//! and move during the check, and a finding is reported only once both causes are excluded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use piecelog_proto::cluster::{ClusterMap, Endpoint, StorageGroup};
use piecelog_proto::file_listing::ListStoredPieces;
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::reclamation::{GetPieceStates, ListLiveChunks, ListLivePieces, PieceState};
use piecelog_proto::repair::{CopyStatus, MAX_PIECES_PER_READ, RestoreChunks, VerifyParts};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{FileKey, GroupId, NodeId, PieceId, Request, Result, StorageGroupId};
use piecelog_rpc::ClusterRouter;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;

/// A file with more pieces is large, and waits until few other large files are being verified.
const MAX_SMALL_PIECE_COUNT: usize = 4;
const CONCURRENT_LARGE_FILE_COUNT: usize = 8;
/// Beyond this many, the results for the pieces of small files are discarded.
const MAX_SHARED_RESULT_COUNT: usize = 1 << 16;
const CONCURRENT_BATCH_COUNT: usize = 8;
/// A pack of small writes appears on many pages. Beyond this many pieces, it may be verified again.
const MAX_REMEMBERED_PIECE_COUNT: usize = 1 << 20;
/// The released chunks of at most this many pieces are compared with one listing of the live ones.
const MAX_PARTIAL_PIECE_COUNT: usize = 1 << 17;
const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// After a timeout, a node is not asked for this long.
const RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct PieceCopies {
    pub piece: PieceId,
    /// `None` if the cluster map lacks the group.
    pub group: Option<Arc<StorageGroup>>,
    /// The status on each holder of the storage group, or `None` if it did not answer.
    pub copies: Vec<(NodeId, Option<CopyStatus>)>,
    /// The released chunks of each of `copies`.
    pub released: Vec<ChunkRanges>,
    /// Whether the piece was verified for another file.
    pub is_reused: bool,
}

impl PieceCopies {
    fn mark_incomplete_parts(&mut self, live_chunks: &ChunkRanges) {
        for ((_, status), released) in self.copies.iter_mut().zip(&self.released) {
            let shard = match *status {
                Some(CopyStatus::ValidShard(shard)) => Some(shard),
                _ => None,
            };
            if released.overlaps_piece_chunks(shard, live_chunks) {
                *status = Some(CopyStatus::Incomplete);
            }
        }
    }
}

pub struct Verifier {
    router: ClusterRouter,
    timeout: Duration,
    start_time: Instant,
    /// The nodes that have failed to answer, each with the time from which it is asked again.
    unreachable_nodes: Mutex<BTreeMap<NodeId, Instant>>,
    large_file_permits: Semaphore,
    shared_results: Mutex<BTreeMap<PieceId, Arc<OnceCell<Option<PieceCopies>>>>>,
}

impl Verifier {
    /// `timeout` applies to each request to a log group, and to each verification.
    pub fn new(router: ClusterRouter, timeout: Duration) -> Self {
        Self {
            router,
            timeout,
            start_time: Instant::now(),
            unreachable_nodes: Mutex::default(),
            large_file_permits: Semaphore::new(CONCURRENT_LARGE_FILE_COUNT),
            shared_results: Mutex::default(),
        }
    }

    /// Returns the nodes that have failed to answer, and whose copies are thus unverified.
    pub fn list_unreachable_nodes(&self) -> BTreeSet<NodeId> {
        self.unreachable_nodes.lock().keys().copied().collect()
    }

    /// Calls `on_piece` for each piece of the file. If it `has_path`, its deletion gives `NotFound`
    /// even while a pin keeps a version.
    pub async fn verify_file(
        &self,
        key: FileKey,
        has_path: bool,
        mut on_piece: impl FnMut(PieceCopies),
    ) -> Result<()> {
        let (group, file) = (key.group, Some(key.id));
        let (mut partial_pieces, mut permit) = (BTreeMap::new(), None);
        let (mut next_cursor, mut verified_pieces) = (Some(Default::default()), BTreeSet::new());
        while let Some(cursor) = next_cursor {
            let (router, deadline) = (&self.router, Instant::now() + self.timeout);
            let page = if has_path {
                router.call_group(group, &ListLivePieces { group, file, cursor }, deadline).await?
            } else {
                router.call_group(group, &ListStoredPieces { file: key, cursor }, deadline).await?
            };
            if verified_pieces.len() > MAX_REMEMBERED_PIECE_COUNT {
                verified_pieces.clear();
            }
            let mut pieces = BTreeSet::from_iter(page.pieces);
            pieces.retain(|piece| verified_pieces.insert(piece.id));
            let mut add_piece =
                |copies: PieceCopies| match copies.released.iter().all(ChunkRanges::is_empty) {
                    true => on_piece(copies),
                    false => _ = partial_pieces.insert(copies.piece, copies),
                };
            let is_small = page.next_cursor.is_none() && pieces.len() <= MAX_SMALL_PIECE_COUNT;
            if is_small && permit.is_none() {
                let verifications = pieces.iter().map(|&piece| self.verify_shared_piece(piece));
                join_all(verifications).await.into_iter().flatten().for_each(add_piece);
            } else {
                if permit.is_none() {
                    permit = Some(self.large_file_permits.acquire().await);
                }
                self.verify_pieces(Vec::from_iter(pieces), &mut add_piece).await;
            }
            next_cursor = page.next_cursor;
            if partial_pieces.len() > next_cursor.map_or(0, |_| MAX_PARTIAL_PIECE_COUNT) {
                self.check_released_chunks(key, &mut partial_pieces).await?;
                std::mem::take(&mut partial_pieces).into_values().for_each(&mut on_piece);
            }
        }
        Ok(())
    }

    /// Calls `on_piece` for each of `pieces` that has not died.
    async fn verify_pieces(
        &self,
        mut pieces: Vec<PieceLocation>,
        on_piece: &mut impl FnMut(PieceCopies),
    ) {
        while !pieces.is_empty() {
            let batches = split_into_batches(&self.router.get_map(), &pieces);
            let mut results = stream::iter(batches)
                .map(|(storage_group, batch)| async move {
                    let ids = batch.iter().map(|piece| piece.id).collect();
                    self.verify_batch(storage_group, ids).await.ok_or(batch)
                })
                .buffer_unordered(CONCURRENT_BATCH_COUNT);
            pieces.clear();
            while let Some(result) = results.next().await {
                match result {
                    Ok(verified) => verified.into_iter().for_each(&mut *on_piece),
                    Err(batch) => pieces.extend(batch),
                }
            }
        }
    }

    /// Reuses the result for another small file, because thousands of them may share one pack.
    /// Returns `None` if the piece has died.
    async fn verify_shared_piece(&self, piece: PieceLocation) -> Option<PieceCopies> {
        let result = {
            let mut results = self.shared_results.lock();
            if results.len() >= MAX_SHARED_RESULT_COUNT {
                results.clear();
            }
            results.entry(piece.id).or_default().clone()
        };
        let mut is_reused = true;
        let verify_piece = async || {
            is_reused = false;
            let mut result = None;
            self.verify_pieces(vec![piece], &mut |copies| result = Some(copies)).await;
            result
        };
        let copies = result.get_or_init(verify_piece).await.clone()?;
        Some(PieceCopies { is_reused, ..copies })
    }

    /// Death is permanent, so a chunk that is live after its verification was released wrongly.
    /// Its node is asked to restore it.
    async fn check_released_chunks(
        &self,
        FileKey { group, id: file }: FileKey,
        pieces: &mut BTreeMap<PieceId, PieceCopies>,
    ) -> Result<()> {
        let mut live_pieces = BTreeMap::<_, ChunkRanges>::new();
        let mut next_block_index = Some(0);
        while let Some(block_index) = next_block_index {
            let request = ListLiveChunks { group, file, block_index };
            let page =
                self.router.call_group(group, &request, Instant::now() + self.timeout).await?;
            for (id, chunks) in page.pieces.into_iter().filter(|(id, _)| pieces.contains_key(id)) {
                let live_chunks = live_pieces.entry(id).or_default();
                *live_chunks = live_chunks.union(&chunks);
            }
            next_block_index = page.next_block_index;
        }
        for (piece, live_chunks) in live_pieces {
            let copies = pieces.get_mut(&piece).expect("the piece was verified");
            copies.mark_incomplete_parts(&live_chunks);
            let request = RestoreChunks { piece, live_chunks };
            let holders =
                copies.copies.iter().filter(|copy| copy.1 == Some(CopyStatus::Incomplete));
            join_all(holders.map(|&(node, _)| self.call_busy_node(node, &request))).await;
        }
        Ok(())
    }

    /// Returns the copies of `pieces`, without those pieces that have died since they were listed.
    /// Returns `None` if `storage_group` has changed meanwhile.
    async fn verify_batch(
        &self,
        storage_group: StorageGroupId,
        pieces: Vec<PieceId>,
    ) -> Option<Vec<PieceCopies>> {
        let group = self.get_group(storage_group);
        let holders = group.as_ref().map(|group| group.list_holders()).unwrap_or_default();
        let mut answers =
            join_all(holders.iter().map(|&node| self.verify_on_node(node, &pieces))).await;
        // In a rolling restart, the holders that did not answer were not down at the same time.
        if answers.iter().filter(|(statuses, _)| statuses.len() < pieces.len()).count() > 1 {
            self.refresh_map(&holders).await;
            for (&node, answer) in holders.iter().zip(&mut answers) {
                let (statuses, released) =
                    self.verify_on_node(node, &pieces[answer.0.len()..]).await;
                answer.extend(statuses.into_iter().zip(released));
            }
        }
        let (statuses, released): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let collect_copies = |(index, &piece): (usize, _)| {
            let column = statuses.iter().map(|statuses: &Vec<_>| statuses.get(index).copied());
            let copies = holders.iter().copied().zip(column).collect();
            let released = released
                .iter()
                .map(|chunks| chunks.get(index).cloned().unwrap_or_default())
                .collect();
            PieceCopies { piece, group: group.clone(), copies, released, is_reused: false }
        };
        let mut results: Vec<_> = pieces.iter().enumerate().map(collect_copies).collect();
        let is_intact = |statuses: &Vec<CopyStatus>| {
            statuses
                .iter()
                .filter(|status| {
                    matches!(status, CopyStatus::Valid { .. } | CopyStatus::ValidShard(_))
                })
                .count()
                == pieces.len()
        };
        if holders.is_empty() || !statuses.iter().all(is_intact) {
            let dead_pieces = self.find_dead_pieces(&pieces).await;
            results.retain(|copies| !dead_pieces.contains(&copies.piece));
            self.refresh_map(&holders).await;
        }
        let is_split = self.router.get_map().split_groups.contains_key(&storage_group);
        (!is_split && group == self.get_group(storage_group)).then_some(results)
    }

    pub async fn is_node_full(&self, node: NodeId) -> bool {
        self.call_reachable_node(node, &GetStorageStatus {})
            .await
            .is_some_and(|status| status.is_full())
    }

    /// Returns the status and the released chunks of each of `pieces`, until the node stops answering.
    async fn verify_on_node(
        &self,
        node: NodeId,
        pieces: &[PieceId],
    ) -> (Vec<CopyStatus>, Vec<ChunkRanges>) {
        let mut results = Vec::new();
        while results.len() < pieces.len() {
            let Some(response) = self.verify_prefix(node, pieces[results.len()..].to_vec()).await
            else {
                break;
            };
            results.extend(response);
        }
        results.into_iter().unzip()
    }

    async fn verify_prefix(
        &self,
        node: NodeId,
        pieces: Vec<PieceId>,
    ) -> Option<Vec<(CopyStatus, ChunkRanges)>> {
        let max_metadata_age_ms = self.start_time.elapsed().as_millis() as u32;
        let request = VerifyParts { pieces, max_metadata_age_ms, is_throttled: false };
        self.call_busy_node(node, &request).await
    }

    /// Asks every replica, because a storage node deletes a piece on the word of any one.
    async fn find_dead_pieces(&self, pieces: &[PieceId]) -> BTreeSet<PieceId> {
        let request = GetPieceStates {
            group: pieces[0].group,
            pieces: pieces.iter().map(|piece| (piece.lease, piece.sequence)).collect(),
            min_cursors: Vec::new(),
        };
        let map = self.router.get_map();
        let replicas = map.raft_groups.get(&request.group).into_iter().flatten();
        let answers =
            join_all(replicas.map(|&replica| self.call_reachable_node(replica, &request))).await;
        (answers.into_iter().flatten().flat_map(|states| pieces.iter().zip(states)))
            .filter_map(|(&piece, state)| (state == PieceState::Dead).then_some(piece))
            .collect()
    }

    /// A holder that has dropped a group has a map that names the new members. The root group knows
    /// the groups that were created during the check.
    async fn refresh_map(&self, holders: &[NodeId]) {
        let map = self.router.get_map();
        let sources = holders.iter().chain(&map.raft_groups[&GroupId::ROOT]);
        let endpoints = sources.filter_map(|&node| self.get_reachable_endpoint(node));
        let deadline = Instant::now() + NODE_TIMEOUT;
        let fetch_map =
            |endpoint| async move { self.router.fetch_node_map(&endpoint, deadline).await };
        join_all(endpoints.map(fetch_map)).await;
    }

    fn get_group(&self, storage_group: StorageGroupId) -> Option<Arc<StorageGroup>> {
        self.router.get_map().storage_groups.get(&storage_group).cloned().map(Arc::new)
    }

    fn get_reachable_endpoint(&self, node: NodeId) -> Option<Endpoint> {
        let retry_time = self.unreachable_nodes.lock().get(&node).copied();
        let is_due = |time| time <= Instant::now() && self.router.get_map().is_node_up(node);
        self.router.get_endpoint(node).filter(|_| retry_time.is_none_or(is_due))
    }

    /// Lets `request` wait for a slow disk, as long as the node answers other requests.
    async fn call_busy_node<R: Request>(&self, node: NodeId, request: &R) -> Option<R::Response> {
        let wait_until_unreachable = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                self.call_reachable_node(node, &GetMapUpdate { known_version: u64::MAX }).await?;
            }
        };
        tokio::select! {
            biased;
            response = self.call_with_timeout(node, request, self.timeout.max(NODE_TIMEOUT)) => response,
            response = wait_until_unreachable => response,
        }
    }

    async fn call_reachable_node<R: Request>(
        &self,
        node: NodeId,
        request: &R,
    ) -> Option<R::Response> {
        self.call_with_timeout(node, request, NODE_TIMEOUT).await
    }

    async fn call_with_timeout<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Option<R::Response> {
        let endpoint = self.get_reachable_endpoint(node)?;
        let deadline = Instant::now() + timeout;
        let result = self.router.call_node(&endpoint, request, deadline).await;
        if result.is_err() {
            let delay = if Instant::now() < deadline { Duration::ZERO } else { RETRY_DELAY };
            self.unreachable_nodes.lock().insert(node, Instant::now() + delay);
        }
        result.ok()
    }
}

fn split_into_batches(
    map: &ClusterMap,
    pieces: &[PieceLocation],
) -> Vec<(StorageGroupId, Vec<PieceLocation>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for &piece in pieces {
        groups.entry(map.locate_piece(piece.storage_group, piece.id)).or_default().push(piece);
    }
    let batches = groups.iter().flat_map(|(&id, pieces)| {
        pieces.chunks(MAX_PIECES_PER_READ).map(move |batch| (id, batch.to_vec()))
    });
    batches.collect()
}
