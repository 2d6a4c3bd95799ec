//! Outages of a log group while the root group keeps its majority.

use std::time::Duration;

use piecelog_client::{Client, File};
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::membership::{NodeChange, RecoverGroups};
use piecelog_proto::namespace::{HoldFiles, Location, NamespaceChange};
use piecelog_proto::{ErrorKind, GroupId, NodeId};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, change_node, create_spec, run_unstarted};

/// The scenario gets the indexes of the hosts of the only log group, which host no root replica.
pub fn run_with_separate_log_group(
    scenario: impl AsyncFnOnce(&mut TestCluster, Client, Vec<usize>),
) {
    let mut spec = create_spec(6);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (1, Duration::from_secs(3600));
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        let root_hosts = cluster.get_map().raft_groups[&GroupId::ROOT].clone();
        let log_indexes =
            (0..6).filter(|&index| !root_hosts.contains(&cluster.get_node_id(index))).collect();
        let client = cluster.connect_client().await;
        scenario(cluster, client, log_indexes).await;
    });
}

/// The first command ends after it has rebuilt the group, which the drains make regrow.
pub async fn repeat_interrupted_recovery(
    client: &Client,
    survivor: NodeId,
    lost_nodes: [NodeId; 2],
) {
    let survivor = client.router().get_endpoint(survivor).unwrap();
    let request = RecoverGroups { lost_nodes: lost_nodes.into(), is_root: false };
    sleep(Duration::from_secs(10)).await;
    let deadline = Instant::now() + Duration::from_secs(60);
    client.router().call_node(&survivor, &request, deadline).await.unwrap();
    for node in lost_nodes {
        change_node(client, node, NodeChange::Drain).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    let names = lost_nodes.map(|node| node.to_string());
    piecelog_admin::recover_groups(client, &names).await.unwrap();
}

pub fn build_hold(revision: u64, files: &[&File]) -> HoldFiles {
    HoldFiles {
        holder: 1,
        revision,
        files: files.iter().map(|file| file.key()).collect(),
        ..Default::default()
    }
}

#[test]
fn a_new_hold_does_not_wait_for_the_replacement_of_an_earlier_one() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let old_file = client.create("/file", false).await.unwrap();
        let new_file = client.create("/new", false).await.unwrap();
        call_root(&client, build_hold(1, &[&old_file])).await.unwrap();
        log_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
        // A rename would not take effect without the log group, but a removal and a restoration begin.
        let replace_file = async {
            sleep(Duration::from_millis(500)).await;
            let (file, target) = (old_file.key(), Location::parse("/restored").unwrap());
            client.change_namespace(NamespaceChange::RestoreFile { file, target }).await
        };
        let add_hold = async {
            sleep(Duration::from_secs(1)).await;
            let start_time = Instant::now();
            call_root(&client, build_hold(2, &[&old_file, &new_file])).await.unwrap();
            assert!(start_time.elapsed() < Duration::from_millis(500));
        };
        let (_, replacement, ()) = futures::join!(client.remove("/file"), replace_file, add_hold);
        assert_eq!(replacement.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    });
}

#[test]
fn a_recovery_deletes_exactly_the_removed_files_that_its_survivor_still_has() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        // The removed files form more ranges than one request covers.
        let paths = Vec::from_iter((0..2101).map(|index| format!("/{index}")));
        let mut files = Vec::new();
        for path in &paths {
            files.push(client.create(path, false).await.unwrap());
        }
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        for path in paths.iter().step_by(2) {
            client.remove(path).await.unwrap();
        }
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();
        for (index, file) in files.iter().enumerate() {
            let expected = if index % 2 == 0 { Err(ErrorKind::NotFound) } else { Ok(()) };
            assert_eq!(file.stat().await.map(drop).map_err(|error| error.kind), expected);
        }
        client.create("/later", false).await.unwrap().truncate(7).await.unwrap();
    });
}

#[test]
fn a_repeated_recovery_deletes_the_removed_files() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let file = client.create("/file", false).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        client.remove("/file").await.unwrap();
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]));
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        repeat_interrupted_recovery(&client, cluster.get_node_id(log_indexes[0]), lost_nodes).await;
        assert_eq!(
            file.stat().await.map(drop).map_err(|error| error.kind),
            Err(ErrorKind::NotFound)
        );
    });
}

#[test]
fn a_recovery_ends_although_a_log_group_has_no_survivor() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let lost_nodes = [0, 1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes.iter().for_each(|&index| cluster.wipe_node(index));
        assert_eq!(piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap().groups, []);
        sleep(Duration::from_secs(10)).await;
        let client = cluster.connect_client().await;
        assert!(piecelog_admin::verify_path(&client, "/", drop).await.unwrap().is_success());
    });
}

#[test]
fn a_removal_waits_for_a_log_group_until_all_of_its_voters_are_lost() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let index = cluster.add_machine();
        cluster.configs.nodes[index].roles = NodeRoles { log: false, storage: true };
        cluster.start_nodes([index]).await;
        let node = cluster.get_node_id(index);
        cluster.wait_for_map(|map| map.nodes.len() == 7).await;
        change_node(&client, node, NodeChange::Drain).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        let lost_nodes = [0, 1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes.iter().for_each(|&index| cluster.wipe_node(index));
        change_node(&client, node, NodeChange::Remove).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(cluster.get_map().nodes.contains_key(&node), "no piece could be checked");
        piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();
        cluster.wait_for_map(|map| !map.nodes.contains_key(&node)).await;
    });
}

#[test]
fn a_wait_fails_for_a_number_that_a_recovery_has_skipped() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        client.create("/file", false).await.unwrap().truncate(7).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();

        let client = cluster.connect_client().await;
        let version = client.open("/file").await.unwrap().truncate(8).await.unwrap();
        let result = client.wait_for_path("/file@100", None).await;
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::VersionExpired));
        for number in [1, version.0] {
            let reached = client.wait_for_path(&format!("/file@{number}"), None).await;
            assert_eq!(reached.unwrap().0, number);
        }
    });
}

/// The command ends before its last step, and the survivor has missed a removal.
#[test]
fn an_interrupted_recovery_deletes_only_the_removed_files() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let mut files = Vec::new();
        for path in ["/linked", "/removed", "/held"] {
            files.push(client.create(path, false).await.unwrap());
        }
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        client.remove("/removed").await.unwrap();
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index])).into();
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        sleep(Duration::from_secs(10)).await;
        let survivor = cluster.get_node_id(log_indexes[0]);
        let endpoint = client.router().get_endpoint(survivor).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        let request = RecoverGroups { lost_nodes, is_root: false };
        client.router().call_node(&endpoint, &request, deadline).await.unwrap();
        call_root(&client, build_hold(1, &[&files[2]])).await.unwrap();
        client.remove("/held").await.unwrap();
        for &node in &request.lost_nodes {
            change_node(&client, node, NodeChange::DeclareLost).await.unwrap();
        }
        assert_eq!(files[1].stat().await.unwrap_err().kind, ErrorKind::NotFound);
        files[0].stat().await.unwrap();
        files[2].stat().await.unwrap();
    });
}
