//! A temporary cluster behind the fault-injecting proxy.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::future::try_join_all;
use piecelog_admin::{ClusterStatus, Health, collect_cluster_status};
use piecelog_client::{Bytes, Client, ClientOptions, Environment};
use piecelog_launcher::{ClusterOptions, TemporaryCluster};
use piecelog_proto::cluster::{ClusterSettings, MIN_VOTER_COUNT, Redundancy, RetentionPolicy};
use piecelog_proto::size::parse_size;
use tokio::runtime::Runtime;

use crate::child_process::run_command;
use crate::disk::{SmallDisk, copy_directory};
use crate::proxy::{Peer, Proxy};

/// How long the cluster may take to regain full redundancy after a fault has ended.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a write may take during a fault that leaves a majority.
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_FILE_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 15;

/// Short enough that expiry, reclamation and replacement all happen between and during faults.
const SETTINGS: ClusterSettings = ClusterSettings {
    retention: RetentionPolicy { window: Duration::from_secs(2), history_bytes: 256 << 10 },
    lease_timeout: Duration::from_secs(5),
    replacement_timeout: Duration::from_secs(8),
    redundancy: Redundancy::Auto,
    max_index_bytes: 16 << 30,
    seal_after: Duration::from_secs(1),
    log_replica_count: MIN_VOTER_COUNT,
};

#[derive(Args)]
pub struct ClusterArguments {
    /// The piecelog executable [default: the one beside this executable]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Put each node on its own tmpfs of this size, which the full-disk faults need
    #[arg(long, value_parser = |text: &str| parse_size(text).map(ByteSize))]
    pub disk_size: Option<ByteSize>,
    /// The number of voters of each Raft group
    #[arg(long, default_value_t = MIN_VOTER_COUNT)]
    pub log_replicas: usize,
    /// Keep the nodes' logs and the histories in this directory
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

pub struct Cluster {
    /// Empty without `--disk-size`. They are unmounted before `nodes` deletes its directory.
    pub disks: Vec<SmallDisk>,
    pub nodes: TemporaryCluster,
    pub proxy: Arc<Proxy>,
    pub client: Client,
    pub runtime: Runtime,
    pub cli: Cli,
}

/// Runs the `piecelog` command against the cluster.
#[derive(Clone)]
pub struct Cli {
    pub binary: PathBuf,
    pub config_path: PathBuf,
}

impl Cli {
    pub fn new(binary: Option<&Path>, config_path: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { binary: find_binary(binary)?, config_path })
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("PIECELOG_CONFIG", &self.config_path);
        command
    }
}

impl ClusterArguments {
    /// Runs `test` on a new cluster. After a failure, it prints the end of each node's log.
    pub fn run_with_cluster<T>(
        &self,
        options: ClusterOptions,
        test: impl FnOnce(&mut Cluster) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let settings = ClusterSettings { log_replica_count: self.log_replicas, ..SETTINGS };
        let options = ClusterOptions { settings, use_proxy_addresses: true, ..options };
        let mut cluster = self.start_cluster(&options)?;
        let result = test(&mut cluster);
        for node in cluster.nodes.nodes().iter().filter(|_| result.is_err()) {
            eprintln!(
                "the log of {} ends with:\n{}",
                node.name,
                node.read_log_tail(LOG_TAIL_LINE_COUNT)
            );
        }
        if let Some(output_directory) = &self.output_directory {
            copy_directory(&cluster.get_log_directory(), output_directory)?;
        }
        result
    }

