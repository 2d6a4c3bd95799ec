//! The version that a read-only descriptor reads. Only a lock can advance it.

use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_client::{Snapshot, VersionSelector};

use crate::error::Result;
use crate::files::prefetch::Prefetcher;
use crate::files::status::describe_snapshot;
use crate::kernel_cache::attributes::VersionStatus;

pub(crate) struct PinnedVersion {
    pub(crate) state: Mutex<State>,
}

pub(crate) struct State {
    pub(crate) prefetcher: Arc<Prefetcher>,
    pub(crate) status: VersionStatus,
    pub(crate) usage: Usage,
    /// Whether a shared `fcntl` lock has found this version read and superseded.
    pub(crate) is_superseded_by_lock: bool,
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
    pub(crate) async fn new(snapshot: Snapshot, selector: &VersionSelector) -> Result<Self> {
        let status = describe_snapshot(&snapshot, selector).await?;
        let prefetcher = Arc::new(Prefetcher::new(snapshot));
        let state =
            State { prefetcher, status, usage: Usage::Unread, is_superseded_by_lock: false };
        Ok(Self { state: Mutex::new(state) })
    }

    pub(crate) fn get_status(&self) -> VersionStatus {
        self.state.lock().status
    }

    /// Returns the reader of the version, and records that it is read.
    pub(crate) fn use_version(&self) -> Arc<Prefetcher> {
        let mut state = self.state.lock();
        state.usage = state.usage.max(Usage::Read);
        state.prefetcher.clone()
    }

    /// Returns the version for a read whose result no program sees.
    pub(crate) fn get_snapshot(&self) -> Snapshot {
        self.state.lock().prefetcher.snapshot.clone()
    }

    pub(crate) fn record_reopen(&self) {
        self.state.lock().usage = Usage::Reopened;
    }
}
