//! Nodes restart at other addresses, with their disks intact.

use std::time::Duration;

use piecelog_admin::collect_cluster_status;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::membership::NodeChange;
use piecelog_runtime::FileSystem;
use piecelog_runtime::control_file::{ControlValue, read_control_file, write_control_file};
use piecelog_server::ClusterSpec;
use tokio::time::sleep;

use crate::fixture::{
    TestCluster, assign_roles, create_spec, read_text, run_cluster, run_unstarted,
    wait_until_resolved,
};

/// Changes the port of a stopped node in its own configuration.
fn set_port(cluster: &mut TestCluster, index: usize, port: u16) {
    cluster.configs.nodes[index].address = format!("server-{index}.test:{port}");
}

/// Lists the current addresses of the nodes `indexes` as the seeds in all configurations.
fn set_seeds(cluster: &mut TestCluster, indexes: impl Iterator<Item = usize>) {
    let configs = &mut cluster.configs;
    configs.client.seeds = indexes.map(|index| configs.nodes[index].address.clone()).collect();
    configs.nodes.iter_mut().for_each(|node| node.cluster.seeds = configs.client.seeds.clone());
}

/// Checks that the nodes keep their identities and data, and that the map has their addresses.
fn run_address_change(seed: u64, spec: ClusterSpec, change: impl AsyncFn(&mut TestCluster)) {
    let indexes = 0..spec.nodes.len();
    run_unstarted(seed, spec, async |cluster| {
        cluster.start_nodes(indexes.clone()).await;
        let file = cluster.connect_client().await.create("/file", false).await.unwrap();
        file.append("before".into()).await.unwrap();
        cluster.wait_until_ready().await;
        let nodes = Vec::from_iter(indexes.clone().map(|index| cluster.get_node_id(index)));
        change(cluster).await;
        cluster.wait_until_ready().await;
        let map = cluster.get_map();
        assert_eq!(map.nodes.len(), nodes.len());
        for (node, config) in nodes.iter().zip(&cluster.configs.nodes) {
            assert_eq!(*map.nodes[node].address, config.address);
        }
        let file = cluster.connect_client().await.open("/file").await.unwrap();
        file.append(" and after".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "before and after");
    });
}

#[test]
fn any_number_of_nodes_change_their_addresses_at_once() {
    for (node_count, moved_count) in [(3, 1), (3, 2), (3, 3), (7, 5), (7, 7)] {
        run_address_change(1, create_spec(node_count), async |cluster| {
            (0..node_count).for_each(|index| cluster.cut_power(index));
            (0..moved_count).for_each(|index| set_port(cluster, index, 8000));
            set_seeds(cluster, 0..node_count);
            cluster.start_nodes(0..node_count).await;
        });
    }
}

#[test]
fn one_unchanged_node_suffices_for_nodes_and_clients_with_the_old_seeds() {
    run_cluster(3, async |cluster, client| {
        for index in 0..2 {
            cluster.cut_power(index);
            set_port(cluster, index, 8000);
        }
        cluster.start_nodes(0..2).await;
        let file = client.create("/file", false).await.unwrap();
        file.append("data".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "data");
    });
}

#[test]
fn a_moved_majority_serves_requests_without_the_third_node() {
    run_cluster(3, async |cluster, _| {
        (0..3).for_each(|index| cluster.cut_power(index));
        (0..2).for_each(|index| set_port(cluster, index, 8000));
        set_seeds(cluster, 0..3);
        cluster.start_nodes(0..2).await;
    });
}

#[test]
fn the_status_of_a_client_that_received_only_old_addresses_becomes_healthy() {
    run_address_change(1, create_spec(3), async |cluster| {
        (0..3).for_each(|index| cluster.cut_power(index));
        (0..3).for_each(|index| set_port(cluster, index, 8000));
        set_seeds(cluster, 0..3);
        cluster.start_nodes(0..3).await;
        let client = cluster.connect_client().await;
        wait_until_resolved(async || collect_cluster_status(&client).await.problems.pop()).await;
    });
}

#[test]
fn the_root_hosts_find_each_other_through_seeds_without_the_log_role() {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_address_change(1, spec, async |cluster| {
        assert!(cluster.get_map().raft_groups[&GroupId::ROOT].contains(&cluster.get_node_id(0)));
        for index in 0..6 {
            cluster.cut_power(index);
            set_port(cluster, index, 8000);
        }
        set_seeds(cluster, 3..6);
        cluster.start_nodes(0..6).await;
    });
}

