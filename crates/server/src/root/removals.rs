//! Drops lost and removed nodes from the map. A removed node first hands over its pieces (I8).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_proto::storage::GetStorageStatus;
use piecelog_raft::Replica;

use super::machine::{RootCommand, RootMachine};
use super::membership::MembershipCommand;
use crate::NodeContext;
use crate::feature_level::FeatureLevels;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn drop_departed_nodes(
    context: &NodeContext,
    replica: &Replica<RootMachine>,
    term: u64,
) {
    let list_candidates = || replica.read_state().membership.list_droppable_nodes();
    // The nodes whose latest answer showed pieces. They stay in the map while they are down.
    // The answers to earlier leaders are unknown, so each of their candidates may have pieces.
    let mut nonempty_nodes = BTreeSet::from_iter(list_candidates());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let (candidates, map) = (list_candidates(), replica.read_state().membership.map.clone());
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
        let level = replica.read_state().get_level();
        let Some(command) = build_drop_command(level, &nodes, &list_candidates()) else { continue };
        tracing::info!(?nodes, "dropping nodes from the map");
        if let Err(error) = replica.execute_in_term(term, RootCommand::Membership(command)).await {
            tracing::debug!(%error, "cannot drop nodes from the map");
        }
    }
}

/// Below `level` 3, the only command drops all `candidates`, so it needs all of them in `nodes`.
pub(super) fn build_drop_command(
    level: u32,
    nodes: &[NodeId],
    candidates: &[NodeId],
) -> Option<MembershipCommand> {
    if nodes.is_empty() {
        None
    } else if level >= 3 {
        Some(MembershipCommand::DropNodes(nodes.to_vec()))
    } else {
        (nodes == candidates).then_some(MembershipCommand::DropDepartedNodes)
    }
}

/// Returns `None` if `node` does not answer. A lost node has nothing to hand over.
async fn fetch_piece_count(context: &NodeContext, map: &ClusterMap, node: NodeId) -> Option<u64> {
    let info = map.nodes.get(&node)?;
    if info.state == NodeState::Lost || !info.roles.storage {
        return Some(0);
    }
    let status = context.call_node(&map.get_endpoint(node)?, &GetStorageStatus).await.ok()?;
    Some(status.piece_count)
}
