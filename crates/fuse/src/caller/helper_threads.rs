//! Threads that make system calls on this mount.
//!
//! Such a call waits for its response even after SIGKILL. The thread therefore has a descriptor table
//! without `/dev/fuse`, so that the connection can still end. It also lacks the descriptors of the
//! runtime, so it must not wake a task. The threads that it spawns share its table.

use std::os::fd::{OwnedFd, RawFd};
use std::sync::mpsc;
use std::thread::Builder;
use std::{fs, io};

use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::SigSet;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tokio::task::spawn_blocking;

use crate::caller::thread_status::find_process_id;

/// Runs `start` on a new helper thread and returns when it has. The thread then passes the result
/// to `finish`.
pub(crate) async fn start_helper_thread<T>(
    start: impl FnOnce() -> io::Result<T> + Send + 'static,
    finish: impl FnOnce(T) + Send + 'static,
) -> io::Result<()> {
    start_helper_thread_with(Vec::new(), start, finish).await
}

/// Like [`start_helper_thread`], for a thread whose table keeps copies of `descriptors`.
pub(crate) async fn start_helper_thread_with<T>(
    descriptors: Vec<RawFd>,
    start: impl FnOnce() -> io::Result<T> + Send + 'static,
    finish: impl FnOnce(T) + Send + 'static,
) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    Builder::new().spawn(move || match isolate_thread(descriptors).and_then(|()| start()) {
        Ok(value) => {
            let _ = sender.send(Ok(()));
            finish(value);
        }
        Err(error) => drop(sender.send(Err(error))),
    })?;
    spawn_blocking(move || receiver.recv()).await?.map_err(io::Error::other)?
}

pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    // SAFETY: The call has no pointer arguments.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread_id, 0) == 0 }
}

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

fn isolate_thread(mut kept_descriptors: Vec<RawFd>) -> io::Result<()> {
    // The runtime's signal handler writes to one of its descriptors.
    SigSet::all().thread_block()?;
    kept_descriptors.push(libc::STDERR_FILENO);
    match close_ranges(&mut kept_descriptors) {
        // The seccomp filters of older container runtimes refuse `close_range`.
        Err(nix::Error::ENOSYS | nix::Error::EPERM) => close_listed_descriptors(&kept_descriptors),
        result => Ok(result?),
    }
}

fn close_ranges(kept_descriptors: &mut [RawFd]) -> nix::Result<()> {
    kept_descriptors.sort_unstable();
    let mut last = RawFd::MAX;
    for &kept in kept_descriptors.iter().rev() {
        if kept < last {
            // SAFETY: Only this new thread loses descriptors, and it uses only those that it keeps.
            nix::Error::result(unsafe {
                libc::syscall(libc::SYS_close_range, kept + 1, last, libc::CLOSE_RANGE_UNSHARE)
            })?;
        }
        last = kept - 1;
    }
    Ok(())
}

fn close_listed_descriptors(kept_descriptors: &[RawFd]) -> io::Result<()> {
    unshare(CloneFlags::CLONE_FILES)?;
    let entries = fs::read_dir("/proc/thread-self/fd")?.collect::<io::Result<Vec<_>>>()?;
    let parse_number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse::<RawFd>().ok();
    for number in Vec::from_iter(entries.into_iter().filter_map(parse_number)) {
        if number > libc::STDERR_FILENO && !kept_descriptors.contains(&number) {
            // SAFETY: As in `close_ranges`. The descriptor of the listing is already closed.
            unsafe { libc::close(number) };
        }
    }
    Ok(())
}
