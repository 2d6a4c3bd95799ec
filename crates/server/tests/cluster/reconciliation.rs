//! A recovery rolls back either the root group or a log group, and the other keeps its state.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, QuotaLimits, VersionSelector};
use piecelog_proto::membership::{NodeChange, RecoverGroups};
use piecelog_proto::trash::TrashPolicy;
use piecelog_proto::{ErrorKind, GroupId, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::directory_tags::{count_stored_files, read_path, write_text};
use crate::fixture::{
    TestCluster, assign_roles, change_node, create_spec, run_unstarted, wait_until_resolved,
};
use crate::lock_holders::connect_machine;
use crate::log_service::create_tag;
use crate::recovery::{list_node_ids, wait_until_fully_redundant};

const LOG_GROUP: GroupId = GroupId(1);

/// The root group and the only log group have no common host, and no superseded version is retained.
fn run_scenario(scenario: impl AsyncFnOnce(&mut TestCluster, &Client)) {
    let mut spec = create_spec(9);
    assign_roles(&mut spec, 6);
    (spec.settings.retention, spec.settings.history_size) = (Duration::ZERO, Default::default());
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (1, Duration::from_hours(1));
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..9).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        scenario(cluster, &client).await;
    });
}

/// The first is the leader.
fn list_host_indexes(cluster: &TestCluster, group: GroupId) -> Vec<usize> {
    let map = cluster.get_map();
    let find_index = |host| {
        cluster.configs.nodes.iter().position(|node| node.name == map.nodes[host].name).unwrap()
    };
    map.raft_groups[&group].iter().map(find_index).collect()
}

/// Recovers `group` from a replica that has missed `changes`, and returns a new client.
async fn roll_back_group(
    cluster: &mut TestCluster,
    group: GroupId,
    changes: impl Future<Output = ()>,
) -> Client {
    sleep(Duration::from_secs(2)).await;
    let hosts = list_host_indexes(cluster, group);
    cluster.cut_power(hosts[0]);
    changes.await;
    recover_from_first_host(cluster, group, &hosts).await
}

async fn recover_from_first_host(
    cluster: &mut TestCluster,
    group: GroupId,
    hosts: &[usize],
) -> Client {
    sleep(Duration::from_secs(3)).await;
    let lost_nodes = list_node_ids(cluster, &hosts[1..]);
    hosts[1..].iter().for_each(|&index| cluster.wipe_node(index));
    cluster.start_nodes([hosts[0]]).await;
    assert_eq!(cluster.recover_groups(&cluster.connect_client().await, &lost_nodes).await, [group]);
    cluster.connect_client().await
}

/// Runs only the first step of `node recover`, and returns the lost nodes.
async fn rebuild_log_group(
    cluster: &mut TestCluster,
    client: &Client,
    hosts: &[usize],
) -> Vec<NodeId> {
    let lost_nodes = hosts[1..].iter().map(|&index| cluster.get_node_id(index)).collect();
    hosts[1..].iter().for_each(|&index| cluster.wipe_node(index));
    cluster.cut_power(hosts[0]);
    cluster.start_nodes([hosts[0]]).await;
    sleep(Duration::from_secs(10)).await;
    let survivor = client.router().get_endpoint(cluster.get_node_id(hosts[0])).unwrap();
    let request = RecoverGroups { lost_nodes, is_root: false };
    client
        .router()
        .call_node(&survivor, &request, Instant::now() + Duration::from_secs(60))
        .await
        .unwrap();
    request.lost_nodes
}

async fn list_names(client: &Client, directory: &str) -> Vec<String> {
    client.list(directory).await.unwrap().into_iter().map(|entry| entry.name).collect()
}

async fn list_loss_records(client: &Client) -> Vec<String> {
    let records = piecelog_admin::collect_audit_records(client, None, 0).await.unwrap().records;
    let records = records.into_iter().filter(|record| &*record.action == "node recover");
    records.filter_map(|record| Some(record.path?.into())).collect()
}

async fn count_lost_files(client: &Client, directory: &str) -> Vec<u64> {
    let tags = client.list_directory_tags(directory).await.unwrap();
    tags.iter().map(|tag| tag.lost_file_count).collect()
}

