//! The namespace as a token with paths sees it.

use std::time::Duration;

use piecelog_admin::create_restricted_token;
use piecelog_client::{Client, TrashPolicy};
use piecelog_proto::access::TokenScope;
use piecelog_proto::namespace::{
    ChangeOptions, EntrySelection, ExpectedEntry, FillCache, HoldFiles, InodeChange, Location,
    NamespaceChange, OpenCache, PollCache, Precondition, WatchNamespace, WatchResult,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{ErrorKind, InodeId, Role, Version};

use super::{assert_denied, connect_restricted, create_file, set_attributes};
use crate::fixture::{call_root, read_text, run_cluster};

async fn list_names(client: &Client, path: &str) -> Vec<String> {
    client.list(path).await.unwrap().into_iter().map(|entry| entry.name).collect()
}

async fn get_id(client: &Client, path: &str) -> InodeId {
    client.lookup_entry(path, false).await.unwrap().id
}

#[test]
fn only_the_paths_of_the_token_and_their_ancestors_are_visible() {
    run_cluster(3, async |cluster, admin| {
        for path in ["/work/a/file", "/work/ab/file", "/work/b/file", "/secret/file"] {
            create_file(admin, path, "data").await;
        }
        let client = connect_restricted(cluster, admin, &["/work/a", "/work/c/d"], None).await;
        assert_eq!(list_names(&client, "/").await, ["work"]);
        assert_eq!(list_names(&client, "/work").await, ["a"]);
        assert_eq!(read_text(&client.open("/work/a/file").await.unwrap()).await.unwrap(), "data");
        assert_eq!(client.open("/work/a/absent").await.unwrap_err().kind, ErrorKind::NotFound);
        for path in ["/work/ab/file", "/work/b", "/work/absent", "/secret/file/x", "/absent/x"] {
            assert_denied(client.lookup(path).await);
            assert_denied(client.lookup_entry(path, true).await);
            assert_denied(client.list(path).await);
            assert_denied(client.create(path, false).await);
            assert_denied(client.remove(path).await);
            assert_denied(client.rename("/work/a/file", path, true).await);
            assert_denied(client.rename(path, "/work/a/taken", false).await);
            assert_denied(client.create_hard_link(path, "/work/a/taken").await);
        }
        assert_denied(client.create("/work/c", false).await);
        assert_denied(client.rename("/work", "/work/a/work", false).await);
        assert_denied(super::set_attributes(&client, "/work", Some(0o777), None).await);
        create_file(&client, "/work/c/d/e/new", "new").await;
        client.rename("/work/c/d/e", "/work/a/e", false).await.unwrap();
        assert_eq!(list_names(&client, "/work").await, ["a", "c"]);

        let location = Location::parse("/secret/file").unwrap();
        let preconditions = vec![Precondition { location, expected: ExpectedEntry::AnyFile }];
        let change = NamespaceChange::Remove { location: Location::parse("/work/a/file").unwrap() };
        let options = ChangeOptions { preconditions, ..Default::default() };
        assert_denied(client.change_namespace_if(change, options).await);

        let scope = TokenScope { paths: vec![StorePath::root()], user: None };
        let result = create_restricted_token(admin, "a".into(), Role::Admin, None, scope).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    });
}

#[test]
fn neither_links_nor_inode_ids_lead_out_of_the_paths() {
    run_cluster(3, async |cluster, admin| {
        let secret = create_file(admin, "/secret/file", "secret").await;
        create_file(admin, "/secret/shared", "shared").await;
        admin.create_hard_link("/secret/shared", "/work/shared").await.unwrap();
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        let targets =
            ["../secret/file", "../secret", "../secret/absent", "../absent", "../secret/../work"];
        for (index, target) in targets.into_iter().enumerate() {
            let link = format!("/work/link-{index}");
            client.create_symbolic_link(target, &link).await.unwrap();
            assert_denied(client.lookup(&link).await);
            assert_denied(client.create_directory(&link, true).await);
            assert_denied(client.create(&format!("{link}/new"), false).await);
            assert_denied(super::set_attributes(&client, &link, Some(0o777), None).await);
            client.remove(&link).await.unwrap();
        }
        client.create_symbolic_link("../work/shared", "/work/inner").await.unwrap();
        assert_eq!(read_text(&client.open("/work/inner").await.unwrap()).await.unwrap(), "shared");

        let directory = get_id(admin, "/secret").await;
        let entry = Location::from_name(directory, "file").unwrap();
        for location in [directory.into(), InodeId::from(secret.key().id).into(), entry] {
            assert_denied(client.resolve_location(&location, false).await);
            assert_denied(client.fetch_details(location.clone()).await);
            assert_denied(client.list_inodes(&location).await);
            assert_denied(client.change_namespace(NamespaceChange::Remove { location }).await);
        }
        // The ID of a file with two links names its first entry, which is the hidden one.
        let location = get_id(&client, "/work/shared").await.into();
        assert_denied(client.change_namespace(NamespaceChange::Remove { location }).await);

        let (source, target) = (secret.key(), Location::parse("/work/copy").unwrap());
        let clone =
            NamespaceChange::CloneFile { source, version: Version(1), target: target.clone() };
        assert_denied(client.change_namespace(clone).await);
        call_root(
            admin,
            HoldFiles { holder: 1, revision: 1, files: vec![source], ..Default::default() },
        )
        .await
        .unwrap();
        admin.remove("/secret/file").await.unwrap();
        let restoration = NamespaceChange::RestoreFile { file: source, target };
        assert_denied(client.change_namespace(restoration).await);
        assert_denied(client.attach_file(source, 0).read(0, 6).await);
    });
}

#[test]
fn caches_and_watches_show_only_visible_entries() {
    run_cluster(3, async |cluster, admin| {
        create_file(admin, "/secret/file", "secret").await;
        create_file(admin, "/work/file", "data").await;
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        let cache = call_root(&client, OpenCache {}).await.unwrap();
        let selections = [
            EntrySelection::Nothing,
            EntrySelection::Name("secret".into()),
            EntrySelection::After(String::new()),
        ];
        for entries in selections {
            let request = FillCache { cache: Some(cache), inode: InodeId::ROOT, entries };
            let fill = call_root(&client, request.clone()).await.unwrap();
            assert!(fill.entries.iter().map(|(name, _)| name).eq(["work"]));
            let inode = get_id(admin, "/secret").await;
            assert_denied(call_root(&client, FillCache { inode, ..request }).await);
        }
        let after_revision = client.list_inodes(&InodeId::ROOT.into()).await.unwrap().revision;
        let poll = call_root(&client, PollCache { cache, notice_count: 0 });
        let (notices, _) = tokio::join!(poll, admin.create_directory("/hidden", false));
        let notices = notices.unwrap().unwrap();
        assert!(!notices.is_empty() && notices.iter().all(|notice| notice.entries.is_empty()));

        create_file(admin, "/secret/new", "secret").await;
        admin.rename("/secret/file", "/work/published", false).await.unwrap();
        admin.rename("/work/file", "/secret/withdrawn", false).await.unwrap();
        let request = WatchNamespace { after_revision, poll_timeout: Duration::ZERO };
        let WatchResult::Events { events, .. } = call_root(&client, request).await.unwrap() else {
            panic!("the watch fell behind");
        };
        let changes = Vec::from_iter(events.iter().map(|event| match &event.change {
            InodeChange::Linked(entry) => format!("+{}", entry.name),
            InodeChange::Unlinked(entry) => format!("-{}", entry.name),
            change => format!("{change:?}"),
        }));
        assert_eq!(changes, ["+published", "-file"]);
    });
}

#[test]
fn the_trash_and_the_removal_of_a_tree_respect_the_token() {
    run_cluster(3, async |cluster, admin| {
        let policy = TrashPolicy { all_files: true, ..TrashPolicy::default() };
        admin.set_trash_policy("/", Some(policy)).await.unwrap();
        for path in ["/secret/file", "/work/run/a", "/work/run/protected/file"] {
            create_file(admin, path, "data").await;
        }
        for path in ["/work", "/work/run", "/work/run/a"] {
            set_attributes(admin, path, None, Some((7, 7))).await.unwrap();
        }
        let client = connect_restricted(cluster, admin, &["/work"], Some(&[7, 7])).await;
        assert_denied(client.remove_tree("/secret").await);
        admin.remove_tree("/secret").await.unwrap();
        assert_denied(client.remove_tree("/work/run").await);
        assert_eq!(list_names(&client, "/work/run/protected").await, ["file"]);
        assert_eq!(client.restore_from_trash("/", None, None).await.unwrap(), ["/work/run/a"]);
        assert_denied(client.get_trash_policy("/secret").await);
    });
}
