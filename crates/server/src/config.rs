//! The configuration file of a node.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use piecelog_controller::validation::{validate_name, validate_settings};
use piecelog_proto::cluster::{
    ClusterSettings, MAX_LOG_GROUP_COUNT, NodeInfo, NodeRoles, NodeState, REPLICA_COUNT,
    Redundancy, RetentionPolicy,
};
use piecelog_proto::duration::deserialize_duration;
use piecelog_proto::size::deserialize_size;
use piecelog_proto::{Result, format_error, require};
use piecelog_rpc::{
    ClusterAccess, NodeCertificate, describe_toml_error, parse_private_toml, redact_secrets,
};
use serde::{Deserialize, Serialize, Serializer};

const MIN_DISK_CAPACITY: ByteSize = ByteSize::mib(128);
const MIN_MEMORY: ByteSize = ByteSize::mib(256);
const MIN_RATE: ByteSize = ByteSize::kib(64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Unique in the cluster. A node with an empty disk replaces the member with the same name.
    pub name: String,
    /// The `host:port` at which clients and other nodes reach this node.
    pub address: String,
    /// The `host:port` to bind, if it differs from `address`.
    pub listen_address: Option<String>,
    /// The `host:port` of the HTTP endpoints for metrics and health, which are off by default.
    pub metrics_address: Option<String>,
    /// Nodes that may fail together, such as a rack, share a failure domain. The default is `name`.
    pub failure_domain: Option<String>,
    /// The computer hall or data center of the node. Each site has its own failure domains.
    pub site: Option<String>,
    /// One directory per disk. The first also holds the Raft logs.
    pub data_directories: Vec<PathBuf>,
    pub roles: NodeRoles,
    /// The token is the cluster's node token, which also signs all other tokens.
    pub cluster: ClusterAccess,
    /// Required unless `cluster.ca_certificate` is `none`.
    pub tls: Option<NodeCertificate>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub initial_settings: InitialSettings,
}

/// Bounds the resources of a storage node. Rates are per second, and `None` keeps the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The most space that pieces take on each disk. The default is the whole file system.
    #[serde(default, serialize_with = "serialize_exact_limit")]
    #[serde(deserialize_with = "deserialize_size")]
    pub disk_capacity: Option<ByteSize>,
    /// The most memory for the storage role. The default is the limit of the process's cgroup, or
    /// else the memory of the machine.
    #[serde(default, serialize_with = "serialize_exact_limit")]
    #[serde(deserialize_with = "deserialize_size")]
    pub memory: Option<ByteSize>,
    /// 0 leaves all compaction to the other nodes.
    #[serde(default, serialize_with = "serialize_exact_limit")]
    #[serde(deserialize_with = "deserialize_size")]
    pub compaction_rate: Option<ByteSize>,
    #[serde(default, serialize_with = "serialize_exact_limit")]
    #[serde(deserialize_with = "deserialize_size")]
    pub repair_rate: Option<ByteSize>,
    #[serde(default, serialize_with = "serialize_exact_limit")]
    #[serde(deserialize_with = "deserialize_size")]
    pub scrub_rate: Option<ByteSize>,
}

impl Limits {
    fn validate(&self) -> Result<()> {
        for (key, value, minimum) in [
            ("disk_capacity", self.disk_capacity, MIN_DISK_CAPACITY),
            ("memory", self.memory, MIN_MEMORY),
            ("compaction_rate", self.compaction_rate.filter(|rate| rate.0 > 0), MIN_RATE),
            ("repair_rate", self.repair_rate, MIN_RATE),
            ("scrub_rate", self.scrub_rate, MIN_RATE),
        ] {
            let value = value.unwrap_or(minimum);
            require!(value >= minimum, "limits.{key} {value} must be at least {minimum}");
        }
        Ok(())
    }
}