async fn wait_for_stored_file_count(client: &Client, expected: usize) {
    wait_until_resolved(async || {
        let count = count_stored_files(client).await;
        (count != expected).then(|| format!("{count} files are stored; expected {expected}"))
    })
    .await;
}

#[test]
fn a_log_recovery_holds_the_versions_of_a_missed_tag_and_reports_the_lost_ones() {
    run_scenario(async |cluster, client| {
        // They need several steps.
        let paths = Vec::from_iter((0..600).map(|index| format!("/run/many/{index}")));
        join_all(paths.iter().map(|path| write_text(client, path, "old"))).await;
        for path in ["/run/kept", "/run/removed", "/run/changed"] {
            write_text(client, path, "old").await;
        }
        let client = &roll_back_group(cluster, LOG_GROUP, async {
            write_text(client, "/run/changed", "new").await;
            write_text(client, "/run/created", "new").await;
            client.add_directory_tag("/run", create_tag("step")).await.unwrap();
            client.remove("/run/removed").await.unwrap();
        })
        .await;
        assert_eq!(list_names(client, "/run").await, ["changed", "kept", "many"]);
        assert_eq!(count_lost_files(client, "/run").await, [2]);
        assert_eq!(list_loss_records(client).await, ["/run", "/run/created"]);
        for path in ["/run/kept", "/run/changed"] {
            write_text(client, path, "end").await;
        }
        client.remove_tree("/run/many").await.unwrap();
        sleep(Duration::from_secs(30)).await;
        for name in ["kept", "removed", "many/0", "many/599"] {
            assert_eq!(read_path(client, &format!("/run@step/{name}")).await.unwrap(), "old");
        }
        for name in ["changed", "created"] {
            let result = read_path(client, &format!("/run@step/{name}")).await;
            assert_eq!(result, Err(ErrorKind::VersionExpired));
        }
        client.remove_directory_tag("/run", "step").await.unwrap();
        wait_for_stored_file_count(client, 2).await;
    });
}

#[test]
fn a_reconciliation_survives_a_power_loss_at_each_step() {
    const FILE_COUNT: usize = 600;
    // The reconciliation takes about 100 ms.
    for (delay_ms, group) in
        (0..120).step_by(10).zip([GroupId::ROOT, LOG_GROUP].into_iter().cycle())
    {
        run_scenario(async |cluster, client| {
            let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/run/{index}")));
            join_all(paths.iter().map(|path| write_text(client, path, "old"))).await;
            sleep(Duration::from_secs(2)).await;
            let (hosts, stopped_hosts) =
                (list_host_indexes(cluster, LOG_GROUP), list_host_indexes(cluster, group));
            cluster.cut_power(hosts[0]);
            write_text(client, "/run/created", "new").await;
            client.add_directory_tag("/run", create_tag("step")).await.unwrap();
            for result in join_all(paths.iter().map(|path| client.remove(path))).await {
                result.unwrap();
            }
            let lost_nodes = rebuild_log_group(cluster, client, &hosts).await;
            sleep(Duration::from_millis(delay_ms)).await;
            let stopped_hosts = &stopped_hosts[..if group == LOG_GROUP { 1 } else { 3 }];
            stopped_hosts.iter().for_each(|&index| cluster.cut_power(index));
            cluster.start_nodes(stopped_hosts.to_vec()).await;

            let client = &cluster.connect_client().await;
            for node in lost_nodes {
                change_node(client, node, NodeChange::DeclareLost).await.unwrap();
            }
            sleep(Duration::from_secs(30)).await;
            assert_eq!(count_lost_files(client, "/run").await, [1]);
            assert_eq!(list_names(client, "/run").await, [""; 0]);
            let tagged_paths =
                Vec::from_iter((0..FILE_COUNT).map(|index| format!("/run@step/{index}")));
            for result in join_all(tagged_paths.iter().map(|path| read_path(client, path))).await {
                assert_eq!(result.unwrap(), "old");
            }
        });
    }
}

