//! First-time initialization, and the checks of the data directories.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use piecelog_admin::verify_raft_files;
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec::compact;
use piecelog_proto::{ErrorKind, FORMAT_VERSION, MIN_FORMAT_VERSION};
use piecelog_runtime::{FileSystem, OpenMode};
use piecelog_server::{Node, NodeError, NodeOptions};
use tokio::time::sleep;

use crate::fixture::{TestCluster, create_spec, read_text, run_cluster, run_unstarted};

#[test]
fn the_cluster_forms_only_when_all_seeds_run() {
    run_unstarted(1, create_spec(4), async |cluster| {
        cluster.start_nodes(0..3).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.get_map().version, 0);
        cluster.start_nodes([3]).await;
        cluster.wait_until_ready().await;
        assert_eq!(cluster.get_map().raft_groups.len(), 9);
    });
}

#[test]
fn the_cluster_forms_only_when_a_seed_is_asked_to_form_it() {
    for index in 0..3 {
        run_unstarted(1, create_spec(3), async |cluster| {
            cluster.is_new_cluster.set(false);
            cluster.start_nodes(0..3).await;
            sleep(Duration::from_secs(60)).await;
            assert_eq!(cluster.get_map().version, 0);
            cluster.cut_power(index);
            cluster.is_new_cluster.set(true);
            cluster.start_nodes([index]).await;
            cluster.wait_until_ready().await;
        });
    }
}

#[test]
fn formation_survives_a_power_loss_or_a_wipe_at_any_time() {
    for step in 0..48 {
        run_unstarted(step, create_spec(3), async |cluster| {
            cluster.start_nodes([2, 1, 0]).await;
            sleep(Duration::from_millis(step * 5)).await;
            match step as usize % 4 {
                3 => {
                    (0..3).for_each(|index| cluster.cut_power(index));
                    cluster.start_nodes(0..3).await;
                }
                index => {
                    cluster.wipe_node(index);
                    cluster.start_nodes([index]).await;
                }
            }
            cluster.wait_until_ready().await;
            cluster.wait_for_map(|map| map.nodes.len() == 3).await;
            let file = cluster.connect_client().await.create("/file", false).await.unwrap();
            file.write(0, "data".into()).await.unwrap();
            assert_eq!(read_text(&file).await.unwrap(), "data");
        });
    }
}

#[test]
fn a_majority_of_empty_disks_never_forms_a_second_cluster() {
    run_cluster(3, async |cluster, _| {
        (0..3).for_each(|index| cluster.cut_power(index));
        let images = [0, 1].map(|index| cluster.machines[index].disk().copy_files());
        (0..2).for_each(|index| cluster.wipe_node(index));
        cluster.is_new_cluster.set(true);
        cluster.start_nodes(0..2).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.get_map().version, 0);

        cluster.start_nodes([2]).await;
        let result = cluster.connect_client().await.stat("/sentinel").await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);

        for (index, image) in images.into_iter().enumerate() {
            cluster.cut_power(index);
            cluster.machines[index].disk().restore_files(image);
        }
        cluster.start_nodes(0..2).await;
    });
}

#[test]
fn a_disk_of_an_earlier_formation_stays_apart_from_a_later_one() {
    run_cluster(3, async |cluster, old_client| {
        let images = [0, 1, 2].map(|index| cluster.machines[index].disk().copy_files());
        let old_version = cluster.get_map().version;
        (0..3).for_each(|index| cluster.wipe_node(index));
        cluster.is_new_cluster.set(true);
        cluster.start_nodes(0..3).await;
        while cluster.get_map().version <= old_version {
            cluster.wait_until_ready().await;
            cluster.start_nodes([0]).await;
        }
        let error = old_client.lookup("/sentinel").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        for (index, image) in images.into_iter().enumerate() {
            cluster.cut_power(index);
            cluster.machines[index].disk().restore_files(image);
            cluster.start_nodes([index]).await;
            sleep(Duration::from_secs(10)).await;
        }
    });
}

#[test]
fn nodes_that_all_lack_their_first_disk_form_no_new_cluster() {
    run_cluster(3, async |cluster, _| {
        cluster.is_new_cluster.set(true);
        for first_directory in ["/data", "/unmounted", "/data"] {
            for index in 0..3 {
                cluster.cut_power(index);
                let directories = vec![first_directory.into(), "/second".into()];
                cluster.configs.nodes[index].data_directories = directories;
            }
            cluster.start_nodes(0..3).await;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(cluster.get_map().version == 0, first_directory == "/unmounted");
        }
    });
}

#[test]
fn a_foreign_data_directory_is_refused_and_left_intact() {
    run_cluster(3, async |cluster, _| {
        let original = cluster.configs.nodes[0].clone();
        let mut configs = [(); 3].map(|()| original.clone());
        configs[0].cluster.cluster_id.0 += 1;
        configs[1].name = "other".into();
        configs[2].roles.log = false;
        let expected = ["belongs to cluster", "\"other\"", "roles.log = false"];
        let node_id = cluster.get_node_id(0);
        cluster.cut_power(0);
        for (config, expected) in configs.into_iter().zip(expected) {
            cluster.configs.nodes[0] = config;
            let message = cluster.try_start_node(0).await.unwrap_err().to_string();
            assert!(message.contains(expected) && message.contains("/data"), "{message}");
        }
        cluster.configs.nodes[0] = original;
        // The identity is found in any of the directories.
        cluster.configs.nodes[0].data_directories.insert(0, "/new".into());
        cluster.start_nodes([0]).await;
        assert_eq!(cluster.get_node_id(0), node_id);
    });
}

