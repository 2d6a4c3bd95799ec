//! Makes a read of a pinned version fail as a whole.
//!
//! If the kernel cannot fill a page, it returns the bytes before it, which looks like the end of the file.

use fuser::{Errno, INodeNo};
use piecelog_client::ByteRange;

use crate::caller::helper_threads::is_own_thread;
use crate::caller::process_files::find_node_number;
use crate::caller::short_counts::correct_short_call;
use crate::caller::system_call::{ReadCall, find_activity, find_read_call};
use crate::caller::thread_status::ThreadStatus;
use crate::files::Files;

impl Files {
    /// Must precede the response `error` to `thread_id` for the pages of the node `number`, whose file has
    /// `size` bytes. Returns `None` unless the caller is in a synchronous read and can be traced.
    pub(crate) async fn fail_whole_read(
        &self,
        thread_id: u32,
        number: INodeNo,
        size: u64,
        error: Errno,
    ) -> Option<()> {
        // The failure of another request of the call has already stopped the caller.
        if ThreadStatus::read(thread_id).ok()?.tracer_id.is_some_and(is_own_thread) {
            return Some(());
        }
        // This waits until the caller has blocked.
        find_activity(thread_id).await;
        let ReadCall { descriptor, range, moves_position } = find_read_call(thread_id).await?;
        let link = format!("/proc/{thread_id}/fd/{descriptor}");
        find_node_number(link.as_ref(), *self.kernel.device.get()?)
            .ok()?
            .filter(|&other| other == number)?;
        let range = ByteRange::new(range.start, size.clamp(range.start, range.end));
        correct_short_call(
            thread_id,
            range,
            (-error.code()).into(),
            moves_position.then_some(descriptor),
            range.start,
        )
        .await
    }
}
