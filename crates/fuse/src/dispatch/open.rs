//! `open`, which involves all layers.

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, OpenFlags, TimeOrNow};

use crate::dispatch::Dispatcher;
use crate::error::Result;
use crate::files::handles::RELEASE_DELAY;
use crate::files::open::NewOpen;
use crate::kernel_cache::nodes::Node;
use crate::namespace::attribute_changes::{AttributeRequest, TimeChanges};

impl Dispatcher {
    /// Opens the node `number`, which the kernel has looked up.
    pub(crate) async fn open_number(
        &self,
        context: &RequestContext,
        number: INodeNo,
        flags: OpenFlags,
    ) -> Result<NewOpen<'_>> {
        let guard = self.kernel.get_node(number)?.open_lock.lock_owned().await;
        let mut node = self.kernel.get_node(number)?;
        let is_reused = node.is_pinned.is_some() && !node.is_open();
        if is_reused && node.find_fixed_version().is_none() {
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
            let times = TimeChanges { accessed: None, modified: Some(TimeOrNow::Now) };
            let request = AttributeRequest { times, is_truncation: true, ..Default::default() };
            match self.namespace.store_attributes(context, number, request).await {
                // Another machine has moved the file, and a reopen has no path to resolve again.
                Err(Errno::ESTALE) if node.is_pinned.is_some() => {}
                result => drop(result?),
            }
        }
        if flags.0 & libc::O_TRUNC != 0 && node.selector.is_none() {
            self.namespace.clear_privileges(context, number).await?;
        }
        let result = self.open_node(context, &mut node, flags, false).await;
        let result = result.map_err(|error| self.namespace.request_new_lookup(&node, error));
        if matches!(result, Err(Errno::ESTALE)) && node.is_open() {
            // The kernel repeats the open once.
            tokio::time::sleep(RELEASE_DELAY).await;
        }
        let open = result?;
        self.kernel.nodes.lock().get_node(number)?.record_open(node);
        self.files.track_open(number, open.handle, flags).await?;
        self.kernel.nodes.lock().save_candidate(number);
        drop(guard);
        self.locks.advance_if_locked(open.handle).await?;
        Ok(open)
    }

    /// Opens `node`, and records in it the open file that determines its attributes.
    pub(crate) async fn open_node(
        &self,
        context: &RequestContext,
        node: &mut Node,
        flags: OpenFlags,
        is_new: bool,
    ) -> Result<NewOpen<'_>> {
        let key = node.get_file_key()?;
        let list_locks = || self.locks.table.list_change_locks(context.uid(), &[key]);
        self.files.open_file(context.pid(), node, flags, is_new, list_locks).await
    }
}
