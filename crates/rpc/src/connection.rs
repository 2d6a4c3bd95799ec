//! The calling side of one connection.
//!
//! A request is written at most once, so the transport never repeats an attempt (I2). A call fails
//! with `Refused` only if its frame was withdrawn before the writer took it.

use std::io;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use piecelog_proto::{Request, RpcError};
use piecelog_runtime::sync::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep};

use crate::Payload;
use crate::frame::{FrameHeader, InboundFrame, OutboundFrame};
use crate::handshake::HandshakeError;
use crate::send_queue::SendQueue;
use crate::transport::Transport;

/// Silence is counted in ticks, not elapsed time, so that a pause of this process does not count.
const KEEPALIVE_TICK: Duration = Duration::from_secs(2);
/// An idle connection sends a keepalive after this many silent ticks.
const IDLE_TICK_COUNT: u32 = 15;
/// A connection with pending calls sends a keepalive after this many ticks without a received frame,
/// because only a sent frame reveals that the peer has rebooted.
const WAITING_TICK_COUNT: u32 = 2;
/// A connection fails after this many silent ticks that follow a sent frame.
const TIMEOUT_TICK_COUNT: u32 = 5;

/// A first handshake may take this long before the connection counts as silent. Thousands of clients
/// may start together, and avoiding the node would only add handshakes with others.
const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// The first handshake with the address began recently and is in progress.
    Connecting,
    /// Neither requests nor a keepalive have been answered.
    Silent,
    /// The connection works, has failed or does not exist.
    Other,
}

type Response = Result<InboundFrame, RpcError>;

pub(crate) struct Connection {
    address: Arc<str>,
    max_queued_bytes: usize,
    queue: SendQueue,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    pending_calls: FxHashMap<u64, oneshot::Sender<Response>>,
    failure: Option<Failure>,
    /// When the handshake began, if it is in progress and is the first with the address.
    handshake_time: Option<Instant>,
    has_received_frame: bool,
    /// When the first frame was queued after the last one arrived.
    unanswered_time: Option<Instant>,
    /// When a caller sent a keepalive, unless a frame has arrived since.
    keepalive_time: Option<Instant>,
    /// The ticks since `unanswered_time` last changed or a frame arrived.
    silent_tick_count: u32,
}

impl State {
    fn record_sent_frame(&mut self) {
        if self.unanswered_time.is_none() {
            (self.unanswered_time, self.silent_tick_count) = (Some(Instant::now()), 0);
        }
    }
}

#[derive(Clone)]
pub(crate) struct Failure {
    pub(crate) time: Instant,
    pub(crate) cause: HandshakeError,
}

impl Connection {
    pub(crate) fn new(address: Arc<str>, max_queued_bytes: usize, is_first: bool) -> Self {
        let state =
            Mutex::new(State { handshake_time: is_first.then(Instant::now), ..State::default() });
        Self { address, max_queued_bytes, queue: SendQueue::default(), state }
    }

    pub(crate) fn finish_connecting(&self) {
        self.state.lock().handshake_time = None;
    }

    /// Queues a request. `header.call_id` must be positive and unique on this connection.
    pub(crate) fn start_call<R: Request>(
        self: Arc<Self>,
        header: FrameHeader,
        request: &R,
        payload: Payload,
        deadline: Instant,
    ) -> Call<R> {
        let (sender, response) = oneshot::channel();
        let refusal = self.send_request(header, request, payload, Some(sender)).err();
        let timeout = Box::pin(tokio::time::sleep_until(deadline));
        Call {
            connection: self,
            call_id: header.call_id,
            refusal,
            response,
            revision: 0,
            timeout,
            request_type: PhantomData,
        }
    }

    pub(crate) fn send_request(
        &self,
        header: FrameHeader,
        request: &impl Request,
        payload: Payload,
        response_sender: Option<oneshot::Sender<Response>>,
    ) -> Result<(), RpcError> {
        let frame = OutboundFrame::build(header, |body| request.encode_body(body), payload)?;
        if self.queue.count_class_bytes(&frame) >= self.max_queued_bytes {
            return Err(RpcError::Overloaded);
        }
        let mut state = self.state.lock();
        if let Some(failure) = &state.failure {
            return Err(self.describe_refusal(&failure.cause));
        }
        state.pending_calls.extend(response_sender.map(|sender| (header.call_id, sender)));
        state.record_sent_frame();
        self.queue.push_frame(frame);
        Ok(())
    }

    pub(crate) fn probe_state(&self, timeout: Duration) -> ConnectionState {
        let has_expired =
            |time: Option<Instant>| time.is_some_and(|time| time.elapsed() >= timeout);
        let mut state = self.state.lock();
        if state.handshake_time.is_some_and(|time| time.elapsed() < HANDSHAKE_GRACE_PERIOD) {
            return ConnectionState::Connecting;
        }
        if state.failure.is_some() || !has_expired(state.unanswered_time) {
            return ConnectionState::Other;
        }
        // The unanswered request may be a long poll, or wait for a disk.
        self.queue_keepalive(&mut state);
        if has_expired(state.keepalive_time) {
            ConnectionState::Silent
        } else {
            ConnectionState::Other
        }
    }

    pub(crate) fn send_keepalive(&self) {
        self.queue_keepalive(&mut self.state.lock());
    }

    fn queue_keepalive(&self, state: &mut State) {
        if state.keepalive_time.is_none() && state.failure.is_none() {
            state.keepalive_time = Some(Instant::now());
            state.record_sent_frame();
            self.queue.push_frame(OutboundFrame::encode_keepalive());
        }
    }

