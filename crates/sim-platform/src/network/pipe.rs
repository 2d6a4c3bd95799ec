//! One direction of a connection.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::ReadBuf;
use tokio::time::{Instant, Sleep};

use super::{Link, MessageFaults};
use crate::Random;

/// The sender blocks while this many bytes are unread.
const WINDOW_BYTES: usize = 1 << 20;

pub(super) struct Pipe {
    pub(super) link: Link,
    /// Data in transit with its arrival time. An empty segment is the end of the stream.
    segments: VecDeque<(Instant, Bytes)>,
    unread_byte_count: usize,
    incomplete_message: BytesMut,
    delayed_message: Option<Bytes>,
    stalled_until: Instant,
    is_blocked: bool,
    /// One of the machines lost power, so the other is never told that the connection has ended.
    is_silenced: bool,
    is_receiver_closed: bool,
    /// The receiver has booted after a power loss, and answers any data with a reset.
    is_receiver_rebooted: bool,
    sender_waker: Option<Waker>,
    receiver_waker: Option<Waker>,
}

impl Pipe {
    pub(super) fn new(link: Link, is_blocked: bool) -> Self {
        Self {
            link,
            segments: VecDeque::new(),
            unread_byte_count: 0,
            incomplete_message: BytesMut::new(),
            delayed_message: None,
            stalled_until: Instant::now(),
            is_blocked,
            is_silenced: false,
            is_receiver_closed: false,
            is_receiver_rebooted: false,
            sender_waker: None,
            receiver_waker: None,
        }
    }

    pub(super) fn set_blocked(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
        self.wake_tasks();
    }

    pub(super) fn stall_delivery(&mut self, delay: Duration) {
        self.stalled_until = Instant::now() + delay;
    }

    pub(super) fn silence_closing(&mut self) {
        self.is_silenced = true;
    }

    pub(super) fn record_boot(&mut self, host: &str) {
        if self.is_silenced {
            self.is_receiver_rebooted |= *self.link.1 == *host;
            self.wake_tasks();
        }
    }

    pub(super) fn is_reset(&self) -> bool {
        self.is_receiver_rebooted && self.unread_byte_count > 0 && !self.is_blocked
    }

    pub(super) fn drop_data_in_transit(&mut self, random: &Random) {
        self.segments.truncate(random.sample_range(0..=self.segments.len()));
    }

    pub(super) fn close_sender(&mut self) {
        if !self.is_silenced {
            self.push_segment(self.stalled_until, Bytes::new());
        }
    }

    pub(super) fn close_receiver(&mut self) {
        self.is_receiver_closed |= !self.is_silenced;
        self.wake_tasks();
    }

    pub(super) fn poll_writable(&mut self, context: &Context<'_>) -> Poll<io::Result<()>> {
        if self.is_receiver_closed && !self.is_blocked {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        if self.unread_byte_count >= WINDOW_BYTES {
            self.sender_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    pub(super) fn send_data(
        &mut self,
        data: BytesMut,
        arrival_time: Instant,
        faults: Option<MessageFaults>,
        random: &Random,
    ) {
        let Some(faults) = faults else { return self.push_segment(arrival_time, data.freeze()) };
        self.incomplete_message.unsplit(data);
        while let Some((length, is_unreliable)) = (faults.inspect_message)(&self.incomplete_message)
        {
            let message = self.incomplete_message.split_to(length).freeze();
            let is_faulty = is_unreliable && random.sample_bool(faults.fault_rate);
            if !is_faulty || random.sample_bool(0.5) {
                self.push_segment(arrival_time, message.clone());
            }
            if let Some(delayed) = self.delayed_message.take_if(|_| random.sample_bool(0.2)) {
                self.push_segment(arrival_time, delayed);
            }
            if is_faulty && random.sample_bool(0.5) {
                self.delayed_message = Some(message);
            }
        }
    }

    pub(super) fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<()> {
        let Some((arrival_time, data)) = self.segments.front_mut().filter(|_| !self.is_blocked)
        else {
            self.receiver_waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        let delivery_time = self.stalled_until.max(*arrival_time);
        if delivery_time > Instant::now() {
            timer.as_mut().reset(delivery_time);
            std::task::ready!(timer.poll(context));
        }
        if !data.is_empty() {
            let received = data.split_to(data.len().min(buffer.remaining()));
            buffer.put_slice(&received);
            self.unread_byte_count -= received.len();
            if data.is_empty() {
                self.segments.pop_front();
            }
            self.wake_tasks();
        }
        Poll::Ready(())
    }

    fn push_segment(&mut self, arrival_time: Instant, data: Bytes) {
        self.unread_byte_count += data.len();
        self.segments.push_back((arrival_time, data));
        self.wake_tasks();
    }

    pub(super) fn wake_tasks(&mut self) {
        [self.sender_waker.take(), self.receiver_waker.take()]
            .into_iter()
            .flatten()
            .for_each(Waker::wake);
    }
}
