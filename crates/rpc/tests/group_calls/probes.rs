//! When a call asks other members and other relays, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::consensus::{LEADER_WATCH_TIMEOUT, WaitForLeader};
use piecelog_proto::log::OpenLease;
use piecelog_proto::*;
use piecelog_rpc::*;
use piecelog_runtime::sync::Mutex;
use piecelog_sim_platform::{Machine, SimulatedNetwork, Simulation};
use tokio::time::{Instant, sleep};

use crate::fixture::{GROUP, create_cluster_router, get_deadline, start_relay};

const MEMBER_COUNT: usize = 3;
const MIN_RELAY_NODE_COUNT: usize = 64;
const MAX_FAILOVER_DURATION: Duration = Duration::from_millis(400);

/// What the mock members share.
#[derive(Default)]
struct GroupState {
    leader: Option<NodeId>,
    response_delay: Duration,
    follower_request_count: usize,
    /// Whether each request that the leader has received came from a relay.
    leader_requests: Vec<bool>,
    /// The requests that passed through no relay.
    direct_request_count: usize,
    watch_count: usize,
    is_overloaded: bool,
    /// The final answer of the leader, instead of a lease.
    error: Option<Error>,
}

/// The members of the group have the first node IDs, and all nodes are relays.
struct Cluster {
    network: SimulatedNetwork,
    machines: Vec<Machine>,
    group: Arc<Mutex<GroupState>>,
    client: ClusterRouter,
}

fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u64 + 1)
}

fn create_request() -> OpenLease {
    OpenLease {
        needs_linked_files: false,
        group: GROUP,
        client: Default::default(),
        secret: None,
        retry_timeout: Duration::ZERO,
    }
}

async fn open_lease(group: Arc<Mutex<GroupState>>, node: NodeId, responder: Responder<OpenLease>) {
    group.lock().direct_request_count += usize::from(responder.peer().endpoint.is_none());
    let GroupState { leader, response_delay, .. } = *group.lock();
    if leader != Some(node) {
        group.lock().follower_request_count += 1;
        return responder.respond(Err(RpcError::NotLeader { leader }));
    }
    group.lock().leader_requests.push(responder.peer().endpoint.is_some());
    if group.lock().is_overloaded {
        return responder.respond(Err(RpcError::Overloaded));
    }
    sleep(response_delay).await;
    let error = group.lock().error.clone();
    responder.respond(error.map_or(Ok(LeaseId(1)), |error| Err(error.into())));
}

async fn wait_for_leader(
    group: Arc<Mutex<GroupState>>,
    request: WaitForLeader,
) -> Result<Option<NodeId>, RpcError> {
    group.lock().watch_count += 1;
    let deadline = Instant::now() + LEADER_WATCH_TIMEOUT;
    while !request.known.is_news(group.lock().leader) && Instant::now() < deadline {
        sleep(Duration::from_millis(1)).await;
    }
    Ok(group.lock().leader)
}

/// Runs `scenario` once the client has found the leader, which is node 0.
fn run_cluster(node_count: usize, scenario: impl AsyncFnOnce(&Cluster)) {
    Simulation::run(1, async |simulation| {
        let group =
            Arc::new(Mutex::new(GroupState { leader: Some(get_node_id(0)), ..Default::default() }));
        let environment = simulation.add_machine("client").start_process();
        let client = create_cluster_router(&environment, "reader", None);
        let (mut machines, mut servers, mut routers) = (vec![], vec![], vec![client.clone()]);
        let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
        map.raft_groups.insert(GROUP, (0..MEMBER_COUNT).map(get_node_id).collect());
        for index in 0..node_count {
            machines.push(simulation.add_machine(&format!("node-{index}.test")));
            let environment = machines[index].start_process();
            let (node, address) = (get_node_id(index), format!("node-{index}.test:7000"));
            let (mut router, process) = (Router::new(environment.clone()), environment.clone());
            router.add_handler(&group, move |group, _: OpenLease, _, responder| {
                process.spawn(open_lease(group.clone(), node, responder)).detach();
            });
            router.add_async_handler(&group, wait_for_leader);
            let (server, mut info, router) =
                start_relay(&environment, &address, node, router).await;
            info.roles.log = index < MEMBER_COUNT;
            routers.push(router);
            servers.push(server);
            map.nodes.insert(node, info);
        }
        for router in routers {
            router.install_map(Arc::new(map.clone()));
        }
        let cluster = Cluster { network: simulation.network.clone(), machines, group, client };
        cluster.measure_call().await;
        scenario(&cluster).await;
    });
}

