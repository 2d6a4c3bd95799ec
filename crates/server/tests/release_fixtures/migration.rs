//! Faults during the migration of a killed cluster from format 3, on simulated disks.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use piecelog_admin::{collect_cluster_status, list_tokens, verify_path};
use piecelog_client::{Client, ErrorKind};
use piecelog_proto::cluster::ClusterSettings;
use piecelog_proto::log::DeleteHistories;
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_proto::{FORMAT_VERSION, MIN_FORMAT_VERSION, Request};
use piecelog_sim_platform::DiskImage;
use tokio::time::{Instant, sleep};

use crate::added_fields::ADDED_FIELD_COUNT;
use crate::simulated_cluster::{Archive, Cluster, LOG_NODE_COUNT, NODE_COUNT};
use crate::{LAST_RELEASE, Manifest, append_to_files, verify_metadata, verify_versions};

const ALL_NODES: Range<usize> = 0..NODE_COUNT;
const STORAGE_NODES: Range<usize> = LOG_NODE_COUNT..NODE_COUNT;

/// Checks everything that the archive's manifest records.
async fn verify_cluster(cluster: &Cluster<'_>, manifest: &Manifest) -> Client {
    let client = cluster.connect_client().await;
    verify_versions(&client, manifest).await;
    for expected in &manifest.owners {
        let inode = client.lookup_entry(&expected.path, false).await.unwrap();
        assert_eq!((inode.owner, inode.mode), (Some(expected.owner), expected.mode));
    }
    let settings = piecelog_admin::fetch_settings(&client).await.unwrap();
    assert!(client.router().get_map().has_format_version(MIN_FORMAT_VERSION));
    assert_eq!(settings.max_index_bytes, manifest.settings[0].max_index_bytes);
    assert_eq!(settings.replacement_timeout.as_secs(), manifest.settings[0].replacement_seconds);
    // A node learns of the last revocation with its next map.
    sleep(Duration::from_secs(5)).await;
    let listed_tokens = list_tokens(&client).await.unwrap();
    for token in &manifest.tokens {
        let listed = listed_tokens.iter().find(|listed| listed.name == token.name).unwrap();
        assert_eq!(listed.is_revoked, token.is_revoked, "{}", token.name);
        let use_token =
            async { cluster.connect_with_token(token.token.clone()).await?.list("/").await };
        let error_kind = use_token.await.err().map(|error| error.kind);
        assert_eq!(error_kind, token.is_revoked.then_some(ErrorKind::PermissionDenied));
    }
    client
}

async fn verify_redundancy(cluster: &Cluster<'_>, client: &Client) {
    cluster.wait_until_ready().await;
    let report = verify_path(client, "/", drop).await.unwrap();
    assert!(report.is_success() && report.unreachable_nodes.is_empty(), "{report}");
    wait_for_current_format(client).await;
}

async fn wait_for_current_format(client: &Client) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while client.router().get_map().format_version != FORMAT_VERSION {
        assert!(Instant::now() < deadline, "format version {FORMAT_VERSION} is not enabled");
        sleep(Duration::from_millis(200)).await;
        piecelog_admin::fetch_settings(client).await.unwrap();
    }
}

#[test]
fn a_killed_cluster_keeps_its_state_and_rewrites_no_piece() {
    let archive = Archive::load(LAST_RELEASE);
    archive.run_simulation(1, async |cluster| {
        cluster.start_nodes(ALL_NODES).await;
        let client = verify_cluster(cluster, &archive.manifest).await;
        verify_metadata(&client, "/snapshot").await;
        verify_metadata(&client, "/log").await;
        verify_redundancy(cluster, &client).await;
        sleep(Duration::from_secs(60)).await;
        let nodes = collect_cluster_status(&client).await.nodes;
        let statuses = Vec::from_iter(nodes.into_iter().filter_map(|node| node.storage));
        assert_eq!(statuses.len(), STORAGE_NODES.len());
        for status in statuses {
            // Two nodes store a few pieces that they have missed, and all write their metadata.
            assert!(status.put_bytes < status.piece_bytes / 20, "{status:?}");
            assert!(status.written_bytes < status.piece_bytes / 5, "{status:?}");
        }
    });
}

#[test]
fn data_of_format_3_is_sealed_and_keeps_its_versions() {
    let archive = Archive::load(LAST_RELEASE);
    archive.run_simulation(1, async |cluster| {
        cluster.start_nodes(ALL_NODES).await;
        let client = verify_cluster(cluster, &archive.manifest).await;
        let before = collect_cluster_status(&client).await;
        let set_age = |settings: &mut ClusterSettings| settings.seal_after = Duration::ZERO;
        piecelog_admin::update_settings(&client, set_age).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let after = collect_cluster_status(&client).await;
        let [old_count, new_count] =
            [&before, &after].map(|status| status.sum_logs(|log| log.live_piece_count));
        assert!(after.sealed_bytes > before.sealed_bytes && new_count < old_count, "{after:?}");
        verify_versions(&client, &archive.manifest).await;
        verify_redundancy(cluster, &client).await;
    });
}

