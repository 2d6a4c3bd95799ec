//! Completes the calls of a terminated mount, and makes its open descriptors fail.
//!
//! Without `read_guard`, the kernel answers copies from its cached size and pages. The mount therefore
//! leaves each node that reads the latest version with no pages and the maximum size, so that every
//! read needs a request. It first refuses all changes, because the kernel derives some from that size.
//!
//! A read of a pinned version would return its cached part as a short count. The mount therefore drops
//! those pages too, and waits for the reads in progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuser::Errno;
use futures::{StreamExt, stream};
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::error::Result;
use crate::handles::{Access, OpenFile};
use crate::mount::Mount;

/// Bounds the wait for the later parts of a call, which never come if its caller was killed.
const REMAINING_PARTS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Each wait for the reads of a pinned version uses a helper thread.
const MAX_CONCURRENT_WAIT_COUNT: usize = 16;

/// Held from the first request of a call until its last response.
pub(crate) type CallToken = Arc<()>;

#[derive(Default)]
pub(crate) struct Shutdown {
    has_begun: AtomicBool,
    /// Each request that changes a file or fetches its latest version holds a read guard.
    request_lock: RwLock<()>,
    call_token: CallToken,
}

impl Shutdown {
    /// Must precede each response that gives the kernel a size or pages of the latest version.
    pub(crate) fn require_running(&self) -> Result<()> {
        if self.has_begun.load(Ordering::SeqCst) { Err(Errno::ENOTCONN) } else { Ok(()) }
    }

    /// Fails during the shutdown, and otherwise delays it until the result is dropped.
    pub(crate) fn admit_request(&self) -> Result<RwLockReadGuard<'_, ()>> {
        let guard = self.request_lock.try_read().map_err(|_| Errno::ENOTCONN)?;
        self.require_running().map(|()| guard)
    }

    pub(crate) fn register_call(&self) -> CallToken {
        self.call_token.clone()
    }
}

impl Mount {
    /// Must precede the unmount, because it uses the mount's path.
    pub(crate) async fn prepare_unmount(&self) {
        self.shutdown.has_begun.store(true, Ordering::SeqCst);
        drop(self.shutdown.request_lock.write().await);
        let deadline = Instant::now() + REMAINING_PARTS_TIMEOUT;
        while Arc::strong_count(&self.shutdown.call_token) > 1 && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        stream::iter(self.files.list_items(OpenFile::is_snapshot))
            .for_each_concurrent(MAX_CONCURRENT_WAIT_COUNT, async |open_file| {
                self.complete_pinned_reads(&open_file).await;
            })
            .await;
        // A failure is logged, and must not prevent the unmount.
        let _ = self.kernel_cache.lookups.send_maximum_size(self.kernel_cache.list_nodes()).await;
    }

    /// Keeps the pages of a version that a process has mapped, which would otherwise get `SIGBUS`.
    async fn complete_pinned_reads(&self, open_file: &OpenFile) -> Option<()> {
        let Access::Snapshot(pinned) = &open_file.access else { return None };
        let number = *open_file.number.get()?;
        if self.has_mapped_pages(number, open_file, pinned).await {
            return None;
        }
        let _guard = self.get_node(number).ok()?.open_lock.lock_owned().await;
        self.wait_for_reads(number, open_file, pinned).await.ok().map(drop)
    }
}
