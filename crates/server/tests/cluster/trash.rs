//! Removals and replacements of files that the trash keeps, and waits that follow a path.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use piecelog_client::{Client, File, TrashPolicy, VersionSelector};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::publication::NewTag;
use piecelog_proto::quota::QuotaLimits;
use piecelog_proto::trash::{RestoreHistory, TrashHistory};
use piecelog_proto::{ErrorKind, Result, Role, Version};
use tokio::time::{Instant, sleep};

use crate::fixture::{call_root, read_text, run_cluster};
use crate::namespace::{fail_root_leaders, wait_for_history_count};
use crate::recovery::list_node_ids;
use crate::security::create_access;

async fn add_tag(file: &File, name: &str, ttl: Option<Duration>) -> Result<Version> {
    file.add_tag(NewTag { name: name.into(), ttl, replace: false }, VersionSelector::Latest).await
}

/// Renames a new file with one version per byte of `text` to `path`.
async fn publish_file(client: &Client, path: &str, text: &str) -> File {
    let temporary_path = format!("{path}.tmp");
    let file = client.create(&temporary_path, false).await.unwrap();
    for byte in text.bytes() {
        file.append(vec![byte].into()).await.unwrap();
    }
    client.rename(&temporary_path, path, true).await.unwrap();
    file
}

async fn list_names(client: &Client, directory: &str) -> Vec<String> {
    client.list(directory).await.unwrap().into_iter().map(|entry| entry.name).collect()
}

async fn list_trash_paths(client: &Client, path: &str) -> Vec<String> {
    client.list_trash(path).await.unwrap().into_iter().map(|entry| entry.path).collect()
}

#[test]
fn removed_and_replaced_files_with_tags_survive_a_power_loss_in_the_trash() {
    run_cluster(3, async |cluster, client| {
        let mut files = Vec::new();
        for text in ["first", "second"] {
            files.push(publish_file(client, "/run/t", text).await);
            add_tag(files.last().unwrap(), "keep", None).await.unwrap();
        }
        client.remove("/run/t").await.unwrap();
        let untagged = publish_file(client, "/run/t", "old").await;
        add_tag(&untagged, "keep", None).await.unwrap();
        untagged.remove_tag("keep").await.unwrap();
        publish_file(client, "/run/t", "new").await;
        assert_eq!(list_names(client, "/run").await, ["t"]);
        assert_eq!(read_text(&files[0]).await.unwrap(), "first");
        assert_eq!(read_text(&untagged).await.unwrap_err().kind, ErrorKind::NotFound);
        assert_eq!(read_text(&files[1]).await.unwrap_err().kind, ErrorKind::NotFound);
        assert_eq!(files[1].append("x".into()).await.unwrap_err().kind, ErrorKind::NotFound);

        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(list_trash_paths(client, "/ru").await, [""; 0]);
        let entries = client.list_trash("/run").await.unwrap();
        assert!(entries.iter().map(|entry| entry.summary.size).eq([6, 5]), "{entries:?}");
        let error = client.restore_from_trash("/run/t", None, None).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::AlreadyExists);
        client.restore_from_trash("/run/t", Some("/a/t"), Some(files[0].key().id)).await.unwrap();
        assert_eq!(client.pin("/a/t@keep").await.unwrap().read(0, 9).await.unwrap(), "first");
        files[0].append("!".into()).await.unwrap();

        let access = create_access(cluster, client, "writer", Role::Writer, None).await;
        let writer = cluster.connect_with(access.unwrap()).await.unwrap();
        assert_eq!(writer.empty_trash("/").await.unwrap_err().kind, ErrorKind::PermissionDenied);
        let error = writer.set_trash_policy("/", None).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
        assert_eq!(client.empty_trash("/").await.unwrap().len(), 1);
        wait_for_history_count(cluster, client, 3).await;
    });
}

#[test]
fn a_file_stays_for_the_retention_of_its_directory_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let retention = Duration::from_secs(200);
        for path in ["/all/a/file", "/all/none/file", "/other/file"] {
            publish_file(client, path, "data").await;
        }
        add_tag(&client.open("/all/none/file").await.unwrap(), "keep", None).await.unwrap();
        for (path, retention) in [("/all", retention), ("/all/none", Duration::ZERO)] {
            let policy = TrashPolicy { retention, all_files: true };
            client.set_trash_policy(path, Some(policy)).await.unwrap();
        }
        client.remove_tree("/other").await.unwrap();
        let start_time = Instant::now();
        client.remove_tree("/all").await.unwrap();
        sleep(Duration::from_secs(90)).await;
        fail_root_leaders(cluster, client).await;
        tokio::time::sleep_until(start_time + retention).await;
        assert_eq!(list_trash_paths(client, "/").await, ["/all/a/file"]);
        wait_for_history_count(cluster, client, 1).await;
        assert_eq!(list_trash_paths(client, "/").await, [""; 0]);
    });
}

