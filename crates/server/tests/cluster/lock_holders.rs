//! The locks of clients that are cut off for longer than the lease timeout, which is 10 s.

use std::cell::Cell;
use std::future::{pending, ready};
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, File, LockHolder, RangeRequest, RequiredLocks};
use piecelog_proto::log::locks::{LockKind, LockMode};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::{ByteRange, ErrorKind, Result};
use piecelog_sim_platform::Machine;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{TestCluster, call_root, create_spec, read_text, run_cluster, run_unstarted};

pub const RANGE: ByteRange = ByteRange { start: 0, end: 10 };
const OUTAGE: Duration = Duration::from_secs(30);

pub fn build_request(range: ByteRange, mode: LockMode) -> RangeRequest {
    RangeRequest { range, mode, process_id: 1, is_ofd_wait: false }
}

/// Waits for an exclusive lock of `RANGE`.
pub async fn create_holder(file: &File) -> LockHolder {
    let holder = LockHolder::new(file, LockKind::Fcntl);
    let request = build_request(RANGE, LockMode::Exclusive);
    assert_eq!(holder.acquire_range(request, pending::<()>()).await, Ok(true));
    holder
}

pub async fn lock_file(file: &File) -> RequiredLocks {
    RequiredLocks::from_iter([create_holder(file).await])
}

/// Takes and releases a lock, and returns whether it was available.
async fn probe_lock(file: &File, range: ByteRange, mode: LockMode) -> bool {
    let holder = LockHolder::new(file, LockKind::Fcntl);
    let is_granted = holder.acquire_range(build_request(range, mode), ready(())).await.unwrap();
    holder.release_range(range).await;
    is_granted
}

pub async fn connect_machine(cluster: &mut TestCluster, name: &str) -> (Client, Machine) {
    let machine = cluster.simulation.add_machine(name);
    let environment = std::mem::replace(&mut cluster.environment, machine.start_process());
    let client = cluster.connect_client().await;
    cluster.environment = environment;
    (client, machine)
}

/// Delays the messages from `machine` to the nodes, or those in the opposite direction.
pub fn block_links(cluster: &TestCluster, machine: &Machine, is_outgoing: bool, is_blocked: bool) {
    for node in &cluster.machines {
        let (from, to) = if is_outgoing { (machine, node) } else { (node, machine) };
        cluster.simulation.network.set_link_blocked(from.host(), to.host(), is_blocked);
    }
}

#[test]
fn changes_continue_after_an_outage_unless_another_owner_has_had_the_lock() {
    for is_requested in [false, true] {
        run_cluster(3, async |cluster, other| {
            let (client, machine) = connect_machine(cluster, "holder").await;
            let database = client.create("/database", false).await.unwrap();
            let holder = create_holder(&database).await;
            let locks = RequiredLocks::from_iter([holder.clone()]);
            let journal = client.create("/journal", false).await.unwrap();
            assert_ne!(database.key().group, journal.key().group);
            let (lease_id, successor) =
                (database.fetch_lease_id().await.unwrap(), other.open("/database").await.unwrap());
            block_links(cluster, &machine, true, true);
            sleep(OUTAGE).await;
            assert!(!is_requested || probe_lock(&successor, RANGE, LockMode::Shared).await);
            block_links(cluster, &machine, true, false);

            let files = [journal, database].map(|file| file.require_locks(locks.clone()));
            for file in &files {
                let result = file.write(0, "data".into()).await.map_err(|error| error.kind);
                assert_eq!(result.err(), is_requested.then_some(ErrorKind::Fenced));
                assert_eq!(read_text(file).await.unwrap().is_empty(), is_requested);
            }
            assert_ne!(files[1].fetch_lease_id().await.unwrap(), lease_id);
            assert_eq!(probe_lock(&successor, RANGE, LockMode::Shared).await, is_requested);
            holder.release_range(RANGE).await;
            files[0].truncate(0).await.unwrap();
            assert!(probe_lock(&successor, RANGE, LockMode::Exclusive).await);
        });
    }
}

#[test]
fn releases_and_failed_requests_leave_exactly_the_remaining_locks() {
    for is_outgoing in [false, true] {
        run_cluster(3, async |cluster, other| {
            let (client, machine) = connect_machine(cluster, "holder").await;
            let holder = create_holder(&client.create("/file", false).await.unwrap()).await;
            block_links(cluster, &machine, is_outgoing, true);
            let extension = build_request(ByteRange::new(8, 20), LockMode::Shared);
            let downgrade = build_request(ByteRange::new(2, 4), LockMode::Shared);
            let ((), extension, downgrade) = futures::join!(
                holder.release_range(ByteRange::new(0, 2)),
                holder.acquire_range(extension, ready(())),
                holder.acquire_range(downgrade, ready(()))
            );
            assert!(extension.is_err() && downgrade == Ok(true), "{extension:?}, {downgrade:?}");
            block_links(cluster, &machine, is_outgoing, false);
            sleep(OUTAGE).await;
            let file = other.open("/file").await.unwrap();
            for offset in 0..20 {
                for (mode, locked) in [(LockMode::Shared, 4..10), (LockMode::Exclusive, 2..10)] {
                    let is_available =
                        probe_lock(&file, ByteRange::new(offset, offset + 1), mode).await;
                    assert_eq!(is_available, !locked.contains(&offset), "{mode:?} at {offset}");
                }
            }
        });
    }
}

