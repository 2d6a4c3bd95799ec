//! Leases, long polls, locks and held versions, across failovers and restarts.

use std::time::Duration;

use piecelog_client::{Client, File};
use piecelog_proto::log::locks::{Lock, LockKind, LockMode, SetLock};
use piecelog_proto::log::space::GetSpaceReport;
use piecelog_proto::log::{
    AcquirePin, CloseLease, GetLogStatus, LeaseHandle, LeaseSecret, OpenLease, RenewLease,
    RequestHeader, VersionSelector,
};
use piecelog_proto::publication::{NewTag, RemoveTag};
use piecelog_proto::{ByteRange, ErrorKind, LeaseId, Request, RpcError, Sequence, Version};
use tokio::time::{Instant, sleep};

use crate::fixture::{MAX_LEASE_COUNT, TestCluster, run_cluster, wait_until_resolved};

/// The lease timeout of the fixture is 10 s.
const MOST_OF_LEASE_TIMEOUT: Duration = Duration::from_secs(8);

pub async fn call_log<R: Request>(
    client: &Client,
    file: &File,
    request: &R,
) -> Result<R::Response, RpcError> {
    let deadline = Instant::now() + Duration::from_secs(60);
    client
        .router()
        .call_group(file.key().group, request, deadline)
        .await
        .map_err(|failure| failure.error)
}

pub async fn open_lease(client: &Client, file: &File) -> LeaseId {
    let request = OpenLease {
        needs_linked_files: false,
        group: file.key().group,
        client: "test".into(),
        secret: None,
        retry_timeout: Duration::ZERO,
    };
    call_log(client, file, &request).await.unwrap()
}

pub async fn renew_lease(client: &Client, file: &File, lease: LeaseId) -> Result<(), RpcError> {
    let request =
        RenewLease { group: file.key().group, lease: lease.into(), settled: Default::default() };
    call_log(client, file, &request).await
}

/// Cuts the power of the file's log leader, and returns its index.
pub async fn stop_leader(cluster: &mut TestCluster, client: &Client, file: &File) -> usize {
    file.stat().await.unwrap();
    let leader = client.router().get_presumed_leader(file.key().group);
    let index = (0..3).find(|&index| Some(cluster.get_node_id(index)) == leader).unwrap();
    cluster.cut_power(index);
    index
}

pub fn create_tag(name: &str) -> NewTag {
    NewTag { name: name.into(), ..NewTag::default() }
}

#[test]
fn lease_expires_only_after_a_whole_timeout_under_one_leader() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let lease = open_lease(client, &file).await;
        sleep(MOST_OF_LEASE_TIMEOUT).await;
        stop_leader(cluster, client, &file).await;
        for _ in 0..3 {
            sleep(MOST_OF_LEASE_TIMEOUT).await;
            assert_eq!(renew_lease(client, &file, lease).await, Ok(()));
        }
        sleep(Duration::from_secs(12)).await;
        assert_eq!(renew_lease(client, &file, lease).await, Err(RpcError::LeaseEnded));
    });
}

#[test]
fn only_the_holder_uses_renews_or_closes_a_lease() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (key, id) = (file.key(), file.fetch_lease_id().await.unwrap());
        stop_leader(cluster, client, &file).await;
        let other = &cluster.connect_client().await;
        for secret in [None, Some(LeaseSecret([0; 8]))] {
            let (group, lease) = (key.group, LeaseHandle { id, secret });
            let header =
                RequestHeader { lease, sequence: Sequence(0), settled: Default::default() };
            let pin = AcquirePin { header, file: key, selector: VersionSelector::Latest };
            for result in [
                call_log(other, &file, &RenewLease { group, lease, settled: Default::default() })
                    .await,
                call_log(other, &file, &CloseLease { group, lease }).await,
                call_log(other, &file, &pin).await.map(drop),
            ] {
                let Err(RpcError::Failed(error)) = result else { panic!("got {result:?}") };
                assert_eq!(error.kind, ErrorKind::PermissionDenied);
            }
        }
        assert_eq!(file.truncate(0).await, Ok(Version(1)));
        assert_eq!(file.fetch_lease_id().await, Ok(id));

        let request = OpenLease {
            needs_linked_files: false,
            group: key.group,
            client: "test".into(),
            secret: Some(LeaseSecret([1; 8])),
            retry_timeout: Duration::ZERO,
        };
        let silent_lease = call_log(client, &file, &request).await.unwrap();
        sleep(MOST_OF_LEASE_TIMEOUT).await;
        assert!(matches!(renew_lease(other, &file, silent_lease).await, Err(RpcError::Failed(_))));
        sleep(MOST_OF_LEASE_TIMEOUT).await;
        assert_eq!(renew_lease(other, &file, silent_lease).await, Err(RpcError::LeaseEnded));
    });
}