/// The settings with which the first seed forms the cluster. They have no effect afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InitialSettings {
    pub log_group_count: u16,
    pub log_replicas: usize,
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "deserialize_duration")]
    pub retention: Duration,
    #[serde(serialize_with = "serialize_exact_size", deserialize_with = "deserialize_size")]
    pub history_size: ByteSize,
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "deserialize_duration")]
    pub lease_timeout: Duration,
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "deserialize_duration")]
    pub replacement_timeout: Duration,
    pub redundancy: Redundancy,
    #[serde(serialize_with = "serialize_exact_size", deserialize_with = "deserialize_size")]
    pub max_index_size: ByteSize,
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "deserialize_duration")]
    pub seal_after: Duration,
}

/// The text form of a [`ByteSize`] is rounded.
fn serialize_exact_size<S: Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.0)
}

fn serialize_exact_limit<S: Serializer>(
    limit: &Option<ByteSize>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    limit.map(|size| size.0).serialize(serializer)
}

impl InitialSettings {
    pub fn to_cluster_settings(&self) -> ClusterSettings {
        ClusterSettings {
            retention: RetentionPolicy {
                window: self.retention,
                history_bytes: self.history_size.0,
            },
            lease_timeout: self.lease_timeout,
            replacement_timeout: self.replacement_timeout,
            redundancy: self.redundancy,
            max_index_bytes: self.max_index_size.0,
            seal_after: self.seal_after,
            log_replica_count: self.log_replicas,
        }
    }
}

impl From<ClusterSettings> for InitialSettings {
    fn from(settings: ClusterSettings) -> Self {
        Self {
            log_group_count: 8,
            log_replicas: settings.log_replica_count,
            retention: settings.retention.window,
            history_size: ByteSize(settings.retention.history_bytes),
            lease_timeout: settings.lease_timeout,
            replacement_timeout: settings.replacement_timeout,
            redundancy: settings.redundancy,
            max_index_size: ByteSize(settings.max_index_bytes),
            seal_after: settings.seal_after,
        }
    }
}

impl Default for InitialSettings {
    fn default() -> Self {
        ClusterSettings::default().into()
    }
}

impl NodeConfig {
    /// Describes a node with both roles and one disk, in a failure domain of its own. It is invalid
    /// until [`crate::generate_node_config`] has added the credentials of a cluster.
    pub fn new(
        name: impl Into<String>,
        address: impl Into<String>,
        data_directory: impl Into<PathBuf>,
    ) -> Self {
        Self {
            name: name.into(),
            address: address.into(),
            listen_address: None,
            metrics_address: None,
            failure_domain: None,
            site: None,
            data_directories: vec![data_directory.into()],
            roles: NodeRoles { storage: true, log: true },
            cluster: ClusterAccess::default(),
            tls: None,
            limits: Limits::default(),
            initial_settings: InitialSettings::default(),
        }
    }

    /// Parses and validates the text of a configuration file.
    pub fn from_toml(text: &str) -> Result<Self> {
        Self::from_toml_with_overrides(text, &[])
    }

