//! What the trash keeps through pauses, open files and links, and how a restoration reports failures.

use std::time::Duration;

use piecelog_client::{Client, File, NewTag, TrashPolicy, VersionSelector};
use piecelog_proto::ErrorKind;
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::quota::QuotaLimits;
use tokio::time::sleep;

use crate::fixture::{call_root, read_text, run_cluster, wait_until_resolved};
use crate::log_service::create_tag;
use crate::namespace::fail_root_leaders;

const RETENTION: Duration = Duration::from_secs(100);

async fn protect_directory(client: &Client, path: &str) {
    client.create_directory(path, false).await.unwrap();
    let policy = TrashPolicy { retention: RETENTION, all_files: true };
    client.set_trash_policy(path, Some(policy)).await.unwrap();
}

async fn create_file(client: &Client, path: &str) -> File {
    let file = client.create(path, false).await.unwrap();
    file.append("data".into()).await.unwrap();
    file
}

async fn hold_files(client: &Client, revision: u64, files: &[&File]) {
    let files = files.iter().map(|file| file.key()).collect();
    call_root(client, HoldFiles { holder: 1, revision, files, ..Default::default() })
        .await
        .unwrap();
}

async fn get_restoration_error(client: &Client, path: &str) -> ErrorKind {
    client.restore_from_trash(path, None, None).await.unwrap_err().kind
}

#[test]
fn a_pause_of_all_nodes_expires_neither_directory_tags_nor_the_trash() {
    run_cluster(3, async |cluster, client| {
        protect_directory(client, "/run").await;
        create_file(client, "/run/grid").await;
        client
            .add_directory_tag("/run", NewTag { ttl: Some(RETENTION), ..create_tag("step") })
            .await
            .unwrap();
        client.remove("/run/grid").await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.machines.iter().for_each(|machine| machine.pause_process());
        sleep(RETENTION * 2).await;
        cluster.machines.iter().for_each(|machine| machine.resume_process());
        let count_items = async || {
            let tags = client.list_directory_tags("/run").await.unwrap();
            tags.len() + client.list_trash("/run").await.unwrap().len()
        };
        sleep(RETENTION / 2).await;
        assert_eq!(count_items().await, 2);
        sleep(RETENTION).await;
        assert_eq!(count_items().await, 0);
    });
}

#[test]
fn a_held_file_stays_in_the_trash_if_it_had_a_tag_at_its_removal() {
    run_cluster(3, async |_, client| {
        let file = create_file(client, "/grid").await;
        let tag = NewTag { ttl: Some(Duration::from_secs(2)), ..create_tag("step") };
        file.add_tag(tag, VersionSelector::Latest).await.unwrap();
        hold_files(client, 1, &[&file]).await;
        client.remove("/grid").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(client.list_trash("/").await.unwrap()[0].summary.tag_count, 0);
        hold_files(client, 2, &[]).await;
        sleep(Duration::from_secs(5)).await;
        client.restore_from_trash("/grid", None, None).await.unwrap();
        file.append("!".into()).await.unwrap();
        assert_eq!(read_text(&file).await.unwrap(), "data!");
    });
}

#[test]
fn a_hold_lets_only_mounts_change_a_removed_or_replaced_file() {
    run_cluster(3, async |cluster, mount| {
        let (environment, access) = (cluster.environment.clone(), cluster.configs.client.clone());
        let client = &Client::connect(environment, access, Default::default()).await.unwrap();
        let cases = [(false, false), (false, true), (true, false), (true, true)];
        for (revision, (is_replaced, is_tagged)) in (1..).zip(cases) {
            let path = format!("/{revision}");
            let file = create_file(client, &path).await;
            if is_tagged {
                file.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
            }
            let mounted_file = mount.open(&path).await.unwrap();
            hold_files(client, revision, &[&file]).await;
            create_file(client, &format!("{path}.new")).await;
            match is_replaced {
                true => client.rename(&format!("{path}.new"), &path, true).await.unwrap(),
                false => client.remove(&path).await.unwrap(),
            }
            // The results are those of a file that nobody holds.
            let expected = (!is_replaced || !is_tagged).then_some(ErrorKind::NotFound);
            assert_eq!(file.append("x".into()).await.err().map(|error| error.kind), expected);
            let result = file.append(vec![0; 1 << 20].into()).await;
            assert_eq!(result.err().map(|error| error.kind), expected);
            assert_eq!(file.remove_tag("step").await.err().map(|error| error.kind), expected);
            mounted_file.append("y".into()).await.unwrap();
            if is_tagged {
                client.restore_from_trash(&path, Some(&format!("{path}.old")), None).await.unwrap();
                file.append("z".into()).await.unwrap();
            }
        }
    });
}

