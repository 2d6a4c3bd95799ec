//! Modes, ACLs and ownership for a token with a UID.

use std::time::Duration;

use piecelog_client::{Client, ClientOptions, NewTag};
use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, ChangeOptions, EntrySelection, ExtendedAttributeChange, FillCache, Location,
    NamespaceChange, Owner,
};
use piecelog_proto::quota::QuotaLimits;
use piecelog_proto::{ErrorKind, Result, log::VersionSelector};
use tokio::time::sleep;

use super::{
    assert_denied, connect_restricted, create_file, create_restricted_access, set_attributes,
};
use crate::fixture::{call_root, read_text, run_cluster};
use crate::log_service::create_tag;

const ALICE: Option<&[u32]> = Some(&[1001, 100, 200]);
const BOB: Option<&[u32]> = Some(&[1002, 300, 200]);

async fn create_shared_directory(admin: &Client, mode: u16) {
    admin.create_directory("/shared", false).await.unwrap();
    set_attributes(admin, "/shared", Some(mode), Some((0, 200))).await.unwrap();
}

async fn get_attributes(client: &Client, path: &str) -> (u16, u32, u32) {
    let inode = client.lookup_entry(path, false).await.unwrap();
    (inode.mode, inode.owner.unwrap().user_id, inode.owner.unwrap().group_id)
}

async fn set_extended_attribute(
    client: &Client,
    path: &str,
    name: &str,
    value: Vec<u8>,
) -> Result<()> {
    let (name, value) = (name.into(), Some(value.into()));
    let change = ExtendedAttributeChange { name, value, ..Default::default() };
    let change = NamespaceChange::SetExtendedAttribute { location: Location::parse(path)?, change };
    client.change_namespace(change).await.map(drop)
}

#[test]
fn the_user_owns_what_the_token_creates_and_cannot_give_it_away() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        assert_denied(alice.create("/file", false).await);
        create_file(&alice, "/shared/run/file", "data").await;
        assert_eq!(get_attributes(&alice, "/shared/run").await, (0o755, 1001, 100));
        assert_eq!(get_attributes(&alice, "/shared/run/file").await, (0o644, 1001, 100));

        let location = Location::parse("/shared/forged").unwrap();
        let creation_owner = Some(Owner { user_id: 0, group_id: 0 });
        let options = ChangeOptions { creation_owner, ..Default::default() };
        let change = NamespaceChange::CreateFile { location, exist_ok: false };
        alice.change_namespace_if(change, options).await.unwrap();
        assert_eq!(get_attributes(&alice, "/shared/forged").await, (0o644, 1001, 100));
        assert_denied(set_attributes(&alice, "/shared/forged", None, Some((1002, 100))).await);
        assert_denied(set_attributes(&alice, "/shared/forged", None, Some((1001, 300))).await);
        set_attributes(&alice, "/shared/forged", None, Some((1001, 200))).await.unwrap();

        set_attributes(admin, "/shared", Some(0o2775), None).await.unwrap();
        create_file(&alice, "/shared/team/file", "data").await;
        assert_eq!(get_attributes(&alice, "/shared/team").await, (0o2755, 1001, 200));
        assert_eq!(get_attributes(&alice, "/shared/team/file").await, (0o644, 1001, 200));
    });
}

