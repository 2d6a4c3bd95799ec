//! Compaction, sealing and packs do not lower the redundancy of the data that they replace.

use std::time::Duration;

use bytesize::ByteSize;
use futures::future::try_join_all;
use piecelog_client::{Bytes, Client, File, VersionSelector};
use piecelog_proto::cluster::LogPressure;
use piecelog_proto::membership::NodeChange;
use piecelog_server::ClusterSpec;
use tokio::time::sleep;

use crate::directory_tags::{read_path, write_text};
use crate::fixture::{
    TestCluster, assign_roles, change_node, create_spec, run_unstarted, wait_until_resolved,
};
use crate::inline_writes::connect_writer;
use crate::recovery::list_node_ids;
use crate::sites::{create_content, create_hall_spec, run_spec, wait_until_redundant};

const FILE_BYTES: usize = 1 << 20;
const WRITE_COUNT: usize = 128;

/// The first three nodes have the log role, and the others the storage role.
fn create_storage_spec(storage_count: usize) -> ClusterSpec {
    let mut spec = create_spec(3 + storage_count);
    assign_roles(&mut spec, 3);
    (spec.settings.retention, spec.settings.history_size) = Default::default();
    (spec.settings.log_group_count, spec.settings.seal_after) = (1, Duration::from_secs(20));
    spec
}

/// Runs `scenario` with a fragmented and fully redundant file, once the node `absent_index` has stopped.
fn run_with_absent_node(
    spec: ClusterSpec,
    absent_index: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File),
) {
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..cluster.configs.nodes.len()).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/grid", false).await.unwrap();
        for data in create_content(FILE_BYTES).chunks(FILE_BYTES / WRITE_COUNT) {
            file.append(Bytes::copy_from_slice(data)).await.unwrap();
        }
        wait_until_redundant(&client).await;
        cluster.cut_power(absent_index);
        scenario(cluster, &client, &file).await;
    });
}

async fn count_fragments(file: &File) -> u64 {
    let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
    snapshot.count_fragments(0, FILE_BYTES as u64).await.unwrap()
}

async fn wait_for_rewrite(file: &File) {
    wait_until_resolved(async || {
        let count = count_fragments(file).await;
        (count >= WRITE_COUNT as u64).then(|| format!("the file has {count} fragments"))
    })
    .await;
}

async fn assert_content(file: &File) {
    assert!(file.read(0, FILE_BYTES as u64).await.unwrap().data == create_content(FILE_BYTES));
}

#[test]
fn old_data_survives_two_losses_after_compaction_or_sealing_was_due_in_an_outage() {
    for (storage_count, read_count) in [(3, 0), (3, 10), (6, 10)] {
        run_with_absent_node(create_storage_spec(storage_count), 5, async |cluster, _, file| {
            for _ in 0..read_count {
                assert_content(file).await;
            }
            sleep(Duration::from_secs(90)).await;
            (3..5).for_each(|index| cluster.wipe_node(index));
            cluster.start_nodes([5]).await;
            assert_content(file).await;
        });
    }
}

#[test]
fn a_postponed_rewrite_runs_once_the_member_returns_or_is_lost() {
    for is_lost in [false, true] {
        let mut spec = create_storage_spec(3);
        spec.settings.replacement_timeout = Duration::from_hours(1);
        run_with_absent_node(spec, 5, async |cluster, client, file| {
            sleep(Duration::from_secs(60)).await;
            assert_eq!(count_fragments(file).await, WRITE_COUNT as u64);
            let map = cluster.get_map();
            let absent_node = *map.nodes.keys().find(|&&node| !map.is_node_up(node)).unwrap();
            match is_lost {
                true => change_node(client, absent_node, NodeChange::DeclareLost).await.unwrap(),
                false => cluster.start_nodes([5]).await,
            }
            wait_for_rewrite(file).await;
            assert_content(file).await;
        });
    }
}

