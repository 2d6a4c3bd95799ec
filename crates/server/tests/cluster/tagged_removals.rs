//! Directory tags together with the trash, quotas and the removal of trees.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, NewTag, QuotaLimits, TrashPolicy, VersionSelector};
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::{ErrorKind, Version};
use tokio::time::sleep;

use crate::directory_tags::{count_stored_files, read_path, run_tag_scenario, write_text};
use crate::fixture::wait_until_resolved;
use crate::log_service::create_tag;
use crate::namespace::fail_root_leaders;

async fn keep_all_files(client: &Client, retention_seconds: u64) {
    let policy = TrashPolicy { retention: Duration::from_secs(retention_seconds), all_files: true };
    client.set_trash_policy("/", Some(policy)).await.unwrap();
}

async fn wait_for_stored_count(client: &Client, expected: usize) {
    wait_until_resolved(async || {
        let count = count_stored_files(client).await;
        (count != expected).then(|| format!("{count} files are stored; expected {expected}"))
    })
    .await;
}

#[test]
fn a_restore_moves_the_untagged_files_that_it_removes_to_the_trash() {
    run_tag_scenario(1, 3, async |_, client| {
        write_text(client, "/run/replaced", "old").await;
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        client.remove("/run/replaced").await.unwrap();
        for name in ["added/file", "replaced"] {
            write_text(client, &format!("/run/{name}"), name).await;
        }
        client.restore_tree("/run@step", false).await.unwrap();
        assert_eq!(read_path(client, "/run/replaced").await.unwrap(), "old");
        assert_eq!(read_path(client, "/run/added/file").await, Err(ErrorKind::NotFound));
        sleep(Duration::from_secs(100)).await;
        let paths = client.restore_from_trash("/run", Some("/later"), None).await.unwrap();
        assert_eq!(paths, ["/later/added/file", "/later/replaced"]);
        for name in ["added/file", "replaced"] {
            assert_eq!(read_path(client, &format!("/later/{name}")).await.unwrap(), name);
        }
    });
}

#[test]
fn a_former_path_of_a_tag_is_never_absent() {
    run_tag_scenario(1, 3, async |cluster, client| {
        let mut versions = Vec::new();
        for directory in ["/removed/run", "/renamed/run", "/live/run", "/swapped/run", "/file"] {
            write_text(client, &format!("{directory}/grid"), "data").await;
            versions.push(client.add_directory_tag(directory, create_tag("step")).await.unwrap());
            if directory != "/live/run" {
                client.remove_directory_tag(directory, "step").await.unwrap();
            }
        }
        client.remove_tree("/removed").await.unwrap();
        client.rename("/renamed", "/second", false).await.unwrap();
        client.rename("/second/run", "/third", false).await.unwrap();
        client.rename("/live/run", "/published", false).await.unwrap();
        client.create_directory("/other", false).await.unwrap();
        let [source, target] = ["/other", "/swapped"].map(|path| Location::parse(path).unwrap());
        client.change_namespace(NamespaceChange::Exchange { source, target }).await.unwrap();
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        for (index, directory) in [
            (0, "/removed/run"),
            (1, "/renamed/run"),
            (1, "/second/run"),
            (1, "/third"),
            (2, "/live/run"),
            (3, "/swapped/run"),
            (3, "/other/run"),
        ] {
            for selector in ["step", "st*", &versions[index].to_string()] {
                let path = format!("{directory}@{selector}/grid");
                assert_eq!(
                    read_path(client, &path).await,
                    Err(ErrorKind::VersionExpired),
                    "{path}"
                );
            }
            for selector in ["next", "n*", &versions[4].to_string()] {
                let path = format!("{directory}@{selector}/grid");
                assert_eq!(client.lookup(&path).await.unwrap_err().kind, ErrorKind::NotFound);
                let error = read_path(client, &path).await.unwrap_err();
                assert!(
                    matches!(error, ErrorKind::NotFound | ErrorKind::VersionNotFound),
                    "{path}"
                );
            }
        }
        assert_eq!(read_path(client, "/published@step/grid").await.unwrap(), "data");

        client.remove_tree("/file").await.unwrap();
        write_text(client, "/file", "file").await;
        client.add_tag("/file", create_tag("step")).await.unwrap();
        assert!(client.find_tagged_path("/file@step").await.unwrap().is_none());
        assert_eq!(read_path(client, "/file@step/grid").await, Err(ErrorKind::VersionExpired));
        client.open("/file").await.unwrap().remove_tag("step").await.unwrap();
    });
}

