//! Decides how many request loops are active.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A saturated loop doubles the number at once, unless it has waited for a core for more than this
/// share of its sample. The machine then has no core for another loop, and each one costs CPU time.
const MAX_RUN_QUEUE_SHARE: f64 = 0.1;
/// After this long, it doubles the number anyway, which takes a larger share from other programs.
const MAX_SATURATED_TIME: Duration = Duration::from_secs(1);
/// After this long without saturation, the number falls to what [`TARGET_UTILIZATION`] needs.
const SHRINK_INTERVAL: Duration = Duration::from_secs(2);
const TARGET_UTILIZATION: f64 = 0.85;

/// The load of one loop during `interval`.
pub(super) struct Sample {
    pub interval: Range<Instant>,
    pub cpu_time: Duration,
    /// The time for which the loop has waited for a core.
    pub run_queue_time: Duration,
    /// How long the loop has been saturated without interruption, also before `interval`.
    pub saturated_time: Duration,
}

pub(super) struct Load {
    max_count: usize,
    active_count: usize,
    /// When the number last grew.
    growth_time: Instant,
    /// When a loop was last saturated, or the number was last reduced.
    start_time: Instant,
    /// The CPU time of all request loops since `start_time`.
    cpu_time: Duration,
}

impl Load {
    pub(super) fn new(max_count: usize, now: Instant) -> Self {
        Self {
            max_count,
            active_count: 1,
            growth_time: now,
            start_time: now,
            cpu_time: Duration::ZERO,
        }
    }

    /// Returns the number of active loops.
    pub(super) fn record_sample(&mut self, sample: Sample) -> usize {
        let Sample { interval: Range { start, end }, cpu_time, run_queue_time, .. } = sample;
        let elapsed = end - self.start_time;
        self.cpu_time += cpu_time;
        if !sample.saturated_time.is_zero() {
            let has_core = run_queue_time.div_duration_f64(end - start) <= MAX_RUN_QUEUE_SHARE;
            // Saturation before the last growth describes the earlier number.
            let saturated_time = sample.saturated_time.min(end - self.growth_time);
            if saturated_time >= if has_core { end - start } else { MAX_SATURATED_TIME } {
                self.active_count = self.max_count.min(2 * self.active_count);
                self.growth_time = end;
            }
        } else if elapsed >= SHRINK_INTERVAL {
            let needed_count = self.cpu_time.div_duration_f64(elapsed) / TARGET_UTILIZATION;
            self.active_count = (needed_count.ceil() as usize).clamp(1, self.active_count);
        } else {
            return self.active_count;
        }
        (self.start_time, self.cpu_time) = (end, Duration::ZERO);
        self.active_count
    }
}

#[cfg(test)]
mod tests {
    use super::super::sampler::SAMPLE_INTERVAL;
    use super::*;

    /// Applies each `(core_count, duration, expected)` in turn. The work is spread evenly over the
    /// active loops, each of which gets at most `core_share` of a core.
    fn check_counts(core_share: f64, steps: &[(f64, Duration, usize)]) {
        let mut now = Instant::now();
        let (mut load, mut saturated_time) = (Load::new(6, now), Duration::ZERO);
        for &(core_count, duration, expected) in steps {
            for _ in 0..duration.as_millis() / SAMPLE_INTERVAL.as_millis() {
                let busy_share = (core_count / load.active_count as f64 / core_share).min(1.0);
                saturated_time = (saturated_time + SAMPLE_INTERVAL) * u32::from(busy_share == 1.0);
                for _ in 0..load.active_count {
                    load.record_sample(Sample {
                        interval: now..now + SAMPLE_INTERVAL,
                        cpu_time: SAMPLE_INTERVAL.mul_f64(busy_share * core_share),
                        run_queue_time: SAMPLE_INTERVAL.mul_f64(busy_share * (1.0 - core_share)),
                        saturated_time,
                    });
                }
                now += SAMPLE_INTERVAL;
            }
            assert_eq!(load.active_count, expected, "with a load of {core_count} cores");
        }
    }

    #[test]
    fn the_number_of_active_loops_follows_the_load() {
        let steps = [
            (0.7, 3 * SHRINK_INTERVAL, 1),
            (2.0, 5 * SAMPLE_INTERVAL, 4),
            (20.0, 2 * SAMPLE_INTERVAL, 6),
            (1.5, SHRINK_INTERVAL / 2, 6),
            (1.5, 3 * SHRINK_INTERVAL, 2),
            (0.1, 3 * SHRINK_INTERVAL, 1),
        ];
        check_counts(1.0, &steps);
    }

    #[test]
    fn without_free_cores_only_lasting_saturation_adds_loops() {
        let steps = [
            (2.0, MAX_SATURATED_TIME / 2, 1),
            (0.4, SAMPLE_INTERVAL, 1),
            (2.0, MAX_SATURATED_TIME, 2),
            (2.0, MAX_SATURATED_TIME / 2, 2),
            (2.0, MAX_SATURATED_TIME / 2, 4),
            (0.45, 3 * SHRINK_INTERVAL, 1),
        ];
        check_counts(0.5, &steps);
    }
}
