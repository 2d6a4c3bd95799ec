//! A lease with one log group: its sequences, their settlement, and exactly-once requests.
//!
//! A [`SequenceGuard`] owns each sequence and settles it when dropped, so that an abandoned
//! operation releases its pieces and pins (I6). The next request carries the settlement.

mod table;
mod upload_capability;

use std::mem;
use std::sync::Arc;

use piecelog_proto::access::Capability;
use piecelog_proto::limits::MAX_SETTLED_RANGES;
use piecelog_proto::log::{LeaseHandle, LeaseSecret, RenewLease, RequestHeader, SettledSequences};
use piecelog_proto::{
    Error, ErrorKind, GroupId, LeaseId, Request, RpcError, Sequence, format_error,
};
use piecelog_rpc::{CallError, ClusterRouter};
use piecelog_runtime::sync::Mutex;
use smallvec::SmallVec;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

pub(crate) use table::LeaseTable;

/// The failure of a request that was sent under a lease.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LeaseError {
    /// The request was not applied and never will be, so it may be repeated under a new lease.
    Ended,
    Failed(Error),
}

impl From<Error> for LeaseError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<LeaseError> for Error {
    fn from(error: LeaseError) -> Self {
        match error {
            LeaseError::Failed(error) => error,
            LeaseError::Ended => format_error!(
                Unavailable,
                "the client's lease ended during the operation, so nothing was applied"
            ),
        }
    }
}

impl From<CallError> for LeaseError {
    fn from(failure: CallError) -> Self {
        match (&failure.error, failure.may_have_applied) {
            (RpcError::LeaseEnded, _) | (RpcError::ResultExpired, false) => Self::Ended,
            _ => Self::Failed(classify_failed_change(failure)),
        }
    }
}

/// Converts the failure of a request that changes state. The outcome is unknown unless there is
/// proof that no attempt was applied (I2).
pub fn classify_failed_change(failure: CallError) -> Error {
    let is_recorded = matches!(
        &failure.error,
        RpcError::Failed(error) if error.kind != ErrorKind::PermissionDenied
    );
    if is_recorded || !failure.may_have_applied {
        return failure.into();
    }
    format_error!(
        OutcomeUnknown,
        "the request was sent, but its result did not arrive, so it takes effect whole or not at \
         all: {failure}"
    )
}

pub(crate) struct Lease {
    pub(crate) group: GroupId,
    pub(crate) id: LeaseId,
    /// Writes before this time upload their data, because the group has declined an inline write.
    pub(crate) inline_retry_time: Mutex<Option<Instant>>,
    /// With the ID of the token that has requested it.
    upload_capability: Mutex<Option<(u64, Capability)>>,
    secret: Option<LeaseSecret>,
    router: ClusterRouter,
    state: Mutex<State>,
    end: SetOnce<()>,
    /// Requests a renewal at once, because other ranks wait for its settlement.
    withdrawal: Notify,
}

struct State {
    next_sequence: Sequence,
    /// Settled sequences that no successful or running request carries.
    unreported: SmallVec<[Sequence; 4]>,
    /// The last rank of a collective tag whose call was abandoned.
    withdrawn_sequence: Option<Sequence>,
    /// The failed lock requests whose settlement the log group has not confirmed.
    failed_lock_sequences: Vec<Sequence>,
    /// When the latest successful request began.
    renewal_time: Instant,
}

impl Lease {
    fn new(router: ClusterRouter, group: GroupId, LeaseHandle { id, secret }: LeaseHandle) -> Self {
        let state = State {
            next_sequence: Sequence(0),
            unreported: SmallVec::new(),
            withdrawn_sequence: None,
            failed_lock_sequences: Vec::new(),
            renewal_time: Instant::now(),
        };
        let (state, inline_retry_time) = (Mutex::new(state), Mutex::default());
        Self {
            group,
            id,
            inline_retry_time,
            upload_capability: Mutex::default(),
            secret,
            router,
            state,
            end: SetOnce::new(),
            withdrawal: Notify::new(),
        }
    }

    pub(crate) fn get_handle(&self) -> LeaseHandle {
        LeaseHandle { id: self.id, secret: self.secret }
    }

    pub(crate) fn allocate_sequence(self: &Arc<Self>) -> SequenceGuard {
        let mut state = self.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence = sequence.next();
        SequenceGuard { lease: self.clone(), sequence }
    }

