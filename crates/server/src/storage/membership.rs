//! Follows the cluster map: rejoins after a start, runs one synchronizer for each group of which
//! the node is a member, and drops the pieces of the groups that it has left.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::repair::{ChangeStorageGroups, StorageCommand};
use piecelog_proto::{Epoch, GroupId};
use tokio::time::Instant;

use super::node::{QUERY_TIMEOUT, StorageNode};
use super::synchronizer::Synchronizer;

pub async fn follow_membership(node: Arc<StorageNode>) {
    let first_epoch = submit_command(&node, StorageCommand::Rejoin { node: node.id }).await;
    let mut maps = node.cluster_router.subscribe_map();
    let has_earlier_epochs = maps.wait_for(|map| map.version + 1 >= first_epoch.0).await.is_ok();
    assert!(has_earlier_epochs, "the cluster router outlives its subscribers");
    node.epoch_gate.set_first_epoch(first_epoch);
    tracing::info!(%first_epoch, "rejoined the storage groups");
    futures::join!(run_synchronizers(&node), release_obsolete_data(&node, first_epoch));
}

/// Repeats `command` until the root group has applied it.
pub async fn submit_command(node: &StorageNode, command: StorageCommand) -> Epoch {
    let request = ChangeStorageGroups { commands: vec![command.clone()] };
    loop {
        let deadline = Instant::now() + QUERY_TIMEOUT;
        match node.cluster_router.call_group(GroupId::ROOT, &request, deadline).await {
            Ok(epoch) => return epoch,
            Err(error) => tracing::debug!(?command, %error, "the root group did not answer"),
        }
        tokio::time::sleep_until(deadline).await;
    }
}

async fn run_synchronizers(node: &Arc<StorageNode>) {
    let mut maps = node.cluster_router.subscribe_map();
    let mut tasks = BTreeMap::new();
    maps.mark_changed();
    while maps.changed().await.is_ok() {
        let map = maps.borrow_and_update().clone();
        tasks.retain(|(id, epoch), _| map.storage_groups[id].current.epoch == *epoch);
        for (&id, group) in &map.storage_groups {
            if group.current.members.contains(&node.id) {
                let entry = tasks.entry((id, group.current.epoch));
                entry.or_insert_with(|| Synchronizer::start(node, id, group));
            }
        }
    }
}

async fn release_obsolete_data(node: &StorageNode, first_epoch: Epoch) {
    loop {
        node.sleep_with_jitter(node.options.comparison_interval).await;
        node.arrivals.lock().discard_older_than(node.options.recent_piece_retention);
        drop_removed_groups(node).await;
        if node.store.has_lost_pieces() && has_caught_up(node, first_epoch) {
            node.store.clear_lost_pieces();
        }
    }
}

async fn drop_removed_groups(node: &StorageNode) {
    for storage_group in node.store.list_storage_groups() {
        let drop_page = || {
            let (pieces, _) = node.list_page(storage_group, None);
            node.store.delete_pieces(pieces.iter().copied());
            pieces.len()
        };
        while node.epoch_gate.drop_if_removed(storage_group, drop_page) > 0 {
            tokio::task::yield_now().await;
        }
    }
}

/// Returns whether every epoch that the node took part in before its restart has been superseded
/// by a complete change.
fn has_caught_up(node: &StorageNode, first_epoch: Epoch) -> bool {
    let map = node.cluster_router.get_map();
    (map.storage_groups.values())
        .flat_map(|group| group.previous.iter().chain([&group.current]))
        .all(|membership| membership.epoch >= first_epoch || !membership.members.contains(&node.id))
}