#[test]
fn modes_protect_the_content_and_the_entries_of_other_users() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o1777).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        let public = create_file(&alice, "/shared/public", "public").await;
        let tag = NewTag { name: "final".into(), ..Default::default() };
        alice.add_tag("/shared/public", tag.clone()).await.unwrap();
        create_file(&alice, "/shared/private", "private").await;
        set_attributes(&alice, "/shared/private", Some(0o600), None).await.unwrap();
        set_extended_attribute(&alice, "/shared/private", "user.note", vec![1]).await.unwrap();
        let inner = create_file(&alice, "/shared/closed/inner", "inner").await;
        set_attributes(&alice, "/shared/closed", Some(0o700), None).await.unwrap();
        create_file(&bob, "/shared/own", "own").await;

        let file = bob.attach_file(public.key(), 0);
        assert_eq!(read_text(&file).await.unwrap(), "public");
        assert_denied(file.write(0, "x".into()).await);
        assert_denied(file.truncate(0).await);
        assert_denied(file.restore(VersionSelector::Latest, true).await);
        assert_denied(file.remove_tag("final").await);
        assert_denied(bob.add_tag("/shared/public", NewTag { replace: true, ..tag }).await);
        assert_denied(bob.remove("/shared/public").await);
        assert_denied(bob.rename("/shared/public", "/shared/taken", false).await);
        assert_denied(bob.rename("/shared/own", "/shared/public", true).await);
        assert_denied(bob.create_hard_link("/shared/public", "/shared/kept").await);
        assert_denied(set_attributes(&bob, "/shared/public", Some(0o666), None).await);
        assert_denied(set_extended_attribute(&bob, "/shared/public", "user.a", vec![1]).await);
        assert_denied(set_extended_attribute(&bob, "/shared/own", "trusted.a", vec![1]).await);

        let file = bob.open("/shared/private").await.unwrap();
        assert_eq!(file.stat().await.unwrap().size, 7);
        assert_denied(read_text(&file).await);
        assert_denied(file.pin(VersionSelector::Latest).await);
        assert_denied(file.list_versions(None, 10).await);
        let location = Location::parse("/shared/private").unwrap();
        assert!(bob.fetch_details(location).await.unwrap().1.extended_attributes.is_empty());

        assert_denied(bob.list("/shared/closed").await);
        assert_denied(bob.lookup("/shared/closed/inner").await);
        assert_denied(bob.attach_file(inner.key(), 0).read(0, 5).await);

        // A directory that can only be searched reveals no name that the request lacks.
        set_attributes(&alice, "/shared/closed", Some(0o711), None).await.unwrap();
        assert_eq!(read_text(&bob.attach_file(inner.key(), 0)).await.unwrap(), "inner");
        assert_denied(bob.list("/shared/closed").await);
        let inode = bob.lookup_entry("/shared/closed", false).await.unwrap().id;
        for (name, expected_count) in [("inner", 1), ("other", 0)] {
            let request =
                FillCache { cache: None, inode, entries: EntrySelection::Name(name.into()) };
            let fill = call_root(&bob, request).await.unwrap();
            assert_eq!((fill.entries.len(), fill.is_complete), (expected_count, false));
        }
    });
}

#[test]
fn an_access_acl_applies_with_its_mask() {
    run_cluster(3, async |cluster, admin| {
        let key = create_file(admin, "/file", "data").await.key();
        // The permissions of the named user, the owning group, the named group, the mask and others.
        let cases = [
            ([Some(6), Some(0), None, Some(6), Some(0)], (true, true)),
            ([Some(6), Some(0), None, Some(4), Some(6)], (true, false)),
            ([Some(0), Some(6), Some(6), Some(6), Some(6)], (false, false)),
            ([None, Some(0), Some(4), Some(6), Some(6)], (true, false)),
            ([None, Some(6), Some(0), Some(6), Some(6)], (false, false)),
            ([None, Some(0), None, Some(0), Some(4)], (true, false)),
        ];
        for (permissions, expected) in cases {
            let tags =
                [(0x02, 1002), (0x04, u32::MAX), (0x08, 200), (0x10, u32::MAX), (0x20, u32::MAX)];
            let mut acl = vec![2, 0, 0, 0, 1, 0, 6, 0, 255, 255, 255, 255];
            for ((tag, id), bits) in tags.into_iter().zip(permissions) {
                acl.extend(
                    bits.iter()
                        .flat_map(|&bits| [[tag, 0, bits, 0], u32::to_le_bytes(id)].concat()),
                );
            }
            set_extended_attribute(admin, "/file", ACCESS_ACL_NAME, acl).await.unwrap();
            let file = connect_restricted(cluster, admin, &[], BOB).await.attach_file(key, 0);
            let actual = (file.read(0, 4).await.is_ok(), file.write(0, "x".into()).await.is_ok());
            assert_eq!(actual, expected, "the permissions are {permissions:?}");
        }
    });
}

