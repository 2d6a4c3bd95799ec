//! Merges the equal `WaitForLeader` requests of a relay's clients, so that the load on a member
//! during an election does not depend on the number of clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::NodeId;
use piecelog_proto::RpcError;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::consensus::WaitForLeader;
use piecelog_runtime::sync::Mutex;
use tokio::time::Instant;

use super::{FORWARD_TIMEOUT, MAX_SINGLE_REQUEST_COUNT};
use crate::{ConnectionPool, Responder};

#[derive(Default)]
pub(super) struct LeaderWatches(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    responders: BTreeMap<(Option<NodeId>, WaitForLeader), Vec<Responder<WaitForLeader>>>,
    responder_count: usize,
}

impl LeaderWatches {
    pub(super) fn forward_request(
        &self,
        pool: &ConnectionPool,
        endpoint: &Endpoint,
        request: WaitForLeader,
        responder: Responder<WaitForLeader>,
    ) {
        let mut state = self.0.lock();
        if state.responder_count >= MAX_SINGLE_REQUEST_COUNT {
            return responder.respond(Err(RpcError::Overloaded));
        }
        state.responder_count += 1;
        let key = (endpoint.node, request);
        let responders = state.responders.entry(key).or_default();
        responders.push(responder);
        if responders.len() > 1 {
            return;
        }
        drop(state);
        let call = pool.call(endpoint, &request, Instant::now() + FORWARD_TIMEOUT);
        let state = self.0.clone();
        let forwarding = async move {
            let result = call.await;
            let mut state = state.lock();
            let responders = state.responders.remove(&key).unwrap_or_default();
            state.responder_count -= responders.len();
            drop(state);
            responders.into_iter().for_each(|responder| responder.respond(result.clone()));
        };
        pool.environment().spawn(forwarding).detach();
    }
}
