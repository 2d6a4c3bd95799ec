//! The callbacks of requests, which run on the event loops that made the requests.

use std::time::Duration;

use piecelog_proto::RpcError;
use piecelog_runtime::Environment;
use tokio::time::Instant;

/// A task that runs callbacks yields after this long.
const MAX_TURN_DURATION: Duration = Duration::from_micros(500);

type Callback<T> = Box<dyn FnOnce(Result<T, RpcError>) + Send>;

/// A callback that runs exactly once. Dropping it reports `Interrupted`.
pub(crate) struct Completion<T> {
    callback: Option<Callback<T>>,
    /// The event loop on which [`deliver_outputs`] runs the callback.
    event_loop: Option<usize>,
}

impl<T> Completion<T> {
    /// `callback` may run on any thread, so it must be cheap.
    pub fn new(callback: impl FnOnce(Result<T, RpcError>) + Send + 'static) -> Self {
        Self { callback: Some(Box::new(callback)), event_loop: None }
    }

    /// Returns a completion for a result that nobody needs.
    pub fn ignoring_result() -> Self {
        Self { callback: None, event_loop: None }
    }

    /// Lets a successful result return to the caller's event loop, if it has one.
    pub fn on_current_event_loop(mut self, environment: &Environment) -> Self {
        self.event_loop = environment.get_event_loop_index();
        self
    }

    pub fn complete(mut self, result: Result<T, RpcError>) {
        if let Some(callback) = self.callback.take() {
            callback(result);
        }
    }
}

impl<T> Drop for Completion<T> {
    fn drop(&mut self) {
        if let Some(callback) = self.callback.take() {
            let message = "the node lost its leadership before the command was committed";
            callback(Err(RpcError::Interrupted(message.into())));
        }
    }
}

pub(crate) fn complete_all<T>(
    completions: impl IntoIterator<Item = Completion<T>>,
    create_result: impl Fn() -> Result<T, RpcError>,
) {
    completions.into_iter().for_each(|completion| completion.complete(create_result()));
}

/// Completes requests successfully, with one wakeup of each event loop that they came from.
pub(crate) fn deliver_outputs<T: Send + 'static>(
    environment: &Environment,
    results: impl Iterator<Item = (Completion<T>, T)>,
) {
    let mut batches = Vec::<Vec<_>>::new();
    for (completion, output) in results {
        let Some(index) = completion.event_loop else {
            completion.complete(Ok(output));
            continue;
        };
        batches.resize_with(batches.len().max(index + 1), Vec::new);
        batches[index].push((completion, output));
    }
    for (index, batch) in batches.into_iter().enumerate().filter(|(_, batch)| !batch.is_empty()) {
        environment.spawn_on_event_loop(index, complete_in_turns(batch)).detach();
    }
}

async fn complete_in_turns<T>(batch: Vec<(Completion<T>, T)>) {
    let mut turn_end = Instant::now() + MAX_TURN_DURATION;
    for (completion, output) in batch {
        completion.complete(Ok(output));
        if Instant::now() >= turn_end {
            tokio::task::yield_now().await;
            turn_end = Instant::now() + MAX_TURN_DURATION;
        }
    }
}
