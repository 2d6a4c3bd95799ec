//! Records histories on a real cluster, and verifies them.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all};
use piecelog_admin::{Health, collect_cluster_status};
use piecelog_check::{
    CheckOptions, CheckReport, Entry, Recorder, WorkloadOptions, check_history, format_history,
    parse_history, read_back, repeat_failed_reads, run_client,
};
use piecelog_client::{Client, Environment};
use piecelog_proto::cluster::ClusterSettings;
use piecelog_proto::duration::parse_duration;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::clock::{TimeArguments, TimeSource};
use crate::cluster::connect_client;
use crate::interfaces::{InterfaceArguments, InterfaceRecorder};

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Outlasts every fault and the recovery from it, also on an overloaded machine.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the final readers run before they check whether the recording has ended.
const FINAL_READER_INTERVAL: Duration = Duration::from_secs(2);
/// A client crashes after a random time up to this, and a new one takes over.
const MAX_CLIENT_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct RecordArguments {
    /// The history file to write
    pub output: PathBuf,
    /// The client configuration
    #[arg(long)]
    pub config: Option<PathBuf>,
    /// A number that differs between the processes whose histories are checked together
    #[arg(long, default_value_t = 0)]
    pub clock: u32,
    #[arg(long, default_value = "24h", value_parser = parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 4)]
    clients: usize,
    /// A directory in the store that only the recording processes use, and that is new
    #[arg(long, default_value = "/check")]
    pub directory: String,
    /// The mean pause between two operations of a client
    #[arg(long, default_value = "10ms", value_parser = parse_duration)]
    pub mean_pause: Duration,
    /// A short timeout produces unknown outcomes
    #[arg(long, default_value = "500ms", value_parser = parse_duration)]
    pub operation_timeout: Duration,
    /// The piecelog executable, for mounts and gateways [default: the one beside this executable]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    #[command(flatten)]
    pub interfaces: InterfaceArguments,
    #[command(flatten)]
    time: TimeArguments,
}

/// Prints a line once it has started. SIGTERM ends the recording, and SIGINT discards it.
#[tokio::main(flavor = "current_thread")]
pub async fn record_history(arguments: &RecordArguments) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        result = Box::pin(run_recording(arguments)) => result,
        _ = interrupt.recv() => bail!("the recording was interrupted"),
    }
}

async fn run_recording(arguments: &RecordArguments) -> anyhow::Result<()> {
    let termination = signal(SignalKind::terminate())?;
    let time_source = Arc::new(arguments.time.open_source()?);
    let recorder = create_recorder(arguments.clock, time_source.clone());
    let lease_timeout = write_archive(arguments, &recorder).await?.lease_timeout;
    let mut interface_recorder = None;
    if !arguments.interfaces.interfaces.is_empty() {
        interface_recorder =
            Some(InterfaceRecorder::start(arguments, &time_source, lease_timeout).await?);
    }
    let client = connect_client(arguments.config.as_deref(), SETUP_TIMEOUT).await?;
    let reader = connect_client(arguments.config.as_deref(), FINAL_READ_TIMEOUT).await?;
    println!("recording to {:?}", arguments.output);
    let workloads = Box::pin(run_workloads(arguments, &recorder, interface_recorder, termination));
    let workloads = run_beside_final_readers(arguments, &reader, &recorder, workloads);
    repeat_failed_reads(&client, &recorder, FINAL_READ_TIMEOUT, workloads).await?;
    std::fs::write(&arguments.output, format_history(&recorder.take_history()))
        .with_context(|| format!("cannot write {:?}", arguments.output))
}

/// Runs until `termination` or the end of the duration, and adds all operations to `recorder`.
async fn run_workloads(
    arguments: &RecordArguments,
    recorder: &Recorder,
    mut interface_recorder: Option<InterfaceRecorder>,
    mut termination: Signal,
) -> anyhow::Result<()> {
    let run_workload = |options| run_crashing_clients(arguments, recorder, options);
    let service_faults = interface_recorder.as_mut().map(InterfaceRecorder::inject_faults);
    tokio::select! {
        _ = join_all(list_workloads(arguments).into_iter().map(run_workload)) => {}
        Some(result) = OptionFuture::from(service_faults) => result?,
        _ = tokio::time::timeout(arguments.duration, termination.recv()) => {}
    }
    if let Some(interface_recorder) = interface_recorder {
        recorder.add_entries(parse_history(&interface_recorder.finish()?)?);
    }
    Ok(())
}

/// Runs `workloads`, and reads their files with `client`, whose timeout outlasts every fault. Neither
/// a fault nor the machine's load explains a failure of such a read.
async fn run_beside_final_readers(
    arguments: &RecordArguments,
    client: &Client,
    recorder: &Recorder,
    workloads: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (environment, is_finished) = (Environment::from_current_runtime(), Cell::new(false));
    let run_reader = async |workload: WorkloadOptions| {
        let options = WorkloadOptions {
            duration: FINAL_READER_INTERVAL,
            concurrency: 1,
            is_final_reader: true,
            ..workload
        };
        while !is_finished.get() {
            run_client(&environment, client, recorder, &options).await;
        }
    };
    let mut reader_workloads = list_workloads(arguments);
    reader_workloads.dedup_by(|first, second| first.directory == second.directory);
    let readers = join_all(reader_workloads.into_iter().map(run_reader));
    join(workloads.inspect(|_| is_finished.set(true)), readers).await.0
}

fn create_recorder(clock: u32, time_source: Arc<TimeSource>) -> Recorder {
    Recorder::with_clock(clock, move || time_source.read_time_us())
}

