//! Enables a new format version, once every node supports it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use piecelog_proto::cluster::{ClusterMap, NodeState};
use piecelog_proto::membership::{SetClusterSettings, UpgradeFormat};
use piecelog_proto::{NodeId, Result, RpcError};

use super::RootService;
use super::machine::RootCommand;
use super::membership::MembershipCommand;
use crate::config::require;
use crate::protocol::GetFormatVersion;

/// The number of nodes that are asked at a time, which is below the limit of peer connections.
const MAX_CONCURRENT_QUERY_COUNT: usize = 128;

impl RootService {
    pub(super) async fn upgrade_format(
        self: Arc<Self>,
        request: UpgradeFormat,
    ) -> Result<(), RpcError> {
        let map = self.query_latest(|state| state.membership.map.clone()).await?;
        if map.has_format_version(request.format_version) {
            return Ok(());
        }
        let verified_nodes = self.verify_nodes(&map, request.format_version).await?;
        let command = MembershipCommand::UpgradeFormat { request, verified_nodes };
        self.execute_command(RootCommand::Membership(command)).await.map(drop)
    }

    /// Returns all nodes that are not lost, provided that each supports `format_version`.
    async fn verify_nodes(
        &self,
        map: &ClusterMap,
        format_version: u32,
    ) -> Result<BTreeSet<NodeId>> {
        let nodes = BTreeSet::from_iter(list_required_nodes(map));
        let queries = futures::stream::iter(nodes.clone()).map(|node| async move {
            let endpoint = map.get_endpoint(node).expect("the node is in the map");
            let result = self.context.call_node(&endpoint, &GetFormatVersion).await;
            let is_upgraded = result.is_ok_and(|supported| supported >= format_version);
            (!is_upgraded).then_some(node)
        });
        let results: Vec<_> = queries.buffered(MAX_CONCURRENT_QUERY_COUNT).collect().await;
        let names = BTreeSet::from_iter(results.iter().flatten().map(|node| &map.nodes[node].name));
        require!(
            names.is_empty(),
            "the nodes {names:?} are down or lack format version {format_version}: \
             upgrade and start them, or remove them"
        );
        Ok(nodes)
    }

    pub(super) async fn set_settings(
        self: Arc<Self>,
        SetClusterSettings { settings }: SetClusterSettings,
    ) -> Result<(), RpcError> {
        let map = self.query_latest(|state| state.membership.map.clone()).await?;
        require_setting_format(&map, settings.get_format_version())?;
        let command = MembershipCommand::SetSettings(settings);
        self.execute_command(RootCommand::Membership(command)).await.map(drop)
    }
}

fn require_setting_format(map: &ClusterMap, format_version: u32) -> Result<()> {
    require!(
        map.has_format_version(format_version),
        "redundancy and max_index_size need format version {format_version}, but the cluster has \
         {}: run `piecelog upgrade` first",
        map.format_version
    );
    Ok(())
}

pub(super) fn list_required_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    map.nodes.iter().filter(|(_, info)| info.state != NodeState::Lost).map(|(&node, _)| node)
}
