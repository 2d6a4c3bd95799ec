//! `/metrics`: totals of the whole cluster, and the gateway's own counters.

use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use piecelog_admin::{ClusterLoad, ClusterStatus, Health};
use piecelog_proto::load::Load;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::state::{GatewayState, SharedState};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name, a help text and the function that returns the value.
type ClusterMetric = (&'static str, &'static str, fn(&ClusterStatus) -> u64);

const CLUSTER_GAUGES: &[ClusterMetric] = &[
    ("healthy", "Whether there is no problem", |status| (status.health == Health::Healthy).into()),
    ("available", "Whether every group has a majority", |status| {
        (status.health != Health::Unavailable).into()
    }),
    ("nodes", "Nodes in the cluster map", |status| status.nodes.len() as u64),
    ("up_nodes", "Nodes that answer", |status| {
        status.nodes.iter().filter(|node| node.is_up).count() as u64
    }),
    ("format_version", "Enabled format version", |status| status.format_version.into()),
    ("coded_groups", "Erasure-coded storage groups", |status| {
        status.storage_groups.iter().filter(|group| group.scheme.is_coded()).count() as u64
    }),
    ("files", "Files", |status| status.sum_logs(|log| log.file_count)),
    ("pins", "Pinned versions", |status| status.sum_logs(|log| log.pin_count)),
    ("used_bytes", "Size of all segment files", |status| status.space.used_bytes),
    ("free_bytes", "Space available for pieces", |status| status.space.free_bytes),
    ("repair_backlog", "Missing copies and shards of pieces", |status| status.repair_backlog_count),
    ("compaction_backlog_bytes", "Data that is due for compaction", |status| {
        status.compaction_backlog_bytes
    }),
    ("seal_backlog_bytes", "Cold data that waits for its rewrite", |status| {
        status.seal_backlog_bytes
    }),
];

const CLUSTER_COUNTERS: &[ClusterMetric] = &[
    ("writes", "Versions created", |status| status.sum_logs(|log| log.commit_count)),
    ("written_bytes", "Bytes in those versions", |status| {
        status.sum_logs(|log| log.ingested_bytes)
    }),
];

/// A name, a help text and the function that returns the rate.
type LoadMetric = (&'static str, &'static str, fn(&Load) -> f64);

/// A directory has only the first three.
const LOAD_GAUGES: [LoadMetric; 5] = [
    ("writes_per_second", "Recent commits", |load| load.writes),
    ("write_bytes_per_second", "Bytes in recent commits", |load| load.write_bytes),
    ("reads_per_second", "Recent requests for a read plan", |load| load.reads),
    ("read_bytes_per_second", "Bytes recently fetched from storage nodes", |load| load.read_bytes),
    ("requests_per_second", "Recent requests of every method", |load| load.requests),
];

#[derive(Default)]
pub(crate) struct RequestMetrics {
    responses: Family<[(&'static str, u16); 1], Counter>,
    pub(crate) sent_bytes: Counter,
}

impl RequestMetrics {
    pub(crate) fn count_response(&self, status: StatusCode) {
        self.responses.get_or_create(&[("status", status.as_u16())]).inc();
    }
}

pub(crate) async fn serve_metrics(State(state): State<SharedState>) -> impl IntoResponse {
    let status = state.sampler.get_status().await;
    let mut registry = Registry::with_prefix("piecelog");
    register_cluster_metrics(registry.sub_registry_with_prefix("cluster"), &status);
    register_load_metrics(&mut registry, &state.get_load().await);
    register_gateway_metrics(registry.sub_registry_with_prefix("gateway"), &state);
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a string succeeds");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], body)
}

fn register_cluster_metrics(registry: &mut Registry, status: &ClusterStatus) {
    for &(name, help, get_value) in CLUSTER_GAUGES {
        registry.register(name, help, ConstGauge::new(get_value(status)));
    }
    if let Some(byte_count) = status.space.retained_bytes {
        let help = "One copy of all retained versions";
        registry.register("retained_bytes", help, ConstGauge::new(byte_count));
    }
    // A sum that lacks a group would look like a counter reset.
    if status.health != Health::Unavailable {
        for &(name, help, get_value) in CLUSTER_COUNTERS {
            registry.register(name, help, ConstCounter::new(get_value(status)));
        }
    }
}

fn register_load_metrics(registry: &mut Registry, load: &ClusterLoad) {
    for (label, rows, gauges) in [
        ("token", &load.tokens, &LOAD_GAUGES[..]),
        ("machine", &load.machines, &LOAD_GAUGES[..]),
        ("directory", &load.directories, &LOAD_GAUGES[..3]),
    ] {
        for &(name, help, get_rate) in gauges {
            let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
            for row in rows {
                family.get_or_create(&[(label, row.name.clone())]).set(get_rate(&row.per_second));
            }
            registry.register(format!("{label}_{name}"), help, family);
        }
    }
}

fn register_gateway_metrics(registry: &mut Registry, state: &GatewayState) {
    let RequestMetrics { responses, sent_bytes } = &state.metrics;
    let pin_count = ConstGauge::new(state.pins.count_pins() as u64);
    registry.register("responses", "HTTP responses", responses.clone());
    registry.register("sent_bytes", "File content in the responses", sent_bytes.clone());
    registry.register("pins", "Versions that the gateway keeps readable", pin_count);
}
