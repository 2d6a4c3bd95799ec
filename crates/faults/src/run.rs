//! Injects one fault after another while recording clients and a benchmark run.
//!
//! The run fails on a violation in the history, an error in the benchmark, a node that exits by
//! itself, a wrong decision of a quota, a majority that refuses writes, or a cluster that does not regain full redundancy.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use piecelog_check::{CheckReport, Entry};
use piecelog_launcher::ClusterOptions;
use piecelog_proto::cluster::{MAX_VOTER_COUNT, REPLICA_COUNT};
use piecelog_proto::duration::parse_duration;
use rand::prelude::*;
use rustix::process::Signal;

use crate::child_process::ChildProcess;
use crate::clock::{TimeArguments, get_unix_us};
use crate::cluster::{Cli, Cluster, ClusterArguments};
use crate::coverage::Coverage;
use crate::fault::{Fault, Injection};
use crate::interfaces::InterfaceArguments;
use crate::load::Benchmark;
use crate::proxy::Peer;
use crate::quotas::fill_quotas;
use crate::recording::{load_histories, verify_history};

const RECORDER_COUNT: usize = 3;
/// The timeout of the recorded clients, which is short so that faults cause unknown outcomes.
const OPERATION_TIMEOUT: Duration = Duration::from_millis(500);
/// The recording processes share the machine's clock.
const CLOCK_SKEW: Duration = Duration::from_micros(100);

#[derive(Args)]
pub struct RunArguments {
    /// The faults to inject [default: all that the other options allow]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How often to inject each fault. Each round has a new random order
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Each fault lasts for a random time up to this
    #[arg(long, default_value = "12s", value_parser = parse_duration)]
    max_fault_duration: Duration,
    /// Selects the order, the targets and the durations of the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Give this many nodes only the log role, and the others only the storage role
    #[arg(long)]
    log_nodes: Option<usize>,
    /// Sites that the nodes take in turn. Two halls: --nodes 9 --log-nodes 3 --sites a,b,c,a,b,a,b,a,b
    #[arg(long, value_delimiter = ',')]
    sites: Vec<String>,
    /// Writes per second of the benchmark
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// As for `piecelog bench forecast`
    #[arg(long, default_value = "512..32KiB")]
    write_size: String,
    /// As for `piecelog bench forecast`
    #[arg(long, default_value = "8MiB")]
    file_size: String,
    /// Also fill quotas, which must refuse exactly the changes that exceed them
    #[arg(long, conflicts_with = "disk_size")]
    quotas: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    interfaces: InterfaceArguments,
}

/// How the injection of the faults has ended.
#[derive(PartialEq)]
pub enum Outcome {
    Recovered,
    /// The cluster may stay unavailable, so nothing waits for it.
    Failed,
}

/// A process that records a history.
struct RecorderProcess {
    process: ChildProcess,
    clock: u32,
    history_path: PathBuf,
    isolations_us: Vec<Range<u64>>,
    /// From the start of each fault until the cluster was fully redundant again.
    faults_us: Vec<Range<u64>>,
}

impl RecorderProcess {
    fn start(
        cluster: &Cluster,
        index: usize,
        interfaces: &InterfaceArguments,
    ) -> anyhow::Result<Self> {
        let history_path = cluster.get_log_directory().join(format!("history-{index}.jsonl"));
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["record", "--clock", &index.to_string(), "--config"]);
        command.args([&cluster.cli.config_path, &history_path]).stdout(Stdio::piped());
        command
            .arg(format!("--operation-timeout={}", humantime::format_duration(OPERATION_TIMEOUT)));
        interfaces.forward_to(command.arg("--binary").arg(&cluster.cli.binary));
        let mut process = ChildProcess::spawn(&mut command)?;
        cluster.proxy.register_process(process.0.id().try_into()?, Peer::Recorder(index));
        let output = BufReader::new(process.0.stdout.take().expect("stdout is piped"));
        output.lines().next().context("a recording process failed to start")??;
        Ok(Self {
            process,
            clock: index.try_into()?,
            history_path,
            isolations_us: Vec::new(),
            faults_us: Vec::new(),
        })
    }

    fn stop(&mut self, signal: Signal) -> anyhow::Result<ExitStatus> {
        if self.process.0.try_wait()?.is_none() {
            self.process.send_signal(signal)?;
            self.process.send_signal(Signal::CONT)?;
        }
        Ok(self.process.0.wait()?)
    }

    fn finish(mut self) -> anyhow::Result<Vec<Entry>> {
        let status = self.stop(Signal::TERM)?;
        ensure!(status.success(), "a recording process failed with {status}");
        let mut history = load_histories(std::slice::from_ref(&self.history_path))?;
        history.extend(self.isolations_us.iter().map(|interval| Entry::RecorderIsolation {
            clock: self.clock,
            start_us: interval.start,
            end_us: interval.end,
        }));
        let (mut start_us, timeout_us) = (0, Some(OPERATION_TIMEOUT.as_micros() as u64));
        for fault_us in self.faults_us.iter().chain([&(u64::MAX..u64::MAX)]) {
            let (clock, end_us) = (self.clock, fault_us.start);
            history.push(Entry::NoInjectedFault { clock, start_us, end_us, timeout_us });
            start_us = fault_us.end;
        }
        Ok(history)
    }
}

/// SIGKILL would leave the recorder's mount and gateways running, and after SIGTERM it would repeat
/// the reads that an unavailable group fails.
impl Drop for RecorderProcess {
    fn drop(&mut self) {
        let _ = self.stop(Signal::INT);
    }
}

