//! What the status and `/health/ready` report during faults.

use std::time::Duration;

use piecelog_admin::{ClusterStatus, Health, collect_cluster_status};
use piecelog_client::Client;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, assign_roles, create_spec, run_unstarted, wait_until_resolved};
use crate::monitoring::fetch_page;

const LOG_NODE_COUNT: usize = 3;

/// Runs `scenario` on a healthy cluster whose first nodes have only the log role.
fn run_with_separate_roles(
    storage_node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client),
) {
    let node_count = LOG_NODE_COUNT + storage_node_count;
    let mut spec = create_spec(node_count);
    assign_roles(&mut spec, LOG_NODE_COUNT);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        sleep(Duration::from_secs(30)).await;
        wait_until_healthy(&client).await;
        scenario(cluster, &client).await;
    });
}

async fn wait_until_healthy(client: &Client) {
    wait_until_resolved(async || collect_cluster_status(client).await.problems.pop()).await;
}

fn has_problem(status: &ClusterStatus, text: &str) -> bool {
    status.problems.iter().any(|problem| problem.contains(text))
}

#[test]
fn a_storage_node_that_only_the_client_reaches_is_reported() {
    run_with_separate_roles(3, async |cluster, client| {
        let (network, host) = (&cluster.simulation.network, cluster.machines[5].host());
        let set_blocked = |is_blocked| {
            for peer in &cluster.machines[..5] {
                network.set_link_blocked(host, peer.host(), is_blocked);
            }
        };
        set_blocked(true);
        sleep(Duration::from_secs(10)).await;
        let status = collect_cluster_status(client).await;
        assert_eq!(status.health, Health::Degraded);
        assert!(has_problem(&status, "server-5.test answers, but"), "{:?}", status.problems);
        set_blocked(false);
        wait_until_healthy(client).await;
    });
}

#[test]
fn no_node_is_ready_until_a_dead_member_is_replaced() {
    run_with_separate_roles(4, async |cluster, _| {
        cluster.cut_power(3);
        sleep(Duration::from_secs(10)).await;
        for index in [0, 4] {
            let page = fetch_page(cluster, index, "/health/ready").await;
            assert!(page.starts_with("HTTP/1.1 503") && page.contains("server-3.test"), "{page}");
        }
        wait_until_resolved(async || {
            let page = fetch_page(cluster, 4, "/health/ready").await;
            (!page.starts_with("HTTP/1.1 200")).then_some(page)
        })
        .await;
    });
}

#[test]
fn only_the_log_node_with_a_hung_disk_is_reported() {
    for index in 0..LOG_NODE_COUNT {
        run_with_separate_roles(3, async |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            let disk = cluster.machines[index].disk();
            disk.set_directory_fault(Some(("/data".into(), DirectoryFault::HungWrites)));
            for _ in 0..100 {
                file.append("record".into()).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
            let status = collect_cluster_status(client).await;
            let is_named =
                |index: &usize| has_problem(&status, &format!("server-{index}.test has"));
            let named_indexes = Vec::from_iter((0..LOG_NODE_COUNT).filter(is_named));
            assert_eq!(named_indexes, [index], "{:?}", status.problems);
            let page = fetch_page(cluster, index, "/health/ready").await;
            assert!(page.contains("waits for this node's disk"), "{page}");
            disk.set_directory_fault(None);
            wait_until_healthy(client).await;
        });
    }
}

#[test]
fn a_full_log_disk_is_reported_until_it_has_space() {
    run_with_separate_roles(3, async |cluster, client| {
        let (disk, mut capacity_bytes) = (cluster.machines[1].disk(), 0);
        disk.update_faults(|faults| {
            std::mem::swap(&mut faults.capacity_bytes, &mut capacity_bytes)
        });
        sleep(Duration::from_secs(3)).await;
        let status = collect_cluster_status(client).await;
        assert_eq!(status.health, Health::Degraded);
        let expected = "The log disk of server-1.test is full, so it takes no further Raft group.";
        assert_eq!(status.problems, [expected]);
        disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        wait_until_healthy(client).await;
    });
}

#[test]
fn a_cluster_is_available_until_storage_groups_are_unreadable() {
    run_with_separate_roles(9, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.append(vec![1; 1 << 20].into()).await.unwrap();
        (3..5).for_each(|index| cluster.cut_power(index));
        sleep(Duration::from_secs(5)).await;
        let status = collect_cluster_status(client).await;
        assert!(has_problem(&status, "too few members"), "{:?}", status.problems);
        assert_eq!(status.health, Health::Degraded);
        file.append(vec![1; 1 << 20].into()).await.unwrap();
        assert!(file.read(0, 2 << 20).await.unwrap().data == vec![1; 2 << 20]);
        (5..9).for_each(|index| cluster.cut_power(index));
        assert_eq!(collect_cluster_status(client).await.health, Health::Unavailable);
    });
}

