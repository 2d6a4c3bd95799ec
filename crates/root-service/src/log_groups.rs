//! Follows the load of the log groups and the formation of new ones, on the root leader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use piecelog_controller::membership::MembershipCommand;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::control::ReportLogLoad;
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_service::CALL_TIMEOUT;
use tokio::time::{Instant, sleep, timeout};

use super::RootService;
use super::machine::RootCommand;

/// The timeout doubles with each failed formation in a row, because each uses up a group ID.
const FIRST_FORMATION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl RootService {
    pub(super) async fn receive_log_load(
        self: Arc<Self>,
        report: ReportLogLoad,
    ) -> Result<(), RpcError> {
        let map = self.get_leading_replica()?.read_state().membership.map.clone();
        let group = report.group;
        if !map.list_log_groups().any(|other| other == group) {
            return Ok(());
        }
        let pressure = {
            let mut loads = self.log_loads.lock();
            loads.record_report(report, Instant::now());
            loads.compute_pressure(&map, group)
        };
        if pressure != map.get_log_pressure(group) {
            tracing::info!(%group, ?pressure, "the pressure of a log group changed");
            let command = MembershipCommand::SetLogPressure { group, pressure };
            self.execute_command(RootCommand::Membership(command)).await?;
        }
        Ok(())
    }

    /// Finishes each forming group once all of its hosts have founded it, and otherwise abandons it.
    pub(super) async fn form_log_groups(&self) {
        let mut maps = self.context.cluster_router.subscribe_map();
        let mut formation_timeout = FIRST_FORMATION_TIMEOUT;
        loop {
            let map = maps.borrow_and_update().clone();
            let Some(group) = map.forming_group else {
                maps.changed().await.expect("the context keeps the router");
                continue;
            };
            let hosts = &map.raft_groups[&group];
            let has_lost_host =
                |map: &Arc<ClusterMap>| hosts.iter().any(|&id| map.is_node_lost(id));
            let is_formed = tokio::select! {
                biased;
                _ = maps.wait_for(has_lost_host) => false,
                result = timeout(formation_timeout, self.wait_for_founders(group, hosts)) => {
                    result.is_ok()
                }
            };
            tracing::info!(%group, is_formed, "the formation of a log group has ended");
            let command;
            (command, formation_timeout) = match is_formed {
                true => (MembershipCommand::FinishLogGroup { group }, FIRST_FORMATION_TIMEOUT),
                false => (MembershipCommand::AbandonLogGroup { group }, 2 * formation_timeout),
            };
            while self.execute_command(RootCommand::Membership(command.clone())).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn wait_for_founders(&self, group: GroupId, hosts: &[NodeId]) {
        let is_founded = |status: &ReplicaStatus| {
            status.group == group
                && status.is_caught_up
                && !status.is_recovering
                && BTreeSet::from_iter(&status.voters) == BTreeSet::from_iter(hosts)
        };
        let router = &self.context.cluster_router;
        for &host in hosts {
            while !(router.call_member(host, &GetReplicaStatus {}, CALL_TIMEOUT).await)
                .is_ok_and(|statuses| statuses.iter().any(is_founded))
            {
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}
