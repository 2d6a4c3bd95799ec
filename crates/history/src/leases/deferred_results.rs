//! Stores the result of a large collective tag in steps, between which the state can be read.
//!
//! The result has its effect at once: a lookup finds it, and a lease receives it before any other
//! change. All steps precede the next command, so neither the log nor a snapshot shows them.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use piecelog_proto::{FileId, LeaseId};

use super::{LeaseTable, Resource, StoredResult};
use crate::pieces::SequenceKey;

/// The result of a tag with more ranks is deferred.
const MAX_IMMEDIATE_RANK_COUNT: usize = 16_384;
/// About 1 ms.
const RANKS_PER_STEP: usize = 1024;

#[derive(Clone)]
pub(super) struct DeferredResult {
    file: FileId,
    name: Arc<str>,
    result: StoredResult,
    requests: OrdMap<u32, SequenceKey>,
    next_rank: u32,
    /// The leases that have the result. They may have joined another attempt with `name` since.
    updated_leases: BTreeSet<LeaseId>,
}

impl DeferredResult {
    fn replaces(&self, stored: &StoredResult) -> bool {
        matches!(stored, StoredResult::Holding(Resource::CollectiveRank { file, name })
            if (*file, name) == (self.file, &self.name))
    }
}

impl LeaseTable {
    /// Replaces the results of the `requests` of a collective tag that have not been settled.
    pub fn replace_rank_results(
        &mut self,
        requests: OrdMap<u32, SequenceKey>,
        result: &StoredResult,
    ) {
        if requests.len() <= MAX_IMMEDIATE_RANK_COUNT {
            return requests.values().for_each(|&key| self.replace_result(key, result));
        }
        let tag = requests.values().find_map(|&(id, sequence)| {
            match self.get(id)?.results.get(sequence)? {
                StoredResult::Holding(Resource::CollectiveRank { file, name }) => {
                    Some((*file, name.clone()))
                }
                _ => None,
            }
        });
        let Some((file, name)) = tag else { return };
        let (result, updated_leases) = (result.clone(), BTreeSet::new());
        self.deferred_results.push(DeferredResult {
            file,
            name,
            result,
            requests,
            next_rank: 0,
            updated_leases,
        });
    }

    /// Runs one step, and returns false if none was left.
    pub fn store_deferred_results(&mut self) -> bool {
        let Some(deferred) = self.deferred_results.last_mut() else { return false };
        let mut requests = deferred.requests.range(deferred.next_rank..);
        for (_, &(id, sequence)) in requests.by_ref().take(RANKS_PER_STEP) {
            let lease = self.by_id.get_mut(id.0);
            if let Some(stored) = lease.and_then(|lease| lease.results.get_mut(sequence)) {
                stored.clone_from(&deferred.result);
            }
        }
        match requests.next() {
            Some((&rank, _)) => deferred.next_rank = rank,
            None => drop(self.deferred_results.pop()),
        }
        true
    }

    pub(super) fn find_deferred_result(
        &self,
        (id, sequence): SequenceKey,
    ) -> Option<&StoredResult> {
        let is_match = |deferred: &&DeferredResult| {
            let stored = self.get(id).and_then(|lease| lease.results.get(sequence));
            !deferred.updated_leases.contains(&id)
                && stored.is_some_and(|stored| deferred.replaces(stored))
        };
        self.deferred_results.iter().find(is_match).map(|deferred| &deferred.result)
    }

    /// Stores the deferred results of one lease.
    pub(super) fn update_lease(&mut self, id: LeaseId) {
        for deferred in &mut self.deferred_results {
            if deferred.updated_leases.insert(id)
                && let Some(lease) = self.by_id.get_mut(id.0)
            {
                let results = lease.results.values_mut().filter(|stored| deferred.replaces(stored));
                results.for_each(|stored| stored.clone_from(&deferred.result));
            }
        }
    }
}
