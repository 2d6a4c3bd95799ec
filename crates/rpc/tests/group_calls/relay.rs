//! Calls to a mock leader through relays on loopback sockets.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::log::{Change, Commit, CommitRequest, OpenLease, RenewLease, RequestHeader};
use piecelog_proto::membership::ListTokens;
use piecelog_proto::*;
use piecelog_rpc::*;
use piecelog_runtime::Environment;
use piecelog_runtime::sync::Mutex;

use crate::fixture::{GROUP, create_cluster_router, get_deadline, start_relay, start_server};

const LEADER: NodeId = NodeId(1);

/// One leader, and 63 nodes that share the address of one relay.
struct Fixture {
    leader: Server,
    relay: Server,
    client: ClusterRouter,
    /// The role of the sender of each request that the leader has received.
    sender_roles: Arc<Mutex<Vec<Option<Role>>>>,
}

async fn start_fixture() -> Fixture {
    let sender_roles = Arc::new(Mutex::new(Vec::new()));
    let environment = Environment::from_current_runtime();
    let mut router = Router::new(environment.clone());
    router.add_handler(&sender_roles, |roles, request: OpenLease, _, responder| {
        roles.lock().push(responder.peer().grant.get_role());
        responder.respond(Ok(LeaseId(request.group.0.into())));
    });
    router.add_handler(&sender_roles, |roles, _: RenewLease, _, responder| {
        roles.lock().push(responder.peer().grant.get_role());
    });
    let (leader, leader_info) = start_server(&environment, "127.0.0.1:0", LEADER, router).await;
    let mut relay_router = Router::new(environment.clone());
    relay_router.add_handler(&sender_roles, |_, _: ListTokens, _, _| unreachable!());
    let (relay, relay_info, peers) =
        start_relay(&environment, "127.0.0.1:0", NodeId(2), relay_router).await;

    let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
    map.raft_groups.insert(GROUP, vec![LEADER]);
    map.nodes.insert(LEADER, leader_info);
    map.nodes.extend((2..=64).map(|number| (NodeId(number), relay_info.clone())));
    let client = create_cluster_router(&environment, "reader", None);
    peers.install_map(Arc::new(map.clone()));
    client.install_map(Arc::new(map));
    Fixture { leader, relay, client, sender_roles }
}

async fn call_through_relay<R: Request>(
    client: &ClusterRouter,
    request: R,
) -> Result<R::Response, RpcError> {
    let endpoint = Endpoint { node: Some(LEADER), ..client.get_endpoint(NodeId(2)).unwrap() };
    client.pool().call(&endpoint, &request, get_deadline()).await
}

#[tokio::test]
async fn concurrent_requests_arrive_once_and_receive_their_own_responses() {
    let fixture = start_fixture().await;
    let requests = (0..500).map(|number| OpenLease {
        needs_linked_files: false,
        group: GroupId(number),
        client: Default::default(),
        secret: None,
        retry_timeout: Duration::ZERO,
    });
    let calls = requests.map(|request| call_through_relay(&fixture.client, request));
    let leases = futures::future::try_join_all(calls).await.unwrap();
    assert_eq!(leases, Vec::from_iter((0..500).map(LeaseId)));
    assert_eq!(fixture.sender_roles.lock().len(), 500);
}

#[tokio::test]
async fn a_relay_checks_the_role_of_the_client() {
    let fixture = start_fixture().await;
    let header = RequestHeader {
        lease: LeaseId(1).into(),
        sequence: Sequence(0),
        settled: Default::default(),
    };
    let file = FileKey { group: GROUP, id: FileId(1) };
    let commit = Commit { header, file, fence_count: 0, change: Change::Truncate { size: 0 } };
    let error = call_through_relay(&fixture.client, CommitRequest::from(commit)).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "Commit requires the role writer, but the token has the role reader"
    );
}

#[tokio::test]
async fn a_relay_checks_the_role_for_requests_that_it_does_not_batch() {
    let error = call_through_relay(&start_fixture().await.client, ListTokens {}).await.unwrap_err();
    let expected = "ListTokens requires the role admin, but the token has the role reader";
    assert_eq!(error.to_string(), expected);
}

#[tokio::test]
async fn only_an_attempt_that_the_leader_never_received_is_refused() {
    let Fixture { leader, relay: _relay, client, sender_roles } = start_fixture().await;
    let request =
        RenewLease { group: GROUP, lease: LeaseId(1).into(), settled: Default::default() };
    let call_leader = || call_through_relay(&client, request.clone());
    assert!(matches!(call_leader().await, Err(RpcError::Interrupted(_))));
    drop(leader);
    // This attempt may be sent before the relay notices that the connection has closed.
    call_leader().await.unwrap_err();
    assert!(matches!(call_leader().await, Err(RpcError::Refused(_))));
    assert_eq!(sender_roles.lock().len(), 1);
}

#[tokio::test]
async fn a_group_call_continues_directly_when_no_relay_works() {
    let Fixture { leader: _leader, relay, client, sender_roles } = start_fixture().await;
    let request = OpenLease {
        needs_linked_files: false,
        group: GROUP,
        client: Default::default(),
        secret: None,
        retry_timeout: Duration::ZERO,
    };
    client.call_group(GROUP, &request, get_deadline()).await.unwrap();
    drop(relay);
    client.call_group(GROUP, &request, get_deadline()).await.unwrap();
    sender_roles.lock().dedup();
    assert_eq!(*sender_roles.lock(), [Some(Role::Node), Some(Role::Reader)]);
}
