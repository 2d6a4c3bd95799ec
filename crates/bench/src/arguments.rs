//! The arguments that all workloads share, and the parsers of their values.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use piecelog_proto::duration::parse_duration;
use piecelog_proto::limits::MAX_FILE_BYTES;
use serde::{Deserialize, Serialize};

/// The largest number of clients, files or repetitions.
pub const MAX_COUNT: u32 = 1_000_000;

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Options of all workloads")]
pub struct CommonArguments {
    /// The number of single-threaded processes that generate the main load on this machine
    /// [default: a quarter of the cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub processes: Option<u32>,
    /// Selects the offsets, sizes and arrival times. Payloads are new in every run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The timeout of each operation
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub operation_timeout: Duration,
    /// How long to spend on reading the final versions back
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub read_back_duration: Duration,
    /// The directory in the store for the benchmark's files [default: a new one]
    #[arg(long)]
    pub directory: Option<String>,
    /// Do not remove the files after the run
    #[arg(long)]
    pub keep_files: bool,
    /// The number of machines that run this command together
    #[arg(long, default_value = "1", value_parser = parse_count, requires_all = ["directory", "record"])]
    pub machine_count: u32,
    /// This machine's index, from 0
    #[arg(long, default_value_t = 0)]
    pub machine_index: u32,
    /// Save the operations to this file, for `bench merge`
    #[arg(long)]
    pub record: Option<PathBuf>,
}

impl CommonArguments {
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { machine_index, machine_count, .. } = self;
        ensure!(
            machine_index < machine_count,
            "--machine-index {machine_index} must be below --machine-count {machine_count}"
        );
        Ok(())
    }

    /// Returns the number of processes that `client_count` clients on one machine are spread over.
    pub fn count_processes(&self, client_count: u32) -> u32 {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get) as u32;
        self.processes.unwrap_or(core_count / 4).min(client_count).max(1)
    }
}

#[derive(Clone, Copy, Debug, Args, Serialize, Deserialize)]
pub struct DurationArguments {
    /// The length of the measurement
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// How long the load runs before the measurement
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    pub warmup: Duration,
}

pub fn parse_size(text: &str) -> Result<u64, String> {
    match piecelog_proto::size::parse_size(text)? {
        size @ 1..=MAX_FILE_BYTES => Ok(size),
        size => Err(format!("size {size} must be from 1 to {MAX_FILE_BYTES} bytes")),
    }
}

pub fn parse_count(text: &str) -> Result<u32, String> {
    match text.parse() {
        Ok(count @ 1..=MAX_COUNT) => Ok(count),
        _ => Err(format!("expected an integer from 1 to {MAX_COUNT}")),
    }
}

pub fn parse_fraction(text: &str) -> Result<f64, String> {
    match text.parse() {
        Ok(fraction @ 0.0..=1.0) => Ok(fraction),
        _ => Err("expected a fraction from 0 to 1".to_owned()),
    }
}
