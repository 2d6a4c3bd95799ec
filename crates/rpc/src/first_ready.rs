//! Polls several calls whose owner keeps them in its own collection.

use std::task::{Context, Poll};

use futures::FutureExt;

/// Returns the key and the output of the first future that is ready. The caller must remove that
/// future before it polls again.
pub fn poll_first_ready<K, F: Future + Unpin>(
    futures: impl IntoIterator<Item = (K, F)>,
    context: &mut Context<'_>,
) -> Poll<(K, F::Output)> {
    let poll_future =
        |(key, mut future): (K, F)| future.poll_unpin(context).map(|output| (key, output));
    futures.into_iter().map(poll_future).find(Poll::is_ready).unwrap_or(Poll::Pending)
}
