//! Slow and failed storage nodes must not make clients send more bytes, or delay them afterwards.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Bytes, File};
use piecelog_sim_platform::{DirectoryFault, DiskFaults, Machine};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::client::{LOG_NODE_COUNT, run_split_cluster};
use crate::fixture::TestCluster;

const CLIENT_COUNT: u32 = 12;
const WRITE_BYTES: usize = 32 << 10;
/// Each client has as little evidence as one of 12,000 that share 50,000 writes a second.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WRITE_DURATION: Duration = Duration::from_millis(50);
const RECOVERY_DURATION: Duration = Duration::from_secs(2);

struct LoadResult {
    /// All traffic of the cluster, divided by the bytes of the writes.
    sent_ratio: f64,
    max_duration: Duration,
}

/// Writes in an open loop, and waits for the last write.
async fn run_load(cluster: &TestCluster, files: &[File], duration: Duration) -> LoadResult {
    let (network, start_time) = (&cluster.simulation.network, Instant::now());
    let start_bytes = network.count_sent_bytes();
    let write_count = CLIENT_COUNT * duration.div_duration_f64(WRITE_INTERVAL) as u32;
    let data = Bytes::from(vec![1; WRITE_BYTES]);
    let writes = (0..write_count).zip(files.iter().cycle()).map(async |(index, file)| {
        let due_time = start_time + WRITE_INTERVAL * index / CLIENT_COUNT;
        sleep_until(due_time).await;
        file.write(u64::from(index) * WRITE_BYTES as u64, data.clone()).await.unwrap();
        due_time.elapsed()
    });
    let max_duration = join_all(writes).await.into_iter().max().unwrap();
    let sent_bytes = (network.count_sent_bytes() - start_bytes) as f64;
    LoadResult {
        sent_ratio: sent_bytes / f64::from(write_count) / WRITE_BYTES as f64,
        max_duration,
    }
}

/// Returns a file of each client, and the result of their load without a fault.
async fn start_clients(cluster: &TestCluster) -> (Vec<File>, LoadResult) {
    let open_file = async |_| cluster.connect_client().await.open("/grid").await.unwrap();
    let files = join_all((0..CLIENT_COUNT).map(open_file)).await;
    run_load(cluster, &files, Duration::from_secs(10)).await;
    let result = run_load(cluster, &files, Duration::from_secs(5)).await;
    (files, result)
}

/// Applies a fault to every `step`th storage node for 30 s.
fn check_slow_nodes(step: usize, set_slow: fn(&TestCluster, &Machine, bool)) {
    for storage_node_count in [6, 12] {
        run_split_cluster(storage_node_count, async |cluster, _, _| {
            let (files, healthy) = start_clients(cluster).await;
            let machines = cluster.machines[LOG_NODE_COUNT..].iter().step_by(step);
            machines.clone().for_each(|machine| set_slow(cluster, machine, true));
            let slow = run_load(cluster, &files, Duration::from_secs(30)).await;
            assert!(slow.max_duration > 4 * MAX_WRITE_DURATION, "{:?}", slow.max_duration);
            let ratio = slow.sent_ratio / healthy.sent_ratio;
            assert!(ratio < 1.15, "{storage_node_count} nodes: {ratio} times the bytes");

            machines.for_each(|machine| set_slow(cluster, machine, false));
            run_load(cluster, &files, RECOVERY_DURATION).await;
            let recovered = run_load(cluster, &files, Duration::from_secs(5)).await;
            assert!(recovered.max_duration < MAX_WRITE_DURATION, "{:?}", recovered.max_duration);
        });
    }
}

fn set_disk_slow(_: &TestCluster, machine: &Machine, is_slow: bool) {
    let latency = DiskFaults::default().max_latency * if is_slow { 100 } else { 1 };
    machine.disk().update_faults(|faults| faults.max_latency = latency);
}

/// Keepalives are delayed too, as on a node whose CPU is saturated.
fn set_node_slow(cluster: &TestCluster, machine: &Machine, is_slow: bool) {
    let latency = Duration::from_millis(if is_slow { 300 } else { 0 });
    cluster.simulation.network.set_added_latency(machine.host(), latency);
}

