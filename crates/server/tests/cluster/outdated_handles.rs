//! Handles, paths and version numbers that have become outdated.

use std::time::Duration;

use piecelog_proto::log::VersionSelector;
use piecelog_proto::{ErrorKind, Version};
use tokio::time::sleep;

use crate::fixture::run_cluster;
use crate::log_service::create_tag;

#[test]
fn fenced_handle_removes_no_tag_and_changes_no_retention() {
    run_cluster(3, async |_, client| {
        let old_handle = client.create("/file", false).await.unwrap();
        old_handle.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
        let file = client.open("/file").await.unwrap();
        file.restore(VersionSelector::Latest, true).await.unwrap();
        let removal = old_handle.remove_tag("step").await.map(drop);
        for result in [removal, old_handle.set_retention(Some(Duration::ZERO), None).await] {
            assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::Fenced));
        }
        assert_ne!(file.get_retention().await.unwrap().window, Duration::ZERO);
        assert_eq!(file.remove_tag("step").await, Ok(Version(0)));
    });
}

#[test]
fn wait_for_an_expired_version_returns_its_number() {
    run_cluster(3, async |_, client| {
        let file = client.open("/sentinel").await.unwrap();
        file.set_retention(Some(Duration::ZERO), Some(0)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let selector = VersionSelector::Number(Version(0));
        assert_eq!(file.wait_for_version(selector.clone(), None).await, Ok(Version(0)));
        let result = file.pin(selector).await.map(drop);
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::VersionExpired));
    });
}

#[test]
fn path_selects_no_version_that_its_file_got_after_a_replacement() {
    run_cluster(3, async |cluster, client| {
        let old_file = client.create("/file", false).await.unwrap();
        old_file.add_tag(create_tag("step"), VersionSelector::Latest).await.unwrap();
        client.create("/new", false).await.unwrap();
        let machine = cluster.simulation.add_machine("reader");
        let environment = std::mem::replace(&mut cluster.environment, machine.start_process());
        let reader = cluster.connect_client().await;
        cluster.environment = environment;
        reader.pin("/file").await.unwrap();

        // The reader's lookups arrive after 1 s, and its next requests after 3 s.
        cluster.simulation.network.set_added_latency(machine.host(), Duration::from_secs(1));
        let replace_file = async {
            sleep(Duration::from_millis(1500)).await;
            client.rename("/new", "/file", true).await.unwrap();
            client.restore_from_trash("/file", Some("/old"), None).await.unwrap();
            old_file.truncate(7).await.unwrap();
        };
        let path_status = piecelog_admin::get_path_status(&reader, "/file");
        let (status, snapshot, path_status, ()) =
            futures::join!(reader.stat("/file"), reader.pin("/file"), path_status, replace_file);
        assert_eq!(path_status.unwrap().file.unwrap().latest_version, Version(0));
        assert_eq!(
            (status.unwrap().version, snapshot.unwrap().version()),
            (Version(0), Version(0))
        );
    });
}
