//! Ends the absence of a disk that has not returned (I9).
//!
//! While a disk is absent, the node's listings are [partial](crate::coverage::Listing::Partial). The
//! absence ends by itself if the groups can do without those listings, and otherwise only when an
//! operator declares the disk lost.

use piecelog_proto::Epoch;
use piecelog_proto::repair::StorageCommand;

use super::coverage::has_left_epochs;
use super::membership::submit_command;
use super::node::StorageNode;

pub async fn forget_superseded_disks(node: &StorageNode, first_epoch: Epoch) {
    loop {
        let directories = node.store.list_absent_disks();
        if !directories.is_empty() && has_caught_up(node, first_epoch) {
            tracing::info!(?directories, "no storage group needs the absent disks any more");
            node.store.forget_absent_disks().await;
        }
        tokio::time::sleep(node.options.comparison_interval).await;
    }
}

/// Returns whether complete changes have superseded every epoch that the node took part in before
/// its start.
pub fn has_caught_up(node: &StorageNode, first_epoch: Epoch) -> bool {
    let map = node.cluster_router.get_map();
    map.storage_groups.values().all(|group| has_left_epochs(group, node.id, first_epoch))
}

/// Returns the directories of the disks that were absent.
pub async fn declare_disks_lost(node: &StorageNode) -> Vec<String> {
    let directories = node.store.list_absent_disks();
    if !directories.is_empty() {
        submit_command(node, StorageCommand::RecordLostDisks { node: node.id }).await;
    }
    tracing::warn!(?directories, "an operator has declared the absent disks lost");
    node.store.forget_absent_disks().await;
    directories
}
