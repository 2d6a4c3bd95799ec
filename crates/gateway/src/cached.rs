//! An expensive report that is computed on demand and shared for a while.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

pub(crate) struct Cached<T> {
    max_age: Duration,
    entry: Mutex<Option<(Instant, T)>>,
}

impl<T: Clone> Cached<T> {
    pub(crate) fn new(max_age: Duration) -> Self {
        Self { max_age, entry: Mutex::default() }
    }

    /// Runs `computation` only if the value is outdated. Concurrent callers wait for it.
    pub(crate) async fn get_or_compute(&self, computation: impl Future<Output = T>) -> T {
        let mut entry = self.entry.lock().await;
        if let Some((time, value)) = &*entry
            && time.elapsed() < self.max_age
        {
            return value.clone();
        }
        let value = computation.await;
        *entry = Some((Instant::now(), value.clone()));
        value
    }
}