#[test]
fn a_former_path_of_a_tag_through_a_symbolic_link_is_never_absent() {
    run_tag_scenario(1, 3, async |_, client| {
        write_text(client, "/run7/grid", "data").await;
        client.create_directory("/run8", false).await.unwrap();
        let version = client.add_directory_tag("/run7", create_tag("step")).await.unwrap();
        client.create_symbolic_link("run7", "/latest").await.unwrap();
        let path = format!("/latest@{version}/grid");
        assert_eq!(read_path(client, &path).await.unwrap(), "data");

        client.create_symbolic_link("run8", "/next").await.unwrap();
        client.rename("/next", "/latest", true).await.unwrap();
        let error_kind = read_path(client, &path).await.unwrap_err();
        assert_eq!(
            error_kind,
            ErrorKind::VersionExpired,
            "the former path through the link looks absent"
        );
    });
}

#[test]
fn the_name_of_an_ended_tag_gives_version_expired_and_can_be_waited_for() {
    run_tag_scenario(1, 3, async |cluster, client| {
        write_text(client, "/run/file", "data").await;
        client.create_directory("/other", false).await.unwrap();
        let tag = NewTag { ttl: Some(Duration::from_secs(1)), ..create_tag("step-1") };
        client.add_directory_tag("/run", tag).await.unwrap();
        client.add_directory_tag("/run", create_tag("step-2")).await.unwrap();
        client.remove_directory_tag("/run", "step-2").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        for (top, expected) in [
            ("/run@step-1", ErrorKind::VersionExpired),
            ("/run@step-2", ErrorKind::VersionExpired),
            ("/run@step-*", ErrorKind::VersionExpired),
            ("/run@step-3", ErrorKind::VersionNotFound),
            ("/other@step-1", ErrorKind::VersionNotFound),
        ] {
            assert_eq!(read_path(client, &format!("{top}/file")).await, Err(expected), "{top}");
        }
        for timeout in [Duration::ZERO, Duration::from_secs(1)] {
            let error = client.wait_for_path("/run@step-1", Some(timeout)).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::WaitTimeout);
        }
        let add_again = async {
            sleep(Duration::from_secs(1)).await;
            client.add_directory_tag("/run", create_tag("step-1")).await
        };
        let (waited, added) = tokio::join!(client.wait_for_path("/run@step-1", None), add_again);
        assert_eq!(waited.unwrap(), added.unwrap());
        assert_eq!(read_path(client, "/run@step-1/file").await.unwrap(), "data");
    });
}

#[test]
fn a_tag_that_ends_after_the_lookup_of_a_removed_file_gives_version_expired() {
    run_tag_scenario(1, 3, async |_, client| {
        write_text(client, "/run/file", "data").await;
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        client.remove("/run/file").await.unwrap();
        let tree = client.open_tagged_path("/run@step/file").await.unwrap();
        let stat_live_file = |key, _| async move { client.attach_file(key, 0).stat().await };
        let error = tree.run_on_version(stat_live_file).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotFound);
        client.remove_directory_tag("/run", "step").await.unwrap();
        wait_for_stored_count(client, 0).await;
        let pin = |key, selector| async move { client.attach_file(key, 0).pin(selector).await };
        let result = tree.run_on_version(pin).await;
        assert_eq!(result.map(drop).unwrap_err().kind, ErrorKind::VersionExpired);
    });
}

