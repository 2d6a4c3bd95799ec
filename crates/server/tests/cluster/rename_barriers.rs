//! Stale opens below a renamed directory, from a log replica that lags behind the root group.

use std::cell::Cell;
use std::time::Duration;

use piecelog_client::Client;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::log::{Consistency, GetAppliedIndex};
use piecelog_proto::namespace::LookupStalePath;
use piecelog_proto::path::StorePath;
use piecelog_proto::{ErrorKind, Version};
use piecelog_rpc::ClusterRouter;
use tokio::time::{Instant, sleep};

use crate::fixture::call_root;
use crate::separate_log_group::{repeat_interrupted_recovery, run_with_separate_log_group};

/// Returns a client whose map still has format version 2.
fn copy_client_before_upgrade(client: &Client) -> Client {
    let (router, map) =
        (ClusterRouter::new(client.router().pool().clone()), client.router().get_map());
    router.install_map(
        ClusterMap { version: 1, format_version: 2, ..ClusterMap::clone(&map) }.into(),
    );
    Client::from_router(router, client.options().clone()).unwrap()
}

#[test]
fn a_rename_restricts_stale_opens_only_below_its_own_directory() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let early_file = client.create("/draft/grid", false).await.unwrap();
        let late_file = client.create("/other/grid", false).await.unwrap();
        early_file.truncate(7).await.unwrap();
        client.rename("/draft", "/early", false).await.unwrap();
        early_file.truncate(8).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        cluster.shut_down_node(log_indexes[0]).await;
        late_file.truncate(7).await.unwrap();
        client.rename("/other", "/late", false).await.unwrap();
        log_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
        cluster.start_nodes([log_indexes[0]]).await;

        let reader = cluster.connect_client().await;
        let result = copy_client_before_upgrade(&reader).open_stale("/late/grid").await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
        copy_client_before_upgrade(&reader).open_stale("/early/grid").await.unwrap();
        let file = reader.open_stale("/early/grid").await.unwrap();
        assert_eq!(file.read_stale(0, 100).await.unwrap().version, Version(2));
        assert_eq!(reader.open_stale("/late/grid").await.unwrap_err().kind, ErrorKind::Unavailable);
    });
}

#[test]
fn a_barrier_needs_no_index_that_a_recovery_has_lost() {
    check_barrier_after_recovery(false);
}

#[test]
fn a_repeated_recovery_lowers_the_barriers() {
    check_barrier_after_recovery(true);
}

fn check_barrier_after_recovery(is_repeated: bool) {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let file = client.create("/draft/grid", false).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let [survivor, lost_nodes @ ..] =
            [0, 1, 2].map(|index| cluster.get_node_id(log_indexes[index]));
        cluster.shut_down_node(log_indexes[0]).await;
        for size in 0..2000 {
            file.truncate(size).await.unwrap();
        }
        client.rename("/draft", "/final", false).await.unwrap();
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        if is_repeated {
            repeat_interrupted_recovery(&client, survivor, lost_nodes).await;
        } else {
            let names = lost_nodes.map(|node| node.to_string());
            piecelog_admin::recover_groups(&client, &names).await.unwrap();
        }

        let lookup = LookupStalePath { path: StorePath::parse("/final/grid").unwrap() };
        let consistency = call_root(&client, lookup).await.unwrap().required_consistency;
        let Some(Consistency::Applied { min_index }) = consistency else {
            panic!("{consistency:?}")
        };
        let (request, deadline) =
            (GetAppliedIndex { group: file.key().group }, Instant::now() + Duration::from_secs(20));
        let applied_index = client.router().call_group(request.group, &request, deadline).await;
        assert!(min_index <= applied_index.unwrap());
    });
}

#[test]
fn a_renamed_file_needs_no_version_that_a_recovery_has_lost() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let file = client.create("/draft", false).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        file.truncate(7).await.unwrap();
        client.rename("/draft", "/final", false).await.unwrap();
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();

        let reader = cluster.connect_client().await;
        let min_version = reader.lookup_entry("/final", true).await.unwrap().modified.version;
        let version = reader.stat("/final").await.unwrap().version;
        assert!(min_version <= version, "a stale read needs a lost version");
    });
}

#[test]
fn a_recovery_lowers_the_version_of_a_rename_only_to_the_surviving_one() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let mut files = Vec::new();
        for path in ["/draft/outdated", "/draft/intact"] {
            files.push(client.create(path, false).await.unwrap());
            files.last().unwrap().truncate(7).await.unwrap();
        }
        client.rename("/draft/intact", "/intact", false).await.unwrap();
        files[1].truncate(8).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        files[0].truncate(8).await.unwrap();
        client.rename("/draft/outdated", "/outdated", false).await.unwrap();
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();
        for path in ["/outdated", "/intact"] {
            assert_eq!(
                client.lookup_entry(path, false).await.unwrap().modified.version,
                Version(1)
            );
        }
    });
}

/// Known issue: `LowerVersion` names an entry that the rename has moved.
#[test]
#[ignore = "the race depends on the timing of the seed"]
fn a_file_that_is_renamed_during_a_recovery_needs_no_lost_version() {
    const FILE_COUNT: u64 = 200;
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            files.push(client.create(&format!("/{index}"), false).await.unwrap());
        }
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(log_indexes[0]).await;
        for (index, file) in files.iter().enumerate() {
            file.truncate(7).await.unwrap();
            client.rename(&format!("/{index}"), &format!("/{index}-0"), false).await.unwrap();
        }
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(log_indexes[index]).to_string());
        log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([log_indexes[0]]).await;
        let is_recovered = Cell::new(false);
        let recover_group = async {
            piecelog_admin::recover_groups(&client, &lost_nodes).await.unwrap();
            is_recovered.set(true);
        };
        let rename_repeatedly = async |index: u64| {
            // The delays spread the retries, so that some follow the group's return closely.
            sleep(Duration::from_millis(index)).await;
            let mut number = 0;
            while !is_recovered.get() {
                let [source, target] =
                    [number, number + 1].map(|number| format!("/{index}-{number}"));
                client.rename(&source, &target, false).await.unwrap();
                number += 1;
            }
            format!("/{index}-{number}")
        };
        let renames = futures::future::join_all((0..FILE_COUNT).map(&rename_repeatedly));
        let ((), paths) = futures::join!(recover_group, renames);

        let reader = cluster.connect_client().await;
        for path in paths {
            let min_version = reader.lookup_entry(&path, true).await.unwrap().modified.version;
            let version = reader.stat(&path).await.unwrap().version;
            assert!(min_version <= version, "a stale read of {path} needs a lost version");
        }
    });
}
