//! Directory tags, also of files that have been deleted since.

use std::time::Duration;

use piecelog_admin::collect_audit_records;
use piecelog_client::{Client, File, Location, NewTag, VersionSelector};
use piecelog_proto::directory_tags::TreeSelection;
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::{Result, Version};
use tokio::time::sleep;

use super::{assert_denied, connect_restricted, create_file, set_attributes};
use crate::fixture::{run_cluster, wait_until_resolved};

fn build_tag(name: &str) -> NewTag {
    NewTag { name: name.into(), ..Default::default() }
}

async fn read_path(client: &Client, path: &str) -> Result<bytes::Bytes> {
    client.pin(path).await?.read(0, 100).await
}

/// Waits until the history of `file` has only its latest version.
async fn expire_history(file: &File) {
    file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
    wait_until_resolved(async || {
        let status = file.stat().await.unwrap();
        (status.oldest_contiguous_version < status.version).then(|| format!("{status:?}"))
    })
    .await;
}

#[test]
fn a_token_uses_only_the_tags_of_directories_in_its_paths() {
    run_cluster(3, async |cluster, admin| {
        let secret = create_file(admin, "/secret/file", "secret").await.key();
        for path in ["/", "/secret"] {
            admin.add_directory_tag(path, build_tag("one")).await.unwrap();
        }
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        create_file(&client, "/work/a/file", "tagged").await;
        client.add_directory_tag("/work", build_tag("one")).await.unwrap();
        client.remove("/work/a/file").await.unwrap();
        admin.remove("/secret/file").await.unwrap();
        sleep(Duration::from_secs(6)).await;
        assert_eq!(read_path(&client, "/work@one/a/file").await.unwrap(), "tagged");
        client.open_tagged_path("/work@one").await.unwrap().restore(false).await.unwrap();
        assert_eq!(read_path(&client, "/work/a/file").await.unwrap(), "tagged");
        assert_denied(client.create("/work@two", false).await);

        for path in ["/", "/secret"] {
            assert_denied(client.list_directory_tags(path).await);
            assert_denied(client.open_tree(path, VersionSelector::Latest).await);
            assert_denied(client.add_directory_tag(path, build_tag("two")).await);
            assert_denied(client.remove_directory_tag(path, "one").await);
            let key = admin.open_tree(path, VersionSelector::Latest).await.unwrap().tag().key;
            assert_denied(client.list_tagged_directory(key, key.directory).await);
            assert_denied(
                client.look_up_tagged(key.directory.into(), TreeSelection::Key(key)).await,
            );
        }
        for path in ["/secret@one/file", "/@one/secret/file"] {
            assert_denied(client.open_tagged_path(path).await);
        }
        let (version, target) = (Version(1), Location::parse("/work/copy").unwrap());
        client
            .attach_file(secret, 0)
            .read_version(0, 6, VersionSelector::Number(version))
            .await
            .unwrap_err();
        client
            .change_namespace(NamespaceChange::CloneFile { source: secret, version, target })
            .await
            .unwrap_err();

        client.remove_directory_tag("/work", "one").await.unwrap();
        let records = collect_audit_records(admin, None, 0).await.unwrap().records;
        let records = records.iter().filter(|record| record.path.as_deref() == Some("/work"));
        assert!(records.map(|record| &*record.action).eq(["tag add", "tag rm"]));
    });
}

