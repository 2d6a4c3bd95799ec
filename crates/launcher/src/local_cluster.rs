//! Creates, starts and stops the processes of a cluster in one directory.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use piecelog_client::{CONFIG_FILE_NAME, Environment, load_config};
use piecelog_server::{generate_cluster_configs, has_joined_cluster};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::config_files::{get_node_config_path, write_cluster_configs, write_private_file};
use crate::ports::PortAllocator;
use crate::process::{Process, kill_processes, terminate_processes};
use crate::{ClusterOptions, LocalNode, readiness};

const STATE_FILE_NAME: &str = "cluster.json";
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// A node that has not exited this long after SIGTERM is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The content of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
struct ClusterState {
    nodes: Vec<LocalNode>,
    options: ClusterOptions,
    /// True until the cluster is known to have formed.
    #[serde(default)]
    is_new: bool,
}

/// Methods that take an `index` into [`Self::nodes`] panic if it is out of range.
#[derive(Debug)]
pub struct LocalCluster {
    /// The `piecelog` executable.
    binary: PathBuf,
    directory: PathBuf,
    state: ClusterState,
    pub(crate) is_detached: bool,
    _ports: PortAllocator,
}

impl LocalCluster {
    pub fn exists(directory: &Path) -> bool {
        directory.join(STATE_FILE_NAME).exists()
    }

