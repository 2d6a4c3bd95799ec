//! The order of renames and commits, as stale reads see it on replicas that lag behind each other.

use std::cell::Cell;
use std::time::Duration;

use piecelog_client::{Client, File};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::{ErrorKind, GroupId, Version};
use tokio::time::sleep;

use crate::fixture::{TestCluster, call_root, run_cluster};
use crate::separate_log_group::{repeat_interrupted_recovery, run_with_separate_log_group};

async fn read_stale_path(client: &Client, path: &str) -> Result<Version, ErrorKind> {
    let snapshot = client.open_stale_snapshot(path).await;
    snapshot.map(|snapshot| snapshot.version()).map_err(|error| error.kind)
}

/// Stops all members of the only log group but `survivor`, and returns a new client.
async fn leave_one_log_member(cluster: &mut TestCluster, survivor: usize) -> Client {
    sleep(Duration::from_secs(30)).await;
    let (reader, map) = (cluster.connect_client().await, cluster.get_map());
    for index in (0..6).filter(|&index| index != survivor) {
        let name = &cluster.configs.nodes[index].name;
        if map.raft_groups[&GroupId(1)].iter().any(|host| map.nodes[host].name == *name) {
            cluster.cut_power(index);
        }
    }
    reader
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
        let file = reader.open_stale("/early/grid").await.unwrap();
        assert_eq!(file.read_stale(0, 100).await.unwrap().version, Version(2));
        assert_eq!(reader.open_stale("/late/grid").await.unwrap_err().kind, ErrorKind::Unavailable);
    });
}

/// The writer knows nothing of the change, so only the log group can order the two.
#[test]
fn a_lagging_root_replica_gives_no_version_from_after_a_file_lost_its_path() {
    for change in ["rename", "rename of the directory", "replacement", "removal"] {
        run_with_separate_log_group(async move |cluster, client, log_indexes| {
            let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
            let key = client.create("/run/grid", false).await.unwrap().key();
            client.create("/new", false).await.unwrap();
            let writer = cluster.connect_client().await.open("/run/grid").await.unwrap();
            let reader = cluster.connect_client().await;
            let hold = HoldFiles { holder: 1, revision: 1, files: vec![key], ..Default::default() };
            call_root(&client, hold).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(root_indexes[0]).await;
            let result = match change {
                "rename" => client.rename("/run/grid", "/old", false).await,
                "rename of the directory" => client.rename("/run", "/old", false).await,
                "replacement" => client.rename("/new", "/run/grid", true).await,
                _ => client.remove("/run/grid").await,
            };
            result.unwrap();
            root_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
            writer.truncate(7).await.unwrap();
            cluster.start_nodes([root_indexes[0]]).await;
            assert_eq!(reader.lookup_entry("/run/grid", true).await.unwrap().id, key.id.into());
            let result = read_stale_path(&reader, "/run/grid").await;
            assert_eq!(result, Err(ErrorKind::Unavailable), "{change}");
        });
    }
}

#[test]
fn a_lagging_root_replica_does_not_report_a_replaced_directory() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
        client.create_directory("/grid", false).await.unwrap();
        let reader = cluster.connect_client().await;
        assert_eq!(read_stale_path(&reader, "/grid").await, Err(ErrorKind::IsADirectory));
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(root_indexes[0]).await;
        client.remove("/grid").await.unwrap();
        client.create("/grid", false).await.unwrap();
        root_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
        cluster.start_nodes([root_indexes[0]]).await;
        assert!(reader.lookup_entry("/grid", true).await.unwrap().is_directory());
        assert_eq!(read_stale_path(&reader, "/grid").await, Err(ErrorKind::Unavailable));
        assert_eq!(reader.open_stale("/grid").await.unwrap_err().kind, ErrorKind::Unavailable);
    });
}

