//! Selectors together with symbolic links, final slashes and names that contain `@`.

use std::time::Duration;

use piecelog_client::{Client, VersionSelector};
use piecelog_proto::ErrorKind;
use tokio::time::{Instant, sleep};

use crate::directory_tags::{read_path, run_tag_scenario, write_text};
use crate::log_service::create_tag;

/// Creates `directory/grid` with `text`, and gives both the tag `step`.
async fn create_run(client: &Client, directory: &str, text: &str) {
    let path = format!("{directory}/grid");
    write_text(client, &path, text).await;
    client.add_tag(&path, create_tag("step")).await.unwrap();
    client.add_directory_tag(directory, create_tag("step")).await.unwrap();
    write_text(client, &path, "live").await;
}

async fn remove_file_tag(client: &Client, path: &str) {
    client.open(path).await.unwrap().remove_tag("step").await.unwrap();
}

#[test]
fn a_path_that_has_led_to_a_tag_through_links_is_never_absent() {
    run_tag_scenario(1, 3, async |_, client| {
        create_run(client, "/runs/7", "data").await;
        remove_file_tag(client, "/runs/7/grid").await;
        let links = [("runs/7", "/removed"), ("runs/7", "/inner"), ("inner", "/outer")];
        let more_links = [("runs", "/parent"), ("runs/7", "/dangling"), ("runs/7@step", "/pinned")];
        for (target, path) in links.into_iter().chain(more_links) {
            client.create_symbolic_link(target, path).await.unwrap();
        }
        let assert_expired = async |top: &str| {
            let result = read_path(client, &format!("{top}/grid")).await;
            assert_eq!(result, Err(ErrorKind::VersionExpired), "{top}");
        };
        for (link, top) in [
            ("/removed", "/removed@step"),
            ("/inner", "/outer@step"),
            ("/parent", "/parent/7@step"),
        ] {
            assert_eq!(read_path(client, &format!("{top}/grid")).await.unwrap(), "data");
            client.remove(link).await.unwrap();
            assert_expired(top).await;
        }
        client.remove("/outer").await.unwrap();
        assert_expired("/outer@step").await;
        client.rename("/runs", "/finished", false).await.unwrap();
        assert_expired("/dangling@step").await;
        assert_expired("/pinned").await;
        assert_eq!(read_path(client, "/removed@other/grid").await, Err(ErrorKind::NotFound));
    });
}

async fn rename_directory_of_link(client: &Client) {
    create_run(client, "/runs/7", "data").await;
    remove_file_tag(client, "/runs/7/grid").await;
    client.create_symbolic_link("7", "/runs/latest").await.unwrap();
    assert_eq!(read_path(client, "/runs/latest@step/grid").await.unwrap(), "data");
    client.rename("/runs", "/finished", false).await.unwrap();
}

#[test]
fn a_former_path_of_a_tag_through_a_link_in_a_renamed_directory_is_not_absent() {
    run_tag_scenario(1, 3, async |_, client| {
        rename_directory_of_link(client).await;
        let result = read_path(client, "/runs/latest@step/grid").await;
        assert_eq!(result, Err(ErrorKind::VersionExpired));
        assert_eq!(read_path(client, "/runs/user@host/grid").await, Err(ErrorKind::NotFound));
    });
}

#[test]
#[should_panic(expected = "the former path through the moved link looks absent")]
fn a_former_path_of_a_tag_through_a_link_in_a_replaced_directory_is_not_absent() {
    run_tag_scenario(1, 3, async |_, client| {
        rename_directory_of_link(client).await;
        client.create_directory("/runs", false).await.unwrap();
        assert_eq!(
            read_path(client, "/runs/latest@step/grid").await,
            Err(ErrorKind::VersionExpired),
            "the former path through the moved link looks absent"
        );
    });
}

