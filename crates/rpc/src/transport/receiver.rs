//! Turns the bytes that a connection receives into frames.

use std::io;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use piecelog_runtime::{Stream, set_read_threshold};
use tokio::io::ReadBuf;

use super::{Cipher, MAX_HANDSHAKE_FRAME_BYTES, with_thread_buffer};
use crate::frame::{FrameDecoder, InboundFrame};

/// A reader that lacks this many bytes is not woken for fewer.
const MAX_READ_THRESHOLD_BYTES: usize = 256 << 10;
/// Thresholds are multiples of this, which exceeds the incomplete record that TLS may hold.
const READ_THRESHOLD_STEP_BYTES: usize = 64 << 10;
/// Bounds what a peer that has not authenticated can leave in memory. It exceeds a TLS record.
const HANDSHAKE_BUFFER_BYTES: usize = 20 << 10;

#[derive(Default)]
pub(super) struct Receiver {
    /// The received bytes that TLS has not consumed, usually the start of a record.
    pub(super) ciphertext: Vec<u8>,
    /// The bytes that arrived behind a frame whose handler stopped the reception.
    plaintext: Vec<u8>,
    decoder: FrameDecoder,
    read_threshold_steps: usize,
}

impl Receiver {
    pub(super) fn poll_peek(
        &mut self,
        stream: &mut dyn Stream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        with_thread_buffer(|buffer| {
            let length = ready!(poll_read(stream, &mut buffer[..HANDSHAKE_BUFFER_BYTES], context))?;
            self.ciphertext.extend_from_slice(&buffer[..length]);
            Poll::Ready(Ok(()))
        })
    }

    /// Passes the bytes of [`Self::poll_peek`] to a new `cipher`, which also starts its handshake.
    pub(super) fn set_cipher(
        &mut self,
        cipher: &mut Cipher,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let refuse_plaintext = &mut |_: &[u8]| Err(io::ErrorKind::InvalidData.into());
        let length = cipher.decrypt_records(&mut self.ciphertext, output, refuse_plaintext)?;
        self.ciphertext.drain(..length);
        Ok(())
    }

    /// Reads once, and returns the number of bytes. With a `max_frame_bytes` of 0, all plaintext is
    /// left for a later call. `cipher` comes with the buffer for the messages that TLS must send.
    pub(super) fn poll_receive(
        &mut self,
        stream: &mut dyn Stream,
        cipher: Option<(&mut Cipher, &mut Vec<u8>)>,
        max_frame_bytes: usize,
        handle_frame: &mut dyn FnMut(InboundFrame) -> ControlFlow<()>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let Self { ciphertext, plaintext, decoder, read_threshold_steps } = self;
        let mut is_stopped = max_frame_bytes == 0;
        let earlier_plaintext = if is_stopped { Vec::new() } else { std::mem::take(plaintext) };
        let missing_bytes = decoder.count_missing_bytes();
        let mut handle_plaintext = |mut bytes: &[u8]| {
            while !is_stopped
                && let Some(frame) = decoder.take_frame(&mut bytes, max_frame_bytes)?
            {
                is_stopped = handle_frame(frame).is_break();
            }
            plaintext.extend_from_slice(bytes);
            Ok(())
        };
        if !earlier_plaintext.is_empty() {
            return Poll::Ready(
                handle_plaintext(&earlier_plaintext).map(|()| earlier_plaintext.len()),
            );
        }
        with_thread_buffer(|buffer| {
            let start = ciphertext.len();
            let end = match max_frame_bytes <= MAX_HANDSHAKE_FRAME_BYTES {
                true => HANDSHAKE_BUFFER_BYTES,
                false => buffer.len(),
            };
            let Poll::Ready(length) = poll_read(stream, &mut buffer[start..end], context)? else {
                update_read_threshold(stream, read_threshold_steps, missing_bytes)?;
                return Poll::Pending;
            };
            let input = &mut buffer[..start + length];
            input[..start].copy_from_slice(ciphertext);
            let consumed_bytes = match cipher {
                Some((cipher, output)) => {
                    cipher.decrypt_records(input, output, &mut handle_plaintext)?
                }
                None => handle_plaintext(input).map(|()| input.len())?,
            };
            *ciphertext = input[consumed_bytes..].to_vec();
            Poll::Ready(Ok(length))
        })
    }
}

/// Fails at the end of the stream, or if `buffer` is empty.
fn poll_read(
    stream: &mut dyn Stream,
    buffer: &mut [u8],
    context: &mut Context<'_>,
) -> Poll<io::Result<usize>> {
    let mut buffer = ReadBuf::new(buffer);
    ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
    Poll::Ready(match buffer.filled().len() {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")),
        length => Ok(length),
    })
}

/// Without a threshold, the reader of a large frame is woken for every packet.
fn update_read_threshold(
    stream: &dyn Stream,
    current_steps: &mut usize,
    missing_bytes: usize,
) -> io::Result<()> {
    let steps = (missing_bytes / READ_THRESHOLD_STEP_BYTES)
        .saturating_sub(1)
        .min(MAX_READ_THRESHOLD_BYTES / READ_THRESHOLD_STEP_BYTES);
    if steps != *current_steps {
        match set_read_threshold(stream, (steps * READ_THRESHOLD_STEP_BYTES).max(1)) {
            Ok(()) => *current_steps = steps,
            Err(error) if steps < *current_steps => return Err(error),
            Err(_) => {}
        }
    }
    Ok(())
}
