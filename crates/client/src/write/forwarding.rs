//! Writes one piece in 2.5 round trips: the commit goes to the log leader during the upload, and the
//! storage nodes forward their acknowledgements to it.
//!
//! If that fails, an ordinary commit follows. It has the same sequence, so at most one applies (I2).

use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::cluster::QUORUM_COUNT;
use piecelog_proto::log::{Change, CommitResult, CommitWhenStored, RequestHeader};
use piecelog_proto::record::{Record, UploadedPiece};
use piecelog_rpc::CallError;
use tokio::time::{Instant, timeout};

use super::upload::upload_piece;
use crate::File;
use crate::lease::LeaseError;

/// How long after the upload the client waits for the result of the early commit.
const RESULT_TIMEOUT: Duration = Duration::from_millis(120);

impl File {
    /// `record` has the runs of `data`, and no pieces yet.
    pub(super) async fn write_with_forwarding(
        &self,
        data: Bytes,
        record: Record,
        deadline: Instant,
    ) -> Result<CommitResult, LeaseError> {
        let (lease, router) = (self.acquire_lease(deadline).await?, &self.session.router);
        let (guard, mut settlement) = (lease.allocate_sequence(), lease.start_settlement());
        let header = RequestHeader { settled: settlement.list_ranges(), ..guard.build_header() };
        let build_commit = |piece: UploadedPiece| {
            let record = Record { pieces: [piece].into(), runs: record.runs.clone() };
            self.build_commit(header.clone(), Change::Write { record, if_unchanged_since: None })
        };
        let mut early_call = None;
        let mut send_commit = |piece| {
            let leader = router.get_presumed_leader(lease.group)?;
            let request = CommitWhenStored(build_commit(piece));
            early_call =
                Some(router.pool().call(&router.get_endpoint(leader)?, &request, deadline));
            Some(leader)
        };
        let upload = upload_piece(
            &self.session,
            &lease,
            data,
            QUORUM_COUNT,
            deadline,
            Some(&mut send_commit),
        )
        .await;
        // The leader may have received acknowledgements that the client did not.
        let piece = upload.map_err(|error| match early_call {
            Some(_) => piecelog_proto::format_error!(
                OutcomeUnknown,
                "the upload failed after the commit was sent: {error}"
            ),
            None => error,
        })?;
        let result = if let Some(call) = early_call
            && let Ok(Ok(result)) = timeout(RESULT_TIMEOUT, call).await
        {
            result
        } else {
            let result =
                router.call_group(lease.group, &build_commit(piece.description), deadline).await;
            lease
                .check_result(result)
                .map_err(|failure| CallError { may_have_applied: true, ..failure })?
        };
        settlement.confirm_success();
        self.session.observe_version(self.key, result.version);
        Ok(result)
    }
}
