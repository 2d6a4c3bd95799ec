//! `open`, which involves all layers.

use fuser::asynchronous::OpenResponse;
use fuser::{Errno, INodeNo, OpenFlags, TimeOrNow};
use piecelog_client::File;

use crate::dispatch::Dispatcher;
use crate::error::Result;
use crate::files::handles::RELEASE_DELAY;
use crate::files::open::NewOpen;
use crate::kernel_cache::nodes::Node;

impl Dispatcher {
    /// Opens the node `number`, which the kernel has looked up.
    pub(crate) async fn open_number(
        &self,
        thread_id: u32,
        number: INodeNo,
        flags: OpenFlags,
    ) -> Result<OpenResponse> {
        let guard = self.kernel.get_node(number)?.open_lock.lock_owned().await;
        let mut node = self.kernel.get_node(number)?;
        let is_reused = node.is_pinned.is_some() && !node.is_open();
        if is_reused {
            // The kernel may still cache the attributes of a closed snapshot.
            let status = self.files.fetch_status(&node).await?;
            self.kernel.nodes.lock().get_node(number)?.record_size(status.size);
            self.kernel.cache.set_exact_size(node.get_file_key()?, number, status).await?;
            self.kernel.nodes.lock().get_node(number)?.reported_status = Some(status);
            node.reported_status = Some(status);
        }
        if flags.0 & libc::O_TRUNC != 0
            && node.selector.is_none()
            && node.reported_status.is_some_and(|status| status.size == 0)
        {
            // The truncation creates no version, but `: > stamp` must still set the time.
            match self.namespace.store_attributes(number, None, None, Some(TimeOrNow::Now)).await {
                // Another machine has moved the file, and a reopen has no path to resolve again.
                Err(Errno::ESTALE) if node.is_pinned.is_some() => {
                    self.locks.confirm_locks(node.get_file_key()?).await?;
                }
                result => drop(result?),
            }
        }
        let result = self.open_node(thread_id, &mut node, flags).await;
        let result = result.map_err(|error| self.namespace.request_new_lookup(&node, error));
        if matches!(result, Err(Errno::ESTALE)) && node.is_open() {
            // The kernel repeats the open once.
            tokio::time::sleep(RELEASE_DELAY).await;
        }
        let open = result?;
        self.kernel.nodes.lock().get_node(number)?.record_open(node);
        self.files.track_open(number, open.handle, flags).await?;
        drop(guard);
        self.locks.advance_if_locked(&*self.files.opens.get_item(open.handle)?).await?;
        Ok(open.into_response())
    }

    /// Opens `node`, and records in it the open file that determines its attributes.
    pub(crate) async fn open_node(
        &self,
        thread_id: u32,
        node: &mut Node,
        flags: OpenFlags,
    ) -> Result<NewOpen<'_>> {
        let bind_change =
            |file: File| async move { self.locks.bind_change(thread_id, &file).await };
        self.files.open_file(thread_id, node, flags, bind_change).await
    }
}
