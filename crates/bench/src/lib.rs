//! `piecelog bench`: load generators that verify every byte they read.
//!
//! A coordinator starts single-threaded worker processes. Each worker runs its part of a workload
//! through the public client and streams a small record of every operation to the coordinator,
//! which computes the statistics and verifies the reads against the recorded writes.
#![allow(clippy::disallowed_methods, reason = "benchmarks run only on the operating system")]

mod analysis;
mod arguments;
mod clock;
mod content;
mod coordinator;
mod distribution;
mod frame;
mod operation;
mod readers;
mod recorded_file;
mod recorder;
mod report;
mod statistics;
mod verifier;
mod worker;
mod worker_process;
mod workloads;
mod writers;

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, FromArgMatches, Subcommand};
use piecelog_proto::duration::parse_duration;

pub use report::{LatencySummary, Report, Sample, VerificationResult};
use workloads::WorkloadArguments;

#[derive(Clone, Debug, Args)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: BenchCommand,
}

#[derive(Clone, Debug, Subcommand)]
enum BenchCommand {
    #[command(flatten)]
    Workload(Box<WorkloadArguments>),
    /// Verify and summarize the --record files of all machines of one run
    Merge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The largest difference between the machines' clocks
        #[arg(long, default_value = "100ms", value_parser = parse_duration)]
        clock_skew: Duration,
    },
    #[command(hide = true)]
    Worker,
}

impl BenchArguments {
    /// Parses the words that follow `piecelog bench`.
    pub fn parse_words<'a>(words: impl IntoIterator<Item = &'a str>) -> Result<Self, clap::Error> {
        let command = Self::augment_args(clap::Command::new("bench").no_binary_name(true));
        Self::from_arg_matches(&command.try_get_matches_from(words)?)
    }
}

/// Runs a benchmark, outside any Tokio runtime. A worker process has no report.
///
/// Workers are started as `bench worker` of the current executable, which must lead back here.
pub fn run_bench(
    arguments: BenchArguments,
    config: Option<&Path>,
) -> anyhow::Result<Option<Report>> {
    match arguments.command {
        BenchCommand::Workload(workload) => coordinator::run_workload(*workload, config).map(Some),
        BenchCommand::Merge { records, clock_skew } => {
            analysis::merge_records(&records, clock_skew).map(Some)
        }
        BenchCommand::Worker => worker::run_worker().map(|()| None),
    }
}