/// The survivor has logged a commit as a cut-off leader, whose version number the majority reuses.
#[test]
fn a_tag_does_not_serve_the_uncommitted_version_of_a_survivor() {
    run_scenario(async |cluster, client| {
        write_text(client, "/run/file", "old").await;
        let (writer, machine) = connect_machine(cluster, "writer").await;
        let file = writer.open("/run/file").await.unwrap();
        file.write(0, "own".into()).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        let hosts = list_host_indexes(cluster, LOG_GROUP);
        let leader = cluster.machines[hosts[0]].host();
        for &index in &hosts[1..] {
            cluster.simulation.network.set_link_blocked(
                leader,
                cluster.machines[index].host(),
                true,
            );
        }
        let write = timeout(Duration::from_millis(200), file.write(0, "bad".into()));
        assert!(write.await.is_err());
        machine.kill_process();
        cluster.cut_power(hosts[0]);
        write_text(client, "/run/file", "new").await;
        let version = client.stat("/run/file").await.unwrap().version;
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();

        let client = &recover_from_first_host(cluster, LOG_GROUP, &hosts).await;
        assert_eq!(read_path(client, &format!("/run/file@{version}")).await.unwrap(), "bad");
        assert_eq!(read_path(client, "/run@step/file").await, Err(ErrorKind::VersionExpired));
        let tree = client.open_tagged_path("/run@step").await.unwrap();
        let snapshot = tree.attach_snapshot(&tree.walk().await.unwrap()[1].1).unwrap();
        assert_eq!(snapshot.read(0, 3).await.unwrap_err().kind, ErrorKind::VersionExpired);
    });
}

#[test]
fn a_root_recovery_holds_the_versions_of_a_tag_whose_removal_it_has_lost() {
    run_scenario(async |cluster, client| {
        for path in ["/run/kept", "/run/changed"] {
            write_text(client, path, "old").await;
        }
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        let client = &roll_back_group(cluster, GroupId::ROOT, async {
            client.remove_directory_tag("/run", "step").await.unwrap();
            write_text(client, "/run/changed", "new").await;
        })
        .await;
        assert_eq!(count_lost_files(client, "/run").await, [1]);
        for path in ["/run/kept", "/run/changed"] {
            client.remove(path).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(read_path(client, "/run@step/kept").await.unwrap(), "old");
        assert_eq!(read_path(client, "/run@step/changed").await, Err(ErrorKind::VersionExpired));
        client.remove_directory_tag("/run", "step").await.unwrap();
        wait_for_stored_file_count(client, 0).await;
    });
}

/// The survivor of `group` misses a removal, a restoration, and the removal of an untagged file.
fn check_trash(group: GroupId, expected_names: &[&str], expected_trash_paths: &[&str]) {
    run_scenario(async |cluster, client| {
        let mut files = Vec::new();
        for path in ["/removed", "/restored", "/trashed"] {
            write_text(client, path, "data").await;
            let file = client.open(path).await.unwrap();
            file.add_tag(create_tag("keep"), VersionSelector::Latest).await.unwrap();
            files.push((path, file.key()));
        }
        write_text(client, "/untagged", "data").await;
        for path in ["/restored", "/trashed"] {
            client.remove(path).await.unwrap();
        }
        let client = &roll_back_group(cluster, group, async {
            client.restore_from_trash("/restored", None, None).await.unwrap();
            for path in ["/removed", "/untagged"] {
                client.remove(path).await.unwrap();
            }
        })
        .await;
        assert_eq!(list_names(client, "/").await, expected_names);
        let entries = client.list_trash("/").await.unwrap();
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry.path)), expected_trash_paths);
        for &(path, key) in &files {
            let result = client.attach_file(key, 0).stat().await.map_err(|error| error.kind);
            let expected = expected_trash_paths.contains(&path).then_some(ErrorKind::NotFound);
            assert_eq!(result.err(), expected, "{path}");
        }
        for path in expected_trash_paths {
            client.restore_from_trash(path, None, None).await.unwrap();
        }
        for (path, key) in files {
            assert_eq!(read_path(client, &format!("{path}@keep")).await.unwrap(), "data");
            client.remove(path).await.unwrap();
            assert!(client.attach_file(key, 0).stat().await.is_err(), "{path} is not hidden");
        }
    });
}

#[test]
fn a_log_recovery_hides_exactly_the_files_in_the_trash() {
    check_trash(LOG_GROUP, &["restored"], &["/removed", "/trashed"]);
}

