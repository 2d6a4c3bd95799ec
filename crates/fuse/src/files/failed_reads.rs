//! Makes a read fail as a whole.
//!
//! If the kernel cannot fill a page, it returns the bytes before it, which looks like the end of the file.

use fuser::{Errno, INodeNo};
use piecelog_client::ByteRange;

use crate::caller::helper_threads::is_own_thread;
use crate::caller::process_files::find_node_number;
use crate::caller::short_counts::correct_short_call;
use crate::caller::stop::ERESTARTNOINTR;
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
        self.replace_short_read(thread_id, number, size, (-error.code()).into()).await
    }

    /// Must precede the failure of a read of the latest version. If that continues a call whose data a
    /// killed mount had fetched, the kernel repeats the call.
    pub(crate) async fn restart_inherited_read(&self, thread_id: u32, number: INodeNo) {
        if self.kernel.saved.get_generation() > 0 {
            self.replace_short_read(thread_id, number, u64::MAX, ERESTARTNOINTR).await;
        }
    }

    async fn replace_short_read(
        &self,
        thread_id: u32,
        number: INodeNo,
        size: u64,
        result: i64,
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
            result,
            moves_position.then_some(descriptor),
            range.start,
        )
        .await
    }
}
