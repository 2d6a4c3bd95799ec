//! One node of a local cluster and its process.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use piecelog_proto::cluster::NodeRoles;
use piecelog_server::{NodeConfig, NodeError};
use serde::{Deserialize, Serialize};

use crate::config_files::get_node_config_path;
use crate::process::{Process, StartTime};

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    /// The most recently started process, which may have exited, or 0 before the first start.
    pub pid: i32,
    /// The address in the cluster map.
    pub address: String,
    /// The address that the process binds.
    pub listen_address: String,
    pub metrics_address: Option<String>,
    pub roles: NodeRoles,
    pub data_directory: PathBuf,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    start_time: Option<StartTime>,
}

impl LocalNode {
    pub(crate) fn new(directory: &Path, config: &NodeConfig) -> Self {
        Self {
            name: config.name.clone(),
            pid: 0,
            address: config.address.clone(),
            listen_address: config.listen_address.as_ref().unwrap_or(&config.address).clone(),
            metrics_address: config.metrics_address.clone(),
            roles: config.roles,
            data_directory: config.data_directories[0].clone(),
            config_file: get_node_config_path(directory, &config.name),
            log_file: directory.join("logs").join(format!("{}.log", config.name)),
            start_time: None,
        }
    }

    pub(crate) fn find_process(&self) -> Result<Option<Process>> {
        self.start_time.as_ref().map_or(Ok(None), |start_time| Process::find(self.pid, start_time))
    }

    /// Returns whether the process has exited because the node was removed from the cluster.
    pub(crate) fn is_removed(&self) -> bool {
        matches!(self.find_process(), Ok(None))
            && self.read_log_tail(1).contains(&NodeError::Removed.to_string())
    }

    /// Runs `binary node run`. A detached process is outside the caller's process group, so that
    /// it does not receive the signals of the caller's terminal.
    pub(crate) fn spawn_process(
        &mut self,
        binary: &Path,
        is_detached: bool,
        is_new_cluster: bool,
    ) -> Result<()> {
        let log = self.open_log().with_context(|| format!("cannot open {:?}", self.log_file))?;
        let mut command = Command::new(binary);
        command.args(["node", "run"]).arg(&self.config_file);
        command.env("PIECELOG_NODE_NEW_CLUSTER", is_new_cluster.to_string());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if is_detached {
            command.process_group(0);
        }
        let child = command.spawn().with_context(|| format!("cannot run {binary:?}"))?;
        self.pid = child.id().try_into()?;
        self.start_time = Some(StartTime::read(self.pid)?);
        Ok(())
    }

    fn open_log(&self) -> std::io::Result<std::fs::File> {
        self.log_file.parent().map(std::fs::create_dir_all).transpose()?;
        std::fs::File::options().create(true).append(true).open(&self.log_file)
    }

    /// Returns the last `line_count` lines that the node's processes printed.
    pub fn read_log_tail(&self, line_count: usize) -> String {
        let log = std::fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(line_count)..].join("\n")
    }
}
