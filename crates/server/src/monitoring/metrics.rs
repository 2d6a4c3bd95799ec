//! Encodes the metrics of a node in the OpenMetrics text format.

use std::collections::BTreeMap;
use std::fmt;

use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeState;
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::disks::{DiskStatus, WriteCause};
use piecelog_proto::log::LogGroupStatus;
use piecelog_proto::statistics::{MethodStatistics, get_bucket_bound};
use piecelog_proto::storage::StorageStatus;
use piecelog_runtime::DiskSpace;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::report::NodeReport;

/// A name, a help text, and how to get the value from a `T`.
type Metric<T> = (&'static str, &'static str, fn(&T) -> u64);

const NODE_GAUGES: &[Metric<NodeReport>] = &[
    ("ready", "Whether the node counts fully toward all of its groups", |report| {
        (!report.has_own_problem()).into()
    }),
    ("failed_disks", "Disks of the node that have failed", |report| {
        report.disks.iter().filter(|disk| disk.failure.is_some()).count() as u64
    }),
    ("map_version", "Version of the node's cluster map", |report| report.map.version),
    ("cluster_nodes", "Nodes in the map", |report| report.map.nodes.len() as u64),
    ("cluster_raft_groups", "Raft groups in the map", |report| report.map.raft_groups.len() as u64),
    ("cluster_down_nodes", "Active nodes that send no heartbeats", |report| {
        let nodes = report.map.nodes.values();
        nodes.filter(|info| !info.is_up && info.state == NodeState::Active).count() as u64
    }),
    ("cluster_down_sites", "Sites in which no node sends heartbeats", |report| {
        let up_nodes = report.map.nodes.values().filter(|info| info.is_up);
        let mut sites = report.map.list_sites();
        up_nodes.flat_map(|info| &info.site).for_each(|site| _ = sites.remove(site.as_str()));
        sites.len() as u64
    }),
    (
        "cluster_incomplete_sites",
        "Sites that are excluded, or still copy what they missed",
        |report| {
            let sites = report.map.list_sites().into_iter();
            sites.filter(|site| report.map.is_site_incomplete(site)).count() as u64
        },
    ),
    ("cluster_synchronizing_groups", "Storage groups with an incomplete change", |report| {
        report.map.storage_groups.values().filter(|group| !group.previous.is_empty()).count() as u64
    }),
];

const CONNECTION_GAUGE: Metric<usize> =
    ("connections", "Open inbound connections", |&count| count as u64);

const REPLICA_GAUGES: &[Metric<ReplicaStatus>] = &[
    ("raft_has_leader", "Whether the replica knows a leader", |status| {
        status.leader.is_some().into()
    }),
    (
        "raft_is_diverged",
        "Whether the replica differs from another and refuses requests",
        |status| status.is_diverged.into(),
    ),
    ("raft_term", "Current term", |status| status.term),
    ("raft_committed_index", "Last entry known to be committed", |status| status.committed_index),
    ("raft_applied_index", "Last applied entry", |status| status.applied_index),
    ("raft_snapshot_index", "Last entry in the latest snapshot", |status| status.snapshot_index),
    ("raft_awaited_nodes", "Members that must answer before the replica votes", |status| {
        status.awaited_nodes.len() as u64
    }),
];

const LOG_GAUGES: &[Metric<LogGroupStatus>] = &[
    ("log_is_leader", "Whether this node leads the group", |status| status.is_leader.into()),
    ("log_files", "Files", |status| status.file_count),
    ("log_leases", "Leases", |status| status.lease_count),
    ("log_pins", "Pinned versions", |status| status.pin_count),
    ("log_live_pieces", "Pieces that retained versions need", |status| status.live_piece_count),
    ("log_live_piece_bytes", "Length of those pieces; the leader omits freed chunks", |status| {
        status.live_piece_bytes
    }),
    ("log_index_bytes", "Memory of the index", |status| status.index_bytes),
    ("log_index_charged_bytes", "Memory that counts toward the limit of the index", |status| {
        status.charged_index_bytes
    }),
    ("log_inline_bytes", "Data of small writes that is not on storage nodes yet", |status| {
        status.inline_bytes
    }),
    ("log_compaction_backlog_blocks", "Blocks due for compaction", |status| {
        status.compaction_backlog.block_count
    }),
    ("log_sealed_bytes", "Data in sealed blocks", |status| status.sealed_bytes),
    ("log_seal_backlog_bytes", "Cold data that waits for its rewrite", |status| {
        status.sealing.backlog_bytes
    }),
];

