//! Fetches fragments from storage nodes, in batches per node, and verifies their checksums.
//!
//! A fragment that one holder fails to deliver is requested from the next (I4). So are the
//! fragments of a slow batch, whose own request stays open.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::iter;

use bytes::Bytes;
use futures::future::Either;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::limits::MAX_FETCH_FRAGMENTS;
use piecelog_proto::storage::{FetchFragments, FetchUnverified, FragmentStatus};
use piecelog_proto::{Error, ErrorKind, NodeId, Result, RpcError, format_error};
use piecelog_rpc::{Call, Payload, poll_first_ready};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::layout::LocatedFragment;
use super::verification::{FragmentError, take_fragment};
use crate::hedge::Transfer;
use crate::placement::compute_rank;
use crate::session::Session;

/// A batch of this size takes no more fragments, so that a large read uses several nodes.
const FULL_BATCH_BYTES: usize = 1 << 20;
/// The small fragments of a fetch count as scattered from this many fragments on.
const MIN_SCATTERED_COUNT: usize = 32;
const MAX_SCATTERED_BYTES: u32 = 16 << 10;
/// Beyond this size of open hedges, only requests to suspected nodes are hedged. The requests of a
/// scan all become slow at once when it reaches uncached data.
const MAX_HEDGED_BYTES: usize = 2 << 20;

type Response = Result<(Vec<FragmentStatus>, Bytes), RpcError>;

/// Returns the data of each fragment, or an error once a fragment has no holder left to ask.
///
/// A piece that some holder lacks may have been replaced by compaction. The last holders of such a
/// piece therefore get only until `retry_time`, or the hedge delay if that is later.
pub(crate) async fn fetch_fragments(
    session: &Session,
    map: &ClusterMap,
    fragments: &[LocatedFragment],
    retry_time: Instant,
    deadline: Instant,
) -> Result<Vec<Bytes>> {
    let mut fetch = Fetch {
        session,
        map,
        fragments,
        retry_time,
        deadline,
        states: vec![FragmentState::default(); fragments.len()],
        missing_count: fragments.len(),
        requests: Vec::new(),
        last_error: None,
    };
    fetch.request_fragments(0..fragments.len(), false)?;
    while fetch.missing_count > 0 {
        let hedge_times = fetch.requests.iter().map(|request| request.hedge_time);
        let (hedge_time, slowest_index) =
            hedge_times.zip(0..).min().expect("every missing fragment has an open request");
        match tokio::time::timeout_at(hedge_time, fetch.wait_for_response()).await {
            Ok((request, response)) => fetch.handle_response(request, response)?,
            Err(_) => fetch.hedge_request(slowest_index)?,
        }
    }
    // An original request that is still open has lost against its hedge.
    for request in fetch.requests.iter().filter(|request| !request.is_hedge) {
        session.placement.lock().suspect_node(request.batch.node);
    }
    Ok(fetch.states.into_iter().filter_map(|state| state.data).collect())
}

struct Fetch<'a> {
    session: &'a Session,
    map: &'a ClusterMap,
    fragments: &'a [LocatedFragment],
    retry_time: Instant,
    deadline: Instant,
    states: Vec<FragmentState>,
    missing_count: usize,
    requests: Vec<OpenRequest<'a>>,
    last_error: Option<RpcError>,
}

#[derive(Clone, Default)]
struct FragmentState {
    data: Option<Bytes>,
    asked_nodes: SmallVec<[NodeId; 2]>,
    open_request_count: usize,
    not_found_count: usize,
    corrupt_count: usize,
    /// Whether an unverified fetch has failed.
    needs_verification: bool,
}

impl FragmentState {
    /// Lets `node` be asked again, and makes every later request a verified one.
    fn require_verification(&mut self, node: NodeId) {
        self.needs_verification = true;
        self.asked_nodes.retain(|asked_node| *asked_node != node);
    }
}

struct Batch {
    node: NodeId,
    fragment_indexes: Vec<usize>,
    byte_count: usize,
}

impl Batch {
    fn new(node: NodeId) -> Self {
        Self { node, fragment_indexes: Vec::new(), byte_count: 0 }
    }

    fn is_open_for(&self, node: NodeId) -> bool {
        self.node == node
            && self.byte_count < FULL_BATCH_BYTES
            && self.fragment_indexes.len() < MAX_FETCH_FRAGMENTS
    }

    fn get_transfer(&self) -> Transfer {
        Transfer::Fetch { byte_count: self.byte_count }
    }
}

struct OpenRequest<'a> {
    session: &'a Session,
    batch: Batch,
    call: Either<Call<FetchFragments>, Call<FetchUnverified>>,
    start_time: Instant,
    hedge_time: Instant,
    is_hedge: bool,
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        *self.session.placement.lock().get_pending_fetch_bytes(self.batch.node) -=
            self.batch.byte_count;
        if self.is_hedge {
            self.session.hedge_policy.lock().hedged_fetch_bytes -= self.batch.byte_count;
        }
    }
}

