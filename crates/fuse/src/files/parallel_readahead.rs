//! Fills the page cache for a very large read from other threads.
//!
//! The kernel allocates cache pages on the reading thread, which takes longer than copying from
//! them. Helper threads therefore request readahead on a duplicate of the caller's descriptor. This
//! is only a hint, so every failure is ignored.

use std::num::NonZeroU64;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use piecelog_client::ByteRange;
use rustix::fs::{Advice, fadvise};

use crate::caller::helper_threads::{duplicate_descriptor, start_helper_thread};
use crate::caller::system_call::{MAX_REQUEST_BYTES, find_blocked_read};

const STEP_BYTES: u64 = MAX_REQUEST_BYTES as u64;
const MIN_CALL_BYTES: u64 = 32 << 20;
/// The helpers begin this far ahead, so that the reader does not overtake them at once.
const INITIAL_DISTANCE_BYTES: u64 = 4 << 20;
const MAX_PENDING_REQUEST_COUNT: usize = 48;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The state of one open file.
#[derive(Default)]
pub(crate) struct ParallelReadahead {
    /// The range of the last call for which helpers were started.
    call_range: Mutex<ByteRange>,
    /// Each unanswered request holds a reference.
    pending_requests: Arc<()>,
}

impl ParallelReadahead {
    /// Runs `read`, which serves a request of `thread_id` for `range` of the page cache.
    pub(crate) async fn serve_request<T>(
        &self,
        thread_id: u32,
        range: ByteRange,
        read: impl Future<Output = T>,
    ) -> T {
        let pending_requests = self.pending_requests.clone();
        let result = read.await;
        if let Some((descriptor, remainder)) = self.find_new_call(thread_id, range) {
            let request_steps =
                move |file| drop(request_readahead(&file, remainder, &pending_requests));
            let duplicate = move || duplicate_descriptor(thread_id, descriptor);
            // Until it has the response, the caller cannot reuse the descriptor for another file.
            let _ = start_helper_thread(duplicate, request_steps).await;
        }
        result
    }

    /// Returns the descriptor and the remainder of a very large call that waits for `range`, once.
    fn find_new_call(&self, thread_id: u32, range: ByteRange) -> Option<(RawFd, ByteRange)> {
        let contains_request = |call: ByteRange| (call.start..call.end).contains(&range.start);
        let mut last_call = self.call_range.lock();
        if range.len() < STEP_BYTES || contains_request(*last_call) {
            return None;
        }
        let (descriptor, call) = find_blocked_read(thread_id, MIN_CALL_BYTES)
            .filter(|&(_, call)| contains_request(call))?;
        *last_call = call;
        let start = call.end.min(range.start + INITIAL_DISTANCE_BYTES);
        Some((descriptor, ByteRange::new(start, call.end)))
    }
}

/// Uses this thread and one more.
fn request_readahead(
    file: &OwnedFd,
    range: ByteRange,
    pending_requests: &Arc<()>,
) -> io::Result<()> {
    let next_offset = AtomicU64::new(range.start);
    let request_steps = || loop {
        while Arc::strong_count(pending_requests) > MAX_PENDING_REQUEST_COUNT {
            thread::sleep(POLL_INTERVAL);
        }
        let offset = next_offset.fetch_add(STEP_BYTES, Ordering::Relaxed);
        if offset >= range.end {
            return Ok(());
        }
        fadvise(file, offset, NonZeroU64::new(STEP_BYTES), Advice::WillNeed)?;
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, request_steps)?;
        request_steps()
    })
}