#[test]
fn a_new_mode_binds_new_clients_at_once_and_running_ones_within_5_seconds() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o777).await;
        let access = create_restricted_access(cluster, admin, &[], ALICE).await;
        let running = cluster.connect_with(access.clone()).await.unwrap();
        let [first, second] = [
            create_file(&running, "/shared/first", "data").await,
            create_file(&running, "/shared/second", "data").await,
        ];
        for path in ["/shared/first", "/shared/second"] {
            set_attributes(&running, path, Some(0o444), None).await.unwrap();
        }
        let new = cluster.connect_with(access.clone()).await.unwrap();
        assert_denied(new.attach_file(first.key(), 0).write(0, "x".into()).await);
        sleep(Duration::from_secs(5)).await;
        assert_denied(second.write(0, "x".into()).await);

        // A mount has checked the mode when its program opened the file.
        let options = ClientOptions { checks_modes: true, ..Default::default() };
        let mount = Client::connect(cluster.environment.clone(), access, options).await.unwrap();
        mount.attach_file(first.key(), 0).write(0, "x".into()).await.unwrap();
        assert_denied(mount.open("/sentinel").await.unwrap().write(0, "x".into()).await);
    });
}

async fn create_tagged_file(client: &Client, path: &str, text: &'static str) {
    let tag = NewTag { name: "final".into(), ttl: None, replace: false };
    create_file(client, path, text).await.add_tag(tag, VersionSelector::Latest).await.unwrap();
}

async fn list_trashed_paths(client: &Client) -> Vec<String> {
    client.list_trash("/").await.unwrap().into_iter().map(|entry| entry.path).collect()
}

#[test]
fn the_trash_gives_a_user_no_file_that_its_path_did_not() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        for path in ["/shared/public", "/shared/private/file"] {
            create_tagged_file(&alice, path, "alice").await;
        }
        set_attributes(&alice, "/shared/private/file", Some(0o666), None).await.unwrap();
        set_attributes(&alice, "/shared/private", Some(0o700), None).await.unwrap();
        let file = alice.open("/shared/private/file").await.unwrap().key();
        alice.remove("/shared/public").await.unwrap();
        alice.remove_tree("/shared/private").await.unwrap();

        assert_eq!(list_trashed_paths(&bob).await, ["/shared/public"]);
        assert_denied(bob.restore_from_trash("/shared/public", None, None).await);
        let target = Location::parse("/shared/taken").unwrap();
        assert_denied(bob.change_namespace(NamespaceChange::RestoreFile { file, target }).await);
        assert_denied(read_text(&bob.attach_file(file, 0)).await);
        assert_denied(alice.restore_from_trash("/shared/public", Some("/public"), None).await);
        assert_denied(alice.empty_trash("/shared").await);

        assert_eq!(alice.restore_from_trash("/shared", None, None).await.unwrap().len(), 2);
        assert_eq!(get_attributes(&alice, "/shared/private").await, (0o700, 1001, 100));
        assert_eq!(read_text(&alice.attach_file(file, 0)).await.unwrap(), "alice");
        assert_denied(read_text(&bob.attach_file(file, 0)).await);
    });
}

