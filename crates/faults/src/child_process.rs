//! Runs other programs.

use std::fs::File;
use std::io::Seek;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// A command such as `piecelog node drain` waits for as long as a group is unavailable.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Fails with the program's output unless it exits with code 0 within [`COMMAND_TIMEOUT`].
pub fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let deadline = Instant::now() + COMMAND_TIMEOUT;
    let Output { status, stdout, stderr } =
        CapturedProcess::spawn(command)?.wait_for_output(|| Instant::now() >= deadline)?;
    let status = status.with_context(|| {
        format!("{command:?} has not exited after {COMMAND_TIMEOUT:?}:\n{stdout}{stderr}")
    })?;
    ensure!(status.success(), "{command:?} failed with {status}:\n{stdout}{stderr}");
    Ok(())
}

pub struct Output {
    /// `None` if the wait was canceled.
    pub status: Option<ExitStatus>,
    pub stdout: String,
    pub stderr: String,
}

/// A process whose output goes to temporary files.
pub struct CapturedProcess {
    process: ChildProcess,
    stdout: File,
    stderr: File,
}

impl CapturedProcess {
    pub fn spawn(command: &mut Command) -> anyhow::Result<Self> {
        let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
        command.stdin(Stdio::null()).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
        Ok(Self { process: ChildProcess::spawn(command)?, stdout, stderr })
    }

    /// Waits for the exit of the process, or kills it once `is_canceled` returns true.
    pub fn wait_for_output(mut self, is_canceled: impl Fn() -> bool) -> anyhow::Result<Output> {
        while self.process.0.try_wait()?.is_none() && !is_canceled() {
            std::thread::sleep(POLL_INTERVAL);
        }
        let status = self.process.0.try_wait()?;
        drop(self.process);
        let read_text = |mut file: File| file.rewind().and_then(|()| std::io::read_to_string(file));
        Ok(Output { status, stdout: read_text(self.stdout)?, stderr: read_text(self.stderr)? })
    }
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
