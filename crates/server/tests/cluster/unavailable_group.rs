//! A log group lacks a majority for longer than the replacement timeout.

use std::time::Duration;

use piecelog_client::{Client, File};
use piecelog_proto::GroupId;
use tokio::time::sleep;

use crate::fixture::{create_spec, run_unstarted};

/// The scenario gets a file of the group, which by then has two empty hosts.
fn run_with_unavailable_group(scenario: impl AsyncFnOnce(&Client, File)) {
    let mut spec = create_spec(9);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (2, Duration::from_secs(5));
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..9).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        let file = client.create("/first", false).await.unwrap();
        file.write(0, "saved".into()).await.unwrap();
        let (map, group) = (cluster.get_map(), file.key().group);
        let hosts = &map.raft_groups[&group][..2];
        assert!(hosts.iter().all(|host| !map.raft_groups[&GroupId::ROOT].contains(host)));
        let indexes = (0..9).filter(|&index| hosts.contains(&cluster.get_node_id(index)));
        Vec::from_iter(indexes).into_iter().for_each(|index| cluster.cut_power(index));
        cluster.wait_for_map(|map| map.raft_groups[&group].len() == 5).await;
        sleep(Duration::from_secs(10)).await;
        scenario(&client, file).await;
    });
}

#[test]
fn new_files_avoid_a_group_without_a_majority() {
    run_with_unavailable_group(async |client, _| {
        for index in 0..4 {
            client.create(&format!("/{index}"), false).await.unwrap();
        }
    });
}

#[test]
fn empty_hosts_of_a_group_without_a_majority_advise_no_upgrade() {
    run_with_unavailable_group(async |_, file| {
        for _ in 0..5 {
            let error = file.write(0, "refused".into()).await.unwrap_err();
            assert!(!error.to_string().contains("upgrade"), "{error}");
        }
    });
}
