//! The handle of an open file. The modules `read` and `write` implement its data operations.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use piecelog_proto::log::{FileStatus, RequestHeader};
use piecelog_proto::{FileKey, Request, Result};
use tokio::time::Instant;

use crate::commit_recovery::CommitObserver;
use crate::lease::{Lease, SequenceGuard};
use crate::locks::RequiredLocks;
use crate::session::Session;

/// An open file. It follows the file through renames, and holds no resources in the cluster.
#[derive(Clone)]
pub struct File {
    pub(crate) session: Arc<Session>,
    pub(crate) key: FileKey,
    fence_count: Arc<AtomicU64>,
    pub(crate) required_locks: RequiredLocks,
    pub(crate) commit_observer: Option<CommitObserver>,
}

impl File {
    pub(crate) fn new(session: Arc<Session>, key: FileKey, fence_count: u64) -> Self {
        let fence_count = Arc::new(fence_count.into());
        Self {
            commit_observer: None,
            session,
            key,
            fence_count,
            required_locks: RequiredLocks::default(),
        }
    }

    pub fn key(&self) -> FileKey {
        self.key
    }

    /// Returns the number of fencing restores that this handle may write after.
    pub fn fence_count(&self) -> u64 {
        self.fence_count.load(Ordering::Relaxed)
    }

    /// Describes the latest version.
    pub async fn stat(&self) -> Result<FileStatus> {
        self.session.fetch_file_status(self.key, false).await
    }

    pub(crate) fn raise_fence_count(&self, fence_count: u64) {
        self.fence_count.fetch_max(fence_count, Ordering::Relaxed);
    }

    /// Sends a request that changes nothing to the file's log group.
    pub(crate) async fn query_log<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.session.query_group(self.key.group, request).await
    }

    pub(crate) async fn acquire_lease(&self, deadline: Instant) -> Result<Arc<Lease>> {
        self.session.leases.acquire_lease(self.key.group, deadline).await
    }

    /// Sends a request that takes effect once, and repeats it under a new lease if necessary.
    pub(crate) async fn send_request<R: Request>(
        &self,
        build_request: impl Fn(RequestHeader) -> R,
    ) -> Result<(R::Response, SequenceGuard)> {
        self.send_request_until(self.session.compute_deadline(), build_request).await
    }

    pub(crate) async fn send_request_until<R: Request>(
        &self,
        deadline: Instant,
        build_request: impl Fn(RequestHeader) -> R,
    ) -> Result<(R::Response, SequenceGuard)> {
        loop {
            let lease = self.acquire_lease(deadline).await?;
            let result = lease.send_request(deadline, &build_request).await;
            if !lease.needs_repetition(&result, deadline) {
                return Ok(result?);
            }
        }
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("File").field(&self.key).finish()
    }
}