/// The root group cannot reach the log group, so the rename must not take effect.
#[test]
fn a_lagging_root_replica_gives_no_version_from_after_an_unacknowledged_rename() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
        client.create("/old", false).await.unwrap();
        let reader = cluster.connect_client().await;
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(root_indexes[0]).await;
        for &root_index in &root_indexes[1..] {
            for &log_index in &log_indexes {
                let [root, log] =
                    [root_index, log_index].map(|index| cluster.machines[index].host());
                cluster.simulation.network.set_link_blocked(root, log, true);
            }
        }
        let error = client.rename("/old", "/new", false).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
        assert_eq!(client.open("/new").await.unwrap_err().kind, ErrorKind::NotFound);
        let version = client.open("/old").await.unwrap().truncate(7).await.unwrap();
        root_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
        cluster.start_nodes([root_indexes[0]]).await;
        assert_eq!(read_stale_path(&reader, "/old").await, Ok(version));
    });
}

/// The links to the log group fail at each moment of a rename. In some runs, the lagging replica has
/// the announcement and the log group has no later record.
#[test]
fn a_lagging_root_replica_gives_no_version_from_after_an_interrupted_rename() {
    for delay_microseconds in (0..12_000).step_by(750) {
        run_with_separate_log_group(async move |cluster, client, log_indexes| {
            let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
            client.create("/old", false).await.unwrap();
            let reader = cluster.connect_client().await;
            sleep(Duration::from_secs(2)).await;
            let leader = client.router().get_presumed_leader(GroupId::ROOT);
            let (leaders, followers): (Vec<usize>, Vec<usize>) =
                root_indexes.iter().partition(|&&index| Some(cluster.get_node_id(index)) == leader);
            let interrupt = async {
                sleep(Duration::from_micros(delay_microseconds)).await;
                cluster.cut_power(followers[0]);
                for root_index in [leaders[0], followers[1]] {
                    for &log_index in &log_indexes {
                        let [root, log] =
                            [root_index, log_index].map(|index| cluster.machines[index].host());
                        cluster.simulation.network.set_link_blocked(root, log, true);
                    }
                }
            };
            let _ = futures::join!(client.rename("/old", "/new", false), interrupt);
            let Ok(file) = client.open("/new").await else { return };
            let version = file.truncate(7).await.unwrap();
            [leaders[0], followers[1]].into_iter().for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([followers[0]]).await;
            assert_ne!(read_stale_path(&reader, "/old").await, Ok(version), "{delay_microseconds}");
        });
    }
}

#[test]
fn a_rename_waits_only_for_the_log_groups_of_its_files() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        client.create("/run/grid", false).await.unwrap();
        client.create_directory("/empty/inner", false).await.unwrap();
        log_indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
        client.rename("/empty", "/moved", false).await.unwrap();
        let error = client.rename("/run", "/old", false).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
        // The last attempt would otherwise take effect when the group returns.
        sleep(Duration::from_secs(5)).await;
        let restart = cluster.start_nodes(log_indexes[1..].iter().copied());
        futures::join!(client.rename("/run/grid", "/grid", false), restart).0.unwrap();
    });
}

#[test]
fn a_rename_reaches_a_log_leader_that_the_root_leader_cannot() {
    for (source, target) in [("/draft", "/final"), ("/draft/run/grid", "/final/run/grid")] {
        run_cluster(3, async move |cluster, client| {
            sleep(Duration::from_secs(30)).await;
            let find_leader_index = |group| {
                let leader = client.router().get_presumed_leader(group);
                (0..3).find(|&index| Some(cluster.get_node_id(index)) == leader).unwrap()
            };
            let (log_index, root_index) = loop {
                let file = client.create("/draft/run/grid", false).await.unwrap();
                file.truncate(7).await.unwrap();
                let indexes = [file.key().group, GroupId::ROOT].map(find_leader_index);
                if indexes[0] != indexes[1] {
                    break indexes.into();
                }
                client.remove("/draft/run/grid").await.unwrap();
            };
            let [log_host, root_host] =
                [log_index, root_index].map(|index: usize| cluster.machines[index].host());
            cluster.simulation.network.set_link_blocked(log_host, root_host, true);
            client.rename(source, target, false).await.unwrap();
            cluster.simulation.network.set_link_blocked(log_host, root_host, false);
            sleep(Duration::from_secs(20)).await;

            let reader = cluster.connect_client().await;
            (1..3).for_each(|index| cluster.cut_power(index));
            let file = reader.open_stale("/final/run/grid").await.unwrap();
            assert_eq!(file.read_stale(0, 100).await.unwrap().version, Version(1));
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_refused_rename_does_not_restrict_stale_reads() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        client.create("/run/grid", false).await.unwrap().truncate(7).await.unwrap();
        client.create_directory("/taken", false).await.unwrap();
        let reader = leave_one_log_member(cluster, log_indexes[0]).await;
        let error = client.rename("/run", "/taken", false).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::AlreadyExists);
        assert_eq!(read_stale_path(&reader, "/run/grid").await, Ok(Version(1)));
    });
}

