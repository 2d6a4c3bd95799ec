//! Runs other programs.

use std::process::{Child, Command};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// Fails with the program's output unless it exits with code 0.
pub fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed with {}:\n{text}", output.status);
    Ok(())
}

/// Kills the process when dropped.
pub struct ChildProcess(pub Child);

impl ChildProcess {
    pub fn spawn(command: &mut Command) -> anyhow::Result<Self> {
        command.spawn().map(Self).with_context(|| format!("cannot run {command:?}"))
    }

    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
