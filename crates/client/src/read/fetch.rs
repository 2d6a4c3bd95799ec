//! Fetches fragments from storage nodes, in batches per node, and verifies their checksums.
//!
//! A fragment that one holder fails to deliver is requested from the next (I4). So are the
//! fragments of a slow batch, whose own request stays open.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::iter;

use bytes::Bytes;
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::limits::MAX_FETCH_FRAGMENTS;
use piecelog_proto::storage::{FetchFragments, FragmentStatus};
use piecelog_proto::{Error, ErrorKind, NodeId, Result, RpcError, format_error};
use piecelog_rpc::{Call, poll_first_ready};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::layout::LocatedFragment;
use crate::hedge::Transfer;
use crate::placement::compute_rank;
use crate::session::Session;

/// A batch of this size takes no more fragments, so that a large read uses several nodes.
const FULL_BATCH_BYTES: usize = 1 << 20;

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
}

struct Batch {
    node: NodeId,
    fragment_indexes: Vec<usize>,
    byte_count: usize,
}

impl Batch {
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
    call: Call<FetchFragments>,
    start_time: Instant,
    hedge_time: Instant,
    is_hedge: bool,
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        *self.session.placement.lock().get_pending_fetch_bytes(self.batch.node) -=
            self.batch.byte_count;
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
                batches.push(Batch { node, fragment_indexes: Vec::new(), byte_count: 0 });
                batches.len() - 1
            });
            batches[batch_index].fragment_indexes.push(index);
            batches[batch_index].byte_count += self.fragments[index].span.length as usize;
            self.states[index].asked_nodes.push(node);
            self.states[index].open_request_count += 1;
        }
        batches.into_iter().for_each(|batch| self.send_batch(batch, is_hedge));
        Ok(())
    }

    /// Prefers healthy nodes, then current members, then nodes that get a batch anyway, then the
    /// node with the fewest pending bytes.
    fn choose_holder(&self, fragment_index: usize, batches: &[Batch]) -> Option<NodeId> {
        let group = self.map.storage_groups.get(&self.fragments[fragment_index].storage_group)?;
        let mut placement = self.session.placement.lock();
        let seed = placement.generate_seed();
        let memberships = iter::once(&group.current).chain(&group.previous);
        let candidates = memberships
            .flat_map(|membership| membership.members)
            .filter(|node| !self.states[fragment_index].asked_nodes.contains(node))
            .filter_map(|node| {
                let is_healthy = self.map.nodes.get(&node)?.is_up && !placement.is_suspected(node);
                let is_current = group.current.members.contains(&node);
                let has_batch = batches.iter().any(|batch| batch.is_open_for(node));
                let load = Reverse(*placement.get_pending_fetch_bytes(node));
                Some((is_healthy, is_current, has_batch, load, compute_rank(seed, node.0), node))
            });
        candidates.max().map(|(.., node)| node)
    }

    fn send_batch(&mut self, batch: Batch, is_hedge: bool) {
        let endpoint = self.map.get_endpoint(batch.node).expect("the holder is in the map");
        let fragments = batch.fragment_indexes.iter().map(|&index| self.fragments[index].span);
        let request = FetchFragments { fragments: fragments.collect() };
        let pool = self.session.router.pool();
        let call = pool.call_with_payload(&endpoint, &request, Bytes::new(), self.deadline);
        let start_time = Instant::now();
        let hedge_time =
            start_time + self.session.hedge_policy.lock().get_delay(batch.get_transfer());
        let session = self.session;
        *session.placement.lock().get_pending_fetch_bytes(batch.node) += batch.byte_count;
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
        for &index in &batch.fragment_indexes {
            self.states[index].open_request_count -= 1;
        }
        match response {
            Ok((statuses, payload)) => {
                self.accept_fragments(batch, &statuses, payload);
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
        self.request_fragments(batch.fragment_indexes.iter().copied(), false)
    }

    fn accept_fragments(&mut self, batch: &Batch, statuses: &[FragmentStatus], mut payload: Bytes) {
        for (&index, status) in batch.fragment_indexes.iter().zip(statuses) {
            let state = &mut self.states[index];
            match *status {
                FragmentStatus::NotFound => state.not_found_count += 1,
                FragmentStatus::Corrupt => state.corrupt_count += 1,
                FragmentStatus::Found { checksum } => {
                    let length = self.fragments[index].span.length as usize;
                    let data = payload.split_to(length.min(payload.len()));
                    if data.len() != length || compute_checksum(&data) != checksum {
                        state.corrupt_count += 1;
                    } else if state.data.is_none() {
                        state.data = Some(data);
                        self.missing_count -= 1;
                    }
                }
            }
        }
    }

    fn hedge_request(&mut self, request_index: usize) -> Result<()> {
        let now = Instant::now();
        let request = &mut self.requests[request_index];
        request.hedge_time = now + request.start_time.elapsed();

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
        if !indexes.is_empty() && self.session.hedge_policy.lock().try_charge_hedge() {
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
