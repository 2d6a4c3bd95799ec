//! Keeps each read of a pinned version whole while a lock advances that version.
//!
//! The kernel serves such reads from its cache, and reports no end. But while the attributes of a node
//! are invalid, each read begins with a `getattr`. The mount delays those until the version has
//! advanced, and first waits for the reads in progress.

use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use futures::future::join_all;

use crate::error::Result;
use crate::handles::OpenFile;
use crate::mount::Mount;
use crate::pinned_version::PinnedVersion;
use crate::process_files::find_node_number;
use crate::system_call::{Activity, find_activity};
use crate::thread_status::list_threads;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Mount {
    /// Must precede each read of `pinned`, an open of the node `number`, by `thread_id`.
    pub(crate) async fn pass_read_barrier(
        &self,
        number: INodeNo,
        pinned: &PinnedVersion,
        thread_id: u32,
    ) -> Result<()> {
        let open_lock = self.nodes.lock().get_node(number)?.open_lock.clone();
        pinned.record_reader(thread_id);
        pinned.readers.lock().delayed_threads.insert(thread_id);
        let _guard = open_lock.lock().await;
        pinned.readers.lock().delayed_threads.remove(&thread_id);
        Ok(())
    }

    /// Waits until no read of the node `number` is in progress. The caller holds its `open_lock`.
    pub(crate) async fn wait_for_reads(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &PinnedVersion,
    ) -> Result<()> {
        let (key, device) = (open_file.file.key(), *self.device.wait().await);
        let deadline = Instant::now() + self.client.options().timeout;
        // A new time makes the kernel drop the pages, and the attributes stay invalid.
        let mut status = pinned.get_status().increment_time();
        let mut use_count = pinned.get_use_count();
        self.kernel_cache.set_exact_size(key, number, status).await?;
        let mut process_ids = pinned.readers.lock().process_ids.clone();
        process_ids.extend(open_file.process_id);
        let mut thread_ids = Vec::from_iter(process_ids.into_iter().flat_map(list_threads));
        loop {
            let activities = join_all(thread_ids.iter().map(|&id| find_activity(id))).await;
            // Without pages, a read cannot run for long and send no request.
            let has_requests = pinned.get_use_count() != use_count;
            let (mut activities, mut has_blocked_read) = (activities.into_iter(), false);
            thread_ids.retain(|id| match activities.next() {
                Some(Activity::Read { descriptor }) => {
                    let link = format!("/proc/{id}/fd/{descriptor}");
                    let is_reading = !pinned.readers.lock().delayed_threads.contains(id)
                        && find_node_number(link.as_ref(), device).ok() == Some(Some(number));
                    has_blocked_read |= is_reading;
                    is_reading
                }
                Some(Activity::Computation) => has_requests,
                _ => false,
            });
            if thread_ids.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                tracing::warn!(
                    ?thread_ids,
                    "refusing a lock, because reads of its file do not end"
                );
                return Err(Errno::ENOLCK);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            if !has_blocked_read {
                (status, use_count) = (status.increment_time(), pinned.get_use_count());
                self.kernel_cache.set_exact_size(key, number, status).await?;
            }
        }
    }
}
