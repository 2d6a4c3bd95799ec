//! Duplicates and describes the descriptors of a caller.

use std::os::fd::{OwnedFd, RawFd};
use std::{fs, io};

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::thread_status::find_process_id;

/// Duplicates `descriptor` of `thread_id` into the table of this helper thread.
pub(crate) fn duplicate_descriptor(thread_id: u32, descriptor: RawFd) -> io::Result<OwnedFd> {
    let open_pidfd = |id: Option<u32>, flags| {
        let id = id.and_then(|id| Pid::from_raw(id as i32)).ok_or(rustix::io::Errno::SRCH)?;
        pidfd_open(id, PidfdFlags::from_bits_retain(flags))
    };
    // Before Linux 6.9, only a process has a pidfd.
    let owner = open_pidfd(Some(thread_id), libc::PIDFD_THREAD)
        .or_else(|_| open_pidfd(find_process_id(thread_id), 0))?;
    Ok(pidfd_getfd(owner, descriptor, PidfdGetfdFlags::empty())?)
}

/// Returns the position and the flags of `descriptor`.
pub(super) fn read_descriptor_state(thread_id: u32, descriptor: u64) -> io::Result<(u64, u64)> {
    let info = fs::read_to_string(format!("/proc/{thread_id}/fdinfo/{}", descriptor as RawFd))?;
    let parse_field = |name, radix| {
        let value = info.lines().find_map(|line| line.strip_prefix(name))?;
        u64::from_str_radix(value.trim(), radix).ok()
    };
    Ok(parse_field("pos:", 10).zip(parse_field("flags:", 8)).ok_or(io::ErrorKind::InvalidData)?)
}