impl<'a> Fetch<'a> {
    /// Asks one more holder for each of the fragments that is still missing.
    fn request_fragments(
        &mut self,
        fragment_indexes: impl IntoIterator<Item = usize>,
        is_hedge: bool,
    ) -> Result<()> {
        let mut batches: Vec<Batch> = Vec::new();
        for index in fragment_indexes {
            if self.states[index].data.is_some() {
                continue;
            }
            let Some(node) = self.choose_holder(index, &batches) else {
                if self.states[index].open_request_count == 0 {
                    return Err(self.describe_failure(index));
                }
                continue;
            };
            let batch_index = batches.iter().position(|batch| batch.is_open_for(node));
            let batch_index = batch_index.unwrap_or_else(|| {
                batches.push(Batch::new(node));
                batches.len() - 1
            });
            self.add_to_batch(index, &mut batches[batch_index]);
        }
        batches.into_iter().for_each(|batch| self.send_batch(batch, is_hedge));
        Ok(())
    }

    fn add_to_batch(&mut self, fragment_index: usize, batch: &mut Batch) {
        batch.fragment_indexes.push(fragment_index);
        batch.byte_count += self.fragments[fragment_index].span.length as usize;
        self.states[fragment_index].asked_nodes.push(batch.node);
        self.states[fragment_index].open_request_count += 1;
    }

    /// Prefers healthy nodes, then current members, then nodes that get a batch anyway, then the
    /// node with the fewest pending bytes. A client takes all scattered small fragments from the
    /// same holders, so that those which share a disk request or a cached page are read only once.
    fn choose_holder(&self, fragment_index: usize, batches: &[Batch]) -> Option<NodeId> {
        let group = self.map.storage_groups.get(&self.fragments[fragment_index].storage_group)?;
        let mut placement = self.session.placement.lock();
        let seed = placement.generate_seed();
        let is_scattered = self.fragments.len() >= MIN_SCATTERED_COUNT
            && self.fragments[fragment_index].span.length <= MAX_SCATTERED_BYTES;
        let memberships = iter::once(&group.current).chain(&group.previous);
        let candidates = memberships
            .flat_map(|membership| membership.members.iter().copied())
            .filter(|node| !self.states[fragment_index].asked_nodes.contains(node))
            .filter_map(|node| {
                let is_healthy = self.map.nodes.get(&node)?.is_up && !placement.is_suspected(node);
                let is_current = group.current.members.contains(&node);
                let has_batch = batches.iter().any(|batch| batch.is_open_for(node));
                let load = Reverse(*placement.get_pending_fetch_bytes(node));
                let affinity = is_scattered.then(|| placement.rank_node(node));
                Some((
                    is_healthy,
                    is_current,
                    affinity,
                    has_batch,
                    load,
                    compute_rank(seed, node.0),
                    node,
                ))
            });
        candidates.max().map(|(.., node)| node)
    }

    fn send_batch(&mut self, batch: Batch, is_hedge: bool) {
        let endpoint = self.map.get_endpoint(batch.node).expect("the holder is in the map");
        let indexes = batch.fragment_indexes.iter();
        let fragments: Vec<_> = indexes.clone().map(|&index| self.fragments[index].span).collect();
        let (pool, deadline) = (self.session.router.pool(), self.deadline);
        let min_length = self.session.options.min_zero_copy_bytes;
        let is_verified = fragments.iter().all(|fragment| fragment.length < min_length)
            || indexes.clone().any(|&index| self.states[index].needs_verification);
        let call = if is_verified {
            let request = FetchFragments { fragments };
            Either::Left(pool.call_with_payload(&endpoint, &request, Payload::default(), deadline))
        } else {
            let request = FetchUnverified { fragments, min_length };
            Either::Right(pool.call_with_payload(&endpoint, &request, Payload::default(), deadline))
        };
        let start_time = Instant::now();
        let hedge_time =
            start_time + self.session.hedge_policy.lock().get_delay(batch.get_transfer());
        let session = self.session;
        *session.placement.lock().get_pending_fetch_bytes(batch.node) += batch.byte_count;
        if is_hedge {
            session.hedge_policy.lock().hedged_fetch_bytes += batch.byte_count;
        }
        self.requests.push(OpenRequest { session, batch, call, start_time, hedge_time, is_hedge });
    }

    async fn wait_for_response(&mut self) -> (OpenRequest<'a>, Response) {
        let (index, response) = poll_fn(|context| {
            let calls = self.requests.iter_mut().map(|request| &mut request.call);
            poll_first_ready(calls.enumerate(), context)
        })
        .await;
        (self.requests.swap_remove(index), response)
    }

