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

use crate::client::{LOG_NODE_COUNT, run_split_cluster};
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

async fn count_pieces(cluster: &TestCluster, client: &Client, index: usize) -> u64 {
    call_node(cluster, client, index, GetStorageStatus {}).await.piece_count
}

/// The partition changes no epoch, and outlasts the retries of the announcements.
#[test]
fn a_member_that_missed_announcements_repairs_their_pieces_after_the_partition() {
    for storage_node_count in [3, 6] {
        run_split_cluster(storage_node_count, async |cluster, client, file| {
            let (network, version) = (&cluster.simulation.network, cluster.get_map().version);
            let (isolated, peers) = cluster.machines[LOG_NODE_COUNT..].split_first().unwrap();
            let set_blocked = |is_blocked| {
                for sender in peers.iter().map(|peer| peer.host()).chain(["client"]) {
                    network.set_link_blocked(sender, isolated.host(), is_blocked);
                }
            };
            set_blocked(true);
            for index in 1..=20 {
                file.write(index << 20, vec![1; 40_000].into()).await.unwrap();
            }
            sleep(Duration::from_secs(40)).await;
            network.reset_connections(isolated.host());
            set_blocked(false);
            sleep(Duration::from_secs(10)).await;
            let report = piecelog_admin::verify_path(client, "/grid", drop).await.unwrap();
            assert!(report.is_success() && report.pending_piece_count == 0, "{report}");
            assert!(
                call_node(cluster, client, LOG_NODE_COUNT, GetStorageStatus {})
                    .await
                    .repaired_bytes
                    > 0
            );
            assert_eq!(cluster.get_map().version, version);
        });
    }
}

#[test]
fn deaths_are_noticed_although_their_leader_fails_before_a_node_has_heard_of_them() {
    for failed_index in 0..LOG_NODE_COUNT {
        run_split_cluster(NODE_COUNT, async |cluster, client, _| {
            write_pieces(client, "/file", 20).await;
            sleep(SETTLING_TIME).await;
            let set_blocked = |cluster: &TestCluster, is_blocked| {
                let (network, hosts) = (&cluster.simulation.network, &cluster.machines);
                for sender in &hosts[..LOG_NODE_COUNT] {
                    network.set_link_blocked(
                        sender.host(),
                        hosts[LOG_NODE_COUNT].host(),
                        is_blocked,
                    );
                }
            };
            let count = count_pieces(cluster, client, LOG_NODE_COUNT).await;
            set_blocked(cluster, true);
            client.remove("/file").await.unwrap();
            wait_until_resolved(async || {
                let other_count = count_pieces(cluster, client, LOG_NODE_COUNT + 1).await;
                (other_count > count - 20)
                    .then(|| format!("{other_count} of {count} pieces remain"))
            })
            .await;
            assert_eq!(count_pieces(cluster, client, LOG_NODE_COUNT).await, count);
            cluster.cut_power(failed_index);
            cluster.start_nodes([failed_index]).await;
            set_blocked(cluster, false);
            sleep(Duration::from_secs(45)).await;
            assert_eq!(count_pieces(cluster, client, LOG_NODE_COUNT).await, count - 20);
        });
    }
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
