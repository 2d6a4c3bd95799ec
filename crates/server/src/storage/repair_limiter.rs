//! Limits the concurrency and the byte rate of the repair rounds of one node.
//!
//! Each peer of each group has its own repair task. Without a common limit, all would fetch at once
//! when a replacement begins, and uploads would queue behind the responses on the node's link.

use std::pin::pin;
use std::time::Duration;

use piecelog_runtime::Throttle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// journal/repair-pacing.md has the measurements of other values.
const MAX_CONCURRENT_ROUND_COUNT: usize = 2;
/// A round stops counting after this time, because it probably waits for a silent holder.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(250);

pub struct RepairLimiter {
    permits: Semaphore,
    throttle: Throttle,
}

impl RepairLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        let permits = Semaphore::new(MAX_CONCURRENT_ROUND_COUNT);
        Self { permits, throttle: Throttle::new(bytes_per_second) }
    }

    /// Starts rounds in the order of the calls. `round` returns its result and its cost in bytes.
    pub async fn run_round<T>(&self, round: impl Future<Output = (T, usize)>) -> T {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let (start_time, mut round) = (Instant::now(), pin!(round));
        let (result, cost_bytes) = match timeout(PERMIT_TIMEOUT, &mut round).await {
            Ok(output) => output,
            Err(_) => {
                drop(permit);
                round.await
            }
        };
        self.throttle.consume_bytes(start_time, cost_bytes).await;
        result
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Submits three times the concurrency limit at once, and returns when the last round starts.
    async fn measure_last_start(round_duration: Duration, cost_bytes: usize) -> Duration {
        let (limiter, start_time) = (RepairLimiter::new(1000), Instant::now());
        let run_round = async || {
            let delay = start_time.elapsed();
            sleep(round_duration).await;
            (delay, cost_bytes)
        };
        let rounds = (0..3 * MAX_CONCURRENT_ROUND_COUNT).map(|_| limiter.run_round(run_round()));
        join_all(rounds).await.into_iter().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn rounds_wait_for_earlier_rounds_and_for_the_rate() {
        let round_duration = Duration::from_millis(10);
        assert_eq!(measure_last_start(round_duration, 0).await, 2 * round_duration);
        let expected = Duration::from_secs(2 * MAX_CONCURRENT_ROUND_COUNT as u64);
        assert_eq!(measure_last_start(round_duration, 1000).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_holder_delays_other_rounds_only_until_the_permit_timeout() {
        assert_eq!(measure_last_start(Duration::from_secs(20), 0).await, 2 * PERMIT_TIMEOUT);
    }
}
