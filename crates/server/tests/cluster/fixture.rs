//! A simulated cluster whose nodes a test starts, stops and wipes by index.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use piecelog_client::{Client, ClientOptions, File};
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::membership::{ChangeNode, NodeChange};
use piecelog_proto::{GroupId, NodeId, Request, Result};
use piecelog_rpc::ClusterAccess;
use piecelog_runtime::Environment;
use piecelog_server::{
    ClusterConfigs, ClusterSpec, Node, NodeConfig, NodeError, NodeOptions,
    generate_cluster_configs, generate_node_config,
};
use piecelog_sim_platform::{DiskImage, Machine, Simulation};
use tokio::time::{Instant, sleep};
use tracing_subscriber::EnvFilter;

pub const MAX_LEASE_COUNT: usize = 2000;
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct TestCluster {
    pub simulation: Simulation,
    /// The process in which clients run.
    pub environment: Environment,
    pub configs: ClusterConfigs,
    pub machines: Vec<Machine>,
    /// Whether nodes start with `--new-cluster`. [`Self::wait_until_ready`] resets it.
    pub is_new_cluster: Cell<bool>,
    /// The machine ID with which nodes start.
    pub machine_id: Option<String>,
    /// Applies to the nodes that start later. Zero lets holds end with the lease timeout.
    pub hold_timeout: Duration,
    /// Applies to the nodes that start later. By default, the cluster adds no log group.
    pub max_log_group_count: u16,
    nodes: Vec<Option<Node>>,
}

/// Runs `scenario` with the configurations and machines of a cluster that has not been started.
pub fn run_unstarted(seed: u64, spec: ClusterSpec, scenario: impl AsyncFnOnce(&mut TestCluster)) {
    let _ = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env()).try_init();
    Simulation::run(seed, async |simulation| {
        let environment = simulation.add_machine("client").start_process();
        let max_log_group_count = spec.settings.log_group_count;
        let configs = generate_cluster_configs(&environment, spec).unwrap();
        let machines =
            configs.nodes.iter().map(|node| simulation.add_machine(&node.name)).collect();
        let nodes = configs.nodes.iter().map(|_| None).collect();
        scenario(&mut TestCluster {
            simulation,
            environment,
            configs,
            machines,
            is_new_cluster: Cell::new(true),
            machine_id: Some("original".into()),
            hold_timeout: Duration::ZERO,
            max_log_group_count,
            nodes,
        })
        .await;
    });
}

/// Runs `scenario` on a ready cluster, and checks that a file written before it is intact after it.
pub fn run_cluster(node_count: usize, scenario: impl AsyncFnOnce(&mut TestCluster, &Client)) {
    run_unstarted(1, create_spec(node_count), async |cluster| {
        cluster.start_nodes(0..node_count).await;
        let client = cluster.connect_client().await;
        let file = client.create("/sentinel", false).await.unwrap();
        file.append("before".into()).await.unwrap();
        cluster.wait_until_ready().await;
        scenario(cluster, &client).await;
        let file = cluster.connect_client().await.open("/sentinel").await.unwrap();
        file.append(" and after".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "before and after");
    });
}

pub fn create_spec(node_count: usize) -> ClusterSpec {
    let mut spec = ClusterSpec::new((0..node_count).map(describe_node).collect());
    spec.settings.replacement_timeout = Duration::from_secs(20);
    spec.settings.lease_timeout = Duration::from_secs(10);
    // TLS would draw on the randomness of the operating system.
    ClusterSpec { uses_tls: false, ..spec }
}

/// Gives the first `log_node_count` nodes only the log role, and the others only the storage role.
pub fn assign_roles(spec: &mut ClusterSpec, log_node_count: usize) {
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < log_node_count, storage: index >= log_node_count };
    }
}

fn describe_node(index: usize) -> NodeConfig {
    let spec = NodeConfig::new(
        format!("server-{index}.test"),
        format!("server-{index}.test:7000"),
        "/data",
    );
    NodeConfig { metrics_address: Some(format!("server-{index}.test:7001")), ..spec }
}

pub async fn read_text(file: &File) -> Result<String> {
    Ok(String::from_utf8(file.read(0, 1 << 20).await?.data.into()).unwrap())
}

pub async fn call_root<R: Request>(client: &Client, request: R) -> Result<R::Response> {
    Ok(client.router().call_group(GroupId::ROOT, &request, Instant::now() + TIMEOUT).await?)
}

/// Waits until `find_problem` returns `None`, and otherwise fails with the last problem.
pub async fn wait_until_resolved(mut find_problem: impl AsyncFnMut() -> Option<String>) {
    let deadline = Instant::now() + TIMEOUT;
    while let Some(problem) = find_problem().await {
        assert!(Instant::now() < deadline, "{problem}");
        sleep(POLL_INTERVAL).await;
    }
}

