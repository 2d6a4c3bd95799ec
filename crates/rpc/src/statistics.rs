//! Counts the requests of each method, and times a sample of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use piecelog_proto::statistics::{MethodStatistics, RequestSample};
use piecelog_proto::{Request, Role};
use piecelog_runtime::sync::Mutex;
use tokio::time::Instant;

/// Of a frequent method, one request in this many is timed, and stands for all of them. The others cost
/// one or two atomic additions.
const SAMPLE_PERIOD: u64 = 16;
/// While the requests of a method are further apart than this, each one is timed.
const MAX_FREQUENT_INTERVAL: Duration = Duration::from_millis(2);

/// The counters of all methods of one [`crate::Router`].
#[derive(Default)]
pub struct RequestStatistics(Mutex<Vec<Arc<MethodCounters>>>);

impl RequestStatistics {
    pub(crate) fn add_method<R: Request>(&self) -> Arc<MethodCounters> {
        let counters = Arc::new(MethodCounters {
            method: R::METHOD,
            name: R::NAME,
            role: R::ROLE,
            request_count: AtomicU64::default(),
            payload_bytes: AtomicU64::default(),
            next_timed_count: AtomicU64::default(),
            last_timed: Mutex::default(),
            sample: Mutex::default(),
        });
        self.0.lock().push(counters.clone());
        counters
    }

    pub fn list_methods(&self) -> Vec<MethodStatistics> {
        self.0.lock().iter().map(|counters| counters.get_statistics()).collect()
    }
}

pub(crate) struct MethodCounters {
    method: u16,
    name: &'static str,
    role: Role,
    request_count: AtomicU64,
    payload_bytes: AtomicU64,
    /// The `request_count` from which the next request is timed.
    next_timed_count: AtomicU64,
    /// The `request_count` that included the last timed request, and the start of that request.
    last_timed: Mutex<(u64, Option<Instant>)>,
    sample: Mutex<RequestSample>,
}

impl MethodCounters {
    /// Returns a timer if the request belongs to the sample.
    pub(crate) fn count_request(self: &Arc<Self>, payload_bytes: usize) -> Option<RequestTimer> {
        if payload_bytes > 0 {
            self.payload_bytes.fetch_add(payload_bytes as u64, Ordering::Relaxed);
        }
        let count = self.request_count.fetch_add(1, Ordering::Relaxed) + 1;
        if count < self.next_timed_count.load(Ordering::Relaxed) {
            return None;
        }
        let (start_time, mut last_timed) = (Instant::now(), self.last_timed.lock());
        let (last_count, last_time) = *last_timed;
        // Another thread may have timed a later request meanwhile.
        let weight = count.checked_sub(last_count)? as u32;
        *last_timed = (count, Some(start_time));
        let is_frequent =
            last_time.is_some_and(|time| start_time - time < MAX_FREQUENT_INTERVAL * weight);
        self.next_timed_count
            .store(count + if is_frequent { SAMPLE_PERIOD } else { 1 }, Ordering::Relaxed);
        Some(RequestTimer { counters: self.clone(), start_time, weight })
    }

    fn get_statistics(&self) -> MethodStatistics {
        MethodStatistics {
            method: self.method,
            name: self.name.into(),
            role: self.role,
            request_count: self.request_count.load(Ordering::Relaxed),
            payload_bytes: self.payload_bytes.load(Ordering::Relaxed),
            sample: self.sample.lock().clone(),
        }
    }
}

pub(crate) struct RequestTimer {
    counters: Arc<MethodCounters>,
    start_time: Instant,
    /// The number of requests that this one stands for.
    weight: u32,
}

impl RequestTimer {
    pub(crate) fn record_response(self, is_error: bool) {
        let duration = self.start_time.elapsed();
        self.counters.sample.lock().add_requests(self.weight, duration, is_error);
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::log::CommitRequest;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_rare_request_is_timed_and_frequent_ones_keep_their_weight() {
        let counters = RequestStatistics::default().add_method::<CommitRequest>();
        for (interval_ms, expected_timed_count) in [(500, 160), (1, 10), (500, 160)] {
            let mut timed_count = 0;
            for _ in 0..160 {
                tokio::time::advance(Duration::from_millis(interval_ms)).await;
                if let Some(timer) = counters.count_request(0) {
                    timer.record_response(false);
                    timed_count += 1;
                }
            }
            assert_eq!(timed_count, expected_timed_count, "interval_ms is {interval_ms}");
        }
        assert_eq!(counters.get_statistics().sample.count_requests(), 480);
    }
}
