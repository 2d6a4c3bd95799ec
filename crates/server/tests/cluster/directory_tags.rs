//! Directory tags through the Rust client, in a cluster that retains no superseded version.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use piecelog_client::{BufferedFile, Client, DifferenceKind, Location, NewTag, VersionSelector};
use piecelog_proto::file_listing::ListStoredFiles;
use piecelog_proto::namespace::{AttributeChanges, ExtendedAttributeChange, NamespaceChange};
use piecelog_proto::{ErrorKind, FileId, Result, Version};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{TestCluster, create_spec, run_unstarted, wait_until_resolved};
use crate::lock_holders::connect_machine;
use crate::log_service::create_tag;

/// Runs `scenario`, and then checks that the removal of all tags and entries leaves no stored file.
pub fn run_tag_scenario(
    seed: u64,
    node_count: usize,
    scenario: impl AsyncFnOnce(&mut TestCluster, &Client),
) {
    let mut spec = create_spec(node_count);
    (spec.settings.retention, spec.settings.history_size) = (Duration::ZERO, Default::default());
    run_unstarted(seed, spec, async |cluster| {
        cluster.start_nodes(0..node_count).await;
        let client = cluster.connect_client().await;
        cluster.wait_until_ready().await;
        scenario(cluster, &client).await;
        client.close().await;
        let client = cluster.connect_client().await;
        remove_entries(&client, "").await;
        wait_until_resolved(async || {
            let count = count_stored_files(&client).await;
            (count > 0).then(|| format!("{count} files are still stored"))
        })
        .await;
    });
}

async fn remove_entries(client: &Client, directory: &str) {
    for tag in client.list_directory_tags(&format!("{directory}/")).await.unwrap() {
        client.remove_directory_tag(&format!("{directory}/"), &tag.name).await.unwrap();
    }
    let entries = client.list(&format!("{directory}/")).await.unwrap();
    join_all(entries.into_iter().map(async |entry| {
        let path = format!("{directory}/{}", entry.name);
        if entry.kind == piecelog_client::EntryKind::Directory {
            Box::pin(remove_entries(client, &path)).await;
        }
        client.remove(&path).await.unwrap();
    }))
    .await;
}

pub async fn count_stored_files(client: &Client) -> usize {
    let mut count = 0;
    for group in client.router().get_map().list_log_groups() {
        let mut next_start = Some(FileId(0));
        while let Some(start) = next_start {
            let (request, deadline) =
                (ListStoredFiles { group, start }, Instant::now() + Duration::from_secs(60));
            let page = client.router().call_group(group, &request, deadline).await.unwrap();
            (count, next_start) = (count + page.files.len(), page.next_start);
        }
    }
    count
}

pub async fn write_text(client: &Client, path: &str, text: &str) {
    let file = client.create(path, true).await.unwrap();
    file.write(0, text.to_owned().into()).await.unwrap();
}

pub async fn read_path(client: &Client, path: &str) -> Result<String, ErrorKind> {
    let read = async { client.pin(path).await?.read(0, 1 << 20).await };
    read.await.map(|data| String::from_utf8(data.into()).unwrap()).map_err(|error| error.kind)
}

/// Describes all that a clone or a restore must reproduce of the tree at `path`.
async fn describe_tree(client: &Client, path: &str) -> BTreeMap<String, String> {
    client.add_directory_tag(path, create_tag("description")).await.unwrap();
    let tree = client.open_tree(path, VersionSelector::Latest).await.unwrap();
    let mut descriptions = BTreeMap::new();
    for (path, entry) in tree.walk().await.unwrap() {
        let data = match tree.attach_snapshot(&entry) {
            Ok(snapshot) => snapshot.read(0, 100).await.unwrap(),
            Err(_) => Default::default(),
        };
        let inode = entry.inode;
        let fields = (inode.kind.get_name(), inode.mode, inode.link_count, entry.details, data);
        descriptions.insert(path, format!("{fields:?}"));
    }
    client.remove_directory_tag(path, "description").await.unwrap();
    descriptions
}

async fn create_run(client: &Client) {
    for name in ["changed", "removed", "renamed", "replaced", "tiles/0", "tiles/1", "unchanged"] {
        write_text(client, &format!("/run/{name}"), name).await;
    }
    client.create_directory("/run/empty", false).await.unwrap();
    client.create_symbolic_link("../changed", "/run/tiles/link").await.unwrap();
    client.create_symbolic_link("../outside", "/run/escape").await.unwrap();
    client.create_hard_link("/run/removed", "/run/tiles/hard").await.unwrap();
    set_mode(client, "/run/tiles", 0o550).await;
    set_attribute(client, "/run/removed", "user.units").await;
}

async fn change_run(client: &Client) {
    write_text(client, "/run/changed", "CHANGED").await;
    write_text(client, "/run/new/file", "new").await;
    write_text(client, "/next", "next").await;
    client.rename("/next", "/run/replaced", true).await.unwrap();
    client.rename("/run/renamed", "/run/moved", false).await.unwrap();
    for name in ["removed", "tiles/hard", "tiles/1", "empty"] {
        client.remove(&format!("/run/{name}")).await.unwrap();
    }
    write_text(client, "/run/tiles/1/file", "in a directory").await;
    set_mode(client, "/run/tiles", 0o700).await;
    set_attribute(client, "/run/tiles/0", "user.later").await;
    sleep(Duration::from_secs(30)).await;
}