    /// Like [`Self::from_toml`], but first sets each `(key, value)` of `overrides`. A key may be
    /// dotted, and a value that is not valid TOML is a string.
    ///
    /// Errors never quote the text, because it contains secrets.
    pub fn from_toml_with_overrides(text: &str, overrides: &[(String, String)]) -> Result<Self> {
        let mut table: toml::Table = parse_private_toml(text)?;
        for (key, value) in overrides {
            set_value(&mut table, key, parse_value(key, value))?;
        }
        // The `init` of format version 3 wrote this key, which has no meaning anymore.
        table.remove("formation_deadline");
        let config: Self = table
            .try_into()
            .map_err(|error| format_error!(InvalidArgument, "{}", describe_toml_error(&error)))?;
        config.validate()?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String> {
        toml::to_string_pretty(self).map_err(|error| {
            format_error!(InvalidArgument, "cannot encode the configuration: {error}")
        })
    }

    pub fn validate(&self) -> Result<()> {
        validate_name("name", &self.name)?;
        validate_name("failure_domain", self.get_failure_domain())?;
        self.site.iter().try_for_each(|site| validate_name("site", site))?;
        validate_advertised_address(&self.address)?;
        self.listen_address
            .iter()
            .try_for_each(|value| validate_address("listen_address", value))?;
        self.metrics_address
            .iter()
            .try_for_each(|value| validate_address("metrics_address", value))?;
        require!(
            self.roles.storage || self.roles.log,
            "roles.storage and roles.log are both false"
        );
        let directories = &self.data_directories;
        require!(
            !directories.is_empty() && are_distinct(directories),
            "data_directories {directories:?} must list one or more distinct directories"
        );
        self.validate_cluster_access()?;
        self.limits.validate()?;
        let log_group_count = self.initial_settings.log_group_count;
        require!(
            (1..=MAX_LOG_GROUP_COUNT).contains(&log_group_count),
            "log_group_count {log_group_count} must be between 1 and {MAX_LOG_GROUP_COUNT}"
        );
        validate_settings(&self.initial_settings.to_cluster_settings())
    }

    fn validate_cluster_access(&self) -> Result<()> {
        let seeds = &self.cluster.seeds;
        seeds.iter().try_for_each(|seed| validate_address("cluster.seeds", seed))?;
        require!(
            seeds.len() >= REPLICA_COUNT && are_distinct(seeds),
            "cluster.seeds {seeds:?} must list {REPLICA_COUNT} or more distinct addresses"
        );
        require!(!self.cluster.token.as_str().is_empty(), "cluster.token is empty");
        require!(
            self.tls.is_some() == self.cluster.ca_certificate.is_some(),
            "the table tls must be present if and only if cluster.ca_certificate is not \"none\""
        );
        Ok(())
    }

    /// Returns the node's entry in the cluster map at the time that it joins.
    pub(crate) fn describe_node(&self) -> NodeInfo {
        NodeInfo {
            name: self.name.clone(),
            address: self.address.as_str().into(),
            roles: self.roles,
            failure_domain: self.get_failure_domain().into(),
            site: self.site.clone(),
            is_up: true,
            state: NodeState::Active,
            health: Default::default(),
        }
    }

    pub fn get_failure_domain(&self) -> &str {
        self.failure_domain.as_ref().unwrap_or(&self.name)
    }
}

fn parse_value(key: &str, text: &str) -> toml::Value {
    let is_free_text = matches!(key, "name" | "failure_domain" | "site");
    text.parse().ok().filter(|_| !is_free_text).unwrap_or_else(|| text.into())
}

fn set_value(table: &mut toml::Table, key: &str, value: toml::Value) -> Result<()> {
    let Some((parent, child)) = key.split_once('.') else {
        table.insert(key.into(), value);
        return Ok(());
    };
    match table.entry(parent).or_insert_with(|| toml::Table::new().into()) {
        toml::Value::Table(table) => set_value(table, child, value),
        _ => Err(format_error!(InvalidArgument, "cannot set {key}: {parent} is not a table")),
    }
}

pub(crate) fn are_distinct<T: Ord>(values: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    values.into_iter().all(|value| seen.insert(value))
}

fn validate_address(key: &str, address: &str) -> Result<()> {
    let parts = address.rsplit_once(':');
    require!(
        parts.is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains([' ', '/']) && port.parse::<u16>().is_ok()
        }),
        "{key} {:?} must have the form host:port",
        redact_secrets(address)
    );
    Ok(())
}

fn validate_advertised_address(address: &str) -> Result<()> {
    validate_address("address", address)?;
    let is_wildcard =
        address.parse().is_ok_and(|parsed: SocketAddr| parsed.ip().to_canonical().is_unspecified());
    require!(
        !is_wildcard && !address.ends_with(":0"),
        "other machines cannot connect to address {address:?}; give a host and port that they \
         reach, and bind a wildcard with listen_address, or with the key listen of `init`"
    );
    Ok(())
}
