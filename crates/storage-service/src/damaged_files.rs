//! Keeps the files whose piece IDs are lost until no live piece can be among those (I7).
//!
//! A complete change does not prove that, because repair skips the pieces that no member lists.

use piecelog_proto::plan::PieceLocation;
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::{Epoch, GroupId};
use piecelog_service::departure::fetch_live_pieces;

use super::absent_disks::has_caught_up;
use super::node::StorageNode;
use super::reclamation::query_piece_states;

/// The store finds such files when it opens a disk, which can be long after the start.
pub async fn release_damaged_files(node: &StorageNode, first_epoch: Epoch) {
    let mut disk_openings = node.store.subscribe_disk_openings();
    disk_openings.mark_changed();
    while disk_openings.changed().await.is_ok() {
        if node.store.has_lost_pieces() {
            release_when_caught_up(node, first_epoch).await;
        }
    }
}

async fn release_when_caught_up(node: &StorageNode, first_epoch: Epoch) {
    tracing::warn!("corrupt files are kept until the node has all of its live pieces");
    while !has_caught_up(node, first_epoch) {
        node.sleep_with_jitter(node.options.comparison_interval).await;
    }
    let log_groups = Vec::from_iter(node.cluster_router.get_map().list_log_groups());
    for group in log_groups {
        wait_for_live_pieces(node, group).await;
    }
    tracing::info!("the node has all of its live pieces, and discards the corrupt files");
    node.store.clear_lost_pieces();
}

async fn wait_for_live_pieces(node: &StorageNode, group: GroupId) {
    let mut next_cursor = Some(Default::default());
    while let Some(cursor) = next_cursor {
        let page = fetch_live_pieces(&node.cluster_router, group, cursor).await;
        for pieces in page.pieces.chunks(node.options.page_piece_count) {
            wait_until_stored_or_dead(node, pieces).await;
        }
        next_cursor = page.next_cursor;
    }
}

async fn wait_until_stored_or_dead(node: &StorageNode, pieces: &[PieceLocation]) {
    loop {
        let map = node.cluster_router.get_map();
        let is_missing = |piece: &&PieceLocation| {
            let group = map.storage_groups.get(&map.locate_piece(piece.storage_group, piece.id));
            group.is_some_and(|group| group.current.members.contains(&node.id))
                && node.store.list_parts(piece.id).is_empty()
        };
        let missing_pieces = Vec::from_iter(pieces.iter().filter(is_missing).map(|piece| piece.id));
        let are_all_dead = |states: Vec<_>| states.iter().all(|&state| state == PieceState::Dead);
        if missing_pieces.is_empty()
            || query_piece_states(node, &missing_pieces, Vec::new()).await.is_ok_and(are_all_dead)
        {
            return;
        }
        node.sleep_with_jitter(node.options.reclamation_interval).await;
    }
}