async fn read_identity(cluster: &TestCluster, index: usize) -> Bytes {
    let disk = cluster.machines[index].disk();
    let file = disk.open_file(Path::new("/data/identity"), OpenMode::Existing).await.unwrap();
    file.read_at(0, file.get_metadata().await.unwrap().length as usize).await.unwrap()
}

async fn write_identity(cluster: &TestCluster, index: usize, content: Bytes) {
    let disk = cluster.machines[index].disk();
    let file = disk.open_file(Path::new("/data/identity"), OpenMode::Existing).await.unwrap();
    file.set_length(0).await.unwrap();
    file.write_and_sync_at(0, vec![content]).await.unwrap();
}

#[test]
fn the_identity_of_another_node_is_replaced_by_fsck_and_refused_at_a_start() {
    run_cluster(3, async |cluster, client| {
        let (foreign, own) = (read_identity(cluster, 0).await, read_identity(cluster, 1).await);
        write_identity(cluster, 1, foreign.clone()).await;
        assert!(!verify_raft_files(client).await.damaged_paths.is_empty());
        assert_eq!(read_identity(cluster, 1).await, own);

        write_identity(cluster, 1, foreign).await;
        cluster.cut_power(1);
        let error = cluster.try_start_node(1).await.unwrap_err();
        assert!(matches!(error, NodeError::OtherIdentity { .. }), "{error}");
    });
}

#[test]
fn a_directory_in_use_is_refused() {
    run_cluster(3, async |cluster, _| {
        let environment = cluster.get_node(0).context().environment.clone();
        let config = cluster.configs.nodes[0].clone();
        let result = Node::start(environment, config, NodeOptions::default()).await;
        assert!(matches!(result, Err(NodeError::DirectoryInUse(_))));
    });
}

#[test]
fn another_format_version_is_refused() {
    run_cluster(3, async |cluster, _| {
        cluster.cut_power(0);
        let mut content = [&b"PLGLABEL"[..], &(FORMAT_VERSION + 1).to_le_bytes()].concat();
        content.extend(compute_checksum(&content).to_le_bytes());
        let disk = cluster.machines[0].disk();
        let file = disk.open_file(Path::new("/data/label"), OpenMode::Existing).await.unwrap();
        file.set_length(0).await.unwrap();
        file.write_and_sync_at(0, vec![content.into()]).await.unwrap();
        let message = cluster.try_start_node(0).await.unwrap_err().to_string();
        assert!(message.starts_with("/data/label: format version"), "{message}");
    });
}

#[test]
fn a_node_recovers_from_damage_to_any_control_file() {
    run_cluster(3, async |cluster, _| {
        for (name, keeps_id) in [("label", true), ("cluster-map", true), ("identity", false)] {
            let node_id = cluster.get_node_id(1);
            cluster.cut_power(1);
            cluster.machines[1].disk().flip_bit(&Path::new("/data").join(name), 14);
            cluster.start_nodes([1]).await;
            cluster.wait_until_ready().await;
            assert_eq!(cluster.get_node_id(1) == node_id, keeps_id);
        }
    });
}

#[test]
fn a_label_of_format_version_1_is_raised_on_a_full_disk() {
    run_cluster(3, async |cluster, _| {
        cluster.cut_power(0);
        let disk = cluster.machines[0].disk().clone();
        let open_label = || disk.open_file(Path::new("/data/label"), OpenMode::Existing);
        let file = open_label().await.unwrap();
        let length = file.get_metadata().await.unwrap().length as usize;
        let expected = file.read_at(0, length).await.unwrap();
        assert_eq!(expected[8..12], MIN_FORMAT_VERSION.to_le_bytes(), "format 3 accepts it");
        let (config, formation_id) = (&cluster.configs.nodes[0], cluster.get_map().formation_id);
        let label = (config.cluster.cluster_id, &config.name, config.roles, Some(formation_id));
        let mut content =
            [&b"PLGLABEL"[..], &1_u32.to_le_bytes(), &compact::encode(&label)].concat();
        content.extend(compute_checksum(&content).to_le_bytes());
        // The simulated disk allocates single bytes, so this is the unused part of the label's block.
        let capacity_bytes = disk.count_used_bytes();
        file.set_length(content.len() as u64).await.unwrap();
        file.write_and_sync_at(0, vec![content.into()]).await.unwrap();
        disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        cluster.start_nodes([0]).await;
        assert_eq!(open_label().await.unwrap().read_at(0, length).await.unwrap(), expected);
        disk.update_faults(|faults| faults.capacity_bytes = 1 << 40);
    });
}
