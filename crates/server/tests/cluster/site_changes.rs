//! Clusters whose storage sites change: each acknowledged write must survive the loss of a site.

use std::time::Duration;

use piecelog_admin::{collect_cluster_status, update_settings};
use piecelog_client::{Client, File};
use piecelog_proto::ErrorKind;
use piecelog_proto::cluster::{NodeRoles, Redundancy};
use piecelog_proto::membership::NodeChange;
use tokio::time::sleep;

use crate::fixture::{TestCluster, change_node};
use crate::sites::{
    BATCH_BYTES, PIECE_BYTES, append_batch, assert_content, create_content, create_hall_spec,
    run_spec, wait_for_status, wait_until_redundant,
};

/// Runs `scenario` with a log node at each of three sites, and then a storage node at each of `sites`.
fn run_layout(sites: &[&str], scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File)) {
    let mut spec = create_hall_spec(sites.len().div_ceil(2), true);
    spec.nodes.truncate(3 + sites.len());
    spec.nodes[3..].iter_mut().zip(sites).for_each(|(node, &site)| node.site = Some(site.into()));
    run_spec(spec, scenario);
}

async fn add_storage_node(cluster: &mut TestCluster, site: &str) -> usize {
    let index = cluster.add_machine();
    cluster.configs.nodes[index].roles = NodeRoles { log: false, storage: true };
    cluster.configs.nodes[index].site = Some(site.into());
    cluster.start_nodes([index]).await;
    cluster.wait_for_map(|map| map.nodes.contains_key(&cluster.get_node_id(index))).await;
    index
}

async fn change_site(cluster: &mut TestCluster, index: usize, site: &str) {
    cluster.shut_down_node(index).await;
    cluster.configs.nodes[index].site = Some(site.into());
    cluster.start_nodes([index]).await;
    cluster.wait_for_map(|map| map.get_site(cluster.get_node_id(index)) == Some(site)).await;
}

/// Runs `scenario` once hall-a has all six storage nodes, and the file is coded there.
fn run_single_hall(scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File)) {
    let mut spec = create_hall_spec(3, false);
    spec.nodes.iter_mut().for_each(|node| node.limits.repair_rate = None);
    run_spec(spec, async |cluster, client, file| {
        for (index, site) in
            ["hall-a", "hall-b", "site-c"].into_iter().chain(["hall-a"; 6]).enumerate()
        {
            change_site(cluster, index, site).await;
        }
        scenario(cluster, client, file).await;
    });
}

#[test]
fn two_nodes_of_one_site_acknowledge_no_write_after_the_third_site_is_declared_lost() {
    run_layout(&["hall-a", "hall-a", "hall-b", "site-c"], async |cluster, client, file| {
        let lost_node = cluster.get_node_id(6);
        cluster.wipe_node(6);
        change_node(client, lost_node, NodeChange::DeclareLost).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        append_batch(file, 1).await;

        cluster.cut_power(5);
        let result = file.append(create_content(PIECE_BYTES)).await;
        [3, 4].into_iter().for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([5]).await;
        assert_content(client, 2).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);

        cluster.start_nodes([3, 4]).await;
        add_storage_node(cluster, "hall-b").await;
        cluster.wait_for_map(|map| !map.nodes.contains_key(&lost_node)).await;
        append_batch(file, 2).await;
    });
}

#[test]
fn uploads_fail_while_a_changed_site_leaves_no_group_that_survives_the_loss_of_one() {
    run_layout(&["hall-a", "hall-a", "hall-b", "hall-b"], async |cluster, client, file| {
        change_site(cluster, 3, "hall-b").await;
        let error = file.append(create_content(PIECE_BYTES)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        assert!(error.message.contains("survive the loss of a site"), "{error}");
        let problems = collect_cluster_status(client).await.problems;
        assert!(problems.iter().any(|text| text.contains("so uploads fail")), "{problems:?}");

        change_site(cluster, 3, "hall-a").await;
        append_batch(file, 1).await;
        wait_until_redundant(client).await;
        assert_content(client, 2).await;
    });
}

#[test]
fn a_client_with_a_map_from_before_the_second_hall_writes_to_both() {
    run_single_hall(async |cluster, client, _| {
        let writer = cluster.connect_client().await;
        let file = writer.create("/new", false).await.unwrap();
        file.append(create_content(PIECE_BYTES)).await.unwrap();
        for _ in 0..2 {
            add_storage_node(cluster, "hall-b").await;
        }
        cluster.wait_for_map(|map| map.requires_site_redundancy).await;
        sleep(Duration::from_secs(1)).await;
        // This overwrites the first upload, so the read needs only the second.
        file.write(0, create_content(BATCH_BYTES)).await.unwrap();
        (3..9).for_each(|index| cluster.cut_power(index));
        let data = client.open("/new").await.unwrap().read(0, u32::MAX.into()).await.unwrap().data;
        assert!(data == create_content(BATCH_BYTES));
    });
}

#[test]
fn coded_data_keeps_its_code_while_a_hall_joins_node_by_node() {
    run_single_hall(async |cluster, client, _| {
        for _ in 0..6 {
            add_storage_node(cluster, "hall-b").await;
            sleep(Duration::from_secs(30)).await;
        }
        let status = wait_until_redundant(client).await;
        assert_eq!(status.space.stored_bytes, 3 * BATCH_BYTES as u64);
        (3..9).for_each(|index| cluster.cut_power(index));
        assert_content(client, 1).await;
    });
}

#[test]
fn coded_data_reaches_a_small_hall_as_copies_once_the_operator_chooses_them() {
    run_single_hall(async |cluster, client, _| {
        for _ in 0..3 {
            add_storage_node(cluster, "hall-b").await;
        }
        wait_for_status(client, |status| {
            status.problems.iter().any(|text| text.contains("--redundancy replicated"))
        })
        .await;
        update_settings(client, |settings| settings.redundancy = Redundancy::Replicated)
            .await
            .unwrap();
        wait_until_redundant(client).await;
        (3..9).for_each(|index| cluster.cut_power(index));
        assert_content(client, 1).await;
    });
}

#[test]
fn halls_of_two_nodes_accept_writes_after_one_node_is_declared_lost() {
    run_layout(&["hall-a", "hall-a", "hall-b", "hall-b"], async |cluster, client, file| {
        let lost_node = cluster.get_node_id(3);
        cluster.wipe_node(3);
        change_node(client, lost_node, NodeChange::DeclareLost).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        append_batch(file, 1).await;
        [1, 5, 6].into_iter().for_each(|index| cluster.cut_power(index));
        assert_content(client, 2).await;
    });
}

#[test]
fn a_node_cannot_join_with_another_letter_case_of_a_site() {
    run_layout(&["hall-a", "hall-a", "hall-b", "hall-b"], async |cluster, _, _| {
        let index = cluster.add_machine();
        cluster.configs.nodes[index].roles = NodeRoles { log: false, storage: true };
        cluster.configs.nodes[index].site = Some("Hall-A".into());
        cluster.start_nodes([index]).await;
        sleep(Duration::from_secs(10)).await;
        assert!(!cluster.get_map().list_sites().contains("Hall-A"));
        cluster.cut_power(index);
        add_storage_node(cluster, "hall-a").await;
    });
}
