//! Runs the [`PieceRepair`] of many pieces together, with one request per holder and round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::cluster::{ClusterMap, StorageGroup};
use piecelog_proto::repair::{FetchStoredParts, RestoreChunks};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::{Epoch, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_storage::{Piece, PieceError, PutCause};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::coverage::Listing;
use super::decoding::decode_part;
use super::node::{StorageNode, TRANSFER_TIMEOUT};
use super::piece_repair::{Answer, Part, PieceRepair, Step};
use super::repair_throttle::Urgency;
use super::transfer::fetch_from_holder;

/// What the random read and the index updates of one piece count toward the repair rate.
pub const PIECE_COST_BYTES: usize = 8 << 10;
/// A piece that is decoded for a client waits this long for a holder before it uses another.
const FIRST_READ_ROUND_TIMEOUT: Duration = Duration::from_millis(250);

/// Why a piece waits for a holder that did not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deferral {
    /// The piece may have been acknowledged, so no change completes without it (I8).
    Required,
    /// The piece was not acknowledged or has been dead, but that holder may have what it lacks.
    Optional,
}

/// Durably stores the node's part of each of `pieces` that can be recovered, at the repair rate.
/// Returns the deferred pieces, which need a holder that did not answer. `pieces` is not empty, and
/// all were uploaded to `origin` and are in one of its successors. Those of `former_members` that
/// are no longer holders are asked last.
pub async fn repair_pieces(
    node: &StorageNode,
    origin: StorageGroupId,
    first_source: NodeId,
    former_members: &[NodeId],
    pieces: &[PieceId],
) -> Result<Vec<(PieceId, Deferral)>, RpcError> {
    let map = node.cluster_router.get_map();
    let storage_group = map.locate_piece(origin, pieces[0]);
    if pieces.iter().any(|&piece| map.locate_piece(origin, piece) != storage_group) {
        return Err(RpcError::StaleMap);
    }
    let group = map.storage_groups.get(&storage_group).ok_or(RpcError::StaleMap)?;
    let target = Part::find_expected(group, node.id).ok_or(RpcError::StaleMap)?;
    let (mut holders, urgency) = (group.list_holders(), Urgency::from_group(&map, group, node.id));
    let start_index = holders.iter().position(|&holder| holder == first_source).unwrap_or(0);
    holders.rotate_left(start_index);
    holders.extend(former_members.iter().filter(|&&id| group.find_slot(id).is_none()));
    let mut batch = Batch::new(&map, node.id, origin, group, target, &holders, pieces);
    for (&id, PendingPiece { repair, .. }) in &mut batch.pending {
        if node.store.is_on_failed_disk(id) {
            repair.postpone_holder(node.id);
        }
    }
    while !batch.pending.is_empty() {
        let start_time = Instant::now();
        let byte_count = batch.run_round(node).await;
        let results = Vec::from_iter(batch.recovered.drain(..).map(|piece| {
            assert_eq!(Part::from(piece.shard), target, "I8: a node must store only its own slot");
            submit_part(node, piece, storage_group, group.current.epoch, PutCause::Repair)
        }));
        let cost_bytes = byte_count + results.len() * PIECE_COST_BYTES;
        node.repair_throttle.consume_bytes(urgency, start_time, cost_bytes).await;
        for result in results {
            wait_for_put(node, result).await?;
        }
        node.repaired_bytes.fetch_add(byte_count as u64, Relaxed);
    }
    let (epoch, mut failed_holders) = (group.current.epoch, BTreeSet::new());
    for (id, holder) in batch.corrupt_parts {
        let start_time = Instant::now();
        let part = match failed_holders.contains(&holder) {
            true => None,
            false => fetch_corrupt_part(node, holder, origin, epoch, id, target).await,
        };
        let Some(part) = part else {
            failed_holders.insert(holder);
            batch.deferred.push((id, Deferral::Required));
            continue;
        };
        tracing::warn!(piece = %id, %holder, "moving a corrupt part that cannot be repaired");
        node.repair_throttle
            .consume_bytes(urgency, start_time, part.data.len() + PIECE_COST_BYTES)
            .await;
        wait_for_put(node, submit_part(node, part, storage_group, epoch, PutCause::CorruptPart))
            .await?;
    }
    Ok(batch.deferred)
}

