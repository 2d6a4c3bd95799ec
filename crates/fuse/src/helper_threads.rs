//! Threads that make system calls on this mount.
//!
//! Such a call waits for its response even after SIGKILL. The thread therefore has a descriptor table
//! without `/dev/fuse`, so that the connection can still end. It also lacks the descriptors of the
//! runtime, so it must not wake a task. The threads that it spawns share its table.

use std::io;
use std::sync::mpsc;
use std::thread::Builder;

use nix::sys::signal::SigSet;
use tokio::task::spawn_blocking;

/// Runs `start` on a new helper thread and returns when it has. The thread then passes the result
/// to `finish`.
pub(crate) async fn start_helper_thread<T>(
    start: impl FnOnce() -> io::Result<T> + Send + 'static,
    finish: impl FnOnce(T) + Send + 'static,
) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    Builder::new().spawn(move || match isolate_thread().and_then(|()| start()) {
        Ok(value) => {
            let _ = sender.send(Ok(()));
            finish(value);
        }
        Err(error) => drop(sender.send(Err(error))),
    })?;
    spawn_blocking(move || receiver.recv()).await?.map_err(io::Error::other)?
}

pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    signal_thread(std::process::id(), thread_id, 0).is_ok()
}

pub(crate) fn signal_thread(process_id: u32, thread_id: u32, signal: i32) -> io::Result<()> {
    // SAFETY: The call has no pointer arguments.
    check_result(unsafe { libc::syscall(libc::SYS_tgkill, process_id, thread_id, signal) })
}

fn isolate_thread() -> io::Result<()> {
    // The runtime's signal handler writes to one of its descriptors.
    SigSet::all().thread_block()?;
    // SAFETY: Only this new thread loses descriptors, and it uses none but the standard streams.
    check_result(unsafe {
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
    })
}

fn check_result(result: libc::c_long) -> io::Result<()> {
    Ok(nix::Error::result(result).map(drop)?)
}