#[test]
fn a_directory_returns_with_its_links_and_empty_directories() {
    run_cluster(3, async |cluster, client| {
        protect_directory(client, "/run").await;
        for path in ["/run/grid", "/run/input", "/run/last"] {
            create_file(client, path).await;
        }
        for (source, path) in
            [("/run/grid", "/run/restart/grid"), ("/run/input", "/input"), ("/run/last", "/last")]
        {
            client.create_hard_link(source, path).await.unwrap();
        }
        client.create_directory("/run/empty/inner", false).await.unwrap();
        // The names need several pages.
        for index in 0..300 {
            client.create_symbolic_link("../grid", &format!("/run/links/{index}")).await.unwrap();
        }
        client.add_directory_tag("/", create_tag("before")).await.unwrap();
        client.remove_tree("/run").await.unwrap();
        client.remove("/last").await.unwrap();
        fail_root_leaders(cluster, client).await;

        assert_eq!(client.restore_from_trash("/run", None, None).await.unwrap().len(), 307);
        assert_eq!(client.restore_from_trash("/last", None, None).await.unwrap(), ["/last"]);
        assert_eq!(client.diff_tree("/@before", None).await.unwrap(), []);
        assert_eq!(get_restoration_error(client, "/run").await, ErrorKind::AlreadyExists);
        client.empty_trash("/run/links").await.unwrap();
        assert_eq!(get_restoration_error(client, "/run/links").await, ErrorKind::NotFound);
        sleep(RETENTION).await;
        wait_until_resolved(async || {
            let kind = get_restoration_error(client, "/run").await;
            (kind != ErrorKind::NotFound).then(|| format!("the restoration gives {kind:?}"))
        })
        .await;
    });
}

#[test]
fn without_a_policy_only_the_names_of_tagged_files_return() {
    run_cluster(3, async |_, client| {
        let file = create_file(client, "/run/a").await;
        file.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
        client.create_hard_link("/run/a", "/run/b").await.unwrap();
        client.create_hard_link("/sentinel", "/run/c").await.unwrap();
        client.create_symbolic_link("a", "/run/d").await.unwrap();
        client.remove_tree("/run").await.unwrap();
        let paths = client.restore_from_trash("/run", Some("/new"), None).await.unwrap();
        assert_eq!(paths, ["/new/a", "/new/b"]);
    });
}

#[test]
fn a_restoration_continues_after_a_failed_file_and_reports_its_changes() {
    run_cluster(3, async |_, client| {
        protect_directory(client, "/run").await;
        for index in 0..100 {
            create_file(client, &format!("/run/tiles/{index}")).await;
        }
        for path in ["/run/log/0", "/run/limited/0"] {
            create_file(client, path).await;
        }
        client.remove_tree("/run").await.unwrap();
        create_file(client, "/run/log").await;
        client.create_directory("/run/limited", false).await.unwrap();
        let limits = QuotaLimits { max_bytes: Some(1), ..Default::default() };
        client.set_quota("/run/limited", limits).await.unwrap();

        assert_eq!(get_restoration_error(client, "/run").await, ErrorKind::OutcomeUnknown);
        assert_eq!(client.list("/run/tiles").await.unwrap().len(), 100);
        assert_eq!(get_restoration_error(client, "/run").await, ErrorKind::QuotaExceeded);
        let limits = QuotaLimits { max_bytes: Some(9), ..Default::default() };
        client.set_quota("/run/limited", limits).await.unwrap();
        assert_eq!(
            client.restore_from_trash("/run", None, None).await.unwrap(),
            ["/run/limited/0"]
        );
    });
}

#[test]
fn a_restoration_follows_no_symbolic_link_below_its_path() {
    run_cluster(3, async |_, client| {
        protect_directory(client, "/run").await;
        client.create_directory("/other", false).await.unwrap();
        client.create_directory("/run/out/empty", false).await.unwrap();
        create_file(client, "/run/out/grid").await;
        client.remove_tree("/run/out").await.unwrap();
        client.create_symbolic_link("../other", "/run/out").await.unwrap();
        assert_eq!(get_restoration_error(client, "/run/out").await, ErrorKind::NotADirectory);
        client.restore_from_trash("/run", None, None).await.unwrap_err();
        client.remove_tree("/run").await.unwrap();

        assert_eq!(
            client.restore_from_trash("/run", None, None).await.unwrap(),
            ["/run", "/run/out"]
        );
        assert_eq!(get_restoration_error(client, "/run").await, ErrorKind::AlreadyExists);
        assert_eq!(client.list("/other").await.unwrap().len(), 0);
        client.restore_from_trash("/run/out/grid", Some("/run/out/copy"), None).await.unwrap();
        client.restore_from_trash("/run/out/empty", Some("/run/out/new"), None).await.unwrap();
        assert_eq!(client.list("/other").await.unwrap().len(), 2);
    });
}

#[test]
fn a_newer_file_displaces_an_older_file_at_its_parent_path() {
    run_cluster(3, async |_, client| {
        protect_directory(client, "/run").await;
        create_file(client, "/run/out").await;
        client.remove("/run/out").await.unwrap();
        create_file(client, "/run/out/grid").await;
        client.remove_tree("/run").await.unwrap();
        assert_eq!(client.restore_from_trash("/run", None, None).await.unwrap(), ["/run/out/grid"]);
        assert_eq!(client.list_trash("/run").await.unwrap()[0].path, "/run/out");
    });
}

#[test]
fn each_hard_link_returns_with_the_restoration_of_its_directory() {
    run_cluster(3, async |_, client| {
        let file = create_file(client, "/a/grid").await;
        file.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
        client.create_hard_link("/a/grid", "/b/grid").await.unwrap();
        for path in ["/a", "/b"] {
            client.remove_tree(path).await.unwrap();
        }
        for path in ["/a", "/b"] {
            let paths = client.restore_from_trash(path, None, None).await.unwrap();
            assert_eq!(paths, [format!("{path}/grid")]);
            assert_eq!(client.open(&paths[0]).await.unwrap().key(), file.key());
        }
    });
}
