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
    streaks: BTreeMap<ImageKey, Streak>,
    /// The number of successful rounds of tasks, which show that there is no outage.
    success_count: u64,
}

/// The consecutive failures of one image.
struct Streak {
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
            return keys.iter().for_each(|key| _ = self.streaks.remove(key));
        }
        let (now, success_counts) = (Instant::now(), [self.success_count; 2]);
        self.streaks.retain(|_, streak| now - streak.last_time < FAILURE_RETENTION);
        for key in keys {
            let new_streak = Streak { count: 0, last_time: now, success_counts };
            let streak = self.streaks.entry(key).or_insert(new_streak);
            (streak.count, streak.last_time) = (streak.count.saturating_add(1), now);
            streak.success_counts[1] = self.success_count;
        }
    }

    /// Returns the divisor of the score of `key`. An image that has failed only while no task
    /// succeeded gets one attempt without a penalty once another has.
    pub fn get_penalty(&self, key: ImageKey) -> f64 {
        let streak = self.streaks.get(&key).filter(|streak| {
            let [first, last] = streak.success_counts;
            let has_outage_ended = first == last && last < self.success_count;
            streak.last_time.elapsed() < FAILURE_RETENTION && !has_outage_ended
        });
        streak.map_or(1.0, |streak| FAILURE_PENALTY.powi(streak.count - 1))
    }
}
