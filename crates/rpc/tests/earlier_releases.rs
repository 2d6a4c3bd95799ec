//! Handshakes with the recorded frames of programs before format version 4.
#![cfg(test)]

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::codec::compact;
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::{ClusterId, ErrorKind, NodeId, Role, RpcError};
use piecelog_rpc::*;
use piecelog_runtime::Environment;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

const HEADER_BYTES: usize = 30;
const CLIENT_HELLO: &[u8] = include_bytes!("earlier_releases/client-hello");
const NODE_HELLO: &[u8] = include_bytes!("earlier_releases/node-hello");
/// The answer of a node of format 3 to a hello of format 4.
const NODE_REFUSAL: &[u8] = include_bytes!("earlier_releases/node-refusal");

/// These types have the positional layouts with which those programs decode the answer.
#[derive(Debug, Deserialize)]
enum OldHandshakeError {
    Incompatible(String),
    Rejected(OldRpcError),
}

#[derive(Debug, Deserialize)]
enum OldRpcError {
    Failed { kind_index: u32, message: String },
    Refused(String),
}

struct NodeAuthenticator;

impl Authenticator for NodeAuthenticator {
    fn authenticate(&self, _: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(Role::Node))
    }
}

async fn read_body(stream: &mut TcpStream) -> Vec<u8> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.unwrap();
    let mut body = vec![0; u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize];
    stream.read_exact(&mut body).await.unwrap();
    body
}

async fn fetch_refusal(hello: &[u8]) -> OldRpcError {
    let environment = Environment::from_current_runtime();
    let listener = environment.network().listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().unwrap();
    let identity =
        ServerIdentity { cluster_id: ClusterId(7), node_id: NodeId(1), certificate: None };
    let (authenticator, router) = (Arc::new(NodeAuthenticator), Router::new(environment));
    let _server = Server::start(listener, identity, authenticator, router, Default::default());
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(hello).await.unwrap();
    match compact::decode::<Result<(), _>>(&read_body(&mut stream).await).unwrap().unwrap_err() {
        OldHandshakeError::Rejected(error) => error,
        OldHandshakeError::Incompatible(message) => panic!("{message}"),
    }
}

#[tokio::test]
async fn an_earlier_client_is_told_to_install_the_new_release() {
    const PERMISSION_DENIED_INDEX: u32 = 3;
    let refusal = fetch_refusal(CLIENT_HELLO).await;
    let OldRpcError::Failed { kind_index, message } = refusal else { panic!("{refusal:?}") };
    assert_eq!(kind_index, PERMISSION_DENIED_INDEX);
    assert!(message.contains("install the cluster's release"), "{message}");
}

#[tokio::test]
async fn an_earlier_node_gets_the_error_of_an_unreachable_peer() {
    let refusal = fetch_refusal(NODE_HELLO).await;
    let OldRpcError::Refused(message) = refusal else { panic!("{refusal:?}") };
    assert!(message.contains("install the cluster's release"), "{message}");
}

#[tokio::test]
async fn an_earlier_node_is_named_as_the_cause_and_known_to_run() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let environment = Environment::from_current_runtime();
    let _node = environment.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            read_body(&mut stream).await;
            stream.write_all(NODE_REFUSAL).await.unwrap();
        }
    });
    let (cluster_id, seeds) = (ClusterId(7), vec![address.clone()]);
    let access =
        ClusterAccess { cluster_id, seeds, token: "node".into(), ..ClusterAccess::default() };
    let pool = ConnectionPool::new(environment, &access, Default::default()).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);

    let error = ClusterRouter::new(pool.clone()).fetch_first_map(deadline).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidArgument);
    assert!(error.message.contains("upgrade and restart all nodes"), "{error}");

    let endpoint = Endpoint { node: None, address: address.as_str().into() };
    let result = pool.call(&endpoint, &GetMapUpdate { known_version: 0 }, deadline).await;
    assert!(matches!(result, Err(RpcError::Refused(_))), "{result:?}");
    assert!(pool.has_found_earlier_release(&address));
}
