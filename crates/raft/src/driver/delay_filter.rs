//! Discards a leader's messages for a moment when their delay jumps.
//!
//! Late heartbeats would keep a suddenly slow leader in its role, and its own request for a transfer
//! would be just as late. Without them, the followers replace it like a silent one. To Raft this is
//! message loss, so safety does not depend on the clocks.

use std::time::Duration;

use tokio::time::Instant;

/// A larger message does not start the discarding, because it may be late merely due to its size.
const MAX_TRIGGER_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DelayFilter {
    /// The arrival time of the last accepted message, and the sender's uptime in it.
    last_accepted: Option<(Instant, Duration)>,
    is_discarding: bool,
}

impl DelayFilter {
    /// Returns whether to handle a message. If no election succeeds, the new delay becomes normal.
    pub fn accept_message(
        &mut self,
        sender_uptime: Duration,
        byte_count: usize,
        election_timeout: Duration,
        timeout_extension: Duration,
    ) -> bool {
        if let Some((last_time, last_uptime)) = self.last_accepted {
            let silence = last_time.elapsed();
            let added_delay = silence.saturating_sub(sender_uptime.saturating_sub(last_uptime));
            // Without hysteresis, a delay near the limit would cause retransmissions but no election.
            let max_delay = election_timeout * if self.is_discarding { 2 } else { 3 } / 8;
            self.is_discarding = added_delay > max_delay + timeout_extension
                && silence < election_timeout * 2 + timeout_extension
                && (self.is_discarding || byte_count <= MAX_TRIGGER_BYTES);
            if self.is_discarding {
                return false;
            }
        }
        self.last_accepted = Some((Instant::now(), sender_uptime));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_BYTES: usize = MAX_TRIGGER_BYTES + 1;

    /// Returns which of the messages are accepted when all of them arrive 200 ms late.
    async fn filter_late_messages(byte_counts: [usize; 2]) -> [bool; 2] {
        let mut filter = DelayFilter::default();
        let mut accept_message = |byte_count| {
            filter.accept_message(
                Duration::ZERO,
                byte_count,
                Duration::from_millis(400),
                Duration::ZERO,
            )
        };
        assert!(accept_message(0));
        tokio::time::sleep(Duration::from_millis(200)).await;
        byte_counts.map(accept_message)
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_message_neither_starts_nor_ends_the_discarding() {
        assert_eq!(filter_late_messages([LARGE_BYTES, 0]).await, [true, true]);
        assert_eq!(filter_late_messages([0, LARGE_BYTES]).await, [false, false]);
    }
}
