//! Confirms the leases under whose locks a client changes the namespace.

use piecelog_proto::log::LeaseHandle;
use piecelog_proto::namespace::ChangeNamespace;
use piecelog_proto::{GroupId, RpcError, format_error};
use piecelog_raft::DeadlineGuard;

use super::RootService;

impl RootService {
    /// Succeeds if all `leases` are valid when it returns, or if `request` already has a result.
    /// The caller must propose `request` at once, and keep the guard until that has completed.
    pub(super) async fn confirm_leases(
        &self,
        request: &ChangeNamespace,
        leases: &[(GroupId, LeaseHandle)],
    ) -> Result<Option<DeadlineGuard>, RpcError> {
        if leases.is_empty() {
            return Ok(None);
        }
        let replica = self.get_leading_replica()?;
        let error = match self.context.renew_client_leases(leases).await {
            Ok(Some(deadline)) => return replica.set_command_deadline(deadline).map(Some),
            Ok(None) => format_error!(Fenced, "the lease of a lock has ended").into(),
            Err(error) => error,
        };
        let result = self.query_latest(|state| state.namespace.results.find_result(request));
        result.await??.map(|_| None).ok_or(error)
    }
}
