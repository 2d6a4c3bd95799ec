//! The step to a later format version, which the nodes take by themselves.

use std::time::Duration;

use piecelog_admin::collect_cluster_status;
use piecelog_proto::control::Heartbeat;
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::{FORMAT_VERSION, GroupId, NodeId};
use piecelog_rpc::ConnectionPool;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, run_unstarted, wait_until_resolved};

/// Sends the heartbeats of a later release for the first `node_count` nodes.
async fn report_later_version(cluster: &TestCluster, node_count: usize) {
    for context in (0..node_count).map(|index| cluster.get_node(index).context()) {
        let (node, format_version) = (context.node_id, FORMAT_VERSION + 1);
        let info = cluster.get_map().nodes[&node].clone();
        let heartbeat = Heartbeat { node, info, format_version };
        let deadline = Instant::now() + Duration::from_secs(5);
        context.call_group_directly(GroupId::ROOT, &heartbeat, deadline).await.unwrap();
    }
}

#[test]
fn a_version_is_enabled_once_all_nodes_support_it_and_then_required_only_of_nodes() {
    run_unstarted(1, create_spec(4), async |cluster| {
        cluster.start_nodes(0..4).await;
        cluster.wait_until_ready().await;
        for _ in 0..20 {
            report_later_version(cluster, 3).await;
            sleep(Duration::from_millis(70)).await;
        }
        assert_eq!(cluster.get_map().format_version, FORMAT_VERSION);

        // The real heartbeat of a node withdraws its report.
        wait_until_resolved(async || {
            report_later_version(cluster, 4).await;
            (cluster.get_map().format_version == FORMAT_VERSION).then(|| "not enabled".into())
        })
        .await;
        let client = cluster.connect_client().await;
        wait_until_resolved(async || {
            let groups = collect_cluster_status(&client).await.raft_groups;
            let levels = Vec::from_iter(
                groups.iter().flat_map(|group| &group.log).map(|log| log.feature_level),
            );
            (levels != vec![FORMAT_VERSION + 1; groups.len() - 1]).then(|| format!("{levels:?}"))
        })
        .await;
        client.create("/file", false).await.unwrap().append("data".into()).await.unwrap();

        let (environment, access) =
            (cluster.environment.clone(), &cluster.configs.nodes[0].cluster);
        let pool = ConnectionPool::new(environment, access, Default::default()).unwrap();
        let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(0)).unwrap();
        let deadline = Instant::now() + Duration::from_secs(5);
        let error =
            pool.call(&endpoint, &GetMapUpdate { known_version: 0 }, deadline).await.unwrap_err();
        assert!(error.to_string().contains("install the cluster's release"), "{error}");
    });
}

#[test]
fn a_connected_node_of_an_earlier_version_cannot_join() {
    run_unstarted(1, create_spec(3), async |cluster| {
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let context = cluster.get_node(0).context();
        let info = cluster.get_map().nodes[&context.node_id].clone();
        let heartbeat = Heartbeat { node: NodeId(7), info, format_version: FORMAT_VERSION - 1 };
        wait_until_resolved(async || {
            let deadline = Instant::now() + Duration::from_secs(5);
            let result = context.call_group_directly(GroupId::ROOT, &heartbeat, deadline).await;
            Some(format!("{result:?}")).filter(|text| !text.contains("the node supports only"))
        })
        .await;
    });
}
