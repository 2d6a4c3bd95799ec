//! Verifies the storage groups that may have lost pieces, on the root leader.
//!
//! A change of members completes without a piece of which no part is left, and no storage node then
//! knows of it. Such a group stays marked until each of its live pieces is complete, or dead.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::plan::PieceLocation;
use piecelog_proto::repair::StorageCommand;
use piecelog_raft::Replica;
use piecelog_service::NodeContext;
use piecelog_service::departure::{DepartureProgress, wait_for_redundancy};

use super::machine::{RootCommand, RootMachine};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A new leader begins the verification again.
pub(super) async fn verify_losses(context: &NodeContext, replica: &Replica<RootMachine>) {
    let router = &context.cluster_router;
    let mut maps = router.subscribe_map();
    loop {
        let map = maps.borrow_and_update().clone();
        let groups = map.storage_groups.iter();
        let losses = groups.filter_map(|(&id, group)| Some((id, group.unverified_loss?)));
        let losses = BTreeMap::from_iter(losses);
        if !losses.is_empty() {
            tracing::warn!(groups = ?losses.keys(), "verifying storage groups after a loss of disks");
            // The halves of a group that is split meanwhile keep its mark for the next round.
            let select_pieces = |_: &ClusterMap, pieces: &mut Vec<PieceLocation>| {
                pieces.retain(|piece| {
                    losses.contains_key(&map.locate_piece(piece.storage_group, piece.id))
                });
            };
            let report_progress = |progress| {
                if let DepartureProgress::AwaitingRepair { piece } = progress {
                    tracing::warn!(%piece, "a piece lacks a valid part after a loss of disks");
                }
            };
            wait_for_redundancy(router, &select_pieces, &report_progress).await;
            let commands = losses.iter().map(|(&storage_group, &loss)| {
                StorageCommand::RecordVerification { storage_group, loss }
            });
            while replica.execute(RootCommand::Storage(commands.clone().collect())).await.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        maps.changed().await.expect("the context keeps the router");
    }
}
