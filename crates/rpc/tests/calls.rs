//! Calls between a pool and servers on loopback sockets.
#![cfg(test)]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{ClusterId, ErrorKind, NodeId, Role, RpcError, define_methods, format_error};
use piecelog_rpc::*;
use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{DataSource, Environment, FileRange, OpenMode};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

#[derive(Serialize, Deserialize)]
struct Echo(u64);
#[derive(Serialize, Deserialize)]
struct MalformedEcho(u64, u64);
#[derive(Serialize, Deserialize)]
struct Hold;
#[derive(Serialize, Deserialize)]
struct Privileged;
/// Returns each `(offset, length)` of a file, followed by the payload of the request.
#[derive(Serialize, Deserialize)]
struct ReadFile(PathBuf, Vec<(u64, usize)>);

define_methods! {
    1, Reader: Echo => u64;
    1, Reader: MalformedEcho => u64;
    2, Reader: Hold => ();
    3, Node: Privileged => ();
    4, Reader: ReadFile => ();
}

#[derive(Default)]
struct TestAuthenticator {
    min_format_version: Mutex<u32>,
}

impl Authenticator for TestAuthenticator {
    fn authenticate(&self, token: &Secret) -> Result<Arc<Grant>, RpcError> {
        match token.as_str() {
            "writer" => Ok(Grant::new(Role::Writer)),
            "node" => Ok(Grant::new(Role::Node)),
            _ => Err(format_error!(PermissionDenied, "the token is not valid").into()),
        }
    }

    fn check_node_format(&self, format_version: u32) -> Result<(), RpcError> {
        let is_supported = format_version >= *self.min_format_version.lock();
        if is_supported { Ok(()) } else { Err(format_error!(PermissionDenied, "too old").into()) }
    }
}

struct Fixture {
    server: Server,
    authenticator: Arc<TestAuthenticator>,
    access: ClusterAccess,
    endpoint: Endpoint,
    held: Arc<Mutex<Vec<Responder<Hold>>>>,
}

async fn start_server(use_tls: bool, options: ServerOptions) -> Fixture {
    let environment = Environment::from_current_runtime();
    let authority = use_tls.then(|| CertificateAuthority::generate().unwrap());
    let listener = environment.network().listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().unwrap();
    let held = Arc::new(Mutex::new(Vec::new()));
    let mut router = Router::new(environment);
    router.add_handler(&held, |_, Echo(value), payload, responder| {
        responder.respond_with_payload(value, payload)
    });
    router.add_handler(&held, |held, Hold, _, responder| held.lock().push(responder));
    router.add_async_handler(&held, async |_, Privileged| Ok(()));
    router.add_handler(&held, |_, request, separator, responder| {
        Environment::from_current_runtime().spawn(read_file(request, separator, responder)).detach()
    });
    let identity = ServerIdentity {
        cluster_id: ClusterId(7),
        node_id: NodeId(1),
        certificate: authority
            .as_ref()
            .map(|authority| authority.issue_node_certificate().unwrap()),
    };
    let authenticator = Arc::<TestAuthenticator>::default();
    Fixture {
        server: Server::start(listener, identity, authenticator.clone(), router, options).unwrap(),
        endpoint: Endpoint { node: Some(NodeId(1)), address: address.as_str().into() },
        access: ClusterAccess {
            cluster_id: ClusterId(7),
            seeds: vec![address],
            token: "writer".into(),
            ca_certificate: authority.map(|authority| authority.certificate),
            site: None,
        },
        held,
        authenticator,
    }
}

async fn read_file(request: ReadFile, separator: Bytes, responder: Responder<ReadFile>) {
    let environment = Environment::from_current_runtime();
    let file = environment.file_system().open_file(&request.0, OpenMode::Existing).await.unwrap();
    let sources = request.1.into_iter().flat_map(|(offset, length)| {
        let range = FileRange { file: file.clone(), offset, length };
        [DataSource::File(range), DataSource::Memory(separator.clone())]
    });
    responder.respond_with_payload((), Payload::from_iter(sources));
}

