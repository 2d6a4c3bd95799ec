//! Raft hosts on loopback sockets and temporary directories, each in a runtime of its own.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::{ClusterMap, NodeInfo, NodeRoles, NodeState};
use piecelog_proto::{ClusterId, GroupId, NodeId, Role, RpcError};
use piecelog_raft::{GroupOrigin, RaftHost, RaftOptions, Replica, StateMachine};
use piecelog_rpc::*;
use piecelog_runtime::Environment;
use piecelog_witness::{DiskWitness, WitnessOptions};
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;
use tokio::time::Instant;

pub const FOUNDERS: [u64; 3] = [1, 2, 3];
pub const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];

pub struct Node<S: StateMachine> {
    /// It is dropped first, which ends all tasks as abruptly as the end of a process.
    pub runtime: Runtime,
    pub host: RaftHost,
    /// One for each of `GROUPS`.
    pub replicas: Vec<Replica<S>>,
    _server: Server,
}

pub struct Cluster<S: StateMachine> {
    pub nodes: BTreeMap<u64, Node<S>>,
    pub map: ClusterMap,
    options: RaftOptions,
    directory: TempDir,
    /// Bound sockets, which keep the port of a stopped node from being reassigned.
    _ports: Vec<TcpSocket>,
}

struct NodeAuthenticator;

impl Authenticator for NodeAuthenticator {
    fn authenticate(&self, _: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(Role::Node))
    }
}

impl<S: StateMachine + Default> Cluster<S> {
    /// Starts the founders. The map also has the nodes 4 to 6.
    pub fn start(options: RaftOptions, directory: TempDir) -> Self {
        let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
        let reserve_port = |id| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            let info = NodeInfo {
                name: format!("node-{id}"),
                address: socket.local_addr().unwrap().to_string().into(),
                roles: NodeRoles { storage: false, log: true },
                failure_domain: String::new(),
                is_up: true,
                state: NodeState::Active,
            };
            map.nodes.insert(NodeId(id), info);
            socket
        };
        let _ports = (1..=6).map(reserve_port).collect();
        map.raft_groups.insert(GROUPS[0], map.nodes.keys().copied().collect());
        let mut cluster = Self { nodes: BTreeMap::new(), map, options, directory, _ports };
        FOUNDERS.into_iter().for_each(|id| cluster.start_node(id));
        cluster
    }

    pub fn get_directory(&self, id: u64) -> PathBuf {
        self.directory.path().join(id.to_string())
    }

    pub fn start_node(&mut self, id: u64) {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        let runtime = runtime.unwrap();
        let (host, _server) = runtime.block_on(self.open_host(NodeId(id)));
        let origin = if FOUNDERS.contains(&id) {
            GroupOrigin::Founder { voters: FOUNDERS.map(NodeId).to_vec() }
        } else {
            GroupOrigin::Learner
        };
        let open_group =
            |group| runtime.block_on(host.open_group(group, origin.clone(), S::default));
        let replicas = GROUPS.map(|group| open_group(group).unwrap()).to_vec();
        self.nodes.insert(id, Node { runtime, host, replicas, _server });
    }

    pub fn stop_node(&mut self, id: u64) {
        self.nodes.remove(&id).expect("the node is running");
    }

    async fn open_host(&self, node: NodeId) -> (RaftHost, Server) {
        let environment = Environment::from_current_runtime();
        let cluster_id = ClusterId(7);
        let access = ClusterAccess {
            cluster_id,
            seeds: Vec::new(),
            token: "node".into(),
            ca_certificate: None,
        };
        let pool = ConnectionPool::new(environment.clone(), &access, PoolOptions::default());
        let peers = ClusterRouter::new(pool.unwrap(), &[]);
        peers.install_map(Arc::new(self.map.clone()));

        let directory = self.get_directory(node.0);
        let options = WitnessOptions::default();
        let witness =
            DiskWitness::open(environment.clone(), &directory, node, peers.clone(), options);
        let witness = witness.await.unwrap();
        let mut router = Router::new(environment.clone());
        witness.register_methods(&mut router);
        let options = self.options.clone();
        let host = RaftHost::open(environment.clone(), &directory, node, peers, witness, options);
        let host = host.await.unwrap();
        host.register_methods(&mut router);

        let listener = environment.network().listen(&self.map.nodes[&node].address).await.unwrap();
        let identity = ServerIdentity { cluster_id, node_id: node, certificate: None };
        let authenticator = Arc::new(NodeAuthenticator);
        (
            host,
            Server::start(listener, identity, authenticator, router, Default::default()).unwrap(),
        )
    }

    pub fn get_replica(&self, id: u64) -> &Replica<S> {
        &self.nodes[&id].replicas[0]
    }

    /// Returns the leader of the first group.
    pub fn wait_for_leader(&self) -> u64 {
        wait_for_value("a leader", || {
            let states = self.nodes.keys().map(|&id| (id, self.get_replica(id).get_leadership()));
            let (id, leadership) =
                states.max_by_key(|(_, state)| (state.term, state.is_leading))?;
            leadership.is_leading.then_some(id)
        })
    }
}

#[track_caller]
pub fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
