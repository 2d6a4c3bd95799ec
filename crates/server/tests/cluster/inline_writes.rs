//! Small writes, whose data passes through the log group.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_client::{Client, ClientOptions, File, Version, VersionSelector};
use piecelog_proto::ErrorKind;
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::fixture::{
    SmallWrites, TestCluster, create_split_spec, read_text, run_cluster, run_cluster_once,
    run_unstarted, wait_until_resolved,
};

const RECORD_BYTES: usize = 4096;
const RECORDS_PER_PACK: usize = 64;

async fn connect_writer(cluster: &TestCluster) -> Client {
    let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
    Client::connect(environment, access, ClientOptions::default()).await.unwrap()
}

/// Concurrently writes `count` distinct records at the end of `file` and `expected`.
async fn add_records(file: &File, expected: &mut Vec<u8>, count: usize) {
    let start = expected.len();
    expected.extend((start..start + count * RECORD_BYTES).map(|offset| (offset % 4093) as u8));
    let records =
        expected[start..].chunks(RECORD_BYTES).zip((start as u64..).step_by(RECORD_BYTES));
    try_join_all(records.map(|(data, offset)| file.write(offset, data.to_vec().into())))
        .await
        .unwrap();
}

async fn fetch_status(cluster: &TestCluster, client: &Client, index: usize) -> StorageStatus {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(10);
    client.router().pool().call(&endpoint, &GetStorageStatus, deadline).await.unwrap()
}

#[test]
fn small_writes_share_pieces_and_survive_the_loss_of_each_node() {
    run_cluster(3, async |cluster, client| {
        let file = connect_writer(cluster).await.create("/records", false).await.unwrap();
        let mut expected = Vec::new();
        let initial_count = fetch_status(cluster, client, 0).await.piece_count;
        add_records(&file, &mut expected, 3 * RECORDS_PER_PACK + 10).await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(fetch_status(cluster, client, 0).await.piece_count, initial_count + 3);

        let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
        for (expected_data, offset) in expected.chunks(5000).zip((0..).step_by(5000)) {
            assert!(snapshot.read(offset, 5000).await.unwrap() == expected_data);
        }
        for index in 0..3 {
            add_records(&file, &mut expected, 3 * RECORDS_PER_PACK).await;
            cluster.wipe_node(index);
            assert!(file.read(0, 4 << 20).await.unwrap().data == expected);
            cluster.start_nodes([index]).await;
            cluster.wait_until_ready().await;
        }
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        assert!(file.read(0, 4 << 20).await.unwrap().data == expected);
    });
}

#[test]
fn small_writes_fail_while_no_pack_can_be_stored_and_none_is_lost() {
    run_unstarted(1, create_split_spec(3, 3), async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = connect_writer(cluster).await.create("/records", false).await.unwrap();
        let mut expected = Vec::new();
        (3..6).for_each(|index| cluster.cut_power(index));
        add_records(&file, &mut expected, 2 * RECORDS_PER_PACK + 1).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(file.write(0, "late".into()).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(file.read(0, 4 << 20).await.unwrap().data == expected);

        cluster.start_nodes(3..6).await;
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(15)).await;
        assert_ne!(fetch_status(cluster, &client, 3).await.piece_count, 0);
        assert!(file.read(0, 4 << 20).await.unwrap().data == expected);
        (3..6).for_each(|index| cluster.cut_power(index));
        add_records(&file, &mut expected, 1).await;
    });
}

