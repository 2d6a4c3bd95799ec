//! A clone of a tree appears whole or not at all, and a failed one leaves nothing behind.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, DifferenceKind, NewTag, QuotaLimits, TrashPolicy};
use piecelog_proto::ErrorKind;
use tokio::time::{Instant, sleep, timeout};

use crate::directory_tags::{count_stored_files, read_path, run_tag_scenario, write_text};
use crate::fixture::wait_until_resolved;
use crate::lock_holders::{block_links, connect_machine};
use crate::log_service::create_tag;

const FILE_COUNT: usize = 200;

/// Tags `/run`, and creates the directory `/copies`, whose trash keeps all files.
async fn create_tagged_run(client: &Client) {
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/run/{}/{index}", index % 7)));
    join_all(paths.iter().map(|path| write_text(client, path, "data"))).await;
    client.add_directory_tag("/run", create_tag("step")).await.unwrap();
    client.create_directory("/copies", false).await.unwrap();
    let policy = TrashPolicy { all_files: true, ..Default::default() };
    client.set_trash_policy("/copies", Some(policy)).await.unwrap();
}

/// Asserts that `/copies/run` is absent or complete, and returns whether it exists.
async fn check_target(client: &Client) -> bool {
    let exists = client.lookup("/copies/run").await.is_ok();
    if exists {
        // A clone is another file, so each file counts as modified.
        let differences = client.diff_tree("/run@step", Some("/copies/run")).await.unwrap();
        let kinds = Vec::from_iter(differences.iter().map(|difference| difference.kind));
        assert_eq!(kinds, [DifferenceKind::Modified; FILE_COUNT]);
    }
    exists
}

/// Removes a complete clone, and waits until nothing else is left.
async fn wait_for_cleanup(client: &Client) {
    if check_target(client).await {
        client.remove_tree("/copies/run").await.unwrap();
        client.empty_trash("/copies/run").await.unwrap();
    }
    wait_until_resolved(async || {
        let entries = client.list("/copies").await.unwrap();
        let counts = (entries.len(), count_stored_files(client).await);
        (counts != (0, FILE_COUNT)).then(|| format!("entries and stored files: {counts:?}"))
    })
    .await;
    assert_eq!(client.list_trash("/").await.unwrap(), []);
}

async fn measure_clone(cloner: &Client, client: &Client) -> Duration {
    let start_time = Instant::now();
    cloner.clone_tree("/run@step", "/copies/run").await.unwrap();
    let duration = start_time.elapsed();
    assert_eq!(client.list("/copies").await.unwrap().len(), 1);
    assert!(check_target(client).await);
    wait_for_cleanup(client).await;
    duration
}

#[test]
fn a_cancelled_clone_is_whole_or_absent_also_in_a_tag_of_its_parent() {
    run_tag_scenario(1, 3, async |_, client| {
        create_tagged_run(client).await;
        let (duration, mut staged_count) = (measure_clone(client, client).await, 0);
        for index in 1..=10 {
            let clone = client.clone_tree("/run@step", "/copies/run");
            let _ = timeout(duration * index / 10, clone).await;
            sleep(Duration::from_secs(1)).await;
            let exists = check_target(client).await;
            staged_count += usize::from(client.list("/copies").await.unwrap().len() == 2);
            client.add_directory_tag("/copies", create_tag("parent")).await.unwrap();
            let tree = client.open_tagged_path("/copies@parent").await.unwrap();
            assert_eq!(tree.tag().entry_count, if exists { FILE_COUNT as u64 + 9 } else { 1 });
            assert_eq!(tree.diff(None).await.unwrap(), []);
            client.remove_directory_tag("/copies", "parent").await.unwrap();
            sleep(Duration::from_secs(180)).await;
            wait_for_cleanup(client).await;
        }
        assert!(staged_count >= 3, "only {staged_count} clones were cancelled while they ran");
    });
}

async fn wait_for_cloned_files(client: &Client) {
    while count_stored_files(client).await < FILE_COUNT + 10 {
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn the_cluster_removes_the_partial_clone_of_a_client_that_is_cut_off() {
    run_tag_scenario(1, 3, async |cluster, client| {
        create_tagged_run(client).await;
        let (cloner, machine) = connect_machine(cluster, "cloner").await;
        let interrupt_clone = async {
            wait_for_cloned_files(client).await;
            block_links(cluster, &machine, true, true);
        };
        let (result, ()) =
            tokio::join!(cloner.clone_tree("/run@step", "/copies/run"), interrupt_clone);
        assert!(!check_target(client).await);
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
        sleep(Duration::from_secs(180)).await;
        wait_for_cleanup(client).await;
    });
}

#[test]
fn a_client_that_has_lost_its_lock_file_publishes_no_remainder() {
    run_tag_scenario(1, 3, async |_, client| {
        create_tagged_run(client).await;
        let remove_lock_file = async {
            wait_for_cloned_files(client).await;
            let name = client.list("/copies").await.unwrap().remove(0).name;
            client.remove(&format!("/copies/{name}")).await.unwrap();
        };
        let (result, ()) =
            tokio::join!(client.clone_tree("/run@step", "/copies/run"), remove_lock_file);
        assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
        assert!(!check_target(client).await);
        wait_for_cleanup(client).await;
    });
}

#[test]
fn a_slow_clone_keeps_its_staging_directory() {
    run_tag_scenario(1, 3, async |cluster, client| {
        create_tagged_run(client).await;
        let (cloner, machine) = connect_machine(cluster, "cloner").await;
        cluster.simulation.network.set_added_latency(machine.host(), Duration::from_millis(900));
        client.create_directory(&format!("/run{}", "/deep".repeat(40)), false).await.unwrap();
        client
            .add_directory_tag("/run", NewTag { replace: true, ..create_tag("step") })
            .await
            .unwrap();
        let lease_timeout = cluster.get_map().settings.lease_timeout;
        assert!(measure_clone(&cloner, client).await > 3 * lease_timeout);
    });
}

#[test]
fn a_refused_clone_has_a_definite_error_and_leaves_nothing() {
    run_tag_scenario(1, 3, async |_, client| {
        create_tagged_run(client).await;
        let limits = QuotaLimits { max_files: Some(FILE_COUNT as u64 / 2), max_bytes: None };
        client.set_quota("/copies", limits).await.unwrap();
        let error = client.clone_tree("/run@step", "/copies/run").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::QuotaExceeded);
        assert_eq!(client.list("/copies").await.unwrap().len(), 0);
        wait_for_cleanup(client).await;

        client.remove_quota("/copies").await.unwrap();
        let clones = (0..2).map(|_| client.clone_tree("/run@step", "/copies/run"));
        let errors = join_all(clones).await.into_iter().filter_map(Result::err);
        assert_eq!(Vec::from_iter(errors.map(|error| error.kind)), [ErrorKind::AlreadyExists]);
        assert_eq!(read_path(client, "/copies/run/0/0").await.unwrap(), "data");
        wait_for_cleanup(client).await;
    });
}
