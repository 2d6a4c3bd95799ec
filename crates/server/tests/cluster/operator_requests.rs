//! An operator's requests meet outdated maps, former identities and each other.

use std::time::Duration;

use piecelog_admin::{
    create_token, fetch_settings, find_node, find_node_with_name, list_tokens, release_pins,
    revoke_token, update_settings,
};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::membership::{
    AdminChange, ApplyAdminChange, ChangeNode, NodeChange, RevokeToken,
};
use piecelog_proto::{ErrorKind, GroupId, Role, RpcError};
use piecelog_rpc::ClusterAccess;
use piecelog_sim_platform::DirectoryFault;
use tokio::time::sleep;

use crate::fixture::{
    TestCluster, assign_roles, call_root, change_node, create_spec, read_text, run_cluster,
    run_unstarted,
};

/// Replaces the disks of the nodes 1 and 2, and recovers from node 0.
async fn recover_from_first_node(cluster: &mut TestCluster) {
    (1..3).for_each(|index| cluster.wipe_node(index));
    cluster.start_nodes(0..3).await;
    let names = [1, 2].map(|index| cluster.configs.nodes[index].name.clone());
    cluster.recover_groups(&cluster.connect_client().await, &names).await;
}

#[test]
fn a_recovery_keeps_the_moves_and_revocations_that_the_survivor_missed() {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        let client = cluster.connect_client().await;
        client.create("/file", false).await.unwrap().append("old".into()).await.unwrap();
        cluster.wait_until_ready().await;
        cluster.cut_power(0);
        let token = create_token(&client, "leaked".into(), Role::Reader, None).await.unwrap();
        revoke_token(&client, "leaked".into()).await.unwrap();
        for drained_index in 3..6 {
            let (index, node) = (cluster.add_machine(), cluster.get_node_id(drained_index));
            cluster.configs.nodes[index].roles.log = false;
            cluster.start_nodes([index]).await;
            cluster.wait_for_map(|map| map.nodes.len() > index).await;
            change_node(&client, node, NodeChange::Drain).await.unwrap();
            cluster.wait_for_map(|map| map.count_groups(node) == 0).await;
        }
        sleep(Duration::from_secs(10)).await;
        (3..6).for_each(|index| cluster.cut_power(index));
        recover_from_first_node(cluster).await;
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(30)).await;

        let client = cluster.connect_client().await;
        assert_eq!(read_text(&client.open("/file").await.unwrap()).await.unwrap(), "old");
        create_token(&client, "other".into(), Role::Reader, None).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let access = ClusterAccess { token, ..cluster.configs.client.clone() };
        let error = cluster.connect_with(access).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
    });
}

#[test]
fn a_recovery_names_the_current_identity_beside_a_lost_one() {
    run_unstarted(1, create_spec(3), async |cluster| {
        cluster.start_nodes(0..3).await;
        let file = cluster.connect_client().await.create("/old", false).await.unwrap();
        file.append("data".into()).await.unwrap();
        cluster.wait_until_ready().await;
        let former = cluster.get_node_id(1);
        cluster.wipe_node(1);
        cluster.start_nodes([1]).await;
        let mut maps = cluster.get_node(0).context().cluster_router.subscribe_map();
        maps.wait_for(|map| map.nodes.len() == 4).await.unwrap();
        // The storage groups, and so the map, keep the predecessor until its pieces are copied.
        let fault = ("/data/pieces".into(), DirectoryFault::HungWrites);
        cluster.machines[1].disk().set_directory_fault(Some(fault));
        cluster
            .wait_for_map(|map| map.raft_groups.values().flatten().all(|&host| host != former))
            .await;
        assert!(cluster.get_map().nodes.contains_key(&former));
        cluster.cut_power(1);
        cluster.machines[1].disk().set_directory_fault(None);
        recover_from_first_node(cluster).await;
        cluster.connect_client().await.create("/file", false).await.unwrap();
    });
}