impl Cluster {
    async fn measure_call(&self) -> Duration {
        let start_time = Instant::now();
        self.client.call_group(GROUP, &create_request(), get_deadline()).await.unwrap();
        start_time.elapsed()
    }

    /// Returns the indexes of the nodes to which the client has a connection.
    fn list_connected_nodes(&self) -> Vec<usize> {
        let addresses = self.client.pool().list_connected_addresses();
        let map = self.client.get_map();
        let nodes = map.nodes.iter().filter(|(_, info)| addresses.contains(&info.address));
        nodes.map(|(node, _)| node.0 as usize - 1).collect()
    }

    fn replace_leader(&self) {
        self.machines[0].pause_process();
        let mut group = self.group.lock();
        (group.leader, group.response_delay) = (Some(get_node_id(1)), Duration::ZERO);
    }
}

#[test]
fn followers_are_not_probed_while_the_leader_is_overloaded() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        cluster.group.lock().response_delay = Duration::from_millis(600);
        let overload_duration = cluster.measure_call().await;
        let probe_count = cluster.group.lock().follower_request_count;
        assert!(probe_count > 0);

        cluster.group.lock().response_delay = Duration::from_millis(400);
        cluster.measure_call().await;
        assert_eq!(cluster.group.lock().follower_request_count, probe_count);

        sleep(overload_duration).await;
        cluster.replace_leader();
        assert!(cluster.measure_call().await < MAX_FAILOVER_DURATION);
    });
}

#[test]
fn a_client_asks_no_other_node_for_the_map_while_followers_confirm_a_slow_leader() {
    run_cluster(MIN_RELAY_NODE_COUNT - 1, async |cluster| {
        cluster.group.lock().response_delay = Duration::from_secs(30);
        cluster.measure_call().await;
        assert_eq!(cluster.list_connected_nodes(), [0, 1, 2]);
    });
}

#[test]
fn a_slow_leader_that_answers_keepalives_receives_no_duplicate() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        cluster.group.lock().response_delay = Duration::from_secs(30);
        cluster.measure_call().await;
        assert_eq!(cluster.group.lock().leader_requests, [false; 2]);
    });
}

#[test]
fn a_detour_survives_the_failure_of_either_follower_and_ends_with_the_partition() {
    for follower_index in 1..MEMBER_COUNT {
        run_cluster(MEMBER_COUNT, async |cluster| {
            cluster.network.set_link_blocked("client", "node-0.test", true);
            assert!(cluster.measure_call().await < MAX_FAILOVER_DURATION);
            assert!(cluster.measure_call().await < MAX_FAILOVER_DURATION / 10);
            cluster.machines[follower_index].pause_process();
            assert!(cluster.measure_call().await < MAX_FAILOVER_DURATION);
            assert_eq!(cluster.group.lock().leader_requests, [false, true, true, true]);

            cluster.network.set_link_blocked("client", "node-0.test", false);
            sleep(Duration::from_secs(2)).await;
            cluster.group.lock().leader_requests.clear();
            cluster.measure_call().await;
            assert_eq!(cluster.group.lock().leader_requests, [false]);
        });
    }
}

#[test]
fn a_node_is_silent_only_while_it_answers_no_keepalive() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        let timeout = Duration::from_millis(100);
        let (pool, endpoint) =
            (cluster.client.pool(), cluster.client.get_endpoint(get_node_id(0)).unwrap());
        cluster.group.lock().response_delay = Duration::from_secs(60);
        let check_silence =
            || pool.probe_connection(&endpoint.address, timeout) == ConnectionState::Silent;
        let check_silence_after_request = async || {
            let request = OpenLease {
                needs_linked_files: false,
                group: GROUP,
                client: Default::default(),
                secret: None,
                retry_timeout: Duration::ZERO,
            };
            let _call = pool.call(&endpoint, &request, get_deadline());
            sleep(timeout).await;
            assert!(!check_silence());
            sleep(timeout).await;
            check_silence()
        };
        assert!(!check_silence_after_request().await);
        cluster.machines[0].pause_process();
        assert!(check_silence_after_request().await);
        cluster.machines[0].resume_process();
        assert!(!check_silence_after_request().await);
    });
}

