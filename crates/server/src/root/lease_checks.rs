//! Confirms the leases under whose locks a client changes the namespace.
//!
//! The client's own confirmation does not suffice, because the network may delay its request for
//! longer than the lease timeout.

use futures::future::try_join_all;
use piecelog_proto::log::{LeaseHandle, RenewLease};
use piecelog_proto::namespace::ChangeNamespace;
use piecelog_proto::{GroupId, RpcError, format_error};
use tokio::time::Instant;

use super::RootService;
use crate::context::CALL_TIMEOUT;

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
        let deadline =
            Instant::now() + self.context.cluster_router.get_map().settings.lease_timeout;
        let renewals = leases.iter().map(|&(group, lease)| async move {
            let renewal = RenewLease { group, lease, settled: Default::default() };
            self.context
                .call_group_by_any_route(group, renewal, Instant::now() + CALL_TIMEOUT)
                .await
        });
        let error = match try_join_all(Vec::from_iter(renewals)).await {
            Ok(_) if Instant::now() < deadline => return Ok(()),
            Ok(_) => RpcError::Refused("the leases were confirmed after their timeout".into()),
            Err(RpcError::LeaseEnded) => {
                format_error!(Fenced, "the lease of a lock has ended").into()
            }
            Err(error) => RpcError::Refused(format!("a log group confirmed no lease: {error}")),
        };
        let result = self.query_latest(|state| state.namespace.results.find_result(request));
        result.await??.map(drop).ok_or(error)
    }
}