#[test]
fn a_name_is_resolved_in_the_newest_map() {
    run_cluster(3, async |cluster, _| {
        let idle_client = cluster.connect_client().await;
        cluster.wipe_node(1);
        cluster.start_nodes([1]).await;
        cluster.wait_until_ready().await;
        let node = find_node(&idle_client, &cluster.configs.nodes[1].name).await.unwrap();
        assert_eq!(node, cluster.get_node_id(1));
    });
}

#[test]
fn an_address_that_two_nodes_have_selects_neither() {
    run_cluster(4, async |cluster, client| {
        cluster.cut_power(3);
        let mut config = cluster.configs.nodes[3].clone();
        (config.name, config.failure_domain) = ("other".into(), None);
        cluster.configs.nodes[3] = config.clone();
        cluster.wipe_node(3);
        cluster.start_nodes([3]).await;
        cluster.wait_for_map(|map| map.nodes.len() == 5).await;
        let result = find_node(client, &config.address).await;
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::InvalidArgument));
        assert_eq!(find_node(client, "other").await, Ok(cluster.get_node_id(3)));
    });
}

#[test]
fn a_command_follows_only_a_successor_that_its_argument_selects() {
    run_cluster(4, async |cluster, client| {
        let (former, config) = (cluster.get_node_id(3), cluster.configs.nodes[3].clone());
        cluster.wipe_node(3);
        cluster.start_nodes([3]).await;
        let successor = cluster.get_node_id(3);
        cluster.wait_for_map(|map| map.nodes.contains_key(&successor)).await;
        let find = async |node: &str, name| find_node_with_name(client, node, Some(name)).await;
        assert_eq!(find(&config.address, &config.name).await, Some(successor));
        assert_ne!(find(&former.to_string(), &config.name).await, Some(successor));
        assert_eq!(find(&config.address, "other").await, None);
    });
}

#[test]
fn concurrent_changes_of_different_settings_both_take_effect() {
    run_cluster(3, async |_, client| {
        let duration = Duration::from_secs(77);
        tokio::try_join!(
            update_settings(client, |settings| settings.retention.window = duration),
            update_settings(client, |settings| settings.lease_timeout = duration),
        )
        .unwrap();
        let settings = fetch_settings(client).await.unwrap();
        assert_eq!([settings.retention.window, settings.lease_timeout], [duration; 2]);
    });
}

#[test]
fn a_delayed_revocation_spares_a_later_token_of_the_same_name() {
    run_cluster(3, async |_, client| {
        create_token(client, "job".into(), Role::Reader, None).await.unwrap();
        let change = AdminChange::Revocation(RevokeToken { name: "job".into() });
        let mut delayed = ApplyAdminChange { revision: Default::default(), change };
        delayed.revision = call_root(client, delayed.clone()).await.unwrap().unwrap_err();
        revoke_token(client, "job".into()).await.unwrap();
        create_token(client, "job".into(), Role::Writer, None).await.unwrap();
        call_root(client, delayed).await.unwrap().unwrap_err();
        let tokens = list_tokens(client).await.unwrap();
        assert!(tokens.iter().any(|token| token.role == Role::Writer && !token.is_revoked));
    });
}

#[test]
fn a_drain_does_not_cancel_a_removal() {
    run_cluster(4, async |cluster, client| {
        let node = cluster.get_node_id(3);
        change_node(client, node, NodeChange::Remove).await.unwrap();
        change_node(client, node, NodeChange::Drain).await.unwrap();
        cluster.wait_for_map(|map| !map.nodes.contains_key(&node)).await;
    });
}

#[test]
fn a_recovery_finds_a_survivor_that_the_only_running_seed_does_not_know() {
    run_cluster(3, async |cluster, client| {
        let replaced = cluster.get_node_id(0);
        cluster.cut_power(0);
        cluster.add_node().await;
        cluster.wait_for_map(|map| map.count_groups(replaced) == 0).await;
        client.create("/file", false).await.unwrap().truncate(7).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_from_first_node(cluster).await;
        assert_eq!(cluster.connect_client().await.stat("/file").await.map(drop), Ok(()));
    });
}

