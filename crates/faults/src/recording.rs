//! Records histories on a real cluster, and verifies them.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::Args;
use futures::future::join_all;
use piecelog_check::{
    CheckOptions, Entry, Recorder, WorkloadOptions, check_history, format_history, parse_history,
    read_back, run_client,
};
use piecelog_client::Environment;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::cluster::connect_client;

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// A client crashes after a random time up to this, and a new one takes over.
const MAX_CLIENT_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct RecordArguments {
    /// The history file to write
    output: PathBuf,
    /// The client configuration
    #[arg(long)]
    config: Option<PathBuf>,
    /// A number that differs between the processes whose histories are checked together
    #[arg(long, default_value_t = 0)]
    clock: u32,
    #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 4)]
    clients: usize,
    /// A directory in the store that only the recording processes use, and that is new
    #[arg(long, default_value = "/check")]
    directory: String,
    /// The mean pause between two operations of a client
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    mean_pause: Duration,
    /// A short timeout produces unknown outcomes
    #[arg(long, default_value = "500ms", value_parser = humantime::parse_duration)]
    operation_timeout: Duration,
}

pub fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Returns a recorder of Unix times. It uses the best of several readings, because the thread may
/// be preempted between the two clocks.
fn create_recorder(clock: u32) -> Recorder {
    let readings = (0..10).map(|_| (Instant::now(), get_unix_us(), Instant::now()));
    let (origin, origin_us, _) =
        readings.min_by_key(|&(before, _, after)| after - before).expect("there are readings");
    Recorder::with_clock(origin, origin_us, clock)
}

/// Prints a line once it has started.
#[tokio::main(flavor = "current_thread")]
pub async fn record_history(arguments: &RecordArguments) -> anyhow::Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    let recorder = create_recorder(arguments.clock);
    write_archive(arguments, &recorder).await?;
    println!("recording to {:?}", arguments.output);
    tokio::select! {
        _ = join_all((0..arguments.clients).map(|_| run_crashing_clients(arguments, &recorder))) => {}
        _ = tokio::time::timeout(arguments.duration, termination.recv()) => {}
    }
    std::fs::write(&arguments.output, format_history(&recorder.take_history()))
        .with_context(|| format!("cannot write {:?}", arguments.output))
}

/// Writes files that nothing touches again, so that their data has to outlive every fault.
async fn write_archive(arguments: &RecordArguments, recorder: &Recorder) -> anyhow::Result<()> {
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
    Ok(())
}

async fn run_crashing_clients(arguments: &RecordArguments, recorder: &Recorder) {
    let environment = Environment::from_current_runtime();
    let options = WorkloadOptions {
        directory: arguments.directory.clone(),
        duration: MAX_CLIENT_LIFETIME,
        file_count: 8,
        mean_pause: arguments.mean_pause,
        ..Default::default()
    };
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

/// Reads back every file of `history`, prints the result of the check, and fails on a violation.
#[tokio::main(flavor = "current_thread")]
pub async fn verify_history(
    history: Vec<Entry>,
    config: Option<&Path>,
    clock_skew: Duration,
) -> anyhow::Result<()> {
    let recorder = create_recorder(u32::MAX);
    recorder.add_entries(history);
    let client = connect_client(config, SETUP_TIMEOUT).await?;
    tokio::time::sleep(2 * clock_skew).await;
    read_back(&Environment::from_current_runtime(), &client, &recorder, &Default::default()).await;
    let report =
        check_history(&recorder.take_history(), &CheckOptions { clock_skew, ..Default::default() });
    println!("{report}");
    ensure!(report.is_success(), "the history has {} violations", report.violation_count);
    ensure!(report.verified_read_count > 0, "the history has no verified read");
    Ok(())
}
