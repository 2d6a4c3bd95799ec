//! Small writes whose commit carries their data, and the upload of the packs that collect it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::log::inline::{CombineWrite, CommitCombined, CommitInline, StorePack};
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
        let build_request =
            |header| CommitInline { commit: self.build_commit(header, change), data };
        if piecelog_runtime::get_variant!("COMBINED", 0) > 0 {
            // Prototype: a failed relay is bypassed with the same sequence.
            let (router, guard) = (&self.session.router, lease.allocate_sequence());
            let mut header = guard.build_header();
            header.settled = lease.take_settled();
            let (request, map) = (CombineWrite(build_request(header)), router.get_map());
            let relay = map.nodes.keys().nth(lease.id.0 as usize % map.nodes.len().min(4));
            let endpoint = relay.and_then(|&node| map.get_endpoint(node)).expect("a node exists");
            return Ok(match router.pool().call(&endpoint, &request, deadline).await {
                Ok(result) => result,
                Err(_) => router.call_group(lease.group, &request.0, deadline).await?,
            });
        }
        let (result, _) = lease.send_request(deadline, build_request).await?;
        if result.is_none() {
            let delay = self.session.environment.add_jitter(DECLINE_BACKOFF);
            *lease.inline_retry_time.lock() = Some(Instant::now() + delay);
        }
        Ok(result)
    }
}

impl Client {
    /// Prototype: uploads the data of `writes` as one piece, and commits them with one request.
    pub async fn commit_combined(
        &self,
        group: GroupId,
        writes: Vec<CommitInline>,
    ) -> Result<Vec<Result<CommitResult, piecelog_proto::RpcError>>> {
        let deadline = self.session.compute_deadline();
        let lease = self.session.leases.acquire_lease(group, deadline).await?;
        let (mut data, mut commits) = (Vec::new(), Vec::new());
        for mut write in writes {
            let runs = write
                .commit
                .change
                .get_record_mut()
                .into_iter()
                .flat_map(|record| &mut record.runs);
            runs.for_each(|run| {
                run.piece_offset = run.piece_offset.saturating_add(data.len() as u32)
            });
            data.extend_from_slice(&write.data);
            commits.push(write.commit);
        }
        let piece =
            upload_without_permit(&self.session, &lease, data.into(), UploadCause::Write, deadline)
                .await?;
        let records = commits.iter_mut().filter_map(|commit| commit.change.get_record_mut());
        records.for_each(|record| record.pieces = [piece.description].into());
        let request = CommitCombined { group, owner: lease.id, commits };
        Ok(self.session.router.call_group(group, &request, deadline).await?)
    }

    /// Uploads the `data` of a full pack, so that `group` can discard it. Only nodes may call it.
    pub async fn store_pack(&self, group: GroupId, pack_number: u64, data: Bytes) -> Result<()> {
        let deadline = self.session.compute_deadline();
        let lease = self.session.leases.acquire_lease(group, deadline).await?;
        // The window would give the writes of thousands of clients the share of one.
        let piece =
            upload_without_permit(&self.session, &lease, data, UploadCause::Write, deadline)
                .await?;
        let build_request =
            |header| StorePack { header, group, pack_number, piece: piece.description };
        lease.send_request(deadline, build_request).await?;
        Ok(())
    }
}
