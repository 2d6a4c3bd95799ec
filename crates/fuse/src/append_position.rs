//! Moves a descriptor's position to the end of the data that it has appended.
//!
//! The kernel adds the length to its last known size, whereas the commit assigns the offset. Programs
//! use the position to index their records.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustix::fs::{SeekFrom, seek};

use crate::caller_stop::CallerStop;
use crate::helper_threads::{duplicate_descriptor, start_helper_thread};

/// The state of one open file. Each unfinished correction holds a reference.
#[derive(Default)]
pub(crate) struct AppendPosition {
    /// The end of the last append of any thread or process that shares the position.
    last_end: AtomicU64,
    seek_lock: Mutex<()>,
}

impl AppendPosition {
    /// Must precede the response to an append that ended at `end`, for which the kernel computes
    /// `kernel_end`.
    pub(crate) async fn correct_after_call(
        self: &Arc<Self>,
        thread_id: u32,
        descriptor: RawFd,
        kernel_end: u64,
        end: u64,
    ) -> io::Result<()> {
        self.last_end.store(end, Ordering::SeqCst);
        if end == kernel_end && Arc::strong_count(self) == 1 {
            return Ok(());
        }
        let position = self.clone();
        let prepare = move || {
            Ok((duplicate_descriptor(thread_id, descriptor)?, CallerStop::request(thread_id)?))
        };
        start_helper_thread(prepare, move |(file, stop)| {
            let file = &file;
            let result = stop.run_after_call(move || {
                let _guard = position.seek_lock.lock();
                seek(file, SeekFrom::Start(position.last_end.load(Ordering::SeqCst)))?;
                Ok(())
            });
            if let Err(error) = result {
                tracing::warn!(thread_id, %error, "cannot set the position after an append");
            }
        })
        .await
    }
}
