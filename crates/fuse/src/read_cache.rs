//! Lets all readers of a pinned version share its fetched ranges, which never change.
//!
//! Each open has its own pages in the kernel (`nodes`), so only this cache keeps concurrent readers
//! from fetching the same bytes. It also holds the fetches in progress.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use lru::LruCache;
use parking_lot::Mutex;
use piecelog_client::{ByteRange, Environment, FileKey, Snapshot};
use piecelog_runtime::Task;

use crate::attributes::VersionStatus;

/// A shorter range counts as this many bytes, which bounds the number of entries.
const MIN_ENTRY_BYTES: u64 = 16 << 10;

pub(crate) type Fetch = Shared<Task<piecelog_client::Result<Bytes>>>;
/// The status includes the commit time, because a recovery from a minority can reuse a version.
type Key = (FileKey, VersionStatus, ByteRange);

pub(crate) struct ReadCache {
    capacity_bytes: u64,
    state: Mutex<State>,
}

struct State {
    fetches: LruCache<Key, Fetch>,
    used_bytes: u64,
}

impl ReadCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let state = State { fetches: LruCache::unbounded(), used_bytes: 0 };
        Self { capacity_bytes, state: Mutex::new(state) }
    }

    /// Returns the fetch of exactly `range`, and starts it unless it is cached and has not failed.
    pub(crate) fn fetch_range(
        &self,
        snapshot: &Snapshot,
        status: VersionStatus,
        range: ByteRange,
    ) -> Fetch {
        let key = (snapshot.file().key(), status, range);
        let mut state = self.state.lock();
        if let Some(fetch) = state.fetches.get(&key)
            && !matches!(fetch.peek(), Some(Err(_)))
        {
            return fetch.clone();
        }
        let snapshot = snapshot.clone();
        let read = async move { snapshot.read(range.start, range.len()).await };
        let fetch = Environment::from_current_runtime().spawn(read).shared();
        if state.fetches.put(key, fetch.clone()).is_none() {
            state.used_bytes += range.len().max(MIN_ENTRY_BYTES);
        }
        while state.used_bytes > self.capacity_bytes
            && let Some(((.., evicted_range), _)) = state.fetches.pop_lru()
        {
            state.used_bytes -= evicted_range.len().max(MIN_ENTRY_BYTES);
        }
        fetch
    }
}