#[test]
fn a_root_recovery_lists_exactly_the_files_that_can_be_read() {
    check_trash(GroupId::ROOT, &["removed"], &["/restored", "/trashed"]);
}

/// The survivor of `group` misses the removal of the quota of "/a/b", and a new one for "/c".
fn check_quotas(group: GroupId, expected: &[(&str, u64)]) {
    run_scenario(async |cluster, client| {
        let limits = QuotaLimits { max_bytes: Some(10), max_files: None };
        for (path, text) in [("/a/file", "1"), ("/a/b/file", "12"), ("/c/file", "1234")] {
            write_text(client, path, text).await;
        }
        for path in ["/a", "/a/b"] {
            client.set_quota(path, limits).await.unwrap();
        }
        let client = &roll_back_group(cluster, group, async {
            client.remove_quota("/a/b").await.unwrap();
            client.set_quota("/c", limits).await.unwrap();
        })
        .await;
        let quotas = client.list_quotas("/").await.unwrap();
        let usage = Vec::from_iter(quotas.iter().map(|quota| (&*quota.path, quota.used_bytes)));
        assert_eq!(usage, expected);
        for &(path, used_bytes) in expected {
            let file = client.open(&format!("{path}/file")).await.unwrap();
            let result = file.append(vec![0; 11 - used_bytes as usize].into()).await;
            assert_eq!(result.unwrap_err().kind, ErrorKind::QuotaExceeded, "{path}");
        }
    });
}

#[test]
fn a_log_recovery_charges_each_file_to_its_quota() {
    check_quotas(LOG_GROUP, &[("/a", 3), ("/c", 4)]);
}

#[test]
fn a_root_recovery_charges_each_file_to_its_quota() {
    check_quotas(GroupId::ROOT, &[("/a", 3), ("/a/b", 2)]);
}

/// The copy lacks a file that the other voters have, so a reconciliation would remove its name.
#[test]
fn an_old_copy_of_a_sole_voter_is_not_reconciled() {
    run_scenario(async |cluster, client| {
        write_text(client, "/file", "old").await;
        sleep(Duration::from_secs(2)).await;
        let hosts = list_host_indexes(cluster, LOG_GROUP);
        rebuild_log_group(cluster, client, &hosts).await;
        sleep(Duration::from_secs(3)).await;
        let image = cluster.machines[hosts[0]].disk().clone_device();
        cluster.start_nodes(hosts[1..].to_vec()).await;
        cluster.wait_for_map(|map| map.nodes.values().all(|node| node.is_up)).await;
        wait_until_fully_redundant(client).await;
        assert_eq!(
            BTreeSet::from_iter(list_host_indexes(cluster, LOG_GROUP)),
            BTreeSet::from_iter(hosts.clone())
        );
        write_text(&cluster.connect_client().await, "/later", "new").await;

        hosts.iter().for_each(|&index| cluster.cut_power(index));
        cluster.machines[hosts[0]].disk().restore_device(image);
        cluster.start_nodes([hosts[0]]).await;
        sleep(Duration::from_secs(30)).await;
        let client = &cluster.connect_client().await;
        assert_eq!(read_path(client, "/file").await, Err(ErrorKind::Unavailable));
        cluster.cut_power(hosts[0]);
        cluster.start_nodes(hosts[1..].to_vec()).await;
        let client = &cluster.connect_client().await;
        assert_eq!(read_path(client, "/later").await.unwrap(), "new");
    });
}

