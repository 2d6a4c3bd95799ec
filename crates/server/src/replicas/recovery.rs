//! Revives the Raft groups that have lost their majority, at an operator's request.
//!
//! Two replicas of one group must never both continue alone. A replica therefore does so only if
//! the lost nodes do not answer, and no other host of the group has a more up-to-date log.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use piecelog_history::Command;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::membership::{GetFormatVersion, RecoverGroups};
use piecelog_proto::{GroupId, NodeId, RpcError, require};

use super::ReplicaManager;

impl ReplicaManager {
    pub(super) async fn recover_groups(
        self: Arc<Self>,
        request: RecoverGroups,
    ) -> Result<Vec<GroupId>, RpcError> {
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

        let (mut recovered_groups, assigned_groups) = (Vec::new(), self.list_assigned_groups(&map));
        for replica in self.host.list_replica_statuses() {
            let group = replica.group;
            if !assigned_groups.contains(&group) {
                continue;
            }
            // With one voter, an earlier attempt of the request has recovered the group.
            if replica.voters == [self.context.node_id] {
                recovered_groups.push(group);
            } else if self
                .host
                .is_chosen_survivor(group, &map.raft_groups[&group], &lost_nodes)
                .await?
            {
                self.force_sole_voter(&map, group, &lost_nodes).await?;
                recovered_groups.push(group);
            }
        }
        Ok(recovered_groups)
    }

    /// Returns whether the root group continues from `map`, which needs format version 3. Before
    /// that version, it does so only if the survivor's own map would undo moves or revocations.
    async fn should_adopt_map(
        &self,
        map: &ClusterMap,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<bool, RpcError> {
        if map.has_format_version(3) {
            return Ok(true);
        }
        let own_map = self.root_service.get_applied_map()?;
        let list_members = |map: &ClusterMap| {
            let groups = map.storage_groups.iter();
            Vec::from_iter(groups.map(|(&id, group)| (id, group.current.members.clone())))
        };
        let list_endpoints =
            |map: &ClusterMap| Vec::from_iter(map.nodes.keys().map(|&node| map.get_endpoint(node)));
        if list_endpoints(map) == list_endpoints(&own_map)
            && map.raft_groups == own_map.raft_groups
            && list_members(map) == list_members(&own_map)
            && map.revoked_tokens == own_map.revoked_tokens
        {
            return Ok(false);
        }
        for node in map.list_member_nodes().filter(|node| !lost_nodes.contains(node)) {
            let endpoint = map.get_endpoint(node).expect("a member is in the map");
            let supported = self.context.call_node(&endpoint, &GetFormatVersion).await;
            require!(
                supported.is_ok_and(|version| version >= 3),
                "the survivor has missed changes of the cluster map, and restoring them needs \
                 format version 3: upgrade and start node {:?}, or name it as lost",
                map.nodes[&node].name
            );
        }
        Ok(true)
    }

    async fn force_sole_voter(
        &self,
        map: &Arc<ClusterMap>,
        group: GroupId,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<(), RpcError> {
        tracing::warn!(%group, "continuing as the only voter, which may discard commits");
        if group == GroupId::ROOT {
            let newest_map = self.should_adopt_map(map, lost_nodes).await?.then(|| map.clone());
            return self.root_service.force_sole_voter(newest_map).await;
        }
        let replica = self.log_replicas.lock().get(&group).cloned();
        replica.ok_or(RpcError::StaleMap)?.force_sole_voter(Command::RecoverFromMinority).await
    }
}