#[test]
fn a_recovery_does_not_count_on_a_voter_that_was_removed() {
    let mut spec = create_spec(6);
    assign_roles(&mut spec, 3);
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        let client = cluster.connect_client().await;
        client.create("/file", false).await.unwrap();
        cluster.wait_until_ready().await;
        cluster.cut_power(0);
        let added_index = cluster.add_node().await;
        cluster.wait_for_map(|map| map.nodes.len() == 7).await;
        let removed = cluster.get_node_id(1);
        change_node(&client, removed, NodeChange::Remove).await.unwrap();
        cluster.wait_for_failure(1).await;
        // Otherwise only the lost nodes know of the removal, and the operator must name that node too.
        let mut maps = cluster.get_node(3).context().cluster_router.subscribe_map();
        maps.wait_for(|map| !map.nodes.contains_key(&removed)).await.unwrap();
        [2, added_index].into_iter().for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes([0]).await;
        let names = [2, added_index].map(|index| cluster.configs.nodes[index].name.clone());
        let client = cluster.connect_client().await;
        cluster.recover_groups(&client, &names).await;
        cluster.connect_client().await.stat("/file").await.unwrap();
    });
}

#[test]
fn a_refused_declaration_of_a_loss_is_not_applied() {
    for (delay_s, is_client_cut_off) in [(0, false), (0, true), (5, false), (5, true)] {
        run_cluster(3, async |cluster, client| {
            let map = cluster.get_map();
            let hosts = &map.raft_groups[&GroupId::ROOT];
            let (leader, node) = (&map.nodes[&hosts[0]].name, hosts[1]);
            let (network, name) = (&cluster.simulation.network, &map.nodes[&node].name);
            for host in [leader.as_str()].into_iter().chain(is_client_cut_off.then_some("client")) {
                network.set_link_blocked(host, name, true);
                network.set_link_blocked(name, host, true);
            }
            sleep(Duration::from_secs(delay_s)).await;
            let result = piecelog_admin::change_node(client, node, NodeChange::DeclareLost).await;
            sleep(Duration::from_secs(10)).await;
            let map = client.router().fetch_newest_map().await;
            match result {
                Err(error) if error.kind != ErrorKind::OutcomeUnknown => {
                    assert!(!map.is_node_lost(node), "applied despite {error}");
                }
                result => assert!(is_client_cut_off, "{result:?} for a node that answers"),
            }
        });
    }
}

#[test]
fn a_release_of_pins_that_fails_in_another_group_has_an_unknown_outcome() {
    run_cluster(6, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.pin_for(VersionSelector::Latest, Duration::from_secs(600)).await.unwrap();
        let (key, map) = (file.key(), cluster.get_map());
        let own_hosts = &map.raft_groups[&key.group];
        let is_other = |&index: &usize| !own_hosts[..2].contains(&cluster.get_node_id(index));
        let other_indexes = Vec::from_iter((0..6).filter(is_other));
        other_indexes.iter().for_each(|&index| cluster.cut_power(index));
        let error = release_pins(client, None, key.id, None).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown, "{error}");
        assert!(error.message.contains("1 pins were released"), "{error}");
        cluster.start_nodes(other_indexes).await;
    });
}

#[test]
fn a_follower_leaves_the_refusal_of_a_declaration_of_a_loss_to_the_leader() {
    run_cluster(3, async |cluster, client| {
        let map = cluster.get_map();
        let hosts = &map.raft_groups[&GroupId::ROOT];
        let request = ChangeNode { node: hosts[1], change: NodeChange::DeclareLost };
        let result = client.router().call_member(hosts[2], &request, Duration::from_secs(5)).await;
        assert_eq!(result, Err(RpcError::NotLeader { leader: Some(hosts[0]) }));
    });
}
