//! Commits that carry their data, and the leader's decision to log or decline that data.
//!
//! A declined write costs the cluster several times as much, and its client may need new connections.
//! A congested log therefore sheds whole clients, and only a few each second.

use std::sync::Arc;
use std::time::Duration;

use piecelog_history::{Command, CommitInline};
use piecelog_proto::LeaseId;
use piecelog_proto::log::CommitRequest;
use piecelog_rpc::Responder;
use tokio::time::Instant;

use super::LogGroup;
use super::commands::FromOutput;
use super::commits::ConfirmedLeases;
use super::leases::Urgency;

/// The log is congested while more inline data than this has been proposed and not applied.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// Inline writes are declined only after `pending_bytes` has exceeded `MAX_PENDING_BYTES` for this long.
const TOLERATED_CONGESTION: Duration = Duration::from_secs(2);
/// Each such period beyond `TOLERATED_CONGESTION` declines the writes of another 1/256 of the leases.
const CONGESTION_PER_STEP: Duration = Duration::from_millis(100);

pub(super) struct InlineAdmission {
    /// The last upload of a pack failed, so clients must learn the state of the storage nodes.
    pub has_failed_upload: bool,
    pending_bytes: usize,
    /// Grows while the log is congested, and otherwise shrinks at the same rate.
    congestion: Duration,
    update_time: Instant,
}

impl Default for InlineAdmission {
    fn default() -> Self {
        let (congestion, update_time) = (Duration::ZERO, Instant::now());
        Self { has_failed_upload: false, pending_bytes: 0, congestion, update_time }
    }
}

impl InlineAdmission {
    /// Returns whether to log `byte_count` bytes of `lease`, which then count as pending.
    fn try_admit(&mut self, lease: LeaseId, byte_count: usize) -> bool {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.congestion = if self.pending_bytes > MAX_PENDING_BYTES {
            (self.congestion + elapsed).min(TOLERATED_CONGESTION + CONGESTION_PER_STEP * 256)
        } else {
            self.congestion.saturating_sub(elapsed)
        };
        // Reversing the bits spreads any number of consecutive leases over all steps.
        let step_count = (lease.0 as u8).reverse_bits().into();
        let is_admitted = !self.has_failed_upload
            && self.congestion <= TOLERATED_CONGESTION + CONGESTION_PER_STEP * step_count;
        if is_admitted {
            self.pending_bytes += byte_count;
        }
        is_admitted
    }
}

pub(super) fn submit_inline_commit(
    group: Arc<LogGroup>,
    request: CommitInline,
    leases: ConfirmedLeases,
    urgency: Urgency,
    responder: Responder<CommitRequest>,
) {
    let lease = request.commit.header.lease;
    let byte_count = request.data.len();
    if !group.inline_admission.lock().try_admit(lease.id, byte_count) {
        // An earlier attempt may have been logged, so only the log can decline the request (I2).
        return group.propose_command(Command::DeclineInline(request.commit.header), responder);
    }
    group.clone().submit_under_leases(
        Command::CommitInline(request),
        leases,
        urgency,
        move |result| {
            group.inline_admission.lock().pending_bytes -= byte_count;
            group.inline_commits.notify_one();
            responder.respond(result.and_then(FromOutput::from_output));
        },
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_share_of_declined_leases_follows_the_duration_of_a_congestion() {
        let mut admission = InlineAdmission::default();
        let periods =
            [(true, 2, 64), (true, 13, 31), (true, 999, 0), (false, 13, 32), (false, 13, 64)];
        for (is_congested, seconds, expected_count) in periods {
            admission.pending_bytes = usize::from(is_congested) * (MAX_PENDING_BYTES + 1);
            tokio::time::advance(Duration::from_secs(seconds)).await;
            let admitted = (0..64).filter(|&id| admission.try_admit(LeaseId(id), 1));
            assert_eq!(admitted.count(), expected_count);
        }
    }
}
