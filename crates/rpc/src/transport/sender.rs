//! Turns frames into the bytes that a connection sends.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use piecelog_runtime::{DataSource, FileRange, Stream, poll_send_file};
use smallvec::SmallVec;

use super::{Cipher, TRANSFER_BYTES, with_thread_buffer};
use crate::frame::OutboundFrame;
use crate::send_queue::SendQueue;

/// The most plaintext that a TLS record holds.
const RECORD_BYTES: usize = 16 << 10;
/// Exceeds the overhead of the records of one transfer, including a key update.
const MAX_OVERHEAD_BYTES: usize = 1024;
/// An idle connection keeps the memory for this many sources.
const RETAINED_SOURCE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Sender {
    /// The records that the stream has not accepted yet. They precede `sources`.
    pub(super) ciphertext: Vec<u8>,
    /// The rest of the frames that have left the queue. None is empty.
    sources: VecDeque<DataSource>,
    /// Reads the bytes that precede `sources`.
    file_read: Option<BoxFuture<'static, Bytes>>,
}

impl Sender {
    pub(super) fn add_frame(&mut self, frame: OutboundFrame) {
        self.sources.push_back(DataSource::Memory(frame.header_and_body.into()));
        self.sources.extend(frame.payload.into_sources().filter(|source| source.count_bytes() > 0));
    }

    /// Sends about [`TRANSFER_BYTES`] at most, and returns whether more may be waiting. Otherwise
    /// `queue` wakes the task for its next frame. `cipher` comes with its unprocessed input.
    pub(super) fn poll_send(
        &mut self,
        stream: &mut dyn Stream,
        mut cipher: Option<(&mut Cipher, &mut [u8])>,
        queue: Option<&SendQueue>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<bool>> {
        let mut sent_bytes = 0;
        loop {
            while !self.ciphertext.is_empty() {
                let length =
                    ready!(poll_write(stream, &[IoSlice::new(&self.ciphertext)], context))?;
                self.ciphertext = self.ciphertext[length..].to_vec();
            }
            if let Some(file_read) = &mut self.file_read {
                self.sources.push_front(DataSource::Memory(ready!(file_read.poll_unpin(context))));
                self.file_read = None;
            }
            if sent_bytes >= TRANSFER_BYTES / 2 {
                return Poll::Ready(Ok(true));
            }
            if let Some(queue) = queue.filter(|_| self.sources.is_empty()) {
                queue.take_batch(context.waker(), |frame| self.add_frame(frame));
            }
            sent_bytes += match (self.sources.front_mut(), &mut cipher) {
                (None, _) => {
                    self.sources.shrink_to(RETAINED_SOURCE_COUNT);
                    return Poll::Ready(Ok(false));
                }
                (Some(DataSource::File(range)), cipher) => {
                    let result = match cipher {
                        None => ready!(poll_send_file(stream, range, context)),
                        Some(_) => Ok(0),
                    };
                    let sent_bytes = result.unwrap_or(0);
                    let mut length = sent_bytes;
                    if sent_bytes == 0 {
                        length = range.length.min(TRANSFER_BYTES - 2 * RECORD_BYTES);
                        self.file_read =
                            Some(read_range(FileRange { length, ..range.clone() }).boxed());
                    }
                    self.advance_sources(length);
                    sent_bytes
                }
                (Some(DataSource::Memory(_)), Some((cipher, input))) => {
                    with_thread_buffer(|buffer| {
                        let records = self.encrypt_sources(cipher, input, buffer)?;
                        let result = poll_write(stream, &[IoSlice::new(records)], context)?;
                        let length = if let Poll::Ready(length) = result { length } else { 0 };
                        self.ciphertext = records[length..].to_vec();
                        io::Result::Ok(records.len())
                    })?
                }
                (Some(DataSource::Memory(_)), None) => {
                    let slices: SmallVec<[_; 8]> = self.list_buffers().map(IoSlice::new).collect();
                    let length = ready!(poll_write(stream, &slices, context))?;
                    drop(slices);
                    self.advance_sources(length);
                    length
                }
            };
        }
    }

    /// Returns the sources before the first file range.
    fn list_buffers(&self) -> impl Iterator<Item = &[u8]> {
        self.sources.iter().map_while(|source| match source {
            DataSource::Memory(buffer) => Some(&buffer[..]),
            DataSource::File(_) => None,
        })
    }

    /// Consumes as many sources as fit into `buffer`, and returns their records.
    fn encrypt_sources<'a>(
        &mut self,
        cipher: &mut Cipher,
        unprocessed_input: &mut [u8],
        buffer: &'a mut [u8],
    ) -> io::Result<&'a [u8]> {
        let (gather_buffer, output) = buffer.split_at_mut(RECORD_BYTES);
        let mut output_length = 0;
        while let Some(DataSource::Memory(first)) = self.sources.front()
            && let Some(capacity) = output.len().checked_sub(output_length + MAX_OVERHEAD_BYTES)
            && capacity >= RECORD_BYTES
        {
            let plaintext = if first.len() >= RECORD_BYTES {
                &first[..first.len().min(capacity) / RECORD_BYTES * RECORD_BYTES]
            } else if self.sources.len() == 1 {
                first
            } else {
                let mut length = 0;
                for buffer in self.list_buffers() {
                    let prefix = &buffer[..buffer.len().min(RECORD_BYTES - length)];
                    gather_buffer[length..][..prefix.len()].copy_from_slice(prefix);
                    length += prefix.len();
                    if length == RECORD_BYTES {
                        break;
                    }
                }
                &gather_buffer[..length]
            };
            let output = &mut output[output_length..];
            output_length += cipher.encrypt_records(plaintext, output, unprocessed_input)?;
            self.advance_sources(plaintext.len());
        }
        Ok(&output[..output_length])
    }

    fn advance_sources(&mut self, mut byte_count: usize) {
        while let Some(source) =
            self.sources.pop_front_if(|first| first.count_bytes() <= byte_count)
        {
            byte_count -= source.count_bytes();
        }
        match self.sources.front_mut() {
            Some(DataSource::Memory(buffer)) => buffer.advance(byte_count),
            Some(DataSource::File(range)) => {
                range.offset += byte_count as u64;
                range.length -= byte_count;
            }
            None => {}
        }
    }
}

fn poll_write(
    stream: &mut dyn Stream,
    slices: &[IoSlice<'_>],
    context: &mut Context<'_>,
) -> Poll<io::Result<usize>> {
    let stream = Pin::new(stream);
    let result = match slices {
        [slice] => stream.poll_write(context, slice),
        _ => stream.poll_write_vectored(context, slices),
    };
    Poll::Ready(match ready!(result)? {
        0 => Err(io::ErrorKind::WriteZero.into()),
        length => Ok(length),
    })
}

/// The frame's length has been sent, so unreadable bytes are replaced by zeros, which fail the
/// receiver's verification.
async fn read_range(range: FileRange) -> Bytes {
    let data = range.file.read_at(range.offset, range.length).await.unwrap_or_default();
    if data.len() == range.length {
        return data;
    }
    let mut padded = data.to_vec();
    padded.resize(range.length, 0);
    padded.into()
}
