//! Drops lost and removed nodes from the map. A removed node first hands over its pieces (I8),
//! and stays while any live piece is unreadable, because it may have that on an absent disk.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use piecelog_controller::membership::build_drop_command;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_proto::storage::GetStorageStatus;
use piecelog_raft::Replica;
use piecelog_runtime::Task;
use piecelog_service::NodeContext;
use piecelog_service::feature_level::FeatureLevels;
use piecelog_storage_service::wait_for_readable_pieces;

use super::machine::{RootCommand, RootMachine};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs one check of all live pieces at a time, for the nodes that had left their groups before it.
#[derive(Default)]
struct PieceCheck {
    task: Option<Task>,
    /// The nodes for which `task` runs.
    pending_nodes: BTreeSet<NodeId>,
    passed_nodes: BTreeSet<NodeId>,
}

impl PieceCheck {
    /// Returns those of `candidates` that have yet to pass a check, and starts one if none runs.
    fn list_waiting_nodes(
        &mut self,
        context: &NodeContext,
        map: &ClusterMap,
        candidates: &[NodeId],
    ) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::from_iter(candidates.iter().copied());
        nodes.retain(|&node| may_have_pieces(map, node));
        if self.task.as_mut().is_some_and(|task| task.now_or_never().is_some()) {
            self.passed_nodes.append(&mut self.pending_nodes);
        }
        self.passed_nodes.retain(|node| nodes.remove(node));
        self.pending_nodes.retain(|node| nodes.contains(node));
        if self.pending_nodes.is_empty() {
            self.pending_nodes = nodes.clone();
            self.task = (!nodes.is_empty())
                .then(|| context.environment.spawn(wait_for_readable_pieces(context.clone())));
        }
        nodes
    }
}

pub(super) async fn drop_departed_nodes(
    context: &NodeContext,
    replica: &Replica<RootMachine>,
    term: u64,
) {
    let list_candidates = || replica.read_state().membership.list_droppable_nodes();
    // The nodes whose latest answer showed pieces. They stay in the map while they are down.
    // The answers to earlier leaders are unknown, so each of their candidates may have pieces.
    let mut nonempty_nodes = BTreeSet::from_iter(list_candidates());
    let mut piece_check = PieceCheck::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (candidates, map) = (list_candidates(), replica.read_state().membership.map.clone());
        let waiting_nodes = piece_check.list_waiting_nodes(context, &map, &candidates);
        let calls = candidates.iter().map(|&node| fetch_piece_count(context, &map, node));
        let mut nodes = Vec::new();
        for (piece_count, &node) in join_all(calls).await.into_iter().zip(&candidates) {
            match piece_count {
                Some(0) => nodes.push(node),
                Some(_) => _ = nonempty_nodes.insert(node),
                None if map.is_node_up(node) || nonempty_nodes.contains(&node) => {}
                None => nodes.push(node),
            }
        }
        nonempty_nodes.retain(|node| candidates.contains(node) && !nodes.contains(node));
        nodes.retain(|node| !waiting_nodes.contains(node));
        let level = replica.read_state().get_level();
        let Some(command) = build_drop_command(level, &nodes, &list_candidates()) else { continue };
        tracing::info!(?nodes, "dropping nodes from the map");
        if let Err(error) = replica.execute_in_term(term, RootCommand::Membership(command)).await {
            tracing::debug!(%error, "cannot drop nodes from the map");
        }
    }
}

/// A lost node has nothing to hand over.
fn may_have_pieces(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_none_or(|info| info.state != NodeState::Lost && info.roles.storage)
}

/// Returns `None` if `node` does not answer.
async fn fetch_piece_count(context: &NodeContext, map: &ClusterMap, node: NodeId) -> Option<u64> {
    if !may_have_pieces(map, node) {
        return Some(0);
    }
    let status = context.call_node(&map.get_endpoint(node)?, &GetStorageStatus).await.ok()?;
    Some(status.piece_count)
}
