//! A recovery that restores missed changes of the map, and thereby enables format version 3.

use std::time::Duration;

use piecelog_admin::{create_token, recover_groups, revoke_token, verify_path};
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::membership::NodeChange;
use piecelog_proto::{ErrorKind, NodeId, Role};
use piecelog_runtime::FileSystem;
use piecelog_runtime::control_file::{ControlValue, read_control_file, write_control_file};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::fixture::{TestCluster, change_node};
use crate::separate_log_group::run_with_separate_log_group;

/// Has the layout of a node's file `identity`.
#[derive(Serialize, Deserialize)]
struct Identity {
    node_id: NodeId,
    founding: Option<(ClusterMap, u64)>,
    has_founded_groups: bool,
}

impl ControlValue for Identity {
    const MAGIC: [u8; 8] = *b"PLGIDENT";
}

/// Erases all data, and starts the same nodes and groups from a founding map of format version 2.
async fn restart_at_format_version_2(cluster: &mut TestCluster) {
    for index in 0..cluster.machines.len() {
        cluster.cut_power(index);
        let (disk, path) = (cluster.machines[index].disk().clone(), "/data/identity".as_ref());
        let mut identity: Identity = read_control_file(&disk, path).await.unwrap().unwrap();
        identity.founding.as_mut().unwrap().0.format_version = 2;
        identity.has_founded_groups = false;
        cluster.wipe_node(index);
        disk.create_directory("/data".as_ref()).await.unwrap();
        write_control_file(&disk, path, &identity).await.unwrap();
    }
    cluster.start_nodes(0..cluster.machines.len()).await;
    cluster.wait_until_ready().await;
}

#[test]
fn a_recovery_that_enables_format_version_3_deletes_the_removed_files() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        drop(client);
        restart_at_format_version_2(cluster).await;
        let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
        let lost_indexes = [&log_indexes[1..], &root_indexes[1..]].concat();
        let lost_nodes = Vec::from_iter(
            lost_indexes.iter().map(|&index| cluster.get_node_id(index).to_string()),
        );
        let client = cluster.connect_client().await;
        let linked_file = client.create("/linked", false).await.unwrap();
        let removed_file = client.create("/removed", false).await.unwrap();
        create_token(&client, "job".into(), Role::Reader, None).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        // The survivor of the log group misses a removal, and that of the root group a revocation.
        cluster.shut_down_node(log_indexes[0]).await;
        client.remove("/removed").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        cluster.shut_down_node(root_indexes[0]).await;
        revoke_token(&client, "job".into()).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        root_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([root_indexes[0]]).await;

        assert_eq!(cluster.get_map().format_version, 2);
        assert_eq!(recover_groups(&client, &lost_nodes).await.unwrap().len(), 2);
        let map = cluster.get_map();
        assert_eq!((map.format_version, map.revoked_tokens.len()), (3, 1));
        let result = removed_file.stat().await.map(drop).map_err(|error| error.kind);
        assert_eq!(result, Err(ErrorKind::NotFound), "the removed file remains");
        linked_file.stat().await.unwrap();
    });
}

/// Known issue: only the upgrade repeats the deletion that the recovery has lost.
#[test]
#[should_panic(expected = "the removal waits for a file without a path")]
fn a_removal_ignores_a_file_that_a_recovery_revived_at_format_version_2() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        drop(client);
        restart_at_format_version_2(cluster).await;
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        let client = cluster.connect_client().await;
        let file = client.create("/removed", false).await.unwrap();
        file.append(vec![1; 1 << 20].into()).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        client.remove("/removed").await.unwrap();
        sleep(Duration::from_secs(120)).await;
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        recover_groups(&client, &lost_nodes).await.unwrap();

        let index = cluster.add_machine();
        cluster.configs.nodes[index].roles = NodeRoles { log: false, storage: true };
        cluster.start_nodes([index]).await;
        let node = cluster.get_node_id(index);
        cluster.wait_for_map(|map| map.nodes.len() == 5 && map.nodes.contains_key(&node)).await;
        change_node(&client, node, NodeChange::Remove).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        sleep(Duration::from_secs(60)).await;
        assert!(verify_path(&client, "/", drop).await.unwrap().is_success());
        let map = cluster.get_map();
        assert_eq!(map.format_version, 2);
        assert!(!map.nodes.contains_key(&node), "the removal waits for a file without a path");
    });
}
