//! Measures the longest write to one hot file while a storage node or its log leader fails.

use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use piecelog_admin::ClusterStatus;
use piecelog_client::{ErrorKind, Version, VersionSelector};
use piecelog_launcher::ClusterOptions;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::REPLICA_COUNT;
use rand::prelude::*;

use crate::cluster::{Cluster, ClusterArguments};
use crate::fault::{Fault, Injection};
use crate::load::Benchmark;

const FAULT_DURATION: Duration = Duration::from_secs(3);
const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct StallArguments {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "kill,pause,slow,cut-off")]
    faults: Vec<Fault>,
    /// Writes per second
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    #[arg(long, default_value_t = 256)]
    clients: u32,
    /// As for `piecelog bench forecast`
    #[arg(long, default_value = "4KiB")]
    write_size: String,
    /// The number of nodes with only the storage role. They follow three with only the log role
    #[arg(long, default_value_t = REPLICA_COUNT)]
    storage_nodes: usize,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    StorageNode,
    LogLeader,
}

pub fn measure_stalls(arguments: &StallArguments) -> anyhow::Result<()> {
    let options = ClusterOptions {
        node_count: REPLICA_COUNT + arguments.storage_nodes,
        log_node_count: Some(REPLICA_COUNT),
        ..Default::default()
    };
    arguments.cluster.run_with_cluster(options, |cluster| {
        println!("| Fault | Writes/s | p99 ms | Longest write ms | Errors | New terms |\n|---|---|---|---|---|---|");
        measure_stall(cluster, arguments, None)?;
        for target in [Target::StorageNode, Target::LogLeader] {
            for &fault in &arguments.faults {
                measure_stall(cluster, arguments, Some((target, fault)))?;
            }
        }
        Ok(())
    })
}

/// The measurement covers the fault, and the node's return.
fn measure_stall(
    cluster: &mut Cluster,
    arguments: &StallArguments,
    case: Option<(Target, Fault)>,
) -> anyhow::Result<()> {
    let StallArguments { rate, clients, ref write_size, storage_nodes, .. } = *arguments;
    let benchmark = Benchmark::start(
        &cluster.cli,
        &format!(
            "--rate {rate} --clients {clients} --duration 8s --warmup 1s --files 1 --file-size 64MiB \
             --write-size {write_size} --scan-rate 100MB --directory /stall"
        ),
    )?;
    let group = wait_for_writes(cluster, 2 * u64::from(rate))?;
    let status = cluster.get_status();
    if let Some((target, fault)) = case {
        let index = match target {
            Target::StorageNode => REPLICA_COUNT,
            Target::LogLeader => {
                find_leader(cluster, &status, group).context("the file has no log leader")?
            }
        };
        let node_count = REPLICA_COUNT + storage_nodes;
        let targets = (0..node_count).map(|offset| (index + offset) % node_count).collect();
        let rng = SmallRng::seed_from_u64(1);
        Injection { cluster, targets, recorder: None, duration: FAULT_DURATION, rng }.run(fault)?;
    }
    let report = benchmark.wait_for_report(|| false)?;
    cluster.wait_until_redundant()?;
    println!(
        "| {} | {:.0} | {:.1} | {:.1} | {} | {} |",
        case.map_or("none".to_owned(), |(target, fault)| format!("{fault} {target:?}")),
        report.writes_per_second,
        report.write_latency_ms.p99,
        report.write_latency_ms.max,
        report.error_count,
        sum_terms(&cluster.get_status()) - sum_terms(&status)
    );
    ensure!(report.is_success(), "the benchmark failed:\n{report}");
    Ok(())
}

/// Waits until the benchmark's file has `write_count` versions, and returns its log group.
fn wait_for_writes(cluster: &Cluster, write_count: u64) -> anyhow::Result<GroupId> {
    let wait = async {
        let file = loop {
            match cluster.client.open("/stall/file-0").await {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    tokio::time::sleep(Duration::from_millis(50)).await
                }
                result => break result?,
            }
        };
        file.wait_for_version(VersionSelector::Number(Version(write_count)), None).await?;
        Ok(file.key().group)
    };
    let result =
        cluster.runtime.block_on(async { tokio::time::timeout(START_TIMEOUT, wait).await });
    result.context("the benchmark has not started")?
}

fn find_leader(cluster: &Cluster, status: &ClusterStatus, group: GroupId) -> Option<usize> {
    let name = status.raft_groups.iter().find(|status| status.id == group)?.leader.as_ref()?;
    cluster.nodes.nodes().iter().position(|node| node.name == *name)
}

fn sum_terms(status: &ClusterStatus) -> u64 {
    status.raft_groups.iter().map(|group| group.term).sum()
}
