//! Fetches the attributes of the version that a node names.

use piecelog_client::{EntryKind, Snapshot, VersionSelector};
use piecelog_proto::compaction::BLOCK_BYTES;

use crate::error::{Result, convert_error};
use crate::files::Files;
use crate::kernel_cache::attributes::VersionStatus;
use crate::kernel_cache::nodes::Node;

pub(crate) async fn describe_snapshot(
    snapshot: &Snapshot,
    selector: &VersionSelector,
) -> Result<VersionStatus> {
    let version = snapshot.version();
    let summary =
        snapshot.file().fetch_selection(selector, version).await.map_err(convert_error)?;
    let (commit_unix_ms, hole_bytes) =
        summary.map_or((0, 0), |summary| (summary.get_change_unix_ms(), summary.hole_bytes));
    Ok(VersionStatus { version, size: snapshot.size(), commit_unix_ms, hole_bytes })
}

impl Files {
    /// Returns the attributes of a file of a directory tag. The tag does not record its holes.
    pub(crate) async fn fetch_tagged_status(&self, node: &Node) -> Option<VersionStatus> {
        let (key, mut status) = node.entry.get_file().zip(node.find_tagged_status())?;
        if status.size >= BLOCK_BYTES {
            let (file, selector) =
                (self.client.attach_file(key, 0), VersionSelector::Number(status.version));
            // The entry exists even if a recovery has lost its version, or the token may not read it.
            if let Ok(Some(summary)) = file.fetch_selection(&selector, status.version).await {
                status.hole_bytes = summary.hole_bytes;
            }
        }
        Some(status)
    }

    pub(crate) async fn fetch_status(&self, node: &Node) -> Result<VersionStatus> {
        let EntryKind::File(key) = node.entry.kind else { return Ok(VersionStatus::default()) };
        if let Some(status) = node.find_tagged_status() {
            return Ok(node.reported_status.unwrap_or(status));
        }
        let selector = node.selector.clone().unwrap_or_default();
        if selector == VersionSelector::Latest {
            return Ok(self.client.stat_key(key).await.map_err(convert_error)?.into());
        }
        let snapshot = self.client.attach_file(key, 0).open_unpinned(selector.clone(), false).await;
        describe_snapshot(&snapshot.map_err(convert_error)?, &selector).await
    }
}