    fn start_cluster(&self, options: &ClusterOptions) -> anyhow::Result<Cluster> {
        let binary = find_binary(self.binary.as_deref())?;
        let mut nodes = TemporaryCluster::create(&binary, options)?;
        let (runtime, proxy) = (Runtime::new()?, Proxy::new());
        let mut disks = Vec::new();
        for (index, node) in nodes.nodes().iter().enumerate() {
            let _context = runtime.enter();
            proxy.add_node(index, &node.address, &node.listen_address)?;
            if let Some(size) = self.disk_size {
                disks.push(SmallDisk::mount(&node.data_directory, size.as_u64())?);
            }
        }
        for index in nodes.start()? {
            proxy.register_process(nodes.nodes()[index].pid, Peer::Node(index));
        }
        let config_path = nodes.get_client_config_path();
        let client = runtime.block_on(connect_client(Some(&config_path), PROBE_TIMEOUT))?;
        let cluster =
            Cluster { disks, nodes, proxy, client, runtime, cli: Cli { binary, config_path } };
        cluster.wait_until_redundant()?;
        Ok(cluster)
    }
}

fn find_binary(path: Option<&Path>) -> anyhow::Result<PathBuf> {
    let default_path = std::env::current_exe()?.with_file_name("piecelog");
    Ok(path.map_or(default_path, Path::to_owned))
}

pub async fn connect_client(config: Option<&Path>, timeout: Duration) -> anyhow::Result<Client> {
    let (access, options) =
        (piecelog_client::load_config(config)?, ClientOptions { timeout, ..Default::default() });
    Ok(Client::connect(Environment::from_current_runtime(), access, options).await?)
}

impl Cluster {
    pub fn get_log_directory(&self) -> PathBuf {
        self.nodes.directory().join("logs")
    }

    /// Returns the directory itself, even if the node reaches it through a symbolic link.
    pub fn get_data_directory(&self, index: usize) -> anyhow::Result<PathBuf> {
        Ok(self.nodes.nodes()[index].data_directory.canonicalize()?)
    }

    pub fn start_node(&mut self, index: usize) -> anyhow::Result<()> {
        self.nodes.start_node(index)?;
        self.proxy.register_process(self.nodes.nodes()[index].pid, Peer::Node(index));
        Ok(())
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.runtime.block_on(collect_cluster_status(&self.client))
    }

    /// Opens and writes enough files to reach every log group.
    pub fn probe_writes(&self) -> anyhow::Result<()> {
        let write_file = |index| async move {
            let file = self.client.create(&format!("/probe/file-{index}"), true).await?;
            file.write(0, Bytes::from_static(b"probe")).await
        };
        let result = self.runtime.block_on(try_join_all((0..PROBE_FILE_COUNT).map(write_file)));
        result.map(drop).with_context(|| {
            format!("a majority refused a write; problems: {:#?}", self.get_status().problems)
        })
    }

    /// Fails if a node has exited by itself.
    pub fn wait_until_redundant(&self) -> anyhow::Result<()> {
        self.retry_until_recovered(|| {
            let status = self.get_status();
            let is_redundant = status.health != Health::Unavailable
                && status.is_fully_redundant()
                && status.nodes.iter().all(|node| node.is_up)
                && status.sites.iter().all(|site| site.is_loss_survivable);
            ensure!(is_redundant, "the status is {}", serde_json::to_string(&status)?);
            Ok(())
        })
    }

    pub fn wait_for_voter_count(&self, expected: usize) -> anyhow::Result<()> {
        self.retry_until_recovered(|| {
            let groups = self.get_status().raft_groups;
            let mut counts = groups.iter().map(|group| [group.voter_count, group.members.len()]);
            ensure!(counts.all(|counts| counts == [expected; 2]), "the groups are {groups:?}");
            Ok(())
        })
    }

    /// Waits until `piecelog fsck` finds no damage.
    pub fn wait_until_repaired(&self) -> anyhow::Result<()> {
        self.retry_until_recovered(|| run_command(&mut self.cli.create_command("fsck")))
    }

    fn retry_until_recovered(&self, check: impl Fn() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            for (index, node) in self.nodes.nodes().iter().enumerate() {
                ensure!(self.nodes.is_node_running(index)?, "{} has exited", node.name);
            }
            match check() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                result => {
                    return result.with_context(|| {
                        format!("the cluster has not recovered after {RECOVERY_TIMEOUT:?}")
                    });
                }
            }
        }
    }
}
