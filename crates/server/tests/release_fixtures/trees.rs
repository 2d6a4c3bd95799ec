//! The directory tags, the trash, the quotas and the sealed data of a killed cluster of format 4.

use piecelog_admin::{collect_cluster_status, verify_path};
use piecelog_client::{Client, ErrorKind};
use piecelog_proto::{FORMAT_VERSION, MIN_FORMAT_VERSION};
use serde::Deserialize;

use crate::simulated_cluster::{Archive, NODE_COUNT};
use crate::{Manifest, verify_versions};

const FORMAT_4_RELEASE: &str = "fac6fc10";
/// The first of the ended tags, by its version.
const ENDED_VERSION_PATH: &str = "/snapshot-tree@1/changed";

/// A path through a directory tag that was removed.
#[derive(Clone, Deserialize)]
pub struct EndedTag {
    path: String,
}

#[derive(Clone, Deserialize)]
pub struct ExpectedQuota {
    path: String,
    max_bytes: u64,
    used_bytes: u64,
}

async fn verify_trees(client: &Client, manifest: &Manifest) {
    verify_versions(client, manifest).await;
    assert!(collect_cluster_status(client).await.sealed_bytes >= 7 << 20);
    let paths = manifest.ended_tags.iter().map(|EndedTag { path }| path.as_str());
    for path in paths.chain([ENDED_VERSION_PATH]) {
        let error = client.open_versioned(path, false).await.map(drop).expect_err(path);
        assert_eq!(error.kind, ErrorKind::VersionExpired, "{error}");
    }
    let quotas = client.list_quotas("/").await.unwrap();
    assert_eq!(quotas.len(), manifest.quotas.len());
    for ExpectedQuota { path, max_bytes, used_bytes } in &manifest.quotas {
        let quota = quotas.iter().find(|quota| quota.path == *path).expect(path);
        assert_eq!((quota.limits.max_bytes, quota.used_bytes), (Some(*max_bytes), *used_bytes));
        let probe_path = format!("{path}/probe");
        let probe = client.create(&probe_path, false).await.unwrap();
        let error = probe.truncate(max_bytes - used_bytes + 1).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::QuotaExceeded, "{error}");
        probe.truncate(max_bytes - used_bytes).await.unwrap();
        probe.truncate(0).await.unwrap();
        client.remove(&probe_path).await.unwrap();
    }
}

async fn verify_trash(client: &Client, manifest: &Manifest) {
    let mut versions = manifest.trashed_versions.clone();
    for expected in &mut versions {
        let (path, selector) = expected.path.split_once('@').unwrap();
        let target = format!("{path}-restored");
        client.restore_from_trash(path, Some(&target), None).await.expect(path);
        expected.path = format!("{target}@{selector}");
    }
    verify_versions(client, &Manifest { versions, ..Manifest::default() }).await;
}

#[test]
fn trees_of_format_4_are_whole_before_and_after_the_last_node_is_upgraded() {
    let archive = Archive::load(FORMAT_4_RELEASE);
    let manifest = &archive.manifest;
    let counts =
        [manifest.trashed_versions.len(), manifest.ended_tags.len(), manifest.quotas.len()];
    assert_eq!(counts, [4, 2, 4]);
    archive.run_simulation(1, async |cluster| {
        cluster.start_nodes(0..NODE_COUNT - 1).await;
        let client = cluster.connect_client().await;
        verify_trees(&client, manifest).await;
        assert_eq!(client.router().get_map().format_version, MIN_FORMAT_VERSION);

        cluster.start_nodes([NODE_COUNT - 1]).await;
        let mut maps = client.router().subscribe_map();
        while !maps.borrow_and_update().has_format_version(FORMAT_VERSION) {
            client.router().fetch_newest_map().await;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        cluster.wait_until_ready().await;
        verify_trees(&client, manifest).await;
        verify_trash(&client, manifest).await;
        let report = verify_path(&client, "/", drop).await.unwrap();
        assert!(report.is_success() && report.unreachable_nodes.is_empty(), "{report}");
    });
}
