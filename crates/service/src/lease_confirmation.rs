//! Asks log groups whether the leases of a client's locks are valid.
//!
//! The client's own confirmation does not suffice, because the network may delay its request for
//! longer than the lease timeout.

use futures::future::try_join_all;
use piecelog_proto::log::{LeaseHandle, RenewLease};
use piecelog_proto::{GroupId, RpcError};
use tokio::time::Instant;

use crate::NodeContext;

impl NodeContext {
    /// Renews `leases`. Returns the deadline of a command that depends on them, or `None` if one has ended.
    ///
    /// It is half of the lease timeout, so that the leases of name caches end before another owner has a lock.
    pub async fn renew_client_leases(
        &self,
        leases: &[(GroupId, LeaseHandle)],
    ) -> Result<Option<Instant>, RpcError> {
        let deadline = Instant::now() + self.cluster_router.get_map().settings.lease_timeout / 2;
        let renewals = leases.iter().map(|&(group, lease)| {
            let renewal = RenewLease { group, lease, settled: Default::default() };
            async move { self.call_group(group, &renewal).await }
        });
        match try_join_all(Vec::from_iter(renewals)).await {
            Ok(_) if Instant::now() < deadline => Ok(Some(deadline)),
            Ok(_) => Err(RpcError::Refused("the leases were confirmed too late".into())),
            Err(RpcError::LeaseEnded) => Ok(None),
            Err(error) => {
                Err(RpcError::Refused(format!("a log group confirmed no lease: {error}")))
            }
        }
    }
}