#[test]
fn a_restoration_of_a_removed_directory_restores_or_reports_each_file_of_other_users() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        for (name, directory_mode, file_mode) in
            [("team", 0o777, 0o666), ("read-only", 0o777, 0o644), ("private", 0o700, 0o666)]
        {
            let directory = format!("/shared/{name}");
            let path = format!("{directory}/tiles/alice");
            create_tagged_file(&alice, &path, "alice").await;
            create_tagged_file(&bob, &format!("/shared/{name}-bob"), "bob").await;
            set_attributes(&alice, &path, Some(file_mode), None).await.unwrap();
            set_attributes(&alice, &directory, Some(0o777), None).await.unwrap();
            let tiles = format!("{directory}/tiles");
            set_attributes(&alice, &tiles, Some(directory_mode), None).await.unwrap();
            bob.rename(&format!("{directory}-bob"), &format!("{directory}/bob"), false)
                .await
                .unwrap();
            admin.remove_tree(&directory).await.unwrap();

            let result = bob.restore_from_trash(&directory, None, None).await;
            bob.lookup(&format!("{directory}/bob")).await.unwrap();
            assert_eq!(admin.lookup(&path).await.is_ok(), name == "team", "{name}");
            match name {
                "team" => assert_eq!(result.unwrap().len(), 2),
                _ => {
                    assert_eq!(result.unwrap_err().kind, ErrorKind::OutcomeUnknown);
                    assert_denied(bob.restore_from_trash(&directory, None, None).await);
                }
            }
        }
        assert_eq!(list_trashed_paths(&bob).await, ["/shared/read-only/tiles/alice"]);
        // An error must not tell which names a private directory has had.
        for name in ["alice", "absent"] {
            let path = format!("/shared/private/tiles/{name}");
            let error = bob.restore_from_trash(&path, None, None).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::NotFound);
        }
    });
}

#[test]
fn a_directory_that_is_restored_without_its_acl_admits_no_further_user() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o2775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        create_tagged_file(&alice, "/shared/run/file", "alice").await;
        // user::rwx, user:1003:rwx, group::---, mask::rwx, other::---
        let entries = [(0x01, 7), (0x02, 7), (0x04, 0), (0x10, 7), (0x20, 0)].map(|(tag, bits)| {
            let id = if tag == 0x02 { 1003 } else { u32::MAX };
            [[tag, 0, bits, 0], u32::to_le_bytes(id)].concat()
        });
        let acl = [vec![2, 0, 0, 0], entries.concat()].concat();
        set_extended_attribute(&alice, "/shared/run", ACCESS_ACL_NAME, acl).await.unwrap();
        assert_eq!(get_attributes(&alice, "/shared/run").await, (0o2770, 1001, 200));
        assert_denied(bob.open("/shared/run/file").await);

        alice.remove_tree("/shared/run").await.unwrap();
        alice.restore_from_trash("/shared/run", None, None).await.unwrap();
        assert_denied(bob.open("/shared/run/file").await);
        assert_eq!(get_attributes(&alice, "/shared/run").await, (0o2700, 1001, 200));
    });
}

#[test]
fn the_removal_of_a_tree_stops_at_an_entry_that_the_user_may_not_remove() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        create_file(&alice, "/shared/run/alice/file", "alice").await;
        for mode in [0o755, 0o1777, 0o766, 0o733, 0o700] {
            set_attributes(&alice, "/shared/run/alice", Some(mode), None).await.unwrap();
            let error = bob.remove_tree("/shared/run").await.unwrap_err();
            let reveals_name = mode & 0o004 == 0 && error.message.contains("alice/file");
            assert!(!reveals_name, "{error}");
            assert_denied(Err::<(), _>(error));
            alice.lookup("/shared/run/alice/file").await.unwrap();
        }
        alice.remove_tree("/shared/run").await.unwrap();
    });
}

