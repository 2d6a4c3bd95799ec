//! The HTTP endpoints for metrics and health.

use std::collections::BTreeSet;
use std::time::Duration;

use piecelog_admin::collect_cluster_status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{TestCluster, run_cluster, wait_until_resolved};

pub async fn fetch_page(cluster: &TestCluster, index: usize, path: &str) -> String {
    let address = cluster.configs.nodes[index].metrics_address.as_ref().unwrap();
    let mut stream = cluster.environment.network().connect(address).await.unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    stream.flush().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("piecelog_")).collect()
}

#[test]
fn metrics_count_uploads_and_cover_the_alert_rules() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let count_uploaded_bytes = async || {
            let page = fetch_page(cluster, 0, "/metrics").await;
            let name = r#"piecelog_request_payload_bytes_total{method="UploadPart"} "#;
            page.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok()).unwrap()
        };
        // The client connected before the nodes had rejoined. It would upload under a sealed epoch first.
        client.router().install_map(cluster.get_map());
        let initial_bytes = count_uploaded_bytes().await;
        file.write(0, vec![1; 5000].into()).await.unwrap();
        assert_eq!(count_uploaded_bytes().await, initial_bytes + 5000);

        let page = fetch_page(cluster, 0, "/metrics").await;
        let expected = list_metric_names(include_str!("../../../../deploy/alerts.yml"));
        assert!(!expected.is_empty());
        assert!(page.contains(r#"le="+Inf""#), "histogram_quantile needs an unbounded bucket");
        assert_eq!(&expected - &list_metric_names(&page), BTreeSet::new());
    });
}

#[test]
fn a_node_without_a_majority_is_live_but_not_ready() {
    run_cluster(3, async |cluster, _| {
        assert!(fetch_page(cluster, 0, "/health/ready").await.starts_with("HTTP/1.1 200"));
        assert!(fetch_page(cluster, 0, "/other").await.starts_with("HTTP/1.1 404"));
        (1..3).for_each(|index| cluster.cut_power(index));
        wait_until_resolved(async || {
            let page = fetch_page(cluster, 0, "/health/ready").await;
            let is_expected = page.starts_with("HTTP/1.1 503") && page.contains("has no leader");
            (!is_expected).then_some(page)
        })
        .await;
        assert!(fetch_page(cluster, 0, "/health/live").await.starts_with("HTTP/1.1 200"));
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn the_status_is_not_healthy_while_a_reachable_replica_lags() {
    run_cluster(3, async |cluster, client| {
        let hosts = Vec::from_iter(cluster.machines.iter().map(|node| node.host().to_owned()));
        let network = cluster.simulation.network.clone();
        let set_blocked = |is_blocked| {
            hosts[..2].iter().for_each(|host| network.set_link_blocked(&hosts[2], host, is_blocked))
        };
        cluster.shut_down_node(2).await;
        set_blocked(true);
        cluster.start_nodes([2]).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        let problems = collect_cluster_status(client).await.problems.concat();
        assert!(
            problems.contains("not caught up") && problems.contains("not rejoined"),
            "{problems}"
        );

        set_blocked(false);
        wait_until_resolved(async || collect_cluster_status(client).await.problems.pop()).await;
    });
}
