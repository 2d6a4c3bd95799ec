//! A small simulated cluster that starts in the same way every time.

use std::time::Duration;

use anyhow::Result;
use piecelog_runtime::Environment;
use piecelog_server::{
    ClusterConfigs, ClusterSpec, Node, NodeConfig, NodeOptions, generate_cluster_configs,
};
use piecelog_sim_platform::{Machine, Simulation};

const SEGMENT_BYTES: u64 = 128 << 10;
const STARTUP_DURATION: Duration = Duration::from_millis(500);

pub struct Cluster {
    pub client_environment: Environment,
    pub configs: ClusterConfigs,
    pub nodes: Vec<(Machine, Node)>,
}

pub fn run_simulation<T>(scenario: impl AsyncFnOnce(Simulation) -> T) -> T {
    Simulation::run(0, scenario)
}

pub fn create_node_options() -> NodeOptions {
    let mut options = NodeOptions { is_new_cluster: true, ..NodeOptions::default() };
    options.raft.segment_bytes = SEGMENT_BYTES;
    options.raft.log_bytes = 2 * SEGMENT_BYTES;
    options.raft.snapshot_frame_bytes = 512;
    options.storage.store.segment_bytes = SEGMENT_BYTES;
    options.storage.store.volume_bytes = 128 << 10;
    options.storage.store.min_volume_piece_bytes = 2 << 10;
    options
}

impl Cluster {
    pub async fn start(simulation: &Simulation) -> Result<Self> {
        let client_environment = simulation.add_machine("client").start_process();
        let specs = ["a", "b", "c"].map(|name| NodeConfig::new(name, format!("{name}:1"), "/data"));
        let mut spec = ClusterSpec { uses_tls: false, ..ClusterSpec::new(specs.into()) };
        spec.settings.log_group_count = 1;
        let configs = generate_cluster_configs(&client_environment, spec)?;
        let mut nodes = Vec::new();
        for config in &configs.nodes {
            let machine = simulation.add_machine(&config.name);
            let node = Node::start(machine.start_process(), config.clone(), create_node_options());
            nodes.push((machine, node.await?));
        }
        tokio::time::sleep(STARTUP_DURATION).await;
        Ok(Self { client_environment, configs, nodes })
    }
}
