//! Renames over files that have tags, and waits that follow a path.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use piecelog_client::{Client, File, VersionSelector};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ErrorKind, Result, Version};
use tokio::time::sleep;

use crate::fixture::{call_root, read_text, run_cluster};
use crate::namespace::{fail_root_leaders, wait_for_history_count};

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

#[test]
fn a_backup_lasts_until_it_is_removed_or_its_last_tag_ends() {
    run_cluster(3, async |cluster, client| {
        let mut files = Vec::new();
        for ttl in [None, Some(Duration::from_secs(60)), None, None] {
            files.push(publish_file(client, "/run/t", "old").await);
            add_tag(files.last().unwrap(), "keep", ttl).await.unwrap();
        }
        let untagged = publish_file(client, "/run/t", "old").await;
        add_tag(&untagged, "keep", None).await.unwrap();
        untagged.remove_tag("keep").await.unwrap();
        publish_file(client, "/run/t", "new").await;
        let all_names = ["t", "t.~1~", "t.~2~", "t.~3~", "t.~4~"];
        assert_eq!(list_names(client, "/run").await, all_names);
        let error = client.pin("/run/t@keep").await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::VersionNotFound);

        add_tag(&files[0], "second", None).await.unwrap();
        files[0].remove_tag("keep").await.unwrap();
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(list_names(client, "/run").await, all_names);

        files[0].remove_tag("second").await.unwrap();
        client.remove("/run/t.~3~").await.unwrap();
        client.rename("/run/t.~4~", "/run/t", true).await.unwrap();
        files[3].remove_tag("keep").await.unwrap();
        wait_for_history_count(cluster, client, 2).await;
        assert_eq!(list_names(client, "/run").await, ["t"]);
        assert_eq!(read_text(&client.open("/run/t").await.unwrap()).await.unwrap(), "old");
        add_tag(&files[3], "again", None).await.unwrap();
    });
}

#[test]
fn a_concurrent_tag_is_kept_or_refused_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let run_worker = async |worker: u64| {
            let mut backup_count = 0;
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
                    list_names(client, &directory).await
                };
                match tokio::join!(add_late_tag, rename_and_list) {
                    (Ok(_), names) => {
                        assert_eq!(names, ["t", "t.~1~"]);
                        client.pin(&format!("{target}.~1~@keep")).await.unwrap();
                        backup_count += 1;
                    }
                    (Err(error), names) => {
                        assert_eq!(error.kind, ErrorKind::NotFound);
                        assert_eq!(names, ["t"]);
                    }
                }
            }
            backup_count
        };
        let (counts, ()) =
            tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
        let backup_count: u64 = counts.iter().sum();
        assert!((40..360).contains(&backup_count), "{backup_count} of 400 tags came first");
        wait_for_history_count(cluster, client, 401 + backup_count).await;
    });
}

#[test]
fn a_held_file_that_was_replaced_without_tags_refuses_them() {
    run_cluster(3, async |cluster, client| {
        let file = publish_file(client, "/run/t", "old").await;
        let hold =
            HoldFiles { holder: 1, revision: 1, files: vec![file.key()], ..Default::default() };
        call_root(client, hold).await.unwrap();
        let tag = NewTag { name: "step".into(), ..NewTag::default() };
        let report_rank = |rank| file.add_collective_tag(tag.clone(), rank, 2, None);
        let (result, _) = tokio::join!(report_rank(0), publish_file(client, "/run/t", "new"));
        for result in [result, report_rank(1).await, add_tag(&file, "late", None).await] {
            assert_eq!(result.unwrap_err().kind, ErrorKind::NotFound);
        }
        file.append("er".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "older");
        assert_eq!(list_names(client, "/run").await, ["t"]);
        wait_for_history_count(cluster, client, 2).await;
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
