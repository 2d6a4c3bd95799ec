//! Forwards the requests of clients to other nodes.
//!
//! A request is relayed when its frame names another node as the recipient. In a large cluster, a
//! leader thus serves a few dozen connections instead of thousands, with several requests per
//! packet, and a new leader needs no handshake with any client. In any cluster, a client
//! thus reaches a leader from which only it is cut off.
//!
//! A relay checks the client's role, sends each attempt at most once, and returns its outcome
//! unchanged. `Refused` therefore still proves that the attempt had no effect (I2).

pub(crate) mod detour;
pub(crate) mod identity;
mod leader_watches;
pub(crate) mod route;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::consensus::WaitForLeader;
use piecelog_proto::log::{
    AcquirePin, CloseLease, CommitRequest, GetFileStatus, OpenLease, RenewLease,
};
use piecelog_proto::namespace::Lookup;
use piecelog_proto::publication::MAX_POLL_TIMEOUT;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{NodeId, Request, RpcError};
use piecelog_runtime::Task;
use piecelog_runtime::sync::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use self::identity::call_for_peer;
use self::leader_watches::LeaderWatches;
use crate::{Call, ClusterRouter, Responder, Router};

/// Requests accumulate while this many batches to their recipient are unanswered.
const MAX_OPEN_BATCH_COUNT: usize = 2;
/// An unanswered batch delays later requests for at most this long.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_QUEUED_REQUEST_COUNT: usize = 4096;
/// A client repeats an attempt that ends after this time, although a slow leader may still have it.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit for unanswered requests outside batches. They count toward the recipient's limit for
/// this node's connection, most of which must remain for the node's own requests.
const MAX_SINGLE_REQUEST_COUNT: usize = 16_384;

/// Every client sends these requests, so every node relays them, in batches.
macro_rules! define_relayed_requests {
    ($($request:ty),*) => {
        const BATCHED_METHODS: &[u16] = &[$(<$request>::METHOD),*];

        /// Makes the node of `router` a relay, which uses the connections of `cluster_router`. It
        /// also relays every other request of clients for which it has a handler.
        pub fn register_relay(router: &mut Router, cluster_router: &ClusterRouter) {
            router.set_relay(Relay {
                router: cluster_router.clone(),
                queues: Mutex::default(),
                leader_watches: LeaderWatches::default(),
                single_requests: Arc::new(Semaphore::new(MAX_SINGLE_REQUEST_COUNT)),
            });
            router.add_relay_route::<GetStorageStatus>();
            router.set_relay_route(Relay::forward_leader_watch);
            $(router.add_relay_route::<$request>();)*
        }
    };
}

define_relayed_requests!(
    Lookup,
    GetFileStatus,
    OpenLease,
    RenewLease,
    CloseLease,
    CommitRequest,
    AcquirePin
);

/// Sends one request when it is first polled, and then passes the response on.
type Forwarding = BoxFuture<'static, ()>;

pub(crate) struct Relay {
    router: ClusterRouter,
    queues: Mutex<BTreeMap<NodeId, (mpsc::Sender<Forwarding>, Task)>>,
    leader_watches: LeaderWatches,
    single_requests: Arc<Semaphore>,
}

impl Relay {
    fn get_endpoint(&self, recipient: NodeId) -> Result<Endpoint, RpcError> {
        let endpoint = self.router.get_map().get_endpoint(recipient);
        endpoint
            .ok_or_else(|| RpcError::Refused(format!("the relay does not know node {recipient}")))
    }

    fn forward_leader_watch(
        &self,
        recipient: NodeId,
        request: WaitForLeader,
        responder: Responder<WaitForLeader>,
    ) {
        match self.get_endpoint(recipient) {
            Ok(endpoint) => self.leader_watches.forward_request(
                self.router.pool(),
                &endpoint,
                request,
                responder,
            ),
            Err(error) => responder.respond(Err(error)),
        }
    }

    pub(crate) fn forward_request<R: Request>(
        &self,
        recipient: NodeId,
        request: R,
        responder: Responder<R>,
    ) {
        let endpoint = match self.get_endpoint(recipient) {
            Ok(endpoint) => endpoint,
            Err(error) => return responder.respond(Err(error)),
        };
        let pool = self.router.pool().clone();
        if !BATCHED_METHODS.contains(&R::METHOD) {
            let Ok(permit) = self.single_requests.clone().try_acquire_owned() else {
                return responder.respond(Err(RpcError::Overloaded));
            };
            let deadline = Instant::now() + MAX_POLL_TIMEOUT + FORWARD_TIMEOUT;
            let call = call_for_peer(&pool, &endpoint, &request, responder.peer(), deadline);
            let forwarding = async move {
                forward_response(call, responder).await;
                drop(permit);
            };
            return pool.environment().spawn(forwarding).detach();
        }
        let mut queues = self.queues.lock();
        if !queues.contains_key(&recipient) {
            let map = self.router.get_map();
            queues.retain(|node, _| map.nodes.contains_key(node));
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
            queues.insert(recipient, (sender, pool.environment().spawn(forward_batches(receiver))));
        }
        let Ok(permit) = queues[&recipient].0.try_reserve() else {
            return responder.respond(Err(RpcError::Overloaded));
        };
        permit.send(Box::pin(async move {
            let deadline = Instant::now() + FORWARD_TIMEOUT;
            let call = call_for_peer(&pool, &endpoint, &request, responder.peer(), deadline);
            drop(request);
            forward_response(call, responder).await;
        }));
    }
}

async fn forward_response<R: Request>(mut call: Call<R>, mut responder: Responder<R>) {
    let result = (&mut call).await.and_then(|(response, payload)| {
        let describe_error = || RpcError::Interrupted("a relay forwards no payload".into());
        payload.is_empty().then_some(response).ok_or_else(describe_error)
    });
    responder.set_revision(call.get_revision());
    responder.respond(result);
}

/// The requests of a batch are queued within one poll, so the connection writes them together.
async fn forward_batches(mut receiver: mpsc::Receiver<Forwarding>) {
    let mut calls = FuturesUnordered::new();
    let mut batch = Vec::new();
    // The send times of the batches since the last one that got a response.
    let mut open_batches = VecDeque::<Instant>::new();
    loop {
        let is_blocked = open_batches.len() >= MAX_OPEN_BATCH_COUNT;
        let oldest_time = open_batches.front().copied().unwrap_or_else(Instant::now);
        tokio::select! {
            biased;
            Some(send_time) = calls.next() => open_batches.retain(|&time| time > send_time),
            _ = receiver.recv_many(&mut batch, MAX_QUEUED_REQUEST_COUNT), if !is_blocked => {
                let send_time = Instant::now();
                open_batches.push_back(send_time);
                calls.extend(batch.drain(..).map(|call| call.map(move |()| send_time)));
            }
            () = tokio::time::sleep_until(oldest_time + MAX_BATCH_DELAY), if is_blocked => {
                open_batches.pop_front();
            }
        }
    }
}
