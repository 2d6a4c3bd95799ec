//! Recovery of groups that lost their majority during a voter change, or get only one substitute.

use std::time::Duration;

use piecelog_proto::ErrorKind;
use piecelog_proto::membership::NodeChange;
use tokio::time::sleep;

use crate::fixture::{change_node, run_cluster, wait_until_resolved};

#[test]
fn groups_are_recovered_at_each_stage_of_a_drain() {
    for delay_ms in (0..400).step_by(25) {
        run_cluster(4, async |cluster, client| {
            change_node(client, cluster.get_node_id(0), NodeChange::Drain).await.unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
            let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index).to_string());
            (1..3).for_each(|index| cluster.wipe_node(index));
            sleep(Duration::from_secs(2)).await;
            cluster.recover_groups(client, &lost_nodes).await;
            cluster.start_nodes(1..3).await;
            cluster.wait_until_ready().await;
        });
    }
}

#[test]
fn writes_wait_for_the_first_substitute_but_not_for_the_second() {
    run_cluster(3, async |cluster, client| {
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index).to_string());
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.recover_groups(client, &lost_nodes).await;
        let client = &cluster.connect_client().await;
        sleep(Duration::from_secs(1)).await;
        let status = piecelog_admin::collect_cluster_status(client).await;
        assert!(status.raft_groups.iter().all(|group| group.is_available()), "{status:?}");
        let file = client.open("/sentinel").await.unwrap();
        assert_eq!(client.pin("/sentinel").await.unwrap().read(0, 9).await.unwrap(), "before");
        let (write, creation) =
            tokio::join!(file.truncate(0), client.create_directory("/d", false));
        for error in [write.unwrap_err(), creation.unwrap_err()] {
            assert_eq!(error.kind, ErrorKind::Unavailable);
            assert!(error.message.contains("second node"), "{error}");
        }
        cluster.start_nodes([1]).await;
        file.truncate(6).await.unwrap();
        wait_until_resolved(async || {
            let replicas = cluster.list_replicas(client, 0).await;
            replicas
                .iter()
                .find(|status| status.voters.len() != 2)
                .map(|status| format!("{status:?}"))
        })
        .await;
        cluster.start_nodes([2]).await;
        cluster.wait_until_ready().await;
    });
}
