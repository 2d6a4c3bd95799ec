//! The machines of one simulation.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use piecelog_proto::cluster::NodeRoles;
use piecelog_server::{
    ClusterSpec, InitialSettings, NodeConfig, NodeOptions, generate_cluster_configs,
    generate_node_config,
};
use piecelog_sim_platform::{Machine, MessageFaults, Random, Simulation};

use crate::clients::{Clients, SimulatedClient};
use crate::node::SimulatedNode;
use crate::parameters::{generate_node_options, generate_settings};

const DATA_DIRECTORY: &str = "/data";
const RESTART_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Cluster {
    pub(crate) simulation: Simulation,
    pub(crate) settings: InitialSettings,
    pub(crate) clients: Clients,
    nodes: RefCell<Vec<Rc<SimulatedNode>>>,
    node_options: NodeOptions,
}

impl Cluster {
    /// Starts the nodes of a new cluster. It has no TLS, whose keys cannot be seeded.
    pub(crate) fn start(
        simulation: Simulation,
        generate_roles: impl FnOnce(&Random) -> Vec<NodeRoles>,
    ) -> Result<Self> {
        Self::start_in_sites(simulation, |random| {
            generate_roles(random).into_iter().map(|roles| (roles, None)).collect()
        })
    }

    /// Like [`Self::start`], with the roles and the site of each node.
    pub(crate) fn start_in_sites(
        simulation: Simulation,
        generate_layout: impl FnOnce(&Random) -> Vec<(NodeRoles, Option<&'static str>)>,
    ) -> Result<Self> {
        let random = &simulation.random;
        let settings = generate_settings(random);
        let nodes =
            generate_layout(random).into_iter().enumerate().map(|(index, (roles, site))| {
                NodeConfig { site: site.map(Into::into), ..describe_node(index, roles) }
            });
        let nodes = nodes.collect();
        let spec = ClusterSpec { nodes, settings: settings.clone(), uses_tls: false };
        tracing::info!(?spec, "starting the cluster");
        let configs =
            generate_cluster_configs(&simulation.add_machine("setup").start_process(), spec)?;
        simulation.network.set_max_latency(Duration::from_millis(random.choose_value(&[1, 5, 20])));
        let cluster = Self {
            settings,
            clients: Clients::new(&simulation, configs.client),
            nodes: RefCell::default(),
            node_options: generate_node_options(random),
            simulation,
        };
        cluster.set_message_fault_rate(0.0);
        configs.nodes.into_iter().for_each(|config| drop(cluster.start_node(config)));
        Ok(cluster)
    }

    pub(crate) fn random(&self) -> &Random {
        &self.simulation.random
    }

    /// Starts a node on a new machine.
    pub(crate) fn add_node(&self, roles: NodeRoles) -> Result<Rc<SimulatedNode>> {
        self.add_node_with_directories(roles, &[DATA_DIRECTORY])
    }

    pub(crate) fn add_node_with_directories(
        &self,
        roles: NodeRoles,
        directories: &[&str],
    ) -> Result<Rc<SimulatedNode>> {
        let mut spec = describe_node(self.nodes.borrow().len(), roles);
        spec.data_directories = directories.iter().map(Into::into).collect();
        self.add_described_node(spec)
    }

    /// Starts a node with the roles and the site of `other`.
    pub(crate) fn add_similar_node(&self, other: &SimulatedNode) -> Result<Rc<SimulatedNode>> {
        let spec = describe_node(self.nodes.borrow().len(), other.config.roles);
        self.add_described_node(NodeConfig { site: other.site.borrow().clone(), ..spec })
    }

    fn add_described_node(&self, spec: NodeConfig) -> Result<Rc<SimulatedNode>> {
        let config =
            generate_node_config(spec, &self.choose_node().config.cluster, &self.settings, None)?;
        Ok(self.start_node(config))
    }

    fn start_node(&self, config: NodeConfig) -> Rc<SimulatedNode> {
        let is_new_cluster = self.nodes.borrow().is_empty();
        let node = SimulatedNode::new(
            self.simulation.add_machine(&config.name),
            config,
            NodeOptions { is_new_cluster, ..self.node_options.clone() },
        );
        node.start_process();
        let node = Rc::new(node);
        self.nodes.borrow_mut().push(node.clone());
        node
    }

    /// Returns the nodes that have not been removed.
    pub(crate) fn list_nodes(&self) -> Vec<Rc<SimulatedNode>> {
        self.nodes.borrow().iter().filter(|node| !node.is_removed()).cloned().collect()
    }

    /// Returns the machines of the nodes and the clients.
    pub(crate) fn list_machines(&self) -> Vec<Machine> {
        let clients = self.clients.clients.iter().map(|client| client.machine.clone());
        self.list_nodes().iter().map(|node| node.machine.clone()).chain(clients).collect()
    }

    pub(crate) fn choose_node(&self) -> Rc<SimulatedNode> {
        self.random().choose_value(&self.list_nodes())
    }

    pub(crate) fn choose_client(&self) -> &SimulatedClient {
        &self.clients.clients[self.random().sample_range(0..self.clients.clients.len())]
    }

    /// Sets how often a notification, such as a Raft message, is lost, duplicated or reordered.
    pub(crate) fn set_message_fault_rate(&self, fault_rate: f64) {
        let faults = MessageFaults { inspect_message: piecelog_rpc::inspect_frame, fault_rate };
        self.simulation.network.set_message_faults(faults);
    }

    pub(crate) async fn supervise_nodes(&self) -> Infallible {
        loop {
            tokio::time::sleep(RESTART_INTERVAL).await;
            self.list_nodes().iter().for_each(|node| node.restart_exited_process());
        }
    }
}

fn describe_node(index: usize, roles: NodeRoles) -> NodeConfig {
    let name = format!("server-{index}");
    NodeConfig { roles, ..NodeConfig::new(&name, format!("{name}:7400"), DATA_DIRECTORY) }
}