/// Returns one workload per client. The other interfaces also share a file of several blocks.
fn list_workloads(arguments: &RecordArguments) -> Vec<WorkloadOptions> {
    let options = WorkloadOptions {
        directory: arguments.directory.clone(),
        duration: MAX_CLIENT_LIFETIME,
        file_count: 8,
        mean_pause: arguments.mean_pause,
        ..Default::default()
    };
    let mut workloads = vec![options.clone(); arguments.clients];
    // These pieces are large enough for coding, and stay partly visible for several seconds.
    workloads.push(WorkloadOptions {
        directory: format!("{}/forecast", arguments.directory),
        file_count: 16,
        max_file_bytes: 1 << 20,
        max_write_bytes: 215_000,
        mean_pause: 4 * arguments.mean_pause,
        ..options.clone()
    });
    if !arguments.interfaces.interfaces.is_empty() {
        workloads.push(WorkloadOptions {
            directory: format!("{}/large", arguments.directory),
            concurrency: 1,
            file_count: 1,
            max_file_bytes: 2 << 20,
            max_write_bytes: 3 << 19,
            mean_pause: 20 * arguments.mean_pause,
            ..options
        });
    }
    workloads
}

/// Waits for `duration`, and prints the entry that the clients of `clock` were isolated meanwhile.
pub fn record_isolation(
    clock: u32,
    duration: Duration,
    time: &TimeArguments,
) -> anyhow::Result<()> {
    let time_source = time.open_source()?;
    let start_us = time_source.read_time_us();
    std::thread::sleep(duration);
    let entry = Entry::RecorderIsolation { clock, start_us, end_us: time_source.read_time_us() };
    print!("{}", format_history(&[entry]));
    Ok(())
}

/// Writes files that nothing touches again, so that their data has to outlive every fault.
async fn write_archive(
    arguments: &RecordArguments,
    recorder: &Recorder,
) -> anyhow::Result<ClusterSettings> {
    let client = connect_client(arguments.config.as_deref(), SETUP_TIMEOUT).await?;
    let settings = client.router().get_map().settings;
    recorder.add_entries([Entry::Settings {
        retention_us: settings.retention.window.as_micros() as u64,
        history_bytes: settings.retention.history_bytes,
        lease_timeout_us: settings.lease_timeout.as_micros() as u64,
    }]);
    let options = WorkloadOptions {
        directory: format!("{}/archive-{}", arguments.directory, arguments.clock),
        duration: Duration::from_millis(300),
        concurrency: 8,
        file_count: 50,
        mean_pause: Duration::ZERO,
        max_transaction_pause: Duration::ZERO,
        ..Default::default()
    };
    run_client(&Environment::from_current_runtime(), &client, recorder, &options).await;
    Ok(settings)
}

async fn run_crashing_clients(
    arguments: &RecordArguments,
    recorder: &Recorder,
    options: WorkloadOptions,
) {
    let environment = Environment::from_current_runtime();
    loop {
        let Ok(client) =
            connect_client(arguments.config.as_deref(), arguments.operation_timeout).await
        else {
            tokio::time::sleep(arguments.operation_timeout).await;
            continue;
        };
        let lifetime = MAX_CLIENT_LIFETIME.mul_f64(rand::random::<f64>().powi(3));
        let _ =
            tokio::time::timeout(lifetime, run_client(&environment, &client, recorder, &options))
                .await;
    }
}

pub fn load_histories(paths: &[PathBuf]) -> anyhow::Result<Vec<Entry>> {
    let mut history = Vec::new();
    for path in paths {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        history.extend(parse_history(&text).with_context(|| format!("cannot parse {path:?}"))?);
    }
    Ok(history)
}

/// Returns the problems of a cluster that has been unavailable for [`FINAL_READ_TIMEOUT`]. The final
/// read of each file would otherwise take its whole timeout.
async fn wait_for_lasting_outage(client: &Client) -> Vec<String> {
    let mut available_time = Instant::now();
    loop {
        tokio::time::sleep(FINAL_READER_INTERVAL).await;
        let status = collect_cluster_status(client).await;
        if status.health != Health::Unavailable {
            available_time = Instant::now();
        } else if available_time.elapsed() >= FINAL_READ_TIMEOUT {
            return status.problems;
        }
    }
}

/// Reads back every file of `history`, prints the result of the check, and fails on a violation.
#[tokio::main(flavor = "current_thread")]
pub async fn verify_history(
    history: Vec<Entry>,
    config: Option<&Path>,
    time: &TimeArguments,
    clock_skew: Duration,
) -> anyhow::Result<CheckReport> {
    let clock_skew = if time.time_server.is_some() { Duration::ZERO } else { clock_skew };
    let recorder = create_recorder(u32::MAX, Arc::new(time.open_source()?));
    recorder.add_entries(history);
    let client = connect_client(config, SETUP_TIMEOUT).await?;
    tokio::time::sleep(2 * clock_skew).await;
    let (environment, options) = (Environment::from_current_runtime(), Default::default());
    tokio::select! {
        () = read_back(&environment, &client, &recorder, &options) => {}
        problems = wait_for_lasting_outage(&client) => {
            bail!("the cluster has been unavailable for {FINAL_READ_TIMEOUT:?}: {problems:#?}")
        }
    }
    let report =
        check_history(&recorder.take_history(), &CheckOptions { clock_skew, ..Default::default() });
    println!("{report}");
    ensure!(report.violation_count == 0, "the history has {} violations", report.violation_count);
    ensure!(report.verified_read_count > 0, "the history has no verified read");
    Ok(report)
}