#[test]
fn a_tagged_file_stays_readable_in_the_trash_after_its_restoration_and_after_its_expiry() {
    run_tag_scenario(1, 3, async |_, client| {
        let names = ["emptied", "expired", "restored"];
        for name in names {
            write_text(client, &format!("/run/{name}"), name).await;
        }
        let limits = QuotaLimits { max_bytes: Some(1000), max_files: None };
        client.set_quota("/run", limits).await.unwrap();
        keep_all_files(client, 100).await;
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        let check_tag = async |used_bytes| {
            sleep(Duration::from_secs(30)).await;
            client.clone_tree("/run@step", "/scratch/copy").await.unwrap();
            for name in names {
                for top in ["/run@step", "/scratch/copy"] {
                    assert_eq!(read_path(client, &format!("{top}/{name}")).await.unwrap(), name);
                }
            }
            client.remove_tree("/scratch").await.unwrap();
            client.empty_trash("/scratch").await.unwrap();
            assert_eq!(client.list_quotas("/run").await.unwrap()[0].used_bytes, used_bytes);
        };
        for name in names {
            write_text(client, &format!("/run/{name}"), "overwritten").await;
            client.remove(&format!("/run/{name}")).await.unwrap();
        }
        check_tag(0).await;
        client.empty_trash("/run/emptied").await.unwrap();
        client.restore_from_trash("/run/restored", None, None).await.unwrap();
        check_tag(11).await;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(client.list_trash("/").await.unwrap().len(), 0);
        check_tag(11).await;
        client.restore_tree("/run@step", false).await.unwrap();
        check_tag(names.concat().len() as u64).await;
        client.remove_directory_tag("/run", "step").await.unwrap();
        wait_for_stored_count(client, names.len()).await;
        client.set_trash_policy("/", None).await.unwrap();
    });
}

#[test]
fn tags_are_whole_while_a_tree_is_removed_restored_and_purged_and_root_leaders_fail() {
    const FILE_COUNT: usize = 12;
    for seed in 1..=2 {
        run_tag_scenario(seed, 3, async |cluster, client| {
            keep_all_files(client, 3600).await;
            let run_worker = async |worker: u64| {
                let (top, tiles) = (format!("/{worker}"), format!("/{worker}/tiles"));
                write_text(client, &format!("{top}/kept"), "kept").await;
                for step in 0..4 {
                    let paths =
                        Vec::from_iter((0..FILE_COUNT).map(|index| format!("{tiles}/{index}")));
                    join_all(paths.iter().map(|path| write_text(client, path, path))).await;
                    // Either operation may start first, by up to 256 ms.
                    let offset = (worker * 4 + step) as i64 - 16;
                    let [tag_delay, removal_delay] = [offset, -offset]
                        .map(|offset| Duration::from_millis(offset.max(0).pow(2) as u64));
                    let remove_tiles = async {
                        sleep(removal_delay).await;
                        client.remove_tree(&tiles).await.unwrap();
                        client.restore_from_trash(&tiles, None, None).await.unwrap();
                        client.remove_tree(&tiles).await.unwrap();
                        client.empty_trash(&tiles).await.unwrap();
                    };
                    let add_tag = async {
                        sleep(tag_delay).await;
                        client.add_directory_tag(&top, create_tag(&format!("step-{step}"))).await
                    };
                    tokio::join!(biased; add_tag, remove_tiles).0.unwrap();
                }
            };
            tokio::join!(join_all((0..8).map(run_worker)), fail_root_leaders(cluster, client));
            sleep(Duration::from_secs(30)).await;
            let mut tile_count = 0;
            for (worker, step) in (0..8).flat_map(|worker| (0..4).map(move |step| (worker, step))) {
                let selector = VersionSelector::Tag(format!("step-{step}"));
                let tree = client.open_tree(&format!("/{worker}"), selector).await.unwrap();
                assert_eq!(
                    tree.look_up("kept").await.unwrap().content.unwrap().version,
                    Version(1)
                );
                for (path, entry) in tree.walk().await.unwrap() {
                    if path.starts_with("tiles/") {
                        let data = tree.attach_snapshot(&entry).unwrap().read(0, 99).await.unwrap();
                        assert_eq!(data, format!("/{worker}/{path}"));
                        tile_count += 1;
                    }
                }
            }
            assert!(tile_count >= FILE_COUNT, "the tags have only {tile_count} tiles");
            wait_for_stored_count(client, 8 + tile_count).await;
            client.set_trash_policy("/", None).await.unwrap();
        });
    }
}
