//! Keeps each read of a pinned version whole while a lock advances that version.
//!
//! The kernel serves such reads from its cache, and reports no end. But while the attributes of a node
//! are invalid, each read begins with a `getattr`. The mount delays those until the version has
//! advanced, and first waits for the reads in progress. `sendfile`, `splice` and `copy_file_range` send
//! no `getattr`, so it delays them in their fanotify events, which it enables for that time.
//!
//! Without those events, a copy can begin at any time. The version then advances only while the cache is
//! empty and no page has been requested, so such a copy gets no page of the previous version.

use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use futures::future::join_all;
use parking_lot::MutexGuard;

use crate::caller::process_files::find_node_number;
use crate::caller::system_call::{Activity, find_activity};
use crate::caller::thread_status::{is_waiting_for_position, list_threads};
use crate::error::Result;
use crate::files::handles::OpenFile;
use crate::files::pinned_version::{PinnedVersion, State};
use crate::kernel_cache::KernelState;
use crate::locks::Locks;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Delays the fanotify events of a pinned version until it is dropped.
pub(crate) struct ReadBarrier<'a> {
    kernel: &'a KernelState,
    number: INodeNo,
}

impl Drop for ReadBarrier<'_> {
    fn drop(&mut self) {
        self.kernel.read_guard.delayed_events.lock().remove(&self.number);
    }
}

impl Locks {
    fn is_delayed(&self, number: INodeNo, pinned: &PinnedVersion, thread_id: u32) -> bool {
        let has_event = (self.kernel.read_guard.delayed_events.lock().get(&number))
            .is_some_and(|events| events.contains_key(&thread_id));
        has_event || pinned.readers.lock().delayed_threads.contains(&thread_id)
    }

    /// Must precede each read of `pinned`, an open of the node `number`, by `thread_id`.
    pub(crate) async fn pass_read_barrier(
        &self,
        number: INodeNo,
        pinned: &PinnedVersion,
        thread_id: u32,
    ) -> Result<()> {
        let open_lock = self.kernel.nodes.lock().get_node(number)?.open_lock.clone();
        pinned.record_reader(thread_id);
        pinned.readers.lock().delayed_threads.insert(thread_id);
        let _guard = open_lock.lock().await;
        pinned.readers.lock().delayed_threads.remove(&thread_id);
        Ok(())
    }

    /// Waits until no read of the node `number` is in progress. The caller holds its `open_lock`,
    /// and must replace the returned state before it releases that.
    pub(crate) async fn wait_for_reads<'a>(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &'a PinnedVersion,
    ) -> Result<(ReadBarrier<'_>, MutexGuard<'a, State>)> {
        let (key, device) = (open_file.file.key(), *self.kernel.device.wait().await);
        let deadline = Instant::now() + self.client.options().timeout;
        self.kernel.read_guard.delayed_events.lock().insert(number, Default::default());
        let barrier = ReadBarrier { kernel: &self.kernel, number };
        let has_events = self.kernel.enable_events((number, pinned.get_status())).await.is_some();
        // A new time makes the kernel drop the pages, and the attributes stay invalid.
        let drop_pages = async || {
            let use_count = pinned.get_use_count();
            let status = pinned.get_status().increment_time(use_count + 1);
            self.kernel.cache.set_exact_size(key, number, status).await.map(|()| use_count)
        };
        let mut use_count = drop_pages().await?;
        let list_all_threads = || {
            let mut process_ids = pinned.readers.lock().process_ids.clone();
            process_ids.extend(open_file.process_id);
            Vec::from_iter(process_ids.into_iter().flat_map(list_threads))
        };
        let mut thread_ids = list_all_threads();
        loop {
            let activities = join_all(thread_ids.iter().map(|&id| find_activity(id))).await;
            // Without pages, a read cannot run for long and send no request.
            let has_requests = pinned.get_use_count() != use_count;
            let (mut activities, mut has_blocked_read) = (activities.into_iter(), false);
            thread_ids.retain(|id| match activities.next() {
                Some(Activity::Read { descriptor } | Activity::Splice { descriptor }) => {
                    let link = format!("/proc/{id}/fd/{descriptor}");
                    let is_reading = !self.is_delayed(number, pinned, *id)
                        && find_node_number(link.as_ref(), device).ok() == Some(Some(number))
                        && !is_waiting_for_position(*id);
                    has_blocked_read |= is_reading;
                    is_reading
                }
                Some(Activity::Computation) => has_requests,
                _ => false,
            });
            if thread_ids.is_empty()
                && let Some(state) = pinned.lock_state_if((!has_events).then_some(use_count))
            {
                return Ok((barrier, state));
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
                use_count = drop_pages().await?;
            }
            // Without events, any thread can begin a copy meanwhile.
            if !has_events {
                thread_ids = list_all_threads();
            }
        }
    }
}
