//! Inspects and stops the threads that call the mount. This layer knows nothing of the store.
//!
//! [`Caller`] confirms that a request comes from the system call that its thread shows.
//!
//! io_uring sends requests while a thread is in an unrelated call, and each of its workers shows the
//! call during which it was created.

pub(crate) mod append_position;
pub(crate) mod cached_status;
pub(crate) mod compat_calls;
pub(crate) mod helper_threads;
pub(crate) mod job;
pub(crate) mod memory;
pub(crate) mod mount_tables;
pub(crate) mod process_files;
pub(crate) mod short_counts;
pub(crate) mod stop;
pub(crate) mod system_call;
pub(crate) mod thread_files;
pub(crate) mod thread_status;

use std::io;

use fuser::INodeNo;
use rustix::fs::CWD;
use serde::{Deserialize, Serialize};

use crate::caller::cached_status::{get_device, read_cached_status};
use crate::caller::thread_files::read_thread_file;
use crate::caller::thread_status::{StatField, read_stat_field};

/// The kernel calls these through pointers, so they are never inlined.
const IO_URING_FUNCTIONS: [&str; 6] =
    ["io_read", "io_write", "io_read_fixed", "io_write_fixed", "tctx_task_work", "io_wq_worker"];

/// The thread and the file of a request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Caller {
    pub(crate) thread_id: u32,
    pub(crate) device: Option<u64>,
    /// The kernel has the node's number after a lookup, and the file's after a `getattr`. A private
    /// number replaces that only at the first `getattr` after the open.
    pub(crate) inode_numbers: [INodeNo; 3],
}

impl Caller {
    /// Fails if io_uring runs a request in the thread, as it does at the end of any call. Only a mount
    /// with `CAP_SYS_ADMIN` can tell.
    pub(crate) fn require_own_request(self) -> io::Result<()> {
        let has_io_uring = |stack: &str| {
            stack.split([' ', '+', '.']).any(|function| IO_URING_FUNCTIONS.contains(&function))
        };
        if read_thread_file(self.thread_id, "stack", has_io_uring).unwrap_or(false) {
            return Err(io::Error::other("the request comes from io_uring"));
        }
        Ok(())
    }

    /// Fails unless the thread can have sent the request through `descriptor`.
    pub(crate) fn require_descriptor(self, descriptor: u64) -> io::Result<()> {
        let path = format!("/proc/{}/fd/{}", self.thread_id, descriptor as u32);
        let status = read_cached_status(CWD, path.as_ref())?;
        if self.device != Some(get_device(&status))
            || !self.inode_numbers.contains(&INodeNo(status.stx_ino))
        {
            return Err(io::Error::other("the caller is in a system call on another file"));
        }
        if read_stat_field(self.thread_id, StatField::Flags)? & libc::PF_IO_WORKER as u64 != 0 {
            return Err(io::Error::other("the caller is a worker of io_uring"));
        }
        Ok(())
    }
}
