//! The stream of a connection, whose reader and writer run concurrently within one task.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{DataSource, FileRange, Stream, poll_send_file, set_read_threshold};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::OutboundFrame;
use crate::tls::{get_plain_socket, get_socket};

/// A file range is copied in parts of this size, which stay in the CPU cache while they are
/// encrypted and sent.
const COPY_BUFFER_BYTES: usize = 256 << 10;

/// A reader that lacks this many bytes is not woken for fewer.
const MAX_READ_THRESHOLD_BYTES: usize = 256 << 10;
/// Thresholds are multiples of this, which exceeds the incomplete record that TLS may hold.
const READ_THRESHOLD_STEP_BYTES: usize = 64 << 10;

/// Whoever reads from it must need all bytes that fit the buffer.
pub(crate) struct SharedStream {
    stream: Mutex<Box<dyn Stream>>,
    read_threshold_bytes: AtomicUsize,
}

impl SharedStream {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream: Mutex::new(stream), read_threshold_bytes: AtomicUsize::new(1) }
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
        let result = Pin::new(&mut *self.stream.lock()).poll_read(context, buffer);
        if result.is_pending() {
            self.update_read_threshold(buffer.remaining())?;
        }
        result
    }
}
