//! The version that a read-only descriptor reads. Only a lock can advance it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{ByteRange, Environment, File, Snapshot, VersionSelector};
use piecelog_runtime::Task;

use crate::error::{Result, convert_error};
use crate::files::holds::DEFERRAL_DURATION;
use crate::files::prefetch::{MAX_SMALL_FILE_BYTES, Prefetcher};
use crate::files::shared_reads::{find_content, read_shared_range};
use crate::files::status::describe_snapshot;
use crate::kernel_cache::attributes::VersionStatus;

/// An open waits this long for the content of a small file, which spares it the commit of a pin.
const SMALL_FETCH_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct PinnedVersion {
    pub(crate) state: Mutex<State>,
}

pub(crate) struct State {
    pub(crate) prefetcher: Arc<Prefetcher>,
    pub(crate) status: VersionStatus,
    pub(crate) usage: Usage,
    /// Whether a shared `fcntl` lock has found this version read and superseded.
    pub(crate) is_superseded_by_lock: bool,
    /// The deferred pin, or the fetch of a small file.
    _task: Option<Task>,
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
        Ok(Self::from_prefetcher(Prefetcher::new(snapshot, None), status, None))
    }

    /// Opens `selector`, of which the kernel has fetched the `reported` status in the same `open`.
    ///
    /// `sendfile`, `splice`, `copy_file_range` and `mmap` use that size, so the result has it too.
    pub(crate) async fn open(
        file: &File,
        selector: &VersionSelector,
        reported: Option<VersionStatus>,
    ) -> Result<Self> {
        let find_cached = || {
            let status = reported?;
            Some((status, find_content(file.key(), status.version, status.size)?))
        };
        let is_missing =
            |status: &VersionStatus| status.size <= MAX_SMALL_FILE_BYTES && find_cached().is_none();
        let mut fetch = reported.filter(is_missing).map(|status| {
            let snapshot = file.attach_snapshot(status.version, status.size);
            Environment::from_current_runtime().spawn(async move {
                let _ = read_shared_range(&snapshot, ByteRange::new(0, status.size)).await;
            })
        });
        if let Some(fetch) = &mut fetch {
            let _ = tokio::time::timeout(SMALL_FETCH_TIMEOUT, fetch).await;
        }
        if let Some((status, content)) = find_cached() {
            // Only the successor of a killed mount needs the pin.
            let snapshot = file.attach_snapshot(status.version, status.size);
            let prefetcher = Prefetcher::new(snapshot.clone(), Some(content));
            let pin = Environment::from_current_runtime().spawn(async move {
                tokio::time::sleep(DEFERRAL_DURATION).await;
                snapshot.keep_pinned();
            });
            return Ok(Self::from_prefetcher(prefetcher, status, Some(pin)));
        }
        let mut snapshot = file.pin(selector.clone()).await.map_err(convert_error)?;
        if let Some(status) = reported.filter(|status| status.size != snapshot.size()) {
            snapshot =
                file.pin(VersionSelector::Number(status.version)).await.map_err(convert_error)?;
        }
        match reported.filter(|status| status.version == snapshot.version()) {
            Some(status) => {
                Ok(Self::from_prefetcher(Prefetcher::new(snapshot, None), status, fetch))
            }
            None => Self::new(snapshot, selector).await,
        }
    }

    /// Returns the version for another open of its node. `self` must outlive the result, because it may
    /// have the deferred pin.
    pub(crate) fn share_version(&self) -> Self {
        let state = self.state.lock();
        Self::from_prefetcher(state.prefetcher.share_version(), state.status, None)
    }

    fn from_prefetcher(prefetcher: Prefetcher, status: VersionStatus, _task: Option<Task>) -> Self {
        let (prefetcher, usage) = (Arc::new(prefetcher), Usage::Unread);
        let state = State { prefetcher, status, usage, is_superseded_by_lock: false, _task };
        Self { state: Mutex::new(state) }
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