pub fn run_faults(arguments: &RunArguments) -> anyhow::Result<CheckReport> {
    let options = ClusterOptions {
        node_count: arguments.nodes,
        log_node_count: arguments.log_nodes,
        sites: arguments.sites.clone(),
        ..Default::default()
    };
    arguments.cluster.run_with_cluster(options, |cluster| {
        let start_recorder = |index| RecorderProcess::start(cluster, index, &arguments.interfaces);
        let mut recorders: Vec<_> =
            (0..RECORDER_COUNT).map(start_recorder).collect::<Result<_, _>>()?;
        let (cli, outcome) = (cluster.cli.clone(), OnceLock::new());
        std::thread::scope(|scope| {
            let load = scope.spawn(|| run_benchmarks(&cli, arguments, &outcome));
            let quota_load = arguments
                .quotas
                .then(|| scope.spawn(|| fill_quotas(&cli.config_path, arguments.seed, &outcome)));
            let result = inject_faults(cluster, &mut recorders, arguments);
            outcome
                .get_or_init(|| if result.is_ok() { Outcome::Recovered } else { Outcome::Failed });
            let loads = [load].into_iter().chain(quota_load);
            loads.fold(result, |result, load| {
                result.and(load.join().expect("the load does not panic"))
            })
        })?;
        let histories: Vec<_> =
            recorders.into_iter().map(RecorderProcess::finish).collect::<Result<_, _>>()?;
        let report = verify_history(
            histories.into_iter().flatten().collect(),
            Some(&cli.config_path),
            &TimeArguments::default(),
            CLOCK_SKEW,
        )?;
        cluster.wait_until_repaired()?;
        Ok(report)
    })
}

fn inject_faults(
    cluster: &mut Cluster,
    recorders: &mut [RecorderProcess],
    arguments: &RunArguments,
) -> anyhow::Result<()> {
    let mut faults = arguments.faults.clone();
    if faults.is_empty() {
        faults.extend(Fault::value_variants());
        let voter_count = arguments.cluster.log_replicas;
        let can_drain = arguments.nodes > voter_count;
        faults.retain(|fault| arguments.cluster.disk_size.is_some() || !fault.needs_small_disks());
        faults.retain(|&fault| can_drain || fault != Fault::Drain);
        let has_five_voters = voter_count == MAX_VOTER_COUNT && arguments.log_nodes.is_some();
        faults.retain(|fault| has_five_voters || !fault.needs_five_voters());
        faults.retain(|fault| !arguments.sites.is_empty() || !fault.needs_sites());
        let has_spare_nodes =
            arguments.log_nodes.is_some_and(|count| arguments.nodes >= count + REPLICA_COUNT + 2);
        faults.retain(|&fault| has_spare_nodes || fault != Fault::WipeTwo);
    }
    let mut coverage = Coverage::default();
    let mut rng = SmallRng::seed_from_u64(arguments.seed);
    for _ in 0..arguments.rounds {
        faults.shuffle(&mut rng);
        for &fault in &faults {
            let mut targets: Vec<usize> = (0..arguments.nodes).collect();
            targets.shuffle(&mut rng);
            let duration = arguments.max_fault_duration.mul_f64(rng.random_range(0.1..1.0));
            let description = format!("{fault} for {duration:.1?} with node order {targets:?}");
            eprintln!(
                "{} {description}",
                humantime::format_rfc3339_millis(std::time::SystemTime::now())
            );

            let recorder_index = rng.random_range(0..recorders.len());
            let recorder = Some((recorder_index, &recorders[recorder_index].process));
            let injection = Injection {
                cluster,
                targets,
                recorder,
                duration,
                rng: SmallRng::from_rng(&mut rng),
            };
            let start_us = get_unix_us();
            let isolation_us =
                injection.run(fault).with_context(|| format!("during {description}"))?;
            recorders[recorder_index].isolations_us.extend(isolation_us);
            let end_time = Instant::now();
            cluster.wait_until_redundant().with_context(|| format!("after {description}"))?;
            eprintln!("  fully redundant after {:.1?}", end_time.elapsed());
            let fault_us = start_us..get_unix_us();
            recorders.iter_mut().for_each(|recorder| recorder.faults_us.push(fault_us.clone()));
            coverage.add_sample(&cluster.get_status());
        }
    }
    println!("volumes: {coverage}");
    Ok(())
}

/// Runs short benchmarks, each of which ends by reading its files back and removing them.
fn run_benchmarks(
    cli: &Cli,
    arguments: &RunArguments,
    outcome: &OnceLock<Outcome>,
) -> anyhow::Result<()> {
    let bench_arguments = format!(
        "--rate {} --duration {}ms --warmup 0s --clients 32 --processes 2 --write-size {} \
         --file-size {} --scan-rate 20MB --read-size 64KiB --read-back-duration 10m",
        arguments.rate,
        2 * arguments.max_fault_duration.as_millis(),
        arguments.write_size,
        arguments.file_size
    );
    let (mut write_count, mut verified_bytes, mut error_count) = (0, 0, 0);
    while outcome.get().is_none() {
        let benchmark = Benchmark::start(cli, &bench_arguments)?;
        let report = benchmark.wait_for_report(|| outcome.get() == Some(&Outcome::Failed))?;
        // Only a full disk may cause errors, because the timeout outlasts every fault.
        let has_unexpected_errors = report.error_count > 0 && arguments.cluster.disk_size.is_none();
        ensure!(
            report.verdict.mismatch_count == 0 && !has_unexpected_errors,
            "the benchmark failed:\n{report}"
        );
        if let Some(message) = report.errors.first() {
            eprintln!(
                "  {} benchmark operations failed, the first with: {message}",
                report.error_count
            );
        }
        write_count += report.write_count;
        verified_bytes += report.verdict.verified_bytes;
        error_count += report.error_count;
    }
    println!(
        "benchmark: {write_count} writes, {verified_bytes} bytes verified, {error_count} errors"
    );
    Ok(())
}