/// Returns `None` if the device of `holder` returns no data, which may be transient.
async fn fetch_corrupt_part(
    node: &StorageNode,
    holder: NodeId,
    origin: StorageGroupId,
    epoch: Epoch,
    piece: PieceId,
    target: Part,
) -> Option<Piece> {
    let request = FetchStoredParts { epoch, is_unverified: true, pieces: vec![piece] };
    let results = fetch_from_holder(node, holder, origin, request).await.ok()?.results.pop()?;
    results.into_iter().flatten().find(|part| target == part.shard.into())
}

pub fn submit_part(
    node: &StorageNode,
    part: Piece,
    storage_group: StorageGroupId,
    epoch: Epoch,
    cause: PutCause,
) -> oneshot::Receiver<Result<(), RpcError>> {
    let (sender, receiver) = oneshot::channel();
    let (queued_repairs, piece) = (node.queued_repairs.clone(), part.id);
    queued_repairs.send_modify(|pieces| _ = pieces.insert(piece));
    let completion = move |result| {
        queued_repairs.send_modify(|pieces| _ = pieces.remove(&piece));
        drop(sender.send(result));
    };
    node.store_piece(part, storage_group, epoch, cause, completion);
    receiver
}

/// Fails if the put may be queued for a disk that hangs, so that its repetition takes another disk.
pub async fn wait_for_put(
    node: &StorageNode,
    mut completion: oneshot::Receiver<Result<(), RpcError>>,
) -> Result<(), RpcError> {
    loop {
        if let Ok(result) = timeout(TRANSFER_TIMEOUT, &mut completion).await {
            return result
                .map_err(|_| RpcError::Interrupted("the piece store has stopped".into()))?;
        }
        if let Some(failure) = node.store.list_disks().into_iter().find_map(|disk| disk.failure) {
            return Err(RpcError::Interrupted(failure));
        }
    }
}

/// Returns a copy of a piece from the holders of its group, without storing it.
pub async fn recover_copy(
    node: &StorageNode,
    origin: StorageGroupId,
    piece: PieceId,
) -> Option<Piece> {
    let map = node.cluster_router.get_map();
    let group = map.storage_groups.get(&map.locate_piece(origin, piece))?;
    let holders = group.list_holders();
    let batch = Batch::new(&map, node.id, origin, group, Part::Copy, &holders, &[piece]);
    Batch { round_timeout: Some(FIRST_READ_ROUND_TIMEOUT), ..batch }.recover_part(node).await
}

/// Returns the shards of `slot` of those `pieces` that the holders of the other slots can supply,
/// without storing them. `group` is coded, and has them all.
pub async fn recover_shards(
    node: &StorageNode,
    map: &ClusterMap,
    origin: StorageGroupId,
    group: &StorageGroup,
    slot: u8,
    pieces: &[PieceId],
) -> Vec<Piece> {
    let mut holders = group.list_holders();
    let own_index = holders.iter().position(|&holder| holder == node.id).unwrap_or(0);
    holders.rotate_left(own_index);
    let target = Part::Shard { slot, data_count: group.scheme.data_count };
    let mut batch = Batch::new(map, node.id, origin, group, target, &holders, pieces);
    for holder in group.list_slot_holders(slot) {
        batch.pending.values_mut().for_each(|piece| piece.repair.postpone_holder(holder));
    }
    while !batch.pending.is_empty() {
        let byte_count = batch.run_round(node).await;
        node.repaired_bytes.fetch_add(byte_count as u64, Relaxed);
    }
    batch.recovered
}

