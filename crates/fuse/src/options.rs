//! The options of a mount.

use std::io;
use std::net::SocketAddr;

use fuser::Errno;

use crate::error::Result;

#[derive(Clone, Copy, Debug, Default)]
pub struct MountOptions {
    /// Accepts calls whose length cannot be determined. It is off because other writes may then
    /// land in the middle of a large call (journal/decisions/mount.md); turn it on for io_uring, or where the
    /// mount may not trace its callers, if no concurrent calls overlap or append.
    pub allow_split_calls: bool,
    /// Accepts the kernel's cached file size where the mount cannot correct it. It is off because a
    /// copy may then end early (journal/decisions/mount.md); turn it on to open files read-write without
    /// `CAP_SYS_ADMIN`, if no program splices from a file that another is changing.
    pub allow_cached_size: bool,
    /// Buffers the writes to a file that no other client uses, so that a call waits for no commit.
    /// It is off because a write is then not durable when it returns
    /// (journal/decisions/write-back.md); turn it on if programs check the result of `close` or `fsync`.
    pub write_back: bool,
    pub allow_other: bool,
    pub read_only: bool,
    pub metrics_address: Option<SocketAddr>,
}

impl MountOptions {
    /// Decides about a call of `thread_id` whose inspection failed with `error`.
    pub(crate) fn accept_unknown_call(self, thread_id: u32, error: &io::Error) -> Result<()> {
        if self.allow_split_calls {
            return Ok(());
        }
        tracing::error!(
            thread_id,
            "refusing a call whose arguments are unknown ({error}); give the mount CAP_SYS_PTRACE, or \
             pass --allow-split-calls"
        );
        Err(Errno::EPERM)
    }
}