    /// Generates the credentials and configurations of a new cluster, and starts nothing.
    pub fn create(binary: &Path, directory: &Path, options: &ClusterOptions) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let mut ports = PortAllocator::default();
        let spec = options.build_spec(&directory, &mut ports)?;
        let configs = block_on(async {
            Ok(generate_cluster_configs(&Environment::from_current_runtime(), spec)?)
        })?;
        write_cluster_configs(&directory, &configs)?;
        let nodes = configs.nodes.iter().map(|config| LocalNode::new(&directory, config));
        let state = ClusterState { nodes: nodes.collect(), options: options.clone(), is_new: true };
        let cluster =
            Self { binary: binary.to_owned(), directory, state, is_detached: true, _ports: ports };
        cluster.save_state()?;
        Ok(cluster)
    }

    pub fn open(binary: &Path, directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let path = directory.join(STATE_FILE_NAME);
        let text =
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        let state: ClusterState =
            serde_json::from_str(&text).with_context(|| format!("cannot parse {path:?}"))?;
        // A copy would use the data, the addresses and the processes of its original.
        for LocalNode { name, config_file, .. } in &state.nodes {
            let resolve_parent = |path: &Path| path.parent()?.canonicalize().ok();
            ensure!(
                resolve_parent(config_file)
                    == resolve_parent(&get_node_config_path(&directory, name)),
                "{directory:?} is a copied or moved cluster, whose {name} uses {config_file:?}: \
                 a local cluster runs only in the directory in which it was created"
            );
        }
        Ok(Self {
            binary: binary.to_owned(),
            directory,
            state,
            is_detached: true,
            _ports: PortAllocator::default(),
        })
    }

    fn save_state(&self) -> Result<()> {
        let text = serde_json::to_string_pretty(&self.state)? + "\n";
        write_private_file(&self.directory.join(STATE_FILE_NAME), &text)
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the options with which the cluster was created.
    pub fn options(&self) -> &ClusterOptions {
        &self.state.options
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.state.nodes
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    /// Starts the nodes that are not running, waits until they have joined and writes are
    /// possible, and returns their indexes.
    pub fn start(&mut self) -> Result<Vec<usize>> {
        ensure!(
            self.state.is_new || self.nodes().iter().any(|node| node.data_directory.exists()),
            "all data directories of the cluster in {:?} are gone: restore them, or delete that \
             directory to create a new cluster",
            self.directory
        );
        let mut started_indexes = Vec::new();
        for index in 0..self.nodes().len() {
            if self.start_node(index)? {
                started_indexes.push(index);
            }
        }
        self.wait_until_ready(&started_indexes)?;
        if std::mem::take(&mut self.state.is_new) {
            self.save_state()?;
        }
        started_indexes.retain(|&index| !self.nodes()[index].is_removed());
        Ok(started_indexes)
    }

    /// Starts a node unless it is running, and returns whether it did. It does not wait.
    pub fn start_node(&mut self, index: usize) -> Result<bool> {
        if self.is_node_running(index)? {
            return Ok(false);
        }
        // The command that started the cluster may have been interrupted after the formation.
        let has_formed = self.nodes().iter().any(|node| has_joined_cluster(&node.data_directory));
        self.state.is_new &= !has_formed;
        self.state.nodes[index].spawn_process(&self.binary, self.is_detached, self.state.is_new)?;
        self.save_state()?;
        Ok(true)
    }

    /// Waits until the nodes at `indexes` have joined and writes are possible. It fails as soon as
    /// one of those nodes exits, unless that node was removed from the cluster.
    pub fn wait_until_ready(&self, indexes: &[usize]) -> Result<()> {
        let nodes: Vec<&LocalNode> = indexes.iter().map(|&index| &self.nodes()[index]).collect();
        let access = load_config(Some(&self.get_client_config_path()))?;
        block_on(async {
            tokio::select! {
                result = monitor_processes(&nodes) => result,
                result = readiness::wait_until_ready(access, &nodes, START_TIMEOUT) => {
                    result.with_context(|| format!(
                        "the cluster in {:?} is not ready after {START_TIMEOUT:?}", self.directory
                    ))
                }
            }
        })
    }

    /// Shuts all nodes down gracefully, and returns how many were running.
    pub fn stop(&self) -> Result<usize> {
        let processes = find_processes(self.nodes())?;
        terminate_processes(&processes, STOP_TIMEOUT)?;
        Ok(processes.len())
    }

    /// Sends SIGKILL to all nodes at once, and waits until they have exited.
    pub fn kill(&self) -> Result<()> {
        kill_processes(&find_processes(self.nodes())?)
    }

    pub fn is_node_running(&self, index: usize) -> Result<bool> {
        Ok(self.nodes()[index].find_process()?.is_some())
    }

    pub fn stop_node(&self, index: usize) -> Result<()> {
        terminate_processes(self.nodes()[index].find_process()?.as_slice(), STOP_TIMEOUT)
    }

    pub fn kill_node(&self, index: usize) -> Result<()> {
        kill_processes(self.nodes()[index].find_process()?.as_slice())
    }

    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.get_node_process(index)?.pause()
    }

    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.signal_node(index, Signal::CONT)
    }

    /// Fails if the node is not running.
    pub fn signal_node(&self, index: usize, signal: Signal) -> Result<()> {
        self.get_node_process(index)?.send_signal(signal)
    }

    fn get_node_process(&self, index: usize) -> Result<Process> {
        let node = &self.nodes()[index];
        node.find_process()?.with_context(|| format!("{} is not running", node.name))
    }

    /// Kills a node and deletes its data directory.
    pub fn wipe_node(&self, index: usize) -> Result<()> {
        self.kill_node(index)?;
        let directory = &self.nodes()[index].data_directory;
        std::fs::remove_dir_all(directory).with_context(|| format!("cannot delete {directory:?}"))
    }
}

fn find_processes(nodes: &[LocalNode]) -> Result<Vec<Process>> {
    nodes.iter().filter_map(|node| node.find_process().transpose()).collect()
}

/// Runs until one of `nodes` exits, and then fails with the end of its log.
async fn monitor_processes(nodes: &[&LocalNode]) -> Result<()> {
    loop {
        for node in nodes {
            ensure!(
                node.find_process()?.is_some() || node.is_removed(),
                "{} exited; {:?} ends with:\n{}",
                node.name,
                node.log_file,
                node.read_log_tail(5)
            );
        }
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
}

/// Runs `future` on a new thread, because the calling thread may already belong to a runtime.
fn block_on<T: Send>(future: impl Future<Output = Result<T>> + Send) -> Result<T> {
    let run =
        || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future);
    let result = std::thread::scope(|scope| scope.spawn(run).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
