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
    /// The number of consecutive failures of each image, and the time of the last one.
    counts: BTreeMap<ImageKey, (i32, Instant)>,
}

impl Failures {
    pub fn record_start(&mut self, worker: NodeId, key: ImageKey) {
        self.running_keys.entry(worker).or_default().push(key);
    }

    pub fn record_result(&mut self, worker: NodeId, has_failed: bool) {
        let (keys, now) = (self.running_keys.remove(&worker).unwrap_or_default(), Instant::now());
        if has_failed && !keys.is_empty() {
            self.counts.retain(|_, (_, time)| now - *time < FAILURE_RETENTION);
        }
        for key in keys {
            let count = self.counts.remove(&key).map_or(0, |(count, _)| count);
            self.counts.extend(has_failed.then_some((key, (count.saturating_add(1), now))));
        }
    }

    /// Returns the divisor of the score of `key`.
    pub fn get_penalty(&self, key: ImageKey) -> f64 {
        let failures = self.counts.get(&key).filter(|(_, time)| time.elapsed() < FAILURE_RETENTION);
        failures.map_or(1.0, |(count, _)| FAILURE_PENALTY.powi(count - 1))
    }
}
