//! Clusters whose Raft groups have five voters, at one site or at three.

use std::time::Duration;

use futures::future::join_all;
use piecelog_admin::{collect_cluster_status, update_settings};
use piecelog_client::{Client, ClientOptions, File};
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::{GroupId, NodeId};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, read_text, run_unstarted, wait_until_resolved};
use crate::recovery::{list_node_ids, wait_until_fully_redundant};

/// Runs `scenario` with a file in each log group. Nodes 0 to 4 have the log role, and are at `sites`
/// unless that is empty. The other nodes store pieces, at the first two sites in turn.
fn run_five_voters(
    seed: u64,
    sites: &[&str],
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client, &[File]),
) {
    let node_count = if sites.is_empty() { 8 } else { 9 };
    let mut spec = create_spec(node_count);
    spec.settings.log_replicas = 5;
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < 5, storage: index >= 5 };
        node.site = sites.get(index % 5).map(ToString::to_string);
    }
    run_unstarted(seed, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
        cluster.wait_until_ready().await;
        let mut files = Vec::new();
        for index in 0..8 {
            files.push(client.create(&format!("/{index}"), false).await.unwrap());
        }
        append_text(&files, "a").await;
        scenario(cluster, &client, &files).await;
    });
}

async fn append_text(files: &[File], text: &'static str) {
    join_all(files.iter().map(async |file| file.append(text.into()).await.unwrap())).await;
}

async fn assert_contents(cluster: &TestCluster, expected: &str) {
    let client = cluster.connect_client().await;
    for index in 0..8 {
        let file = client.open(&format!("/{index}")).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), expected);
    }
}

async fn wait_for_voter_count(cluster: &TestCluster, voter_count: usize) {
    let is_complete = |map: &ClusterMap| {
        map.raft_groups.iter().all(|(&group, hosts)| {
            hosts.len() == voter_count
                && !map.has_voter_change(group)
                && hosts.iter().all(|&host| !map.is_node_lost(host))
        })
    };
    cluster.wait_for_map(is_complete).await;
}

#[test]
fn two_log_nodes_are_wiped_together_and_replaced() {
    run_five_voters(1, &[], async |cluster, client, files| {
        for indexes in [[0, 1], [2, 3], [4, 0]] {
            let old_ids = indexes.map(|index| cluster.get_node_id(index));
            indexes.into_iter().for_each(|index| cluster.wipe_node(index));
            append_text(files, "b").await;
            client.create(&format!("/new-{indexes:?}"), false).await.unwrap();
            cluster.start_nodes(indexes).await;
            cluster.wait_for_map(|map| old_ids.iter().all(|id| !map.nodes.contains_key(id))).await;
            cluster.wait_until_ready().await;
        }
        assert_contents(cluster, "abbb").await;
    });
}

#[test]
fn the_status_warns_only_once_two_voters_are_down() {
    run_five_voters(1, &[], async |cluster, client, files| {
        for (index, expected_count) in [(0, 0), (1, 2)] {
            cluster.cut_power(index);
            append_text(files, "b").await;
            sleep(Duration::from_secs(5)).await;
            let status = collect_cluster_status(client).await;
            assert!(status.raft_groups.iter().all(|group| group.is_available()), "{status:?}");
            assert_eq!(status.risks.len(), expected_count, "{:?}", status.risks);
        }
    });
}

#[test]
fn the_number_of_voters_changes_online_and_former_voters_delete_their_replicas() {
    run_five_voters(1, &[], async |cluster, client, files| {
        for voter_count in [3, 5, 3] {
            update_settings(client, |settings| settings.log_replica_count = voter_count)
                .await
                .unwrap();
            append_text(files, "b").await;
            wait_for_voter_count(cluster, voter_count).await;
            wait_until_resolved(async || {
                let replicas = join_all((0..5).map(|index| cluster.list_replicas(client, index)));
                let replicas = replicas.await.concat();
                let is_complete = replicas.len() == 9 * voter_count
                    && replicas.iter().all(|replica| replica.voters.len() == voter_count);
                (!is_complete).then(|| format!("{replicas:?}"))
            })
            .await;
        }
        assert_contents(cluster, "abbb").await;
    });
}

#[test]
fn two_survivors_recover_with_the_longer_log() {
    for (lagging_index, has_substitutes) in [(0, true), (1, false)] {
        run_five_voters(1, &[], async |cluster, _, files| {
            let lost_nodes = list_node_ids(cluster, &[2, 3, 4]);
            cluster.cut_power(lagging_index);
            append_text(files, "b").await;
            sleep(Duration::from_secs(1)).await;
            (2..5).for_each(|index| cluster.wipe_node(index));
            cluster.start_nodes([lagging_index, 2]).await;
            let client = cluster.connect_client().await;
            assert_eq!(cluster.recover_groups(&client, &lost_nodes).await.len(), 9);
            let client = cluster.connect_client().await;
            wait_until_resolved(async || {
                let groups = collect_cluster_status(&client).await.raft_groups;
                groups.iter().any(|group| group.voter_count != 3).then(|| format!("{groups:?}"))
            })
            .await;
            if has_substitutes {
                cluster.start_nodes([3, 4]).await;
            } else {
                update_settings(&client, |settings| settings.log_replica_count = 3).await.unwrap();
            }
            wait_for_voter_count(cluster, if has_substitutes { 5 } else { 3 }).await;
            cluster.wait_until_ready().await;
            cluster.cut_power(1 - lagging_index);
            assert_contents(cluster, "ab").await;
        });
    }
}

