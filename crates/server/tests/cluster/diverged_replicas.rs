//! A voter that has committed entries in a second instance of its group, which block-level copies
//! of a majority create.

use std::time::Duration;

use piecelog_admin::{collect_cluster_status, verify_path};
use piecelog_client::{Client, File};
use piecelog_proto::GroupId;
use piecelog_proto::log::{Consistency, GetFileStatus, MinimumState};
use piecelog_proto::reclamation::{GetPieceStates, ListDeadPieces};
use piecelog_rpc::ClusterAccess;
use piecelog_runtime::FileSystem;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, assign_roles, create_spec, run_cluster, run_unstarted};

const LOG_NODE_COUNT: usize = 6;

/// Runs `scenario` with the index of a voter on which `/file` had `false_sizes`, while it had
/// `true_sizes` on the others. `/equal` has one history.
fn run_with_diverged_voter(
    [false_sizes, true_sizes]: [&[u64]; 2],
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &File, usize),
) {
    let mut spec = create_spec(LOG_NODE_COUNT + 3);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (1, Duration::from_secs(3600));
    assign_roles(&mut spec, LOG_NODE_COUNT);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..LOG_NODE_COUNT + 3).await;
        let client = cluster.connect_client().await;
        for path in ["/file", "/equal"] {
            client.create(path, false).await.unwrap();
        }
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(5)).await;
        let find_index =
            |host| (0..LOG_NODE_COUNT).find(|&i| cluster.get_node_id(i) == host).unwrap();
        let hosts = cluster.get_map().raft_groups[&GroupId(1)].clone();
        let voters = Vec::from_iter(hosts.into_iter().map(find_index));
        voters.iter().for_each(|&index| cluster.cut_power(index));
        let images = [0, 1].map(|rank| cluster.machines[voters[rank]].disk().clone_device());

        cluster.start_nodes(voters.clone()).await;
        set_sizes(cluster, false_sizes).await;
        voters.iter().for_each(|&index| cluster.cut_power(index));
        for (&index, image) in voters.iter().zip(images) {
            cluster.machines[index].disk().restore_device(image);
        }
        cluster.start_nodes(voters[..2].to_vec()).await;
        let file = set_sizes(cluster, true_sizes).await;
        sleep(Duration::from_secs(30)).await;
        cluster.start_nodes([voters[2]]).await;
        sleep(Duration::from_secs(5)).await;
        scenario(cluster, &client, &file, voters[2]).await;
    });
}

async fn set_sizes(cluster: &TestCluster, sizes: &[u64]) -> File {
    let file = cluster.connect_client().await.open("/file").await.unwrap();
    for &size in sizes {
        file.truncate(size).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    file
}

#[test]
fn status_and_fsck_name_a_diverged_replica_until_its_repair() {
    // The diverged replica has an earlier, the same or a later version.
    for sizes in [[&[1][..], &[2, 1]], [&[1], &[1]], [&[2, 1], &[1]]] {
        run_with_diverged_voter(sizes, async |cluster, client, _, index| {
            let report = verify_path(client, "/", |_| {}).await.unwrap();
            let name = cluster.configs.nodes[index].name.clone();
            let expected = [(name.clone(), vec![GroupId(1)])];
            assert_eq!(report.diverged_replicas, expected.into(), "{sizes:?}");
            assert!(!report.is_success());
            let problems = collect_cluster_status(client).await.problems;
            let expected =
                format!("{name} has diverged from the other replicas of the Raft groups 1,");
            assert!(matches!(&problems[..], [text] if text.starts_with(&expected)), "{problems:?}");

            cluster.cut_power(index);
            let disk = cluster.machines[index].disk();
            let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
            let snapshot = paths.find(|path| path.ends_with("raft/snapshots/1.snapshot"));
            disk.remove_file(&snapshot.unwrap()).await.unwrap();
            cluster.start_nodes([index]).await;
            cluster.wait_until_ready().await;
            assert!(verify_path(client, "/", |_| {}).await.unwrap().is_success());
        });
    }
}

#[test]
fn fsck_takes_no_lagging_replica_for_diverged() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let write_and_remove = async {
            for number in 0.. {
                file.truncate(number).await.unwrap();
                client.create("/temporary", false).await.unwrap();
                client.remove("/temporary").await.unwrap();
            }
        };
        let verify = async {
            for round in 0..200 {
                let machine = &cluster.machines[round / 20 % 3];
                if round % 20 == 10 {
                    machine.pause_process();
                    sleep(Duration::from_secs(1)).await;
                    machine.resume_process();
                }
                let report = verify_path(client, "/", |_| {}).await.unwrap();
                assert!(report.is_success(), "{report}");
            }
        };
        tokio::select! {
            biased;
            () = verify => {}
            () = write_and_remove => {}
        }
    });
}

#[test]
fn a_voter_of_a_rolled_back_group_serves_no_false_version() {
    run_with_diverged_voter([&[1], &[2]], async |cluster, client, file, index| {
        let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
        let minimum =
            MinimumState { version: file.stat().await.unwrap().version, ..Default::default() };
        let request = GetFileStatus {
            file: file.key(),
            consistency: Consistency::Stale(minimum),
            token: None,
        };
        let deadline = Instant::now() + Duration::from_secs(5);
        let result = client.router().pool().call(&endpoint, &request, deadline).await;
        assert!(
            !result.is_ok_and(|status| status.size != 2),
            "a voter answers from the false history"
        );
    });
}

#[test]
fn a_diverged_voter_names_no_dead_piece_even_without_its_peers() {
    run_with_diverged_voter([&[1], &[2]], async |cluster, _, _, index| {
        let token = cluster.configs.nodes[0].cluster.token.clone();
        let access = ClusterAccess { token, ..cluster.configs.client.clone() };
        let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
        (0..LOG_NODE_COUNT).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([index]).await;
        sleep(Duration::from_secs(5)).await;
        let client = cluster.connect_with(access).await.unwrap();
        let (group, pool) = (GroupId(1), client.router().pool());
        let deadline = Instant::now() + Duration::from_secs(5);
        let states = GetPieceStates { group, pieces: Vec::new(), min_cursors: Vec::new() };
        let deaths = ListDeadPieces { group, cursors: Vec::new() };
        for error in [
            pool.call(&endpoint, &states, deadline).await.unwrap_err(),
            pool.call(&endpoint, &deaths, deadline).await.unwrap_err(),
        ] {
            assert!(error.to_string().ends_with("has diverged from another replica"), "{error}");
        }
    });
}
