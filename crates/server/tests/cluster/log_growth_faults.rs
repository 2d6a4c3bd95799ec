//! Power losses and recoveries during and after the addition of a log group.

use std::time::Duration;

use bytesize::ByteSize;
use piecelog_admin::{Health, collect_cluster_status};
use piecelog_proto::GroupId;
use tokio::time::sleep;

use crate::fixture::{
    TestCluster, assign_roles, create_spec, read_text, run_unstarted, wait_until_resolved,
};
use crate::log_growth::{
    begin_formation, create_files, fill_index, list_groups, run_with_groups, wait_for_group_count,
    wait_for_no_pieces,
};
use crate::recovery::{list_node_ids, wait_until_fully_redundant};

/// The times after its start at which a formation is interrupted. The last follows its end.
const DELAYS_MS: [u64; 7] = [0, 5, 50, 300, 500, 700, 2000];

/// Checks that each of `group_count` log groups takes files and reclaims their pieces.
async fn verify_groups(cluster: &TestCluster, group_count: usize) {
    wait_for_group_count(cluster, group_count).await;
    cluster.wait_until_ready().await;
    let client = cluster.connect_client().await;
    wait_until_resolved(async || {
        let status = collect_cluster_status(&client).await;
        (status.health != Health::Healthy).then(|| format!("{:?}", status.problems))
    })
    .await;
    let files = create_files(&client, "new", 2 * group_count).await;
    assert_eq!(list_groups(&files).len(), group_count);
    for (index, file) in files.iter().enumerate() {
        assert_eq!(read_text(file).await.unwrap(), "data");
        client.remove(&format!("/new{index}")).await.unwrap();
    }
    wait_for_no_pieces(&client).await;
}

#[test]
fn a_formation_ends_after_a_power_loss_of_all_nodes() {
    for delay_ms in DELAYS_MS {
        run_with_groups(3, async |cluster, _| {
            begin_formation(cluster).await;
            sleep(Duration::from_millis(delay_ms)).await;
            (0..4).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes(0..4).await;
            verify_groups(cluster, 4).await;
        });
    }
}

#[test]
fn a_formation_ends_after_a_recovery_of_the_root_group() {
    for (delay_ms, lost_indexes) in
        DELAYS_MS.into_iter().flat_map(|delay| [[0, 1], [0, 2], [1, 2]].map(|lost| (delay, lost)))
    {
        println!("delay_ms {delay_ms}, lost_indexes {lost_indexes:?}");
        run_with_groups(3, async |cluster, _| {
            let lost_nodes = list_node_ids(cluster, &lost_indexes);
            begin_formation(cluster).await;
            sleep(Duration::from_millis(delay_ms)).await;
            lost_indexes.into_iter().for_each(|index| cluster.wipe_node(index));
            cluster.start_nodes(lost_indexes).await;
            let client = cluster.connect_client().await;
            assert!(cluster.recover_groups(&client, &lost_nodes).await.contains(&GroupId::ROOT));
            verify_groups(cluster, 4).await;
        });
    }
}

/// Nodes 0 to 2 have the log role, and nodes 3 to 5 the storage role.
fn run_with_storage_nodes(scenario: impl AsyncFnOnce(&mut TestCluster)) {
    let mut spec = create_spec(6);
    spec.settings.log_group_count = 1;
    spec.settings.max_index_size = ByteSize::mib(1);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.max_log_group_count = 2;
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        scenario(cluster).await;
    });
}

/// Adds group 2 with files, wipes nodes 1 and 2, and restores node 0 from a copy that lacks the
/// group. Returns the IDs of the wiped nodes.
async fn restore_survivor_without_group(cluster: &mut TestCluster) -> Vec<String> {
    let (client, lost_nodes) = (cluster.connect_client().await, list_node_ids(cluster, &[1, 2]));
    let image = cluster.machines[0].disk().copy_files();
    fill_index(&client, &client.create("/large", false).await.unwrap()).await;
    wait_for_group_count(cluster, 2).await;
    assert_eq!(list_groups(&create_files(&client, "lost", 2).await), [GroupId(2)].into());
    (0..3).for_each(|index| cluster.wipe_node(index));
    cluster.machines[0].disk().restore_files(image);
    lost_nodes
}

#[test]
fn a_survivor_from_before_the_addition_of_a_group_recovers_the_cluster() {
    run_with_storage_nodes(async |cluster| {
        let lost_nodes = restore_survivor_without_group(cluster).await;
        cluster.start_nodes(0..3).await;
        let client = cluster.connect_client().await;
        assert_eq!(cluster.recover_groups(&client, &lost_nodes).await, [0, 1, 2].map(GroupId));
        verify_groups(cluster, 2).await;
    });
}

