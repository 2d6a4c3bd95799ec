//! The version that a read-only descriptor reads. Only a lock can advance it.

use std::mem;
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use piecelog_client::{File, Snapshot, VersionSelector};

use crate::attributes::{VersionStatus, describe_snapshot};
use crate::error::{Result, convert_error};
use crate::mount::Mount;
use crate::prefetch::Prefetcher;

pub(crate) struct PinnedVersion(Mutex<State>);

struct State {
    prefetcher: Arc<Prefetcher>,
    status: VersionStatus,
    usage: Usage,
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
        Ok(Self(Mutex::new(State { prefetcher, status, usage: Usage::Unread })))
    }

    pub(crate) fn get_status(&self) -> VersionStatus {
        self.0.lock().status
    }

    /// Returns the reader of the version, and records that it is read.
    pub(crate) fn use_version(&self) -> Arc<Prefetcher> {
        let mut state = self.0.lock();
        state.usage = state.usage.max(Usage::Read);
        state.prefetcher.clone()
    }

    pub(crate) fn record_reopen(&self) {
        self.0.lock().usage = Usage::Reopened;
    }
}

impl Mount {
    /// Moves `pinned`, an open of the node `number`, to the latest version of `file`, and drops its
    /// cached pages. Returns false if it is at an earlier one and its usage exceeds `max_usage`.
    pub(crate) async fn advance_pin(
        &self,
        number: INodeNo,
        file: &File,
        pinned: &PinnedVersion,
        max_usage: Usage,
    ) -> Result<bool> {
        // Another thread may have closed the file.
        let Ok(node) = self.get_node(number) else { return Ok(true) };
        let _guard = node.open_lock.lock().await;
        if file.stat().await.map_err(convert_error)?.version == pinned.get_status().version {
            return Ok(true);
        }
        let snapshot = file.pin(VersionSelector::Latest).await.map_err(convert_error)?;
        let latest = PinnedVersion::new(snapshot).await?.0.into_inner();
        let previous = match &mut *pinned.0.lock() {
            state if state.usage > max_usage => return Ok(false),
            state => mem::replace(state, State { usage: state.usage, ..latest }),
        };
        let result =
            self.kernel_cache.set_exact_size(file.key(), number, pinned.get_status()).await;
        result.map(|()| true).inspect_err(|_| *pinned.0.lock() = previous)
    }
}
