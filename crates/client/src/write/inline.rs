//! Small writes whose commit carries their data, and the upload of the packs that collect it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::log::inline::StorePack;
use piecelog_proto::log::{Change, CommitResult};
use piecelog_proto::storage::UploadCause;
use piecelog_proto::{GroupId, Result};
use tokio::time::Instant;

use super::upload::upload_without_permit;
use crate::lease::{Lease, LeaseError};
use crate::{Client, File};

/// For about this long after a log group has declined a write, all writes to it upload their data.
const DECLINE_BACKOFF: Duration = Duration::from_secs(1);

impl File {
    /// Returns `None` if the write has no effect, and `data` must be uploaded.
    pub(super) async fn try_commit_inline(
        &self,
        lease: &Arc<Lease>,
        change: Change,
        data: Bytes,
        deadline: Instant,
    ) -> Result<Option<CommitResult>, LeaseError> {
        if lease.inline_retry_time.lock().is_some_and(|time| Instant::now() < time) {
            return Ok(None);
        }
        let leases = self.list_other_leases(lease).await?;
        let build_request = self.prepare_request(change, Some(data), leases);
        let result = match self.required_locks.is_empty() {
            true => lease.send_request(deadline, build_request).await?.0,
            false => Box::pin(self.send_under_locks(lease, deadline, build_request)).await?,
        };
        if result.is_none() {
            let delay = self.session.environment.add_jitter(DECLINE_BACKOFF);
            *lease.inline_retry_time.lock() = Some(Instant::now() + delay);
        }
        Ok(result)
    }
}

impl Client {
    /// Uploads the `data` of a full pack, so that `group` can discard it. Only nodes may call it.
    /// If it `has_old_data`, it fails like [`crate::Snapshot::commit_image`] while a member is unavailable.
    pub async fn store_pack(
        &self,
        group: GroupId,
        pack_number: u64,
        data: Bytes,
        has_old_data: bool,
    ) -> Result<()> {
        let deadline = self.session.compute_deadline();
        let lease = self.session.leases.acquire_lease(group, deadline).await?;
        // A pack holds the writes of many clients, so it bypasses the per-client `UploadWindow`.
        let piece = upload_without_permit(
            &self.session,
            &lease,
            data,
            UploadCause::Write,
            has_old_data,
            deadline,
        )
        .await?;
        let build_request =
            |header| StorePack { header, group, pack_number, piece: piece.description };
        lease.send_request(deadline, build_request).await?;
        Ok(())
    }
}
