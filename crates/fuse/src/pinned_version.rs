//! The version that a read-only descriptor reads. A `flock` can advance it until it is used.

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
    is_used: bool,
}

impl PinnedVersion {
    pub(crate) async fn new(snapshot: Snapshot) -> Result<Self> {
        let status = describe_snapshot(&snapshot).await?;
        let prefetcher = Arc::new(Prefetcher::new(snapshot));
        Ok(Self(Mutex::new(State { prefetcher, status, is_used: false })))
    }

    pub(crate) fn get_status(&self) -> VersionStatus {
        self.0.lock().status
    }

    /// Returns the reader of the version, which can then no longer change.
    pub(crate) fn use_version(&self) -> Arc<Prefetcher> {
        let mut state = self.0.lock();
        state.is_used = true;
        state.prefetcher.clone()
    }
}

impl Mount {
    /// Moves `pinned`, an open of the node `number`, to the latest version of `file`. Returns false if
    /// it has been used at an earlier one.
    pub(crate) async fn advance_pin(
        &self,
        number: INodeNo,
        file: &File,
        pinned: &PinnedVersion,
    ) -> Result<bool> {
        if file.stat().await.map_err(convert_error)?.version == pinned.get_status().version {
            return Ok(true);
        }
        let snapshot = file.pin(VersionSelector::Latest).await.map_err(convert_error)?;
        let latest = PinnedVersion::new(snapshot).await?.0.into_inner();
        let previous = match &mut *pinned.0.lock() {
            State { is_used: true, .. } => return Ok(false),
            state => mem::replace(state, latest),
        };
        let result =
            self.kernel_cache.set_exact_size(file.key(), number, pinned.get_status()).await;
        result.map(|()| true).inspect_err(|_| *pinned.0.lock() = previous)
    }
}
