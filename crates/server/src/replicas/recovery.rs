//! Revives the Raft groups that have lost their majority, at an operator's request.
//!
//! Two replicas of one group must never both continue alone. A replica therefore does so only if
//! the lost nodes do not answer, and no other host of the group has a more up-to-date log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use piecelog_history::Command;
use piecelog_log_service::LogMachine;
use piecelog_proto::cluster::{ClusterMap, CounterSkip, compute_majority};
use piecelog_proto::membership::{RecoverGroups, RecoveredGroups};
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_runtime::Environment;

use super::{ReplicaManager, fetch_replica_status};
use crate::provisioning::generate_id;

const RETRY_DELAY: Duration = Duration::from_millis(50);

impl ReplicaManager {
    pub(super) async fn recover_groups(
        self: Arc<Self>,
        request: RecoverGroups,
    ) -> Result<RecoveredGroups, RpcError> {
        self.host.require_loaded_groups()?;
        let map = self.context.cluster_router.fetch_newest_map().await;
        let checks = request.lost_nodes.iter().map(|&node| self.context.require_unreachable(node));
        join_all(checks).await.into_iter().collect::<Result<(), _>>()?;
        let mut lost_nodes = BTreeSet::from_iter(request.lost_nodes);
        let recorded = map.nodes.iter().filter(|(_, info)| info.state.is_lost());
        lost_nodes.extend(recorded.map(|(&node, _)| node));
        // An outdated replica may list voters that have left the cluster.
        let voters =
            self.host.list_replica_statuses().into_iter().flat_map(|replica| replica.voters);
        lost_nodes.extend(voters.filter(|voter| !map.nodes.contains_key(voter)));
        self.refound_empty_groups(&map, &lost_nodes).await?;

        let (mut result, assigned_groups) =
            (RecoveredGroups::default(), self.list_assigned_groups(&map));
        for replica in self.host.list_replica_statuses() {
            let group = replica.group;
            if !assigned_groups.contains(&group)
                || map.forming_group == Some(group)
                || request.is_root != (group == GroupId::ROOT)
            {
                continue;
            }
            // With one voter, an earlier attempt of the request has recovered the group.
            let is_serving = !replica.is_recovering && !replica.is_diverged;
            if is_serving && replica.voters == [self.context.node_id] {
                result.groups.push(group);
            } else if self
                .host
                .is_chosen_survivor(group, &map.raft_groups[&group], &lost_nodes)
                .await?
            {
                result.admin_token = self.force_sole_voter(&map, group).await?;
                result.groups.push(group);
            }
        }
        Ok(result)
    }

    /// A copy of this node's disk may predate one of its log groups, or the node may replace one of
    /// voters that are all lost. If it is the first surviving host of a group without a majority, and no
    /// host has any state of the group, it continues from the founding state.
    /// Fails with `StaleMap`, which the caller retries, until each such replica is in that state.
    async fn refound_empty_groups(
        &self,
        map: &ClusterMap,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<(), RpcError> {
        let (statuses, mut result) = (self.host.list_replica_statuses(), Ok(()));
        for group in map.list_log_groups() {
            let (voters, node) = (map.list_voters(group), self.context.node_id);
            let is_survivor = |node: &&NodeId| !lost_nodes.contains(node);
            if map.raft_groups[&group].iter().find(is_survivor) != Some(&node)
                || voters.iter().filter(is_survivor).count() >= compute_majority(voters.len())
                || statuses.iter().any(|status| status.group == group && status.last_index > 0)
            {
                continue;
            }
            let mut is_empty = true;
            let survivors = map.raft_groups[&group].iter().filter(is_survivor);
            for &host in survivors.filter(|&&host| host != node) {
                is_empty &= fetch_replica_status(&self.context, host, group).await?.last_index == 0;
            }
            if is_empty {
                let mut founders = voters.to_vec();
                if !founders.contains(&node) {
                    founders[0] = node;
                }
                self.groups_to_refound.lock().insert(group, founders);
                result = Err(RpcError::StaleMap);
            }
        }
        result
    }

    /// Returns the new admin token if `group` is the root group.
    async fn force_sole_voter(
        &self,
        map: &Arc<ClusterMap>,
        group: GroupId,
    ) -> Result<Option<String>, RpcError> {
        tracing::warn!(%group, "continuing as the only voter, which may discard commits");
        let environment = &self.context.environment;
        let skip = generate_skip(environment);
        if group == GroupId::ROOT {
            let epoch_id = generate_id(environment);
            let token = self.root_service.force_sole_voter(map.clone(), epoch_id, skip).await?;
            return Ok(Some(token.as_str().into()));
        }
        let replica = self.log_replicas.lock().get(&group).cloned();
        replica.ok_or(RpcError::StaleMap)?.force_sole_voter(Command::BeginEpoch(skip)).await?;
        Ok(None)
    }
}

/// Begins another epoch in a replica that starts as the only voter. Without a peer, nothing shows
/// a block-level restore of its disk from before the group had grown and accepted writes.
pub(super) async fn repeat_recovery(environment: &Environment, replica: &Replica<LogMachine>) {
    while replica.is_sole_voter() {
        if replica.execute(Command::BeginEpoch(generate_skip(environment))).await.is_ok() {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

fn generate_skip(environment: &Environment) -> CounterSkip {
    CounterSkip { unix_ms: environment.get_unix_ms(), random: environment.generate_random() }
}
