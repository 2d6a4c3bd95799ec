//! The changes that were sent under locks, and that a leader may still apply.
//!
//! A release of those locks waits for them. It could otherwise overtake one, which would then
//! overwrite the data of the next holder.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use piecelog_proto::{ErrorKind, Result, RpcError, format_error};
use piecelog_rpc::CallError;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout_at};

use super::releases::RETRY_DELAY;
use super::{LockHolder, RequiredLocks};

/// Set when a change has been applied, or can no longer be.
pub(super) type ChangeEnd = Arc<SetOnce<()>>;

/// Cancels its change in the background if it is dropped before [`Self::record_answer`].
pub(crate) struct SentChange {
    holder: LockHolder,
    end: ChangeEnd,
    cancellation: Option<BoxFuture<'static, ()>>,
}

impl SentChange {
    pub(crate) fn record_answer(mut self) {
        self.cancellation = None;
    }
}

impl Drop for SentChange {
    fn drop(&mut self) {
        let end = self.end.clone();
        let set_end = move |()| drop(end.set(()));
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
        send_cancellation: impl Fn() -> F + Send + 'static,
    ) -> Option<SentChange> {
        let (holder, end) = (self.0.first()?.clone(), ChangeEnd::default());
        for holder in &self.0 {
            let changes = &mut holder.0.state.lock().sent_changes;
            changes.retain(|end| !end.initialized());
            changes.push(end.clone());
        }
        let session = holder.0.file.session.clone();
        let cancellation = async move {
            while !session.leases.is_closed() {
                let request = send_cancellation();
                if request.await.err().is_none_or(|failure| is_answer(&failure.error)) {
                    break;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        Some(SentChange { holder, end, cancellation: Some(cancellation.boxed()) })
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
    /// Waits for the end of each change that has been sent so far, until the client's timeout.
    pub(super) async fn wait_for_sent_changes(&self) -> Result<()> {
        let deadline = self.0.file.session.compute_deadline();
        let changes = self.0.state.lock().sent_changes.clone();
        for end in changes {
            timeout_at(deadline, end.wait()).await.map_err(|_| {
                format_error!(Unavailable, "a change that was sent under a lock has no answer yet")
            })?;
        }
        Ok(())
    }
}
