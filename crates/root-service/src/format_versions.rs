//! Enables a later format version once every member of the cluster has reported that it supports it.

use piecelog_proto::{NodeId, RpcError};

use super::RootService;
use super::machine::RootCommand;

impl RootService {
    /// Records the highest format version that `node` supports.
    pub(super) async fn record_format_version(
        &self,
        node: NodeId,
        format_version: u32,
    ) -> Result<(), RpcError> {
        let map = self.get_applied_map()?;
        let supported_version = {
            let mut versions = self.reported_format_versions.lock();
            if format_version <= map.format_version {
                versions.remove(&node);
                return Ok(());
            }
            versions.insert(node, format_version);
            map.list_member_nodes().map(|member| versions.get(&member).copied().unwrap_or(0)).min()
        };
        if let Some(version) = supported_version.filter(|&version| version > map.format_version) {
            self.execute_command(RootCommand::RaiseFeatureLevel(version)).await?;
            tracing::info!(version, "enabled a format version");
        }
        Ok(())
    }
}
