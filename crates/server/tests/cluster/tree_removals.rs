//! The removal of trees on the servers.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, NewTag, TrashPolicy};
use piecelog_proto::ErrorKind;
use piecelog_proto::namespace::{AttributeChanges, Location, NamespaceChange};
use tokio::time::{sleep, timeout};

use crate::fixture::{run_cluster, wait_until_resolved};
use crate::namespace::{fail_root_leaders, wait_for_history_count};

/// Creates 100 files in each of `directory_count` directories below `/run`.
async fn create_tree(client: &Client, directory_count: usize) {
    for directory in 0..directory_count {
        let create_file = async |index| {
            client
                .create(&format!("/run/{}/{directory}/{index}", directory % 3), false)
                .await
                .unwrap()
        };
        join_all((0..100).map(create_file)).await;
    }
}

#[test]
fn a_removal_continues_without_its_client_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        create_tree(client, 40).await;
        client.create_hard_link("/run/0/0/0", "/outer-link").await.unwrap();
        client.create_hard_link("/run/0/0/1", "/run/inner-link").await.unwrap();
        client.create("/outer/file", false).await.unwrap();
        client.create_symbolic_link("../outer", "/run/symbolic-link").await.unwrap();
        let wait_for_start = async { while client.lookup("/run/0/0/0").await.is_ok() {} };
        tokio::select! {
            result = client.remove_tree("/run") => panic!("one step has given {result:?}"),
            () = wait_for_start => {}
        }
        fail_root_leaders(cluster, client).await;
        wait_until_resolved(async || {
            let result = client.lookup("/run").await.map_err(|error| error.kind);
            (result != Err(ErrorKind::NotFound)).then(|| format!("{result:?}"))
        })
        .await;
        wait_for_history_count(cluster, client, 3).await;
        client.stat("/outer-link").await.unwrap();
        client.stat("/outer/file").await.unwrap();
    });
}

#[test]
fn a_removed_tree_is_restored_with_the_modes_of_its_directories() {
    run_cluster(3, async |cluster, client| {
        create_tree(client, 7).await;
        let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
        let location = Location::parse("/run/1").unwrap();
        client
            .change_namespace(NamespaceChange::SetAttributes { location, changes })
            .await
            .unwrap();
        let policy = TrashPolicy { all_files: true, ..TrashPolicy::default() };
        client.set_trash_policy("/run", Some(policy)).await.unwrap();
        let (result, ()) =
            tokio::join!(client.remove_tree("/run"), fail_root_leaders(cluster, client));
        result.unwrap();
        assert_eq!(client.remove_tree("/run").await.unwrap_err().kind, ErrorKind::NotFound);
        assert_eq!(client.remove_tree("/").await.unwrap_err().kind, ErrorKind::InvalidArgument);

        let new_file = client.create("/run/0/0/0", false).await.unwrap();
        assert_eq!(client.restore_from_trash("/run", None, None).await.unwrap().len(), 699);
        assert_eq!(client.open("/run/0/0/0").await.unwrap().key(), new_file.key());
        assert_eq!(client.lookup_entry("/run/1", false).await.unwrap().mode, 0o700);
        assert_eq!(client.list("/run/1/4").await.unwrap().len(), 100);
        assert_eq!(client.list_trash("/").await.unwrap().len(), 1);
    });
}

#[test]
fn a_rename_of_the_directory_ends_its_removal() {
    run_cluster(3, async |_, client| {
        create_tree(client, 30).await;
        let rename_directory = async {
            while client.lookup("/run/0/0/0").await.is_ok() {}
            client.rename("/run", "/saved", false).await.unwrap();
        };
        let removal = timeout(Duration::from_secs(10), client.remove_tree("/run"));
        let (result, ()) = tokio::join!(removal, rename_directory);
        assert_eq!(result.unwrap().unwrap_err().kind, ErrorKind::Conflict);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(client.list("/saved/2/8").await.unwrap().len(), 100);
    });
}

#[test]
fn a_directory_with_a_tag_keeps_its_entries() {
    run_cluster(3, async |_, client| {
        client.create("/run/step/a/file", false).await.unwrap();
        let tag = NewTag { name: "final".into(), ..NewTag::default() };
        client.add_directory_tag("/run/step", tag).await.unwrap();
        assert_eq!(
            client.remove_tree("/run").await.unwrap_err().kind,
            ErrorKind::DirectoryNotEmpty
        );
        client.stat("/run/step/a/file").await.unwrap();
    });
}