/// Replaces the node's part if it has released some of `live_chunks`, and other holders have them.
/// The new part has every chunk of the old one, so a wrong request loses nothing.
pub async fn restore_chunks(
    node: &StorageNode,
    RestoreChunks { piece: id, live_chunks }: RestoreChunks,
) -> Result<(), RpcError> {
    let Some(info) = node.find_part(id) else { return Ok(()) };
    let Ok(old_part) = node.store.read_piece(info.get_part_id()).await else { return Ok(()) };
    if !old_part.released.overlaps_piece_chunks(old_part.shard, &live_chunks) {
        return Ok(());
    }
    let (map, origin, start_time) =
        (node.cluster_router.get_map(), old_part.storage_group, Instant::now());
    let (storage_group, target) = (map.locate_piece(origin, id), Part::from(old_part.shard));
    let group = (map.storage_groups.get(&storage_group))
        .filter(|group| Part::find_expected(group, node.id) == Some(target))
        .ok_or(RpcError::StaleMap)?;
    let (holders, urgency) = (group.list_holders(), Urgency::from_group(&map, group, node.id));
    let batch =
        Batch { live_chunks, ..Batch::new(&map, node.id, origin, group, target, &holders, &[id]) };
    let Some(source) = batch.recover_part(node).await else { return Ok(()) };
    node.repair_throttle
        .consume_bytes(urgency, start_time, source.data.len() + PIECE_COST_BYTES)
        .await;
    let part = merge_parts(old_part, &source);
    wait_for_put(
        node,
        submit_part(node, part, storage_group, group.current.epoch, PutCause::Repair),
    )
    .await
}

/// Fills the released chunks of `part` from `source`, which is the same copy or shard.
fn merge_parts(mut part: Piece, source: &Piece) -> Piece {
    let (mut data, mut released) = (part.data.to_vec(), Vec::new());
    let chunks = data.chunks_mut(CHUNK_BYTES).zip(source.data.chunks(CHUNK_BYTES));
    for (index, (chunk, source_chunk)) in
        (0..).zip(chunks).filter(|(index, _)| part.released.contains(*index))
    {
        if source.released.contains(index) {
            released.push(index..index + 1);
            continue;
        }
        let index = index as usize;
        chunk.copy_from_slice(source_chunk);
        part.checksums[index] = source.checksums[index];
        if part.shard.is_some() {
            part.stripe_checksums[index] = source.stripe_checksums[index];
        }
    }
    Piece { data: data.into(), released: released.into(), ..part }
}

struct Batch<'a> {
    map: &'a ClusterMap,
    origin: StorageGroupId,
    group: &'a StorageGroup,
    pending: BTreeMap<PieceId, PendingPiece<'a>>,
    /// The holders that are not asked again.
    failed_holders: BTreeSet<NodeId>,
    /// A part that has released one of these chunks counts as corrupt.
    live_chunks: ChunkRanges,
    recovered: Vec<Piece>,
    /// The pieces whose corrupt part must be moved, each with its holder.
    corrupt_parts: Vec<(PieceId, NodeId)>,
    deferred: Vec<(PieceId, Deferral)>,
    /// A holder that takes longer is asked last from then on, and the timeout doubles.
    round_timeout: Option<Duration>,
}

struct PendingPiece<'a> {
    repair: PieceRepair<'a>,
    parts: Vec<(NodeId, Piece)>,
}

impl<'a> Batch<'a> {
    fn new(
        map: &'a ClusterMap,
        own_id: NodeId,
        origin: StorageGroupId,
        group: &'a StorageGroup,
        target: Part,
        holders: &'a [NodeId],
        pieces: &[PieceId],
    ) -> Self {
        let pending = pieces.iter().map(|&id| {
            let repair = PieceRepair::new(group, own_id, target, holders);
            (id, PendingPiece { repair, parts: Vec::new() })
        });
        let (failed_holders, live_chunks, recovered, corrupt_parts, deferred) = Default::default();
        Self {
            map,
            origin,
            group,
            pending: pending.collect(),
            failed_holders,
            live_chunks,
            recovered,
            corrupt_parts,
            deferred,
            round_timeout: None,
        }
    }

    /// Runs a batch of one piece to its end.
    async fn recover_part(mut self, node: &StorageNode) -> Option<Piece> {
        while !self.pending.is_empty() {
            self.run_round(node).await;
        }
        self.recovered.pop()
    }