#[test]
fn slow_disks_on_half_of_the_nodes_add_few_bytes() {
    check_slow_nodes(2, set_disk_slow);
}

#[test]
fn slow_disks_on_all_nodes_add_few_bytes() {
    check_slow_nodes(1, set_disk_slow);
}

#[test]
fn late_responses_of_half_of_the_nodes_add_few_bytes() {
    check_slow_nodes(2, set_node_slow);
}

#[test]
fn late_responses_of_all_nodes_add_few_bytes() {
    check_slow_nodes(1, set_node_slow);
}

#[test]
fn a_paused_or_killed_member_of_a_coded_group_adds_no_bytes_and_delays_no_write() {
    for fail_node in [Machine::pause_process, Machine::kill_process] {
        run_split_cluster(6, async |cluster, _, _| {
            let (files, healthy) = start_clients(cluster).await;
            fail_node(&cluster.machines[LOG_NODE_COUNT]);
            let degraded = run_load(cluster, &files, Duration::from_secs(15)).await;
            assert!(degraded.max_duration < MAX_WRITE_DURATION, "{:?}", degraded.max_duration);
            assert!(degraded.sent_ratio < healthy.sent_ratio, "{}", degraded.sent_ratio);
        });
    }
}

#[test]
fn uploads_beyond_the_hedge_budget_become_copies_if_two_of_six_members_never_answer() {
    run_split_cluster(6, async |cluster, _, file| {
        let data = Bytes::from(vec![1; WRITE_BYTES]);
        file.append(data.clone()).await.unwrap();
        for machine in &cluster.machines[LOG_NODE_COUNT..][..2] {
            cluster.simulation.network.set_link_blocked("client", machine.host(), true);
        }
        for max_duration in [Duration::from_secs(4), MAX_WRITE_DURATION] {
            let writes = join_all((0..16).map(async |_| file.append(data.clone()).await.unwrap()));
            timeout(max_duration, writes).await.unwrap();
        }
    });
}

#[test]
fn hung_disks_on_a_third_of_the_nodes_delay_no_write_once_they_are_detected() {
    for storage_node_count in [6, 12] {
        run_split_cluster(storage_node_count, async |cluster, _, _| {
            let (files, _) = start_clients(cluster).await;
            for machine in &cluster.machines[LOG_NODE_COUNT..][..storage_node_count / 3] {
                machine.disk().set_directory_fault(Some(("/".into(), DirectoryFault::HungWrites)));
            }
            run_load(cluster, &files, Duration::from_secs(15)).await;
            let degraded = run_load(cluster, &files, Duration::from_secs(15)).await;
            assert!(degraded.max_duration < MAX_WRITE_DURATION, "{:?}", degraded.max_duration);
        });
    }
}

#[test]
fn one_late_fetch_does_not_make_later_reads_decode() {
    run_split_cluster(6, async |cluster, client, file| {
        file.write(0, vec![1; WRITE_BYTES].into()).await.unwrap();
        let network = &cluster.simulation.network;
        let read_chunks = async || {
            let mut max_duration = Duration::ZERO;
            for offset in (0..WRITE_BYTES as u64).step_by(4096) {
                let start_time = Instant::now();
                assert_eq!(file.read(offset, 1).await.unwrap().data, [1][..]);
                max_duration = max_duration.max(start_time.elapsed());
            }
            max_duration
        };
        let mut hedged_count = 0;
        for machine in &cluster.machines[LOG_NODE_COUNT..] {
            read_chunks().await;
            machine.pause_process();
            hedged_count += u32::from(read_chunks().await >= client.options().min_hedge_delay);
            machine.resume_process();
            sleep(Duration::from_millis(200)).await;
            let start_bytes = network.count_sent_bytes();
            for _ in 0..10 {
                read_chunks().await;
            }
            // Each data slot has 20 of these reads, and a decode fetches 16 KiB.
            let byte_count = network.count_sent_bytes() - start_bytes;
            assert!(byte_count < 20 * (16 << 10), "{byte_count} bytes");
        }
        assert_eq!(hedged_count, 4);
    });
}
