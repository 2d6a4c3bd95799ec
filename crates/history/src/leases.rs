//! Leases, with their stored results (I2) and their `settled` and `live` sets (I6).
//!
//! Lease IDs start at 1. An ended lease is removed once its results have expired and none of its
//! pieces is live, so an absent ID that has been allocated is entirely dead.

mod deferred_results;
mod piece_set;
mod results;
mod sequence_map;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdSet;
use piecelog_proto::access::Caller;
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::log::{LeaseHandle, LeaseSecret};
use piecelog_proto::reclamation::PieceState;
use piecelog_proto::{FileId, LeaseId, RpcError, Sequence, format_error};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::deferred_results::DeferredResult;
pub(crate) use self::piece_set::Liveness;
use self::piece_set::PieceSet;
use self::results::ResultMap;
pub(crate) use self::results::{Resource, StoredResult};
use crate::Output;
use crate::paged_map::PagedMap;
use crate::pieces::SequenceKey;

const MAX_RESULT_RETENTION: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Active,
    Ended,
    ResultsExpired,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lease {
    phase: Phase,
    /// The client has settled every lower sequence.
    settled_end: Sequence,
    /// The settled sequences above `settled_end`.
    settled: RangeSet<Sequence>,
    pub results: ResultMap,
    pub pieces: PieceSet,
    /// Includes every file in which the lease holds or awaits a lock.
    pub locked_files: OrdSet<FileId>,
    /// The client's description of itself.
    pub client: Arc<str>,
    /// Who has opened the lease, without the scope of the token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<Arc<Caller>>,
    /// The results are kept for at least this long after the end of the lease.
    #[serde(default)]
    pub retry_timeout_ms: u32,
    /// Whether the lease cannot change a file that has `is_unlinked`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_linked_files: bool,
    /// A snapshot encodes it separately.
    #[serde(skip)]
    pub secret: Option<LeaseSecret>,
    /// The clock at its last logged request, from feature level 3. A snapshot encodes it separately.
    #[serde(skip)]
    pub renewal_ms: Option<u64>,
}

impl Lease {
    /// Fails unless `handle` has the secret of the lease, or the lease has nothing left to protect.
    pub fn check_secret(&self, handle: LeaseHandle) -> Result<(), RpcError> {
        if handle.secret == self.secret || self.phase == Phase::ResultsExpired {
            return Ok(());
        }
        Err(format_error!(PermissionDenied, "lease {} belongs to another client", handle.id).into())
    }

    pub fn is_active(&self) -> bool {
        self.phase == Phase::Active
    }

    pub fn is_removable(&self) -> bool {
        self.has_expired_results() && self.pieces.is_empty()
    }

    pub fn has_expired_results(&self) -> bool {
        self.phase == Phase::ResultsExpired
    }

    pub fn get_settled_end(&self) -> Sequence {
        self.settled_end
    }

    pub fn count_settled_ranges(&self) -> usize {
        self.settled.len()
    }

    pub fn is_settled(&self, sequence: Sequence) -> bool {
        !self.is_active() || self.is_settled_by_client(sequence)
    }

    fn is_settled_by_client(&self, sequence: Sequence) -> bool {
        sequence < self.settled_end || self.settled.contains(&sequence)
    }