/// These gauges exist only while the index grows.
const LOG_GROWTH_GAUGES: &[Metric<LogGroupStatus>] =
    &[("log_index_full_seconds", "Time until the index is full, at its recent growth", |status| {
        status.sealing.time_until_full.map_or(0, |time| time.as_secs())
    })];

const LOG_DISK_GAUGES: &[Metric<DiskSpace>] = &[
    ("log_disk_size_bytes", "Size of the file system with the Raft logs", |space| {
        space.total_bytes
    }),
    ("log_disk_free_bytes", "Space available in that file system", |space| space.available_bytes),
];

const LOG_COUNTERS: &[Metric<LogGroupStatus>] = &[
    ("log_commits", "Versions created", |status| status.commit_count),
    ("log_ingested_bytes", "Bytes that those versions wrote", |status| status.ingested_bytes),
];

const STORAGE_GAUGES: &[Metric<StorageStatus>] = &[
    ("storage_pieces", "Stored pieces", |status| status.piece_count),
    ("storage_piece_bytes", "Length of the stored pieces", |status| status.piece_bytes),
    ("storage_used_bytes", "Space that volumes and segments take", |status| status.used_bytes),
    ("storage_free_bytes", "Space available for pieces", |status| status.free_bytes),
    ("storage_repair_backlog", "Pieces still to copy", |status| status.repair_backlog_count),
    ("storage_corrupt_pieces", "Pieces with a checksum mismatch", |status| {
        status.corrupt_piece_count
    }),
];

const STORAGE_COUNTERS: &[Metric<StorageStatus>] =
    &[("storage_repaired_bytes", "Pieces copied from peers", |status| status.repaired_bytes)];

const WRITE_COUNTER: Metric<(WriteCause, u64)> =
    ("storage_written_bytes", "Writes of the piece store to its disks", |&(_, byte_count)| {
        byte_count
    });

const VOLUME_COUNTERS: &[Metric<Vec<DiskStatus>>] = &[
    ("storage_shard_bytes", "Shards written", |disks| {
        disks.iter().map(|disk| disk.volumes.shard_bytes).sum()
    }),
    ("storage_released_bytes", "Dead chunks of live pieces that were freed", |disks| {
        disks.iter().map(|disk| disk.volumes.released_bytes).sum()
    }),
    ("storage_reused_bytes", "Writes to reopened volumes", |disks| {
        disks.iter().map(|disk| disk.volumes.reused_bytes).sum()
    }),
    ("storage_trimmed_bytes", "Dead space of volumes returned to the file system", |disks| {
        disks.iter().map(|disk| disk.volumes.trimmed_bytes).sum()
    }),
];

const METHOD_COUNTERS: &[Metric<MethodStatistics>] = &[
    ("requests", "Received requests", |method| method.request_count),
    ("request_payload_bytes", "Bulk data in the requests", |method| method.payload_bytes),
    ("sampled_request_errors", "Errors, estimated from a sample of the requests", |method| {
        method.sample.error_count
    }),
];

#[derive(Debug)]
pub(super) struct Metrics {
    pub(super) report: NodeReport,
    pub(super) log_disk_space: Option<DiskSpace>,
    pub(super) connection_count: usize,
    pub(super) methods: Vec<MethodStatistics>,
}