/// The loss of a later voter makes the copy look like the survivor of a recovery.
#[test]
fn an_old_copy_of_a_sole_voter_removes_no_file_while_a_later_voter_is_lost() {
    run_scenario(async |cluster, client| {
        let hosts = list_host_indexes(cluster, LOG_GROUP);
        rebuild_log_group(cluster, client, &hosts).await;
        sleep(Duration::from_secs(3)).await;
        let image = cluster.machines[hosts[0]].disk().clone_device();
        cluster.start_nodes(hosts[1..].to_vec()).await;
        cluster.wait_for_map(|map| map.nodes.values().all(|node| node.is_up)).await;
        wait_until_fully_redundant(client).await;
        write_text(&cluster.connect_client().await, "/later", "new").await;

        let lost_node = cluster.get_node_id(hosts[1]);
        hosts.iter().for_each(|&index| cluster.cut_power(index));
        cluster.wait_for_map(|map| !map.is_node_up(lost_node)).await;
        change_node(client, lost_node, NodeChange::DeclareLost).await.unwrap();
        cluster.machines[hosts[0]].disk().restore_device(image);
        cluster.start_nodes([hosts[0]]).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(list_names(client, "/").await, ["later"], "the copy has removed a later file");
        let replicas = cluster.list_replicas(client, hosts[0]).await;
        assert_eq!(replicas.iter().map(|replica| replica.voters.len()).max(), Some(1));

        // Each start raises the term of the copy, until its log looks more up to date.
        for _ in 0..5 {
            cluster.cut_power(hosts[0]);
            cluster.start_nodes([hosts[0]]).await;
            sleep(Duration::from_secs(5)).await;
        }
        cluster.start_nodes([hosts[2]]).await;
        let refusal = piecelog_admin::recover_groups(client, &[lost_node.to_string()]).await;
        assert_eq!(refusal.unwrap_err().kind, ErrorKind::Conflict);
        let lost_nodes = list_node_ids(cluster, &hosts[..1]);
        cluster.wipe_node(hosts[0]);
        assert_eq!(cluster.recover_groups(client, &lost_nodes).await, [LOG_GROUP]);
        assert_eq!(read_path(&cluster.connect_client().await, "/later").await.unwrap(), "new");
    });
}

/// The copy precedes the reconciliation, and lists in the trash a file that was restored later.
#[test]
fn an_old_copy_of_a_sole_root_voter_hides_no_file() {
    run_scenario(async |cluster, client| {
        write_tagged_file(client, "/file").await;
        client.remove("/file").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let hosts = list_host_indexes(cluster, GroupId::ROOT);
        let lost_nodes = list_node_ids(cluster, &hosts[1..]);
        hosts[1..].iter().for_each(|&index| cluster.wipe_node(index));
        sleep(Duration::from_secs(10)).await;
        let recovery = piecelog_admin::rebuild_groups(client, &lost_nodes).await.unwrap();
        let image = cluster.machines[hosts[0]].disk().clone_device();
        cluster.configs.client.token = recovery.admin_token.clone().unwrap();
        cluster.start_nodes(hosts[1..].to_vec()).await;
        recovery.finish(client).await.unwrap();
        let client = &cluster.connect_client().await;
        wait_until_fully_redundant(client).await;
        client.restore_from_trash("/file", None, None).await.unwrap();
        let later_hosts = list_host_indexes(cluster, GroupId::ROOT);

        later_hosts.iter().for_each(|&index| cluster.cut_power(index));
        cluster.machines[hosts[0]].disk().restore_device(image);
        cluster.start_nodes([hosts[0]]).await;
        sleep(Duration::from_secs(30)).await;
        cluster.cut_power(hosts[0]);
        cluster.start_nodes(later_hosts.into_iter().filter(|&index| index != hosts[0])).await;
        assert_eq!(read_path(&cluster.connect_client().await, "/file").await.unwrap(), "old");
    });
}

#[test]
fn a_root_recovery_puts_the_files_that_it_does_not_know_into_the_trash() {
    run_scenario(async |cluster, client| {
        write_text(client, "/replaced", "old").await;
        // They need several steps.
        let texts = BTreeSet::from_iter((0..600).map(|index| index.to_string()));
        let client = &roll_back_group(cluster, GroupId::ROOT, async {
            let write_file = async |text| write_text(client, &format!("/run/{text}"), text).await;
            join_all(texts.iter().map(String::as_str).map(write_file)).await;
            client.rename("/run/0", "/replaced", true).await.unwrap();
            write_text(client, "/removed", "removed").await;
            client.remove("/removed").await.unwrap();
        })
        .await;
        assert_eq!(list_names(client, "/").await, [""; 0]);
        let (entries, loss_records) =
            (client.list_trash("/").await.unwrap(), list_loss_records(client).await);
        let mut restored_texts = BTreeSet::new();
        for entry in entries {
            assert!(loss_records.contains(&entry.path), "{entry:?} has no audit record");
            client.restore_from_trash(&entry.path, None, None).await.unwrap();
            restored_texts.insert(read_path(client, &entry.path).await.unwrap());
            assert_eq!(client.lookup_entry(&entry.path, false).await.unwrap().mode, 0o600);
        }
        assert_eq!(restored_texts, texts);
    });
}

