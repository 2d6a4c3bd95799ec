//! Lets one process find the outcome of a commit that another has sent before it was killed.

use std::sync::Arc;

use piecelog_proto::log::{
    Change, CloseLease, Commit, CommitRequest, CommitResult, LeaseHandle, RequestHeader,
};
use piecelog_proto::record::Record;
use piecelog_proto::{ErrorKind, Result, RpcError, Sequence, format_error};
use serde::{Deserialize, Serialize};

use crate::File;

/// Identifies one commit. It contains the secret of its lease.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CommitId {
    pub(crate) lease: LeaseHandle,
    pub(crate) sequence: Sequence,
}

pub(crate) type CommitObserver = Arc<dyn Fn(CommitId) + Send + Sync>;

impl File {
    /// Returns this handle, which calls `observer` before it sends a commit. If one write calls it again,
    /// the earlier commit had no effect.
    #[must_use]
    pub fn observe_commits(&self, observer: impl Fn(CommitId) + Send + Sync + 'static) -> Self {
        let mut file = self.clone();
        file.commit_observer = Some(Arc::new(observer));
        file
    }

    /// Ends the lease of `commit`, and returns its result, or `None` if it had no effect and never will.
    /// Fails with `OutcomeUnknown` if its client has already received the result, or if that has expired.
    pub async fn resolve_commit(&self, commit: CommitId) -> Result<Option<CommitResult>> {
        let (CommitId { lease, sequence }, group) = (commit, self.key.group);
        self.query_log(&CloseLease { group, lease }).await?;
        // An ended lease executes nothing, and answers with the stored result of the sequence.
        let commit = Commit {
            header: RequestHeader { lease, sequence, settled: Default::default() },
            file: self.key,
            fence_count: self.fence_count(),
            change: Change::Write { record: Record::default(), if_unchanged_since: None },
        };
        let request = CommitRequest { commit, inline_data: None, leases: Default::default() };
        let result =
            self.session.router.call_group(group, &request, self.session.compute_deadline());
        result.await.or_else(|failure| match &failure.error {
            RpcError::LeaseEnded => Ok(None),
            RpcError::Failed(error) if error.kind != ErrorKind::PermissionDenied => Ok(None),
            RpcError::ResultExpired => {
                Err(format_error!(OutcomeUnknown, "the result of the commit is no longer retained"))
            }
            _ => Err(failure.into()),
        })
    }
}
