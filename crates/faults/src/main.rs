//! `piecelog-faults`: checks the promises on real processes while nodes, disks and links fail.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod child_process;
mod cluster;
mod disk;
mod fault;
mod load;
mod proxy;
mod recording;
mod run;
mod socket_owners;
mod stall;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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
        /// The largest difference between the clocks of the recording machines
        #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
        clock_skew: Duration,
    },
}

fn main() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    match Command::parse() {
        Command::Run(arguments) => run::run_faults(&arguments),
        Command::Stall(arguments) => stall::measure_stalls(&arguments),
        Command::Record(arguments) => recording::record_history(&arguments),
        Command::Verify { histories, config, clock_skew } => {
            let history = recording::load_histories(&histories)?;
            recording::verify_history(history, config.as_deref(), clock_skew)
        }
    }
}
