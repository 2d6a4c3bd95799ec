//! Sends and receives the frames of one connection.
//!
//! An idle connection holds no buffer. Bytes pass through one buffer per thread, which stays in the
//! CPU cache however many connections the thread serves.

mod cipher;
mod receiver;
mod sender;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::ops::ControlFlow;
use std::task::{Context, Poll, ready};

use piecelog_runtime::Stream;

pub(crate) use self::cipher::Cipher;
use self::receiver::Receiver;
use self::sender::Sender;
use crate::frame::{InboundFrame, MAX_FRAME_BYTES, OutboundFrame};
use crate::send_queue::SendQueue;

/// The most that one system call transfers. A connection then lets the others of its thread run.
const TRANSFER_BYTES: usize = 256 << 10;
/// The limit for a frame from a peer that has not authenticated yet.
const MAX_HANDSHAKE_FRAME_BYTES: usize = 4096;

thread_local! {
    static THREAD_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn with_thread_buffer<T>(use_buffer: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = THREAD_BUFFER.try_with(Cell::take).unwrap_or_default();
    if buffer.is_empty() {
        buffer = vec![0; TRANSFER_BYTES];
    }
    let result = use_buffer(&mut buffer);
    THREAD_BUFFER.try_with(|cell| cell.set(buffer)).ok();
    result
}

pub(crate) struct Transport {
    stream: Box<dyn Stream>,
    /// `None` without TLS.
    cipher: Option<Cipher>,
    sender: Sender,
    receiver: Receiver,
}

impl Transport {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, cipher: None, sender: Sender::default(), receiver: Receiver::default() }
    }

    /// Returns the first bytes of the connection, which [`Self::start_tls`] then processes.
    pub(crate) async fn peek_bytes(&mut self) -> io::Result<&[u8]> {
        poll_fn(|context| self.receiver.poll_peek(&mut *self.stream, context)).await?;
        Ok(&self.receiver.ciphertext)
    }

    /// Performs the TLS handshake. Its last message may be sent together with the next frame.
    pub(crate) async fn start_tls(&mut self, cipher: Cipher) -> io::Result<()> {
        self.receiver.set_cipher(self.cipher.insert(cipher), &mut self.sender.ciphertext)?;
        poll_fn(|context| {
            while self.cipher.as_ref().is_some_and(Cipher::is_handshaking) {
                ready!(self.poll_send(context, None))?;
                ready!(self.poll_receive(context, 0, &mut |_| ControlFlow::Break(())))?;
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    pub(crate) async fn send_handshake_frame(&mut self, frame: OutboundFrame) -> io::Result<()> {
        self.sender.add_frame(frame);
        poll_fn(|context| self.poll_send(context, None)).await.map(drop)
    }

    pub(crate) async fn receive_handshake_frame(&mut self) -> io::Result<InboundFrame> {
        let mut received_frame = None;
        loop {
            let mut take_frame = |frame| {
                received_frame = Some(frame);
                ControlFlow::Break(())
            };
            poll_fn(|context| {
                self.poll_receive(context, MAX_HANDSHAKE_FRAME_BYTES, &mut take_frame)
            })
            .await?;
            if let Some(frame) = received_frame {
                return Ok(frame);
            }
        }
    }

    /// Sends the frames of `queue` and passes on the received ones, until the stream fails. Nothing is
    /// received while `queue` holds more than `max_queued_bytes`.
    pub(crate) async fn transfer_frames(
        &mut self,
        queue: &SendQueue,
        max_queued_bytes: usize,
        mut handle_frame: impl FnMut(InboundFrame),
    ) -> io::Error {
        let has_capacity = || queue.count_bytes() <= max_queued_bytes;
        let mut handle_frame = |frame| {
            handle_frame(frame);
            if has_capacity() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        loop {
            let transfer_bytes = poll_fn(|context| {
                let (mut received_bytes, mut is_drained) = (0, false);
                while !is_drained && received_bytes < TRANSFER_BYTES / 2 && has_capacity() {
                    match self.poll_receive(context, MAX_FRAME_BYTES, &mut handle_frame)? {
                        Poll::Ready(byte_count) => received_bytes += byte_count,
                        Poll::Pending => is_drained = true,
                    }
                }
                let has_more_to_send = self.poll_send(context, Some(queue))? == Poll::Ready(true);
                match has_more_to_send || (!is_drained && has_capacity()) {
                    true => Poll::Ready(Ok(())),
                    false => Poll::Pending,
                }
            });
            if let Err(error) = transfer_bytes.await {
                return error;
            }
            // A fast socket never blocks, and the other connections of the thread must not wait.
            tokio::task::yield_now().await;
        }
    }

    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        queue: Option<&SendQueue>,
    ) -> Poll<io::Result<bool>> {
        let cipher = self.cipher.as_mut().map(|cipher| (cipher, &mut self.receiver.ciphertext[..]));
        self.sender.poll_send(&mut *self.stream, cipher, queue, context)
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        max_frame_bytes: usize,
        handle_frame: &mut dyn FnMut(InboundFrame) -> ControlFlow<()>,
    ) -> Poll<io::Result<usize>> {
        let cipher = self.cipher.as_mut().map(|cipher| (cipher, &mut self.sender.ciphertext));
        self.receiver.poll_receive(
            &mut *self.stream,
            cipher,
            max_frame_bytes,
            handle_frame,
            context,
        )
    }
}

#[cfg(test)]
mod tests;