    /// Sends a request that takes effect at most once, however many attempts arrive.
    pub(crate) async fn send_request<R: Request>(
        self: &Arc<Self>,
        deadline: Instant,
        build_request: impl FnOnce(RequestHeader) -> R,
    ) -> Result<(R::Response, SequenceGuard), LeaseError> {
        let guard = self.allocate_sequence();
        let (lease, sequence) = (self.get_handle(), guard.sequence);
        let build_request = |settled| build_request(RequestHeader { lease, sequence, settled });
        Ok((self.send_with_settlement(deadline, build_request).await?, guard))
    }

    /// Returns whether the lease has been renewed within the lease timeout, and has not ended.
    pub(crate) fn is_fresh(&self) -> bool {
        let timeout = self.router.get_map().settings.lease_timeout;
        !self.is_ended() && self.state.lock().renewal_time.elapsed() < timeout
    }

    pub(crate) async fn wait_until_ended(&self) {
        self.end.wait().await;
    }

    pub(crate) async fn send_renewal(&self, deadline: Instant) -> Result<(), CallError> {
        let build_request =
            |settled| RenewLease { group: self.group, lease: self.get_handle(), settled };
        self.send_with_settlement(deadline, build_request).await
    }

    /// After any answer, a request with `sequence` that arrives later has no effect.
    pub(crate) async fn settle_sequence(
        &self,
        sequence: Sequence,
        deadline: Instant,
    ) -> Result<(), CallError> {
        let settled = compress_sequences(&mut [sequence]);
        let request = RenewLease { group: self.group, lease: self.get_handle(), settled };
        self.check_result(self.router.call_group(self.group, &request, deadline).await)
    }

    async fn send_with_settlement<R: Request>(
        &self,
        deadline: Instant,
        build_request: impl FnOnce(SettledSequences) -> R,
    ) -> Result<R::Response, CallError> {
        let start_time = Instant::now();
        let mut settlement = self.take_settlement();
        let request = build_request(compress_sequences(&mut settlement.sequences));
        let response =
            self.check_result(self.router.call_group(self.group, &request, deadline).await)?;
        let settled = mem::take(&mut settlement.sequences);
        let mut state = self.state.lock();
        state.failed_lock_sequences.retain(|sequence| !settled.contains(sequence));
        state.renewal_time = state.renewal_time.max(start_time);
        Ok(response)
    }

    fn take_settlement(&self) -> Settlement<'_> {
        let unreported = &mut self.state.lock().unreported;
        let mut sequences = mem::take(unreported);
        if sequences.len() > MAX_SETTLED_RANGES {
            unreported.extend(sequences.drain(MAX_SETTLED_RANGES..));
        }
        Settlement { lease: self, sequences }
    }

    /// Returns `result`, and marks the lease as ended if the result says so.
    pub(crate) fn check_result<T>(&self, result: Result<T, CallError>) -> Result<T, CallError> {
        if let Err(CallError { error: RpcError::LeaseEnded | RpcError::ResultExpired, .. }) = result
        {
            self.mark_ended();
        }
        result
    }

    /// Returns whether the request that gave `result` must be repeated under a new lease.
    pub(crate) fn needs_repetition<T>(
        &self,
        result: &Result<T, LeaseError>,
        deadline: Instant,
    ) -> bool {
        let is_unapplied = matches!(result, Err(LeaseError::Ended));
        assert!(
            !is_unapplied || self.is_ended(),
            "I2: a request is repeated, although its lease {} has not ended",
            self.id
        );
        is_unapplied && Instant::now() < deadline
    }

    fn mark_ended(&self) {
        let _ = self.end.set(());
    }

    pub(crate) fn is_ended(&self) -> bool {
        self.end.initialized()
    }
}

/// The sequence of a piece, request or pin, which is settled when this is dropped.
pub(crate) struct SequenceGuard {
    pub(crate) lease: Arc<Lease>,
    pub(crate) sequence: Sequence,
}

impl SequenceGuard {
    /// Returns the header of a long poll, which would delay any settlement that it carried. It only
    /// repeats the last withdrawal, which must precede a new report of the same rank, and the failed
    /// lock requests, which must not be applied after a later one.
    pub(crate) fn build_header(&self) -> RequestHeader {
        let state = self.lease.state.lock();
        let sequences =
            state.withdrawn_sequence.iter().chain(state.failed_lock_sequences.iter().rev());
        let mut sequences = Vec::from_iter(sequences.copied().take(MAX_SETTLED_RANGES));
        RequestHeader {
            lease: self.lease.get_handle(),
            sequence: self.sequence,
            settled: compress_sequences(&mut sequences),
        }
    }

