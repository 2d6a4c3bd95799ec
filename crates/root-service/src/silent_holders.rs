//! Lets an operator end the holds of failed mounts, which otherwise last for `hold_timeout`.

use std::sync::Arc;

use piecelog_namespace::NamespaceCommand;
use piecelog_proto::RpcError;
use piecelog_proto::namespace::ReleaseHolds;
use piecelog_rpc::Peer;

use super::RootService;
use super::machine::RootCommand;

impl RootService {
    pub(super) async fn release_holds(
        self: Arc<Self>,
        _: ReleaseHolds,
        peer: Arc<Peer>,
    ) -> Result<u64, RpcError> {
        self.get_leading_replica()?;
        let timeout = self.context.cluster_router.get_map().settings.lease_timeout;
        let mut released_count = 0;
        let holds = self.query_latest(|state| state.namespace.holds.clone()).await?;
        for holder in holds.list_holders() {
            if self.holder_timers.get_idle_time(holder) > timeout {
                let command = NamespaceCommand::ExpireHolder {
                    holder,
                    silent_state: holds.find_state(holder),
                };
                let description = ("pin release", format!("the holds of mount {holder}"));
                let command =
                    self.audit_command(&peer, description, RootCommand::Namespace(command));
                self.execute_command(command).await?;
                released_count += 1;
            }
        }
        Ok(released_count)
    }
}