impl Metrics {
    pub(super) fn encode_text(self) -> String {
        let mut registry = Registry::with_prefix("piecelog");
        registry.register_collector(Box::new(self));
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a string succeeds");
        output
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (encoder, report) = (&mut encoder, &self.report);
        let (gauge, counter) = (ConstGauge::new, ConstCounter::new);
        encode_table(encoder, gauge, NODE_GAUGES, std::slice::from_ref(report), |_| None)?;
        encode_table(encoder, gauge, &[CONNECTION_GAUGE], &[self.connection_count], |_| None)?;
        encode_table(encoder, gauge, REPLICA_GAUGES, &report.replicas, |status| {
            label_group(status.group)
        })?;
        encode_table(encoder, gauge, LOG_GAUGES, &report.log_groups, |status| {
            label_group(status.group)
        })?;
        let groups = report.log_groups.iter().filter(|log| log.sealing.time_until_full.is_some());
        let growing_groups = Vec::from_iter(groups.cloned());
        encode_table(encoder, gauge, LOG_GROWTH_GAUGES, &growing_groups, |status| {
            label_group(status.group)
        })?;
        encode_table(encoder, counter, LOG_COUNTERS, &report.log_groups, |status| {
            label_group(status.group)
        })?;
        encode_table(encoder, gauge, LOG_DISK_GAUGES, self.log_disk_space.as_slice(), |_| None)?;
        encode_table(encoder, gauge, STORAGE_GAUGES, report.storage.as_slice(), |_| None)?;
        encode_table(encoder, counter, STORAGE_COUNTERS, report.storage.as_slice(), |_| None)?;
        encode_table(
            encoder,
            counter,
            &[WRITE_COUNTER],
            &sum_written_bytes(&report.disks),
            |(cause, _)| Some(("cause", cause.get_name().into())),
        )?;
        let disks = std::slice::from_ref(&report.disks);
        encode_table(encoder, counter, VOLUME_COUNTERS, disks, |_| None)?;
        encode_table(encoder, counter, METHOD_COUNTERS, &self.methods, |method| {
            Some(("method", method.name.clone()))
        })?;
        encode_method_durations(encoder, &self.methods)
    }
}

fn sum_written_bytes(disks: &[DiskStatus]) -> Vec<(WriteCause, u64)> {
    let mut totals = BTreeMap::new();
    for &(cause, byte_count) in disks.iter().flat_map(|disk| &disk.written_bytes) {
        *totals.entry(cause).or_default() += byte_count;
    }
    totals.into_iter().collect()
}

fn label_group(group: GroupId) -> Option<(&'static str, String)> {
    Some(("group", group.to_string()))
}

fn encode_method_durations(
    encoder: &mut DescriptorEncoder<'_>,
    methods: &[MethodStatistics],
) -> fmt::Result {
    let (name, help) =
        ("request_duration_seconds", "Time to answer, estimated from a sample of the requests");
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    let bounds = (0..)
        .map(|index| get_bucket_bound(index).map_or(f64::INFINITY, |bound| bound.as_secs_f64()));
    for MethodStatistics { name, sample, .. } in methods {
        let (sum, count) = (sample.total_duration.as_secs_f64(), sample.count_requests());
        if count > 0 {
            let buckets: Vec<_> = bounds.clone().zip(sample.bucket_counts).collect();
            metric
                .encode_family(&[("method", name.as_str())])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
    }
    Ok(())
}

/// Encodes each of `metrics` once per source, with the type that `create_metric` returns.
fn encode_table<T, M: EncodeMetric>(
    encoder: &mut DescriptorEncoder<'_>,
    create_metric: fn(u64) -> M,
    metrics: &[Metric<T>],
    sources: &[T],
    get_label: fn(&T) -> Option<(&'static str, String)>,
) -> fmt::Result {
    for (name, help, get_value) in metrics {
        let mut family =
            encoder.encode_descriptor(name, help, None, create_metric(0).metric_type())?;
        for source in sources {
            let labels = Vec::from_iter(get_label(source));
            create_metric(get_value(source)).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
}
