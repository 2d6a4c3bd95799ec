//! Makes descriptors that read the latest version fail once the mount has exited.
//!
//! Without `read_guard`, the kernel answers copies from its cached size and pages. The mount therefore
//! leaves each such node with no pages and the maximum size, so that every read needs a request.

use std::sync::atomic::Ordering;

use fuser::Errno;

use crate::error::Result;
use crate::mount::Mount;

impl Mount {
    /// Must precede the unmount, because it uses the mount's path.
    pub(crate) async fn begin_shutdown(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
        // A failure is logged, and must not prevent the unmount.
        let _ = self.kernel_cache.lookups.force_attributes(self.kernel_cache.list_nodes()).await;
    }

    /// Must precede each response that gives the kernel a size or pages of the latest version.
    pub(crate) fn require_running(&self) -> Result<()> {
        if self.is_stopping.load(Ordering::SeqCst) { Err(Errno::ENOTCONN) } else { Ok(()) }
    }
}
