//! Follows the cluster map: rejoins after a start, and runs one synchronizer for each group of which
//! the node is a member.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::repair::{ChangeStorageGroups, StorageCommand};
use piecelog_proto::{Epoch, GroupId};
use tokio::time::Instant;

use super::absent_disks::forget_superseded_disks;
use super::damaged_files::release_damaged_files;
use super::handover::Handover;
use super::node::{QUERY_TIMEOUT, StorageNode};
use super::synchronizer::Synchronizer;
use super::usage::UsageMeter;

pub async fn follow_membership(node: Arc<StorageNode>) {
    let first_epoch = submit_command(&node, StorageCommand::Rejoin { node: node.id }).await;
    let mut maps = node.cluster_router.subscribe_map();
    let has_earlier_epochs = maps.wait_for(|map| map.version + 1 >= first_epoch.0).await.is_ok();
    assert!(has_earlier_epochs, "the cluster router outlives its subscribers");
    node.epoch_gate.set_first_epoch(first_epoch);
    tracing::info!(%first_epoch, "rejoined the storage groups");
    futures::join!(
        run_synchronizers(&node),
        release_obsolete_data(&node),
        release_damaged_files(&node, first_epoch),
        forget_superseded_disks(&node, first_epoch)
    );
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
        tasks.retain(|(id, epoch), _| {
            map.storage_groups.get(id).is_some_and(|group| group.current.epoch == *epoch)
        });
        for (&id, group) in &map.storage_groups {
            if group.current.members.contains(&node.id) {
                let entry = tasks.entry((id, group.current.epoch));
                entry.or_insert_with(|| Synchronizer::start(node, &map, id));
            }
        }
    }
}

async fn release_obsolete_data(node: &StorageNode) {
    let (mut handover, mut meter) = (Handover::default(), UsageMeter::default());
    let mut disk_count = node.store.count_open_disks();
    loop {
        node.sleep_with_jitter(node.options.comparison_interval).await;
        // The handover has not seen the pieces of a disk that has just joined.
        if std::mem::replace(&mut disk_count, node.store.count_open_disks()) != disk_count {
            handover = Handover::default();
        }
        handover.drop_obsolete_parts(node).await;
        // During a drop, the first pieces of an origin would not be a sample of all.
        meter.report_usage(node);
    }
}
