//! Leases: the stored results of invariant I2 and the `settled` sets of invariant I6.
//!
//! Lease IDs start at 1. An ended lease is removed when its results expire, so an absent ID that
//! has been allocated is entirely settled.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use piecelog_proto::log::PinnedVersion;
use piecelog_proto::{Error, FileId, LeaseId, RpcError, Sequence, format_error};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::pieces::SequenceKey;

/// The result of a request, which is kept until its sequence is settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StoredResult {
    Succeeded(Output),
    Failed(Arc<Error>),
    Holding(Resource),
}

/// What a request holds until its sequence is settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Resource {
    Pin { file: FileId, pinned: PinnedVersion },
    CollectiveRank { file: FileId, name: Arc<str> },
}

impl StoredResult {
    pub fn to_response(&self) -> Result<Output, RpcError> {
        match self {
            Self::Succeeded(output) => Ok(*output),
            Self::Failed(error) => Err(Error::clone(error).into()),
            Self::Holding(Resource::Pin { pinned, .. }) => Ok(Output::Pinned(*pinned)),
            Self::Holding(Resource::CollectiveRank { .. }) => Ok(Output::Pending),
        }
    }

    fn into_resource(self) -> Option<Resource> {
        match self {
            Self::Holding(resource) => Some(resource),
            Self::Succeeded(_) | Self::Failed(_) => None,
        }
    }
}

impl From<Error> for StoredResult {
    fn from(error: Error) -> Self {
        Self::Failed(Arc::new(error))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub has_ended: bool,
    /// The client has settled every lower sequence.
    settled_end: Sequence,
    /// The settled sequences above `settled_end`.
    settled: RangeSet<Sequence>,
    pub results: BTreeMap<Sequence, StoredResult>,
}

impl Lease {
    pub fn is_settled_by_client(&self, sequence: Sequence) -> bool {
        sequence < self.settled_end || self.settled.contains(&sequence)
    }

    /// Settles `ranges` and returns the resources that their requests held.
    pub fn settle_sequences(&mut self, ranges: &[Range<Sequence>]) -> Vec<Resource> {
        let mut resources = Vec::new();
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let results = self.results.extract_if(range.clone(), |_, _| true);
            resources.extend(results.filter_map(|(_, result)| result.into_resource()));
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
        self.has_ended = true;
        self.results
            .extract_if(.., |_, result| matches!(result, StoredResult::Holding(_)))
            .filter_map(|(_, result)| result.into_resource())
            .collect()
    }

    /// Returns the response to a request that must not be executed, or `None` for a new request.
    pub fn find_response(&self, sequence: Sequence) -> Option<Result<Output, RpcError>> {
        match self.results.get(&sequence) {
            Some(result) => Some(result.to_response()),
            None if self.is_settled_by_client(sequence) => Some(Err(RpcError::ResultExpired)),
            None if self.has_ended => Some(Err(RpcError::LeaseEnded)),
            None => None,
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct LeaseTable {
    pub last_id: LeaseId,
    pub leases: OrdMap<LeaseId, Arc<Lease>>,
}

impl LeaseTable {
    pub fn open_lease(&mut self) -> LeaseId {
        self.last_id = self.last_id.next();
        self.leases.insert(self.last_id, Arc::default());
        self.last_id
    }

    pub fn get(&self, id: LeaseId) -> Option<&Lease> {
        self.leases.get(&id).map(Arc::as_ref)
    }

    pub fn get_mut(&mut self, id: LeaseId) -> Option<&mut Lease> {
        self.leases.get_mut(&id).map(Arc::make_mut)
    }

    /// Returns the response to a request whose lease is not in the table.
    pub fn describe_absent_lease(&self, id: LeaseId) -> RpcError {
        if id <= self.last_id {
            return RpcError::ResultExpired;
        }
        format_error!(InvalidArgument, "lease {id} is above the last lease {}", self.last_id).into()
    }

    pub fn is_settled(&self, (id, sequence): SequenceKey) -> bool {
        match self.get(id) {
            Some(lease) => lease.has_ended || lease.is_settled_by_client(sequence),
            None => id <= self.last_id,
        }
    }

    /// Replaces the result of a request, unless the request has been settled.
    pub fn replace_result(&mut self, (id, sequence): SequenceKey, result: &StoredResult) {
        if let Some(stored) = self.get_mut(id).and_then(|lease| lease.results.get_mut(&sequence)) {
            stored.clone_from(result);
        }
    }
}
