//! The metrics of the mount. They reveal no path and no user.

use std::time::Instant;

use fuser::Errno;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::dispatch::Dispatcher;
use crate::error::Result;

type MethodFamily<M> = Family<[(&'static str, &'static str); 1], M>;

#[derive(Default)]
pub(crate) struct RequestMetrics {
    requests: MethodFamily<Counter>,
    durations: MethodFamily<Counter<f64>>,
    failures: MethodFamily<Counter>,
    running_requests: Gauge,
    pub(crate) read_bytes: Counter,
    pub(crate) written_bytes: Counter,
}

impl RequestMetrics {
    /// The future must not be dropped before its end.
    pub(crate) async fn measure_request<T>(
        &self,
        method: &'static str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (labels, start_time) = ([("method", method)], Instant::now());
        self.running_requests.inc();
        let result = request.await;
        self.running_requests.dec();
        self.requests.get_or_create(&labels).inc();
        self.durations.get_or_create(&labels).inc_by(start_time.elapsed().as_secs_f64());
        if matches!(result, Err(Errno::EIO | Errno::ENOSPC | Errno::ESTALE | Errno::ETIMEDOUT)) {
            self.failures.get_or_create(&labels).inc();
        }
        result
    }
}

impl Dispatcher {
    pub(crate) fn encode_metrics(&self) -> String {
        let (metrics, buffers) = (&self.metrics, self.client.get_write_back_statistics());
        let mut registry = Registry::with_prefix("piecelog_mount");
        registry.register("requests", "Answered requests of the kernel", metrics.requests.clone());
        registry.register("request_seconds", "Time to answer them", metrics.durations.clone());
        let help = "Answers of EIO, ENOSPC, ESTALE or ETIMEDOUT";
        registry.register("failed_requests", help, metrics.failures.clone());
        let help = "Requests without an answer yet";
        registry.register("running_requests", help, metrics.running_requests.clone());
        for (name, help, value) in [
            ("read_bytes", "Data sent to the kernel", metrics.read_bytes.get()),
            ("written_bytes", "Data accepted from the kernel", metrics.written_bytes.get()),
            (
                "buffered_writes",
                "Writes that returned before their commit",
                buffers.buffered_write_count,
            ),
            ("recalls", "Buffers that another request has ended", buffers.recall_count),
            ("lost_buffers", "Buffers whose commit has failed", buffers.lost_buffer_count),
            (
                "restarts",
                "Crashes after which the holder has continued",
                self.kernel.saved.get_generation(),
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        for (name, help, value) in [
            ("open_files", "Open files and directories", self.count_opens() as u64),
            ("buffered_files", "Files with a write-back buffer", buffers.delegation_count),
            ("buffer_bytes", "Memory of those buffers", buffers.buffer_bytes),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let mut body = String::new();
        text::encode(&mut body, &registry).expect("writing to a string succeeds");
        body
    }
}