#[test]
fn no_rename_makes_the_cluster_remove_a_tree_that_the_user_may_not_remove() {
    const STAGING_NAME: &str = ".piecelog-partial-00000000-0000-0000-0000-000000000000.tree";
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        bob.create_directory("/shared/run", false).await.unwrap();
        set_attributes(&bob, "/shared/run", Some(0o777), None).await.unwrap();
        create_file(&alice, "/shared/run/alice/file", "alice").await;
        assert_denied(bob.remove_tree("/shared/run").await);

        let staging_path = format!("/shared/{STAGING_NAME}");
        let mut results = vec![bob.rename("/shared/run", &staging_path, false).await];
        for has_staging_directory in [false, true] {
            if has_staging_directory {
                bob.create_directory(&format!("{staging_path}/empty"), true).await.unwrap();
            }
            let target = format!("{staging_path}/empty/run");
            results.push(bob.rename("/shared/run", &target, false).await);
        }
        let paths = [staging_path.as_str(), "/shared/run"];
        let [source, target] = paths.map(|path| Location::parse(path).unwrap());
        let exchange = NamespaceChange::Exchange { source, target };
        results.push(bob.change_namespace(exchange).await.map(drop));

        sleep(3 * cluster.get_map().settings.lease_timeout).await;
        alice.lookup("/shared/run/alice/file").await.unwrap();
        assert_eq!(admin.list("/shared").await.unwrap().len(), 1);
        for result in results {
            assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
        }
    });
}

#[test]
fn a_restoration_at_another_path_keeps_the_modes_and_owners_of_its_directories() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        create_tagged_file(&alice, "/shared/run/private/file", "alice").await;
        for (path, mode) in [("/shared/run", 0o750), ("/shared/run/private", 0o700)] {
            set_attributes(&alice, path, Some(mode), None).await.unwrap();
        }
        admin.add_directory_tag("/shared", create_tag("step")).await.unwrap();
        alice.remove_tree("/shared/run").await.unwrap();
        admin.restore_from_trash("/shared/run", Some("/new/copy"), None).await.unwrap();
        admin.restore_tree("/shared@step/run/private/file", false).await.unwrap();
        for top in ["/new/copy", "/shared/run"] {
            assert_eq!(get_attributes(admin, top).await, (0o750, 1001, 100));
            assert_eq!(get_attributes(admin, &format!("{top}/private")).await, (0o700, 1001, 100));
        }
        assert_eq!(admin.lookup_entry("/new", false).await.unwrap().owner, None);
    });
}

#[test]
fn neither_the_trash_nor_quotas_reveal_the_names_in_an_unlistable_directory() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        for path in ["/shared/home/file", "/shared/home/secret/file", "/shared/removed/file"] {
            create_tagged_file(&alice, path, "alice").await;
        }
        let limits = QuotaLimits { max_bytes: Some(99), ..Default::default() };
        admin.set_quota("/shared/home/secret", limits).await.unwrap();
        for path in ["/shared/home", "/shared/removed"] {
            set_attributes(&alice, path, Some(0o711), None).await.unwrap();
        }
        for path in ["/shared/home/file", "/shared/home/secret/file", "/shared/removed"] {
            alice.remove_tree(path).await.unwrap();
        }
        assert_eq!(list_trashed_paths(&alice).await.len(), 3);
        assert_eq!(alice.list_quotas("/").await.unwrap().len(), 1);
        for (path, entry_count, quota_count) in
            [("/", 0, 0), ("/shared/home", 0, 0), ("/shared/home/secret", 1, 1)]
        {
            assert_eq!(bob.list_trash(path).await.unwrap().len(), entry_count, "{path}");
            assert_eq!(bob.list_quotas(path).await.unwrap().len(), quota_count, "{path}");
        }
        assert_eq!(bob.list_trash("/shared/home/file").await.unwrap().len(), 1);
    });
}