#[test]
fn a_recovered_group_is_reported_with_too_few_voters() {
    run_with_separate_roles(3, async |cluster, client| {
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index).to_string());
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.recover_groups(client, &lost_nodes).await;
        let client = &cluster.connect_client().await;
        let status = collect_cluster_status(client).await;
        assert!(has_problem(&status, "one voter refuse writes"), "{:?}", status.problems);
        assert_eq!(status.health, Health::Unavailable, "{:?}", status.problems);
        cluster.start_nodes([1]).await;
        sleep(Duration::from_secs(5)).await;
        let status = collect_cluster_status(client).await;
        assert!(has_problem(&status, "fewer than 3 voters"), "{:?}", status.problems);
        assert_eq!(status.health, Health::Degraded, "{:?}", status.problems);
        client.create("/file", false).await.unwrap().append("record".into()).await.unwrap();
    });
}

#[test]
fn a_leadership_transfer_is_no_problem() {
    run_with_separate_roles(3, async |cluster, client| {
        let sum_terms =
            |status: ClusterStatus| status.raft_groups.iter().map(|group| group.term).sum::<u64>();
        cluster.shut_down_node(0).await;
        cluster.start_nodes([0]).await;
        sleep(Duration::from_secs(6)).await;
        let initial_terms = sum_terms(collect_cluster_status(client).await);
        let deadline = Instant::now() + Duration::from_secs(10);
        while Instant::now() < deadline {
            assert_eq!(collect_cluster_status(client).await.problems, [""; 0]);
        }
        assert!(sum_terms(collect_cluster_status(client).await) > initial_terms);
    });
}

#[test]
fn pieces_that_await_repair_are_a_risk_while_a_member_is_down() {
    run_with_separate_roles(4, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.append(vec![1; 32 << 20].into()).await.unwrap();
        cluster.shut_down_node(3).await;
        // Slow disks keep the repair in progress for several queries.
        for machine in &cluster.machines[4..] {
            machine.disk().update_faults(|faults| faults.max_latency = Duration::from_secs(2));
        }
        wait_until_resolved(async || {
            let risks = collect_cluster_status(client).await.risks.concat();
            (!risks.contains("pieces that await repair")).then_some(risks)
        })
        .await;
    });
}

#[test]
fn the_estimate_of_dead_data_includes_the_copies_of_a_down_node() {
    run_with_separate_roles(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.append(vec![1; 300_000].into()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        (0..LOG_NODE_COUNT).for_each(|index| cluster.cut_power(index));
        let space = collect_cluster_status(client).await.space;
        assert_eq!((space.retained_bytes, space.awaiting_reclamation_bytes), (None, None));
        let expected = space.unique_bytes;
        assert!(expected >= 300_000);
        cluster.cut_power(3);
        assert_eq!(collect_cluster_status(client).await.space.unique_bytes, expected);
    });
}

#[test]
fn no_node_is_ready_while_the_only_disk_of_a_member_hangs() {
    run_with_separate_roles(3, async |cluster, client| {
        let fault = ("/data".into(), DirectoryFault::HungWrites);
        cluster.machines[3].disk().set_directory_fault(Some(fault));
        sleep(Duration::from_secs(30)).await;
        let page = fetch_page(cluster, 4, "/health/ready").await;
        assert!(
            page.starts_with("HTTP/1.1 503"),
            "a node is ready beside a member without a working disk"
        );
        assert!(page.contains(r#""server-3.test" has no working disk"#), "{page}");
        let risks = collect_cluster_status(client).await.risks.concat();
        assert!(risks.contains("can stop all writes"), "{risks}");
        cluster.machines[3].disk().set_directory_fault(None);
        sleep(Duration::from_secs(10)).await;
        assert!(fetch_page(cluster, 4, "/health/ready").await.starts_with("HTTP/1.1 200"));
    });
}

#[test]
fn every_node_names_the_voter_whose_disk_hangs() {
    for index in 0..LOG_NODE_COUNT {
        run_with_separate_roles(3, async |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            let fault = ("/data".into(), DirectoryFault::HungWrites);
            cluster.machines[index].disk().set_directory_fault(Some(fault));
            for _ in 0..30 {
                file.append("record".into()).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
            for peer in (0..6).filter(|&peer| peer != index) {
                let page = fetch_page(cluster, peer, "/health/ready").await;
                assert!(
                    page.contains(&format!(r#""server-{index}.test" has a log disk"#)),
                    "{page}"
                );
                assert!(fetch_page(cluster, peer, "/metrics").await.contains("\npiecelog_ready 1"));
            }
            assert!(fetch_page(cluster, index, "/metrics").await.contains("\npiecelog_ready 0"));
            let risks = collect_cluster_status(client).await.risks.concat();
            assert!(risks.contains("can stop the opening"), "{risks}");
        });
    }
}
