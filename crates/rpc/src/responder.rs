//! The means to answer one request, from any task.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use piecelog_proto::{Request, RpcError, codec};

use crate::frame::{FrameHeader, OutboundFrame};
use crate::send_queue::SendQueue;
use crate::statistics::RequestTimer;
use crate::{Payload, Peer};

/// Answers a request of type `R`. Dropping it answers `Interrupted`.
pub struct Responder<R> {
    channel: ResponseChannel,
    timer: Option<RequestTimer>,
    revision: u64,
    revision_source: Option<Arc<AtomicU64>>,
    request_type: PhantomData<fn(R)>,
}

impl<R: Request> Responder<R> {
    pub(crate) fn new(channel: ResponseChannel, timer: Option<RequestTimer>) -> Self {
        Self { channel, timer, revision: 0, revision_source: None, request_type: PhantomData }
    }

    /// For a relayed request, the grant is that of the relay, so it must not decide what a client may do.
    pub fn peer(&self) -> &Arc<Peer> {
        &self.channel.peer
    }

    /// Returns whether a response can no longer reach the caller.
    pub fn is_closed(&self) -> bool {
        self.channel.queue.strong_count() == 0
    }

    /// Sets the revision that the response carries. See [`crate::SeenRevisions`].
    pub fn set_revision(&mut self, revision: u64) {
        self.revision = revision;
    }

    /// Like [`Self::set_revision`], with the value that `source` has at the time of the response.
    pub fn set_revision_source(&mut self, source: Arc<AtomicU64>) {
        self.revision_source = Some(source);
    }

    /// Queues the response without blocking.
    pub fn respond(mut self, result: Result<R::Response, RpcError>) {
        match result {
            Ok(response) => self.respond_with_payload(response, Payload::default()),
            Err(error) => {
                self.stop_timer(true);
                let revision = self.get_revision();
                self.channel.send_error(error, revision);
            }
        }
    }

    pub fn respond_with_payload(mut self, response: R::Response, payload: impl Into<Payload>) {
        self.stop_timer(false);
        let revision = self.get_revision();
        self.channel.send_body(
            |body| R::encode_response(&response, body),
            payload.into(),
            revision,
        );
    }

    fn get_revision(&self) -> u64 {
        self.revision_source.as_ref().map_or(self.revision, |source| source.load(Ordering::Relaxed))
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
        self.send_error(error.into(), 0);
    }

    fn send_error(&mut self, error: RpcError, revision: u64) {
        let encode_error = |body: &mut Vec<u8>| codec::encode_into(&Err::<(), _>(error), body);
        self.send_body(encode_error, Payload::default(), revision);
    }

    fn send_body(
        &mut self,
        write_body: impl FnOnce(&mut Vec<u8>),
        payload: Payload,
        revision: u64,
    ) {
        if self.call_id != 0
            && let Some(queue) = self.queue.upgrade()
        {
            let header = FrameHeader { call_id: self.call_id, revision, ..FrameHeader::default() };
            match OutboundFrame::build(header, write_body, payload) {
                Ok(frame) => queue.push_frame(frame),
                Err(error) => self.send_error(RpcError::Interrupted(error.message), 0),
            }
        }
        self.call_id = 0;
    }
}

impl Drop for ResponseChannel {
    fn drop(&mut self) {
        if self.call_id != 0 {
            self.send_error(RpcError::Interrupted("the node abandoned the request".into()), 0);
        }
    }
}
