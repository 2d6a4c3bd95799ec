//! Small writes, whose data passes through the log group.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_client::{Client, ClientOptions, File, Version, VersionSelector};
use piecelog_proto::ErrorKind;
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use tokio::time::{Instant, sleep};

use crate::fixture::{
    TestCluster, assign_roles, create_spec, read_text, run_cluster, run_unstarted,
    wait_until_resolved,
};

const RECORD_BYTES: usize = 4096;
const RECORDS_PER_PACK: usize = 64;

pub async fn connect_writer(cluster: &TestCluster) -> Client {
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
    client.router().pool().call(&endpoint, &GetStorageStatus {}, deadline).await.unwrap()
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
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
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
