//! The root leader reaches only one member of a log group, or none.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, File};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::{ErrorKind, GroupId, Version};
use tokio::time::{sleep, timeout};

use crate::fixture::{run_cluster, wait_until_resolved};
use crate::lock_holders::lock_file;
use crate::log_service::create_tag;
use crate::separate_log_group::run_with_separate_log_group;

/// Cuts the root leader off from all hosts of the only log group, which has `/run/file`.
fn run_without_links_to_log_group(scenario: impl AsyncFnOnce(&Client, File)) {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        // The root group gets its preferred leader meanwhile.
        sleep(Duration::from_secs(30)).await;
        let file = client.create("/run/file", false).await.unwrap();
        let leader = client.router().get_presumed_leader(GroupId::ROOT).unwrap();
        let (map, network) = (cluster.get_map(), &cluster.simulation.network);
        for host in log_indexes.iter().map(|&index| cluster.machines[index].host()) {
            network.set_link_blocked(&map.nodes[&leader].name, host, true);
            network.set_link_blocked(host, &map.nodes[&leader].name, true);
        }
        sleep(Duration::from_secs(10)).await;
        scenario(&client, file).await;
    });
}

#[test]
fn paths_and_leases_are_confirmed_without_a_link_to_the_root_leader() {
    run_without_links_to_log_group(async |client, file| {
        assert_eq!(client.add_tag("/run/file", create_tag("step")).await, Ok(Version(0)));
        assert_eq!(client.restore_path("/run/file@step", false).await, Ok(Version(1)));
        let [source, target] = ["/run", "/moved"].map(|path| Location::parse(path).unwrap());
        let change = NamespaceChange::Rename { source, target, replace: false };
        let locks = lock_file(&file).await;
        client.change_namespace_under_locks(change, Default::default(), &locks).await.unwrap();
    });
}

#[test]
fn tags_delay_no_write_without_a_link_to_the_root_leader() {
    run_without_links_to_log_group(async |client, file| {
        let add_tag = |index| client.add_tag("/run/file", create_tag(&format!("step-{index}")));
        let write_steadily = async {
            for size in 0.. {
                let result = timeout(Duration::from_secs(2), file.truncate(size)).await;
                result.expect("the tags delay a write").unwrap();
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            results = join_all((0..32).map(add_tag)) => assert!(results.iter().all(Result::is_ok)),
            () = write_steadily => {}
        }
    });
}

#[test]
fn a_file_is_created_without_a_link_to_the_root_leader() {
    run_without_links_to_log_group(async |client, _| {
        client.create("/other", false).await.expect("the creation needs a link");
    });
}

#[test]
fn files_are_replaced_and_deleted_without_a_link_to_the_root_leader() {
    run_without_links_to_log_group(async |client, file| {
        file.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
        let new_file = client.create("/run/new", false).await.unwrap();
        client.rename("/run/new", "/run/file", true).await.unwrap();
        client.restore_from_trash("/run/file", Some("/run/old"), None).await.unwrap();
        assert_eq!(client.open("/run/old").await.unwrap().key(), file.key());
        client.remove("/run/file").await.unwrap();
        wait_until_resolved(async || {
            let result = new_file.stat().await.map_err(|error| error.kind);
            (result != Err(ErrorKind::NotFound)).then(|| format!("{result:?}"))
        })
        .await;
    });
}

#[test]
fn the_only_member_that_the_root_leader_reaches_becomes_the_leader() {
    run_cluster(6, async |cluster, client| {
        let map = cluster.get_map();
        let root_hosts = &map.raft_groups[&GroupId::ROOT];
        let mut groups = map.raft_groups.iter();
        let (&group, hosts) = groups
            .find(|(_, hosts)| hosts[..2].iter().all(|host| !root_hosts.contains(host)))
            .unwrap();
        let (network, root_leader) = (&cluster.simulation.network, &map.nodes[&root_hosts[0]].name);
        let set_blocked = |is_blocked| {
            for host in &hosts[..2] {
                network.set_link_blocked(root_leader, &map.nodes[host].name, is_blocked);
                network.set_link_blocked(&map.nodes[host].name, root_leader, is_blocked);
            }
        };
        set_blocked(true);
        let index = (0..6).find(|&index| cluster.get_node_id(index) == hosts[2]).unwrap();
        wait_until_resolved(async || {
            let replicas = cluster.list_replicas(client, index).await;
            let status = replicas.iter().find(|status| status.group == group).unwrap();
            (status.leader != Some(hosts[2])).then(|| format!("{status:?}"))
        })
        .await;
        set_blocked(false);
    });
}
