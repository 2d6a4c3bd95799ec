//! Lowers the rank of images whose tasks fail repeatedly, as they do if a piece is lost.
//!
//! Such an image stays due, so it would otherwise precede the others whenever its assignment ends.
//! It is not delayed while nothing else is due, because the cause may be an outage that has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_history::ImageKey;
use piecelog_proto::NodeId;
use tokio::time::Instant;

/// Each failure after the first divides the score of an image by this.
const FAILURE_PENALTY: f64 = 4.0;
/// The failures of an image are discarded this long after its last one.
const FAILURE_RETENTION: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(crate) struct Failures {
    /// The unreported images of each worker. Unlike their assignments, they do not expire.
    running_keys: BTreeMap<NodeId, Vec<ImageKey>>,
    failures_by_image: BTreeMap<ImageKey, ConsecutiveFailures>,
    /// The number of successful rounds of tasks, which show that there is no outage.
    success_count: u64,
}

/// The consecutive failures of one image.
struct ConsecutiveFailures {
    count: i32,
    last_time: Instant,
    /// `Failures::success_count` at the first and at the last failure.
    success_counts: [u64; 2],
}

impl Failures {
    pub fn record_start(&mut self, worker: NodeId, key: ImageKey) {
        self.running_keys.entry(worker).or_default().push(key);
    }

    pub fn record_result(&mut self, worker: NodeId, has_failed: bool) {
        let Some(keys) = self.running_keys.remove(&worker) else { return };
        if !has_failed {
            self.success_count += 1;
            return keys.iter().for_each(|key| _ = self.failures_by_image.remove(key));
        }
        let (now, success_counts) = (Instant::now(), [self.success_count; 2]);
        self.failures_by_image.retain(|_, failures| now - failures.last_time < FAILURE_RETENTION);
        for key in keys {
            let no_failures = ConsecutiveFailures { count: 0, last_time: now, success_counts };
            let failures = self.failures_by_image.entry(key).or_insert(no_failures);
            (failures.count, failures.last_time) = (failures.count.saturating_add(1), now);
            failures.success_counts[1] = self.success_count;
        }
    }

    /// Returns the divisor of the score of `key`. An image that has failed only while no task
    /// succeeded gets one attempt without a penalty once another has.
    pub fn get_penalty(&self, key: ImageKey) -> f64 {
        let failures = self.failures_by_image.get(&key).filter(|failures| {
            let [first, last] = failures.success_counts;
            let has_outage_ended = first == last && last < self.success_count;
            failures.last_time.elapsed() < FAILURE_RETENTION && !has_outage_ended
        });
        failures.map_or(1.0, |failures| FAILURE_PENALTY.powi(failures.count - 1))
    }
}