#[test]
fn a_block_with_thousands_of_writes_is_compacted_during_an_outage() {
    let mut spec = create_storage_spec(3);
    spec.settings.replacement_timeout = Duration::from_hours(1);
    run_with_absent_node(spec, 5, async |_, _, file| {
        let content = create_content(FILE_BYTES);
        for offsets in Vec::from_iter((0..FILE_BYTES).step_by(400)).chunks(100) {
            let write_byte = |&offset| file.write(offset as u64, vec![content[offset]].into());
            try_join_all(offsets.iter().map(write_byte)).await.unwrap();
        }
        wait_until_resolved(async || {
            let count = count_fragments(file).await;
            (count > 2048).then(|| format!("the file has {count} fragments"))
        })
        .await;
        assert_content(file).await;
    });
}

#[test]
fn a_rewrite_uses_a_group_without_the_absent_node() {
    let mut spec = create_storage_spec(5);
    spec.settings.replacement_timeout = Duration::from_hours(1);
    run_with_absent_node(spec, 5, async |_, _, file| wait_for_rewrite(file).await);
}

#[test]
fn a_quorum_suffices_for_a_rewrite_when_the_index_is_nearly_full() {
    let mut spec = create_storage_spec(3);
    spec.settings.max_index_size = ByteSize::mib(1);
    run_with_absent_node(spec, 5, async |cluster, _, file| {
        while cluster.get_map().log_pressures.get(&file.key().group) != Some(&LogPressure::Full) {
            try_join_all((0..50).map(|_| file.append(vec![1; 100].into()))).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
        wait_for_rewrite(file).await;
    });
}

#[test]
fn repair_copies_the_replaced_pieces_that_an_absent_log_voter_refers_to() {
    for storage_count in [3, 6] {
        run_with_absent_node(create_storage_spec(storage_count), 0, async |cluster, _, file| {
            wait_for_rewrite(file).await;
            for index in 3..3 + storage_count {
                sleep(Duration::from_secs(30)).await;
                cluster.wipe_node(index);
                cluster.start_nodes([index]).await;
            }
            sleep(Duration::from_secs(30)).await;
            let lost_nodes = list_node_ids(cluster, &[1, 2]);
            (1..3).for_each(|index| cluster.wipe_node(index));
            cluster.start_nodes([0]).await;
            cluster.recover_groups(&cluster.connect_client().await, &lost_nodes).await;
            assert_content(&cluster.connect_client().await.open("/grid").await.unwrap()).await;
        });
    }
}

#[test]
fn an_old_small_write_survives_the_hall_that_filled_its_pack_alone() {
    let mut spec = create_hall_spec(2, true);
    spec.settings.log_group_count = 1;
    let [hall_a, hall_b] = [[0, 3, 5], [1, 4, 6]];
    run_spec(spec, async |cluster, client, _| {
        let writer = &connect_writer(cluster).await;
        write_text(writer, "/namelist", "old").await;
        sleep(Duration::from_secs(1)).await;
        hall_b.into_iter().for_each(|index| cluster.cut_power(index));
        cluster.wait_for_map(|map| map.excluded_site.is_some()).await;
        let count_pieces = async || {
            let status = piecelog_admin::collect_cluster_status(client).await;
            let nodes = status.nodes.iter().flat_map(|node| &node.storage);
            nodes.map(|storage| storage.piece_count).sum::<u64>()
        };
        let (file, initial_count) =
            (writer.create("/records", false).await.unwrap(), count_pieces().await);
        for _ in 0..4 * 64 {
            file.append(vec![1; 4096].into()).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
        // The writes stay inline, and the three later packs have two copies each.
        assert_eq!(count_pieces().await, initial_count + 3 * 2);
        hall_a.into_iter().for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(hall_b).await;
        assert_eq!(read_path(&cluster.connect_client().await, "/namelist").await.unwrap(), "old");
    });
}
