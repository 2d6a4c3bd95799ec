//! The delay of writes while the leader of their log group fails, in virtual time.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::File;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, run_unstarted};

const MAX_LATENCY: Duration = Duration::from_millis(500);

/// `inject_fault` receives the index of the leader, while many clients write.
fn check_write_latency(inject_fault: impl Fn(&TestCluster, usize)) {
    for seed in 0..6 {
        run_unstarted(seed, create_spec(3), async |cluster| {
            cluster.start_nodes(0..3).await;
            cluster.wait_until_ready().await;
            let (client, mut files) = (cluster.connect_client().await, Vec::new());
            let file = client.create("/file", false).await.unwrap();
            for _ in 0..12 {
                files.push(cluster.connect_client().await.open("/file").await.unwrap());
            }
            let max_latency = Cell::new(Duration::ZERO);
            let end_time = Instant::now() + Duration::from_secs(5);
            let write_until_end = async |(file, pause_ms): (&File, u64)| {
                while Instant::now() < end_time {
                    let start_time = Instant::now();
                    file.write(0, "data".into()).await.unwrap();
                    max_latency.set(max_latency.get().max(start_time.elapsed()));
                    sleep(Duration::from_millis(pause_ms)).await;
                }
            };
            let fail_leader = async {
                sleep(Duration::from_millis(1000 + 9 * seed)).await;
                file.write(0, "data".into()).await.unwrap();
                let leader = client.router().get_presumed_leader(file.key().group);
                let index = (0..3).find(|&index| Some(cluster.get_node_id(index)) == leader);
                inject_fault(cluster, index.unwrap());
            };
            let writers = join_all(files.iter().zip((5..).step_by(7)).map(write_until_end));
            futures::join!(writers, fail_leader);
            println!("seed {seed}: the longest write took {:?}", max_latency.get());
            assert!(max_latency.get() <= MAX_LATENCY);
        });
    }
}

fn add_latency(cluster: &TestCluster, index: usize, latency_ms: u64) {
    let (network, host) = (&cluster.simulation.network, cluster.machines[index].host());
    network.set_added_latency(host, Duration::from_millis(latency_ms));
}

#[test]
fn a_killed_leader_delays_writes_briefly() {
    check_write_latency(|cluster, index| cluster.machines[index].kill_process());
}

#[test]
fn a_paused_leader_delays_writes_briefly() {
    check_write_latency(|cluster, index| cluster.machines[index].pause_process());
}

#[test]
fn a_slow_leader_delays_writes_briefly() {
    check_write_latency(|cluster, index| add_latency(cluster, index, 100));
}

#[test]
fn a_very_slow_leader_delays_writes_briefly() {
    check_write_latency(|cluster, index| add_latency(cluster, index, 400));
}
