//! Serves the lag and the counters in the OpenMetrics format.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::Progress;

const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Answers `GET /metrics` until the future is dropped. The metrics contain no path or name.
pub async fn serve_metrics(listener: TcpListener, progress: Arc<Progress>) -> Result<()> {
    let handler = async move || ([(CONTENT_TYPE, OPEN_METRICS_TYPE)], format_metrics(&progress));
    Ok(axum::serve(listener, Router::new().route("/metrics", get(handler))).await?)
}

fn format_metrics(progress: &Progress) -> String {
    let mut registry = Registry::with_prefix("piecelog_sync");
    let lag = ConstGauge::new(progress.get_lag().as_secs_f64());
    registry.register("lag_seconds", "Time since the start of the last complete pass", lag);
    let counts = progress.get_counts();
    let counters = [
        ("read_bytes", "Bytes read from the source", counts.read_bytes),
        ("written_bytes", "Bytes written to the target", counts.written_bytes),
        ("versions", "Versions copied", counts.version_count),
        ("tags", "Tags added or moved", counts.tag_count),
        ("failures", "Entries and passes that failed", counts.failure_count),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
