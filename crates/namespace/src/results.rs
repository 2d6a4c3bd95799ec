//! The results of the most recent namespace changes, by which a retry takes effect at most once.

use imbl::{OrdMap, Vector};
use piecelog_proto::namespace::{ChangeNamespace, Inode};
use piecelog_proto::{FileKey, Result, RpcError, Version};
use serde::{Deserialize, Serialize};

use crate::tree::ChangeContext;

/// A stored error keeps this much of its message, which may contain two long paths.
const MAX_MESSAGE_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppliedChange {
    pub inode: Inode,
    /// The file that the change has removed or replaced.
    pub unlinked_file: Option<FileKey>,
    /// The version of the directory tag that the change has added or removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tag_version: Option<Version>,
}

impl From<Inode> for AppliedChange {
    fn from(inode: Inode) -> Self {
        Self { inode, unlinked_file: None, tag_version: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecentResults {
    /// A request of format 1 to 3 has `None`, because its client can no longer receive the result.
    pub(crate) by_request_id: OrdMap<u128, Option<Result<AppliedChange>>>,
    /// Oldest first.
    request_ids: Vector<u128>,
    /// The number of results ever recorded.
    total_count: u64,
    max_count: usize,
}

impl RecentResults {
    pub(super) fn new(max_count: usize) -> Self {
        Self { by_request_id: OrdMap::new(), request_ids: Vector::new(), total_count: 0, max_count }
    }

    pub fn get_total_count(&self) -> u64 {
        self.total_count
    }

    /// Returns `None` if `request` never had a result, and `ResultExpired` if that is unknown.
    pub fn find_result(
        &self,
        request: &ChangeNamespace,
    ) -> Result<Option<Result<AppliedChange>>, RpcError> {
        self.find_result_by_id(request.request_id, request.known_result_count)
    }

    pub fn find_result_by_id(
        &self,
        request_id: u128,
        known_result_count: u64,
    ) -> Result<Option<Result<AppliedChange>>, RpcError> {
        let discarded_count = self.total_count.saturating_sub(self.request_ids.len() as u64);
        match self.by_request_id.get(&request_id) {
            Some(Some(result)) => Ok(Some(result.clone())),
            None if known_result_count >= discarded_count => Ok(None),
            _ => Err(RpcError::ResultExpired),
        }
    }

    pub(super) fn skip_results(&mut self, count: u64) {
        *self = Self { total_count: self.total_count + count, ..Self::new(self.max_count) };
    }

    pub(super) fn record_result(
        &mut self,
        request_id: u128,
        mut result: Result<AppliedChange>,
        context: ChangeContext,
    ) {
        if let Err(error) = &mut result {
            let length = error.message.floor_char_boundary(MAX_MESSAGE_BYTES);
            error.message = error.message[..length].into();
        }
        self.total_count += 1;
        self.by_request_id.insert(request_id, (!context.is_legacy()).then_some(result));
        self.request_ids.push_back(request_id);
        if self.request_ids.len() > self.max_count
            && let Some(oldest) = self.request_ids.pop_front()
        {
            self.by_request_id.remove(&oldest);
        }
    }
}