    pub(crate) fn is_responsive(&self) -> bool {
        let state = self.state.lock();
        state.has_received_frame && state.failure.is_none() && state.keepalive_time.is_none()
    }

    pub(crate) fn is_unreachable(&self, timeout: Duration) -> bool {
        let state = self.state.lock();
        state.failure.is_some()
            || state.keepalive_time.is_some_and(|time| time.elapsed() >= timeout)
    }

    pub(crate) fn get_failure(&self) -> Option<Failure> {
        self.state.lock().failure.clone()
    }

    pub(crate) fn count_queued_bytes(&self) -> usize {
        self.queue.count_bytes()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.state.lock().pending_calls.is_empty() && self.queue.count_bytes() == 0
    }

    /// Transfers frames until the stream fails.
    pub(crate) async fn transfer_frames(&self, mut transport: Transport) -> io::Error {
        let deliver_response = |frame| self.deliver_response(frame);
        tokio::select! {
            biased;
            error = transport.transfer_frames(&self.queue, usize::MAX, deliver_response) => error,
            error = self.monitor_liveness() => error,
        }
    }

    /// Fails every pending and later call. The writer must have stopped.
    pub(crate) fn fail_calls(&self, cause: HandshakeError) {
        let mut state = self.state.lock();
        for frame in self.queue.withdraw_all_frames() {
            if let Some(sender) = state.pending_calls.remove(&frame.call_id) {
                let _ = sender.send(Err(self.describe_refusal(&cause)));
            }
        }
        for (_, sender) in state.pending_calls.drain() {
            let _ = sender.send(Err(RpcError::Interrupted(format!("{}: {cause}", self.address))));
        }
        state.failure = Some(Failure { time: Instant::now(), cause });
    }

    fn describe_refusal(&self, cause: &HandshakeError) -> RpcError {
        match cause {
            HandshakeError::Rejected(error @ RpcError::Failed(_)) => error.clone(),
            _ => RpcError::Refused(format!("{}: {cause}", self.address)),
        }
    }

    fn deliver_response(&self, frame: InboundFrame) {
        let mut state = self.state.lock();
        (state.unanswered_time, state.keepalive_time, state.silent_tick_count) = (None, None, 0);
        state.has_received_frame = true;
        let sender = state.pending_calls.remove(&frame.header.call_id);
        drop(state);
        if let Some(sender) = sender {
            let _ = sender.send(Ok(frame));
        }
    }

    async fn monitor_liveness(&self) -> io::Error {
        loop {
            tokio::time::sleep(KEEPALIVE_TICK).await;
            let mut state = self.state.lock();
            state.silent_tick_count += 1;
            match (state.unanswered_time.is_some(), state.silent_tick_count) {
                (true, TIMEOUT_TICK_COUNT) => {
                    return io::Error::new(io::ErrorKind::TimedOut, "keepalive timed out");
                }
                (false, WAITING_TICK_COUNT) if state.pending_calls.is_empty() => {}
                (_, WAITING_TICK_COUNT) | (false, IDLE_TICK_COUNT) => {
                    state.record_sent_frame();
                    self.queue.push_frame(OutboundFrame::encode_keepalive());
                }
                _ => {}
            }
        }
    }
}

/// A queued request. It resolves to the response and its payload, at the latest at its deadline.
///
/// Dropping it discards the response, but the request is still sent.
pub struct Call<R> {
    connection: Arc<Connection>,
    call_id: u64,
    refusal: Option<RpcError>,
    response: oneshot::Receiver<Response>,
    revision: u64,
    timeout: Pin<Box<Sleep>>,
    request_type: PhantomData<fn(R)>,
}

impl<R: Request> Call<R> {
    /// Cancels the call. Returns true if the request was never sent, and now never will be.
    pub fn withdraw(self) -> bool {
        self.refusal.is_some() || self.connection.queue.withdraw_frame(self.call_id)
    }

    /// Returns the revision that the response has carried, or 0.
    pub(crate) fn get_revision(&self) -> u64 {
        self.revision
    }

    fn decode_response(&self, frame: InboundFrame) -> Result<(R::Response, Bytes), RpcError> {
        match R::decode_response(&frame.body) {
            Ok(result) => Ok((result?, frame.payload)),
            Err(error) => Err(RpcError::Interrupted(format!(
                "{}: malformed response to {}: {error}",
                self.connection.address,
                R::NAME
            ))),
        }
    }
}

impl<R: Request> Future for Call<R> {
    type Output = Result<(R::Response, Bytes), RpcError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if let Some(error) = self.refusal.take() {
            return Poll::Ready(Err(error));
        }
        if let Poll::Ready(response) = self.response.poll_unpin(context) {
            let frame = response.expect("the connection keeps the sender until it responds")?;
            self.revision = frame.header.revision;
            return Poll::Ready(self.decode_response(frame));
        }
        ready!(self.timeout.poll_unpin(context));
        let address = &self.connection.address;
        Poll::Ready(Err(if self.connection.queue.withdraw_frame(self.call_id) {
            RpcError::Refused(format!("{address}: timed out before sending {}", R::NAME))
        } else {
            RpcError::Interrupted(format!("{address}: timed out after sending {}", R::NAME))
        }))
    }
}

impl<R> Drop for Call<R> {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            self.connection.state.lock().pending_calls.remove(&self.call_id);
        }
    }
}
