//! The means to answer one request, from any task.

use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use piecelog_proto::{Request, RpcError};
use serde::Serialize;

use crate::frame::{FrameHeader, OutboundFrame};
use crate::send_queue::SendQueue;
use crate::statistics::RequestTimer;
use crate::{Payload, Peer};

/// Answers a request of type `R`. Dropping it answers `Interrupted`.
pub struct Responder<R> {
    channel: ResponseChannel,
    timer: Option<RequestTimer>,
    request_type: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub(crate) fn new(channel: ResponseChannel, timer: Option<RequestTimer>) -> Self {
        Self { channel, timer, request_type: PhantomData }
    }

    /// For a relayed request this is the relay, so it must not decide what a client may do.
    pub fn peer(&self) -> &Arc<Peer> {
        &self.channel.peer
    }

    /// Returns whether a response can no longer reach the caller.
    pub fn is_closed(&self) -> bool {
        self.channel.queue.strong_count() == 0
    }

    /// Queues the response without blocking.
    pub fn respond(mut self, result: Result<R::Response, RpcError>) {
        match result {
            Ok(response) => self.respond_with_payload(response, Payload::default()),
            Err(error) => {
                self.stop_timer(true);
                self.channel.reject_request(error);
            }
        }
    }

    pub fn respond_with_payload(mut self, response: R::Response, payload: impl Into<Payload>) {
        self.stop_timer(false);
        self.channel.send_result(Ok(response), payload.into());
    }

    fn stop_timer(&mut self, is_error: bool) {
        if let Some(timer) = self.timer.take() {
            timer.record_response(is_error);
        }
    }
}

/// The untyped part of a [`Responder`].
pub(crate) struct ResponseChannel {
    /// The number of weak references to a queue is the number of its unanswered requests.
    pub(crate) queue: Weak<SendQueue>,
    pub(crate) peer: Arc<Peer>,
    /// 0 if the request is answered or expects no response.
    pub(crate) call_id: u64,
}

impl ResponseChannel {
    pub(crate) fn reject_request(mut self, error: impl Into<RpcError>) {
        self.send_error(error.into());
    }

    fn send_error(&mut self, error: RpcError) {
        self.send_result(Err::<(), _>(error), Payload::default());
    }

    fn send_result(&mut self, result: Result<impl Serialize, RpcError>, payload: Payload) {
        if self.call_id != 0
            && let Some(queue) = self.queue.upgrade()
        {
            let header = FrameHeader { call_id: self.call_id, ..FrameHeader::default() };
            match OutboundFrame::encode(header, &result, payload) {
                Ok(frame) => queue.push_frame(frame),
                Err(error) => self.send_error(RpcError::Interrupted(error.message)),
            }
        }
        self.call_id = 0;
    }
}

impl Drop for ResponseChannel {
    fn drop(&mut self) {
        if self.call_id != 0 {
            self.send_error(RpcError::Interrupted("the node abandoned the request".into()));
        }
    }
}
