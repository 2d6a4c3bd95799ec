//! Counts the requests of background work, which must follow changes and not the stored volume.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use piecelog_client::Client;
use piecelog_proto::repair::{ChangeStorageGroups, StorageCommand};
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_proto::storage::GetStorageStatus;
use piecelog_proto::{GroupId, Request};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, run_cluster, wait_until_resolved};

const NODE_COUNT: usize = 3;
const WRITE_BYTES: usize = 5000;
/// Longer than the retention window, and than the time for which compaction watches a file.
const SETTLING_TIME: Duration = Duration::from_secs(300);

async fn call_node<R: Request>(
    cluster: &TestCluster,
    client: &Client,
    index: usize,
    request: R,
) -> R::Response {
    let node = cluster.get_node_id(index);
    client.router().call_member(node, &request, Duration::from_secs(10)).await.unwrap()
}

/// Returns the requests that each method has had on the nodes `indexes` together.
async fn count_requests(
    cluster: &TestCluster,
    client: &Client,
    indexes: &[usize],
) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for &index in indexes {
        for method in call_node(cluster, client, index, GetRequestStatistics {}).await {
            *counts.entry(method.name).or_default() += method.request_count;
        }
    }
    counts
}

async fn wait_for_piece_counts(
    cluster: &TestCluster,
    client: &Client,
    is_expected: impl Fn(&[u64]) -> bool,
) {
    wait_until_resolved(async || {
        let mut counts = Vec::new();
        for index in 0..NODE_COUNT {
            counts.push(call_node(cluster, client, index, GetStorageStatus {}).await.piece_count);
        }
        (!is_expected(&counts)).then(|| format!("the nodes have {counts:?} pieces"))
    })
    .await;
}

/// Each write has a block of its own, so that compaction leaves its piece alone.
async fn write_pieces(client: &Client, path: &str, piece_count: u64) {
    let file = client.create(path, false).await.unwrap();
    for index in 0..piece_count {
        file.write(index << 20, vec![1; WRITE_BYTES].into()).await.unwrap();
    }
}

#[test]
fn an_idle_cluster_asks_no_group_and_still_notices_a_removal() {
    run_cluster(NODE_COUNT, async |cluster, client| {
        let paths = Vec::from_iter((0..16).map(|index| format!("/file-{index}")));
        for path in &paths {
            write_pieces(client, path, 2).await;
        }
        sleep(SETTLING_TIME).await;
        let first_counts = count_requests(cluster, client, &[0, 1, 2]).await;
        sleep(Duration::from_secs(60)).await;
        let counts = count_requests(cluster, client, &[0, 1, 2]).await;
        let count_new = |name: &str| counts[name] - first_counts[name];
        for name in [
            "ListDeadPieces",
            "ListDeadChunks",
            "GetPieceStates",
            "TakeCompactionTasks",
            "AnnouncePieces",
            "ListPieceDigests",
            "GetSynchronization",
        ] {
            assert_eq!(count_new(name), 0, "{name}");
        }
        assert!(count_new("WaitForLogActivity") <= (2 * NODE_COUNT * NODE_COUNT) as u64);
        for path in &paths {
            client.remove(path).await.unwrap();
        }
        // The sentinel file may have one piece.
        wait_for_piece_counts(cluster, client, |counts| counts.iter().all(|&count| count <= 1))
            .await;
    });
}

#[test]
fn a_restart_lists_only_the_ranges_that_differ() {
    run_cluster(NODE_COUNT, async |cluster, client| {
        write_pieces(client, "/old", 5000).await;
        sleep(Duration::from_secs(20)).await;
        for (path, missed_count, max_listing_count) in [("/none", 0, 0), ("/new", 10, 4)] {
            cluster.shut_down_node(2).await;
            write_pieces(client, path, missed_count).await;
            let first_counts = count_requests(cluster, client, &[0, 1]).await;
            cluster.start_nodes([2]).await;
            cluster.wait_until_ready().await;
            cluster
                .wait_for_map(|map| {
                    map.storage_groups.values().all(|group| group.previous.is_empty())
                })
                .await;
            let is_complete =
                |counts: &[u64]| counts.iter().all(|&count| count >= 5000 + missed_count);
            wait_for_piece_counts(cluster, client, is_complete).await;
            let counts = count_requests(cluster, client, &[0, 1]).await;
            assert!(counts["ListPieceDigests"] > first_counts["ListPieceDigests"]);
            let listing_count = counts["ListPieces"] - first_counts["ListPieces"];
            assert!(listing_count <= max_listing_count, "{listing_count} listings");
        }
    });
}

#[test]
fn concurrent_rejoins_share_map_versions() {
    run_cluster(NODE_COUNT, async |cluster, _| {
        let (router, node) =
            (&cluster.get_node(0).context().cluster_router, cluster.get_node_id(1));
        let request = ChangeStorageGroups { commands: vec![StorageCommand::Rejoin { node }] };
        let (old_version, deadline) =
            (cluster.get_map().version, Instant::now() + Duration::from_secs(10));
        let calls = (0..100).map(|_| router.call_group(GroupId::ROOT, &request, deadline));
        let epochs = BTreeSet::from_iter(try_join_all(calls).await.unwrap());
        assert!(
            epochs.len() <= 5 && epochs.iter().all(|epoch| epoch.0 > old_version),
            "{epochs:?}"
        );
        cluster
            .wait_for_map(|map| {
                map.storage_groups.values().all(|group| {
                    Some(&group.current.epoch) == epochs.last() && group.previous.is_empty()
                })
            })
            .await;
    });
}
