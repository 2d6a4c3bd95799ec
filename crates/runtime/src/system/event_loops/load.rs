//! Decides how many request loops are active.

use std::time::{Duration, Instant};

/// A sample above this utilization doubles the number of active loops.
const MAX_UTILIZATION: f64 = 0.97;
/// After this long without such a sample, the number falls to what [`TARGET_UTILIZATION`] needs.
const SHRINK_INTERVAL: Duration = Duration::from_secs(2);
const TARGET_UTILIZATION: f64 = 0.85;

/// The load of one loop.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub start_time: Instant,
    pub end_time: Instant,
    /// Includes the time without a core, because requests then wait too.
    pub busy_time: Duration,
}

pub(super) struct Load {
    max_count: usize,
    pub(super) active_count: usize,
    /// When a loop was last saturated, or the count was last reduced.
    start_time: Instant,
    /// The busy time of all request loops since `start_time`.
    busy_time: Duration,
}

impl Load {
    pub(super) fn new(max_count: usize, start_time: Instant) -> Self {
        Self { max_count, active_count: 1, start_time, busy_time: Duration::ZERO }
    }

    pub(super) fn record_sample(&mut self, Sample { start_time, end_time, busy_time }: Sample) {
        let elapsed = end_time.saturating_duration_since(self.start_time);
        self.busy_time += busy_time;
        if busy_time.div_duration_f64(end_time - start_time) > MAX_UTILIZATION {
            // A sample that began before the last change describes the earlier count.
            if start_time < self.start_time {
                return;
            }
            self.active_count = self.max_count.min(2 * self.active_count);
        } else if elapsed >= SHRINK_INTERVAL {
            let needed_count = self.busy_time.div_duration_f64(elapsed) / TARGET_UTILIZATION;
            self.active_count = (needed_count.ceil() as usize).clamp(1, self.active_count);
        } else {
            return;
        }
        (self.start_time, self.busy_time) = (end_time, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::super::sampler::SAMPLE_INTERVAL;
    use super::*;

    /// Spreads `core_count` of work evenly over the active loops for `duration`.
    fn apply_load(load: &mut Load, now: &mut Instant, core_count: f64, duration: Duration) {
        for _ in 0..duration.as_millis() / SAMPLE_INTERVAL.as_millis() {
            let loop_count = load.active_count;
            let busy_time = SAMPLE_INTERVAL.mul_f64((core_count / loop_count as f64).min(1.0));
            let sample = Sample { start_time: *now, end_time: *now + SAMPLE_INTERVAL, busy_time };
            (0..loop_count).for_each(|_| load.record_sample(sample));
            *now += SAMPLE_INTERVAL;
        }
    }

    #[test]
    fn the_number_of_active_loops_follows_the_load() {
        let mut now = Instant::now();
        let mut load = Load::new(6, now);
        for (core_count, duration, expected) in [
            (0.7, 3 * SHRINK_INTERVAL, 1),
            (2.0, 5 * SAMPLE_INTERVAL, 4),
            (20.0, 2 * SAMPLE_INTERVAL, 6),
            (1.5, SHRINK_INTERVAL / 2, 6),
            (1.5, 3 * SHRINK_INTERVAL, 2),
            (0.1, 3 * SHRINK_INTERVAL, 1),
        ] {
            apply_load(&mut load, &mut now, core_count, duration);
            assert_eq!(load.active_count, expected, "with a load of {core_count} cores");
        }
    }
}
