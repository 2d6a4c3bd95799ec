//! The delay between the attempts of an operation.

use std::time::Duration;

const MIN_BACKOFF: Duration = Duration::from_millis(2);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Returns the delay before the next attempt of an operation that has taken `elapsed` so far. It
/// lengthens an outage by at most an eighth.
pub fn compute_backoff(elapsed: Duration) -> Duration {
    (elapsed / 8).clamp(MIN_BACKOFF, MAX_BACKOFF)
}
