//! `init`: generates the configurations of a multi-machine cluster, or of further nodes for one.

use std::collections::BTreeMap;
use std::net::Ipv6Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use piecelog_client::{CONFIG_FILE_NAME, Environment};
use piecelog_launcher::config_files::{
    AUTHORITY_FILE_NAME, get_node_config_path, read_node_configs, write_cluster_configs,
    write_node_config,
};
use piecelog_proto::cluster::{ClusterSettings, NodeRoles};
use piecelog_server::{
    ClusterSpec, NodeConfig, describe_sites, generate_cluster_configs, generate_node_config,
};
use serde_json::json;

use super::node::directories::parse_directory;
use super::rotate_ca::read_issuing_authority;
use super::settings::SettingsArguments;
use crate::arguments::GlobalOptions;
use crate::output::{format_table, print_message};
use crate::process::run_command;

const DEFAULT_PORT: u16 = 7400;

#[derive(Args)]
#[command(after_help = "\
Example:
  piecelog init --dir secrets --node a.example.org --node b.example.org --node c.example.org
  piecelog init --dir secrets --add --node d.example.org,role=storage,data=/disk1,data=/disk2")]
pub struct InitCommand {
    /// Directory for the generated files
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// A node (default port: 7400); repeat the flag for each
    ///
    /// The keys are name (default: the address), site (its computer hall), domain (its failure domain
    /// within the site), role (storage or log; default: both), data (a data directory; one per disk),
    /// listen (the address to bind) and metrics (the address of its metrics and health endpoints).
    #[arg(long = "node", value_name = "HOST[:PORT][,KEY=VALUE]...", required = true)]
    #[arg(value_parser = parse_node)]
    nodes: Vec<NodeConfig>,
    /// Data directory of each node that names none
    #[arg(long = "data-dir", value_name = "DIR", default_value = "/var/lib/piecelog")]
    #[arg(value_parser = parse_directory)]
    data_directory: PathBuf,
    /// Add the nodes to the cluster whose files are in DIR
    #[arg(long)]
    #[arg(conflicts_with_all = ["no_tls", "log_group_count", "log_replicas", "retention", "history_size"])]
    #[arg(conflicts_with_all = ["lease_timeout", "replacement_timeout", "redundancy", "max_index_size", "seal_after"])]
    add: bool,
    /// Send tokens and data unencrypted
    #[arg(long)]
    no_tls: bool,
    /// Number of log groups, over which files are spread [default: 8]
    #[arg(long = "log-groups", value_name = "N")]
    log_group_count: Option<u16>,
    #[command(flatten)]
    settings: SettingsArguments,
}

impl InitCommand {
    pub fn run(mut self, options: &GlobalOptions) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.data_directories.is_empty()) {
            node.data_directories.push(self.data_directory.clone());
        }
        if self.add { self.add_nodes() } else { self.create_cluster() }?;
        self.print_result(options);
        if !self.add {
            print_message(format_args!("{}", describe_sites(&self.nodes)?.describe_survival()));
        }
        Ok(())
    }

    fn create_cluster(&self) -> Result<()> {
        check_letter_case(&self.nodes)?;
        let mut spec = ClusterSpec::new(self.nodes.clone());
        spec.uses_tls = !self.no_tls;
        let log_replica_count = spec.choose_default_voter_count();
        let defaults = ClusterSettings { log_replica_count, ..ClusterSettings::default() };
        spec.settings = self.settings.apply(defaults).into();
        if let Some(log_group_count) = self.log_group_count {
            spec.settings.log_group_count = log_group_count;
        }
        run_command(async {
            let configs = generate_cluster_configs(&Environment::from_current_runtime(), spec)?;
            write_cluster_configs(&self.directory, &configs)
        })
    }

    fn add_nodes(&self) -> Result<()> {
        let directory = &self.directory;
        let mut configs = read_node_configs(directory)?;
        let member = configs.first().cloned();
        let member = member.with_context(|| format!("{directory:?} has no node configuration"))?;
        let read_authority = || read_issuing_authority(directory);
        let authority = member.tls.is_some().then(read_authority).transpose()?;
        let existing_count = configs.len();
        for node in &self.nodes {
            let NodeConfig { name, address, .. } = node;
            ensure!(
                configs.iter().all(|config| config.name != *name && config.address != *address),
                "a node with the name {name:?} or the address {address:?} already exists"
            );
            let (cluster, settings) = (&member.cluster, &member.initial_settings);
            configs.push(generate_node_config(
                node.clone(),
                cluster,
                settings,
                authority.as_ref(),
            )?);
        }
        check_letter_case(&configs)?;
        if configs[..existing_count].iter().all(|config| config.site.is_some()) {
            describe_sites(&configs)?;
        }
        configs[existing_count..].iter().try_for_each(|config| write_node_config(directory, config))
    }

    fn print_result(&self, options: &GlobalOptions) {
        let format_path = |path: &Path| path.display().to_string();
        let rows = self.nodes.iter().map(|node| {
            let config = format_path(&get_node_config_path(&self.directory, &node.name));
            [node.name.clone(), node.address.clone(), config]
        });
        let nodes = rows.clone().map(
            |[name, address, config]| json!({ "name": name, "address": address, "config": config }),
        );
        let client_config = format_path(&self.directory.join(CONFIG_FILE_NAME));
        let report = json!({ "config": client_config, "nodes": Vec::from_iter(nodes) });
        options.print_change(&report, format_table(["NODE", "ADDRESS", "CONFIGURATION"], rows));
        let formation_step = match self.add {
            true => "",
            false => {
                "To form the cluster, add --new-cluster to the first start of the first node.\n"
            }
        };
        print_message(format_args!(
            "\nCopy each configuration to its machine, and run `piecelog node run FILE` there.\n\
             {formation_step}\
             {client_config} holds an admin token. No node or client needs {AUTHORITY_FILE_NAME}."
        ));
    }
}