/// Appends to `log` the number of its lines, which are all unique if `lock_file` excludes other writers.
async fn append_line(lock_file: &File, log: &File, rng: &mut SmallRng) -> Result<()> {
    let holder = LockHolder::new(lock_file, LockKind::Flock);
    let request = holder.acquire_range(build_request(RANGE, LockMode::Exclusive), pending::<()>());
    let Ok(result) = timeout(Duration::from_secs(rng.random_range(1..40)), request).await else {
        return Ok(());
    };
    assert!(result?);
    let log = log.require_locks(RequiredLocks::from_iter([holder.clone()]));
    let result = async {
        let line_count = read_text(&log).await?.lines().count();
        sleep(Duration::from_millis(rng.random_range(0..3000))).await;
        log.append(format!("{line_count}\n").into()).await.map(drop)
    }
    .await;
    holder.release_range(RANGE).await;
    result
}

#[test]
fn a_lock_on_another_file_excludes_writers_through_random_partitions() {
    let fenced_count = Cell::new(0);
    for seed in 0..6 {
        run_unstarted(seed, create_spec(3), async |cluster| {
            cluster.start_nodes(0..3).await;
            let (mut clients, end_time) = (Vec::new(), Instant::now() + Duration::from_secs(400));
            for index in 0..3 {
                let (client, machine) = connect_machine(cluster, &format!("client-{index}")).await;
                let lock_file = client.create("/lock", true).await.unwrap();
                let log = client.create("/log", true).await.unwrap();
                clients.push((lock_file, log, machine, seed * 10 + index, client));
            }
            let run_client = async |(lock_file, log, machine, seed, _): &(_, _, _, u64, _)| {
                let (mut rng, mut fault_rng) =
                    (SmallRng::seed_from_u64(*seed), SmallRng::seed_from_u64(!seed));
                let append_lines = async {
                    while Instant::now() < end_time {
                        let result = append_line(lock_file, log, &mut rng).await;
                        let is_fenced = result.is_err_and(|error| error.kind == ErrorKind::Fenced);
                        fenced_count.update(|count| count + u32::from(is_fenced));
                    }
                };
                let inject_faults = async {
                    while Instant::now() < end_time {
                        let is_outgoing = fault_rng.random();
                        for is_blocked in [true, false] {
                            sleep(Duration::from_secs(fault_rng.random_range(1..25))).await;
                            block_links(cluster, machine, is_outgoing, is_blocked);
                        }
                    }
                };
                futures::join!(append_lines, inject_faults);
            };
            join_all(clients.iter().map(run_client)).await;
            let (lock_file, log, ..) = &clients[0];
            let text = read_text(log).await.unwrap();
            let numbers = Vec::from_iter(text.lines().map(|line| line.parse::<usize>().unwrap()));
            assert!(
                numbers.len() > 20 && numbers.iter().copied().eq(0..numbers.len()),
                "{numbers:?}"
            );
            sleep(OUTAGE).await;
            let holder = LockHolder::new(lock_file, LockKind::Flock);
            assert_eq!(holder.find_conflict(RANGE, LockMode::Exclusive).await, Ok(None));
        });
    }
    assert!(fenced_count.get() > 0, "no seed has revoked a lock");
}

#[test]
fn a_silent_holder_keeps_a_removed_file_for_the_hold_timeout() {
    run_unstarted(1, create_spec(3), async |cluster| {
        cluster.hold_timeout = Duration::from_secs(120);
        cluster.start_nodes(0..3).await;
        let client = cluster.connect_client().await;
        let file = client.create("/file", false).await.unwrap();
        call_root(
            &client,
            HoldFiles { holder: 1, revision: 1, files: vec![file.key()], ..Default::default() },
        )
        .await
        .unwrap();
        client.remove("/file").await.unwrap();
        sleep(Duration::from_secs(110)).await;
        file.truncate(1).await.unwrap();
        sleep(OUTAGE).await;
        assert_eq!(file.stat().await.unwrap_err().kind, ErrorKind::NotFound);
    });
}
