//! Directory tags, also of files that have been deleted since.

use std::time::Duration;

use piecelog_admin::collect_audit_records;
use piecelog_client::{Client, Location, NewTag, VersionSelector};
use piecelog_proto::directory_tags::TreeSelection;
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::{Result, Version};
use tokio::time::sleep;

use super::{assert_denied, connect_restricted, create_file, set_attributes};
use crate::fixture::run_cluster;

fn build_tag(name: &str) -> NewTag {
    NewTag { name: name.into(), ..Default::default() }
}

async fn read_path(client: &Client, path: &str) -> Result<bytes::Bytes> {
    client.pin(path).await?.read(0, 100).await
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