    /// Returns the number of fetched bytes. Each holder returns a bounded prefix of the same order,
    /// so the parts in memory are those of a few rounds.
    async fn run_round(&mut self, node: &StorageNode) -> usize {
        let (storage_group, epoch) = (self.origin, self.group.current.epoch);
        let (requests, round_timeout) = (self.plan_requests(node.id), self.round_timeout);
        let calls = requests.iter().map(|(&holder, pieces)| {
            let request = FetchStoredParts { epoch, is_unverified: false, pieces: pieces.clone() };
            let call = fetch_from_holder(node, holder, storage_group, request);
            async move {
                match round_timeout {
                    Some(duration) => timeout(duration, call).await.ok(),
                    None => Some(call.await),
                }
            }
        });
        let mut byte_count = 0;
        for (result, (holder, pieces)) in join_all(calls).await.into_iter().zip(requests) {
            let Some(result) = result else {
                self.pending.values_mut().for_each(|piece| piece.repair.postpone_holder(holder));
                self.round_timeout = round_timeout.map(|duration| 2 * duration);
                continue;
            };
            match result {
                Ok(transfer) => {
                    byte_count += transfer.byte_count;
                    // The read may have timed out, which would delay each further round too.
                    if transfer.results.iter().flatten().any(Result::is_err) {
                        self.pending
                            .values_mut()
                            .for_each(|piece| piece.repair.postpone_holder(holder));
                    }
                    for (id, results) in pieces.iter().zip(transfer.results) {
                        let pending = self.pending.get_mut(id).expect("the piece was requested");
                        pending.record_results(
                            holder,
                            transfer.listing,
                            results,
                            &self.live_chunks,
                        );
                    }
                }
                Err(error) => {
                    tracing::debug!(%storage_group, %holder, %error, "a holder did not answer");
                    self.failed_holders.insert(holder);
                }
            }
        }
        self.finish_pieces();
        byte_count
    }

    fn plan_requests(&mut self, own_id: NodeId) -> BTreeMap<NodeId, Vec<PieceId>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (&id, PendingPiece { repair, .. }) in &mut self.pending {
            let is_silent = |&holder: &NodeId| {
                (holder != own_id && !self.map.is_node_up(holder))
                    || self.failed_holders.contains(&holder)
            };
            while let Step::Ask(holders) = repair.plan_step() {
                let Some(holder) = holders.iter().copied().find(is_silent) else {
                    holders.iter().for_each(|&holder| requests.entry(holder).or_default().push(id));
                    break;
                };
                let is_lost = self.map.is_node_lost(holder);
                let listing = if is_lost { Listing::Damaged } else { Listing::Pending };
                repair.record_answer(holder, Answer { listing, ..Answer::default() });
            }
        }
        requests
    }

    fn finish_pieces(&mut self) {
        self.pending.retain(|&id, PendingPiece { repair, parts }| {
            match repair.plan_step() {
                Step::Ask(_) => return true,
                Step::Copy(_) => {
                    let mut parts = parts.drain(..).map(|(_, part)| part);
                    self.recovered.extend(parts.find(|part| repair.target == part.shard.into()));
                }
                Step::Decode => match decode_part(
                    &Vec::from_iter(parts.iter().map(|(_, part)| part)),
                    repair.target,
                ) {
                    Ok(piece) => self.recovered.push(piece),
                    Err(error) => {
                        let holders = Vec::from_iter(parts.iter().map(|(holder, _)| holder));
                        tracing::warn!(piece = %id, ?holders, %error, "cannot decode");
                        repair.record_decode_failure();
                        return true;
                    }
                },
                Step::Skip if repair.may_be_recoverable() => {
                    self.deferred.push((id, Deferral::Optional))
                }
                Step::CopyCorrupt(holder) => self.corrupt_parts.push((id, holder)),
                Step::Skip => {}
                Step::Defer => self.deferred.push((id, Deferral::Required)),
            }
            false
        });
    }
}

impl PendingPiece<'_> {
    /// A part that has released one of `live_chunks` counts as corrupt.
    fn record_results(
        &mut self,
        holder: NodeId,
        listing: Listing,
        results: Vec<Result<Piece, PieceError>>,
        live_chunks: &ChunkRanges,
    ) {
        let mut answer = Answer { listing, ..Answer::default() };
        for result in results {
            match result {
                Ok(part) if !part.released.overlaps_piece_chunks(part.shard, live_chunks) => {
                    answer.parts.push(part.shard.into());
                    self.parts.push((holder, part));
                }
                _ => answer.is_corrupt = true,
            }
        }
        self.repair.record_answer(holder, answer);
    }
}
