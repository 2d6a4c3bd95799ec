//! Starts mock members, relays and clients.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::{Endpoint, NodeInfo, NodeRoles, NodeState};
use piecelog_proto::*;
use piecelog_rpc::*;
use piecelog_runtime::Environment;
use tokio::time::Instant;

pub const GROUP: GroupId = GroupId(1);

struct RoleAuthenticator;

impl Authenticator for RoleAuthenticator {
    fn authenticate(&self, token: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(if token.as_str() == "node" { Role::Node } else { Role::Reader }))
    }
}

pub fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

pub fn create_cluster_router(
    environment: &Environment,
    token: &str,
    sender: Option<Endpoint>,
) -> ClusterRouter {
    let (cluster_id, token) = (ClusterId(1), token.into());
    let access = ClusterAccess { cluster_id, seeds: Vec::new(), token, ..ClusterAccess::default() };
    let options = PoolOptions { sender, ..PoolOptions::default() };
    ClusterRouter::new(ConnectionPool::new(environment.clone(), &access, options).unwrap())
}

pub async fn start_server(
    environment: &Environment,
    address: &str,
    node_id: NodeId,
    router: Router,
) -> (Server, NodeInfo) {
    let listener = environment.network().listen(address).await.unwrap();
    let info = NodeInfo {
        name: String::new(),
        address: listener.get_address().unwrap().into(),
        roles: NodeRoles { storage: false, log: true },
        failure_domain: String::new(),
        site: None,
        is_up: true,
        state: NodeState::Active,
        health: Default::default(),
    };
    let identity = ServerIdentity { cluster_id: ClusterId(1), node_id, certificate: None };
    let authenticator = Arc::new(RoleAuthenticator);
    (Server::start(listener, identity, authenticator, router, Default::default()).unwrap(), info)
}

/// Also returns the relay's router, in which the caller installs the map.
pub async fn start_relay(
    environment: &Environment,
    address: &str,
    node_id: NodeId,
    mut router: Router,
) -> (Server, NodeInfo, ClusterRouter) {
    let sender = Endpoint { node: None, address: "".into() };
    let peers = create_cluster_router(environment, "node", Some(sender));
    register_relay(&mut router, &peers);
    let (server, info) = start_server(environment, address, node_id, router).await;
    (server, NodeInfo { roles: NodeRoles { storage: true, log: false }, ..info }, peers)
}