async fn set_mode(client: &Client, path: &str, mode: u16) {
    let (location, changes) = (
        Location::parse(path).unwrap(),
        AttributeChanges { mode: Some(mode), ..Default::default() },
    );
    client.change_namespace(NamespaceChange::SetAttributes { location, changes }).await.unwrap();
}

async fn set_attribute(client: &Client, path: &str, name: &str) {
    let change = ExtendedAttributeChange {
        name: name.into(),
        value: Some("K".into()),
        ..Default::default()
    };
    let location = Location::parse(path).unwrap();
    client
        .change_namespace(NamespaceChange::SetExtendedAttribute { location, change })
        .await
        .unwrap();
}

fn get_kind<T>(result: Result<T>) -> Result<(), ErrorKind> {
    result.map(drop).map_err(|error| error.kind)
}

#[test]
fn a_tag_is_readable_after_its_files_change_and_all_nodes_restart() {
    run_tag_scenario(1, 3, async |cluster, client| {
        create_run(client).await;
        let version = client.add_directory_tag("/run", create_tag("step-1")).await.unwrap();
        change_run(client).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        client.rename("/run", "/cycle", false).await.unwrap();
        for selector in ["step-1", "step-*", &version.to_string()] {
            for name in ["changed", "removed", "renamed", "replaced", "tiles/1"] {
                assert_eq!(
                    read_path(client, &format!("/cycle@{selector}/{name}")).await.unwrap(),
                    name
                );
            }
        }
        assert_eq!(read_path(client, "/cycle@step-1/tiles/link").await.unwrap(), "changed");
        assert_eq!(client.read_link("/cycle@step-1/tiles/link").await.unwrap(), "../changed");
        assert_eq!(client.stat("/cycle@step-1/removed").await.unwrap().size, 7);
        let entries = client.list("/cycle@step-1/tiles").await.unwrap();
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| &entry.name)),
            ["0", "1", "hard", "link"]
        );
        for (path, expected) in [
            ("step-1/new/file", ErrorKind::NotFound),
            ("step-1/tiles", ErrorKind::IsADirectory),
            ("step-1/changed/below", ErrorKind::NotADirectory),
            ("step-1/escape", ErrorKind::InvalidArgument),
            ("step-2/changed", ErrorKind::VersionNotFound),
        ] {
            assert_eq!(read_path(client, &format!("/cycle@{path}")).await, Err(expected), "{path}");
        }
        assert_eq!(
            get_kind(client.create("/cycle@step-1/file", true).await),
            Err(ErrorKind::InvalidArgument)
        );
        client.remove_directory_tag("/cycle", "step-1").await.unwrap();
        assert_eq!(
            read_path(client, &format!("/cycle@{version}/changed")).await,
            Err(ErrorKind::VersionExpired)
        );
    });
}

#[test]
fn a_clone_and_a_restore_equal_the_tag_and_a_diff_lists_the_changes() {
    run_tag_scenario(1, 3, async |_, client| {
        use DifferenceKind::{Added, Modified, Removed};
        create_run(client).await;
        let expected = describe_tree(client, "/run").await;
        client.add_directory_tag("/run", create_tag("a")).await.unwrap();
        let tree = client.open_tagged_path("/run@a").await.unwrap();
        assert_eq!(tree.diff(None).await.unwrap(), []);
        change_run(client).await;
        client.add_directory_tag("/run", create_tag("b")).await.unwrap();
        for new in [None, Some("/run"), Some("/run@b")] {
            let differences = tree.diff(new).await.unwrap();
            assert_eq!(
                Vec::from_iter(
                    differences.iter().map(|difference| (&*difference.path, difference.kind))
                ),
                [
                    ("changed", Modified),
                    ("empty", Removed),
                    ("moved", Added),
                    ("new", Added),
                    ("new/file", Added),
                    ("removed", Removed),
                    ("renamed", Removed),
                    ("replaced", Modified),
                    ("tiles", Modified),
                    ("tiles/0", Modified),
                    ("tiles/1", Modified),
                    ("tiles/1/file", Added),
                    ("tiles/hard", Removed)
                ]
            );
        }
        tree.clone_to("/copies/run").await.unwrap();
        assert_eq!(get_kind(tree.clone_to("/copies/run").await), Err(ErrorKind::AlreadyExists));
        let survivor = client.open("/run/unchanged").await.unwrap();
        tree.restore(false).await.unwrap();
        assert_eq!(describe_tree(client, "/run").await, expected);
        assert_eq!(survivor.stat().await.unwrap().version, Version(1));
        tree.restore(true).await.unwrap();
        assert_eq!(get_kind(survivor.append("late".into()).await), Err(ErrorKind::Fenced));
        client.remove_directory_tag("/run", "a").await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_eq!(describe_tree(client, "/run").await, expected);
        assert_eq!(describe_tree(client, "/copies/run").await, expected);
        client.empty_trash("/run").await.unwrap();
    });
}

