//! Limits the byte rate of background work.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Work may run this far ahead of the rate, which saves a timer for every small piece.
const MAX_BURST: Duration = Duration::from_millis(50);

pub struct Throttle {
    bytes_per_second: u64,
    /// The time at which the bytes consumed so far are within the rate.
    due_time: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, due_time: Mutex::new(Instant::now()) }
    }

    /// Waits until work of `byte_count` bytes that began at `start_time` is within the rate.
    pub async fn consume_bytes(&self, start_time: Instant, byte_count: usize) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let due_time = {
            let mut due_time = self.due_time.lock();
            *due_time = start_time.max(*due_time) + duration;
            *due_time
        };
        if due_time > Instant::now() + MAX_BURST {
            tokio::time::sleep_until(due_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_the_rate_and_idle_time_earns_no_credit() {
        let throttle = Throttle::new(1000);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let start_time = Instant::now();
        futures::future::join_all((0..300).map(|_| throttle.consume_bytes(start_time, 10))).await;
        assert_eq!(start_time.elapsed().as_secs(), 3);
    }
}
