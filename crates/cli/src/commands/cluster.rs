//! `cluster up` and `cluster down`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use piecelog_client::{find_config_path, get_default_cluster_directory};
use piecelog_launcher::{ClusterOptions, LocalCluster};
use serde_json::json;

use super::node::directories::parse_directory;
use super::settings::SettingsArguments;
use crate::arguments::GlobalOptions;
use crate::output::print_message;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster, or restart its nodes that are not running; returns once it accepts writes
    Up(UpCommand),
    /// Stop all nodes, and keep their data
    Down(DirectoryArgument),
}

impl ClusterCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Up(command) => command.run(options),
            Self::Down(argument) => stop_cluster(&argument.resolve()?, options),
        }
    }
}

#[derive(Args)]
pub struct DirectoryArgument {
    /// Directory of the cluster [default: ~/.local/share/piecelog/cluster]
    #[arg(long = "dir", value_name = "DIR", value_parser = parse_directory)]
    directory: Option<PathBuf>,
}

impl DirectoryArgument {
    fn resolve(&self) -> Result<PathBuf> {
        Ok(self.directory.clone().map_or_else(get_default_cluster_directory, Ok)?)
    }
}

#[derive(Args)]
pub struct UpCommand {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Number of nodes [default: 3]
    #[arg(long = "nodes", value_name = "N")]
    node_count: Option<usize>,
    /// Give N nodes only the log role, and the others only the storage role
    #[arg(long = "log-nodes", value_name = "N")]
    log_node_count: Option<usize>,
    /// Sites that the nodes take in turn, such as a,b,c
    #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
    sites: Option<Vec<String>>,
    /// Send tokens and data unencrypted
    #[arg(long)]
    no_tls: bool,
    #[command(flatten)]
    settings: SettingsArguments,
}

impl UpCommand {
    fn run(self, options: &GlobalOptions) -> Result<()> {
        let directory = self.directory.resolve()?;
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create the directory {directory:?}"))?;
        let _lock = lock_directory(&directory)?;
        let mut cluster = self.open_or_create_cluster(&directory)?;
        let started_count = cluster.start()?.len();
        let (nodes, config) = (cluster.nodes(), cluster.get_client_config_path());
        let node_count = nodes.len();
        print_message(format_args!(
            "Started {started_count} of {node_count} nodes in {directory:?}."
        ));
        if find_config_path(None).ok().as_ref() != Some(&config) {
            print_message(format_args!("To use the cluster: export PIECELOG_CONFIG={config:?}"));
        }
        let report = json!({ "config": config, "started_count": started_count, "nodes": nodes });
        options.print_change(&report, "");
        Ok(())
    }

    fn open_or_create_cluster(&self, directory: &Path) -> Result<LocalCluster> {
        let binary = std::env::current_exe()?;
        if !LocalCluster::exists(directory) {
            let mut defaults = self.apply(ClusterOptions::default());
            defaults.settings.log_replica_count = defaults.choose_default_voter_count();
            return LocalCluster::create(&binary, directory, &self.apply(defaults));
        }
        let cluster = LocalCluster::open(&binary, directory)?;
        if self.apply(cluster.options().clone()) != *cluster.options() {
            print_message(format_args!(
                "warning: the cluster in {directory:?} keeps its nodes and settings; \
                 `piecelog settings` changes the settings"
            ));
        }
        Ok(cluster)
    }

    /// Returns `options` with the values that the command line gives.
    fn apply(&self, options: ClusterOptions) -> ClusterOptions {
        ClusterOptions {
            node_count: self.node_count.unwrap_or(options.node_count),
            log_node_count: self.log_node_count.or(options.log_node_count),
            sites: self.sites.clone().unwrap_or(options.sites),
            settings: self.settings.apply(options.settings),
            use_tls: options.use_tls && !self.no_tls,
            ..options
        }
    }
}

fn stop_cluster(directory: &Path, options: &GlobalOptions) -> Result<()> {
    ensure!(LocalCluster::exists(directory), "the directory {directory:?} holds no cluster");
    let _lock = lock_directory(directory)?;
    let stopped_count = LocalCluster::open(&std::env::current_exe()?, directory)?.stop()?;
    print_message(format_args!("Stopped {stopped_count} nodes. The data stays in {directory:?}."));
    options.print_change(&json!({ "stopped_count": stopped_count }), "");
    Ok(())
}

/// Serializes concurrent commands, which would otherwise start a node twice.
fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock the directory {directory:?}"))
}
