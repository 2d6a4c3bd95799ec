//! The verification of the Raft files that `fsck` requests.

use std::path::Path;
use std::time::Duration;

use piecelog_admin::verify_raft_files;
use piecelog_proto::cluster::NodeRoles;
use piecelog_runtime::FileSystem;
use tokio::time::sleep;

use crate::fixture::{TestCluster, run_cluster};

const IDENTITY_PATH: &str = "/data/identity";

#[test]
fn fsck_reports_damaged_raft_files_until_they_are_replaced() {
    run_cluster(3, async |cluster, client| {
        let (disk, name) = (cluster.machines[1].disk(), &cluster.configs.nodes[1].name);
        for (suffix, offset) in [(".segment", 2 * 4096 + 41), (".snapshot", 10)] {
            let mut paths =
                disk.list_files().into_iter().map(|(path, _)| path.display().to_string());
            let path =
                paths.find(|path| path.contains("/raft/") && path.ends_with(suffix)).unwrap();
            disk.flip_durable_bit(path.as_ref(), offset);
            let report = verify_raft_files(client).await;
            assert_eq!(report.damaged_paths, [(name.clone(), vec![path])].into());
            sleep(Duration::from_secs(1)).await;
            assert_eq!(verify_raft_files(client).await.to_string(), "");
        }
    });
}

/// Returns whether the node at `index` has the same ID after a power loss.
async fn keeps_identity(cluster: &mut TestCluster, index: usize) -> bool {
    let node_id = cluster.get_node_id(index);
    cluster.cut_power(index);
    cluster.start_nodes([index]).await;
    cluster.wait_until_ready().await;
    cluster.get_node_id(index) == node_id
}

#[test]
fn fsck_reports_and_replaces_a_damaged_or_absent_identity() {
    run_cluster(3, async |cluster, _| {
        let storage_index = cluster.add_machine();
        cluster.configs.nodes[storage_index].roles = NodeRoles { log: false, storage: true };
        cluster.start_nodes([storage_index]).await;
        for (index, is_absent) in [(1, false), (1, true), (storage_index, false)] {
            sleep(Duration::from_secs(20)).await;
            let (disk, path) = (cluster.machines[index].disk(), Path::new(IDENTITY_PATH));
            if is_absent {
                disk.remove_file(path).await.unwrap();
            } else {
                disk.flip_durable_bit(path, 14);
            }
            let client = cluster.connect_client().await;
            let expected = (cluster.configs.nodes[index].name.clone(), vec![IDENTITY_PATH.into()]);
            assert_eq!(verify_raft_files(&client).await.damaged_paths, [expected].into());
            assert_eq!(verify_raft_files(&client).await.to_string(), "");
            assert!(keeps_identity(cluster, index).await);
        }
    });
}

#[test]
fn a_running_node_replaces_a_damaged_identity() {
    run_cluster(3, async |cluster, _| {
        cluster.machines[1].disk().flip_durable_bit(Path::new(IDENTITY_PATH), 14);
        sleep(Duration::from_secs(310)).await;
        assert!(keeps_identity(cluster, 1).await);
    });
}

#[test]
fn a_directory_that_is_emptied_under_its_node_gets_no_identity() {
    run_cluster(3, async |cluster, client| {
        let disk = cluster.machines[1].disk().clone();
        for path in [IDENTITY_PATH, "/data/lock"] {
            disk.remove_file(Path::new(path)).await.unwrap();
        }
        verify_raft_files(client).await;
        assert!(disk.list_files().iter().all(|(path, _)| path != Path::new(IDENTITY_PATH)));
    });
}