fn create_pool(access: &ClusterAccess) -> ConnectionPool {
    ConnectionPool::new(Environment::from_current_runtime(), access, PoolOptions::default())
        .unwrap()
}

fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

fn get_error_kind<T>(result: Result<T, RpcError>) -> ErrorKind {
    match result {
        Err(RpcError::Failed(error)) => error.kind,
        _ => panic!("expected RpcError::Failed, got {:?}", result.err()),
    }
}

#[tokio::test]
async fn concurrent_calls_receive_their_own_responses() {
    for use_tls in [false, true] {
        let fixture = start_server(use_tls, ServerOptions::default()).await;
        let pool = create_pool(&fixture.access);
        let calls = [0, 1, 4096, 16_384, 100_000, 5 << 20, 3].map(|length: u64| {
            let payload: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
            let call = pool.call_with_payload(
                &fixture.endpoint,
                &Echo(length),
                payload.clone(),
                get_deadline(),
            );
            (call, (length, payload))
        });
        for (call, expected) in calls {
            assert!(call.await.unwrap() == expected);
        }
    }
}

#[tokio::test]
async fn wrong_credentials_fail_with_their_cause() {
    let fixture = start_server(true, ServerOptions::default()).await;
    let access = || fixture.access.clone();
    let other_ca = Some(CertificateAuthority::generate().unwrap().certificate);
    for (access, kind, cause) in [
        (
            ClusterAccess { ca_certificate: None, ..access() },
            ErrorKind::InvalidArgument,
            "requires TLS",
        ),
        (ClusterAccess { token: "wrong".into(), ..access() }, ErrorKind::PermissionDenied, "token"),
        (
            ClusterAccess { cluster_id: ClusterId(8), ..access() },
            ErrorKind::InvalidArgument,
            "cluster_id",
        ),
        (
            ClusterAccess { ca_certificate: other_ca, ..access() },
            ErrorKind::InvalidArgument,
            "ca_certificate",
        ),
    ] {
        let router = ClusterRouter::new(create_pool(&access));
        let error = router.fetch_first_map(get_deadline()).await.unwrap_err();
        assert!(error.kind == kind && error.message.contains(cause), "{error:?}");
    }
}

#[tokio::test]
async fn invalid_requests_are_rejected_and_the_connection_stays_usable() {
    let Fixture { access, endpoint, server: _server, .. } =
        start_server(true, ServerOptions::default()).await;
    let pool = create_pool(&access);
    assert_eq!(
        get_error_kind(pool.call(&endpoint, &Privileged, get_deadline()).await),
        ErrorKind::PermissionDenied
    );
    assert_eq!(
        get_error_kind(pool.call(&endpoint, &MalformedEcho(1, 2), get_deadline()).await),
        ErrorKind::InvalidArgument
    );
    let predecessor = Endpoint { node: Some(NodeId(2)), ..endpoint.clone() };
    assert!(matches!(
        pool.call(&predecessor, &Echo(1), get_deadline()).await,
        Err(RpcError::Refused(_))
    ));
    let oversized = Bytes::from(vec![0; piecelog_proto::limits::MAX_PAYLOAD_BYTES + 1]);
    let result = pool.call_with_payload(&endpoint, &Echo(1), oversized, get_deadline()).await;
    assert_eq!(get_error_kind(result), ErrorKind::InvalidArgument);
    assert_eq!(pool.call(&endpoint, &Echo(5), get_deadline()).await, Ok(5));
}

#[tokio::test]
async fn revocation_applies_to_an_open_connection() {
    let fixture = start_server(true, ServerOptions::default()).await;
    let pool = create_pool(&fixture.access);
    pool.notify(&fixture.endpoint, &Hold, Payload::default()).unwrap();
    pool.call(&fixture.endpoint, &Echo(1), get_deadline()).await.unwrap();
    fixture.held.lock()[0].peer().grant.revoke();
    let result = pool.call(&fixture.endpoint, &Echo(1), get_deadline()).await;
    assert_eq!(get_error_kind(result), ErrorKind::PermissionDenied);
}

