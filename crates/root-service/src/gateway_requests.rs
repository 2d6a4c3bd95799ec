//! Serves the requests of gateways.

use std::sync::Arc;

use futures::future::try_join_all;
use piecelog_proto::control::GetFeatureLevel;
use piecelog_proto::gateway::{RecordServedVersion, VersionKey};
use piecelog_proto::{GroupId, RpcError};

use super::RootService;
use super::machine::{RootCommand, RootOutput};

impl RootService {
    pub(super) async fn record_served_version(
        self: Arc<Self>,
        request: RecordServedVersion,
    ) -> Result<Option<VersionKey>, RpcError> {
        let response = self.query_latest(|state| state.served_urls.find_response(&request)).await?;
        if let Some(response) = response {
            return Ok(response);
        }
        if self.get_replica()?.read_state().served_urls.filter_words.is_empty() {
            self.require_upgraded_hosts().await?;
        }
        match self.execute_command(RootCommand::RecordServedVersion(request)).await? {
            RootOutput::OnlyServedVersion(version) => Ok(version),
            output => unreachable!("a served version has the output {output:?}"),
        }
    }

    /// Fails if a host of the root group runs release 0.1.0, which cannot decode the command.
    /// A host that is down must not make gateways unavailable, so it counts as upgraded.
    async fn require_upgraded_hosts(&self) -> Result<(), RpcError> {
        let map = self.context.cluster_router.get_map();
        let hosts = map.raft_groups.get(&GroupId::ROOT).ok_or(RpcError::StaleMap)?;
        let endpoints = Vec::from_iter(hosts.iter().filter_map(|&host| map.get_endpoint(host)));
        let checks = endpoints.into_iter().map(|host| async move {
            let level = self.context.call_node(&host, &GetFeatureLevel).await;
            if matches!(level, Err(RpcError::Refused(_)))
                && self.context.probe_node(&host).await.is_ok()
            {
                return Err(RpcError::Refused(format!(
                    "upgrade the node at {} first",
                    host.address
                )));
            }
            Ok(())
        });
        try_join_all(checks).await.map(drop)
    }
}
