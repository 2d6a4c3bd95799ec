//! Makes a read of a pinned version fail as a whole.
//!
//! If the kernel cannot fill a page, it returns the bytes before it, which looks like the end of the file.

use std::time::Duration;

use fuser::INodeNo;
use rustix::fs::{SeekFrom, seek, tell};

use crate::caller_stop::CallerStop;
use crate::helper_threads::{duplicate_descriptor, start_helper_thread};
use crate::mount::Mount;
use crate::process_files::find_node_number;
use crate::system_call::{ReadCall, find_activity, find_read_call};

/// An `execve` waits for the caller, with a lock that `ptrace` needs.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);

impl Mount {
    /// Must precede an error response to `thread_id` for the pages of the node `number`, whose file has
    /// `size` bytes. Returns `None` unless the caller is in a synchronous read and can be traced.
    pub(crate) async fn fail_whole_read(
        &self,
        thread_id: u32,
        number: INodeNo,
        size: u64,
    ) -> Option<()> {
        // This waits until the caller has blocked.
        find_activity(thread_id).await;
        let ReadCall { descriptor, range, moves_position } = find_read_call(thread_id).await?;
        let link = format!("/proc/{thread_id}/fd/{descriptor}");
        find_node_number(link.as_ref(), *self.device.get()?)
            .ok()?
            .filter(|&other| other == number)?;
        let expected_count = range.end.min(size).saturating_sub(range.start);
        let stop_caller = move || {
            Ok((duplicate_descriptor(thread_id, descriptor)?, CallerStop::attach(thread_id)?))
        };
        let replace_result = move |(file, stop): (_, CallerStop)| {
            // This fails only if the caller or its file is gone.
            let _ = stop.fail_short_call(expected_count, move |byte_count| {
                if moves_position && tell(&file)? == range.start + byte_count {
                    seek(&file, SeekFrom::Start(range.start))?;
                }
                Ok(())
            });
        };
        let attachment = start_helper_thread(stop_caller, replace_result);
        tokio::time::timeout(ATTACH_TIMEOUT, attachment).await.ok()?.ok()
    }
}
