//! Runs `piecelog bench forecast` as the verified load.

use std::io::Read;
use std::process::Stdio;

use anyhow::Context;
use piecelog_bench::Report;

use crate::child_process::ChildProcess;
use crate::cluster::Cli;

pub struct Benchmark(ChildProcess);

impl Benchmark {
    pub fn start(cli: &Cli, arguments: &str) -> anyhow::Result<Self> {
        let mut command = cli.create_command(&format!("bench forecast --json {arguments}"));
        ChildProcess::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped())).map(Self)
    }

    pub fn wait_for_report(mut self) -> anyhow::Result<Report> {
        let child = &mut self.0.0;
        let (mut output, mut messages) = (String::new(), String::new());
        child.stdout.take().expect("stdout is piped").read_to_string(&mut output)?;
        child.stderr.take().expect("stderr is piped").read_to_string(&mut messages)?;
        serde_json::from_str(&output).with_context(|| format!("the benchmark failed:\n{messages}"))
    }
}
