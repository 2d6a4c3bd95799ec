//! Measures how the traffic between nodes grows with their number.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::File;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, assign_roles, create_spec, run_unstarted};
use crate::monitoring::fetch_page;

const LOG_NODE_COUNT: usize = 6;
const PHASE_SECONDS: usize = 5;
const RECORD_BYTES: usize = 100;

/// Runs `phase` and prints its cost. Returns the bytes sent per node.
async fn measure_phase(
    name: &str,
    cluster: &mut TestCluster,
    phase: impl AsyncFnOnce(&mut TestCluster),
) -> u64 {
    let node_count = cluster.machines.len();
    let (start_time, start_bytes) = (Instant::now(), cluster.simulation.network.count_sent_bytes());
    phase(cluster).await;
    let sent_bytes =
        (cluster.simulation.network.count_sent_bytes() - start_bytes) / node_count as u64;
    let duration = start_time.elapsed();
    let pages =
        (LOG_NODE_COUNT + 1..node_count).map(|index| fetch_page(cluster, index, "/metrics"));
    let pages = join_all(pages).await;
    let lines = pages.iter().flat_map(|page| page.lines());
    let counts =
        lines.filter_map(|line| line.strip_prefix("piecelog_connections ")?.parse::<usize>().ok());
    let connection_count = counts.sum::<usize>() / pages.len();
    println!(
        "{node_count} nodes, {name}: {duration:.1?}; per node {sent_bytes} bytes, {connection_count} connections"
    );
    sent_bytes
}

/// Each client writes its record once a second. The last versions are then read and verified.
async fn write_records(files: &[File], first_value: usize) {
    let create_record = |index, second| vec![(first_value + index + second) as u8; RECORD_BYTES];
    let writers = files.iter().enumerate().map(async |(index, file)| {
        sleep(Duration::from_secs(1) * index as u32 / files.len() as u32).await;
        for second in 1..=PHASE_SECONDS {
            file.write((index * RECORD_BYTES) as u64, create_record(index, second).into())
                .await
                .unwrap();
            sleep(Duration::from_secs((second < PHASE_SECONDS).into())).await;
        }
    });
    join_all(writers).await;
    let expected = (0..files.len()).flat_map(|index| create_record(index, PHASE_SECONDS));
    assert!(files[0].read(0, u64::MAX).await.unwrap().data.into_iter().eq(expected));
}

/// Returns the bytes per node of the phases that must not grow, with as many clients as nodes.
fn measure_traffic(node_count: usize) -> Vec<u64> {
    let mut spec = create_spec(node_count);
    assign_roles(&mut spec, LOG_NODE_COUNT);
    let (mut costs, mut files) = (Vec::new(), Vec::new());
    let wait_for_phase = async || sleep(Duration::from_secs(PHASE_SECONDS as u64)).await;
    run_unstarted(1, spec, async |cluster| {
        let start_nodes = async |cluster: &mut TestCluster| {
            cluster.start_nodes((0..node_count).rev()).await;
            cluster.wait_until_ready().await;
        };
        measure_phase("start", cluster, start_nodes).await;
        wait_for_phase().await;
        cluster.wait_until_ready().await;
        costs.push(measure_phase("idle", cluster, async |_| wait_for_phase().await).await);

        let start_clients = async |cluster: &mut TestCluster| {
            let open_file =
                async |_| cluster.connect_client().await.create("/file", true).await.unwrap();
            files = join_all((0..node_count).map(open_file)).await;
        };
        measure_phase("start of the clients", cluster, start_clients).await;
        costs.push(measure_phase("load", cluster, async |_| write_records(&files, 0).await).await);

        let replace_node = async |cluster: &mut TestCluster| {
            let old_id = cluster.get_node_id(LOG_NODE_COUNT);
            cluster.wipe_node(LOG_NODE_COUNT);
            cluster.start_nodes([LOG_NODE_COUNT]).await;
            write_records(&files, 100).await;
            assert!(!cluster.get_map().nodes.contains_key(&old_id));
        };
        costs.push(measure_phase("load and a replacement", cluster, replace_node).await);

        let restart_nodes = async |cluster: &mut TestCluster| {
            let old_version = cluster.get_map().version;
            (LOG_NODE_COUNT..node_count).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes(LOG_NODE_COUNT..node_count).await;
            cluster.wait_until_ready().await;
            cluster
                .wait_for_map(|map| {
                    map.storage_groups.values().all(|group| group.previous.is_empty())
                })
                .await;
            let map = cluster.get_map();
            println!(
                "{} groups, {} map versions",
                map.storage_groups.len(),
                map.version - old_version
            );
        };
        if node_count > 100 {
            measure_phase("restart of the storage nodes", cluster, restart_nodes).await;
        }
    });
    costs
}

fn assert_linear_growth(small_count: usize, large_count: usize) {
    for (small, large) in measure_traffic(small_count).into_iter().zip(measure_traffic(large_count))
    {
        assert!(large < small * 3 / 2, "{small} bytes per node grew to {large}");
    }
}

#[test]
fn traffic_per_node_is_constant_up_to_100_nodes() {
    assert_linear_growth(30, 100);
}

#[test]
#[ignore = "takes minutes; it reproduces the figures in journal/measurements/component-figures.md"]
fn traffic_per_node_is_constant_up_to_1000_nodes() {
    assert_linear_growth(300, 1000);
}
