//! Detects that many clients each send a few inline writes.
//!
//! Such clients cannot batch their writes, and do not wait for one before the next is due. Delaying
//! their writes briefly therefore costs no throughput, and saves most log entries and thread wakeups
//! (`journal/small-writes.md`). Clients that write in a loop would only be slowed down.

use std::time::Duration;

use piecelog_proto::LeaseId;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

const WINDOW_DURATION: Duration = Duration::from_millis(50);
/// Batching continues for this long after a window with light clients.
pub(super) const BATCHING_DURATION: Duration = Duration::from_millis(150);
/// With fewer clients in a window, a batch would have fewer than four writes.
const MIN_CLIENT_COUNT: usize = 100;
/// At this mean count in a window, a client's writes are eight batching intervals apart.
const MAX_WRITES_PER_CLIENT: usize = 3;

pub(super) struct LightClientDetector {
    window_start_time: Instant,
    leases: FxHashSet<LeaseId>,
    write_count: usize,
}

impl Default for LightClientDetector {
    fn default() -> Self {
        Self { window_start_time: Instant::now(), leases: FxHashSet::default(), write_count: 0 }
    }
}

impl LightClientDetector {
    /// Returns whether this write directly follows a window with light clients.
    pub fn record_write(&mut self, lease: LeaseId) -> bool {
        let elapsed = self.window_start_time.elapsed();
        let ended_window = (elapsed >= WINDOW_DURATION).then(|| std::mem::take(self));
        self.leases.insert(lease);
        self.write_count += 1;
        ended_window.is_some_and(|Self { leases, write_count, .. }| {
            elapsed < 2 * WINDOW_DURATION
                && leases.len() >= MIN_CLIENT_COUNT
                && write_count <= leases.len() * MAX_WRITES_PER_CLIENT
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_recent_window_of_many_clients_with_few_writes_is_detected() {
        for (client_count, write_count, window_count, expected) in
            [(400, 500, 1, true), (400, 500, 2, false), (400, 4000, 1, false), (10, 10, 1, false)]
        {
            let mut detector = LightClientDetector::default();
            for index in 0..write_count {
                assert!(!detector.record_write(LeaseId(index % client_count)));
            }
            tokio::time::advance(WINDOW_DURATION * window_count).await;
            assert_eq!(detector.record_write(LeaseId(0)), expected);
            assert!(!detector.record_write(LeaseId(0)));
        }
    }
}