    /// Makes every later lock request settle this sequence, whose request may still be in transit.
    pub(crate) fn record_lock_failure(&self) {
        self.lease.state.lock().failed_lock_sequences.push(self.sequence);
    }
}

impl Drop for SequenceGuard {
    fn drop(&mut self) {
        self.lease.state.lock().unreported.push(self.sequence);
    }
}

/// The sequence of a rank of a collective tag. Dropping it before [`Self::finish_call`] withdraws
/// the rank without the usual delay of a settlement.
pub(crate) struct RankGuard(Option<SequenceGuard>);

impl RankGuard {
    pub(crate) fn new(guard: SequenceGuard) -> Self {
        Self(Some(guard))
    }

    pub(crate) fn finish_call(mut self) {
        self.0 = None;
    }
}

impl Drop for RankGuard {
    fn drop(&mut self) {
        let Some(guard) = self.0.take() else { return };
        let lease = guard.lease.clone();
        lease.state.lock().withdrawn_sequence = Some(guard.sequence);
        drop(guard);
        lease.withdrawal.notify_one();
    }
}

/// The sequences that a running request carries. They return to the lease unless it succeeds.
struct Settlement<'a> {
    lease: &'a Lease,
    sequences: SmallVec<[Sequence; 4]>,
}

impl Drop for Settlement<'_> {
    fn drop(&mut self) {
        if !self.sequences.is_empty() {
            self.lease.state.lock().unreported.append(&mut self.sequences);
        }
    }
}

fn compress_sequences(sequences: &mut [Sequence]) -> SettledSequences {
    sequences.sort_unstable();
    let chunks = sequences.chunk_by(|left, right| left.next() == *right);
    chunks.map(|chunk| chunk[0]..chunk[chunk.len() - 1].next()).collect()
}

#[cfg(test)]
mod tests {
    use piecelog_rpc::{ClusterAccess, ConnectionPool, PoolOptions};
    use piecelog_runtime::Environment;

    use super::*;

    /// Returns the kind of the error, or `None` if the request may be repeated under a new lease.
    fn classify_failure(error: RpcError, may_have_applied: bool) -> Option<ErrorKind> {
        match LeaseError::from(CallError { error, may_have_applied }) {
            LeaseError::Ended => None,
            LeaseError::Failed(error) => Some(error.kind),
        }
    }

    #[test]
    fn an_unanswered_attempt_makes_the_outcome_unknown_unless_there_is_proof() {
        use ErrorKind::{Conflict, OutcomeUnknown, PermissionDenied, Unavailable};
        let cases = [
            (RpcError::Overloaded, Some(Unavailable), Some(OutcomeUnknown)),
            (RpcError::LeaseEnded, None, None),
            (RpcError::ResultExpired, None, Some(OutcomeUnknown)),
            (Error::new(Conflict, "").into(), Some(Conflict), Some(Conflict)),
            (Error::new(PermissionDenied, "").into(), Some(PermissionDenied), Some(OutcomeUnknown)),
        ];
        for (error, expected_if_refused, expected_if_unanswered) in cases {
            assert_eq!(classify_failure(error.clone(), false), expected_if_refused);
            assert_eq!(classify_failure(error, true), expected_if_unanswered);
        }
    }

    #[test]
    fn consecutive_sequences_become_one_range() {
        let ranges = compress_sequences(&mut [7, 3, 2, 4].map(Sequence));
        assert_eq!(ranges[..], [Sequence(2)..Sequence(5), Sequence(7)..Sequence(8)]);
    }

    #[tokio::test]
    #[should_panic = "I2: a request is repeated"]
    async fn a_repetition_beside_an_active_lease_stops_the_process() {
        let (environment, access) = (Environment::from_current_runtime(), ClusterAccess::default());
        let pool = ConnectionPool::new(environment, &access, PoolOptions::default()).unwrap();
        let handle = LeaseHandle { id: LeaseId(1), secret: None };
        let lease = Lease::new(ClusterRouter::new(pool), GroupId(1), handle);
        lease.needs_repetition::<()>(&Err(LeaseError::Ended), Instant::now());
    }
}