#[test]
fn removals_and_restorations_apply_once_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let run_worker = async |worker: u64| {
            let path = format!("/{worker}/file");
            let file = client.create(&path, false).await.unwrap();
            for index in 1..=30 {
                add_tag(&file, "keep", None).await.unwrap();
                client.remove(&path).await.unwrap();
                assert_eq!(file.stat().await.unwrap_err().kind, ErrorKind::NotFound);
                assert_eq!(
                    client.restore_from_trash(&path, None, None).await,
                    Ok(vec![path.clone()])
                );
                // A repetition of the removal would now delete the file.
                file.remove_tag("keep").await.unwrap();
                assert_eq!(file.append("x".into()).await.unwrap().version, Version(index));
            }
        };
        tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
        wait_for_history_count(cluster, client, 21).await;
        assert_eq!(list_trash_paths(client, "/").await, [""; 0]);
    });
}

#[test]
fn a_replaced_file_stays_usable_until_it_leaves_the_trash_but_evades_no_quota() {
    run_cluster(3, async |_, client| {
        client.create_directory("/limited", false).await.unwrap();
        let limits = QuotaLimits { max_bytes: Some(100), ..Default::default() };
        client.set_quota("/limited", limits).await.unwrap();
        for (path, expected, text) in
            [("/t", Ok(()), "older"), ("/limited/t", Err(ErrorKind::QuotaExceeded), "old")]
        {
            let file = publish_file(client, path, "old").await;
            add_tag(&file, "keep", None).await.unwrap();
            publish_file(client, path, "new").await;
            assert_eq!(
                file.append("er".into()).await.map(drop).map_err(|error| error.kind),
                expected
            );
            add_tag(&file, "late", None).await.unwrap();
            assert_eq!(read_text(&file).await.unwrap(), text);
            assert_eq!(client.list_trash(path).await.unwrap()[0].summary.tag_count, 2);
            client.empty_trash(path).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(file.stat().await.unwrap_err().kind, ErrorKind::NotFound);
        }
    });
}

#[test]
fn a_write_to_a_replaced_file_outlives_its_tag_and_a_recovery() {
    run_cluster(3, async |cluster, client| {
        let file = publish_file(client, "/t", "old").await;
        add_tag(&file, "keep", None).await.unwrap();
        publish_file(client, "/t", "new").await;
        file.append("er".into()).await.unwrap();
        file.remove_tag("keep").await.unwrap();
        sleep(Duration::from_secs(600)).await;

        let lost_nodes = list_node_ids(cluster, &[1, 2]);
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.recover_groups(client, &lost_nodes).await;
        cluster.start_nodes(1..3).await;
        let client = cluster.connect_client().await;
        sleep(Duration::from_secs(600)).await;
        // The recovery has fenced the old handle.
        client.open_key(file.key()).await.unwrap().append("!".into()).await.unwrap();
        client.restore_from_trash("/t", Some("/old"), None).await.unwrap();
        assert_eq!(read_text(&client.open("/old").await.unwrap()).await.unwrap(), "older!");
    });
}

#[test]
fn a_delayed_request_neither_hides_nor_revives_a_file() {
    run_cluster(3, async |cluster, client| {
        let handle = publish_file(client, "/t", "data").await;
        let (file, context) = (handle.key(), cluster.get_node(0).context());
        add_tag(&handle, "keep", None).await.unwrap();
        client.remove("/t").await.unwrap();
        let revision = client.list_trash("/t").await.unwrap()[0].removal.revision;
        client.restore_from_trash("/t", None, None).await.unwrap();
        handle.remove_tag("keep").await.unwrap();
        let request = TrashHistory {
            file,
            revision,
            keeps_untagged: false,
            is_replaced: false,
            is_held: false,
        };
        assert_eq!(context.call_group(file.group, &request).await, Ok(true));
        add_tag(&handle, "keep", None).await.unwrap();

        client.remove("/t").await.unwrap();
        let request = RestoreHistory { file, revision: revision + 1, account: None };
        context.call_group(file.group, &request).await.unwrap();
        assert_eq!(handle.stat().await.unwrap_err().kind, ErrorKind::NotFound);
    });
}