#[tokio::test]
async fn a_later_format_version_is_required_only_of_nodes() {
    let fixture = start_server(true, ServerOptions::default()).await;
    let node_access = ClusterAccess { token: "node".into(), ..fixture.access.clone() };
    let call =
        async |access| create_pool(access).call(&fixture.endpoint, &Echo(1), get_deadline()).await;
    *fixture.authenticator.min_format_version.lock() = piecelog_proto::FORMAT_VERSION;
    call(&node_access).await.unwrap();
    *fixture.authenticator.min_format_version.lock() += 1;
    assert_eq!(get_error_kind(call(&node_access).await), ErrorKind::PermissionDenied);
    call(&fixture.access).await.unwrap();
}

#[tokio::test]
async fn only_requests_that_were_not_sent_are_refused() {
    let Fixture { access, endpoint, server, held: _held, .. } =
        start_server(true, ServerOptions::default()).await;
    let pool = create_pool(&access);
    let sent_call = pool.call(&endpoint, &Hold, get_deadline());
    pool.call(&endpoint, &Echo(1), get_deadline()).await.unwrap();
    drop(server);
    assert!(matches!(sent_call.await, Err(RpcError::Interrupted(_))));

    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = silent_listener.local_addr().unwrap().to_string().into();
    let deadline = Instant::now() + Duration::from_millis(50);
    let result = pool.call(&Endpoint { node: None, address }, &Hold, deadline).await;
    assert!(matches!(result, Err(RpcError::Refused(_))));
}

#[tokio::test]
async fn malformed_and_oversized_frames_get_an_error_that_names_the_cause() {
    let fixture = start_server(false, ServerOptions::default()).await;
    for (header_byte, cause) in [(0x00, "checksum mismatch"), (0xFF, "exceeds the limit")] {
        let mut stream = TcpStream::connect(&*fixture.endpoint.address).await.unwrap();
        stream.write_all(&[header_byte; 30]).await.unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        assert!(String::from_utf8_lossy(&response).contains(cause));
    }
    assert_eq!(
        create_pool(&fixture.access).call(&fixture.endpoint, &Echo(5), get_deadline()).await,
        Ok(5)
    );
}

#[tokio::test]
async fn idle_connections_and_clients_cannot_take_the_slots_of_nodes() {
    let options = ServerOptions {
        max_client_connection_count: 1,
        max_handshake_count: 4,
        ..ServerOptions::default()
    };
    let Fixture { access, endpoint, server, .. } = start_server(true, options).await;
    let mut idle_streams = Vec::new();
    for _ in 0..50 {
        idle_streams.push(TcpStream::connect(&*endpoint.address).await.unwrap());
    }
    let node_access = ClusterAccess { token: "node".into(), ..access.clone() };
    let pools = [&access, &access, &node_access].map(create_pool);
    for (pool, is_accepted) in pools.iter().zip([true, false, true]) {
        assert_eq!(pool.call(&endpoint, &Echo(1), get_deadline()).await.is_ok(), is_accepted);
    }
    assert!(server.count_connections() <= 7);
}

#[tokio::test]
async fn file_ranges_are_sent_in_order_and_padded_beyond_the_end_of_the_file() {
    let content: Vec<u8> = (0..9 << 20).map(|index: u32| (index % 251) as u8).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &content).unwrap();
    let end = content.len();
    let request = ReadFile(file.path().into(), vec![(7, end - 7), (end as u64 - 2, 5), (3, 0)]);
    let expected = [&content[7..], b"-", &content[end - 2..], b"\0\0\0--"].concat();
    for use_tls in [false, true] {
        let fixture = start_server(use_tls, ServerOptions::default()).await;
        let pool = create_pool(&fixture.access);
        let separator = Bytes::from_static(b"-");
        let call = pool.call_with_payload(&fixture.endpoint, &request, separator, get_deadline());
        assert!(call.await.unwrap().1 == expected, "use_tls {use_tls}");
    }
}
