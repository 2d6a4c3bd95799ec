//! Small writes, whose data passes through the log group.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_client::{Client, ClientOptions, File, VersionSelector};
use piecelog_proto::ErrorKind;
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::storage::GetStorageStatus;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, run_cluster, run_unstarted};

const RECORD_BYTES: usize = 4096;
const RECORDS_PER_PACK: usize = 64;

async fn create_file(cluster: &TestCluster) -> File {
    let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
    let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
    client.create("/records", false).await.unwrap()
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

async fn count_stored_pieces(cluster: &TestCluster, client: &Client, index: usize) -> u64 {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(10);
    client.router().pool().call(&endpoint, &GetStorageStatus, deadline).await.unwrap().piece_count
}

#[test]
fn small_writes_share_pieces_and_survive_the_loss_of_each_node() {
    run_cluster(3, async |cluster, client| {
        let (file, mut expected) = (create_file(cluster).await, Vec::new());
        let initial_count = count_stored_pieces(cluster, client, 0).await;
        add_records(&file, &mut expected, 3 * RECORDS_PER_PACK + 10).await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(count_stored_pieces(cluster, client, 0).await, initial_count + 3);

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
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < 3, storage: index >= 3 };
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let (file, mut expected) = (create_file(cluster).await, Vec::new());
        (3..6).for_each(|index| cluster.cut_power(index));
        add_records(&file, &mut expected, 2 * RECORDS_PER_PACK + 1).await;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(file.write(0, "late".into()).await.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(file.read(0, 4 << 20).await.unwrap().data == expected);

        cluster.start_nodes(3..6).await;
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(15)).await;
        assert_ne!(count_stored_pieces(cluster, &client, 3).await, 0);
        assert!(file.read(0, 4 << 20).await.unwrap().data == expected);
        (3..6).for_each(|index| cluster.cut_power(index));
        add_records(&file, &mut expected, 1).await;
    });
}