#[test]
fn the_tagged_and_the_current_modes_both_apply() {
    run_cluster(3, async |cluster, admin| {
        let mut keys = Vec::new();
        for name in ["open/public", "private", "closed/inner", "later/inner"] {
            keys.push(create_file(admin, &format!("/run/{name}"), "data").await.key());
        }
        set_attributes(admin, "/run/private", Some(0o600), None).await.unwrap();
        set_attributes(admin, "/run/closed", Some(0o700), None).await.unwrap();
        let closed = admin.lookup_entry("/run/closed", false).await.unwrap().id;
        admin.add_directory_tag("/run", build_tag("one")).await.unwrap();
        set_attributes(admin, "/run/later", Some(0o700), None).await.unwrap();
        for name in ["open/public", "open", "private", "closed/inner", "closed", "later/inner"] {
            admin.remove(&format!("/run/{name}")).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;

        let client = connect_restricted(cluster, admin, &[], Some(&[1001, 100])).await;
        assert_eq!(read_path(&client, "/run@one/open/public").await.unwrap(), "data");
        for &key in &keys[1..] {
            client
                .attach_file(key, 0)
                .read_version(0, 4, VersionSelector::Number(Version(1)))
                .await
                .unwrap_err();
        }
        for name in ["closed/inner", "closed/absent", "later/inner"] {
            assert_denied(client.open_tagged_path(&format!("/run@one/{name}")).await);
        }
        let tree = client.open_tagged_path("/run@one").await.unwrap();
        assert_eq!(tree.list("").await.unwrap().len(), 4);
        assert_denied(tree.walk().await);
        assert_denied(client.list_tagged_directory(tree.tag().key, closed).await);
        let location = Location::from_name(closed, "inner").unwrap();
        assert_denied(client.look_up_tagged(location, TreeSelection::Key(tree.tag().key)).await);
        assert_denied(client.remove_directory_tag("/run", "one").await);
    });
}

#[test]
fn a_tagged_version_needs_its_tagged_mode_but_not_its_live_path() {
    run_cluster(3, async |cluster, admin| {
        let settings = create_file(admin, "/run/settings", "secret").await;
        let log = create_file(admin, "/run/log", "first").await;
        create_file(admin, "/run/grid", "tagged").await;
        set_attributes(admin, "/run", Some(0o777), None).await.unwrap();
        set_attributes(admin, "/run/settings", Some(0o600), None).await.unwrap();
        admin.add_directory_tag("/run", build_tag("one")).await.unwrap();
        for file in [&settings, &log] {
            file.write(0, "public".into()).await.unwrap();
        }
        set_attributes(admin, "/run/settings", Some(0o666), None).await.unwrap();
        admin.rename("/run/grid", "/archive/grid", false).await.unwrap();

        let client = connect_restricted(cluster, admin, &["/run"], Some(&[1001, 100])).await;
        assert_eq!(read_path(&client, "/run@one/grid").await.unwrap(), "tagged");
        client.open_versioned("/run@one/grid", false).await.unwrap();
        client.clone_tree("/run@one/grid", "/run/grid").await.unwrap();
        assert_denied(read_path(&client, "/archive/grid").await);
        assert_denied(read_path(&client, "/run@one/settings").await);
        assert_denied(client.clone_tree("/run@one/settings", "/run/copy").await);
        assert_eq!(read_path(&client, "/run/settings").await.unwrap(), "public");

        for file in [&settings, &log] {
            expire_history(file).await;
        }
        assert_denied(read_path(&client, "/run/settings@1").await);
        assert_denied(client.restore_path("/run/settings@1", false).await);
        assert_denied(client.add_tag("/run/settings@1", build_tag("leak")).await);
        let file = client.open("/run/settings").await.unwrap();
        assert_denied(file.restore(VersionSelector::Number(Version(1)), false).await);
        assert_denied(file.add_tag(build_tag("leak"), VersionSelector::Number(Version(1))).await);
        assert_eq!(read_path(&client, "/run/log@1").await.unwrap(), "first");
        assert_eq!(read_path(&client, "/run@one/log").await.unwrap(), "first");
    });
}

#[test]
fn a_clone_request_for_a_guessed_version_needs_its_tagged_mode() {
    run_cluster(3, async |cluster, admin| {
        let file = create_file(admin, "/run/settings", "secret").await;
        set_attributes(admin, "/run", Some(0o777), None).await.unwrap();
        set_attributes(admin, "/run/settings", Some(0o600), None).await.unwrap();
        admin.add_directory_tag("/run", build_tag("one")).await.unwrap();
        file.write(0, "public".into()).await.unwrap();
        expire_history(&file).await;
        set_attributes(admin, "/run/settings", Some(0o644), None).await.unwrap();
        let client = connect_restricted(cluster, admin, &[], Some(&[1001, 100])).await;
        let target = Location::parse("/run/copy").unwrap();
        let change = NamespaceChange::CloneFile { source: file.key(), version: Version(1), target };
        assert_denied(client.change_namespace(change).await);
    });
}

#[test]
fn a_selector_on_a_link_reveals_nothing_outside_the_paths() {
    run_cluster(3, async |cluster, admin| {
        create_file(admin, "/research/bob/file", "secret").await;
        admin.create_directory("/research/ana", false).await.unwrap();
        for path in ["/research", "/research/bob"] {
            admin.add_directory_tag(path, build_tag("draft-7")).await.unwrap();
        }
        let client = connect_restricted(cluster, admin, &["/research/ana"], None).await;
        let describe_answers = async |target: &str, selector: &str| {
            client.create_symbolic_link(target, "/research/ana/link").await.unwrap();
            let path = format!("/research/ana/link@{selector}");
            let mut errors = vec![
                client.stat(&path).await.unwrap_err(),
                client.remove(&path).await.unwrap_err(),
                client.remove_directory_tag(&path, "x").await.unwrap_err(),
            ];
            client.remove("/research/ana/link").await.unwrap();
            errors.push(client.stat(&path).await.unwrap_err());
            format!("{errors:?}").replace(selector, "SELECTOR")
        };
        let expected = describe_answers("../absent", "final-*").await;
        assert_eq!(describe_answers("../bob", "draft-*").await, expected);
        let expected = describe_answers("..", "final-*").await;
        assert_eq!(describe_answers("..", "draft-*").await, expected);

        client.create_symbolic_link("../bob@draft-7", "/research/ana/tree").await.unwrap();
        assert_denied(read_path(&client, "/research/ana/tree/file").await);
        assert_eq!(client.expand_links("/research/ana/tree").await.unwrap(), None);
    });
}

#[test]
fn a_clone_admits_nobody_whom_its_source_refuses() {
    run_cluster(3, async |cluster, admin| {
        let source = create_file(admin, "/run/report", "secret").await;
        set_attributes(admin, "/run", Some(0o777), None).await.unwrap();
        set_attributes(admin, "/run/report", Some(0o4640), Some((1001, 200))).await.unwrap();
        admin.add_directory_tag("/run", build_tag("one")).await.unwrap();
        let clone = async |client: &Client, target: &str| {
            let file = client.attach_file(source.key(), 0);
            file.clone_to(target, VersionSelector::Number(Version(1))).await.unwrap();
            let inode = admin.lookup_entry(target, false).await.unwrap();
            (inode.mode, inode.owner.map(|owner| (owner.user_id, owner.group_id)))
        };
        assert_eq!(clone(admin, "/run/live").await, (0o640, Some((1001, 200))));
        let member = connect_restricted(cluster, admin, &[], Some(&[1002, 100, 200])).await;
        assert_eq!(clone(&member, "/run/other").await, (0o600, Some((1002, 100))));
        admin.remove("/run/report").await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(clone(admin, "/run/tagged").await, (0o640, Some((1001, 200))));
    });
}
