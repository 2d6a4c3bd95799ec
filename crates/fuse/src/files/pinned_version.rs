//! The version that a read-only descriptor reads. Only a lock can advance it.

use std::mem;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use piecelog_client::Snapshot;
use rustc_hash::FxHashSet;

use crate::caller::helper_threads::is_own_thread;
use crate::caller::thread_status::find_process_id;
use crate::error::Result;
use crate::files::prefetch::Prefetcher;
use crate::files::status::describe_snapshot;
use crate::kernel_cache::attributes::VersionStatus;

pub(crate) struct PinnedVersion {
    pub(crate) state: Mutex<State>,
    pub(crate) readers: Mutex<Readers>,
}

#[derive(Default)]
pub(crate) struct Readers {
    /// The processes that are known to have read.
    pub(crate) process_ids: FxHashSet<u32>,
    /// The processes whose current locks apply to this open.
    locking_process_ids: FxHashSet<u32>,
    /// The processes that have had such a lock.
    pub(crate) previous_locker_ids: FxHashSet<u32>,
    /// The processes that have read since their last such lock, or have had none.
    pub(crate) unlocked_process_ids: FxHashSet<u32>,
    /// The threads that wait in `pass_read_barrier`.
    pub(crate) delayed_threads: FxHashSet<u32>,
    last_thread_id: u32,
}

impl Readers {
    pub(crate) fn record_read(&mut self, process_id: u32) {
        self.process_ids.insert(process_id);
        if !self.locking_process_ids.contains(&process_id) {
            self.unlocked_process_ids.insert(process_id);
        }
    }

    pub(crate) fn record_lock(&mut self, process_id: u32) {
        self.locking_process_ids.insert(process_id);
        self.previous_locker_ids.insert(process_id);
        self.unlocked_process_ids.remove(&process_id);
    }

    /// Returns whether `has_lock` has become false for any process.
    pub(crate) fn record_unlocks(&mut self, has_lock: impl Fn(u32) -> bool) -> bool {
        self.last_thread_id = 0;
        self.locking_process_ids.extract_if(|&id| !has_lock(id)).count() > 0
    }

    pub(crate) fn has_lock_of_other_process(&self, process_id: Option<u32>) -> bool {
        self.locking_process_ids.iter().any(|&id| Some(id) != process_id)
    }
}

pub(crate) struct State {
    pub(crate) prefetcher: Arc<Prefetcher>,
    pub(crate) status: VersionStatus,
    pub(crate) usage: Usage,
    pub(crate) use_count: u64,
}

/// What depends on a pinned version, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Usage {
    Unread,
    Read,
    /// Another open shares the size and the pages of the node.
    Reopened,
}

impl PinnedVersion {
    pub(crate) async fn new(snapshot: Snapshot) -> Result<Self> {
        let status = describe_snapshot(&snapshot).await?;
        let prefetcher = Arc::new(Prefetcher::new(snapshot));
        let state = State { prefetcher, status, usage: Usage::Unread, use_count: 0 };
        Ok(Self { state: Mutex::new(state), readers: Mutex::default() })
    }

    pub(crate) fn get_status(&self) -> VersionStatus {
        self.state.lock().status
    }

    /// Returns the reader of the version, and records that it is read.
    pub(crate) fn use_version(&self) -> Arc<Prefetcher> {
        let mut state = self.state.lock();
        state.usage = state.usage.max(Usage::Read);
        state.use_count += 1;
        state.prefetcher.clone()
    }

    /// Returns the version for a read whose result no program sees.
    pub(crate) fn get_snapshot(&self) -> Snapshot {
        self.state.lock().prefetcher.snapshot.clone()
    }

    pub(crate) fn get_use_count(&self) -> u64 {
        self.state.lock().use_count
    }

    /// Delays all page requests, unless `expected_use_count` is present and differs from the use count.
    pub(crate) fn lock_state_if(
        &self,
        expected_use_count: Option<u64>,
    ) -> Option<MutexGuard<'_, State>> {
        Some(self.state.lock())
            .filter(|state| expected_use_count.is_none_or(|count| count == state.use_count))
    }

    pub(crate) fn record_reader(&self, thread_id: u32) {
        let last_thread_id = mem::replace(&mut self.readers.lock().last_thread_id, thread_id);
        if last_thread_id != thread_id
            && !is_own_thread(thread_id)
            && let Some(process_id) = find_process_id(thread_id)
        {
            self.readers.lock().record_read(process_id);
        }
    }

    pub(crate) fn record_reopen(&self) {
        self.state.lock().usage = Usage::Reopened;
    }
}
