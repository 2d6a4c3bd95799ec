//! Reads and writes of erasure-coded pieces, with stopped nodes and corrupt shards.

use std::time::Duration;

use piecelog_client::blocking::{Client, File};
use piecelog_client::{ByteRange, ClientOptions, ClusterAccess, ErrorKind, VersionSelector};
use piecelog_launcher::config_files::read_node_config;

use crate::storage_faults::{start_with_storage_nodes, try_corrupt_data};
use crate::support::{TestCluster, assert_bytes_equal, generate_data, wait_until};

const STORAGE_NODES: std::ops::Range<usize> = 3..9;
const CHUNK_BYTES: usize = 4096;

/// The client never hedges, so that a busy machine cannot change the group of a piece.
fn connect_without_hedges(access: ClusterAccess) -> Client {
    let options = ClientOptions { min_hedge_delay: Duration::from_secs(600), ..Default::default() };
    Client::connect(access, options).unwrap()
}

fn create_file_without_hedges(cluster: &TestCluster) -> File {
    connect_without_hedges(cluster.load_access()).create("/file", false).unwrap()
}

fn count_stored_bytes(cluster: &TestCluster) -> usize {
    let status = cluster.cli.read_json("status");
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter_map(|node| node["storage"]["put_bytes"].as_u64()).sum::<u64>() as usize
}

/// Appends a replicated piece and coded pieces with each kind of last stripe.
fn append_pieces(file: &File, expected: &mut Vec<u8>) {
    for length in [1000, 16_384, 16_385, 21_000, 32_767, (2 << 20) + 50_000] {
        let data = generate_data(expected.len() as u64, length);
        expected.extend(&data);
        file.append(data).unwrap();
    }
}

/// Reads with a new client, which must find out for itself which nodes have failed.
fn verify_file(cluster: &TestCluster, expected: &[u8]) {
    let file = cluster.connect().open("/file").unwrap();
    let small_ranges = (0..100_000).step_by(3001).map(|offset| (offset, 5000));
    for (offset, length) in [(0, expected.len())].into_iter().chain(small_ranges) {
        let actual = file.read(offset as u64, length as u64).unwrap().data;
        assert_bytes_equal(&actual, &expected[offset..][..length]);
    }
}

#[test]
fn large_writes_and_images_take_one_and_a_half_times_their_size() {
    let cluster = start_with_storage_nodes(6);
    let (file, data) = (create_file_without_hedges(&cluster), generate_data(1, 1 << 20));
    file.write(0, data.clone()).unwrap();
    wait_until("all shards are stored", || count_stored_bytes(&cluster) == 3 << 19);

    let commit_image = async |client: &piecelog_client::Client| {
        let snapshot = client.open("/file").await?.pin(VersionSelector::Latest).await?;
        snapshot.commit_image(&[ByteRange::new(0, 1 << 20)], None).await
    };
    let node_access = read_node_config(&cluster.nodes()[3].config_file, &[]).unwrap().cluster;
    connect_without_hedges(node_access).run_operation(commit_image).unwrap();
    wait_until("the image is stored", || count_stored_bytes(&cluster) == 3 << 20);
    verify_file(&cluster, &data);
}

#[test]
fn reads_and_writes_continue_while_one_node_is_paused_or_killed() {
    let cluster = start_with_storage_nodes(6);
    let (file, mut expected) = (create_file_without_hedges(&cluster), Vec::new());
    append_pieces(&file, &mut expected);
    for index in STORAGE_NODES {
        cluster.pause_node(index).unwrap();
        append_pieces(&file, &mut expected);
        verify_file(&cluster, &expected);
        cluster.resume_node(index).unwrap();
    }
    cluster.kill_node(3).unwrap();
    append_pieces(&file, &mut expected);
    verify_file(&cluster, &expected);
}

#[test]
fn an_acknowledged_write_survives_the_loss_of_a_second_node() {
    let cluster = start_with_storage_nodes(6);
    let (file, mut expected) = (create_file_without_hedges(&cluster), Vec::new());
    cluster.pause_node(3).unwrap();
    append_pieces(&file, &mut expected);
    cluster.kill_node(3).unwrap();
    cluster.kill_node(4).unwrap();
    verify_file(&cluster, &expected);

    // No coded group has a quorum now, so these pieces are replicated.
    append_pieces(&file, &mut expected);
    verify_file(&cluster, &expected);
}

#[test]
fn hedges_complete_reads_and_writes_while_two_nodes_are_paused() {
    let cluster = start_with_storage_nodes(6);
    let mut expected = generate_data(1, 1 << 20).to_vec();
    create_file_without_hedges(&cluster).write(0, expected.clone().into()).unwrap();
    wait_until("all shards are stored", || count_stored_bytes(&cluster) == 3 << 19);
    for first_index in [3, 5, 7] {
        (first_index..first_index + 2).for_each(|index| cluster.pause_node(index).unwrap());
        if first_index == 7 {
            append_pieces(&cluster.connect().open("/file").unwrap(), &mut expected);
        }
        verify_file(&cluster, &expected);
        (first_index..first_index + 2).for_each(|index| cluster.resume_node(index).unwrap());
    }
}

#[test]
fn two_corrupt_shards_are_decoded_and_three_are_reported() {
    let cluster = start_with_storage_nodes(6);
    let (file, data) = (create_file_without_hedges(&cluster), generate_data(1, 2 << 20));
    file.write(0, data.clone()).unwrap();
    wait_until("all shards are stored", || count_stored_bytes(&cluster) == 3 << 20);
    for chunk_index in [0, 1, 256, 257, 258] {
        let chunk = &data[chunk_index * CHUNK_BYTES..];
        assert!(STORAGE_NODES.into_iter().any(|index| try_corrupt_data(&cluster, index, chunk)));
    }

    assert_bytes_equal(&file.read(0, 1 << 20).unwrap().data, &data[..1 << 20]);
    assert_eq!(file.read(1 << 20, 100).unwrap_err().kind, ErrorKind::Corruption);
}

#[test]
fn a_write_while_two_nodes_are_down_survives_the_loss_of_a_third() {
    let cluster = start_with_storage_nodes(6);
    let (file, data) = (create_file_without_hedges(&cluster), generate_data(1, 1 << 20));
    cluster.kill_node(3).unwrap();
    cluster.kill_node(4).unwrap();
    file.write(0, data.clone()).unwrap();
    cluster.kill_node(5).unwrap();
    verify_file(&cluster, &data);
}
