//! Replaces the result of a call of which the kernel reports only a part.

use std::os::fd::RawFd;

use piecelog_client::ByteRange;
use rustix::fs::{SeekFrom, seek, tell};

use crate::caller::append_position::wait_for_kill;
use crate::caller::helper_threads::{duplicate_descriptor, start_helper_thread};
use crate::caller::stop::{CallerStop, replace_short_count};

/// Must precede the response to `thread_id`. If its call transfers less than `range`, it returns `result`
/// instead, and leaves `moved_descriptor` at `position`. Returns `None` if the caller cannot be traced.
pub(crate) async fn correct_short_call(
    thread_id: u32,
    range: ByteRange,
    result: i64,
    moved_descriptor: Option<RawFd>,
    position: u64,
) -> Option<()> {
    let stop_caller = move || {
        let file = moved_descriptor.map(|descriptor| duplicate_descriptor(thread_id, descriptor));
        Ok((file.transpose()?, CallerStop::attach(thread_id)?))
    };
    let replace_result = move |(file, stop): (Option<_>, CallerStop)| {
        // This fails only if the caller or its file is gone.
        let _ = stop.run_after_call(move || {
            if let (Some(byte_count), Some(file)) =
                (replace_short_count(thread_id, range.len(), result)?, file)
                && tell(&file)? == range.start + byte_count
            {
                seek(&file, SeekFrom::Start(position))?;
            }
            Ok(())
        });
    };
    tokio::select! {
        result = start_helper_thread(stop_caller, replace_result) => result.ok(),
        () = wait_for_kill(thread_id) => None,
    }
}