#[test]
fn a_small_file_keeps_only_its_part_of_a_pack() {
    run_cluster(3, async |cluster, client| {
        let (writer, file_count) = (connect_writer(cluster).await, 10);
        let busy_file = writer.create("/busy", false).await.unwrap();
        let mut small_files = Vec::new();
        for index in 0..file_count {
            // A clone is in the log group of its source.
            let path = format!("/small-{index}");
            let file =
                busy_file.clone_to(&path, VersionSelector::Number(Version(0))).await.unwrap();
            file.append(path.clone().into()).await.unwrap();
            small_files.push((file, path));
            add_records(&busy_file, &mut Vec::new(), RECORDS_PER_PACK).await;
        }
        writer.remove("/busy").await.unwrap();
        wait_until_resolved(async || {
            let piece_bytes = fetch_status(cluster, client, 0).await.piece_bytes;
            (piece_bytes > file_count * (16 << 10))
                .then(|| format!("{piece_bytes} bytes are stored"))
        })
        .await;
        for (file, expected) in small_files {
            assert_eq!(read_text(&file).await.unwrap(), expected);
        }
    });
}

#[test]
fn small_writes_that_are_read_repeatedly_get_deltas_instead_of_images() {
    run_cluster(3, async |cluster, client| {
        let file = connect_writer(cluster).await.create("/scanned", false).await.unwrap();
        let mut expected = vec![7; 2 << 20];
        file.write(0, expected.clone().into()).await.unwrap();
        let (mut rng, mut versions) = (SmallRng::seed_from_u64(1), Vec::new());
        for round in 0..20 {
            for _ in 0..16 {
                let offset = rng.random_range(0..expected.len() - 1000);
                expected[offset..][..1000].fill(round);
                file.write(offset as u64, vec![round; 1000].into()).await.unwrap();
            }
            versions.push((file.read(0, 2 << 20).await.unwrap().version, expected.clone()));
            sleep(Duration::from_secs(1)).await;
        }
        let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
        let fragment_count = snapshot.count_fragments(0, 2 << 20).await.unwrap();
        assert!(fragment_count < 30, "320 writes left {fragment_count} fragments");
        let added_bytes = fetch_status(cluster, client, 0).await.put_bytes - (2 << 20);
        assert!((250_000..700_000).contains(&added_bytes), "{added_bytes} bytes were added");
        for (version, expected) in versions {
            let result = file.read_version(0, 2 << 20, VersionSelector::Number(version)).await;
            assert!(result.unwrap().data == expected, "version {version} has wrong bytes");
        }

        sleep(Duration::from_secs(60)).await;
        assert!(snapshot.count_fragments(0, 2 << 20).await.unwrap() <= fragment_count);
        assert!(snapshot.read(0, 2 << 20).await.unwrap() == expected);
    });
}

#[test]
fn compaction_frees_the_packs_that_only_a_few_small_writes_keep() {
    // The other data of the packs dies at once, or after the file has left the survey.
    for (history_bytes, removal_delay) in [(0, 0), (0, 200), (1, 200)] {
        run_cluster_once(3, SmallWrites::Inline, async |cluster, client| {
            let writer = connect_writer(cluster).await;
            let busy_file = writer.create("/busy", false).await.unwrap();
            let file =
                busy_file.clone_to("/sparse", VersionSelector::Number(Version(0))).await.unwrap();
            file.set_retention(Some(Duration::from_secs(2)), Some(history_bytes)).await.unwrap();
            let (mut expected, mut busy_content) = (vec![7; 1 << 20], Vec::new());
            file.write(0, expected.clone().into()).await.unwrap();
            for offset in (0..expected.len()).step_by(5500) {
                expected[offset] = 1;
                file.write(offset as u64, vec![1].into()).await.unwrap();
                add_records(&busy_file, &mut busy_content, 4).await;
            }
            let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
            assert!(snapshot.count_fragments(0, 1 << 20).await.unwrap() > 150);
            drop(snapshot);
            sleep(Duration::from_secs(removal_delay)).await;

            writer.remove("/busy").await.unwrap();
            sleep(Duration::from_secs(150 + 3 * removal_delay)).await;
            let piece_bytes = fetch_status(cluster, client, 0).await.piece_bytes;
            assert!(piece_bytes < 1_100_000, "{piece_bytes} bytes are stored for 1 MiB");
            assert!(file.read(0, 1 << 20).await.unwrap().data == expected);
        });
    }
}
