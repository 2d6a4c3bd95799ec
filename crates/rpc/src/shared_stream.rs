//! The stream of a connection, whose reader and writer run concurrently within one task.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use piecelog_runtime::{DataSource, FileRange, Stream, poll_send_file, set_read_threshold};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::frame::OutboundFrame;
use crate::tls::{get_plain_socket, get_socket};

/// A file range is copied in parts of this size, which stay in the CPU cache while they are
/// encrypted and sent.
const COPY_BUFFER_BYTES: usize = 256 << 10;

/// A reader that lacks this many bytes is not woken for fewer.
const MAX_READ_THRESHOLD_BYTES: usize = 256 << 10;
/// Thresholds are multiples of this, which exceeds the incomplete record that TLS may hold.
const READ_THRESHOLD_STEP_BYTES: usize = 64 << 10;

/// On a single thread, a reader lets the writer and other tasks run after this many bytes.
const MAX_CONSECUTIVE_READ_BYTES: usize = 400 << 10;

/// Yields if the runtime has no other thread for the other tasks. On a saturated node, each yield would
/// wait for thousands of tasks, which starves the replication of the log (`journal/overload.md`).
pub(crate) async fn yield_single_thread() {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        tokio::task::yield_now().await;
    }
}

/// Whoever reads from it must need all bytes that fit the buffer.
pub(crate) struct SharedStream {
    stream: Mutex<Box<dyn Stream>>,
    read_threshold_bytes: AtomicUsize,
    /// The bytes read since the reader last returned `Pending`.
    consecutive_read_bytes: AtomicUsize,
}

impl SharedStream {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: Mutex::new(stream),
            read_threshold_bytes: AtomicUsize::new(1),
            consecutive_read_bytes: AtomicUsize::new(0),
        }
    }

    /// Without a threshold, the reader of a large frame is woken for every packet.
    fn update_read_threshold(&self, missing_bytes: usize) -> io::Result<()> {
        let step_count = (missing_bytes / READ_THRESHOLD_STEP_BYTES).saturating_sub(1);
        let threshold = (step_count * READ_THRESHOLD_STEP_BYTES).clamp(1, MAX_READ_THRESHOLD_BYTES);
        let previous_threshold = self.read_threshold_bytes.load(Relaxed);
        if threshold != previous_threshold
            && let Some(socket) = get_socket(&**self.stream.lock())
        {
            match set_read_threshold(socket, threshold) {
                Ok(()) => self.read_threshold_bytes.store(threshold, Relaxed),
                Err(error) if threshold < previous_threshold => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Writes consecutive buffers with one system call.
    pub(crate) async fn write_frames(&self, frames: &[OutboundFrame]) -> io::Result<()> {
        let mut slices = SmallVec::<[IoSlice<'_>; 8]>::new();
        for frame in frames {
            slices.push(IoSlice::new(&frame.header_and_body));
            for source in frame.payload.list_sources() {
                match source {
                    DataSource::Memory(buffer) => slices.push(IoSlice::new(buffer)),
                    DataSource::File(range) => {
                        self.write_slices(&mut slices).await?;
                        slices.clear();
                        Box::pin(self.write_file_range(range.clone())).await?;
                    }
                }
            }
        }
        self.write_slices(&mut slices).await?;
        poll_fn(|context| Pin::new(&mut *self.stream.lock()).poll_flush(context)).await
    }

    async fn write_slices(&self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let write = |context: &mut Context<'_>| {
                Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, slices)
            };
            match poll_fn(write).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => IoSlice::advance_slices(&mut slices, byte_count),
            }
            if !slices.is_empty() {
                // TLS encrypts a large frame in parts, and a fast socket never blocks.
                yield_single_thread().await;
            }
        }
        Ok(())
    }

    /// Yields regularly, so that a scan does not delay the requests of other connections.
    async fn write_file_range(&self, mut range: FileRange) -> io::Result<()> {
        let mut bytes_since_yield = 0;
        while range.length > 0 {
            let send = poll_fn(|context| match get_plain_socket(&**self.stream.lock()) {
                Some(socket) => poll_send_file(socket, &range, context),
                None => Poll::Ready(Ok(0)),
            });
            let byte_count = match send.await {
                Ok(0) | Err(_) => self.copy_range_prefix(&range).await?,
                Ok(byte_count) => byte_count,
            };
            range.offset += byte_count as u64;
            range.length -= byte_count;
            bytes_since_yield += byte_count;
            if bytes_since_yield >= 2 * COPY_BUFFER_BYTES || range.length == 0 {
                bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// The frame's length has been sent, so unreadable bytes are replaced by zeros, which fail the
    /// receiver's verification.
    async fn copy_range_prefix(&self, range: &FileRange) -> io::Result<usize> {
        let length = range.length.min(COPY_BUFFER_BYTES);
        let data = range.file.read_at(range.offset, length).await.unwrap_or_default();
        let padding = vec![0; length - data.len()];
        self.write_slices(&mut [IoSlice::new(&data), IoSlice::new(&padding)]).await?;
        Ok(length)
    }
}

impl AsyncRead for &SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let earlier_bytes = self.consecutive_read_bytes.swap(0, Relaxed);
        if earlier_bytes >= MAX_CONSECUTIVE_READ_BYTES {
            ready!(pin!(yield_single_thread()).poll(context));
        }
        let free_bytes = buffer.remaining();
        let result = Pin::new(&mut *self.stream.lock()).poll_read(context, buffer);
        if result.is_pending() {
            self.update_read_threshold(free_bytes)?;
        } else {
            let read_bytes = free_bytes - buffer.remaining();
            self.consecutive_read_bytes.store(earlier_bytes + read_bytes, Relaxed);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Returns whether each of six reads of half the limit is ready, with all data available.
    async fn poll_reads() -> [bool; 6] {
        let (mut sender, receiver) = tokio::io::duplex(3 * MAX_CONSECUTIVE_READ_BYTES);
        sender.write_all(&vec![7; 3 * MAX_CONSECUTIVE_READ_BYTES]).await.unwrap();
        let stream = SharedStream::new(Box::new(receiver));
        let mut buffer = vec![0; MAX_CONSECUTIVE_READ_BYTES / 2];
        [(); 6].map(|()| (&stream).read(&mut buffer).now_or_never().is_some())
    }

    #[tokio::test]
    async fn a_reader_on_a_single_thread_yields_once_per_limit() {
        assert_eq!(poll_reads().await, [true, true, false, true, true, false]);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reader_on_several_threads_does_not_yield() {
        assert_eq!(poll_reads().await, [true; 6]);
    }
}
