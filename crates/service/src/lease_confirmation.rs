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
    /// Renews `leases`. Returns true if all are valid when it returns, and false if one has ended.
    pub async fn renew_client_leases(
        &self,
        leases: &[(GroupId, LeaseHandle)],
    ) -> Result<bool, RpcError> {
        let deadline = Instant::now() + self.cluster_router.get_map().settings.lease_timeout;
        let renewals = leases.iter().map(|&(group, lease)| {
            let renewal = RenewLease { group, lease, settled: Default::default() };
            async move { self.call_group(group, &renewal).await }
        });
        match try_join_all(Vec::from_iter(renewals)).await {
            Ok(_) if Instant::now() < deadline => Ok(true),
            Ok(_) => Err(RpcError::Refused("the leases were confirmed after their timeout".into())),
            Err(RpcError::LeaseEnded) => Ok(false),
            Err(error) => {
                Err(RpcError::Refused(format!("a log group confirmed no lease: {error}")))
            }
        }
    }
}
