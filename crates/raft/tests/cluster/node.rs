//! Starts a Raft host with its server, on any platform.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use piecelog_proto::cluster::{ClusterMap, NodeInfo, NodeRoles, NodeState};
use piecelog_proto::{ClusterId, GroupId, NodeId, Role, RpcError};
use piecelog_raft::{GroupOrigin, RaftHost, RaftOptions, Replica, StateMachine};
use piecelog_rpc::*;
use piecelog_runtime::{Environment, Listener};
use piecelog_witness::{DiskWitness, WitnessOptions};

pub const FOUNDERS: [u64; 3] = [1, 2, 3];
pub const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];
const CLUSTER_ID: ClusterId = ClusterId(7);

pub struct Node<S: StateMachine> {
    pub host: RaftHost,
    /// One for each of `GROUPS`.
    pub replicas: Vec<Replica<S>>,
    _server: Server,
}

pub struct NodeSettings {
    pub id: NodeId,
    pub is_founder: bool,
    pub directory: PathBuf,
    pub map: ClusterMap,
    pub options: RaftOptions,
}

struct NodeAuthenticator;

impl Authenticator for NodeAuthenticator {
    fn authenticate(&self, _: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(Role::Node))
    }
}

/// Numbers the nodes from 1.
pub fn create_map(addresses: impl IntoIterator<Item = String>) -> ClusterMap {
    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    for (id, address) in (1..).zip(addresses) {
        let info = NodeInfo {
            name: format!("node-{id}"),
            address: address.into(),
            roles: NodeRoles { storage: false, log: true },
            failure_domain: String::new(),
            site: None,
            is_up: true,
            state: NodeState::Active,
            health: Default::default(),
        };
        map.nodes.insert(NodeId(id), info);
    }
    map.raft_groups.insert(GROUPS[0], map.nodes.keys().copied().collect());
    map
}

pub async fn start_node<S: StateMachine + Default>(
    environment: Environment,
    listener: Box<dyn Listener>,
    NodeSettings { id, is_founder, directory, map, options }: NodeSettings,
) -> io::Result<Node<S>> {
    let access = ClusterAccess {
        cluster_id: CLUSTER_ID,
        seeds: Vec::new(),
        token: "node".into(),
        ..ClusterAccess::default()
    };
    let consensus_loop =
        environment.clone().bind_to_event_loop(environment.get_consensus_loop_index());
    // Without `sender`, the pool has the reconnect delay of a client, which exceeds `recovery_timeout`.
    let pool_options = PoolOptions { sender: map.get_endpoint(id), ..PoolOptions::default() };
    let pool = ConnectionPool::new(consensus_loop, &access, pool_options);
    let peers = ClusterRouter::new(pool.map_err(io::Error::other)?);
    let name = map.nodes[&id].name.clone();
    peers.install_map(Arc::new(map));

    let mut router = Router::new(environment.clone());
    let witness = DiskWitness::open(
        environment.clone(),
        &directory,
        id,
        peers.clone(),
        WitnessOptions::default(),
    )
    .await?;
    witness.register_methods(&mut router);
    let host = RaftHost::open(environment, &directory, id, peers, witness, options).await?;
    host.register_methods(&mut router, name);
    let identity = ServerIdentity { cluster_id: CLUSTER_ID, node_id: id, certificate: None };
    let authenticator = Arc::new(NodeAuthenticator);
    let server = Server::start(listener, identity, authenticator, router, Default::default());

    let origin = if is_founder {
        GroupOrigin::Founder { voters: FOUNDERS.map(NodeId).to_vec() }
    } else {
        GroupOrigin::Learner
    };
    let mut replicas = Vec::new();
    for group in GROUPS {
        replicas.push(host.open_group(group, origin.clone(), S::default).await?);
    }
    Ok(Node { host, replicas, _server: server.map_err(io::Error::other)? })
}
