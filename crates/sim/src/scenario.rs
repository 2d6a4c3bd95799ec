//! The course of one simulation.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use piecelog_check::{
    CheckOptions, CheckReport, check_history, format_history, read_back, repeat_failed_reads,
};
use piecelog_sim_platform::Simulation;

use crate::Episode;
use crate::cluster::Cluster;
use crate::episode::{recovery, sites};
use crate::inspector::{CONVERGENCE_TIMEOUT, Inspector};
use crate::parameters::generate_node_roles;

const EPISODE_COUNT: usize = 3;

/// The result of a simulation that found no fault.
#[derive(Debug)]
pub struct Summary {
    pub report: CheckReport,
    pub simulated_time: Duration,
    /// Differs between two runs unless they made the same random choices and network transfers.
    pub fingerprint: u64,
}

/// Runs the simulation of `seed`, with random episodes unless `episode` selects one kind, and
/// writes the recorded history to `history_path` if that is given. With `is_coded`, and for every
/// third seed, the cluster starts with enough nodes for coded groups.
pub fn run_seed(
    seed: u64,
    episode: Option<Episode>,
    is_coded: bool,
    history_path: Option<&Path>,
) -> Result<Summary> {
    Simulation::run(seed, async |simulation| {
        let (is_coded, is_recovery) =
            (is_coded || seed % 3 == 2, episode == Some(Episode::Recovery));
        let generate_roles =
            if is_recovery { recovery::generate_roles } else { generate_node_roles };
        let cluster = match episode.filter(|episode| episode.has_sites()) {
            Some(episode) => sites::start_cluster(simulation.clone(), episode, is_coded)?,
            None => Cluster::start(simulation.clone(), |random| generate_roles(random, is_coded))?,
        };
        let report = if is_recovery {
            run_supervised(&cluster, recovery::run_recoveries(&cluster)).await?
        } else {
            let result = run_supervised(&cluster, run_episodes(&cluster, episode)).await;
            let report = check_recorded_history(&cluster, history_path)?;
            result?;
            ensure!(report.is_success(), "the check of the history is inconclusive\n{report}");
            report
        };
        let simulated_time = simulation.start_time.elapsed();
        let state = (
            simulated_time,
            simulation.random.generate_bits(),
            simulation.network.count_sent_bytes(),
        );
        let fingerprint = BuildHasherDefault::<DefaultHasher>::new().hash_one(state);
        Ok(Summary { report, simulated_time, fingerprint })
    })
}

/// Restarts the nodes that exit during `steps`, and kills all processes afterwards.
async fn run_supervised<T>(cluster: &Cluster, steps: impl Future<Output = T>) -> T {
    let result = tokio::select! {
        biased;
        result = Box::pin(steps) => result,
        never = cluster.supervise_nodes() => match never {},
    };
    cluster.list_machines().iter().for_each(|machine| machine.kill_process());
    result
}

/// Fails if the history violates a promise.
fn check_recorded_history(cluster: &Cluster, history_path: Option<&Path>) -> Result<CheckReport> {
    let history = cluster.clients.recorder.take_history();
    if let Some(path) = history_path {
        std::fs::write(path, format_history(&history))?;
    }
    let settings = cluster.settings.to_cluster_settings();
    let options = CheckOptions {
        retention: settings.retention,
        lease_timeout: settings.lease_timeout,
        ..CheckOptions::default()
    };
    let report = check_history(&history, &options);
    ensure!(
        report.violation_count == 0,
        "the history violates {:?}\n{report}",
        report.violations[0].promise
    );
    Ok(report)
}

async fn run_episodes(cluster: &Cluster, episode: Option<Episode>) -> Result<()> {
    let clients = &cluster.clients;
    let inspector = Inspector::connect(cluster).await.context("the cluster did not form")?;
    inspector.wait_until_healthy(cluster).await.context("before any fault")?;
    inspector.write_archive().await?;
    let workload = Box::pin(run_workload(cluster, &inspector, episode));
    repeat_failed_reads(&inspector.client, &clients.recorder, CONVERGENCE_TIMEOUT, workload)
        .await?;
    read_back(&inspector.environment, &inspector.client, &clients.recorder, &clients.workload)
        .await;
    inspector.check_replication().await?;
    inspector.check_reclamation(cluster).await
}

/// Runs the clients until the cluster has recovered from the last episode.
async fn run_workload(
    cluster: &Cluster,
    inspector: &Inspector,
    episode: Option<Episode>,
) -> Result<()> {
    let (random, clients) = (cluster.random(), &cluster.clients);
    let mut random_episodes = Episode::value_variants().to_vec();
    random_episodes.retain(|episode| {
        !matches!(episode, Episode::Recovery | Episode::Quotas) && !episode.has_sites()
    });
    clients.start_processes();
    for _ in 0..EPISODE_COUNT {
        let episode = episode.unwrap_or_else(|| {
            if random.sample_bool(0.25) {
                Episode::TransientFaults
            } else {
                random.choose_value(&random_episodes)
            }
        });
        let recovery_time = tokio::time::Instant::now();
        cluster.wait_random_time().await;
        clients.recorder.record_fault_free_interval(recovery_time, tokio::time::Instant::now());
        episode.run(cluster, inspector).await.with_context(|| format!("during {episode:?}"))?;
        inspector
            .wait_until_healthy(cluster)
            .await
            .with_context(|| format!("after {episode:?}"))?;
    }
    clients.kill_processes();
    Ok(())
}
