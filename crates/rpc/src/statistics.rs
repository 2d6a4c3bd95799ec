//! Counts the requests of each method, and times a sample of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use piecelog_proto::statistics::{MethodStatistics, RequestSample};
use piecelog_proto::{Request, Role};
use piecelog_runtime::sync::Mutex;
use tokio::time::Instant;

/// One request in this many is timed. The others cost one or two atomic additions.
const SAMPLE_PERIOD: u64 = 16;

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
    sample: Mutex<RequestSample>,
}

impl MethodCounters {
    /// Returns a timer if the request belongs to the sample.
    pub(crate) fn count_request(self: &Arc<Self>, payload_bytes: usize) -> Option<RequestTimer> {
        if payload_bytes > 0 {
            self.payload_bytes.fetch_add(payload_bytes as u64, Ordering::Relaxed);
        }
        let index = self.request_count.fetch_add(1, Ordering::Relaxed);
        index
            .is_multiple_of(SAMPLE_PERIOD)
            .then(|| RequestTimer { counters: self.clone(), start_time: Instant::now() })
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
}

impl RequestTimer {
    pub(crate) fn record_response(self, is_error: bool) {
        let duration = self.start_time.elapsed();
        self.counters.sample.lock().add_request(duration, is_error);
    }
}