async fn set_voter_count(client: &Client, voter_count: usize) {
    update_settings(client, |settings| settings.log_replica_count = voter_count).await.unwrap();
}

#[test]
fn two_voters_may_fail_once_a_growing_cluster_is_fully_redundant() {
    run_five_voters(1, &[], async |cluster, client, files| {
        set_voter_count(client, 3).await;
        wait_for_voter_count(cluster, 3).await;
        wait_until_fully_redundant(client).await;
        set_voter_count(client, 5).await;
        wait_until_fully_redundant(client).await;
        (0..5).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(2..5).await;
        append_text(files, "b").await;
        assert_contents(cluster, "ab").await;
    });
}

#[test]
fn a_recovery_during_a_change_of_the_voter_count_loses_no_earlier_write() {
    for (voter_count, delay_ms) in [(3, 0), (3, 105), (5, 0), (5, 300)] {
        println!("voter_count {voter_count}, delay_ms {delay_ms}");
        run_five_voters(delay_ms, &[], async |cluster, client, files| {
            let old_count = if voter_count == 3 { 5 } else { 3 };
            set_voter_count(client, old_count).await;
            wait_for_voter_count(cluster, old_count).await;
            append_text(files, "b").await;
            wait_until_fully_redundant(client).await;
            // Each group keeps a voter with its data, and the root group loses two.
            let root_voters = cluster.get_map().list_voters(GroupId::ROOT).to_vec();
            let indexes =
                (0..5).filter(|&index| root_voters[..2].contains(&cluster.get_node_id(index)));
            let indexes = Vec::from_iter(indexes);
            let lost_nodes = list_node_ids(cluster, &indexes);
            set_voter_count(client, voter_count).await;
            sleep(Duration::from_millis(delay_ms)).await;
            indexes.iter().for_each(|&index| cluster.wipe_node(index));
            let client = cluster.connect_client().await;
            cluster.recover_groups(&client, &lost_nodes).await;
            cluster.start_nodes(indexes).await;
            let client = cluster.connect_client().await;
            set_voter_count(&client, 3).await;
            wait_for_voter_count(cluster, 3).await;
            wait_until_fully_redundant(&client).await;
            assert_contents(cluster, "ab").await;
        });
    }
}

const SITES: [&str; 5] = ["hall-a", "hall-b", "hall-a", "hall-b", "office"];

async fn list_leaders(cluster: &TestCluster, client: &Client, index: usize) -> Vec<Option<NodeId>> {
    cluster.list_replicas(client, index).await.iter().map(|replica| replica.leader).collect()
}

#[test]
fn the_other_hall_leads_all_groups_within_a_second_and_no_voter_moves() {
    for seed in 0..6 {
        run_five_voters(seed, &SITES, async |cluster, client, files| {
            let mut expected = "a".to_owned();
            for (lost, surviving) in [([0, 2, 5, 7], [1, 3]), ([1, 3, 6, 8], [0, 2])] {
                let groups = cluster.get_map().raft_groups.clone();
                let survivors = surviving.map(|index| Some(cluster.get_node_id(index)));
                lost.into_iter().for_each(|index| cluster.cut_power(index));
                let start_time = Instant::now();
                tokio::join!(append_text(files, "b"), sleep(Duration::from_secs(1)));
                assert!(start_time.elapsed() < Duration::from_millis(1500), "seed {seed}");
                let leaders = list_leaders(cluster, client, 4).await;
                assert!(leaders.iter().all(|leader| survivors.contains(leader)), "{leaders:?}");
                expected.push('b');
                sleep(3 * cluster.get_map().settings.replacement_timeout).await;
                assert_eq!(cluster.get_map().raft_groups, groups);
                cluster.start_nodes(lost).await;
                cluster.wait_until_ready().await;
            }
            assert_contents(cluster, &expected).await;
        });
    }
}

#[test]
fn the_third_site_wins_an_election_with_the_longest_log_and_hands_over() {
    run_five_voters(1, &SITES, async |cluster, client, files| {
        let tiebreaker = Some(cluster.get_node_id(4));
        [1, 3].into_iter().for_each(|index| cluster.cut_power(index));
        append_text(files, "b").await;
        client.create("/last", false).await.unwrap();
        [0, 2].into_iter().for_each(|index| cluster.cut_power(index));
        let start_time = Instant::now();
        cluster.start_nodes([1, 3]).await;
        let survivors = [1, 3].map(|index| Some(cluster.get_node_id(index)));
        wait_until_resolved(async || {
            let leaders = list_leaders(cluster, client, 4).await;
            let is_complete = leaders.iter().all(|leader| survivors.contains(leader));
            (!is_complete).then(|| format!("{leaders:?}, of which {tiebreaker:?} may not lead"))
        })
        .await;
        assert!(start_time.elapsed() < Duration::from_secs(6), "{:?}", start_time.elapsed());
        assert_contents(cluster, "ab").await;
    });
}
