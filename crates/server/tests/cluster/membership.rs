//! Nodes fail, return, join and leave.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use piecelog_admin::collect_cluster_status;
use piecelog_client::{Client, File};
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::membership::NodeChange;
use piecelog_proto::{ErrorKind, GroupId, NodeId};
use piecelog_server::NodeError;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{
    TestCluster, change_node, create_spec, read_text, run_cluster, run_unstarted,
    wait_until_resolved,
};

async fn wait_for_replacement(cluster: &TestCluster, old_id: NodeId) {
    cluster.wait_for_map(|map| !map.nodes.contains_key(&old_id)).await;
    cluster.wait_until_ready().await;
}

async fn wait_for_preferred_leaders(cluster: &TestCluster, client: &Client, index: usize) {
    wait_until_resolved(async || {
        let map = cluster.get_map();
        let mut replicas = cluster.list_replicas(client, index).await.into_iter();
        let replica =
            replicas.find(|replica| replica.leader != Some(map.raft_groups[&replica.group][0]));
        replica.map(|replica| format!("{replica:?}"))
    })
    .await;
}

#[test]
fn every_node_can_be_wiped_in_turn() {
    run_cluster(3, async |cluster, _| {
        for index in 0..3 {
            let old_id = cluster.get_node_id(index);
            cluster.wipe_node(index);
            cluster.start_nodes([index]).await;
            wait_for_replacement(cluster, old_id).await;
            assert_eq!(cluster.get_map().count_groups(cluster.get_node_id(index)), 10);
        }
    });
}

#[test]
fn a_wiped_node_is_replaced_after_all_nodes_lose_power() {
    run_cluster(3, async |cluster, _| {
        let old_id = cluster.get_node_id(0);
        (1..3).for_each(|index| cluster.cut_power(index));
        cluster.wipe_node(0);
        cluster.start_nodes(0..3).await;
        wait_for_replacement(cluster, old_id).await;
    });
}

#[test]
fn a_replaced_identity_that_returns_takes_a_new_one() {
    run_cluster(3, async |cluster, _| {
        let first_id = cluster.get_node_id(2);
        let image = cluster.machines[2].disk().copy_files();
        cluster.wipe_node(2);
        cluster.start_nodes([2]).await;
        wait_for_replacement(cluster, first_id).await;
        let second_id = cluster.get_node_id(2);
        cluster.cut_power(2);
        cluster.machines[2].disk().restore_files(image);
        cluster.start_nodes([2]).await;
        assert!(matches!(cluster.wait_for_failure(2).await, NodeError::IdentityLost));
        cluster.start_nodes([2]).await;
        wait_for_replacement(cluster, second_id).await;
        let files = cluster.machines[2].disk().list_files();
        assert!(!files.iter().any(|(path, _)| path.starts_with(format!("/data/node-{first_id}"))));
    });
}

