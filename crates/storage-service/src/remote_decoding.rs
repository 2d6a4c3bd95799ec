//! Spreads the rebuild of a slot over the other members of its group.
//!
//! Decoding one shard takes four others, which would use up the repair rate of the new member. Each
//! other member instead decodes a part of the pieces, at its own rate, and sends only the result. This
//! gives no piece up: what does not arrive takes the path of [`crate::repair`], which alone decides I8.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::repair::{MAX_PIECES_PER_READ, RebuildShards, StoredParts};
use piecelog_proto::{NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_runtime::watch::read_watch;
use piecelog_storage::PutCause;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::handlers::check_limit;
use super::node::{StorageNode, TRANSFER_TIMEOUT};
use super::piece_repair::Part;
use super::repair::{PIECE_COST_BYTES, recover_shards, submit_part, wait_for_put};
use super::repair_throttle::Urgency;
use super::transfer::{call_for_parts, pack_part};

/// A member gets this many requests of a batch on average, so that a busy one can take fewer.
const REQUESTS_PER_MEMBER: f64 = 3.0;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A request can delay its batch until its timeout, so for this long the decoder must first answer one
/// without pieces.
const FAILURE_PENALTY: Duration = Duration::from_secs(60);

/// When each decoder has failed a request of one backlog, unless it has answered one since.
#[derive(Default)]
pub struct DecoderFailures(Mutex<BTreeMap<NodeId, Instant>>);

impl DecoderFailures {
    fn record_result(&self, decoder: NodeId, is_success: bool) {
        match is_success {
            true => self.0.lock().remove(&decoder),
            false => self.0.lock().insert(decoder, Instant::now()),
        };
    }

    /// Returns those of `decoders` without a recent failure, or all if each has one.
    fn select_decoders(&self, decoders: &[NodeId]) -> Vec<NodeId> {
        let times = self.0.lock();
        let is_preferred =
            |id: &NodeId| times.get(id).is_none_or(|time| time.elapsed() >= FAILURE_PENALTY);
        let preferred = Vec::from_iter(decoders.iter().copied().filter(is_preferred));
        if preferred.is_empty() { decoders.to_vec() } else { preferred }
    }
}

/// Stores the node's shard of those `pieces` that other members can decode. It does nothing unless a
/// change is incomplete, and no other holder of the node's slot is up.
pub async fn fetch_rebuilt_shards(
    node: &StorageNode,
    origin: StorageGroupId,
    storage_group: StorageGroupId,
    pieces: &[PieceId],
    failures: &DecoderFailures,
) -> Result<(), RpcError> {
    let map = node.cluster_router.get_map();
    let Some(group) = map.storage_groups.get(&storage_group) else { return Ok(()) };
    let (Some(target @ Part::Shard { slot, .. }), Some(complete_epoch)) =
        (Part::find_expected(group, node.id), group.previous.first())
    else {
        return Ok(());
    };
    let is_source = |other: &NodeId| *other != node.id && map.is_node_up(*other);
    let decoders = Vec::from_iter(complete_epoch.members.iter().copied().filter(is_source));
    if decoders.is_empty() || group.list_slot_holders(slot).iter().any(is_source) {
        return Ok(());
    }
    let queue = watch::Sender::new(VecDeque::from_iter(pieces.iter().copied()));
    let take_pieces = |share: f64| {
        let max_count = (share * pieces.len() as f64 / REQUESTS_PER_MEMBER).ceil() as usize;
        let mut pieces = Vec::new();
        queue.send_modify(|queue| pieces.extend(queue.drain(..max_count.min(queue.len()))));
        (!pieces.is_empty()).then_some(pieces)
    };
    // A request without pieces waits for the decoder's turn, and delays no piece meanwhile. Returns
    // false if the decoder has failed, or the other decoders have taken all pieces.
    let wait_for_decoder = async |decoder| {
        let request = RebuildShards { origin, storage_group, slot, pieces: Vec::new() };
        let probe = async {
            loop {
                sleep(RETRY_DELAY).await;
                let result = call_for_parts(node, decoder, origin, &request, &[]).await;
                if !matches!(result, Err(RpcError::Overloaded)) {
                    failures.record_result(decoder, result.is_ok());
                    return result.is_ok();
                }
            }
        };
        let mut queue = queue.subscribe();
        tokio::select! {
            biased;
            () = queue.wait_for(VecDeque::is_empty).map(drop) => false,
            is_available = probe => is_available,
        }
    };
    let (epoch, urgency) = (group.current.epoch, Urgency::from_group(&map, group, node.id));
    // Returns false after an error other than `Overloaded`.
    let run_decoder = async |(decoder, share, mut is_available): (_, _, bool)| {
        while (is_available || wait_for_decoder(decoder).await)
            && let Some(pieces) = take_pieces(share)
        {
            let (request, start_time) =
                (RebuildShards { origin, storage_group, slot, pieces }, Instant::now());
            let result = call_for_parts(node, decoder, origin, &request, &request.pieces).await;
            let answer_count = result.as_ref().map_or(0, |transfer| transfer.results.len());
            let has_other_pieces = !read_watch(&queue).is_empty();
            queue.send_modify(|queue| queue.extend(&request.pieces[answer_count..]));
            failures.record_result(decoder, answer_count > 0);
            // Decoding here would take four times the rate, while more urgent work is waiting.
            is_available = !matches!(result, Err(RpcError::Overloaded));
            if !is_available {
                // The overload may end long before the batch. Only its last pieces are left to the others.
                if has_other_pieces {
                    continue;
                }
                sleep_until(start_time + RETRY_DELAY).await;
                break;
            }
            let Some(transfer) = result.ok().filter(|_| answer_count > 0) else { return Ok(false) };
            let shards = transfer.results.into_iter().flatten().flatten();
            let puts = Vec::from_iter(shards.map(|shard| {
                assert_eq!(
                    Part::from(shard.shard),
                    target,
                    "I8: a node must store only its own slot"
                );
                submit_part(node, shard, storage_group, epoch, PutCause::Repair)
            }));
            let cost_bytes = transfer.byte_count + puts.len() * PIECE_COST_BYTES;
            node.repair_throttle.consume_bytes(urgency, start_time, cost_bytes).await;
            for put in puts {
                wait_for_put(node, put).await?;
            }
            node.repaired_bytes.fetch_add(transfer.byte_count as u64, Relaxed);
        }
        Ok::<_, RpcError>(true)
    };
    // An overloaded decoder can return its pieces to the queue after the others have finished.
    while !read_watch(&queue).is_empty() {
        let selection = failures.select_decoders(&decoders);
        let shares = decoders.iter().zip(compute_shares(&map, &decoders));
        let roles = shares.map(|(&decoder, share)| (decoder, share, selection.contains(&decoder)));
        let runs = Vec::from_iter(roles.map(run_decoder));
        if try_join_all(runs).await?.contains(&false) {
            break;
        }
    }
    Ok(())
}

/// Divides a batch in inverse proportion to the number of changing groups that each decoder serves.
/// Nodes that have joined together can share most of their groups.
fn compute_shares(map: &ClusterMap, decoders: &[NodeId]) -> Vec<f64> {
    let groups = map.storage_groups.values().filter(|group| group.scheme.is_coded());
    let epochs = Vec::from_iter(groups.filter_map(|group| group.previous.first()));
    let count_groups = |node| epochs.iter().filter(|epoch| epoch.members.contains(node)).count();
    let weights = Vec::from_iter(decoders.iter().map(|node| 1.0 / count_groups(node) as f64));
    weights.iter().map(|weight| weight / weights.iter().sum::<f64>()).collect()
}

pub async fn serve_rebuilt_shards(
    node: Arc<StorageNode>,
    RebuildShards { origin, storage_group, slot, mut pieces }: RebuildShards,
) -> Result<(StoredParts, Vec<Bytes>), RpcError> {
    check_limit("piece count", pieces.len(), MAX_PIECES_PER_READ)?;
    let (map, start_time) = (node.cluster_router.get_map(), Instant::now());
    let group = (map.storage_groups.get(&storage_group))
        .filter(|group| group.scheme.is_coded() && usize::from(slot) < group.scheme.slot_count())
        .ok_or(RpcError::StaleMap)?;
    // Without a shard of its own, the node would fetch as much as the sender.
    let (mut stored_pieces, mut fetched_bytes, mut piece_count) = (Vec::new(), 0, 0);
    for &piece in &pieces {
        if fetched_bytes >= node.options.transfer_batch_bytes {
            break;
        }
        piece_count += 1;
        if let Some(shard) = node.find_part(piece).and_then(|part| part.shard) {
            let data_count = usize::from(shard.data_count);
            fetched_bytes += shard.piece_length as usize / data_count * (data_count - 1);
            stored_pieces.push(piece);
        }
    }
    pieces.truncate(piece_count);

    // The bytes count before they are fetched, so that no work is done for a sender that has given up.
    let member = group.current.members[usize::from(slot)];
    let urgency = Urgency::from_group(&map, group, member).lower_for_decoder();
    let turn = timeout(TRANSFER_TIMEOUT / 2, node.repair_throttle.wait_for_turn(urgency)).await;
    turn.map_err(|_| RpcError::Overloaded)?.consume_bytes(start_time, fetched_bytes).await;

    let shards = recover_shards(&node, &map, origin, group, slot, &stored_pieces).await;
    let mut shards = BTreeMap::from_iter(shards.into_iter().map(|shard| (shard.id, shard)));
    let mut payload = Vec::new();
    let pack_shard = |piece| {
        Vec::from_iter(shards.remove(piece).map(|shard| Some(pack_part(shard, &mut payload))))
    };
    let parts = pieces.iter().map(pack_shard).collect();
    Ok((StoredParts { scope: None, parts }, payload))
}
