//! The changes that were sent under locks, and that a leader may still apply.
//!
//! A release of those locks waits for them. It could otherwise overtake one, which would then
//! overwrite the data of the next holder.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use piecelog_proto::log::{CloseLease, LeaseHandle};
use piecelog_proto::{ErrorKind, GroupId, Result, RpcError, format_error};
use piecelog_rpc::CallError;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::{sleep, timeout_at};

use super::releases::RETRY_DELAY;
use super::{LockHolder, RequiredLocks};
use crate::Client;

/// Set when a change has been applied, or can no longer be.
pub(super) type ChangeEnd = Arc<SetOnce<()>>;

/// What a successor process needs to cancel a change.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum SavedChange {
    Namespace { request_id: u128, known_result_count: u64 },
    Commit { group: GroupId, lease: LeaseHandle },
}

impl SavedChange {
    async fn send_cancellation(self, client: Client) -> Result<(), CallError> {
        match self {
            Self::Namespace { request_id, known_result_count } => {
                client.cancel_change(request_id, known_result_count).await
            }
            Self::Commit { group, lease } => {
                let (request, deadline) =
                    (CloseLease { group, lease }, client.session.compute_deadline());
                client.session.router.call_group(group, &request, deadline).await
            }
        }
    }
}

/// Cancels its change in the background if it is dropped before [`Self::record_answer`].
pub(crate) struct SentChange {
    holder: LockHolder,
    end: ChangeEnd,
    close_guard: watch::Receiver<()>,
    cancellation: Option<BoxFuture<'static, ()>>,
}

impl SentChange {
    fn new<F: Future<Output = Result<(), CallError>> + Send>(
        holder: LockHolder,
        end: ChangeEnd,
        send_cancellation: impl Fn() -> F + Send + 'static,
    ) -> Self {
        let session = holder.0.file.session.clone();
        let close_guard = session.leases.acquire_close_guard();
        let cancellation = async move {
            while !session.leases.is_closed() {
                let request = send_cancellation();
                if request.await.err().is_none_or(|failure| is_answer(&failure.error)) {
                    break;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        Self { holder, end, close_guard, cancellation: Some(cancellation.boxed()) }
    }

    pub(crate) fn record_answer(mut self) {
        self.cancellation = None;
    }
}

impl Drop for SentChange {
    fn drop(&mut self) {
        let (end, close_guard) = (self.end.clone(), self.close_guard.clone());
        let set_end = move |()| drop((end.set(()), close_guard));
        match self.cancellation.take() {
            None => set_end(()),
            Some(cancellation) => {
                self.holder.0.file.session.environment.spawn(cancellation.map(set_end)).detach();
            }
        }
    }
}

impl RequiredLocks {
    /// Must precede the first attempt of a change. After any answer to the request of
    /// `send_cancellation`, no attempt may have an effect. Returns `None` if there are no locks.
    pub(crate) fn record_change<F: Future<Output = Result<(), CallError>> + Send>(
        &self,
        saved: SavedChange,
        send_cancellation: impl Fn() -> F + Send + 'static,
    ) -> Option<SentChange> {
        let (holder, end) = (self.0.first()?.clone(), ChangeEnd::default());
        for holder in &self.0 {
            let mut state = holder.0.state.lock();
            let is_saved = state.sent_changes.iter().any(|&(_, other)| other == saved);
            state.sent_changes.retain(|(end, _)| !end.initialized());
            state.sent_changes.push((end.clone(), saved));
            if !is_saved {
                holder.save_state(&state);
            }
        }
        Some(SentChange::new(holder, end, send_cancellation))
    }
}

fn is_answer(error: &RpcError) -> bool {
    use ErrorKind::{NoSpace, Unavailable};
    match error {
        RpcError::Failed(error) => !matches!(error.kind, Unavailable | NoSpace),
        error => matches!(error, RpcError::LeaseEnded | RpcError::ResultExpired),
    }
}

impl LockHolder {
    /// Cancels the changes of a killed process in the background. It must follow the inheritance of all
    /// locks, because it ends the leases of the commits.
    pub(super) fn cancel_inherited_changes(&self) {
        let changes = self.0.state.lock().sent_changes.clone();
        for (end, saved) in changes {
            let client = Client::from_session(self.0.file.session.clone());
            drop(SentChange::new(self.clone(), end, move || {
                saved.send_cancellation(client.clone())
            }));
        }
    }

    /// Waits for the end of each change that has been sent so far, until the client's timeout.
    pub(super) async fn wait_for_sent_changes(&self) -> Result<()> {
        let deadline = self.0.file.session.compute_deadline();
        let changes = self.0.state.lock().sent_changes.clone();
        for (end, _) in changes {
            timeout_at(deadline, end.wait()).await.map_err(|_| {
                format_error!(Unavailable, "a change that was sent under a lock has no answer yet")
            })?;
        }
        Ok(())
    }
}