#[test]
fn lowered_lease_timeout_ends_only_the_leases_of_silent_clients() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let lease_id = file.fetch_lease_id().await.unwrap();
        let (administrator, timeout) = (cluster.connect_client().await, Duration::from_secs(1));
        let update = piecelog_admin::update_settings(&administrator, |settings| {
            settings.lease_timeout = timeout
        });
        tokio::time::timeout(MOST_OF_LEASE_TIMEOUT, update).await.unwrap().unwrap();
        sleep(Duration::from_secs(25)).await;
        let silent_lease = open_lease(client, &file).await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(renew_lease(client, &file, silent_lease).await, Err(RpcError::LeaseEnded));
        assert_eq!(file.truncate(0).await, Ok(Version(1)));
        assert_eq!(file.fetch_lease_id().await, Ok(lease_id));
    });
}

#[test]
fn lock_survives_a_failover_and_passes_on_when_its_lease_expires() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (kind, range, mode) = (LockKind::Fcntl, ByteRange::new(0, 10), LockMode::Exclusive);
        let create_request = |lease: LeaseId| SetLock {
            header: RequestHeader {
                lease: lease.into(),
                sequence: Sequence(0),
                settled: Default::default(),
            },
            file: file.key(),
            lock: Lock { kind, owner: 1, process_id: 1, range, mode, is_ofd_wait: false },
            poll_timeout: Some(MOST_OF_LEASE_TIMEOUT),
        };
        let holder = create_request(open_lease(client, &file).await);
        assert_eq!(call_log(client, &file, &holder).await, Ok(true));
        stop_leader(cluster, client, &file).await;
        let waiter = create_request(open_lease(client, &file).await);
        assert_eq!(call_log(client, &file, &waiter).await, Ok(false));
        assert_eq!(call_log(client, &file, &waiter).await, Ok(true));
        assert_eq!(
            renew_lease(client, &file, holder.header.lease.id).await,
            Err(RpcError::LeaseEnded)
        );
    });
}

#[test]
fn collective_tag_survives_a_failover_and_wakes_all_waiters_at_once() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let other_file = cluster.connect_client().await.open("/file").await.unwrap();
        let join = async |file: &File, rank| {
            (file.add_collective_tag(create_tag("step-1"), rank, 2, None).await, Instant::now())
        };
        let reader = async {
            (
                file.wait_for_version(VersionSelector::Tag("step-*".into()), None).await,
                Instant::now(),
            )
        };
        let last_rank = async {
            sleep(Duration::from_secs(1)).await;
            stop_leader(cluster, client, &file).await;
            sleep(Duration::from_secs(3)).await;
            other_file.append("step".into()).await.unwrap();
            join(&other_file, 1).await
        };
        let (first, reader, last) = futures::join!(join(&file, 0), reader, last_rank);
        for (result, wake_time) in [&first, &reader, &last] {
            assert_eq!(*result, Ok(Version(1)));
            assert!(*wake_time - last.1 < Duration::from_millis(10));
        }
    });
}

#[test]
fn minority_serves_only_numbered_and_stale_reads() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.append("data".into()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        (0..2).for_each(|index| cluster.cut_power(index));
        let read_number =
            |version| file.read_version(0, 0, VersionSelector::Number(Version(version)));
        assert_eq!(read_number(1).await.unwrap().size, 4);
        assert_eq!(file.read_stale(0, 0).await.unwrap().version, Version(1));
        assert_eq!(read_number(2).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert_eq!(file.read(0, 0).await.unwrap_err().kind, ErrorKind::Unavailable);
        cluster.start_nodes(0..2).await;
    });
}

#[test]
fn a_stale_read_is_not_older_than_a_version_that_its_client_was_told() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.append("old".into()).await.unwrap();
        let mut handles = Vec::new();
        for _ in 0..4 {
            handles.push(cluster.connect_client().await.open("/file").await.unwrap());
        }
        sleep(Duration::from_secs(1)).await;
        let (network, machines) = (cluster.simulation.network.clone(), cluster.machines.clone());
        let isolate_last_node = |is_blocked| {
            for machine in &machines[..2] {
                network.set_link_blocked(machine.host(), machines[2].host(), is_blocked);
                network.set_link_blocked(machines[2].host(), machine.host(), is_blocked);
            }
        };
        isolate_last_node(true);
        let version = file.write(0, "new".into()).await.unwrap();
        file.add_tag(create_tag("new"), VersionSelector::Latest).await.unwrap();
        assert_eq!(handles[1].list_versions(None, 10).await.unwrap()[0].version, version);
        assert_eq!(handles[2].list_tags().await.unwrap()[0].version, version);
        assert_eq!(handles[3].remove_tag("new").await.unwrap(), version);

        (0..2).for_each(|index| cluster.cut_power(index));
        assert_eq!(handles[0].read_stale(0, 0).await.unwrap().version, Version(1));
        for handle in &handles[1..] {
            assert_eq!(handle.read_stale(0, 0).await.unwrap_err().kind, ErrorKind::Unavailable);
        }
        isolate_last_node(false);
        cluster.start_nodes(0..2).await;
    });
}

