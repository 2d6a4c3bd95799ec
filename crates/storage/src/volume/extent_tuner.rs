//! Chooses the length of the shortest free extent that receives data on one disk.
//!
//! Each extent costs a disk request, and each skipped one costs space. A saturated disk is limited
//! either by its bandwidth or, like a hard disk or a cloud volume, by its requests per second. The
//! tuner lengthens the extents for as long as larger requests raise the throughput, and otherwise
//! shortens them. `journal/volumes.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A change of the disk's limits is detected within this many samples.
const MAX_SAMPLE_COUNT: usize = 64;
/// A disk is saturated if batches of at least this duration fill `SATURATED_SHARE` of an interval.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(10);
const SATURATED_SHARE: f64 = 0.8;
/// Mean request sizes within this factor count as equal.
const SIZE_FACTOR: f64 = 1.5;
/// Requests of this mean size per unit of scale stem from empty volumes, so longer extents would not
/// enlarge them.
const SEQUENTIAL_REQUEST_BYTES: f64 = 200e3;
/// Larger requests are worth their space if they raise the throughput by this factor.
const MIN_THROUGHPUT_FACTOR: f64 = 1.1;
/// The factors by which one sample changes the length.
const INCREASE_FACTOR: f64 = 1.4;
const DECREASE_FACTOR: f64 = 0.85;
/// The limits of the length on a saturated disk, as multiples of `StoreOptions::min_extent_bytes`.
const MIN_SCALE: f64 = 0.5;
const MAX_SCALE: f64 = 8.0;
/// Without saturation, the scale settles at 1 for batches of at least this size. Smaller batches
/// fill few extents of any length, so their scale is lower in proportion, down to `MIN_BATCH_SCALE`.
const FULL_SCALE_BATCH_BYTES: f64 = 65_536.0;
const MIN_BATCH_SCALE: f64 = 0.25;
/// Without saturation, a higher scale halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(60);
/// Replaces `HALF_LIFE` if slow batches fill less than `UNLOADED_SHARE`, as after a burst.
const UNLOADED_HALF_LIFE: Duration = Duration::from_secs(2);
const UNLOADED_SHARE: f64 = 0.3;

#[derive(Default)]
struct Totals {
    batch_count: u64,
    byte_count: u64,
    request_count: usize,
    slow_duration: Duration,
}

/// Describes one interval in which the disk was saturated.
struct Sample {
    request_bytes: f64,
    bytes_per_second: f64,
}

pub(crate) struct ExtentTuner {
    scale: f64,
    is_increasing: bool,
    interval_start: Instant,
    totals: Totals,
    samples: VecDeque<Sample>,
}

impl ExtentTuner {
    pub fn new() -> Self {
        let (totals, samples) = Default::default();
        Self { scale: 1.0, is_increasing: true, interval_start: Instant::now(), totals, samples }
    }

    /// Returns the length as a multiple of `StoreOptions::min_extent_bytes`.
    pub fn get_scale(&self) -> f64 {
        self.scale
    }

    /// Records a batch that has just become durable.
    pub fn record_batch(&mut self, byte_count: u64, request_count: usize, duration: Duration) {
        self.totals.batch_count += 1;
        self.totals.byte_count += byte_count;
        self.totals.request_count += request_count;
        if duration >= SLOW_BATCH_DURATION {
            self.totals.slow_duration += duration;
        }
        let elapsed = self.interval_start.elapsed();
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        self.interval_start += elapsed;
        let Totals { batch_count, byte_count, request_count, slow_duration } =
            std::mem::take(&mut self.totals);
        let slow_share = slow_duration.div_duration_f64(elapsed);
        if slow_share < SATURATED_SHARE {
            let half_life =
                if slow_share < UNLOADED_SHARE { UNLOADED_HALF_LIFE } else { HALF_LIFE };
            let batch_scale = (byte_count / batch_count) as f64 / FULL_SCALE_BATCH_BYTES;
            self.scale /= elapsed.div_duration_f64(half_life).exp2();
            self.scale = self.scale.max(batch_scale.clamp(MIN_BATCH_SCALE, 1.0));
        } else {
            self.add_sample(Sample {
                request_bytes: byte_count as f64 / request_count as f64,
                bytes_per_second: byte_count as f64 / elapsed.as_secs_f64(),
            });
        }
    }