#[test]
fn a_concurrent_tag_is_kept_or_refused_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let run_worker = async |worker: u64| {
            let mut kept_count = 0;
            for index in 0..20 {
                let directory = format!("/{worker}-{index}");
                let [source, target] = ["new", "t"].map(|name| format!("{directory}/{name}"));
                client.create(&source, false).await.unwrap();
                let file = client.create(&target, false).await.unwrap();
                let add_late_tag = async {
                    sleep(Duration::from_millis(index * index / 2)).await;
                    add_tag(&file, "keep", None).await
                };
                let rename_and_list = async {
                    client.rename(&source, &target, true).await.unwrap();
                    list_trash_paths(client, &directory).await
                };
                match tokio::join!(add_late_tag, rename_and_list) {
                    (Ok(_), paths) => {
                        assert_eq!(paths, [target.as_str()]);
                        client.restore_from_trash(&target, Some(&source), None).await.unwrap();
                        client.pin(&format!("{source}@keep")).await.unwrap();
                        kept_count += 1;
                    }
                    (Err(error), paths) => {
                        assert_eq!(error.kind, ErrorKind::NotFound);
                        assert_eq!(paths, [""; 0]);
                    }
                }
            }
            kept_count
        };
        let (counts, ()) =
            tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
        let kept_count: u64 = counts.iter().sum();
        assert!((40..360).contains(&kept_count), "{kept_count} of 400 tags came first");
        wait_for_history_count(cluster, client, 401 + kept_count).await;
    });
}

#[test]
fn a_held_file_stays_usable_and_then_goes_to_the_trash_with_its_late_tag() {
    run_cluster(3, async |_, client| {
        let file = publish_file(client, "/run/t", "old").await;
        let build_hold =
            |revision, files| HoldFiles { holder: 1, revision, files, ..Default::default() };
        call_root(client, build_hold(1, vec![file.key()])).await.unwrap();
        publish_file(client, "/run/t", "new").await;
        assert_eq!(list_trash_paths(client, "/").await, [""; 0]);
        file.append("er".into()).await.unwrap();
        add_tag(&file, "late", None).await.unwrap();
        client.restore_from_trash("/run/t", Some("/u"), None).await.unwrap();
        client.remove("/u").await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "older");

        let tag = NewTag { name: "step".into(), ..NewTag::default() };
        let release_hold = async {
            sleep(Duration::from_secs(1)).await;
            call_root(client, build_hold(2, Vec::new())).await.unwrap();
        };
        let (result, ()) = tokio::join!(file.add_collective_tag(tag, 0, 2, None), release_hold);
        assert_eq!(result.unwrap_err().kind, ErrorKind::NotFound);
        client.restore_from_trash("/", None, None).await.unwrap();
        assert_eq!(client.pin("/u@late").await.unwrap().read(0, 9).await.unwrap(), "older");
    });
}

#[test]
fn waits_and_watches_follow_the_path() {
    run_cluster(3, async |_, client| {
        let first = publish_file(client, "/t", "12345").await;
        add_tag(&first, "step-1", None).await.unwrap();
        let mut watch = client.watch_path("/t@step-*", None, Version(0)).await.unwrap();
        assert_eq!(watch.try_next().await.unwrap().unwrap().version, Version(5));
        let rerun = async {
            sleep(Duration::from_secs(2)).await;
            publish_file(client, "/t", "1234").await;
            client.restore_from_trash("/t", Some("/first"), None).await.unwrap();
            add_tag(&first, "step-2", None).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            client.remove("/t").await.unwrap();
            sleep(Duration::from_secs(2)).await;
            publish_file(client, "/t", "123").await;
            sleep(Duration::from_secs(2)).await;
            client.rename("/t", "/previous", false).await.unwrap();
            add_tag(&publish_file(client, "/t", "12").await, "step-2", None).await.unwrap();
        };
        let wait = client.wait_for_path("/t@step-2", Some(Duration::from_secs(12)));
        let (version, reached, ()) = tokio::join!(wait, watch.try_next(), rerun);
        assert_eq!([version.unwrap(), reached.unwrap().unwrap().version], [Version(2); 2]);
    });
}