    /// Settles `ranges` and returns the resources that their requests held.
    pub fn settle_sequences(&mut self, ranges: &[Range<Sequence>]) -> Vec<Resource> {
        let mut resources = Vec::new();
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let sequences = range.start..=Sequence(range.end.0 - 1);
            resources.append(&mut self.results.remove_results(sequences, |_| true));
            self.insert_settled(range.clone());
        }
        resources
    }

    fn insert_settled(&mut self, range: Range<Sequence>) {
        if range.start > self.settled_end {
            return self.settled.insert(range);
        }
        self.settled_end = self.settled_end.max(range.end);
        while let Some(first) = self.settled.first().cloned()
            && first.start <= self.settled_end
        {
            self.settled_end = self.settled_end.max(first.end);
            self.settled.remove(first);
        }
    }

    /// Ends the lease and returns the resources that it held.
    pub fn end_lease(&mut self) -> Vec<Resource> {
        self.phase = Phase::Ended;
        let sequences = Sequence(0)..=Sequence(u64::MAX);
        self.results.remove_results(sequences, |result| matches!(result, StoredResult::Holding(_)))
    }

    /// Returns the response to a request that must not be executed, or `None` for a new request.
    pub fn find_response(&self, sequence: Sequence) -> Option<Result<Output, RpcError>> {
        match (self.results.get(sequence), self.phase) {
            (Some(result), _) => Some(result.to_response()),
            (None, Phase::ResultsExpired) => Some(Err(RpcError::ResultExpired)),
            _ if self.is_settled_by_client(sequence) => Some(Err(RpcError::ResultExpired)),
            (None, Phase::Ended) => Some(Err(RpcError::LeaseEnded)),
            (None, Phase::Active) => None,
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct LeaseTable {
    pub last_id: LeaseId,
    pub by_id: PagedMap<Lease>,
    /// The number of active leases. Restoring the leases counts it again.
    pub active_count: u64,
    /// Likewise, the number of leases that remain only for their live pieces.
    pub expired_count: u64,
    /// The value of the last `SetLeaseTimeout` command.
    pub timeout: Option<Duration>,
    /// Empty between commands.
    deferred_results: Vec<DeferredResult>,
}

impl LeaseTable {
    pub fn open_lease(
        &mut self,
        client: &str,
        secret: Option<LeaseSecret>,
        renewal_ms: Option<u64>,
        retry_timeout: Duration,
        caller: Option<Arc<Caller>>,
    ) -> LeaseId {
        let client = client[..client.floor_char_boundary(MAX_NAME_BYTES)].into();
        let retry_timeout_ms = retry_timeout.min(MAX_RESULT_RETENTION).as_millis() as u32;
        self.last_id = self.last_id.next();
        self.active_count += 1;
        self.by_id.insert(
            self.last_id.0,
            Lease { client, caller, secret, renewal_ms, retry_timeout_ms, ..Lease::default() },
        );
        self.last_id
    }

    pub fn get(&self, id: LeaseId) -> Option<&Lease> {
        self.by_id.get(id.0)
    }

    pub fn get_mut(&mut self, id: LeaseId) -> Option<&mut Lease> {
        self.update_lease(id);
        self.by_id.get_mut(id.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.by_id.iter_from(0).map(|(id, lease)| (LeaseId(id), lease))
    }

    /// Discards everything but the live pieces of an ended lease.
    pub fn expire_results(&mut self, id: LeaseId) {
        let Some(Lease { phase, pieces, .. }) = self.by_id.remove(id.0) else { return };
        self.expired_count -= u64::from(phase == Phase::ResultsExpired);
        if !pieces.is_empty() {
            self.expired_count += 1;
            self.by_id
                .insert(id.0, Lease { phase: Phase::ResultsExpired, pieces, ..Lease::default() });
        }
    }

    /// Returns the response to a repetition of a request, or `None` if it would be executed.
    pub fn find_response(&self, (id, sequence): SequenceKey) -> Option<Result<Output, RpcError>> {
        if let Some(result) = self.find_deferred_result((id, sequence)) {
            return Some(result.to_response());
        }
        match self.get(id) {
            Some(lease) => lease.find_response(sequence),
            None => Some(Err(self.describe_absent_lease(id))),
        }
    }

    /// Returns the response to a request whose lease is not in the table.
    pub fn describe_absent_lease(&self, id: LeaseId) -> RpcError {
        if id <= self.last_id {
            return RpcError::ResultExpired;
        }
        format_error!(InvalidArgument, "lease {id} is above the last lease {}", self.last_id).into()
    }

    pub fn get_piece_state(&self, (id, sequence): SequenceKey) -> PieceState {
        match self.get(id) {
            None if id > self.last_id => PieceState::Unsettled,
            Some(lease) if !lease.is_settled(sequence) => PieceState::Unsettled,
            Some(lease) if lease.pieces.get_liveness(sequence) != Liveness::Unreferenced => {
                PieceState::Live
            }
            _ => PieceState::Dead,
        }
    }

    /// Replaces the result of a request, unless the request has been settled.
    pub fn replace_result(&mut self, (id, sequence): SequenceKey, result: &StoredResult) {
        if let Some(stored) = self.get_mut(id).and_then(|lease| lease.results.get_mut(sequence)) {
            stored.clone_from(result);
        }
    }
}