    fn handle_response(&mut self, request: OpenRequest<'_>, response: Response) -> Result<()> {
        let OpenRequest { ref batch, start_time, is_hedge, .. } = request;
        // A node of release 0.1 refuses unverified fetches.
        let is_refused =
            matches!((&request.call, &response), (Either::Right(_), Err(RpcError::Refused(_))));
        for &index in &batch.fragment_indexes {
            self.states[index].open_request_count -= 1;
            if is_refused {
                self.states[index].require_verification(batch.node);
            }
        }
        let mut repeated_indexes = Vec::new();
        match response {
            Ok((statuses, payload)) => {
                repeated_indexes = self.accept_fragments(batch, &statuses, payload);
                let (transfer, latency) = (batch.get_transfer(), start_time.elapsed());
                let mut policy = self.session.hedge_policy.lock();
                // One late response must not take a node's share of a scan away for seconds.
                if latency < policy.get_delay(transfer) {
                    self.session.placement.lock().clear_suspicion(batch.node);
                }
                policy.record_success(transfer, latency, is_hedge);
            }
            Err(RpcError::Failed(error)) if error.kind == ErrorKind::PermissionDenied => {
                return Err(error);
            }
            Err(error) => {
                self.session.placement.lock().suspect_node(batch.node);
                self.last_error = Some(error);
            }
        }
        let indexes = batch.fragment_indexes.iter().copied();
        self.request_fragments(indexes.filter(|index| !repeated_indexes.contains(index)), false)
    }

    /// Returns the indexes of the fragments that the same node is asked for again. It verifies them
    /// this time, so it learns whether it must repair them.
    fn accept_fragments(
        &mut self,
        batch: &Batch,
        statuses: &[FragmentStatus],
        mut payload: Bytes,
    ) -> Vec<usize> {
        let mut repetition = Batch::new(batch.node);
        for (&index, status) in batch.fragment_indexes.iter().zip(statuses) {
            let state = &mut self.states[index];
            match take_fragment(self.fragments[index].span, status, &mut payload) {
                Ok(data) => self.missing_count -= usize::from(state.data.replace(data).is_none()),
                Err(FragmentError::NotFound) => state.not_found_count += 1,
                Err(FragmentError::Corrupt) => state.corrupt_count += 1,
                Err(FragmentError::Mismatch) => {
                    state.require_verification(batch.node);
                    self.add_to_batch(index, &mut repetition);
                }
            }
        }
        let repeated_indexes = repetition.fragment_indexes.clone();
        if !repeated_indexes.is_empty() {
            self.send_batch(repetition, false);
        }
        repeated_indexes
    }

    fn hedge_request(&mut self, request_index: usize) -> Result<()> {
        let now = Instant::now();
        let request = &mut self.requests[request_index];
        request.hedge_time = now + request.start_time.elapsed();

        let is_suspected = self.session.placement.lock().is_suspected(request.batch.node);
        let mut indexes = request.batch.fragment_indexes.clone();
        indexes.retain(|&index| {
            self.states[index].data.is_none() && self.states[index].open_request_count == 1
        });
        let is_outdated = |&index: &usize| {
            self.states[index].not_found_count > 0 && self.choose_holder(index, &[]).is_none()
        };
        if now >= self.retry_time
            && let Some(index) = indexes.iter().copied().find(is_outdated)
        {
            return Err(self.describe_failure(index));
        }
        indexes.retain(|&index| self.choose_holder(index, &[]).is_some());
        let policy = &self.session.hedge_policy;
        let has_capacity = is_suspected || policy.lock().hedged_fetch_bytes < MAX_HEDGED_BYTES;
        if !indexes.is_empty() && has_capacity && policy.lock().try_charge_hedge() {
            self.request_fragments(indexes, true)?;
        }
        Ok(())
    }

    /// The kind is `Corruption` only if every holder has answered, and no copy is intact.
    fn describe_failure(&self, fragment_index: usize) -> Error {
        let LocatedFragment { span, storage_group } = self.fragments[fragment_index];
        let FragmentState { not_found_count, corrupt_count, ref asked_nodes, .. } =
            self.states[fragment_index];
        let message = format!(
            "cannot read piece {} of storage group {storage_group}: of {} holders, \
             {not_found_count} lack it and {corrupt_count} have a corrupt copy",
            span.piece,
            asked_nodes.len()
        );
        if corrupt_count > 0 && corrupt_count + not_found_count == asked_nodes.len() {
            return Error::new(ErrorKind::Corruption, message);
        }
        match &self.last_error {
            Some(cause) => format_error!(Unavailable, "{message}; last failure: {cause}"),
            None => Error::new(ErrorKind::Unavailable, message),
        }
    }
}