impl TestCluster {
    pub async fn try_start_node(&mut self, index: usize) -> Result<(), NodeError> {
        let environment = self.machines[index].start_process();
        let mut options = NodeOptions::default();
        options.raft.segment_bytes = 256 << 10;
        options.raft.log_bytes = 1 << 20;
        options.storage.store.segment_bytes = 8 << 20;
        options.is_new_cluster = self.is_new_cluster.get();
        options.machine_id.clone_from(&self.machine_id);
        options.root.hold_timeout = self.hold_timeout;
        options.root.max_log_group_count = self.max_log_group_count;
        options.root.max_page_length = 100;
        options.history.max_lease_count = MAX_LEASE_COUNT;
        let start = Node::start(environment.clone(), self.configs.nodes[index].clone(), options);
        self.nodes[index] = Some(environment.spawn(start).await?);
        Ok(())
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.try_start_node(index).await.unwrap();
        }
    }

    /// Configures and starts a node that is not a seed, and returns its index.
    pub async fn add_node(&mut self) -> usize {
        let index = self.add_machine();
        self.start_nodes([index]).await;
        index
    }

    /// Like [`Self::add_node`], but starts nothing.
    pub fn add_machine(&mut self) -> usize {
        let (index, first) = (self.nodes.len(), &self.configs.nodes[0]);
        let spec = describe_node(index);
        let config =
            generate_node_config(spec, &first.cluster, &first.initial_settings, None).unwrap();
        self.machines.push(self.simulation.add_machine(&config.name));
        self.configs.nodes.push(config);
        self.nodes.push(None);
        index
    }

    pub fn cut_power(&mut self, index: usize) {
        self.machines[index].cut_power();
        self.nodes[index] = None;
    }

    pub fn wipe_node(&mut self, index: usize) {
        self.cut_power(index);
        self.machines[index].disk().restore_files(DiskImage::default());
    }

    pub async fn shut_down_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().shut_down().await;
        self.machines[index].kill_process();
    }

    pub async fn wait_for_failure(&mut self, index: usize) -> NodeError {
        let mut node = self.nodes[index].take().unwrap();
        let error = tokio::time::timeout(TIMEOUT, node.wait_for_failure()).await.unwrap();
        self.machines[index].kill_process();
        error
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().unwrap()
    }

    pub fn get_node_id(&self, index: usize) -> NodeId {
        self.get_node(index).context().node_id
    }

    /// Returns the newest map of any running node.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        let maps = self.nodes.iter().flatten().map(|node| node.context().cluster_router.get_map());
        maps.max_by_key(|map| map.version).unwrap()
    }

    pub async fn list_replicas(&self, client: &Client, index: usize) -> Vec<ReplicaStatus> {
        let endpoint = self.get_map().get_endpoint(self.get_node_id(index)).unwrap();
        let pool = client.router().pool();
        pool.call(&endpoint, &GetReplicaStatus {}, Instant::now() + TIMEOUT).await.unwrap()
    }

    pub async fn wait_until_ready(&self) {
        wait_until_resolved(async || {
            let problems: Vec<_> = self.nodes.iter().flatten().map(Node::list_problems).collect();
            (!problems.concat().is_empty()).then(|| format!("{problems:?}"))
        })
        .await;
        self.is_new_cluster.set(false);
    }

    pub async fn wait_for_map(&self, condition: impl Fn(&ClusterMap) -> bool) {
        wait_until_resolved(async || {
            let map = self.get_map();
            (!condition(&map)).then(|| format!("{map:?}"))
        })
        .await;
    }

    /// Runs `node recover`, keeps any new admin token, and returns the rebuilt groups.
    pub async fn recover_groups(&mut self, client: &Client, lost_nodes: &[String]) -> Vec<GroupId> {
        let recovery = piecelog_admin::recover_groups(client, lost_nodes).await.unwrap();
        if let Some(token) = recovery.admin_token {
            self.configs.client.token = token;
        }
        recovery.groups
    }

    pub async fn connect_client(&self) -> Client {
        self.connect_with(self.configs.client.clone()).await.unwrap()
    }

    /// The client uploads even its smallest writes, so that they exercise the storage nodes.
    /// Like a mount, it can change the removed files that a test holds.
    pub async fn connect_with(&self, access: ClusterAccess) -> Result<Client> {
        let timeout = Duration::from_secs(20);
        let options = ClientOptions {
            timeout,
            max_inline_bytes: 0,
            writes_unlinked_files: true,
            ..Default::default()
        };
        Client::connect(self.environment.clone(), access, options).await
    }
}

pub async fn change_node(client: &Client, node: NodeId, change: NodeChange) -> Result<()> {
    call_root(client, ChangeNode { node, change }).await
}