#[test]
fn members_with_disks_of_format_3_return_after_days() {
    let archive = Archive::load(LAST_RELEASE);
    archive.run_simulation(1, async |cluster| {
        // The others soon replace the log that the absent member lacks with snapshots.
        let options = &mut cluster.options.raft;
        (options.segment_bytes, options.log_bytes, options.retained_entry_bytes) =
            (16 << 10, 32 << 10, 0);
        cluster.start_nodes(1..NODE_COUNT - 1).await;
        let mut manifest = archive.manifest.clone();
        let client = verify_cluster(cluster, &manifest).await;
        assert_eq!(client.router().get_map().format_version, MIN_FORMAT_VERSION);
        for _ in 0..10 {
            append_to_files(&client, &mut manifest).await;
            sleep(Duration::from_secs(60)).await;
            cluster.advance_wall_clocks(Duration::from_secs(12 * 3600));
        }
        cluster.start_nodes([0, NODE_COUNT - 1]).await;
        verify_redundancy(cluster, &client).await;

        // The returned members are now needed for a majority, and for each coded piece.
        cluster.cut_power([1, LOG_NODE_COUNT, LOG_NODE_COUNT + 1]);
        append_to_files(&client, &mut manifest).await;
        let client = verify_cluster(cluster, &manifest).await;
        assert_eq!(client.router().get_map().format_version, FORMAT_VERSION);
    });
}

#[test]
fn empty_members_catch_up_from_snapshots_and_entries_of_format_3() {
    let archive = Archive::load(LAST_RELEASE);
    archive.run_simulation(1, async |cluster| {
        // At the end, no replica remains that has read the archive from its own disk.
        for index in 0..LOG_NODE_COUNT {
            cluster.cut_power([index]);
            cluster.machines[index].disk().restore_files(DiskImage::default());
            cluster.start_nodes(if index == 0 { ALL_NODES } else { index..index + 1 }).await;
            cluster.wait_until_ready().await;
            sleep(Duration::from_secs(30)).await;
        }
        let client = verify_cluster(cluster, &archive.manifest).await;
        verify_redundancy(cluster, &client).await;
    });
}

/// A recovery below format 3 could revive a removed file, which then blocked the removal of nodes.
#[test]
fn the_migration_from_format_2_repeats_the_deletions_of_files_once() {
    let archive = Archive::load("format-2");
    archive.run_simulation(1, async |cluster| {
        for is_first_start in [true, false] {
            cluster.start_nodes(ALL_NODES).await;
            sleep(Duration::from_secs(30)).await;
            let (client, mut deletion_count) = (cluster.connect_client().await, 0);
            verify_versions(&client, &archive.manifest).await;
            let (router, deadline) = (client.router(), Instant::now() + Duration::from_secs(30));
            for endpoint in router.get_map().nodes.keys().flat_map(|&id| router.get_endpoint(id)) {
                let methods = router.call_node(&endpoint, &GetRequestStatistics {}, deadline).await;
                let method = methods
                    .unwrap()
                    .into_iter()
                    .find(|method| method.method == DeleteHistories::METHOD);
                deletion_count += method.map_or(0, |method| method.request_count);
            }
            assert_eq!(deletion_count > 0, is_first_start, "{deletion_count} deletions");
            cluster.cut_power(ALL_NODES);
        }
    });
}

/// Cuts the power of all machines before each disk operation of one node, from its start until its
/// cluster serves. The tests divide the operations among themselves by their remainder modulo 4.
fn check_power_losses(node_index: usize, remainder: u64) {
    let archive = Archive::load(LAST_RELEASE);
    for operation_count in (1 + remainder..).step_by(4) {
        let is_migrated = archive.run_simulation(operation_count, async |cluster| {
            let disk = cluster.machines[node_index].disk().clone();
            let starts = ALL_NODES.map(|index| cluster.spawn_node(index));
            let starts = Vec::from_iter(starts);
            let migration =
                async { verify_versions(&cluster.connect_client().await, &archive.manifest).await };
            let is_migrated = tokio::select! {
                biased;
                () = disk.wait_for_operation_count(operation_count) => false,
                () = migration => true,
            };
            cluster.cut_power(ALL_NODES);
            drop(starts);
            eprintln!("the power failed at operation {operation_count}");
            cluster.start_nodes(ALL_NODES).await;
            wait_for_current_format(&verify_cluster(cluster, &archive.manifest).await).await;
            is_migrated
        });
        if is_migrated {
            return assert!(operation_count > 20, "the migration has {operation_count} operations");
        }
    }
}

macro_rules! define_power_loss_tests {
    ($($name:ident: $node_index:expr;)*) => {$(
        mod $name {
            define_power_loss_tests!(@parts $node_index; part_0 0, part_1 1, part_2 2, part_3 3);
        }
    )*};
    (@parts $node_index:expr; $($part:ident $remainder:literal),*) => {$(
        #[test]
        fn $part() {
            super::check_power_losses($node_index, $remainder);
        }
    )*};
}

define_power_loss_tests! {
    a_power_loss_at_each_step_of_a_log_node_loses_nothing: 1;
    a_power_loss_at_each_step_of_a_storage_node_loses_nothing: super::STORAGE_NODES.start;
}

#[test]
fn a_release_with_added_fields_is_installed_node_by_node() {
    let archive = Archive::load(LAST_RELEASE);
    archive.run_simulation(1, async |cluster| {
        cluster.start_nodes(ALL_NODES).await;
        let (old_client, mut manifest) = (cluster.connect_client().await, archive.manifest.clone());
        cluster.adds_fields = true;
        let new_client = cluster.connect_client().await;
        for index in ALL_NODES {
            cluster.wait_until_ready().await;
            cluster.cut_power([index]);
            cluster.start_nodes([index]).await;
            for client in [&old_client, &new_client] {
                append_to_files(client, &mut manifest).await;
            }
        }
        let data = bytes::Bytes::from(vec![7; 1 << 20]);
        new_client.create("/coded", false).await.unwrap().append(data.clone()).await.unwrap();
        let file = old_client.open("/coded").await.unwrap();
        assert_eq!(file.read(0, 1 << 20).await.unwrap().data, data);
        verify_redundancy(cluster, &verify_cluster(cluster, &manifest).await).await;
        assert!(ADDED_FIELD_COUNT.load(Ordering::Relaxed) > 1000);
    });
}