#[test]
fn a_path_is_unknown_and_not_removed_without_the_root_group() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let mut snapshots = Vec::new();
        for path in ["/kept", "/removed"] {
            client.create(path, false).await.unwrap();
            snapshots.push(client.pin(path).await.unwrap());
        }
        client.remove("/removed").await.unwrap();
        let list_paths = async || {
            let pins = piecelog_admin::list_pins(&client, None).await.unwrap();
            Vec::from_iter(pins.into_iter().map(|pin| (pin.path.path, pin.path.is_removed)))
        };
        assert_eq!(list_paths().await, [(Some("/kept".into()), false), (None, true)]);
        (0..6)
            .filter(|index| !log_indexes.contains(index))
            .for_each(|index| cluster.cut_power(index));
        assert_eq!(list_paths().await, [(None, false), (None, false)]);
    });
}

/// Creates `paths`, and stops the log member that later survives. It misses the second version of each.
async fn create_files_before_loss(
    cluster: &mut TestCluster,
    client: &Client,
    survivor: usize,
    paths: &[String],
) -> Vec<File> {
    let mut files = Vec::new();
    for path in paths {
        files.push(client.create(path, false).await.unwrap());
        files.last().unwrap().truncate(7).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    cluster.shut_down_node(survivor).await;
    for file in &files {
        file.truncate(8).await.unwrap();
    }
    files
}

#[test]
fn a_stale_read_needs_no_rename_or_version_that_a_recovery_has_lost() {
    for (source, target, is_repeated) in [
        ("/draft", "/final", false),
        ("/draft", "/final", true),
        ("/draft/grid", "/final/grid", false),
    ] {
        run_with_separate_log_group(async move |cluster, client, log_indexes| {
            let [survivor, lost_nodes @ ..] =
                [0, 1, 2].map(|index| cluster.get_node_id(log_indexes[index]));
            create_files_before_loss(cluster, &client, log_indexes[0], &["/draft/grid".into()])
                .await;
            client.rename(source, target, false).await.unwrap();
            log_indexes[1..].iter().for_each(|&index| cluster.wipe_node(index));
            cluster.start_nodes([log_indexes[0]]).await;
            if is_repeated {
                repeat_interrupted_recovery(&client, survivor, lost_nodes).await;
            } else {
                let names = lost_nodes.map(|node| node.to_string());
                piecelog_admin::recover_groups(&client, &names).await.unwrap();
            }
            let expected = client.stat("/final/grid").await.unwrap().version;
            let reader = leave_one_log_member(cluster, log_indexes[0]).await;
            let file = reader.open_stale("/final/grid").await.unwrap();
            assert_eq!(file.read_stale(0, 0).await.unwrap().version, expected);
        });
    }
}

#[test]
fn a_file_that_is_renamed_during_a_recovery_needs_no_lost_version() {
    const FILE_COUNT: u64 = 200;
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/{index}")));
        create_files_before_loss(cluster, &client, log_indexes[0], &paths).await;
        for path in paths {
            client.rename(&path, &format!("{path}-0"), false).await.unwrap();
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

        let reader = leave_one_log_member(cluster, log_indexes[0]).await;
        for path in paths {
            let result = reader.open_stale(&path).await;
            assert!(result.is_ok(), "a stale read of {path} needs a lost version: {result:?}");
        }
    });
}
