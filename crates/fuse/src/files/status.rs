//! Fetches the attributes of the version that a node names.

use piecelog_client::{EntryKind, Snapshot, VersionSelector};

use crate::error::{Result, convert_error};
use crate::files::Files;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::nodes::Node;

pub(crate) async fn describe_snapshot(
    snapshot: &Snapshot,
    selector: &VersionSelector,
) -> Result<VersionStatus> {
    let version = snapshot.version();
    let commit_unix_ms = snapshot
        .file()
        .fetch_selection_unix_ms(selector, version)
        .await
        .map_err(convert_error)?
        .unwrap_or(0);
    Ok(VersionStatus { version, size: snapshot.size(), commit_unix_ms, hole_bytes: 0 })
}

impl Files {
    pub(crate) async fn fetch_status(&self, node: &Node) -> Result<VersionStatus> {
        let EntryKind::File(key) = node.entry.kind else { return Ok(VersionStatus::default()) };
        if let Some(status) = node.find_tagged_status() {
            return Ok(status);
        }
        let selector = node.selector.clone().unwrap_or_default();
        if selector == VersionSelector::Latest {
            return Ok(self.client.stat_key(key).await.map_err(convert_error)?.into());
        }
        let snapshot = self.client.attach_file(key, 0).open_unpinned(selector.clone(), false).await;
        describe_snapshot(&snapshot.map_err(convert_error)?, &selector).await
    }
}
