//! `demo`, `bench` and `check`. Each prints its report, and then fails if that found a fault.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use piecelog_bench::{BenchArguments, run_bench};
use piecelog_check::{CheckOptions, check_history, parse_history};
use piecelog_launcher::{ClusterOptions, TemporaryCluster};
use piecelog_proto::format_error;
use tokio::sync::oneshot;

use crate::arguments::{GlobalOptions, parse_duration};
use crate::exit_code::UsageError;
use crate::output::print_message;
use crate::process::{listen_for_termination, run_command};

const DEMO_WORKLOAD: &str =
    "forecast --rate 1000 --duration 5s --clients 64 --files 4 --file-size 64MiB";

pub fn run_demo(options: &GlobalOptions) -> Result<()> {
    let arguments = BenchArguments::parse_words(DEMO_WORKLOAD.split(' '))?;
    run_command(async {
        let termination = listen_for_termination()?;
        print_message("Starting a temporary cluster of 3 nodes.");
        let cluster =
            TemporaryCluster::start(&std::env::current_exe()?, &ClusterOptions::default())?;
        print_message(format_args!(
            "Running a forecast cycle: clients write overlapping ranges of shared files, while \
             readers verify whole versions.\n$ piecelog bench {DEMO_WORKLOAD}"
        ));
        let options = GlobalOptions {
            config: Some(cluster.get_client_config_path()),
            timeout: None,
            ..options.clone()
        };
        let (sender, receiver) = oneshot::channel();
        std::thread::spawn(move || sender.send(run_benchmark(arguments, &options)));
        tokio::select! {
            () = termination => bail!("the demo was interrupted"),
            result = receiver => result?,
        }
    })?;
    print_message(
        "Every read returned exactly the acknowledged writes. The temporary cluster is deleted; \
         `piecelog cluster up` starts one that stays.",
    );
    Ok(())
}

pub fn run_benchmark(arguments: BenchArguments, options: &GlobalOptions) -> Result<()> {
    ensure!(
        options.timeout.is_none(),
        UsageError("`bench` takes --operation-timeout instead of --timeout".to_owned())
    );
    let Some(report) = run_bench(arguments, options.config.as_deref())? else { return Ok(()) };
    let printed = options.print_report(&report, &report);
    ensure!(report.is_success(), "the benchmark had errors or mismatches");
    printed
}

#[derive(Args)]
pub struct CheckCommand {
    /// Recorded histories of all clients of one run, as JSON lines
    #[arg(value_name = "HISTORY", required = true)]
    paths: Vec<PathBuf>,
    /// Largest difference between the clocks of the recording machines
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "0s")]
    clock_skew: Duration,
}

impl CheckCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let read_history =
            |path: &Path| anyhow::Ok(parse_history(&std::fs::read_to_string(path)?)?);
        let mut history = Vec::new();
        for path in &self.paths {
            history.extend(read_history(path).with_context(|| format!("cannot read {path:?}"))?);
        }
        let check_options = CheckOptions { clock_skew: self.clock_skew, ..CheckOptions::default() };
        let report = check_history(&history, &check_options);
        let printed = options.print_report(&report, &report);
        ensure!(report.violation_count == 0, "the history violates a promise");
        ensure!(
            report.is_success(),
            format_error!(
                OutcomeUnknown,
                "the check is inconclusive: it could not verify every call"
            )
        );
        printed
    }
}
