//! The owner of a spawned task.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::Fuse;
use tokio::sync::oneshot;
pub use tokio::task::AbortHandle;

/// Resolves to the output of a task, and cancels the task when dropped.
///
/// It never resolves if the task panics or its runtime shuts down, because both end the process.
#[must_use = "dropping a Task cancels it; call detach to let it run"]
pub struct Task<T = ()> {
    abort_handle: Option<AbortHandle>,
    output: Fuse<oneshot::Receiver<T>>,
}

impl<T> Task<T> {
    pub(crate) fn new(abort_handle: AbortHandle, output: oneshot::Receiver<T>) -> Self {
        Self { abort_handle: Some(abort_handle), output: output.fuse() }
    }

    /// Lets the task run to completion without an owner.
    pub fn detach(mut self) {
        self.abort_handle = None;
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match self.output.poll_unpin(context) {
            Poll::Ready(Ok(output)) => Poll::Ready(output),
            Poll::Ready(Err(_)) | Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(handle) = &self.abort_handle {
            handle.abort();
        }
    }
}
