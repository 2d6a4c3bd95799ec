//! An operator revives groups that have lost their majority.

use std::time::Duration;

use piecelog_client::Client;
use piecelog_proto::membership::{NodeChange, RecoverGroups};
use piecelog_proto::{ErrorKind, GroupId, NodeId, RpcError};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, change_node, read_text, run_cluster};
use crate::namespace::wait_for_history_count;

async fn recover_groups(
    cluster: &TestCluster,
    client: &Client,
    index: usize,
    lost_nodes: &[NodeId],
) -> Result<Vec<GroupId>, RpcError> {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
    let request = RecoverGroups { lost_nodes: lost_nodes.to_vec() };
    client.router().pool().call(&endpoint, &request, Instant::now() + Duration::from_secs(30)).await
}

#[test]
fn an_outdated_survivor_loses_only_what_it_missed_and_reuses_no_id() {
    run_cluster(3, async |cluster, client| {
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index));
        let refusal = recover_groups(cluster, client, 0, &lost_nodes).await.unwrap_err();
        assert!(refusal.to_string().contains("is not lost"), "{refusal}");
        let old_handle = client.open("/sentinel").await.unwrap();
        cluster.cut_power(0);
        let mut missed_keys = Vec::new();
        for index in 0..8 {
            let file = client.create(&format!("/missed/{index}"), false).await.unwrap();
            file.append("missed".into()).await.unwrap();
            missed_keys.push(file.key());
        }
        sleep(Duration::from_secs(5)).await;
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(0..3).await;

        let client = cluster.connect_client().await;
        assert_eq!(recover_groups(cluster, &client, 0, &lost_nodes).await.unwrap().len(), 9);
        cluster
            .wait_for_map(|map| lost_nodes.iter().all(|node| !map.nodes.contains_key(node)))
            .await;
        cluster.wait_until_ready().await;
        assert_eq!(client.lookup("/missed").await.unwrap_err().kind, ErrorKind::NotFound);
        let file = client.create("/new", false).await.unwrap();
        assert!(!missed_keys.contains(&file.key()));
        wait_for_history_count(cluster, &client, 2).await;
        assert!(old_handle.append("stale".into()).await.is_err());
        cluster.cut_power(0);
    });
}

#[test]
fn each_group_is_recovered_by_its_own_survivor() {
    for second_index in 1..5 {
        run_cluster(5, async |cluster, client| {
            let paths: Vec<_> = (0..8).map(|index| format!("/{index}")).collect();
            for path in &paths {
                client
                    .create(path, false)
                    .await
                    .unwrap()
                    .append(path.clone().into())
                    .await
                    .unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            let lost_nodes = [0, second_index].map(|index| cluster.get_node_id(index));
            [0, second_index].into_iter().for_each(|index| cluster.wipe_node(index));
            sleep(Duration::from_secs(30)).await;
            for index in (1..5).filter(|&index| index != second_index) {
                recover_groups(cluster, client, index, &lost_nodes).await.unwrap();
            }
            for node in lost_nodes {
                change_node(client, node, NodeChange::DeclareLost).await.unwrap();
            }
            cluster.wait_for_map(|map| map.nodes.len() == 3).await;
            let client = cluster.connect_client().await;
            for path in paths {
                assert_eq!(read_text(&client.open(&path).await.unwrap()).await.unwrap(), path);
            }
        });
    }
}
