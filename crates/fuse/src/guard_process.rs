//! A child process that makes reads of the latest version fail once the mount has exited.
//!
//! Descriptors can outlive the mount's process. The kernel allows every call once a fanotify group is
//! closed, and would then answer from its cached size.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::unistd::{ForkResult, fork};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::read;
use rustix::process::{PidfdFlags, getpid, pidfd_open};

const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

/// Must run on a helper thread, so that the child neither inherits `/dev/fuse` nor receives signals.
/// The child keeps `group` open until its file system is unmounted and the last file is closed.
pub(crate) fn spawn_guard_process(group: BorrowedFd<'_>) -> io::Result<()> {
    let parent = pidfd_open(getpid(), PidfdFlags::empty())?;
    let info_path = CString::new(format!("/proc/self/fdinfo/{}", group.as_raw_fd()))?;
    // SAFETY: The child neither allocates nor locks. It only makes system calls.
    if let ForkResult::Child = unsafe { fork() }? {
        // SAFETY: The child never uses the standard streams.
        unsafe { libc::syscall(libc::SYS_close_range, 0, 2, 0) };
        while has_file_system_mark(&info_path) {
            if wait_until_readable(parent.as_fd()) && wait_until_readable(group) {
                // Without the mount, the kernel cannot open the event's file, and denies the call.
                let _ = read(group, &mut [0; size_of::<libc::fanotify_event_metadata>()]);
            }
        }
        // SAFETY: The exit handlers belong to the parent.
        unsafe { libc::_exit(0) }
    }
    Ok(())
}

fn has_file_system_mark(info_path: &CStr) -> bool {
    let mut info = [0; 512];
    let result = open(info_path, OFlags::RDONLY, Mode::empty()).and_then(|fd| read(fd, &mut info));
    result.is_ok() && str::from_utf8(&info).is_ok_and(|info| info.contains("sdev:"))
}

/// Returns false after [`POLL_INTERVAL`].
fn wait_until_readable(source: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::from_borrowed_fd(source, PollFlags::IN)], Some(&POLL_INTERVAL)) == Ok(1)
}
