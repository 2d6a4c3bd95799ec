//! The shape of a new local cluster.

use std::path::Path;

use anyhow::{Result, ensure};
use piecelog_proto::cluster::{ClusterSettings, NodeRoles, REPLICA_COUNT};
use piecelog_server::{ClusterSpec, NodeConfig};
use serde::{Deserialize, Serialize};

use crate::ports::PortAllocator;

const MAX_NODE_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterOptions {
    pub node_count: usize,
    /// With `Some(n)`, the first `n` nodes have only the log role and the others only the storage
    /// role. With `None`, every node has both.
    pub log_node_count: Option<usize>,
    /// The nodes take these sites in turn. If it is empty, they have none.
    #[serde(default)]
    pub sites: Vec<String>,
    pub settings: ClusterSettings,
    pub use_tls: bool,
    /// Makes each node advertise a second free port, from which the caller must forward
    /// connections to the node's listen address. A proxy there can inject network faults.
    pub use_proxy_addresses: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: REPLICA_COUNT,
            log_node_count: None,
            sites: Vec::new(),
            settings: ClusterSettings::default(),
            use_tls: true,
            use_proxy_addresses: false,
        }
    }
}

impl ClusterOptions {
    /// Returns the value of `settings.log_replica_count` that suits the nodes best.
    pub fn choose_default_voter_count(&self) -> usize {
        let indexes = 0..self.node_count.min(MAX_NODE_COUNT);
        let nodes = indexes.map(|index| self.describe_placement(index, Path::new("")));
        ClusterSpec::new(nodes.collect()).choose_default_voter_count()
    }

    pub(crate) fn build_spec(
        &self,
        directory: &Path,
        ports: &mut PortAllocator,
    ) -> Result<ClusterSpec> {
        let node_count = self.node_count;
        ensure!(
            node_count <= MAX_NODE_COUNT,
            "node count {node_count} exceeds the limit of {MAX_NODE_COUNT} for a local cluster"
        );
        let nodes = (0..node_count).map(|index| self.describe_node(index, directory, ports));
        let mut spec = ClusterSpec::new(nodes.collect::<Result<_>>()?);
        spec.settings = self.settings.into();
        spec.uses_tls = self.use_tls;
        Ok(spec)
    }

    fn describe_node(
        &self,
        index: usize,
        directory: &Path,
        ports: &mut PortAllocator,
    ) -> Result<NodeConfig> {
        let mut spec = self.describe_placement(index, directory);
        spec.address = ports.allocate_address()?;
        spec.metrics_address = Some(ports.allocate_address()?);
        if self.use_proxy_addresses {
            spec.listen_address = Some(ports.allocate_address()?);
        }
        Ok(spec)
    }

    /// Returns the configuration of a node without its addresses.
    fn describe_placement(&self, index: usize, directory: &Path) -> NodeConfig {
        let name = format!("node-{index}");
        let data_directory = directory.join("data").join(&name);
        let mut spec = NodeConfig::new(name, "", data_directory);
        spec.site = self.sites.iter().cycle().nth(index).cloned();
        if let Some(log_node_count) = self.log_node_count {
            spec.roles =
                NodeRoles { log: index < log_node_count, storage: index >= log_node_count };
        }
        spec
    }
}
