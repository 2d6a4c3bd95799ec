//! Reads ahead of a sequential reader of a snapshot, further than the kernel does.
//!
//! The distance equals the bytes read sequentially so far, so at most half of the data is wasted. All
//! readers share one limit, beyond which they fetch only what the kernel requests.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Shared, try_join_all};
use parking_lot::Mutex;
use piecelog_client::{ByteRange, Environment, ErrorKind, Snapshot};
use piecelog_runtime::Task;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::{Result, convert_read_error};
use crate::files::shared_reads::read_shared_range;

const CHUNK_BYTES: u64 = 1 << 20;
/// A file of up to this size is fetched whole, so that a later open needs no pin.
pub(crate) const MAX_SMALL_FILE_BYTES: u64 = 256 << 10;
const MAX_DISTANCE_BYTES: u64 = 32 << 20;
/// The kernel's own readahead requests arrive out of order by up to this distance.
const REORDER_BYTES: u64 = 2 << 20;
const MAX_TOTAL_BYTES: u64 = 512 << 20;
/// A reader that is idle for this long leaves its part of the limit to others.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

static CHUNK_PERMITS: Semaphore = Semaphore::const_new((MAX_TOTAL_BYTES / CHUNK_BYTES) as usize);

type Chunk = Shared<Task<piecelog_client::Result<Bytes>>>;

pub(crate) struct Prefetcher {
    pub(crate) snapshot: Snapshot,
    /// The whole version, if it was in memory at the open.
    content: Option<Bytes>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The range in which the current sequential reads lie.
    span: ByteRange,
    /// The number of bytes of `span` that were read.
    read_bytes: u64,
    chunks: BTreeMap<u64, (Chunk, SemaphorePermit<'static>)>,
    idle_timer: Option<Task>,
}

impl Prefetcher {
    pub(crate) fn new(snapshot: Snapshot, content: Option<Bytes>) -> Self {
        Self { snapshot, content, state: Arc::default() }
    }

    /// Returns a prefetcher for another reader, which shares the pin and the content.
    pub(crate) fn share_version(&self) -> Self {
        Self::new(self.snapshot.clone(), self.content.clone())
    }

    pub(crate) fn has_content(&self) -> bool {
        self.content.is_some()
    }

    /// Returns `range` up to the end of the version, if that was in memory at the open.
    pub(crate) fn find_cached_range(&self, range: ByteRange) -> Option<Bytes> {
        let clamp_offset = |offset: u64| offset.min(self.snapshot.size()) as usize;
        Some(self.content.as_ref()?.slice(clamp_offset(range.start)..clamp_offset(range.end)))
    }

    pub(crate) async fn read_range(&self, offset: u64, length: u64) -> Result<Bytes> {
        let size = self.snapshot.size();
        let range = ByteRange::new(offset.min(size), size.min(offset + length));
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if let Some(data) = self.find_cached_range(range) {
            return Ok(data);
        }
        if size <= MAX_SMALL_FILE_BYTES {
            // Corruption elsewhere in the file must not fail this read.
            match read_shared_range(&self.snapshot, ByteRange::new(0, size)).await {
                Err(error) if error.kind == ErrorKind::Corruption => {}
                content => {
                    return Ok(content
                        .map_err(convert_read_error)?
                        .slice(range.start as usize..range.end as usize));
                }
            }
        }
        if let Some(chunks) = self.select_chunks(range)
            && let Ok(chunks) = try_join_all(chunks).await
        {
            return Ok(extract_range(chunks, range));
        }
        match read_shared_range(&self.snapshot, range).await {
            // The shared range may be larger.
            Err(error) if error.kind == ErrorKind::Corruption => {
                self.snapshot.read(offset, length).await
            }
            result => result,
        }
        .map_err(convert_read_error)
    }

    /// Returns the chunks that cover `range` if the reader is sequential, and starts later ones.
    fn select_chunks(&self, range: ByteRange) -> Option<Vec<Chunk>> {
        let mut state = self.state.lock();
        if range.start.abs_diff(state.span.end) > REORDER_BYTES {
            *state = State { span: range, ..State::default() };
        }
        state.span.end = state.span.end.max(range.end);
        let distance = state.read_bytes.min(MAX_DISTANCE_BYTES);
        state.read_bytes += range.len();
        // A reader that skips more than half of the bytes is strided, not sequential.
        if distance < CHUNK_BYTES || state.read_bytes < state.span.len() / 2 {
            return None;
        }

        state.chunks =
            state.chunks.split_off(&(range.start.saturating_sub(REORDER_BYTES) / CHUNK_BYTES));
        let first_index = range.start / CHUNK_BYTES;
        for index in
            first_index..self.snapshot.size().min(range.end + distance).div_ceil(CHUNK_BYTES)
        {
            if let Entry::Vacant(entry) = state.chunks.entry(index) {
                let Ok(permit) = CHUNK_PERMITS.try_acquire() else { break };
                entry.insert((self.start_chunk(index), permit));
            }
        }
        state.idle_timer.get_or_insert_with(|| {
            Environment::from_current_runtime().spawn(reset_when_idle(Arc::downgrade(&self.state)))
        });
        let indices = first_index..range.end.div_ceil(CHUNK_BYTES);
        indices.map(|index| Some(state.chunks.get(&index)?.0.clone())).collect()
    }

    fn start_chunk(&self, index: u64) -> Chunk {
        let snapshot = self.snapshot.clone();
        let range =
            ByteRange::new(index * CHUNK_BYTES, snapshot.size().min((index + 1) * CHUNK_BYTES));
        let read = async move { read_shared_range(&snapshot, range).await };
        Environment::from_current_runtime().spawn(read).shared()
    }
}

async fn reset_when_idle(state: Weak<Mutex<State>>) {
    let mut read_bytes = 0;
    loop {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        let Some(state) = state.upgrade() else { return };
        let mut state = state.lock();
        if std::mem::replace(&mut read_bytes, state.read_bytes) == state.read_bytes {
            *state = State::default();
            return;
        }
    }
}

/// Returns `range` from the consecutive chunks that cover it.
fn extract_range(mut chunks: Vec<Bytes>, range: ByteRange) -> Bytes {
    let last_index = chunks.len() - 1;
    chunks[last_index].truncate(((range.end - 1) % CHUNK_BYTES + 1) as usize);
    chunks[0] = chunks[0].slice((range.start % CHUNK_BYTES) as usize..);
    concatenate_chunks(chunks)
}

pub(crate) fn concatenate_chunks(mut chunks: Vec<Bytes>) -> Bytes {
    if chunks.len() == 1 { chunks.swap_remove(0) } else { chunks.concat().into() }
}
