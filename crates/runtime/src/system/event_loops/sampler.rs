//! Measures the load of one request loop, and spaces its polls while most of its requests are paced.

use std::time::{Duration, Instant};

use super::load::Sample;
use crate::event_loop::take_paced_request_count;

/// Shorter samples would mistake bursts for saturation, and each change of the number of loops moves
/// connections (`journal/decisions/event-loops.md`).
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The least time between two wakeups of a paced loop.
const POLL_INTERVAL: Duration = Duration::from_micros(500);
/// With fewer paced requests, most would still have a wakeup of their own.
const MIN_PACED_REQUESTS_PER_SECOND: f64 = 1000.0;
/// A request polls its connection twice, so half of the requests are paced at this ratio.
const MAX_POLLS_PER_PACED_REQUEST: u64 = 4;

pub(super) struct Sampler {
    start_time: Instant,
    idle_time: Duration,
    poll_count: u64,
    /// When the loop last became idle, and when it last stopped being so.
    park_time: Instant,
    wake_time: Instant,
    /// The result of the previous sample.
    is_paced: bool,
}

impl Sampler {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            idle_time: Duration::ZERO,
            poll_count: 0,
            park_time: now,
            wake_time: now,
            is_paced: false,
        }
    }

    /// Returns how long the loop must sleep before it waits for events.
    pub(super) fn begin_idle_time(&mut self, now: Instant) -> Duration {
        self.park_time = now;
        if self.is_paced { self.wake_time + POLL_INTERVAL - now } else { Duration::ZERO }
    }

    pub(super) fn end_idle_time(&mut self, now: Instant) {
        self.idle_time += now - self.park_time;
        self.wake_time = now;
    }

    /// Counts one poll of a connection, and returns the sample that ends with it, if one does.
    pub(super) fn record_poll(&mut self, now: Instant) -> Option<Sample> {
        self.poll_count += 1;
        let elapsed = Some(now - self.start_time).filter(|&elapsed| elapsed >= SAMPLE_INTERVAL)?;
        let paced_count = take_paced_request_count();
        self.is_paced = paced_count as f64 >= MIN_PACED_REQUESTS_PER_SECOND * elapsed.as_secs_f64()
            && self.poll_count <= MAX_POLLS_PER_PACED_REQUEST * paced_count;
        let busy_time = elapsed.saturating_sub(self.idle_time);
        let sample = Sample { start_time: self.start_time, end_time: now, busy_time };
        (self.start_time, self.idle_time, self.poll_count) = (now, Duration::ZERO, 0);
        Some(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::record_paced_request;

    /// Serves the requests of one sample, and returns the delay of a loop that has just woken.
    fn measure_delay(sampler: &mut Sampler, paced_count: u32, other_count: u32) -> Duration {
        let (start_time, end_time) = (sampler.start_time, sampler.start_time + SAMPLE_INTERVAL);
        (0..paced_count).for_each(|_| record_paced_request());
        for _ in 0..2 * (paced_count + other_count) {
            assert!(sampler.record_poll(start_time).is_none());
        }
        sampler.end_idle_time(end_time);
        assert!(sampler.record_poll(end_time).is_some());
        sampler.begin_idle_time(end_time)
    }

    #[test]
    fn a_loop_sleeps_only_while_most_of_many_requests_are_paced() {
        let mut sampler = Sampler::new(Instant::now());
        for (paced_count, other_count, expected) in [
            (200, 50, POLL_INTERVAL),
            (20, 0, Duration::ZERO),
            (200, 300, Duration::ZERO),
            (60, 0, POLL_INTERVAL),
        ] {
            let actual = measure_delay(&mut sampler, paced_count, other_count);
            assert_eq!(actual, expected, "{paced_count} paced and {other_count} other requests");
        }
        let late_time = sampler.wake_time + 2 * POLL_INTERVAL;
        assert_eq!(sampler.begin_idle_time(late_time), Duration::ZERO);
    }

    #[test]
    fn a_sample_counts_only_its_own_idle_time() {
        let mut now = Instant::now();
        let mut sampler = Sampler::new(now);
        for idle_time in [5, 0, 20].map(Duration::from_millis) {
            sampler.begin_idle_time(now);
            sampler.end_idle_time(now + idle_time);
            now += SAMPLE_INTERVAL;
            assert_eq!(sampler.record_poll(now).unwrap().busy_time, SAMPLE_INTERVAL - idle_time);
        }
    }
}