#[test]
fn a_held_call_fails_soon_after_its_node_has_lost_power() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        let (pool, endpoint) =
            (cluster.client.pool(), cluster.client.get_endpoint(get_node_id(0)).unwrap());
        let response_delay = Duration::from_secs(60);
        cluster.group.lock().response_delay = response_delay;
        let (request, start_time) = (
            OpenLease {
                needs_linked_files: false,
                group: GROUP,
                client: Default::default(),
                secret: None,
                retry_timeout: Duration::ZERO,
            },
            Instant::now(),
        );
        let call = pool.call(&endpoint, &request, start_time + response_delay);
        // The node answers a keepalive meanwhile.
        sleep(Duration::from_secs(5)).await;
        cluster.machines[0].cut_power();
        assert!(matches!(call.await, Err(RpcError::Interrupted(_))));
        assert!(start_time.elapsed() < Duration::from_secs(20), "{:?}", start_time.elapsed());
    });
}

#[test]
fn a_call_that_has_left_its_relay_finds_a_new_leader_quickly() {
    run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
        let relay_index = cluster.list_connected_nodes()[0];
        assert!(relay_index >= MEMBER_COUNT);
        cluster.machines[relay_index].pause_process();
        cluster.replace_leader();
        let duration = cluster.measure_call().await;
        assert!(duration < MAX_FAILOVER_DURATION, "{duration:?}");
    });
}

#[test]
fn a_call_keeps_using_relays_during_a_long_election() {
    run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
        cluster.group.lock().leader = None;
        let elect_leader = async {
            sleep(Duration::from_secs(5)).await;
            cluster.group.lock().leader = Some(get_node_id(1));
        };
        tokio::join!(cluster.measure_call(), elect_leader);
        assert_eq!(cluster.group.lock().direct_request_count, 0);
    });
}

#[test]
fn an_election_does_not_multiply_the_requests_of_waiting_calls() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        const CALL_COUNT: usize = 20;
        cluster.group.lock().leader = None;
        let elect_leader = async {
            sleep(Duration::from_millis(500)).await;
            cluster.group.lock().leader = Some(get_node_id(1));
        };
        let calls = futures::future::join_all((0..CALL_COUNT).map(|_| cluster.measure_call()));
        tokio::join!(calls, elect_leader);
        let request_count = cluster.group.lock().follower_request_count;
        assert!(
            request_count <= 2 * MEMBER_COUNT * CALL_COUNT,
            "{CALL_COUNT} calls sent {request_count} requests during one election"
        );
    });
}

/// Returns how long the calls take after `outage`, and how many requests the members receive.
async fn measure_outage(
    cluster: &Cluster,
    call_count: usize,
    outage: Duration,
) -> (Duration, usize) {
    let start_time = Instant::now();
    let end_outage = async {
        sleep(outage).await;
        let mut group = cluster.group.lock();
        (group.leader, group.is_overloaded) = (group.leader.or(Some(get_node_id(1))), false);
    };
    let calls = futures::future::join_all((0..call_count).map(|_| cluster.measure_call()));
    tokio::join!(calls, end_outage);
    let group = cluster.group.lock();
    let count = group.follower_request_count + group.watch_count + group.leader_requests.len();
    (start_time.elapsed() - outage, count)
}

#[test]
fn a_single_call_waits_for_an_election_without_polling() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        cluster.group.lock().leader = None;
        let (delay, request_count) = measure_outage(cluster, 1, Duration::from_millis(400)).await;
        assert!(delay < Duration::from_millis(20), "{delay:?}");
        assert!(request_count <= 2 * MEMBER_COUNT + 2, "{request_count}");
    });
}

#[test]
fn the_requests_of_a_long_outage_do_not_grow_with_the_backlog() {
    const CALL_COUNT: usize = 200;
    for is_overloaded in [false, true] {
        let mut request_counts = Vec::new();
        for seconds in [10, 20] {
            run_cluster(MEMBER_COUNT, async |cluster| {
                cluster.group.lock().is_overloaded = is_overloaded;
                cluster.group.lock().leader.take_if(|_| !is_overloaded);
                let (delay, request_count) =
                    measure_outage(cluster, CALL_COUNT, Duration::from_secs(seconds)).await;
                assert!(delay < Duration::from_millis(1100), "{delay:?}");
                request_counts.push(request_count);
            });
        }
        assert!(request_counts[1] < request_counts[0] + CALL_COUNT, "{request_counts:?}");
    }
}