/// Two spellings of one hall, rack or host would count as two, which could then hold all copies of a piece.
fn check_letter_case(nodes: &[NodeConfig]) -> Result<()> {
    let mut spellings = BTreeMap::new();
    for NodeConfig { address, site, failure_domain, .. } in nodes {
        let values = [
            ("address", Some(address)),
            ("site", site.as_ref()),
            ("domain", failure_domain.as_ref()),
        ];
        for (key, value) in values {
            let Some(value) = value else { continue };
            let first_value = *spellings.entry((key, value.to_lowercase())).or_insert(value);
            ensure!(
                first_value == value,
                "{key} {value:?} differs from {first_value:?} only in letter case; use one spelling"
            );
        }
    }
    Ok(())
}

fn parse_node(text: &str) -> Result<NodeConfig> {
    let mut fields = text.split(',').map(str::trim);
    let address = fields.next().unwrap_or_default();
    let name = address.replace(['[', ']'], "").replace(':', "-");
    let mut spec = NodeConfig::new(name, add_default_port(address), "");
    spec.data_directories.clear();
    for field in fields {
        let (key, value) = field.split_once('=').with_context(|| {
            format!("{field:?} must have the form KEY=VALUE; repeat --node for each node")
        })?;
        match (key.trim(), value.trim()) {
            ("name", name) => spec.name = name.to_owned(),
            ("site", site) => spec.site = Some(site.to_owned()),
            ("domain", domain) => spec.failure_domain = Some(domain.to_owned()),
            ("data", directory) => spec.data_directories.push(parse_directory(directory)?),
            ("listen", address) => spec.listen_address = Some(add_default_port(address)),
            ("metrics", address) => spec.metrics_address = Some(address.to_owned()),
            ("role", "storage") => spec.roles = NodeRoles { storage: true, log: false },
            ("role", "log") => spec.roles = NodeRoles { storage: false, log: true },
            ("role", role) => bail!("role {role:?} must be storage or log; omit it for both"),
            (key, _) => {
                bail!("key {key:?} must be name, site, domain, role, data, listen or metrics")
            }
        }
    }
    ensure!(!spec.name.contains('/'), "name {:?} contains \"/\"", spec.name);
    ensure!(address.parse::<Ipv6Addr>().is_err(), "IPv6 address {address:?} must be in brackets");
    Ok(spec)
}

fn add_default_port(address: &str) -> String {
    let has_port = address.contains(':') && !address.ends_with(']');
    if has_port { address.to_owned() } else { format!("{address}:{DEFAULT_PORT}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_name_and_port_have_defaults() {
        for (text, expected_name, expected_address) in [
            ("a.invalid", "a.invalid", "a.invalid:7400"),
            ("127.0.0.1:9000", "127.0.0.1-9000", "127.0.0.1:9000"),
            ("[::1],name=local", "local", "[::1]:7400"),
        ] {
            let spec = parse_node(text).unwrap();
            assert_eq!((&*spec.name, &*spec.address), (expected_name, expected_address));
        }
    }

    #[test]
    fn node_keys_are_parsed() {
        let spec = parse_node("a.invalid, role=storage, domain = rack-1,site=a,data=/d1,data=/d2")
            .unwrap();
        assert_eq!(spec.roles, NodeRoles { storage: true, log: false });
        assert_eq!(spec.failure_domain.as_deref(), Some("rack-1"));
        assert_eq!(spec.site.as_deref(), Some("a"));
        assert_eq!(spec.data_directories, ["/d1", "/d2"].map(PathBuf::from));
        for text in [
            "a,rack-1",
            "a,role=both",
            "a,color=red",
            "a,name=../b",
            "::1",
            "a,data=~/d",
            "a,data=$HOME/d",
        ] {
            assert!(parse_node(text).is_err(), "{text}");
        }
    }
}