/// The survivor has missed the restoration of a file, whose time in the trash then ends.
#[test]
fn the_only_voter_of_the_root_group_deletes_nothing() {
    run_scenario(async |cluster, client| {
        let policy = TrashPolicy { retention: Duration::from_secs(60), all_files: true };
        client.set_trash_policy("/", Some(policy)).await.unwrap();
        write_text(client, "/restored", "old").await;
        client.remove("/restored").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let hosts = list_host_indexes(cluster, GroupId::ROOT);
        cluster.cut_power(hosts[0]);
        client.restore_from_trash("/restored", None, None).await.unwrap();
        write_text(client, "/created", "new").await;
        let lost_nodes = list_node_ids(cluster, &hosts[1..]);
        hosts[1..].iter().for_each(|&index| cluster.wipe_node(index));
        cluster.start_nodes([hosts[0]]).await;
        let recovery = piecelog_admin::rebuild_groups(client, &lost_nodes).await.unwrap();
        cluster.configs.client.token = recovery.admin_token.clone().unwrap();

        let admin = &cluster.connect_client().await;
        sleep(Duration::from_secs(120)).await;
        assert_eq!(admin.list_trash("/restored").await.unwrap(), []);
        assert_eq!(count_stored_files(admin).await, 2);
        recovery.finish(client).await.unwrap();
        wait_for_stored_file_count(admin, 1).await;
    });
}

#[test]
fn a_log_group_without_a_survivor_restarts_empty() {
    run_scenario(async |cluster, client| {
        write_text(client, "/run/lost", "old").await;
        let limits = QuotaLimits { max_bytes: Some(10), max_files: None };
        client.set_quota("/run", limits).await.unwrap();
        let hosts = list_host_indexes(cluster, LOG_GROUP);
        let lost_nodes = list_node_ids(cluster, &hosts);
        hosts.iter().for_each(|&index| cluster.wipe_node(index));
        let recovery = piecelog_admin::rebuild_groups(client, &lost_nodes).await.unwrap();
        assert_eq!(recovery.finish(client).await.unwrap(), [LOG_GROUP]);

        let client = &cluster.connect_client().await;
        assert_eq!(list_names(client, "/run").await, [""; 0]);
        assert_eq!(list_loss_records(client).await, ["/run/lost"]);
        write_text(client, "/run/created", "new").await;
        assert_eq!(client.list_quotas("/").await.unwrap()[0].used_bytes, 3);
        wait_until_fully_redundant(client).await;
    });
}

/// The trash keeps a file with a tag.
async fn write_tagged_file(client: &Client, path: &str) {
    write_text(client, path, "old").await;
    let file = client.open(path).await.unwrap();
    file.add_tag(create_tag("keep"), VersionSelector::Latest).await.unwrap();
}

/// What [`change_directory`] does with the file that precedes the recovery.
#[derive(Clone, Copy, PartialEq)]
enum FileChange {
    Restoration,
    Rename,
    Removal,
}

async fn change_directory(client: &Client, directory: &str, change: FileChange) {
    let [path, renamed_path, created_path] =
        ["file", "renamed", "created"].map(|name| format!("{directory}/{name}"));
    match change {
        FileChange::Restoration => {
            drop(client.restore_from_trash(&path, None, None).await.unwrap())
        }
        FileChange::Rename => client.rename(&path, &renamed_path, false).await.unwrap(),
        FileChange::Removal => client.remove(&path).await.unwrap(),
    }
    write_text(client, &created_path, "old").await;
    client.add_directory_tag(directory, create_tag("step")).await.unwrap();
    write_text(client, &created_path, "new").await;
}

