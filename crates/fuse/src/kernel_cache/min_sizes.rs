//! Bounds the size to which the kernel has clamped a copy, before the mount learns of that call.
//!
//! Any time can pass between the clamp and the permission event, and other threads can raise the size
//! meanwhile. The only moment that is known to precede the clamp is an earlier request of the same thread.

use fuser::INodeNo;
use rustc_hash::FxHashMap;

use crate::caller::thread_status::has_exited;
use crate::error::Result;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::attributes::VersionStatus;

/// For each thread, the least size that the kernel can have of one node during its next call.
#[derive(Clone, Default)]
pub(crate) struct MinSizes {
    /// The least size since the open. It applies to each thread without an entry.
    since_open: u64,
    by_thread: FxHashMap<u32, u64>,
}

impl MinSizes {
    pub(crate) fn new(since_open: u64) -> Self {
        Self { since_open, by_thread: FxHashMap::default() }
    }

    pub(crate) fn get_bound(&self, thread_id: u32) -> u64 {
        self.by_thread.get(&thread_id).copied().unwrap_or(self.since_open)
    }

    /// The kernel must have at least `size` before the current call of `thread_id` returns.
    pub(crate) fn set_bound(&mut self, thread_id: u32, size: u64) {
        // All threads outside the PID namespace have the ID 0, so their calls can overlap.
        if thread_id == 0 {
            return;
        }
        if self.by_thread.len() == self.by_thread.capacity() {
            self.by_thread.retain(|&other_id, _| !has_exited(other_id));
        }
        self.by_thread.insert(thread_id, size);
    }

    /// Must precede each response that can lower the kernel's size to `size`.
    pub(crate) fn lower_bounds(&mut self, size: u64) {
        for bound in self.by_thread.values_mut().chain([&mut self.since_open]) {
            *bound = size.min(*bound);
        }
    }
}

impl KernelState {
    /// Records that the current call of `thread_id` extends the node `number` to at least `end`.
    pub(crate) fn raise_min_size(&self, thread_id: u32, number: INodeNo, end: u64) {
        if self.options.allow_split_calls
            && let Ok(node) = self.nodes.lock().get_node(number)
        {
            node.min_sizes.set_bound(thread_id, end.max(node.min_sizes.get_bound(thread_id)));
        }
    }

    /// Gives the kernel `status`, if `read_guard` would otherwise refuse an unknown call of `thread_id`.
    pub(crate) async fn confirm_size(
        &self,
        thread_id: u32,
        number: INodeNo,
        status: VersionStatus,
    ) -> Result<()> {
        if !self.options.allow_split_calls {
            return Ok(());
        }
        let node = self.get_node(number)?;
        let key = node.get_file_key()?;
        if self.cache.find_size(key, number).is_none()
            || node.min_sizes.get_bound(thread_id) >= status.size
        {
            return Ok(());
        }
        let set_bound = |size| {
            self.nodes.lock().get_node(number).map(|node| node.min_sizes.set_bound(thread_id, size))
        };
        set_bound(status.size)?;
        self.cache.raise_size(key, number, status).await.or_else(|_| set_bound(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_identified_thread_raises_its_own_bound() {
        let (mut sizes, own_id) = (MinSizes::new(3), std::process::id());
        sizes.set_bound(0, 9);
        sizes.set_bound(own_id, 9);
        assert_eq!([0, own_id, own_id + 1].map(|id| sizes.get_bound(id)), [3, 9, 3]);
        sizes.lower_bounds(2);
        assert_eq!([0, own_id, own_id + 1].map(|id| sizes.get_bound(id)), [2; 3]);
    }
}