#[test]
fn a_link_to_a_selector_is_read_but_not_changed_through() {
    run_tag_scenario(1, 3, async |_, client| {
        create_run(client, "/run", "data").await;
        client.create_symbolic_link("run@step", "/tree").await.unwrap();
        client.create_symbolic_link("run/grid@step", "/version").await.unwrap();
        for path in ["/tree/grid", "/version"] {
            assert_eq!(read_path(client, path).await.unwrap(), "data");
            assert_eq!(client.wait_for_path(path, None).await.unwrap().0, 1);
        }
        assert_eq!(client.list("/tree").await.unwrap().len(), 1);
        assert_eq!(client.stat("/tree/grid").await.unwrap().version.0, 1);
        assert_eq!(read_path(client, "/tree/absent").await, Err(ErrorKind::NotFound));
        for path in ["/tree/grid", "/run@step/grid"] {
            assert_eq!(client.open(path).await.unwrap_err().kind, ErrorKind::InvalidArgument);
            assert_eq!(client.remove(path).await.unwrap_err().kind, ErrorKind::InvalidArgument);
        }
        client.clone_tree("/tree", "/copy").await.unwrap();
        assert_eq!(read_path(client, "/copy/grid").await.unwrap(), "data");
        client.restore_path("/version", false).await.unwrap();
        assert_eq!(read_path(client, "/run/grid").await.unwrap(), "data");
        remove_file_tag(client, "/run/grid").await;
    });
}

#[test]
fn a_selector_may_follow_a_slash_if_the_directory_has_tags() {
    run_tag_scenario(1, 3, async |_, client| {
        create_run(client, "/run", "data").await;
        remove_file_tag(client, "/run/grid").await;
        assert_eq!(read_path(client, "/run/@step/grid").await.unwrap(), "data");
        client.wait_for_path("/run/@step", Some(Duration::ZERO)).await.unwrap();
        let error = client.create("/run/@step", false).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
        write_text(client, "/run/@types/index", "live").await;
        assert_eq!(read_path(client, "/run/@types/index").await.unwrap(), "live");
        assert_eq!(read_path(client, "/run/@types/@node/index").await, Err(ErrorKind::NotFound));
    });
}

#[test]
fn the_path_of_a_tree_never_names_a_sibling() {
    run_tag_scenario(1, 3, async |_, client| {
        for version in 1..=3 {
            write_text(client, &format!("/model@{version}/grid"), "sibling").await;
        }
        write_text(client, "/model/grid", "tagged").await;
        let version = client.add_directory_tag("/model", create_tag("step")).await.unwrap();
        assert_eq!(read_path(client, &format!("/model@{version}/grid")).await.unwrap(), "tagged");

        write_text(client, &format!("/renamed@{version}/grid"), "sibling").await;
        client.rename("/model", "/renamed", false).await.unwrap();
        let tree = client.open_tree("/renamed", VersionSelector::Latest).await.unwrap();
        let path = format!("{}/grid", tree.tree_path().unwrap());
        assert_eq!(read_path(client, &path).await.unwrap(), "tagged");
    });
}

#[test]
fn a_wait_follows_the_directory_that_takes_its_path() {
    run_tag_scenario(1, 3, async |_, client| {
        client.create_directory("/run", false).await.unwrap();
        client.create_directory("/rerun", false).await.unwrap();
        client.create_symbolic_link("run", "/latest").await.unwrap();
        // The path has had the tag before, which must not end the wait while the path is missing.
        client.add_directory_tag("/run", create_tag("step")).await.unwrap();
        client.remove_directory_tag("/run", "step").await.unwrap();
        let expected = client.add_directory_tag("/rerun", create_tag("step")).await.unwrap();
        let wait = async |path| {
            assert_eq!(client.wait_for_path(path, None).await.unwrap(), expected);
            Instant::now()
        };
        let wait_for_tag = async {
            let selector = VersionSelector::Tag("step".into());
            let tree = client.wait_for_directory_tag("/latest", selector, Default::default(), None);
            assert_eq!(tree.await.unwrap().tag().key.version, expected);
            Instant::now()
        };
        let replace_directory = async {
            sleep(Duration::from_secs(2)).await;
            client.create_symbolic_link("rerun", "/next").await.unwrap();
            client.rename("/next", "/latest", true).await.unwrap();
            let link_time = Instant::now();
            client.rename("/run", "/failed", false).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            client.rename("/rerun", "/run", false).await.unwrap();
            (link_time, Instant::now())
        };
        let (by_path, by_link, by_selector, (link_time, rename_time)) =
            tokio::join!(wait("/run@step"), wait("/latest@step"), wait_for_tag, replace_directory);
        assert!(by_path < rename_time + Duration::from_secs(1));
        assert!(by_link.max(by_selector) < link_time + Duration::from_secs(1));
    });
}
