//! Confirms that a request comes from the system call that its thread shows.
//!
//! io_uring sends requests while a thread is in an unrelated call, and each of its workers shows the
//! call during which it was created.

use std::{fs, io};

use fuser::INodeNo;
use rustix::fs::CWD;

use crate::attributes::identify_entry;
use crate::mount::{Mount, get_device, read_cached_status};

/// The index of `flags` among the fields of `/proc/TID/stat` that follow the name.
const FLAGS_FIELD_INDEX: usize = 6;

/// The thread and the file of a request.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) thread_id: u32,
    device: Option<u64>,
    /// The kernel has the node's number after a lookup, and the file's after a `getattr`.
    inode_numbers: [INodeNo; 2],
}

impl Caller {
    /// Fails unless the thread can have sent the request through `descriptor`.
    pub(crate) fn require_descriptor(self, descriptor: u64) -> io::Result<()> {
        let path = format!("/proc/{}/fd/{}", self.thread_id, descriptor as u32);
        let status = read_cached_status(CWD, path.as_ref())?;
        if self.device != Some(get_device(&status))
            || !self.inode_numbers.contains(&INodeNo(status.stx_ino))
        {
            return Err(io::Error::other("the caller is in a system call on another file"));
        }
        if self.read_thread_flags()? & libc::PF_IO_WORKER as u32 != 0 {
            return Err(io::Error::other("the caller is a worker of io_uring"));
        }
        Ok(())
    }

    fn read_thread_flags(self) -> io::Result<u32> {
        let bytes = fs::read(format!("/proc/{0}/task/{0}/stat", self.thread_id))?;
        let text = String::from_utf8_lossy(&bytes);
        let fields = text.rsplit(')').next().unwrap_or_default();
        let flags = fields.split_whitespace().nth(FLAGS_FIELD_INDEX);
        Ok(flags.and_then(|flags| flags.parse().ok()).ok_or(io::ErrorKind::InvalidData)?)
    }
}

impl Mount {
    pub(crate) fn identify_caller(&self, thread_id: u32, number: INodeNo) -> Caller {
        let mut nodes = self.nodes.lock();
        let file_number =
            nodes.get_node(number).map(|node| identify_entry(&node.path, node.entry.kind).0);
        let inode_numbers = [number, file_number.unwrap_or(number)];
        Caller { thread_id, device: self.device.get().copied(), inode_numbers }
    }
}