#[test]
fn a_fencing_restore_handles_read_only_and_foreign_entries() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let read_only_paths = ["input", "changed", "sealed/removed", "sealed"]
            .map(|path| format!("/shared/run/{path}"));
        for path in &read_only_paths[..3] {
            create_file(&alice, path, "old").await;
            set_extended_attribute(&alice, path, "user.step", vec![1]).await.unwrap();
        }
        create_file(admin, "/shared/run/foreign", "old").await;
        set_attributes(admin, "/shared/run/foreign", Some(0o444), None).await.unwrap();
        let set_modes = async |mode| {
            for path in &read_only_paths {
                set_attributes(&alice, path, Some(mode), None).await.unwrap();
            }
        };
        set_modes(0o555).await;
        alice.add_directory_tag("/shared/run", create_tag("step")).await.unwrap();
        set_modes(0o755).await;
        let changed_file = alice.open("/shared/run/changed").await.unwrap();
        changed_file.append("er".into()).await.unwrap();
        set_extended_attribute(&alice, &read_only_paths[1], "user.step", vec![2]).await.unwrap();
        alice.rename(&read_only_paths[2], "/shared/run/sealed/added", false).await.unwrap();
        for path in ["input", "changed", "sealed"] {
            set_attributes(&alice, &format!("/shared/run/{path}"), Some(0o555), None)
                .await
                .unwrap();
        }
        sleep(Duration::from_secs(6)).await;

        for _ in 0..2 {
            alice.restore_tree("/shared/run@step", true).await.unwrap();
            for path in &read_only_paths {
                let (inode, details) =
                    admin.fetch_details(Location::parse(path).unwrap()).await.unwrap();
                assert_eq!(inode.mode, 0o555, "{path}");
                if !inode.is_directory() {
                    assert_eq!(read_text(&admin.open(path).await.unwrap()).await.unwrap(), "old");
                    assert_eq!(details.extended_attributes["user.step"], vec![1]);
                }
            }
            assert_eq!(admin.list("/shared/run/sealed").await.unwrap().len(), 1);
        }
    });
}

#[test]
fn a_fencing_restore_fails_if_it_cannot_fence_a_writable_foreign_file() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o775).await;
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        alice.create_directory("/shared/run", false).await.unwrap();
        set_attributes(&alice, "/shared/run", Some(0o777), None).await.unwrap();
        create_file(&bob, "/shared/run/grid", "old").await;
        alice.add_directory_tag("/shared/run", create_tag("step")).await.unwrap();
        let error = alice.restore_tree("/shared/run@step", true).await.unwrap_err();
        assert!(matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::OutcomeUnknown));
        alice.restore_tree("/shared/run@step", false).await.unwrap();
    });
}

#[test]
fn a_restoration_creates_no_directory_or_link_of_another_user() {
    run_cluster(3, async |cluster, admin| {
        create_shared_directory(admin, 0o1777).await;
        let policy = piecelog_client::TrashPolicy { all_files: true, ..Default::default() };
        admin.set_trash_policy("/shared", Some(policy)).await.unwrap();
        let alice = connect_restricted(cluster, admin, &[], ALICE).await;
        let bob = connect_restricted(cluster, admin, &[], BOB).await;
        create_file(&alice, "/shared/alice/data/grid", "alice").await;
        alice.create_symbolic_link("alice", "/shared/link").await.unwrap();
        alice.remove("/shared/link").await.unwrap();
        alice.remove_tree("/shared/alice").await.unwrap();

        assert_denied(bob.restore_from_trash("/shared", None, None).await);
        assert_eq!(admin.list("/shared").await.unwrap().len(), 0);
        let paths = alice.restore_from_trash("/shared", None, None).await.unwrap();
        assert_eq!(paths, ["/shared/alice/data/grid", "/shared/link"]);
        assert_eq!(get_attributes(admin, "/shared/alice/data").await.1, 1001);
    });
}

#[test]
fn a_tree_restore_reverts_the_owner_of_an_entry_that_had_none() {
    run_cluster(3, async |_, admin| {
        create_file(admin, "/run/tiles/0", "data").await;
        admin.add_directory_tag("/run", create_tag("step")).await.unwrap();
        for path in ["/run", "/run/tiles", "/run/tiles/0"] {
            set_attributes(admin, path, None, Some((1001, 100))).await.unwrap();
        }
        admin.restore_tree("/run@step", false).await.unwrap();
        assert_eq!(admin.diff_tree("/run@step", None).await.unwrap(), []);
    });
}
