//! Follows the cluster map: rejoins after a start, runs one synchronizer for each group of which
//! the node is a member, drops the pieces of the groups that it has left, and reports its usage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use piecelog_proto::control::ReportUsage;
use piecelog_proto::repair::{ChangeStorageGroups, StorageCommand};
use piecelog_proto::{Epoch, GroupId, NodeId, StorageGroupId};
use tokio::time::Instant;

use super::damaged_files::release_damaged_files;
use super::handover::offer_pieces;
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
        release_damaged_files(&node, first_epoch)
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
    let (mut dropped_groups, mut meter) = (BTreeMap::new(), UsageMeter::default());
    loop {
        node.sleep_with_jitter(node.options.comparison_interval).await;
        node.arrivals.lock().discard_older_than(node.options.recent_piece_retention);
        let mut failed_members = BTreeSet::new();
        for origin in node.store.list_storage_groups() {
            let dropped_groups = dropped_groups.entry(origin).or_default();
            drop_removed_groups(node, origin, dropped_groups, &mut failed_members).await;
        }
        // During a drop, the first pieces of an origin would not be a sample of all.
        report_usage(node, &mut meter);
    }
}

/// Drops the pieces of `origin` in the successors that the node has left, if their members have them.
/// If those successors and their epochs equal `dropped_groups`, it stops at the first page that has
/// no such piece.
async fn drop_removed_groups(
    node: &StorageNode,
    origin: StorageGroupId,
    dropped_groups: &mut BTreeMap<StorageGroupId, Epoch>,
    failed_members: &mut BTreeSet<NodeId>,
) {
    let map = node.cluster_router.get_map();
    let removed_groups: BTreeMap<_, _> = (map.list_successors(origin).into_iter())
        .filter(|&id| node.epoch_gate.drop_if_removed(id, || ()))
        .filter_map(|id| Some((id, map.storage_groups.get(&id)?.current.epoch)))
        .collect();
    let mut page = (!removed_groups.is_empty()).then(|| node.list_page(origin, None));
    let mut has_kept_pieces = false;
    while let Some((pieces, last_piece)) = page {
        let mut pieces_by_group = BTreeMap::<_, Vec<_>>::new();
        for piece in pieces {
            pieces_by_group.entry(map.locate_piece(origin, piece)).or_default().push(piece);
        }
        let mut may_have_more = removed_groups != *dropped_groups;
        pieces_by_group.retain(|id, _| removed_groups.contains_key(id));
        for (id, pieces) in pieces_by_group {
            let (group, piece_count) = (&map.storage_groups[&id], pieces.len());
            let pieces = offer_pieces(node, origin, group, pieces, failed_members).await;
            has_kept_pieces |= pieces.len() < piece_count;
            may_have_more |=
                node.epoch_gate.drop_if_removed(id, || node.store.delete_pieces(pieces));
        }
        tokio::task::yield_now().await;
        page = last_piece.filter(|_| may_have_more).map(|id| node.list_page(origin, Some(id)));
    }
    *dropped_groups = if has_kept_pieces { BTreeMap::new() } else { removed_groups };
}

/// A failed report is not repeated, because the next one supersedes it.
fn report_usage(node: &StorageNode, meter: &mut UsageMeter) {
    let router = node.cluster_router.clone();
    if router.get_map().has_format_version(2) {
        let request = ReportUsage { node: node.id, usage: meter.measure_usage(node) };
        let deadline = Instant::now() + node.options.comparison_interval;
        let report = async move { router.call_group(GroupId::ROOT, &request, deadline).await.ok() };
        node.environment.spawn(report).detach();
    }
}
