//! Enables the newest behavior of a log group once a rolling upgrade has reached all of its hosts.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_history::{Command, MAX_FEATURE_LEVEL};
use piecelog_proto::RpcError;

use super::LogGroup;
use crate::protocol::GetFeatureLevel;

const RETRY_DELAY: Duration = Duration::from_millis(200);

impl LogGroup {
    /// Refuses a request whose command the hosts of the group may be unable to decode.
    pub(super) fn require_feature_level(&self, level: u32) -> Result<(), RpcError> {
        if self.replica.read_state().get_feature_level() >= level {
            return Ok(());
        }
        let group = self.replica.get_group();
        Err(RpcError::Refused(format!(
            "log group {group} lacks feature level {level}: upgrade and start all of its nodes"
        )))
    }

    /// Returns once the group has [`MAX_FEATURE_LEVEL`].
    pub(super) async fn raise_feature_level(&self, term: u64) {
        let get_current_level = || self.replica.read_state().get_feature_level();
        while get_current_level() < MAX_FEATURE_LEVEL {
            if let Ok(level) = self.fetch_supported_level().await
                && level > get_current_level()
            {
                let _ =
                    self.replica.execute_in_term(term, Command::RaiseFeatureLevel { level }).await;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Fails if a host is down, or if its build is too old to know the request.
    async fn fetch_supported_level(&self) -> Result<u32, RpcError> {
        let map = self.context.cluster_router.get_map();
        let hosts = map.raft_groups.get(&self.replica.get_group()).ok_or(RpcError::StaleMap)?;
        let endpoints = hosts.iter().filter_map(|&host| map.get_endpoint(host));
        let calls =
            Vec::from_iter(endpoints.map(|host| self.context.call_node(&host, &GetFeatureLevel)));
        Ok(try_join_all(calls).await?.into_iter().fold(MAX_FEATURE_LEVEL, u32::min))
    }
}
