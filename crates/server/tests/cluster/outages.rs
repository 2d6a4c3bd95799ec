//! An outage expires nothing, and failovers do not keep the lease of a dead client.

use std::future::ready;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, File};
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::log::locks::{Lock, LockKind, LockMode, SetLock};
use piecelog_proto::log::{RequestHeader, VersionSelector};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ByteRange, ErrorKind, GroupId, Sequence, Version};
use piecelog_sim_platform::{DiskFaults, Machine};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, run_cluster};
use crate::log_service::{call_log, create_tag, open_lease, renew_lease, stop_leader};

const TTL: Duration = Duration::from_secs(10);
const OUTAGE: Duration = Duration::from_secs(20);
pub const LOCK: Lock = Lock {
    kind: LockKind::Fcntl,
    owner: 1,
    process_id: 1,
    range: ByteRange { start: 0, end: 10 },
    mode: LockMode::Exclusive,
    is_ofd_wait: false,
};

async fn pause_nodes(cluster: &TestCluster) {
    cluster.machines.iter().for_each(Machine::pause_process);
    sleep(OUTAGE).await;
    cluster.machines.iter().for_each(Machine::resume_process);
}

/// Returns once every delayed operation has ended.
async fn stall_disks(cluster: &TestCluster) {
    for max_latency in [3 * OUTAGE, DiskFaults::default().max_latency] {
        for machine in &cluster.machines {
            machine.disk().update_faults(|faults| faults.max_latency = max_latency);
        }
        sleep(3 * OUTAGE).await;
    }
}

async fn set_lease_timeout(cluster: &TestCluster, seconds: u64) {
    let (client, timeout) = (cluster.connect_client().await, Duration::from_secs(seconds));
    piecelog_admin::update_settings(&client, |settings| settings.lease_timeout = timeout)
        .await
        .unwrap();
    sleep(Duration::from_secs(2)).await;
}

async fn restart_nodes(cluster: &mut TestCluster, delay: Duration) {
    cluster.machines.iter().for_each(Machine::kill_process);
    sleep(delay).await;
    cluster.start_nodes(0..3).await;
}

pub async fn restart_leader(cluster: &mut TestCluster, client: &Client, file: &File) {
    let index = stop_leader(cluster, client, file).await;
    cluster.start_nodes([index]).await;
}

/// Returns a file whose versions 1 to 3 are retained for [`TTL`]: by a tag, a pin and the window.
async fn create_expiring_file(client: &Client) -> File {
    let file = client.create("/file", false).await.unwrap();
    file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
    file.truncate(1).await.unwrap();
    let tag = NewTag { ttl: Some(TTL), ..create_tag("first") };
    file.add_tag(tag, VersionSelector::Latest).await.unwrap();
    file.truncate(2).await.unwrap();
    let pin = AddTimedPin { file: file.key(), selector: VersionSelector::Latest, duration: TTL };
    call_log(client, &file, &pin).await.unwrap();
    file.truncate(3).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    file.set_retention(Some(TTL), None).await.unwrap();
    file.truncate(4).await.unwrap();
    file
}

async fn check_read_errors(file: &File, expected: Option<ErrorKind>) {
    for version in [1, 2, 3].map(Version) {
        let result = file.read_version(0, 0, VersionSelector::Number(version)).await;
        assert_eq!(result.err().map(|error| error.kind), expected, "version {version}");
    }
}

#[test]
fn pause_of_all_nodes_expires_no_tag_pin_version_or_collective_tag() {
    run_cluster(3, async |cluster, client| {
        let file = create_expiring_file(client).await;
        let join_tag = |rank| file.add_collective_tag(create_tag("step"), rank, 2, Some(TTL));
        let last_rank = async {
            sleep(Duration::from_secs(1)).await;
            pause_nodes(cluster).await;
            sleep(Duration::from_secs(2)).await;
            check_read_errors(&file, None).await;
            join_tag(1).await
        };
        assert_eq!(futures::join!(join_tag(0), last_rank), (Ok(Version(4)), Ok(Version(4))));
        sleep(TTL).await;
        check_read_errors(&file, Some(ErrorKind::VersionExpired)).await;
    });
}

#[test]
fn stall_of_the_log_disks_ends_no_lease() {
    run_cluster(3, async |cluster, client| {
        let file = create_expiring_file(client).await;
        let lease_id = file.fetch_lease_id().await.unwrap();
        stall_disks(cluster).await;
        assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
    });
}