    fn add_sample(&mut self, sample: Sample) {
        let Sample { request_bytes, bytes_per_second } = sample;
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        if request_bytes >= SEQUENTIAL_REQUEST_BYTES * self.scale.max(1.0) {
            return;
        }
        let (start, end) = (request_bytes / SIZE_FACTOR, request_bytes * SIZE_FACTOR);
        let [smaller, equal, larger] = [0.0..start, start..end, end..f64::INFINITY]
            .map(|range| self.find_median_throughput(range));
        self.is_increasing = match (smaller, equal, larger) {
            (_, Some(before), Some(after)) | (Some(before), Some(after), None) => {
                after > before * MIN_THROUGHPUT_FACTOR
            }
            // Changes in one direction, up to a limit, produce a sample to compare with.
            _ => self.scale <= MIN_SCALE || (self.is_increasing && self.scale < MAX_SCALE),
        };
        let factor = if self.is_increasing { INCREASE_FACTOR } else { DECREASE_FACTOR };
        self.scale = (self.scale * factor).clamp(MIN_SCALE, MAX_SCALE);
        tracing::debug!(request_bytes, bytes_per_second, self.scale, "tuned the extents");
    }

    fn find_median_throughput(&self, request_bytes: Range<f64>) -> Option<f64> {
        let samples =
            self.samples.iter().filter(|sample| request_bytes.contains(&sample.request_bytes));
        let mut throughputs = Vec::from_iter(samples.map(|sample| sample.bytes_per_second));
        throughputs.sort_by(f64::total_cmp);
        throughputs.get(throughputs.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_PER_SECOND: f64 = 100e6;

    /// Saturates a disk for 300 s, with a variation of 5%. Returns the mean scale, and the mean share
    /// of the disk's bandwidth, of the last 200 s.
    async fn saturate_disk(tuner: &mut ExtentTuner, requests_per_second: f64) -> (f64, f64) {
        let (mut scale_sum, mut byte_sum) = (0.0, 0.0);
        for second in 0..300 {
            let request_bytes = 65_000.0 * tuner.get_scale().powf(0.75);
            let byte_count = BYTES_PER_SECOND.min(request_bytes * requests_per_second)
                * (1.0 + 0.05 * f64::from(second).sin());
            tokio::time::advance(SAMPLE_INTERVAL).await;
            let request_count = (byte_count / request_bytes) as usize;
            tuner.record_batch(byte_count as u64, request_count, SAMPLE_INTERVAL);
            if second >= 100 {
                (scale_sum, byte_sum) = (scale_sum + tuner.get_scale(), byte_sum + byte_count);
            }
        }
        (scale_sum / 200.0, byte_sum / 200.0 / BYTES_PER_SECOND)
    }

    #[tokio::test(start_paused = true)]
    async fn extents_follow_the_limit_of_the_disk() {
        let mut tuner = ExtentTuner::new();
        for (requests_per_second, expected_scale, min_share) in [
            (1e5, 0.5..0.65, 0.99),
            (1000.0, 1.5..3.0, 0.9),
            (150.0, 7.0..8.1, 0.42),
            (1e5, 0.5..0.65, 0.99),
        ] {
            let (scale, share) = saturate_disk(&mut tuner, requests_per_second).await;
            assert!(
                expected_scale.contains(&scale) && share > min_share,
                "{requests_per_second} requests/s: scale {scale}, share {share}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_fast_nor_sequential_batches_keep_extents_long() {
        let mut tuner = ExtentTuner::new();
        saturate_disk(&mut tuner, 150.0).await;
        for (byte_count, duration) in
            [(1 << 16, SLOW_BATCH_DURATION / 2), (8 << 20, SAMPLE_INTERVAL)]
        {
            for _ in 0..(4 * HALF_LIFE).div_duration_f64(duration) as u32 {
                tokio::time::advance(duration).await;
                tuner.record_batch(byte_count, 1, duration);
            }
            assert_eq!(tuner.get_scale(), 1.0);
        }
    }
}
