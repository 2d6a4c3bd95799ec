//! Completes the calls of a terminated mount, and makes its open descriptors fail.
//!
//! Without `read_guard`, the kernel answers copies from its cached size and pages. The mount therefore
//! leaves each node that reads the latest version with no pages and the maximum size, so that every
//! read needs a request. It first refuses all changes, because the kernel derives some from that size.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuser::Errno;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::error::Result;
use crate::kernel_cache::KernelState;

/// Bounds the wait for the later parts of a call, which never come if its caller was killed.
const REMAINING_PARTS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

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

impl KernelState {
    /// Must precede the unmount, because it uses the mount's path.
    pub(crate) async fn prepare_unmount(&self) {
        self.shutdown.has_begun.store(true, Ordering::SeqCst);
        drop(self.shutdown.request_lock.write().await);
        let deadline = Instant::now() + REMAINING_PARTS_TIMEOUT;
        while Arc::strong_count(&self.shutdown.call_token) > 1 && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // A failure is logged, and must not prevent the unmount.
        let _ = self.cache.lookups.send_maximum_size(self.cache.list_nodes()).await;
    }
}