#[test]
fn an_address_change_may_be_interrupted_by_another_or_reverted() {
    for seed in 0..12 {
        run_address_change(seed, create_spec(3), async |cluster| {
            for _ in 0..4 {
                for index in 0..3 {
                    let port = cluster.simulation.random.choose_value(&[7000, 8000, 9000]);
                    cluster.cut_power(index);
                    set_port(cluster, index, port);
                    set_seeds(cluster, 0..3);
                    cluster.start_nodes([index]).await;
                    let delay_ms = cluster.simulation.random.choose_value(&[0, 0, 1100, 2500]);
                    sleep(Duration::from_millis(delay_ms)).await;
                }
            }
        });
    }
}

async fn remove_address_record(cluster: &TestCluster, index: usize) {
    cluster.machines[index].disk().remove_file("/data/addresses".as_ref()).await.unwrap();
}

/// `prepare_copy` runs before a copy gets its new address.
fn check_copied_majority(
    is_block_level: bool,
    prepare_copy: impl AsyncFn(&mut TestCluster, usize),
) {
    run_address_change(1, create_spec(3), async |cluster| {
        (0..2).for_each(|index| cluster.cut_power(index));
        for index in 0..2 {
            let disk = cluster.machines[index].disk();
            match is_block_level {
                true => cluster.machine_id = Some("clone".into()),
                false => disk.restore_files(disk.copy_files()),
            }
            prepare_copy(cluster, index).await;
            set_port(cluster, index, 8000);
        }
        cluster.start_nodes(0..2).await;
        assert!(cluster.connect_client().await.lookup("/file").await.is_err());
        for index in 0..2 {
            cluster.cut_power(index);
            remove_address_record(cluster, index).await;
        }
        cluster.start_nodes(0..2).await;
    });
}

#[test]
fn block_level_clones_of_a_majority_on_other_machines_wait_for_the_operator() {
    check_copied_majority(true, async |_, _| {});
}

#[test]
fn a_copied_majority_waits_until_the_operator_has_erased_its_originals() {
    check_copied_majority(false, async |_, _| {});
}

#[test]
fn a_copied_majority_of_a_release_without_address_records_waits() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct CachedMap(ClusterMap);

    impl ControlValue for CachedMap {
        const MAGIC: [u8; 8] = *b"PLGCLMAP";
    }

    check_copied_majority(false, async |cluster, index| {
        remove_address_record(cluster, index).await;
        let (disk, path) = (cluster.machines[index].disk(), "/data/cluster-map".as_ref());
        let CachedMap(map) = read_control_file(disk, path).await.unwrap().unwrap();
        let map = CachedMap(ClusterMap { format_version: 2, ..map });
        write_control_file(disk, path, &map).await.unwrap();
    });
}

#[test]
fn a_copied_majority_waits_although_it_first_started_with_its_old_addresses() {
    check_copied_majority(false, async |cluster, index| {
        cluster.start_nodes([index]).await;
        sleep(Duration::from_secs(3)).await;
        cluster.cut_power(index);
    });
}

#[test]
fn a_declaration_of_loss_reaches_copies_at_new_addresses() {
    run_cluster(3, async |cluster, _| {
        let lost_node = cluster.get_node_id(2);
        (0..3).for_each(|index| cluster.cut_power(index));
        for index in 0..2 {
            let disk = cluster.machines[index].disk();
            disk.restore_files(disk.copy_files());
            remove_address_record(cluster, index).await;
            set_port(cluster, index, 8000);
        }
        set_seeds(cluster, 0..3);
        cluster.start_nodes(0..2).await;
        let client = cluster.connect_client().await;
        piecelog_admin::change_node(&client, lost_node, NodeChange::DeclareLost).await.unwrap();
        cluster.wipe_node(2);
        cluster.start_nodes([2]).await;
    });
}

#[test]
fn a_recovery_finds_a_survivor_at_a_new_address() {
    run_cluster(3, async |cluster, _| {
        cluster.cut_power(0);
        (1..3).for_each(|index| cluster.wipe_node(index));
        set_port(cluster, 0, 8000);
        set_seeds(cluster, 0..3);
        cluster.start_nodes(0..3).await;
        let lost_nodes = [1, 2].map(|index| cluster.configs.nodes[index].name.clone());
        let client = cluster.connect_client().await;
        assert!(collect_cluster_status(&client).await.nodes[0].is_up);
        assert_eq!(cluster.recover_groups(&client, &lost_nodes).await.len(), 9);
    });
}

#[test]
fn a_node_moves_again_after_a_move_with_a_full_disk() {
    run_address_change(1, create_spec(3), async |cluster| {
        for (port, capacity_bytes) in [(8000, 1 << 20), (9000, 1 << 40)] {
            cluster.cut_power(0);
            cluster.machines[0]
                .disk()
                .update_faults(|faults| faults.capacity_bytes = capacity_bytes);
            set_port(cluster, 0, port);
            cluster.start_nodes([0]).await;
            sleep(Duration::from_secs(5)).await;
        }
    });
}
