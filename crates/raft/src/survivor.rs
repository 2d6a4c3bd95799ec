//! Chooses the replica from which a group continues after the loss of its majority.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::{GroupId, NodeId, RpcError, format_error};
use tokio::time::Instant;

use crate::context::HostContext;
use crate::driver::{Event, FORCED_TERM_STEP};
use crate::message::GetReport;
use crate::recovery::Report;
use crate::replica::wait_for_completion;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn serve_report(
    host: Arc<HostContext>,
    GetReport { group }: GetReport,
) -> Result<Report, RpcError> {
    let driver = host.drivers.read().get(&group).cloned().ok_or(RpcError::StaleMap)?;
    wait_for_completion(|completion| driver.send_event(Event::CreateReport(completion))).await
}

pub(crate) async fn is_chosen_survivor(
    host: &Arc<HostContext>,
    group: GroupId,
    hosts: &[NodeId],
    lost_nodes: &BTreeSet<NodeId>,
) -> Result<bool, RpcError> {
    let local = serve_report(host.clone(), GetReport { group }).await?;
    let has_quorum = |report: &Report| {
        report.membership.members.has_quorum(|voter| !lost_nodes.contains(&voter))
    };
    // A sole voter waits for an operator if it may have lost data, or has diverged.
    let is_sole_voter = local.membership.members.is_sole_voter(host.node);
    if local.last_position.index == 0 || (has_quorum(&local) && !is_sole_voter) {
        return Ok(false);
    }
    let mut other_survivor = None;
    for &peer in hosts.iter().filter(|&peer| *peer != host.node && !lost_nodes.contains(peer)) {
        let remote = fetch_report(host, peer, group).await?;
        if (remote.last_position, peer) > (local.last_position, host.node)
            || (remote.membership.position > local.membership.position && has_quorum(&remote))
        {
            return Ok(false);
        }
        other_survivor = other_survivor.or((remote.last_position.index > 0).then_some(peer));
    }
    // The positions of different histories do not tell which has the acknowledged writes.
    let is_diverged = |status: &ReplicaStatus| status.group == group && status.is_diverged;
    match other_survivor.filter(|_| host.list_replica_statuses().iter().any(is_diverged)) {
        None => Ok(true),
        Some(peer) => Err(RpcError::Failed(format_error!(
            Conflict,
            "the replica of group {group} on node {} has diverged, and node {peer} has another: stop \
             the node whose replica is to be discarded, and name it as lost too",
            host.node
        ))),
    }
}

/// Fails unless each other of `hosts` is lost, or reports that it knows no further voter since the
/// recovery that made this node the sole voter. `term` is this replica's.
pub(crate) async fn require_no_later_voter(
    host: &HostContext,
    group: GroupId,
    term: u64,
    hosts: &[NodeId],
) -> Result<(), RpcError> {
    let check_peer = async |peer| {
        let result = fetch_report(host, peer, group).await.map_err(|error| error.to_string());
        let cause = match result.map(|report| report.membership) {
            Ok(membership)
                if membership.position.term + FORCED_TERM_STEP <= term
                    || membership.members.is_sole_voter(host.node) =>
            {
                return Ok(());
            }
            Ok(_) => "has a later membership".to_owned(),
            Err(error) => format!("is not lost, and may have a later state: {error}"),
        };
        Err(RpcError::Refused(format!("group {group} has one voter, but node {peer} {cause}")))
    };
    let peers = hosts.iter().copied().filter(|&peer| peer != host.node && !host.is_lost(peer));
    try_join_all(Vec::from_iter(peers.map(check_peer))).await.map(drop)
}

/// Returns an empty report if `peer` has no state of `group`.
async fn fetch_report(
    host: &HostContext,
    peer: NodeId,
    group: GroupId,
) -> Result<Report, RpcError> {
    let endpoint = host.cluster_router.get_endpoint(peer).ok_or(RpcError::StaleMap)?;
    let (pool, deadline) = (host.cluster_router.pool(), Instant::now() + CALL_TIMEOUT);
    let statuses = pool.call(&endpoint, &GetReplicaStatus {}, deadline).await?;
    if statuses.iter().all(|status| status.group != group || status.last_index == 0) {
        return Ok(Report::default());
    }
    pool.call(&endpoint, &GetReport { group }, deadline).await
}
