//! A client that reaches every node but one leader, in virtual time.

use std::time::Duration;

use piecelog_admin::{collect_cluster_status, fetch_settings, verify_path};
use piecelog_client::{Bytes, Client, ClientOptions, File, VersionSelector};
use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::publication::NewTag;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, assign_roles, create_spec, run_unstarted};

const MAX_DURATION: Duration = Duration::from_secs(1);
const DATA: &[u8] = &[7; 100_000];

struct Scenario<'a> {
    cluster: &'a TestCluster,
    client: Client,
    file: File,
    /// The group whose leader becomes unreachable.
    group: GroupId,
}

/// Runs `test` for the root group and a log group, in a cluster of three nodes, in one with
/// separate roles, and with the relays of a large cluster.
fn run_scenarios(test: impl AsyncFn(&Scenario<'_>)) {
    for (node_count, min_relay_node_count) in [(3, usize::MAX), (8, usize::MAX), (8, 0), (3, 0)] {
        let mut spec = create_spec(node_count);
        for (index, node) in spec.nodes.iter_mut().enumerate().filter(|_| node_count > 3) {
            node.roles = NodeRoles { log: index < 4, storage: index >= 4 };
        }
        run_unstarted(1, spec, async |cluster| {
            cluster.start_nodes(0..node_count).await;
            cluster.wait_until_ready().await;
            let options = ClientOptions { min_relay_node_count, ..Default::default() };
            let (environment, access) =
                (cluster.environment.clone(), cluster.configs.client.clone());
            let client = Client::connect(environment, access, options).await.unwrap();
            let file = client.create("/grid", false).await.unwrap();
            file.write(0, DATA.into()).await.unwrap();
            for group in [GroupId::ROOT, file.key().group] {
                println!("{node_count} nodes, relays from {min_relay_node_count}, group {group}");
                test(&Scenario { cluster, client: client.clone(), file: file.clone(), group })
                    .await;
            }
        });
    }
}

impl Scenario<'_> {
    async fn find_leader_name(&self) -> String {
        let groups = collect_cluster_status(&self.client).await.raft_groups;
        groups.into_iter().find(|group| group.id == self.group).unwrap().leader.unwrap()
    }

    /// Returns the duration of `operation`, during which the leader is unreachable.
    async fn run_in_partition<T>(&self, operation: impl Future<Output = T>) -> Duration {
        let (leader, network) = (self.find_leader_name().await, &self.cluster.simulation.network);
        let set_blocked = |is_blocked| {
            network.set_link_blocked("client", &leader, is_blocked);
            network.set_link_blocked(&leader, "client", is_blocked);
        };
        set_blocked(true);
        let start_time = Instant::now();
        Box::pin(operation).await;
        let duration = start_time.elapsed();
        set_blocked(false);
        sleep(Duration::from_secs(3)).await;
        duration
    }

    async fn check_duration<T>(&self, name: &str, operation: impl Future<Output = T>) {
        let duration = self.run_in_partition(operation).await;
        println!("{name}: {duration:?}");
        assert!(duration < MAX_DURATION, "{name} took {duration:?}");
    }
}

#[test]
fn the_first_call_of_each_kind_succeeds_within_a_second() {
    run_scenarios(async |scenario| {
        let Scenario { cluster, client, file, .. } = scenario;
        let tag = NewTag { name: "step".into(), replace: true, ..NewTag::default() };
        let read_pinned_version = async |file: &File| {
            let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
            assert_eq!(snapshot.read(0, DATA.len() as u64).await.unwrap(), DATA);
        };
        let change_namespace = async {
            client.create("/new", false).await.unwrap();
            client.remove("/new").await.unwrap();
            assert_eq!(client.list("/").await.unwrap().len(), 1);
        };
        let use_new_client = async {
            let file = cluster.connect_client().await.open("/grid").await.unwrap();
            file.write(0, DATA.into()).await.unwrap();
            read_pinned_version(&file).await;
        };
        let add_tag = async { file.add_collective_tag(tag, 0, 1, None).await.unwrap() };
        let run_fsck = async {
            assert!(verify_path(client, "/", |_| {}).await.unwrap().damaged_files.is_empty());
        };
        scenario.check_duration("write", async { file.write(0, DATA.into()).await.unwrap() }).await;
        scenario.check_duration("read", read_pinned_version(file)).await;
        scenario.check_duration("new client", use_new_client).await;
        scenario.check_duration("namespace", change_namespace).await;
        scenario.check_duration("collective tag", add_tag).await;
        scenario.check_duration("status", scenario.find_leader_name()).await;
        scenario.check_duration("settings", async { fetch_settings(client).await.unwrap() }).await;
        scenario.check_duration("fsck", run_fsck).await;
    });
}

