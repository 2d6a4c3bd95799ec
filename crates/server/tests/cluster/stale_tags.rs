//! Stale reads of a tag that has changed since the state of the only running replica, or of the reader.

use std::time::Duration;

use piecelog_client::File;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ErrorKind, Version};
use tokio::time::sleep;

use crate::fixture::run_cluster;
use crate::log_service::create_tag;

const SELECTORS: [&str; 2] = ["published", "step-*"];

async fn select_tag(file: &File, name: &str, allow_stale: bool) -> Result<Version, ErrorKind> {
    let result = file.open_unpinned(VersionSelector::Tag(name.into()), allow_stale).await;
    result.map(|snapshot| snapshot.version()).map_err(|error| error.kind)
}

async fn publish_version(file: &File, version: u64) {
    for name in ["published".into(), format!("step-{version}")] {
        let tag = NewTag { replace: true, ..create_tag(&name) };
        file.add_tag(tag, VersionSelector::Number(Version(version))).await.unwrap();
    }
}

#[test]
fn a_stale_read_returns_no_version_that_was_withdrawn_before_an_earlier_read() {
    for name in SELECTORS {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            for _ in 0..3 {
                file.truncate(0).await.unwrap();
            }
            publish_version(&file, 2).await;
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            publish_version(&file, 1).await;
            file.remove_tag("step-2").await.unwrap();
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            assert_eq!(select_tag(&reader, name, false).await, Ok(Version(1)));
            sleep(Duration::from_secs(2)).await;
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            assert_eq!(select_tag(&reader, name, true).await, Err(ErrorKind::Unavailable));
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_stale_read_of_a_step_that_followed_an_earlier_read_needs_no_majority() {
    for name in SELECTORS {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            publish_version(&file, file.truncate(0).await.unwrap().0).await;
            assert_eq!(select_tag(&reader, name, false).await, Ok(Version(1)));
            sleep(Duration::from_secs(2)).await;
            publish_version(&file, file.truncate(0).await.unwrap().0).await;
            sleep(Duration::from_secs(2)).await;
            (1..3).for_each(|index| cluster.cut_power(index));
            for _ in 0..2 {
                assert_eq!(select_tag(&reader, name, true).await, Ok(Version(2)));
            }
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_stale_read_returns_no_tag_whose_absence_was_observed() {
    // Without `absent_name`, the reader observes the absence in a listing.
    for (absent_name, name) in
        [(None, "step-1"), (None, "step-*"), (Some("step-1"), "step-*"), (Some("step-*"), "step-1")]
    {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            publish_version(&file, file.truncate(0).await.unwrap().0).await;
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            file.remove_tag("step-1").await.unwrap();
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            if let Some(absent_name) = absent_name {
                let result = select_tag(&reader, absent_name, false).await;
                assert_eq!(result, Err(ErrorKind::VersionNotFound));
            } else {
                assert_eq!(reader.list_tags().await.unwrap().len(), 1);
            }
            sleep(Duration::from_secs(2)).await;
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            assert_eq!(select_tag(&reader, name, true).await, Err(ErrorKind::Unavailable));
            assert_eq!(reader.read_stale(0, 0).await.unwrap().version, Version(1));
            let new_reader = cluster.connect_client().await.open_stale("/file").await.unwrap();
            assert_eq!(select_tag(&new_reader, "published", true).await, Ok(Version(1)));
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn stale_reads_of_several_advanced_tags_need_no_majority() {
    run_cluster(3, async move |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        reader.list_tags().await.unwrap();
        for name in SELECTORS {
            assert_eq!(select_tag(&reader, name, false).await, Ok(Version(1)));
        }
        sleep(Duration::from_secs(2)).await;
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        sleep(Duration::from_secs(2)).await;
        (1..3).for_each(|index| cluster.cut_power(index));
        for name in ["published", "step-2", "step-*", "published"] {
            assert_eq!(select_tag(&reader, name, true).await, Ok(Version(2)), "{name}");
        }
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_stale_read_is_not_older_than_an_earlier_stale_read_of_another_replica() {
    run_cluster(3, async move |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        assert_eq!(select_tag(&reader, "step-1", false).await, Ok(Version(1)));
        sleep(Duration::from_secs(2)).await;
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(0).await;
        publish_version(&file, 1).await;
        sleep(Duration::from_secs(2)).await;
        cluster.cut_power(1);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(select_tag(&reader, "published", true).await, Ok(Version(1)));
        sleep(Duration::from_secs(2)).await;
        cluster.cut_power(2);
        cluster.start_nodes([0]).await;
        assert_eq!(select_tag(&reader, "published", true).await, Err(ErrorKind::Unavailable));
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_stale_read_returns_no_tag_that_a_version_listing_lacked() {
    run_cluster(3, async move |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(0).await;
        file.remove_tag("step-1").await.unwrap();
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        assert_eq!(reader.list_versions(None, 1).await.unwrap()[0].tags, ["published"]);
        (1..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([0]).await;
        let result = select_tag(&reader, "step-1", true).await;
        assert!(result.is_err(), "a stale read returned the removed tag: {result:?}");
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_stale_read_returns_no_tag_that_an_overlapping_pattern_lacked() {
    run_cluster(3, async move |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(0).await;
        file.remove_tag("step-1").await.unwrap();
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        assert_eq!(select_tag(&reader, "*-1", false).await, Err(ErrorKind::VersionNotFound));
        (1..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([0]).await;
        let result = select_tag(&reader, "step-*", true).await;
        assert!(result.is_err(), "a stale read returned the removed tag: {result:?}");
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_stale_read_of_a_pattern_needs_no_majority_after_a_poll_of_the_next_step() {
    run_cluster(3, async move |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        publish_version(&file, file.truncate(0).await.unwrap().0).await;
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        assert_eq!(select_tag(&reader, "step-*", false).await, Ok(Version(1)));
        assert_eq!(select_tag(&reader, "step-2", false).await, Err(ErrorKind::VersionNotFound));
        sleep(Duration::from_secs(2)).await;
        (1..3).for_each(|index| cluster.cut_power(index));
        let result = select_tag(&reader, "step-*", true).await;
        assert_eq!(result, Ok(Version(1)), "the pattern needs a majority");
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_stale_read_returns_no_tag_that_a_failed_call_lacked() {
    for call in ["wait_for_version", "remove_tag", "add_tag"] {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            publish_version(&file, file.truncate(0).await.unwrap().0).await;
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            file.remove_tag("step-1").await.unwrap();
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            let (selector, timeout) =
                (VersionSelector::Tag("step-1".into()), Duration::from_secs(1));
            let result = match call {
                "wait_for_version" => reader.wait_for_version(selector, Some(timeout)).await,
                "remove_tag" => reader.remove_tag("step-1").await,
                _ => reader.add_tag(create_tag("copy"), selector).await,
            };
            result.unwrap_err();
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            let result = select_tag(&reader, "step-*", true).await;
            assert_eq!(result, Err(ErrorKind::Unavailable), "{call}");
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_stale_read_returns_no_version_that_a_refused_tag_has_excluded() {
    for uses_path in [false, true] {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            for _ in 0..2 {
                file.truncate(0).await.unwrap();
            }
            publish_version(&file, 1).await;
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            publish_version(&file, 2).await;
            let reading_client = cluster.connect_client().await;
            let (reader, tag) =
                (reading_client.open("/file").await.unwrap(), create_tag("published"));
            let result = if uses_path {
                reading_client.add_tag("/file@1", tag).await
            } else {
                reader.add_tag(tag, VersionSelector::Number(Version(1))).await
            };
            assert_eq!(result.unwrap_err().kind, ErrorKind::AlreadyExists);
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            assert_eq!(select_tag(&reader, "published", true).await, Err(ErrorKind::Unavailable));
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_stale_read_respects_the_version_that_an_overlapping_pattern_has_selected() {
    for (old_version, new_version) in [(1, 2), (2, 1)] {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            let move_tag = async |version| {
                let tag = NewTag { replace: true, ..create_tag("step-final") };
                file.add_tag(tag, VersionSelector::Number(Version(version))).await.unwrap();
            };
            for _ in 0..2 {
                file.truncate(0).await.unwrap();
            }
            move_tag(old_version).await;
            sleep(Duration::from_secs(2)).await;
            cluster.shut_down_node(0).await;
            move_tag(new_version).await;
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            assert_eq!(select_tag(&reader, "*-final", false).await, Ok(Version(new_version)));
            (1..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            assert_eq!(select_tag(&reader, "step-*", true).await, Err(ErrorKind::Unavailable));
            cluster.start_nodes(1..3).await;
        });
    }
}

#[test]
fn a_current_replica_needs_no_majority_after_listings_and_many_failed_reads() {
    for name in ["step-*", "step-1", "step-2"] {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/file", false).await.unwrap();
            for _ in 0..2 {
                publish_version(&file, file.truncate(0).await.unwrap().0).await;
            }
            file.truncate(0).await.unwrap();
            let reader = cluster.connect_client().await.open("/file").await.unwrap();
            assert_eq!(reader.list_versions(None, 1).await.unwrap()[0].version, Version(3));
            assert_eq!(select_tag(&reader, "s*-1", false).await, Ok(Version(1)));
            let absent_steps = (3..40).map(|step| format!("step-{step}"));
            for selector in absent_steps.chain(["*-final".into(), "step-3-*".into()]) {
                let result = select_tag(&reader, &selector, false).await;
                assert_eq!(result, Err(ErrorKind::VersionNotFound));
            }
            sleep(Duration::from_secs(2)).await;
            (1..3).for_each(|index| cluster.cut_power(index));
            let expected = Version(if name == "step-1" { 1 } else { 2 });
            assert_eq!(select_tag(&reader, name, true).await, Ok(expected), "{name}");
            cluster.start_nodes(1..3).await;
        });
    }
}
