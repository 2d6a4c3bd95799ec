//! The results of the most recent namespace changes, by which a retry takes effect at most once.

use imbl::{OrdMap, Vector};
use piecelog_proto::namespace::{ChangeNamespace, Entry};
use piecelog_proto::{Result, RpcError};
use serde::{Deserialize, Serialize};

/// A stored error keeps this much of its message, which may contain two long paths.
const MAX_MESSAGE_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecentResults {
    by_request_id: OrdMap<u128, Result<Entry>>,
    /// Oldest first.
    request_ids: Vector<u128>,
    /// The number of results ever recorded.
    revision: u64,
    max_count: usize,
}

impl RecentResults {
    pub(super) fn new(max_count: usize) -> Self {
        Self { by_request_id: OrdMap::new(), request_ids: Vector::new(), revision: 0, max_count }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns `None` if `request` never had a result, and `ResultExpired` if that is unknown.
    pub fn find_result(
        &self,
        request: &ChangeNamespace,
    ) -> Result<Option<Result<Entry>>, RpcError> {
        let discarded_count = self.revision - self.request_ids.len() as u64;
        match self.by_request_id.get(&request.request_id) {
            None if request.known_revision < discarded_count => Err(RpcError::ResultExpired),
            result => Ok(result.cloned()),
        }
    }

    pub(super) fn skip_revisions(&mut self, count: u64) {
        *self = Self { revision: self.revision + count, ..Self::new(self.max_count) };
    }

    pub(super) fn record_result(&mut self, request_id: u128, mut result: Result<Entry>) {
        if let Err(error) = &mut result {
            let length = error.message.floor_char_boundary(MAX_MESSAGE_BYTES);
            error.message = error.message[..length].into();
        }
        self.revision += 1;
        self.by_request_id.insert(request_id, result);
        self.request_ids.push_back(request_id);
        if self.request_ids.len() > self.max_count
            && let Some(oldest) = self.request_ids.pop_front()
        {
            self.by_request_id.remove(&oldest);
        }
    }
}
