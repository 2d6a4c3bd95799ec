//! Measures how the traffic between nodes grows with their number.

use std::time::Duration;

use piecelog_proto::cluster::NodeRoles;
use tokio::time::{Instant, sleep};

use crate::fixture::{create_spec, run_unstarted};

const LOG_NODE_COUNT: usize = 6;
const IDLE_SECONDS: u64 = 5;

/// Prints the cost of starting a cluster and of replacing one node, and returns the bytes per
/// second that each node of the idle cluster causes.
fn measure_traffic(node_count: usize) -> u64 {
    let mut spec = create_spec(node_count);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < LOG_NODE_COUNT, storage: index >= LOG_NODE_COUNT };
    }
    let mut idle_rate = 0;
    run_unstarted(1, spec, async |cluster| {
        let network = cluster.simulation.network.clone();
        let (mut start_time, mut start_bytes) = (Instant::now(), 0);
        let mut finish_phase = |name: &str| {
            let bytes_per_node = (network.count_sent_bytes() - start_bytes) / node_count as u64;
            println!(
                "{node_count} nodes, {name}: {:.1?}, {bytes_per_node} bytes per node",
                start_time.elapsed()
            );
            (start_time, start_bytes) = (Instant::now(), network.count_sent_bytes());
            bytes_per_node
        };
        cluster.start_nodes((0..node_count).rev()).await;
        cluster.wait_until_ready().await;
        finish_phase("start");
        sleep(Duration::from_secs(IDLE_SECONDS)).await;
        cluster.wait_until_ready().await;
        finish_phase("rebalancing");
        sleep(Duration::from_secs(IDLE_SECONDS)).await;
        idle_rate = finish_phase("idle") / IDLE_SECONDS;

        let old_id = cluster.get_node_id(LOG_NODE_COUNT);
        cluster.wipe_node(LOG_NODE_COUNT);
        cluster.start_nodes([LOG_NODE_COUNT]).await;
        cluster.wait_for_map(|map| !map.nodes.contains_key(&old_id)).await;
        finish_phase("replacement");
    });
    idle_rate
}

fn assert_linear_growth(small_count: usize, large_count: usize) {
    let (small_rate, large_rate) = (measure_traffic(small_count), measure_traffic(large_count));
    assert!(large_rate < small_rate * 3 / 2, "{small_rate} bytes per node grew to {large_rate}");
}

#[test]
fn idle_traffic_per_node_is_constant_up_to_100_nodes() {
    assert_linear_growth(30, 100);
}

#[test]
#[ignore = "takes minutes; it reproduces the figures in journal/cluster-map.md"]
fn idle_traffic_per_node_is_constant_up_to_1000_nodes() {
    assert_linear_growth(300, 1000);
}
