//! A mount or a gateway of one recorder, which is killed and paused at random.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::bail;
use procfs::process::Process;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::child_process::{ChildProcess, run_command};
use crate::cluster::Cli;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Half of the processes retry for this many operation timeouts, so that calls span failovers.
const LONG_TIMEOUT_FACTOR: u32 = 20;

#[derive(Clone)]
pub struct ServiceOptions {
    pub cli: Cli,
    pub operation_timeout: Duration,
    pub lease_timeout: Duration,
    pub mean_fault_interval: Duration,
    pub log_path: PathBuf,
}

#[derive(Clone, Copy, Debug)]
pub enum ServiceKind {
    Mount,
    WriteBackMount,
    Gateway,
}

pub struct Service {
    kind: ServiceKind,
    /// A symbolic link to the mount point, or a file with the gateway's URL.
    endpoint_path: PathBuf,
    options: ServiceOptions,
    process: Option<ChildProcess>,
    /// A killed mount stays mounted, so that no caller sees the empty directory below it. Its holder
    /// continues to serve the open descriptors.
    mount_points: Vec<PathBuf>,
}

impl Service {
    pub fn new(kind: ServiceKind, endpoint_path: PathBuf, options: ServiceOptions) -> Self {
        Self { kind, endpoint_path, options, process: None, mount_points: Vec::new() }
    }

    /// Kills any running process, and returns whether a new one has started.
    pub async fn start_process(&mut self) -> anyhow::Result<bool> {
        self.kill_process();
        let mut command = self.create_command()?;
        self.process = Some(ChildProcess::spawn(&mut command)?);
        while !self.publish_endpoint()? {
            sleep(POLL_INTERVAL).await;
            if self.get_running_process().is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn kill_process(&mut self) {
        if let Some(directory) = self.mount_points.last() {
            // The recorder accepts a denied read only on a mount with this mark.
            let _ = File::create(directory.with_added_extension("killed"));
        }
        self.process = None;
    }

    /// Returns only if the process exits by itself.
    pub async fn inject_faults(&mut self) -> anyhow::Result<()> {
        loop {
            sleep(self.options.mean_fault_interval.mul_f64(rand::random_range(0.2..1.8))).await;
            let pause = self.options.lease_timeout.mul_f64(2.0 * rand::random::<f64>().powi(2));
            let process = self.get_running_process()?;
            if rand::random() {
                process.send_signal(Signal::STOP)?;
                sleep(pause).await;
                process.send_signal(Signal::CONT)?;
                eprintln!("  paused a {:?} for {pause:.1?}", self.kind);
            } else {
                // A start fails while the cluster is unreachable.
                while !self.start_process().await? {}
                eprintln!("  killed and restarted a {:?}", self.kind);
            }
        }
    }

    fn get_running_process(&mut self) -> anyhow::Result<&ChildProcess> {
        let process = self.process.as_mut().expect("the service has been started");
        if let Some(status) = process.0.try_wait()? {
            bail!("a {:?} exited with {status}; see {:?}", self.kind, self.options.log_path);
        }
        Ok(process)
    }

    fn create_command(&mut self) -> anyhow::Result<Command> {
        let ServiceOptions { cli, operation_timeout, lease_timeout, log_path, .. } = &self.options;
        let timeout = *operation_timeout * if rand::random() { 1 } else { LONG_TIMEOUT_FACTOR };
        let mut command = cli.create_command(&format!("--timeout {}ms", timeout.as_millis()));
        command.stderr(File::options().create(true).append(true).open(log_path)?);
        match self.kind {
            ServiceKind::Mount | ServiceKind::WriteBackMount => {
                let directory =
                    self.endpoint_path.with_extension(self.mount_points.len().to_string());
                fs::create_dir(&directory)?;
                command.arg("mount").arg(&directory);
                command.args(
                    matches!(self.kind, ServiceKind::WriteBackMount).then_some("--write-back"),
                );
                command
                    .args((!rustix::process::geteuid().is_root()).then_some("--allow-cached-size"));
                self.mount_points.push(directory);
            }
            ServiceKind::Gateway => {
                command.args(["gateway", "--listen", "127.0.0.1:0"]);
                command.arg(format!("--pin-duration={}ms", lease_timeout.as_millis()));
                command.stdout(File::create(&self.endpoint_path)?);
            }
        }
        Ok(command)
    }

    /// Returns false if the process is not ready yet.
    fn publish_endpoint(&self) -> anyhow::Result<bool> {
        let Some(directory) = self.mount_points.last() else {
            return Ok(fs::read_to_string(&self.endpoint_path)?.ends_with('\n'));
        };
        if !Process::myself()?.mountinfo()?.iter().any(|mount| mount.mount_point == *directory) {
            return Ok(false);
        }
        let new_path = self.endpoint_path.with_extension("new");
        symlink(directory, &new_path)?;
        fs::rename(new_path, &self.endpoint_path)?;
        Ok(true)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.kill_process();
        self.mount_points.iter().for_each(|directory| detach_mount(directory));
    }
}

/// Only root may unmount directly. A mount that failed to start leaves nothing to unmount.
fn detach_mount(directory: &Path) {
    if unmount(directory, UnmountFlags::DETACH).is_err() {
        let _ = run_command(Command::new("fusermount3").arg("-uz").arg(directory));
    }
}