#[test]
fn an_open_long_poll_sees_a_new_version_within_a_second() {
    run_scenarios(async |scenario| {
        let Scenario { cluster, file, group, .. } = scenario;
        let environment =
            cluster.simulation.add_machine(&format!("writer-{group}")).start_process();
        let writer =
            Client::connect(environment, cluster.configs.client.clone(), Default::default());
        let writer = writer.await.unwrap().open("/grid").await.unwrap();
        for delay_ms in [0, 700, 760, 3100] {
            let selector = VersionSelector::Number(file.stat().await.unwrap().version.next());
            let file = file.clone();
            let poll = cluster
                .environment
                .spawn(async move { file.wait_for_version(selector, None).await });
            sleep(Duration::from_millis(delay_ms)).await;
            let publish_version = async {
                let expected = writer.write(0, DATA.into()).await.unwrap();
                assert_eq!(poll.await.unwrap(), expected);
            };
            scenario.check_duration("long poll", publish_version).await;
        }
    });
}

#[test]
fn a_pin_outlasts_a_long_partition_in_which_every_call_stays_fast() {
    run_scenarios(async |scenario| {
        let Scenario { client, file, .. } = scenario;
        file.write(0, DATA.into()).await.unwrap();
        let lease_id = file.fetch_lease_id().await.unwrap();
        let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
        let overwrite_file = async {
            for index in 0..100 {
                let (data, start_time) = (Bytes::from(vec![index; DATA.len()]), Instant::now());
                client.open("/grid").await.unwrap().write(0, data.clone()).await.unwrap();
                assert_eq!(file.read(0, DATA.len() as u64).await.unwrap().data, data);
                let limit = if index == 0 { MAX_DURATION } else { MAX_DURATION / 10 };
                assert!(start_time.elapsed() < limit, "round {index}: {:?}", start_time.elapsed());
                sleep(Duration::from_millis(300)).await;
            }
            assert_eq!(snapshot.read(0, DATA.len() as u64).await.unwrap(), DATA);
            assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
        };
        scenario.run_in_partition(overwrite_file).await;
    });
}

/// Returns the duration of a commit while all relays are paused, after a write of `first_data`.
fn measure_commit_with_paused_relays(first_data: &'static [u8]) -> Duration {
    // With 32 storage nodes, no log node is a relay.
    let (mut spec, mut duration) = (create_spec(35), Duration::MAX);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..35).await;
        cluster.wait_until_ready().await;
        let options = ClientOptions { min_relay_node_count: 0, ..Default::default() };
        let mut access = cluster.configs.client.clone();
        access.seeds.truncate(3);
        let client = Client::connect(cluster.environment.clone(), access, options).await.unwrap();
        let file = client.create("/grid", false).await.unwrap();
        file.append(first_data.into()).await.unwrap();
        cluster.machines[3..].iter().for_each(|machine| machine.pause_process());
        let start_time = Instant::now();
        file.append("inline".into()).await.unwrap();
        duration = start_time.elapsed();
    });
    duration
}

#[test]
fn each_paused_relay_delays_a_call_by_100_ms() {
    // The upload connects the client to six relays.
    let duration = measure_commit_with_paused_relays(DATA);
    assert!(duration < Duration::from_millis(600), "four relays took {duration:?}");
}

#[test]
#[should_panic(expected = "relays without a connection took")]
fn a_paused_relay_is_left_after_100_ms_during_its_handshake() {
    let duration = measure_commit_with_paused_relays(b"inline");
    assert!(duration < Duration::from_millis(600), "relays without a connection took {duration:?}");
}
