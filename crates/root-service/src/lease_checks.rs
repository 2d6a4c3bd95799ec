//! Confirms the leases under whose locks a client changes the namespace.

use piecelog_proto::log::LeaseHandle;
use piecelog_proto::namespace::ChangeNamespace;
use piecelog_proto::{GroupId, RpcError, format_error};

use super::RootService;

impl RootService {
    /// Succeeds if all `leases` are valid when it returns, or if `request` already has a result.
    pub(super) async fn confirm_leases(
        &self,
        request: &ChangeNamespace,
        leases: &[(GroupId, LeaseHandle)],
    ) -> Result<(), RpcError> {
        if leases.is_empty() {
            return Ok(());
        }
        self.get_leading_replica()?;
        let error = match self.context.renew_client_leases(leases).await {
            Ok(true) => return Ok(()),
            Ok(false) => format_error!(Fenced, "the lease of a lock has ended").into(),
            Err(error) => error,
        };
        let result = self.query_latest(|state| state.namespace.results.find_result(request));
        result.await??.map(drop).ok_or(error)
    }
}
