//! The capability with which a restricted token uploads the pieces of a lease.

use piecelog_proto::access::{Capability, GetUploadCapability};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use super::Lease;

impl Lease {
    /// A token that has replaced another one may need a new capability.
    pub(super) fn lacks_upload_capability(&self) -> bool {
        let token_id = self.router.pool().get_restricted_token_id();
        token_id.is_some() && self.upload_capability.lock().map(|(id, _)| id) != token_id
    }

    pub(super) async fn fetch_upload_capability(&self, deadline: Instant) -> Result<(), CallError> {
        let token_id = self.router.pool().get_restricted_token_id();
        let request = GetUploadCapability { group: self.group, lease: self.get_handle() };
        let result = self.router.call_group(self.group, &request, deadline).await;
        *self.upload_capability.lock() = token_id.zip(Some(self.check_result(result)?));
        Ok(())
    }

    /// Returns `None` for an unrestricted token.
    pub(crate) fn get_upload_capability(&self) -> Option<Capability> {
        self.router.pool().get_restricted_token_id()?;
        self.upload_capability.lock().map(|(_, capability)| capability)
    }
}
