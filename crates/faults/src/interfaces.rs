//! Runs the Python program that records operations through Python, a mount and gateways.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use futures::future::try_join_all;
use piecelog_proto::duration::parse_duration;
use rustix::process::{getpid, set_child_subreaper};
use tempfile::TempDir;

use crate::child_process::ChildProcess;
use crate::clock::TimeSource;
use crate::cluster::Cli;
use crate::recording::RecordArguments;
use crate::service::{Service, ServiceKind, ServiceOptions};

const GATEWAY_COUNT: usize = 2;
const MAX_START_ATTEMPTS: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum InterfaceName {
    Python,
    Mount,
    Http,
}

#[derive(Args)]
pub struct InterfaceArguments {
    /// Record these beside the Rust client. `python3` needs the packages piecelog and fsspec
    #[arg(long, value_enum, value_delimiter = ',')]
    pub interfaces: Vec<InterfaceName>,
    /// The mean time between two kills or pauses of each mount and gateway
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    service_fault_interval: Duration,
    /// The Python recorder
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/recorder"))]
    recorder_directory: PathBuf,
}

impl InterfaceArguments {
    fn list_names(&self) -> impl Iterator<Item = String> {
        let values = self.interfaces.iter().filter_map(ValueEnum::to_possible_value);
        values.map(|value| value.get_name().to_owned())
    }

    /// Passes the same arguments to `command`.
    pub fn forward_to(&self, command: &mut Command) {
        command.args(self.list_names().map(|name| format!("--interfaces={name}")));
        command
            .arg(format!("--service-fault-interval={}ms", self.service_fault_interval.as_millis()));
        command.arg("--recorder-directory").arg(&self.recorder_directory);
    }
}

/// The services are dropped first, because a process cannot exit during a call to a paused mount.
pub struct InterfaceRecorder {
    services: Vec<Service>,
    process: ChildProcess,
    output: BufReader<ChildStdout>,
    _directory: TempDir,
}

impl InterfaceRecorder {
    pub async fn start(
        arguments: &RecordArguments,
        time_source: &TimeSource,
        lease_timeout: Duration,
    ) -> anyhow::Result<Self> {
        // The proxy cuts off a recorder's children, so the successor of a killed mount must become one.
        set_child_subreaper(Some(getpid()))?;
        let directory = tempfile::tempdir()?;
        let config_path = piecelog_client::find_config_path(arguments.config.as_deref())?;
        let mut command = Command::new("python3");
        command.arg(&arguments.interfaces.recorder_directory).env("PIECELOG_CONFIG", &config_path);
        command.args(arguments.interfaces.list_names()).args([
            format!("--directory={}", arguments.directory),
            format!("--clock={}", arguments.clock),
            time_source.format_argument()?,
            format!("--mean-pause-seconds={}", arguments.mean_pause.as_secs_f64()),
            format!("--timeout-seconds={}", arguments.operation_timeout.as_secs_f64()),
            format!("--lease-timeout-us={}", lease_timeout.as_micros()),
        ]);
        let options = ServiceOptions {
            cli: Cli::new(arguments.binary.as_deref(), config_path)?,
            operation_timeout: arguments.operation_timeout,
            lease_timeout,
            mean_fault_interval: arguments.interfaces.service_fault_interval,
            log_path: arguments.output.with_extension("log"),
        };
        let mut services = Vec::new();
        for (index, (kind, flag)) in list_services(&arguments.interfaces.interfaces).enumerate() {
            let endpoint_path = directory.path().canonicalize()?.join(format!("service-{index}"));
            command.arg(flag).arg(&endpoint_path);
            services.push(start_service(kind, &endpoint_path, &options).await?);
        }

        let mut process =
            ChildProcess::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        let mut output = BufReader::new(process.0.stdout.take().expect("stdout is piped"));
        ensure!(output.read_line(&mut String::new())? > 0, "the Python recorder failed to start");
        Ok(Self { services, process, output, _directory: directory })
    }

    /// Returns only if a service exits by itself.
    pub async fn inject_faults(&mut self) -> anyhow::Result<()> {
        try_join_all(self.services.iter_mut().map(Service::inject_faults)).await?;
        std::future::pending().await
    }

    /// Returns the lines of the history.
    pub fn finish(mut self) -> anyhow::Result<String> {
        self.services.iter_mut().for_each(Service::kill_process);
        drop(self.process.0.stdin.take());
        let history =
            std::io::read_to_string(&mut self.output).context("cannot read the history")?;
        let status = self.process.0.wait()?;
        ensure!(status.success(), "the Python recorder failed with {status}");
        Ok(history)
    }
}

/// Returns each service with the Python recorder's flag for its endpoint.
fn list_services(interfaces: &[InterfaceName]) -> impl Iterator<Item = (ServiceKind, &str)> {
    interfaces.iter().flat_map(|interface| match interface {
        InterfaceName::Python => Vec::new(),
        InterfaceName::Mount => vec![
            (ServiceKind::Mount, "--mount"),
            (ServiceKind::WriteBackMount, "--write-back-mount"),
        ],
        InterfaceName::Http => vec![(ServiceKind::Gateway, "--gateway"); GATEWAY_COUNT],
    })
}

/// On a busy machine, a start can exceed the short operation timeout.
async fn start_service(
    kind: ServiceKind,
    endpoint_path: &Path,
    options: &ServiceOptions,
) -> anyhow::Result<Service> {
    let mut service = Service::new(kind, endpoint_path.to_owned(), options.clone());
    for _ in 0..MAX_START_ATTEMPTS {
        if service.start_process().await? {
            return Ok(service);
        }
    }
    anyhow::bail!("a {kind:?} failed to start:\n{}", std::fs::read_to_string(&options.log_path)?)
}
