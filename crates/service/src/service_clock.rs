//! The leader's measure of the time in which its group has served clients.
//!
//! It stops while this process is paused, and while the group commits nothing.

use std::time::Duration;

use tokio::time::Instant;

/// The most that the interval between two readings counts.
const MAX_STEP: Duration = Duration::from_millis(250);
/// The clock stops this long after a proposed value that has not been applied.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(500);

pub struct ServiceClock {
    time: Duration,
    reading_time: Instant,
    /// A proposed value that has not been applied, and the last proposed value.
    unapplied_ms: Option<(u64, u64)>,
}

impl ServiceClock {
    pub fn new(applied_ms: u64) -> Self {
        let time = Duration::from_millis(applied_ms);
        Self { time, reading_time: Instant::now(), unapplied_ms: None }
    }

    /// Must be called more often than every `MAX_STEP`.
    pub fn read_time(&mut self) -> Duration {
        let now = Instant::now();
        let step = (now - std::mem::replace(&mut self.reading_time, now)).min(MAX_STEP);
        let max_time = self.unapplied_ms.map_or(Duration::MAX, |(first_ms, _)| {
            Duration::from_millis(first_ms) + MAX_COMMIT_DELAY
        });
        self.time += step.min(max_time.saturating_sub(self.time));
        self.time
    }

    /// Returns the time in milliseconds for a command that the caller proposes.
    pub fn begin_proposal(&mut self) -> u64 {
        let now_ms = self.read_time().as_millis() as u64;
        self.unapplied_ms.get_or_insert((now_ms, now_ms)).1 = now_ms;
        now_ms
    }

    pub fn has_unapplied_proposal(&self) -> bool {
        self.unapplied_ms.is_some()
    }

    pub fn record_applied_time(&mut self, applied_ms: u64) {
        if let Some((first_ms, last_ms)) = self.unapplied_ms
            && first_ms <= applied_ms
        {
            self.unapplied_ms = (last_ms > applied_ms).then_some((last_ms, last_ms));
        }
    }
}
