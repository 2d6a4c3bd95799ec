//! Counts and durations of the requests that a node has served since it started.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Role, define_methods};

define_methods! {
    130, Reader: GetRequestStatistics => Vec<MethodStatistics>;
}

/// The number of duration buckets. The last one has no upper bound.
pub const DURATION_BUCKET_COUNT: usize = 20;

/// Returns the inclusive upper bound of a bucket. The bounds double from 32 µs to 8.4 s.
pub fn get_bucket_bound(index: usize) -> Option<Duration> {
    (index + 1 < DURATION_BUCKET_COUNT).then(|| Duration::from_micros(32 << index))
}

/// Describes every method that the recipient serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRequestStatistics {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MethodStatistics {
    pub method: u16,
    pub name: String,
    pub role: Role,
    pub request_count: u64,
    /// The bulk data in the requests.
    pub payload_bytes: u64,
    pub sample: RequestSample,
}

/// Estimates the durations of all requests from a sample, from the arrival until the response is queued.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RequestSample {
    pub bucket_counts: [u64; DURATION_BUCKET_COUNT],
    pub total_duration: Duration,
    /// Includes the errors that callers retry.
    pub error_count: u64,
}

impl RequestSample {
    pub fn add_requests(&mut self, count: u32, duration: Duration, is_error: bool) {
        let index = (0..).map_while(get_bucket_bound).take_while(|&bound| bound < duration).count();
        self.bucket_counts[index] += u64::from(count);
        self.total_duration += duration * count;
        self.error_count += u64::from(count) * u64::from(is_error);
    }

    pub fn add_sample(&mut self, other: &Self) {
        self.bucket_counts
            .iter_mut()
            .zip(other.bucket_counts)
            .for_each(|(sum, count)| *sum += count);
        self.total_duration += other.total_duration;
        self.error_count += other.error_count;
    }

    pub fn count_requests(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }
}