#[test]
fn tag_and_clone_stay_exact_through_compaction_reclamation_and_a_restart() {
    run_cluster(3, async |cluster, client| {
        let source = client.create("/source", false).await.unwrap();
        let mut expected = Vec::new();
        for index in 0..100 {
            source.write(u64::from(index) * 100, vec![index; 300].into()).await.unwrap();
            expected.splice(usize::from(index) * 100.., [index; 300]);
        }
        let clone = source.clone_to("/clone", VersionSelector::Latest).await.unwrap();
        let tagged = source.clone_to("/tagged", VersionSelector::Latest).await.unwrap();
        client.remove("/source").await.unwrap();
        tagged.add_tag(create_tag("old"), VersionSelector::Latest).await.unwrap();
        tagged.write(0, vec![0xff; expected.len()].into()).await.unwrap();
        for file in [&clone, &tagged] {
            file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
        }
        // Repeated reads make an image pay, however few pieces the source had when it was cloned.
        for _ in 0..50 {
            assert_eq!(clone.read(0, expected.len() as u64).await.unwrap().data, expected);
        }
        sleep(Duration::from_secs(60)).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;

        let (length, old) = (expected.len() as u64, VersionSelector::Tag("old".into()));
        assert_eq!(tagged.read_version(0, length, old).await.unwrap().data, expected);
        let snapshot = clone.pin(VersionSelector::Latest).await.unwrap();
        assert_eq!(snapshot.read(0, length).await.unwrap(), expected);
        assert_eq!(snapshot.count_fragments(0, length).await.unwrap(), 1);
        let report = call_log(client, &clone, &GetSpaceReport { group: clone.key().group }).await;
        let files = report.unwrap().files;
        assert!(files.iter().all(|file| file.file != source.key().id));
        assert_eq!(files[0].held_versions[0].tags, ["old"]);
    });
}

#[test]
fn sequence_of_another_type_of_request_is_rejected() {
    run_cluster(3, async |_, client| {
        let file = client.create("/file", false).await.unwrap();
        let lease = open_lease(client, &file).await;
        let header = RequestHeader {
            lease: lease.into(),
            sequence: Sequence(0),
            settled: Default::default(),
        };
        let removal = RemoveTag {
            header: header.clone(),
            file: file.key(),
            name: "a".into(),
            fence_count: u64::MAX,
        };
        let pin = AcquirePin { header, file: file.key(), selector: VersionSelector::Latest };
        call_log(client, &file, &pin).await.unwrap();
        let error = call_log(client, &file, &removal).await.unwrap_err();
        assert!(
            matches!(error, RpcError::Failed(error) if error.kind == ErrorKind::InvalidArgument)
        );
    });
}

#[test]
fn leases_past_the_limit_are_refused_until_others_expire() {
    run_cluster(3, async |_, client| {
        let file = client.create("/file", false).await.unwrap();
        futures::future::join_all((0..MAX_LEASE_COUNT).map(|_| open_lease(client, &file))).await;
        let error = file.append("data".into()).await.unwrap_err();
        assert!(error.message.contains("limit of 2000 clients"), "{error}");
        sleep(2 * MOST_OF_LEASE_TIMEOUT).await;
        file.append("data".into()).await.unwrap();
    });
}

#[test]
fn oversized_selector_is_refused_before_it_is_logged() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let lease = open_lease(client, &file).await.into();
        let header = RequestHeader { lease, sequence: Sequence(0), settled: Default::default() };
        let selector = VersionSelector::Tag("a".repeat(8 << 20));
        let pin = AcquirePin { header, file: file.key(), selector };
        let initial_bytes = cluster.simulation.network.count_sent_bytes();
        let result = call_log(client, &file, &pin).await;
        let Err(RpcError::Failed(error)) = result else { panic!("got {result:?}") };
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
        assert!(cluster.simulation.network.count_sent_bytes() - initial_bytes < 9 << 20);
    });
}

#[test]
fn the_deletion_of_many_blocks_takes_few_round_trips() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/sparse", false).await.unwrap();
        file.write_strided(0, 1, 1 << 20, vec![1; 100_000].into()).await.unwrap();
        let group = file.key().group;
        drop(file);
        sleep(Duration::from_secs(5)).await;
        cluster.simulation.network.set_max_latency(Duration::from_millis(100));
        let (router, start_time) = (client.router(), Instant::now());
        client.remove("/sparse").await.unwrap();
        let endpoint = router.get_endpoint(cluster.get_node_id(0)).unwrap();
        wait_until_resolved(async || {
            let deadline = Instant::now() + Duration::from_secs(5);
            let statuses = router.pool().call(&endpoint, &GetLogStatus {}, deadline).await.unwrap();
            let status = statuses.into_iter().find(|status| status.group == group).unwrap();
            (status.live_piece_count > 0).then(|| format!("{status:?}"))
        })
        .await;
        assert!(start_time.elapsed() < Duration::from_secs(15), "{:?}", start_time.elapsed());
    });
}