#[test]
fn the_pieces_of_a_group_that_a_recovery_has_missed_are_reclaimed() {
    run_with_storage_nodes(async |cluster| {
        let kept_file = cluster.connect_client().await.create("/kept", false).await.unwrap();
        kept_file.append("kept".into()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let lost_nodes = restore_survivor_without_group(cluster).await;
        (3..6).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        let client = cluster.connect_client().await;
        cluster.recover_groups(&client, &lost_nodes).await;
        cluster.start_nodes(3..6).await;
        sleep(Duration::from_secs(30)).await;
        let client = cluster.connect_client().await;
        assert_eq!(read_text(&client.open("/kept").await.unwrap()).await.unwrap(), "kept");
        client.remove("/kept").await.unwrap();
        verify_groups(cluster, 1).await;
    });
}

#[test]
fn a_root_survivor_that_missed_the_addition_of_a_group_keeps_the_group() {
    run_with_groups(3, async |cluster, _| {
        let lost_nodes = list_node_ids(cluster, &[1, 2]);
        let absent_node = cluster.get_node_id(0);
        cluster.cut_power(0);
        cluster.wait_for_map(|map| !map.is_node_up(absent_node)).await;
        for _ in 0..2 {
            cluster.add_node().await;
        }
        wait_for_group_count(cluster, 4).await;
        let client = cluster.connect_client().await;
        assert!(list_groups(&create_files(&client, "lost", 4).await).contains(&GroupId(4)));
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(0..3).await;
        let client = cluster.connect_client().await;
        assert!(cluster.recover_groups(&client, &lost_nodes).await.contains(&GroupId::ROOT));
        let client = cluster.connect_client().await;
        let entries = client.list_trash("/").await.unwrap();
        assert!(entries.iter().any(|entry| entry.removal.file.group == GroupId(4)));
        client.empty_trash("/").await.unwrap();
        verify_groups(cluster, 5).await;
    });
}

/// The only voter may be an outdated copy, from which the operator has recovered by mistake.
#[test]
fn the_pieces_of_an_abandoned_group_remain_while_the_root_group_has_one_voter() {
    run_with_storage_nodes(async |cluster| {
        let lost_nodes = restore_survivor_without_group(cluster).await;
        sleep(Duration::from_secs(5)).await;
        let measure_bytes = |cluster: &TestCluster| {
            [3, 4, 5].map(|index| cluster.get_node(index).measure_usage().unwrap().group_bytes)
        };
        let expected = measure_bytes(cluster);
        (3..6).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([0]).await;
        cluster.recover_groups(&cluster.connect_client().await, &lost_nodes).await;
        cluster.start_nodes(3..6).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(measure_bytes(cluster), expected);
        cluster.start_nodes(1..3).await;
        verify_groups(cluster, 1).await;
    });
}

#[test]
fn two_of_five_survivors_from_before_the_addition_of_a_group_recover_the_cluster() {
    for restored_indexes in [&[0, 1][..], &[0], &[1]] {
        let mut spec = create_spec(8);
        (spec.settings.log_group_count, spec.settings.log_replicas) = (1, 5);
        spec.settings.max_index_size = ByteSize::mib(1);
        assign_roles(&mut spec, 5);
        run_unstarted(1, spec, async |cluster| {
            cluster.max_log_group_count = 2;
            cluster.start_nodes(0..8).await;
            cluster.wait_until_ready().await;
            let (client, lost_nodes) =
                (cluster.connect_client().await, list_node_ids(cluster, &[2, 3, 4]));
            let images = restored_indexes
                .iter()
                .map(|&index| (index, cluster.machines[index].disk().copy_files()));
            let images = Vec::from_iter(images);
            fill_index(&client, &client.create("/large", false).await.unwrap()).await;
            wait_for_group_count(cluster, 2).await;
            assert_eq!(list_groups(&create_files(&client, "late", 1).await), [GroupId(2)].into());
            sleep(Duration::from_secs(1)).await;
            (0..2).for_each(|index| cluster.cut_power(index));
            (2..5).for_each(|index| cluster.wipe_node(index));
            for (index, image) in images {
                cluster.machines[index].disk().restore_files(image);
            }
            cluster.start_nodes(0..5).await;
            let client = cluster.connect_client().await;
            assert_eq!(cluster.recover_groups(&client, &lost_nodes).await, [0, 1, 2].map(GroupId));
            let client = cluster.connect_client().await;
            wait_until_fully_redundant(&client).await;
            let has_intact_survivor = restored_indexes.len() == 1;
            if has_intact_survivor {
                assert_eq!(read_text(&client.open("/late0").await.unwrap()).await.unwrap(), "data");
                client.remove("/late0").await.unwrap();
                client.remove("/large").await.unwrap();
            }
            verify_groups(cluster, 2).await;
        });
    }
}