#[test]
fn a_backlog_of_failing_calls_ends_as_soon_as_one_of_successful_calls() {
    run_cluster(MEMBER_COUNT, async |cluster| {
        let leader = cluster.group.lock().leader.take();
        cluster.group.lock().error = Some(Error::new(ErrorKind::Conflict, "a final answer"));
        let request = create_request();
        let deadline = Instant::now() + Duration::from_secs(60);
        let calls = (0..200).map(|_| cluster.client.call_group(GROUP, &request, deadline));
        let end_outage = async {
            sleep(Duration::from_secs(10)).await;
            cluster.group.lock().leader = leader;
            Instant::now()
        };
        let (results, end_time) = tokio::join!(futures::future::join_all(calls), end_outage);
        assert!(end_time.elapsed() < Duration::from_millis(1100), "{:?}", end_time.elapsed());
        for result in results {
            assert_eq!(Error::from(result.unwrap_err()).kind, ErrorKind::Conflict);
        }
    });
}

#[test]
fn a_relay_merges_the_watches_of_its_calls() {
    run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
        cluster.group.lock().leader = None;
        measure_outage(cluster, 100, Duration::from_millis(400)).await;
        assert_eq!(cluster.group.lock().watch_count, MEMBER_COUNT);
    });
}

#[test]
fn a_growing_backlog_at_the_leader_causes_no_duplicate_and_no_change_of_relay() {
    const CALL_COUNT: u32 = 60;
    run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
        let relays = cluster.list_connected_nodes();
        let calls = (0..CALL_COUNT).map(async |index| {
            sleep(Duration::from_millis(500) * index).await;
            cluster.group.lock().response_delay = Duration::from_millis(200) * index;
            cluster.measure_call().await
        });
        futures::future::join_all(calls).await;
        assert_eq!(cluster.group.lock().leader_requests.len() as u32, 1 + CALL_COUNT);
        assert_eq!(cluster.list_connected_nodes(), relays);
    });
}

#[test]
fn all_long_polls_reach_a_new_leader_although_it_answers_none() {
    const POLL_COUNT: usize = 20;
    for (node_count, is_killed) in
        [(MEMBER_COUNT, false), (MEMBER_COUNT, true), (MIN_RELAY_NODE_COUNT, false)]
    {
        run_cluster(node_count, async |cluster| {
            cluster.group.lock().response_delay = Duration::from_secs(30);
            let request = create_request();
            let polls =
                (0..POLL_COUNT).map(|_| cluster.client.poll_group(GROUP, &request, get_deadline()));
            let replace_leader = async {
                sleep(Duration::from_secs(10)).await;
                match is_killed {
                    true => cluster.machines[0].kill_process(),
                    false => cluster.machines[0].pause_process(),
                }
                cluster.group.lock().leader = Some(get_node_id(1));
                cluster.group.lock().leader_requests.clear();
                sleep(Duration::from_secs(3)).await;
            };
            tokio::select! {
                results = futures::future::join_all(polls) => panic!("the polls ended: {results:?}"),
                () = replace_leader => {}
            }
            assert_eq!(cluster.group.lock().leader_requests.len(), POLL_COUNT);
        });
    }
}

#[test]
fn all_calls_leave_a_relay_that_is_cut_off_from_the_leader_alone() {
    for interval in [20, 200, 600].map(Duration::from_millis) {
        run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
            let relay = format!("node-{}.test", cluster.list_connected_nodes()[0]);
            cluster.network.set_link_blocked(&relay, "node-0.test", true);
            let calls = (0..50).map(async |index| {
                sleep(interval * index).await;
                cluster.measure_call().await
            });
            let durations = futures::future::join_all(calls).await;
            let max_duration = *durations.iter().max().unwrap();
            assert!(max_duration < Duration::from_millis(1200), "{interval:?}: {durations:?}");
            assert_eq!(cluster.group.lock().direct_request_count, 0);
        });
    }
}

#[test]
fn a_slow_leader_receives_no_more_duplicates_of_failing_calls_than_of_successful_ones() {
    const CALL_COUNT: u32 = 500;
    for error in [None, Some(Error::new(ErrorKind::Conflict, "a final answer"))] {
        run_cluster(MIN_RELAY_NODE_COUNT, async |cluster| {
            cluster.group.lock().response_delay = Duration::from_millis(1500);
            cluster.group.lock().error = error.clone();
            let calls = (0..CALL_COUNT).map(async |index| {
                sleep(Duration::from_millis(20) * index).await;
                let request = create_request();
                let result = cluster.client.call_group(GROUP, &request, get_deadline()).await;
                assert_eq!(result.err().map(Error::from), error);
            });
            futures::future::join_all(calls).await;
            let request_count = cluster.group.lock().leader_requests.len() as u32;
            assert!(request_count <= CALL_COUNT * 105 / 100, "{error:?}: {request_count} requests");
        });
    }
}