/// Checks the effects of [`change_directory`], and restores the removed file.
async fn check_directory(client: &Client, directory: &str, change: FileChange) {
    let name = if change == FileChange::Rename { "renamed" } else { "file" };
    let tagged_text = read_path(client, &format!("{directory}@step/{name}")).await;
    if change == FileChange::Removal {
        assert_eq!(tagged_text, Err(ErrorKind::NotFound));
        let entry = &client.list_trash(directory).await.unwrap()[0];
        let result = client.attach_file(entry.removal.file, 0).stat().await;
        assert!(result.is_err(), "{entry:?} is not hidden");
        client.restore_from_trash(&entry.path, None, None).await.unwrap();
    } else {
        assert_eq!(tagged_text.unwrap(), "old");
    }
    for (suffix, expected) in
        [(&*format!("/{name}"), "old"), ("@step/created", "old"), ("/created", "new")]
    {
        assert_eq!(read_path(client, &format!("{directory}{suffix}")).await.unwrap(), expected);
    }
}

/// Changes 24 directories, and restarts log nodes, during the reconciliation after a recovery of `group`.
fn check_concurrent_changes(seed: u64, group: GroupId) {
    run_scenario(async |cluster, client| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let changes = [FileChange::Restoration, FileChange::Rename, FileChange::Removal];
        let directories = (0..24).map(|index| format!("/run/{index}"));
        let directories = Vec::from_iter(directories.zip(changes.into_iter().cycle()));
        for (directory, change) in &directories {
            let path = format!("{directory}/file");
            write_tagged_file(client, &path).await;
            if *change == FileChange::Restoration {
                client.remove(&path).await.unwrap();
            }
        }
        let limits = QuotaLimits { max_bytes: Some(1 << 20), max_files: None };
        client.set_quota("/run", limits).await.unwrap();
        // They prolong the reconciliation.
        let paths = Vec::from_iter((0..600).map(|index| format!("/many/{index}")));
        join_all(paths.iter().map(|path| write_text(client, path, "old"))).await;
        client.add_directory_tag("/many", create_tag("step")).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let hosts = list_host_indexes(cluster, group);
        let lost_nodes = list_node_ids(cluster, &hosts[1..]);
        hosts[1..].iter().for_each(|&index| cluster.wipe_node(index));
        sleep(Duration::from_secs(10)).await;
        let recovery = piecelog_admin::rebuild_groups(client, &lost_nodes).await.unwrap();
        if let Some(token) = &recovery.admin_token {
            cluster.configs.client.token = token.clone();
        }
        let running_hosts = Vec::from_iter((0..6).filter(|index| !hosts[1..].contains(index)));
        for &index in &running_hosts {
            let latency = Duration::from_millis(rng.random_range(0..30));
            cluster.simulation.network.set_added_latency(cluster.machines[index].host(), latency);
        }

        let writer = &cluster.connect_client().await;
        let delays = Vec::from_iter(directories.iter().map(|_| rng.random_range(0..3000)));
        let changes =
            directories.iter().zip(delays).map(async |((directory, change), delay_ms)| {
                sleep(Duration::from_millis(delay_ms)).await;
                change_directory(writer, directory, *change).await;
            });
        let restart_nodes = async {
            for _ in 0..seed % 4 {
                sleep(Duration::from_millis(rng.random_range(0..1500))).await;
                let index = running_hosts[rng.random_range(0..running_hosts.len())];
                cluster.cut_power(index);
                cluster.start_nodes([index]).await;
            }
        };
        tokio::join!(join_all(changes), restart_nodes, recovery.finish(client)).2.unwrap();

        sleep(Duration::from_secs(15)).await;
        assert_eq!(list_loss_records(writer).await, [""; 0]);
        for (directory, change) in &directories {
            check_directory(writer, directory, *change).await;
            writer.remove_directory_tag(directory, "step").await.unwrap();
        }
        let used_bytes = writer.list_quotas("/run").await.unwrap()[0].used_bytes;
        assert_eq!(used_bytes, (directories.len() * "oldnew".len()) as u64);
        writer.remove_tree("/run").await.unwrap();
        writer.empty_trash("/").await.unwrap();
        wait_for_stored_file_count(writer, paths.len()).await;
    });
}

#[test]
fn changes_during_the_reconciliation_after_a_log_recovery_take_effect() {
    (0..4).for_each(|seed| check_concurrent_changes(seed, LOG_GROUP));
}

#[test]
fn changes_during_the_reconciliation_after_a_root_recovery_take_effect() {
    (0..4).for_each(|seed| check_concurrent_changes(seed, GroupId::ROOT));
}
