//! Many concurrent tags by path on files with steady writers.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use piecelog_client::{Client, File};
use piecelog_proto::Version;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::TestCluster;
use crate::log_service::create_tag;
use crate::separate_log_group::run_with_separate_log_group;

const WRITER_COUNT: u64 = 8;

/// Returns the longest write to each of `files` during `operation`, including an unfinished one.
async fn measure_longest_writes(files: &[File], operation: impl Future) -> Vec<Duration> {
    let is_finished = Cell::new(false);
    let write_steadily = async |file: &File, rank| {
        sleep(Duration::from_millis(rank * 3)).await;
        let mut longest_write = Duration::ZERO;
        while !is_finished.get() {
            let start_time = Instant::now();
            file.truncate(rank).await.unwrap();
            longest_write = longest_write.max(start_time.elapsed());
        }
        longest_write
    };
    let run_writers = async |file| {
        let writers = (0..WRITER_COUNT).map(|rank| write_steadily(file, rank));
        join_all(writers).await.into_iter().max().unwrap()
    };
    let run_operation = async {
        sleep(Duration::from_millis(500)).await;
        operation.await;
        is_finished.set(true);
    };
    futures::join!(join_all(files.iter().map(run_writers)), run_operation).0
}

/// Gives each node a latency, so that commits overtake the tags.
async fn create_files(cluster: &TestCluster, client: &Client, file_count: usize) -> Vec<File> {
    let create_file = async |index| client.create(&format!("/{index}"), false).await.unwrap();
    let files = join_all((0..file_count).map(create_file)).await;
    for machine in &cluster.machines {
        cluster.simulation.network.set_added_latency(machine.host(), Duration::from_millis(5));
    }
    files
}

#[test]
fn the_delay_of_a_write_is_independent_of_the_number_of_tags() {
    run_with_separate_log_group(async |cluster, client, _| {
        let files = create_files(cluster, &client, 1).await;
        let mut longest_writes = Vec::new();
        for tagger_count in [1, 300] {
            let add_tags = async |tagger: u64| {
                sleep(Duration::from_millis(tagger)).await;
                for step in 0..3 {
                    let min_version = files[0].stat().await.unwrap().version;
                    let tag = create_tag(&format!("{tagger_count}-{tagger}-{step}"));
                    assert!(client.add_tag("/0", tag).await.unwrap() >= min_version);
                }
            };
            let burst = join_all((0..tagger_count).map(add_tags));
            longest_writes.extend(measure_longest_writes(&files, burst).await);
        }
        assert!(longest_writes[1] < 2 * longest_writes[0], "{longest_writes:?}");
        assert_eq!(files[0].list_tags().await.unwrap().len(), 3 * 301);
    });
}

#[test]
fn waiting_tags_delay_one_write_once_after_the_root_group_has_failed() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let files = create_files(cluster, &client, 4).await;
        let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
        let add_tag = async |index: usize| {
            let path = format!("/{}", index % files.len());
            client.add_tag(&path, create_tag(&format!("step-{index}"))).await
        };
        let fail_root_group = async {
            let mut tags = FuturesUnordered::from_iter((0..200).map(add_tag));
            tags.next().await.unwrap().unwrap();
            root_indexes.iter().for_each(|&index| cluster.cut_power(index));
            timeout(Duration::from_secs(8), tags.count()).await.expect_err("no tag has waited");
        };
        let mut longest_writes = measure_longest_writes(&files, fail_root_group).await;
        longest_writes.sort();
        assert!(longest_writes[3] < Duration::from_millis(1500), "{longest_writes:?}");
        assert!(longest_writes[2] < Duration::from_millis(500), "{longest_writes:?}");
        cluster.start_nodes(root_indexes).await;
    });
}

#[test]
fn the_waiting_tag_of_a_dead_client_is_not_executed() {
    run_with_separate_log_group(async |cluster, client, log_indexes| {
        let file = client.create("/file", false).await.unwrap();
        let machine = cluster.simulation.add_machine("dead-client");
        let environment = std::mem::replace(&mut cluster.environment, machine.start_process());
        let dead_client = cluster.connect_client().await;
        cluster.environment = environment;
        dead_client.add_tag("/file", create_tag("first")).await.unwrap();
        // The first lookup of the log leader lasts until the links return.
        let set_blocked = |is_blocked| {
            for root_index in (0..6).filter(|index| !log_indexes.contains(index)) {
                for &log_index in &log_indexes {
                    let [sender, receiver] =
                        [log_index, root_index].map(|index| cluster.machines[index].host());
                    cluster.simulation.network.set_link_blocked(sender, receiver, is_blocked);
                }
            }
        };
        set_blocked(true);
        let kill_client = async {
            sleep(Duration::from_millis(100)).await;
            let call = dead_client.add_tag("/file", create_tag("dead"));
            timeout(Duration::from_millis(200), call).await.unwrap_err();
            machine.kill_process();
            sleep(Duration::from_millis(100)).await;
            set_blocked(false);
        };
        let (result, ()) = futures::join!(client.add_tag("/file", create_tag("live")), kill_client);
        assert_eq!(result, Ok(Version(0)));
        sleep(Duration::from_secs(3)).await;
        let tags = file.list_tags().await.unwrap();
        assert_eq!(Vec::from_iter(tags.iter().map(|tag| &*tag.name)), ["first", "live"]);
    });
}
