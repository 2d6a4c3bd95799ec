//! `piecelog-faults`: checks the promises on real processes while nodes, disks and links fail.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod child_process;
mod clock;
mod cluster;
mod coverage;
mod disk;
mod fault;
mod interfaces;
mod load;
mod proxy;
mod quotas;
mod recording;
mod run;
mod service;
mod socket_owners;
mod stall;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use piecelog_check::CheckReport;
use piecelog_proto::duration::parse_duration;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// As for `piecelog check`.
const INCONCLUSIVE_EXIT_CODE: u8 = 3;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Start a local cluster, inject faults under load, and check the recorded history
    Run(run::RunArguments),
    /// Start a local cluster, and measure the longest write while one node fails
    Stall(stall::StallArguments),
    /// Record a history of random operations on any cluster, until --duration or SIGTERM
    Record(recording::RecordArguments),
    /// After all faults have ended, read the recorded files back and check the histories
    Verify {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// The client configuration
        #[arg(long)]
        config: Option<PathBuf>,
        /// The largest difference between the clocks of the recording machines, without a time server
        #[arg(long, default_value = "100ms", value_parser = parse_duration)]
        clock_skew: Duration,
        #[command(flatten)]
        time: clock::TimeArguments,
    },
    /// Give the recorders of all machines one clock. It prints the address that it listens on
    ServeTime {
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Print a history entry which states that a recorder reaches no majority while this runs
    RecordIsolation {
        /// The recorder's --clock
        #[arg(long)]
        clock: u32,
        #[arg(long, value_parser = parse_duration)]
        duration: Duration,
        #[command(flatten)]
        time: clock::TimeArguments,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    match Command::parse() {
        Command::Run(arguments) => return Ok(get_exit_code(&run::run_faults(&arguments)?)),
        Command::Stall(arguments) => stall::measure_stalls(&arguments),
        Command::Record(arguments) => recording::record_history(&arguments),
        Command::Verify { histories, config, clock_skew, time } => {
            let history = recording::load_histories(&histories)?;
            let report = recording::verify_history(history, config.as_deref(), &time, clock_skew)?;
            return Ok(get_exit_code(&report));
        }
        Command::ServeTime { address } => clock::serve_time(&address),
        Command::RecordIsolation { clock, duration, time } => {
            recording::record_isolation(clock, duration, &time)
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

fn get_exit_code(report: &CheckReport) -> ExitCode {
    if report.is_success() {
        return ExitCode::SUCCESS;
    }
    eprintln!("The check is inconclusive: it found no violation, but could not verify every call.");
    ExitCode::from(INCONCLUSIVE_EXIT_CODE)
}
