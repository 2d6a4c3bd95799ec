//! Fetches fragments from storage nodes: sends the batches of a [`FetchPlanner`], and times them.
//!
//! The fragments of a slow batch are also requested from other nodes, while its request stays open.

mod data;
mod fragment;
mod planner;
#[cfg(test)]
mod tests;

use std::future::poll_fn;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::storage::{FetchParts, FragmentStatus};
use piecelog_proto::{ErrorKind, Result, RpcError, format_error};
use piecelog_rpc::{Payload, poll_first_ready};
use tokio::time::Instant;

use super::layout::LocatedFragment;
use crate::hedge::{HedgeTimer, Transfer};
use crate::peers::Health;
use crate::session::Session;
use planner::{Batch, FetchPlanner};

pub(crate) use data::FragmentData;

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
) -> Result<Vec<FragmentData>> {
    let seeds = session.placement.lock().generate_seeds();
    let planner = FetchPlanner::new(map, &session.peers.lock(), fragments, seeds)?;
    let mut fetch = Fetch { session, map, planner, requests: Vec::new(), last_error: None };
    if let Err(error) = fetch.run_requests(retry_time, deadline).await {
        return Err(match fetch.last_error {
            Some(cause) if error.kind == ErrorKind::Unavailable => {
                format_error!(Unavailable, "{error}; last failure: {cause}")
            }
            _ => error,
        });
    }
    for request in fetch.requests.iter().filter(|request| request.was_hedged) {
        session.hedge_policy.lock().refund_fetch_hedge();
        session.peers.lock().record_slow_fetch(request.batch.node);
    }
    Ok(fetch.planner.into_data())
}

struct Fetch<'a> {
    session: &'a Session,
    map: &'a ClusterMap,
    planner: FetchPlanner<'a>,
    requests: Vec<OpenRequest<'a>>,
    last_error: Option<RpcError>,
}

/// An open request counts toward the load of its node until it is dropped.
struct OpenRequest<'a> {
    session: &'a Session,
    batch: Batch,
    call: BoxFuture<'static, Response>,
    timer: HedgeTimer,
    /// Whether the request replaces a slow one.
    is_hedge: bool,
    /// Whether this is an original request, and hedges have been sent to replace it.
    was_hedged: bool,
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.session.peers.lock().record_fetch_end(self.batch.node, self.batch.byte_count);
        if self.is_hedge {
            self.session.hedge_policy.lock().hedged_fetch_bytes -= self.batch.byte_count;
        }
    }
}

impl Fetch<'_> {
    async fn run_requests(&mut self, retry_time: Instant, deadline: Instant) -> Result<()> {
        self.send_due_batches(false, deadline);
        while !self.planner.is_complete() {
            let due_times = self.requests.iter().map(|request| request.timer.due_time);
            let (due_time, slowest_index) =
                due_times.zip(0..).min().expect("every missing fragment has an open request");
            let response = poll_fn(|context| {
                let calls = self.requests.iter_mut().map(|request| &mut request.call);
                poll_first_ready(calls.enumerate(), context)
            });
            let result = tokio::time::timeout_at(due_time, response).await;
            let is_timeout = result.is_err();
            match result {
                Ok((index, response)) => self.handle_response(index, response)?,
                Err(_) => self.handle_timeout(slowest_index, retry_time)?,
            }
            self.send_due_batches(is_timeout, deadline);
        }
        Ok(())
    }

    fn send_due_batches(&mut self, is_hedge: bool, deadline: Instant) {
        let session = self.session;
        for batch in std::mem::take(&mut self.planner.due_batches) {
            let call = self.start_call(&batch, deadline);
            session.peers.lock().record_fetch_start(batch.node, batch.byte_count);
            let mut policy = session.hedge_policy.lock();
            policy.hedged_fetch_bytes += if is_hedge { batch.byte_count } else { 0 };
            let delay = policy.get_delay(Transfer::Fetch { byte_count: batch.byte_count });
            let (timer, was_hedged) = (HedgeTimer::new(Instant::now(), delay), false);
            self.requests.push(OpenRequest { session, batch, call, timer, is_hedge, was_hedged });
        }
    }

    fn start_call(&self, batch: &Batch, deadline: Instant) -> BoxFuture<'static, Response> {
        let endpoint = self.map.get_endpoint(batch.node).expect("the holder is in the map");
        let (pool, parts) = (self.session.router.pool(), self.planner.list_requests(batch));
        let min_length = if batch.needs_verification {
            u32::MAX
        } else {
            self.session.options.min_zero_copy_bytes
        };
        let capabilities =
            pool.get_restricted_token_id().map(|_| self.planner.list_capabilities(batch));
        let request =
            FetchParts { parts, min_length, capabilities: capabilities.unwrap_or_default() };
        pool.call_with_payload(&endpoint, &request, Payload::default(), deadline).boxed()
    }

    fn handle_response(&mut self, request_index: usize, response: Response) -> Result<()> {
        let OpenRequest { ref batch, timer, was_hedged, .. } =
            self.requests.swap_remove(request_index);
        match &response {
            Ok(_) => {
                let transfer = Transfer::Fetch { byte_count: batch.byte_count };
                let latency = timer.start_time.elapsed();
                let is_timely = self.session.hedge_policy.lock().record_success(transfer, latency);
                if was_hedged && self.planner.is_superseded(batch) {
                    self.session.hedge_policy.lock().refund_fetch_hedge();
                } else if is_timely {
                    self.session.peers.lock().record_timely_fetch(batch.node);
                }
            }
            Err(RpcError::Failed(error)) if error.kind == ErrorKind::PermissionDenied => {
                return Err(error.clone());
            }
            Err(error) => {
                let mut peers = self.session.peers.lock();
                match error {
                    RpcError::Overloaded => peers.record_slow_fetch(batch.node),
                    _ => peers.record_health(batch.node, Health::Failed),
                }
                self.last_error = Some(error.clone());
            }
        }
        self.planner.record_response(batch, response.unwrap_or_default());
        self.planner.replace_queries(batch, &self.session.peers.lock())
    }

    fn handle_timeout(&mut self, request_index: usize, retry_time: Instant) -> Result<()> {
        let OpenRequest { batch, timer, is_hedge, was_hedged, .. } =
            &mut self.requests[request_index];
        timer.postpone_expiry();
        let peers = self.session.peers.lock();
        let has_hedges = self.planner.hedge_batch(batch, &peers, || {
            let mut policy = self.session.hedge_policy.lock();
            let is_suspected = peers.get_health(self.map, batch.node).is_suspected();
            (is_suspected || policy.hedged_fetch_bytes < MAX_HEDGED_BYTES)
                && policy.try_charge_fetch_hedge()
        });
        *was_hedged |= has_hedges && !*is_hedge;
        if Instant::now() >= retry_time {
            self.planner.check_missing_pieces(batch)?;
        }
        Ok(())
    }
}