#[test]
fn a_tag_has_the_buffered_writes_of_other_clients() {
    run_tag_scenario(1, 3, async |cluster, client| {
        let (writer, _) = connect_machine(cluster, "writer").await;
        let files = (0..40).map(async |index| {
            let file = writer.create(&format!("/run/{index}"), false).await?;
            let buffered = BufferedFile::new(&file, |_| {});
            for text in ["a", "b"] {
                buffered.write_chunks(&file, None, &[text.into()]).await?;
            }
            Result::<_>::Ok(buffered)
        });
        let _files = try_join_all(files).await.unwrap();
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        assert_eq!(writer.get_write_back_statistics().recall_count, 40);
        for index in 0..40 {
            assert_eq!(read_path(client, &format!("/run@step/{index}")).await.unwrap(), "ab");
        }
    });
}

#[test]
fn a_tag_expires_by_the_time_with_a_leader_and_keeps_its_directory_until_then() {
    run_tag_scenario(1, 3, async |cluster, client| {
        write_text(client, "/run/file", "data").await;
        let tag = NewTag { ttl: Some(Duration::from_secs(60)), ..create_tag("step") };
        client.add_directory_tag("/run", tag).await.unwrap();
        client.remove("/run/file").await.unwrap();
        assert_eq!(get_kind(client.remove("/run").await), Err(ErrorKind::DirectoryNotEmpty));
        sleep(Duration::from_secs(45)).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        sleep(Duration::from_secs(100)).await;
        cluster.start_nodes(0..3).await;
        let ttl = client.list_directory_tags("/run").await.unwrap()[0].ttl.unwrap();
        assert!((10..=25).contains(&ttl.as_secs()), "{ttl:?}");
        sleep(ttl - Duration::from_secs(1)).await;
        assert_eq!(read_path(client, "/run@step/file").await.unwrap(), "data");
        sleep(Duration::from_secs(2)).await;
        assert_eq!(client.list_directory_tags("/run").await.unwrap(), []);
    });
}

#[test]
fn a_collective_tag_gives_all_ranks_one_result() {
    run_tag_scenario(1, 3, async |cluster, client| {
        write_text(client, "/run/0", "").await;
        let report = async |rank, rank_count, seconds| {
            let timeout = Some(Duration::from_secs(seconds));
            let result = client
                .add_collective_directory_tag("/run", create_tag("step"), rank, rank_count, timeout)
                .await;
            result.map_err(|error| error.kind)
        };
        assert_eq!(
            join_all([report(0, 3, 100), report(2, 3, 1)]).await,
            [Err(ErrorKind::WaitTimeout); 2]
        );
        assert_eq!(
            join_all([report(0, 3, 100), report(0, 3, 100)]).await,
            [Err(ErrorKind::Conflict); 2]
        );
        assert_eq!(
            join_all([report(0, 3, 100), report(1, 2, 100)]).await,
            [Err(ErrorKind::Conflict); 2]
        );
        assert_eq!(report(3, 3, 100).await, Err(ErrorKind::InvalidArgument));
        let abandoned = timeout(Duration::from_secs(1), report(1, 3, 100));
        assert_eq!(tokio::join!(report(0, 3, 100), abandoned).0, Err(ErrorKind::Unavailable));
        assert_eq!(client.list_directory_tags("/run").await.unwrap(), []);

        let leader = crate::intents::find_root_leader(cluster, client).await;
        let ranks = (0..50).map(async |rank| {
            sleep(Duration::from_secs(rank.into())).await;
            write_text(client, &format!("/run/{rank}"), "complete").await;
            report(rank, 50, 100).await.unwrap()
        });
        let fail_over = async {
            sleep(Duration::from_secs(20)).await;
            cluster.cut_power(leader);
        };
        let (versions, waited, ()) =
            tokio::join!(join_all(ranks), client.wait_for_path("/run@st*", None), fail_over);
        assert_eq!(versions, [waited.unwrap(); 50]);
        assert_eq!(read_path(client, "/run@step/49").await.unwrap(), "complete");
        cluster.start_nodes([leader]).await;
    });
}

#[test]
fn a_wait_ends_as_soon_as_a_directory_exists_and_has_the_tag() {
    run_tag_scenario(1, 3, async |_, client| {
        let publish = async {
            sleep(Duration::from_secs(1)).await;
            write_text(client, "/run/file", "data").await;
            client.add_directory_tag("/run", create_tag("other")).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            (client.add_directory_tag("/run", create_tag("step-1")).await.unwrap(), Instant::now())
        };
        let ((version, tag_time), waited) =
            tokio::join!(publish, client.wait_for_path("/run@step-*", None));
        assert!(waited == Ok(version) && tag_time.elapsed() < Duration::from_millis(100));
        let short = Some(Duration::from_secs(1));
        let next =
            client.wait_for_directory_tag("/run", VersionSelector::Latest, version.next(), short);
        assert_eq!(get_kind(next.await), Err(ErrorKind::WaitTimeout));
    });
}