/// Returns a file that has no path, and the request that holds it.
async fn create_unlinked_file(client: &Client) -> (File, HoldFiles) {
    let file = client.create("/unlinked", false).await.unwrap();
    let hold = HoldFiles { holder: 1, revision: 1, files: vec![file.key()], ..Default::default() };
    call_root(client, hold.clone()).await.unwrap();
    client.remove("/unlinked").await.unwrap();
    (file, hold)
}

#[test]
fn stall_of_the_log_disks_ends_no_hold() {
    run_cluster(3, async |cluster, client| {
        let (file, mut hold) = create_unlinked_file(client).await;
        // Like a mount that opens and closes other files, it waits for each answer.
        let renew_hold = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                hold.revision += 1;
                let deadline = Instant::now() + 3 * OUTAGE;
                let _ = client.router().call_group(GroupId::ROOT, &hold, deadline).await;
            }
        };
        tokio::select! {
            biased;
            () = stall_disks(cluster) => {}
            _ = renew_hold => {}
        }
        assert_eq!(file.truncate(0).await, Ok(Version(1)));
    });
}

#[test]
fn repeated_failovers_end_only_the_lease_of_a_dead_client() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let lease_id = file.fetch_lease_id().await.unwrap();
        let lease = open_lease(client, &file).await.into();
        let header = RequestHeader { lease, sequence: Sequence(0), settled: Default::default() };
        let request = SetLock { header, file: file.key(), lock: LOCK, poll_timeout: None };
        assert_eq!(call_log(client, &file, &request).await, Ok(true));
        let end_time = Instant::now() + Duration::from_secs(120);
        while Instant::now() < end_time {
            restart_leader(cluster, client, &file).await;
            sleep(Duration::from_secs(7)).await;
        }
        assert_eq!(file.set_lock(LOCK, ready(())).await, Ok(true));
        assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
    });
}

#[test]
fn restart_does_not_shorten_the_delay_of_a_lower_lease_timeout() {
    run_cluster(3, async |cluster, client| {
        set_lease_timeout(cluster, 60).await;
        let (file, _) = create_unlinked_file(client).await;
        let lease = open_lease(client, &file).await;
        set_lease_timeout(cluster, 2).await;
        restart_nodes(cluster, Duration::ZERO).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(renew_lease(client, &file, lease).await, Ok(()));
        assert_eq!(file.truncate(0).await, Ok(Version(1)));
    });
}

#[test]
fn very_long_lease_timeout_is_lowered_within_minutes() {
    run_cluster(3, async |cluster, client| {
        set_lease_timeout(cluster, 30 * 86_400).await;
        let file = cluster.connect_client().await.open("/sentinel").await.unwrap();
        let lease_id = file.fetch_lease_id().await.unwrap();
        let abandoned_lease = open_lease(client, &file).await;
        set_lease_timeout(cluster, 10).await;
        sleep(Duration::from_secs(320)).await;
        assert!(renew_lease(client, &file, abandoned_lease).await.is_err());
        assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
    });
}

#[test]
fn client_without_a_lease_adopts_a_lower_lease_timeout() {
    run_cluster(3, async |cluster, _| {
        set_lease_timeout(cluster, 16).await;
        let file = cluster.connect_client().await.open("/sentinel").await.unwrap();
        set_lease_timeout(cluster, 1).await;
        sleep(Duration::from_secs(40)).await;
        let lease_id = file.fetch_lease_id().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
    });
}

#[test]
fn first_commits_of_a_leader_have_its_wall_time() {
    run_cluster(3, async |cluster, client| {
        let file = &client.create("/file", false).await.unwrap();
        // Slow disks lengthen the time from an election to the first commit.
        for machine in &cluster.machines {
            machine.disk().update_faults(|faults| faults.max_latency = Duration::from_millis(40));
        }
        for _ in 0..4 {
            file.truncate(0).await.unwrap();
            let min_unix_ms = cluster.environment.get_unix_ms() + 3000;
            let commits = join_all((0..500).map(async |index| {
                sleep(Duration::from_millis(1000 + index)).await;
                file.truncate(index).await.unwrap()
            }));
            futures::join!(commits, restart_nodes(cluster, Duration::from_secs(4)));
            for summary in file.list_versions(None, 500).await.unwrap() {
                assert!(summary.committed_unix_ms >= min_unix_ms, "{summary:?}");
            }
        }
    });
}