#[test]
fn a_dead_node_is_replaced_and_gets_groups_again_when_it_returns() {
    run_cluster(4, async |cluster, client| {
        let node = cluster.get_node_id(0);
        cluster.cut_power(0);
        cluster.wait_for_map(|map| !map.is_node_up(node)).await;
        assert!(cluster.get_map().count_groups(node) >= 8);
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        cluster.cut_power(1);
        assert_eq!(read_text(&client.open("/sentinel").await.unwrap()).await.unwrap(), "before");
        cluster.start_nodes(0..2).await;
        cluster.wait_for_map(|map| map.count_groups(node) >= 8).await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn all_seeds_can_be_exchanged_for_new_nodes() {
    run_cluster(3, async |cluster, client| {
        for index in 0..3 {
            let node = cluster.get_node_id(index);
            let refusal = change_node(client, node, NodeChange::Remove).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::InvalidArgument);
            let new_index = cluster.add_node().await;
            cluster.wait_for_map(|map| map.nodes.len() == 4).await;
            if index == 1 {
                change_node(client, node, NodeChange::Drain).await.unwrap();
                cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
                wait_for_preferred_leaders(cluster, client, new_index).await;
            }
            change_node(client, node, NodeChange::Remove).await.unwrap();
            assert!(matches!(cluster.wait_for_failure(index).await, NodeError::Removed));
            cluster.configs.client.seeds[index] = cluster.configs.nodes[new_index].address.clone();
            client.router().refresh_map(u64::MAX, None).await;
        }
        cluster.start_nodes([2]).await;
        assert!(matches!(cluster.wait_for_failure(2).await, NodeError::Removed));
        (3..6).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(3..6).await;
        cluster.wait_until_ready().await;

        let old_id = cluster.get_node_id(3);
        cluster.wipe_node(3);
        cluster.start_nodes([3]).await;
        wait_for_replacement(cluster, old_id).await;
    });
}

#[test]
fn a_drained_node_hosts_nothing_until_it_is_activated() {
    run_cluster(4, async |cluster, client| {
        let node = cluster.get_node_id(0);
        change_node(client, node, NodeChange::Drain).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        wait_until_resolved(async || {
            cluster.list_replicas(client, 0).await.first().map(|replica| format!("{replica:?}"))
        })
        .await;
        change_node(client, node, NodeChange::Activate).await.unwrap();
        cluster.wait_for_map(|map| map.count_groups(node) >= 8).await;
        cluster.wait_until_ready().await;
    });
}

#[test]
fn declaring_a_node_lost_unblocks_two_nodes_restored_from_copies() {
    run_cluster(3, async |cluster, client| {
        let node = cluster.get_node_id(2);
        let refusal = change_node(client, node, NodeChange::DeclareLost).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::InvalidArgument);
        for index in 0..3 {
            cluster.cut_power(index);
            let disk = cluster.machines[index].disk();
            disk.restore_files(disk.copy_files());
        }
        cluster.start_nodes(0..2).await;
        assert_eq!(client.stat("/sentinel").await.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(
            cluster
                .get_node(0)
                .list_problems()
                .contains(&r#"Raft group 0 waits for ["server-2.test"]"#.into())
        );
        change_node(client, node, NodeChange::DeclareLost).await.unwrap();
    });
}

#[test]
fn a_node_keeps_its_identity_at_a_new_address() {
    run_cluster(3, async |cluster, _| {
        let node = cluster.get_node_id(1);
        cluster.shut_down_node(1).await;
        cluster.configs.nodes[1].address = "server-1.test:8000".into();
        cluster.start_nodes([1]).await;
        cluster.wait_until_ready().await;
        assert_eq!(&*cluster.get_map().nodes[&node].address, "server-1.test:8000");
        cluster.cut_power(0);
    });
}

#[test]
fn a_rolling_restart_delays_no_write_by_an_election_timeout() {
    run_cluster(3, async |cluster, client| {
        let mut files = Vec::new();
        for _ in 0..16 {
            files.push(cluster.connect_client().await.create("/file", true).await.unwrap());
        }
        let write_continuously = async |file: &File| {
            loop {
                let start_time = Instant::now();
                file.write(0, "data".into()).await.unwrap();
                let latency = start_time.elapsed();
                assert!(latency < Duration::from_millis(200), "{latency:?}");
                sleep(Duration::from_millis(20)).await;
            }
        };
        let restart_nodes = async {
            for index in 0..3 {
                cluster.shut_down_node(index).await;
                sleep(Duration::from_millis(500) * index as u32).await;
                cluster.start_nodes([index]).await;
                cluster.wait_until_ready().await;
            }
            wait_for_preferred_leaders(cluster, client, 0).await;
        };
        tokio::select! {
            _ = join_all(files.iter().map(write_continuously)) => {}
            () = restart_nodes => {}
        }
    });
}

/// Writes an open file while the root group is down, after restarts of `restarted_indexes`.
fn check_write_without_root_group(restarted_indexes: &[usize]) {
    let mut spec = create_spec(9);
    spec.settings.log_group_count = 1;
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < 6, storage: index >= 6 };
        node.failure_domain = Some(format!("rack{}", index % 3));
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..9).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/file", false).await.unwrap();
        let root_hosts = &cluster.get_map().raft_groups[&GroupId::ROOT];
        let root_indexes = Vec::from_iter(
            (0..6).filter(|&index| root_hosts.contains(&cluster.get_node_id(index))),
        );
        assert_eq!(BTreeSet::from_iter(root_indexes.iter().map(|index| index % 3)).len(), 3);
        root_indexes.into_iter().for_each(|index| cluster.cut_power(index));
        assert_eq!(client.stat("/file").await.unwrap_err().kind, ErrorKind::Unavailable);
        for &index in restarted_indexes {
            cluster.shut_down_node(index).await;
            cluster.start_nodes([index]).await;
        }
        file.write(0, "data".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "data");
    });
}

#[test]
fn open_files_stay_usable_without_the_root_group() {
    check_write_without_root_group(&[]);
}

/// Known issue: a storage node accepts uploads only in epochs that began after its start (I9).
#[test]
#[should_panic(expected = "has not rejoined its storage groups")]
fn open_files_stay_writable_after_restarts_without_the_root_group() {
    check_write_without_root_group(&[6, 7]);
}

#[test]
fn a_bare_majority_resumes_once_the_status_is_fully_redundant_after_a_partition() {
    run_cluster(3, async |cluster, client| {
        let set_link_blocked = |is_blocked| {
            let [first, second] = [0, 1].map(|index| cluster.machines[index].host());
            cluster.simulation.network.set_link_blocked(first, second, is_blocked);
            cluster.simulation.network.set_link_blocked(second, first, is_blocked);
        };
        let file = client.create("/file", false).await.unwrap();
        set_link_blocked(true);
        for _ in 0..80 {
            file.append("data".into()).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        assert!(!collect_cluster_status(client).await.is_fully_redundant());
        set_link_blocked(false);
        while !collect_cluster_status(client).await.is_fully_redundant() {
            sleep(Duration::from_millis(1)).await;
        }
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..2).await;
        file.append("data".into()).await.unwrap();
    });
}

/// Until the empty node votes, the survivor cannot know what the other two had committed.
#[test]
fn a_second_failure_stalls_writes_only_until_the_replacement_votes() {
    for delay in [0, 300, 500, 1000].map(Duration::from_millis) {
        run_cluster(3, async |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            cluster.wipe_node(0);
            sleep(Duration::from_secs(5)).await;
            cluster.start_nodes([0]).await;
            sleep(delay).await;
            let (new_id, replicas) =
                (cluster.get_node_id(0), cluster.list_replicas(client, 2).await);
            let is_voter = replicas
                .iter()
                .all(|replica| replica.voters.len() == 3 && replica.voters.contains(&new_id));
            assert!(is_voter || delay < Duration::from_secs(1), "{replicas:?}");
            cluster.cut_power(1);
            if !is_voter {
                sleep(Duration::from_secs(3)).await;
                cluster.start_nodes([1]).await;
            }
            timeout(Duration::from_secs(3), file.write(0, "data".into())).await.unwrap().unwrap();
        });
    }
}
