//! Runs `piecelog bench forecast` as the verified load.

use anyhow::Context;
use piecelog_bench::Report;

use crate::child_process::{CapturedProcess, Output};
use crate::cluster::Cli;

pub struct Benchmark(CapturedProcess);

impl Benchmark {
    pub fn start(cli: &Cli, arguments: &str) -> anyhow::Result<Self> {
        let mut command = cli.create_command(&format!("bench forecast --json {arguments}"));
        CapturedProcess::spawn(&mut command).map(Self)
    }

    /// Kills the benchmark and fails once `is_canceled` returns true.
    pub fn wait_for_report(self, is_canceled: impl Fn() -> bool) -> anyhow::Result<Report> {
        let Output { stdout, stderr, .. } = self.0.wait_for_output(is_canceled)?;
        serde_json::from_str(&stdout).with_context(|| format!("the benchmark failed:\n{stderr}"))
    }
}
