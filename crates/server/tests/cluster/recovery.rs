//! An operator revives groups that have lost their majority.

use std::time::Duration;

use piecelog_admin::{list_tokens, revoke_token};
use piecelog_client::Client;
use piecelog_proto::cluster::NodeRoles;
use piecelog_proto::membership::{NodeChange, RecoverGroups};
use piecelog_proto::{ErrorKind, GroupId, NodeId, Role, RpcError};
use piecelog_rpc::ClusterAccess;
use tokio::time::{Instant, sleep};

use crate::fixture::{
    TestCluster, change_node, create_spec, read_text, run_cluster, run_unstarted,
};
use crate::log_service::create_tag;
use crate::namespace::wait_for_history_count;
use crate::security::create_access;

async fn recover_groups(
    cluster: &TestCluster,
    client: &Client,
    index: usize,
    lost_nodes: &[NodeId],
) -> Result<Vec<GroupId>, RpcError> {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(index)).unwrap();
    let request = RecoverGroups { lost_nodes: lost_nodes.to_vec() };
    client.router().pool().call(&endpoint, &request, Instant::now() + Duration::from_secs(30)).await
}

#[test]
fn an_outdated_survivor_loses_only_what_it_missed_and_reuses_no_id() {
    run_cluster(3, async |cluster, client| {
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index));
        let refusal = recover_groups(cluster, client, 0, &lost_nodes).await.unwrap_err();
        assert!(refusal.to_string().contains("is not lost"), "{refusal}");
        let old_handle = client.open("/sentinel").await.unwrap();
        cluster.cut_power(0);
        let mut missed_keys = Vec::new();
        for index in 0..8 {
            let file = client.create(&format!("/missed/{index}"), false).await.unwrap();
            file.append("missed".into()).await.unwrap();
            missed_keys.push(file.key());
        }
        sleep(Duration::from_secs(5)).await;
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes(0..3).await;

        let client = cluster.connect_client().await;
        assert_eq!(recover_groups(cluster, &client, 0, &lost_nodes).await.unwrap().len(), 9);
        cluster
            .wait_for_map(|map| lost_nodes.iter().all(|node| !map.nodes.contains_key(node)))
            .await;
        cluster.wait_until_ready().await;
        assert_eq!(client.lookup("/missed").await.unwrap_err().kind, ErrorKind::NotFound);
        let file = client.create("/new", false).await.unwrap();
        assert!(!missed_keys.contains(&file.key()));
        wait_for_history_count(cluster, &client, 2).await;
        assert!(old_handle.append("stale".into()).await.is_err());
        cluster.cut_power(0);
    });
}

#[test]
fn each_group_is_recovered_by_its_own_survivor() {
    for second_index in 1..5 {
        run_cluster(5, async |cluster, client| {
            let paths: Vec<_> = (0..8).map(|index| format!("/{index}")).collect();
            for path in &paths {
                client
                    .create(path, false)
                    .await
                    .unwrap()
                    .append(path.clone().into())
                    .await
                    .unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            let lost_nodes = [0, second_index].map(|index| cluster.get_node_id(index));
            [0, second_index].into_iter().for_each(|index| cluster.wipe_node(index));
            sleep(Duration::from_secs(30)).await;
            for index in (1..5).filter(|&index| index != second_index) {
                recover_groups(cluster, client, index, &lost_nodes).await.unwrap();
            }
            for node in lost_nodes {
                change_node(client, node, NodeChange::DeclareLost).await.unwrap();
            }
            cluster.wait_for_map(|map| map.nodes.len() == 3).await;
            let client = cluster.connect_client().await;
            for path in paths {
                assert_eq!(read_text(&client.open(&path).await.unwrap()).await.unwrap(), path);
            }
        });
    }
}

/// A known bug: the inputs of an image are reclaimed although an absent member knows only them.
#[test]
#[should_panic(expected = "the tagged version is unreadable")]
fn a_survivor_keeps_a_tag_that_was_compacted_in_its_absence() {
    let mut spec = create_spec(6);
    for (index, node) in spec.nodes.iter_mut().enumerate() {
        node.roles = NodeRoles { log: index < 3, storage: index >= 3 };
    }
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        let client = cluster.connect_client().await;
        cluster.wait_until_ready().await;
        let file = client.create("/grid", false).await.unwrap();
        file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
        let writes = (0..200).map(|index| file.write(index * 5000, vec![1; 5000].into()));
        futures::future::try_join_all(writes).await.unwrap();
        file.add_tag(create_tag("step"), Default::default()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        let hosts = cluster.get_map().raft_groups[&file.key().group].clone();
        let find_index = |&host| (0..6).find(|&index| cluster.get_node_id(index) == host).unwrap();
        let indexes = Vec::from_iter(hosts.iter().map(find_index));
        cluster.cut_power(indexes[0]);
        for _ in 0..20 {
            file.read(0, 1_000_000).await.unwrap();
        }
        sleep(Duration::from_secs(12)).await;
        indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes(indexes.clone()).await;
        let client = cluster.connect_client().await;
        recover_groups(cluster, &client, indexes[0], &hosts[1..]).await.unwrap();
        let snapshot = client.pin("/grid@step").await.unwrap();
        snapshot.read(0, 1_000_000).await.expect("the tagged version is unreadable");
    });
}

/// Returns a new client, and the access of a token whose creation the survivor has missed.
async fn lose_token(cluster: &mut TestCluster, client: &Client) -> (Client, ClusterAccess) {
    let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index));
    cluster.cut_power(0);
    let access = create_access(cluster, client, "job", Role::Writer, None).await.unwrap();
    (1..3).for_each(|index| cluster.wipe_node(index));
    cluster.start_nodes(0..3).await;
    let client = cluster.connect_client().await;
    recover_groups(cluster, &client, 0, &lost_nodes).await.unwrap();
    cluster.wait_for_map(|map| lost_nodes.iter().all(|node| !map.nodes.contains_key(node))).await;
    cluster.wait_until_ready().await;
    (client, access)
}

#[test]
fn a_token_whose_creation_was_lost_can_be_listed_and_revoked_once_it_is_used() {
    run_cluster(3, async |cluster, client| {
        let (admin, access) = lose_token(cluster, client).await;
        let job = cluster.connect_with(access).await.unwrap();
        job.create("/first", false).await.unwrap();
        let tokens = list_tokens(&admin).await.unwrap();
        assert_eq!(
            Vec::from_iter(tokens.iter().map(|token| token.role)),
            [Role::Writer, Role::Admin]
        );
        let mistyped_name = format!("unknown-{}", tokens[0].id / 10);
        let result = revoke_token(&admin, mistyped_name).await;
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::NotFound));
        for _ in 0..2 {
            revoke_token(&admin, tokens[0].name.clone()).await.unwrap();
        }
        sleep(Duration::from_secs(2)).await;
        let error = job.create("/second", false).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
        let tokens = list_tokens(&admin).await.unwrap();
        assert_eq!(Vec::from_iter(tokens.iter().map(|token| token.is_revoked)), [true, false]);
    });
}

/// A known bug: no node knows of the token before it connects, and each accepts its signature.
#[test]
#[should_panic(expected = "an unlisted token is accepted")]
fn a_token_whose_creation_was_lost_is_listed_or_refused() {
    run_cluster(3, async |cluster, client| {
        let (admin, access) = lose_token(cluster, client).await;
        let is_listed = list_tokens(&admin).await.unwrap().len() == 2;
        let is_refused = cluster.connect_with(access).await.is_err();
        assert!(is_listed || is_refused, "an unlisted token is accepted");
    });
}
