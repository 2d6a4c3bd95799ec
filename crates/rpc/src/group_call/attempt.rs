//! One unanswered message of a group call: its request, or a watch for the leader.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::consensus::{KnownLeader, WaitForLeader};
use piecelog_proto::{ErrorKind, NodeId, Request, RpcError};
use tokio::time::Instant;

use crate::{Call, ConnectionPool, Payload};

/// A watch answers with `NotLeader`, also if it names its recipient.
pub(super) type Answer<R> = Result<<R as Request>::Response, RpcError>;

/// How one attempt travels.
pub(super) struct Route {
    pub(super) node: NodeId,
    /// The address of `node`, or of a relay.
    pub(super) address: Arc<str>,
    pub(super) is_detour: bool,
    pub(super) start_time: Instant,
    /// `None` unless the attempt is a watch.
    pub(super) watched_leader: Option<KnownLeader>,
}

impl Route {
    pub(super) fn new(node: NodeId, address: Arc<str>, is_detour: bool) -> Self {
        Self { node, address, is_detour, start_time: Instant::now(), watched_leader: None }
    }

    pub(super) fn has_same_hops(&self, other: &Self) -> bool {
        self.node == other.node && self.address == other.address
    }

    /// Returns `None` unless the attempt is a watch that the recipient may hold.
    pub(super) fn get_held_leader(&self) -> Option<KnownLeader> {
        self.watched_leader.filter(|&known| known != KnownLeader::Unknown)
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: Some(self.node), address: self.address.clone() }
    }
}

enum Message<R> {
    Request(Call<R>),
    Watch(Call<WaitForLeader>),
}

pub(super) struct Attempt<R> {
    pub(super) route: Route,
    message: Message<R>,
}

impl<R: Request> Attempt<R> {
    pub(super) fn send_request(
        pool: &ConnectionPool,
        route: Route,
        request: &R,
        deadline: Instant,
    ) -> Self {
        let call =
            pool.call_with_payload(&route.get_endpoint(), request, Payload::default(), deadline);
        Self { route, message: Message::Request(call) }
    }

    pub(super) fn send_watch(
        pool: &ConnectionPool,
        route: Route,
        request: WaitForLeader,
        deadline: Instant,
    ) -> Self {
        let call =
            pool.call_with_payload(&route.get_endpoint(), &request, Payload::default(), deadline);
        let route = Route { watched_leader: Some(request.known), ..route };
        Self { route, message: Message::Watch(call) }
    }

    pub(super) fn is_held(&self) -> bool {
        self.route.get_held_leader().is_some()
    }

    /// Cancels the attempt. Returns true if it cannot have an effect.
    pub(super) fn withdraw(self) -> bool {
        match self.message {
            Message::Request(call) => call.withdraw(),
            Message::Watch(_) => true,
        }
    }

    pub(super) fn get_revision(&self) -> u64 {
        match &self.message {
            Message::Request(call) => call.get_revision(),
            Message::Watch(_) => 0,
        }
    }
}

impl<R: Request> Future for Attempt<R> {
    type Output = Answer<R>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match &mut self.message {
            Message::Request(call) => call.poll_unpin(context).map_ok(|(response, _)| response),
            Message::Watch(call) => call.poll_unpin(context).map(|result| match result {
                Ok((leader, _)) => Err(RpcError::NotLeader { leader }),
                // `Failed` would count as proof that the request itself was not applied (I2).
                Err(RpcError::Failed(error)) if error.kind != ErrorKind::PermissionDenied => {
                    Err(RpcError::Refused(error.message))
                }
                Err(error) => Err(error),
            }),
        }
    }
}
