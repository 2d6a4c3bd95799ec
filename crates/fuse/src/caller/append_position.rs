//! Moves a descriptor's position to the end of the data that it has appended.
//!
//! The kernel adds the length to its last known size, whereas the commit assigns the offset. Programs
//! use the position to index their records.

use std::io;
use std::os::fd::{OwnedFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use piecelog_client::ByteRange;
use rustix::fs::{SeekFrom, seek};

use crate::caller::cached_status::find_device;
use crate::caller::helper_threads::{duplicate_descriptor, start_helper_thread};
use crate::caller::stop::{CallerStop, replace_short_count};
use crate::caller::thread_status::ThreadStatus;

const KILL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state of one open file. Each unfinished correction holds a reference.
pub(crate) struct AppendPosition {
    /// The `st_dev` of the mount.
    device: u64,
    /// The end of the last append of any thread or process that shares the position.
    last_end: AtomicU64,
}

impl AppendPosition {
    pub(crate) fn new(device: u64) -> Self {
        Self { device, last_end: AtomicU64::new(0) }
    }

    /// Must precede the response to an append that ended at `end`, for which the kernel computes
    /// `kernel_range`. Returns whether it stops the caller, and so also corrects a short count.
    pub(crate) async fn correct_after_call(
        self: &Arc<Self>,
        thread_id: u32,
        descriptor: RawFd,
        kernel_range: ByteRange,
        end: u64,
    ) -> io::Result<bool> {
        self.last_end.store(end, Ordering::SeqCst);
        if end == kernel_range.end && self.find_correction().is_none() {
            return Ok(false);
        }
        let (position, device) = (self.clone(), self.device);
        let prepare_seek = move || {
            let file = duplicate_on_device(thread_id, descriptor, device)?;
            file.map(|file| Ok((file, CallerStop::attach(thread_id)?))).transpose()
        };
        let finish_seek = move |prepared: Option<(OwnedFd, CallerStop)>| {
            let Some((file, stop)) = prepared else { return };
            // This fails only if the caller or its file is gone.
            let _ = stop.run_after_call(move || {
                let _ =
                    replace_short_count(thread_id, kernel_range.len(), kernel_range.len() as i64);
                seek(&file, SeekFrom::Data(0))?;
                drop(position);
                // Once the caller continues, the duplicate must not keep the mount busy.
                drop(file);
                Ok(())
            });
        };
        tokio::select! {
            result = start_helper_thread(prepare_seek, finish_seek) => result.map(|()| true), () = wait_for_kill(thread_id) => Ok(true),
        }
    }

    /// Returns the response to the mount's own `SEEK_DATA`. The kernel makes it the position while
    /// it excludes other appends.
    pub(crate) fn find_correction(self: &Arc<Self>) -> Option<u64> {
        (Arc::strong_count(self) > 1).then(|| self.last_end.load(Ordering::SeqCst))
    }
}

/// Returns `None` if another thread has closed `descriptor`, or reused it outside this mount.
fn duplicate_on_device(
    thread_id: u32,
    descriptor: RawFd,
    device: u64,
) -> io::Result<Option<OwnedFd>> {
    let file = match duplicate_descriptor(thread_id, descriptor) {
        Err(error) if error.raw_os_error() == Some(libc::EBADF) => return Ok(None),
        result => result?,
    };
    Ok(find_device(&file, Path::new("")).is_ok_and(|other| other == device).then_some(file))
}

/// An `execve` kills the other threads and waits for them, with a lock that `ptrace` needs.
pub(crate) async fn wait_for_kill(thread_id: u32) {
    loop {
        tokio::time::sleep(KILL_POLL_INTERVAL).await;
        if ThreadStatus::read(thread_id).is_ok_and(|status| status.is_killed) {
            return;
        }
    }
}
