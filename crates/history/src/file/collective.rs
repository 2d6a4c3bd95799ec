//! Collective tags, which name the latest version once every rank has reported.
//!
//! The stored result of each reporting request is pending while the attempt is open. The command
//! that ends the attempt writes the same final result for all ranks.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use piecelog_proto::publication::{JoinCollectiveTag, MAX_RANK_COUNT, describe_collective_timeout};
use piecelog_proto::{Error, Result, Version, format_error};
use serde::{Deserialize, Serialize};

use super::{File, Timer};
use crate::Output;
use crate::context::{Context, compute_deadline};
use crate::leases::{Resource, StoredResult};
use crate::pieces::SequenceKey;

/// An open attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CollectiveTag {
    rank_count: u32,
    requests: OrdMap<u32, SequenceKey>,
    /// The shortest timeout that has not started yet.
    pending_timeout: Duration,
    pub(super) deadline_ms: u64,
}

impl CollectiveTag {
    fn new(rank_count: u32) -> Self {
        let requests = OrdMap::new();
        Self { rank_count, requests, pending_timeout: Duration::MAX, deadline_ms: u64::MAX }
    }

    /// Returns whether all ranks have now reported. An error fails the attempt.
    fn add_rank(&mut self, request: &JoinCollectiveTag) -> Result<bool> {
        let JoinCollectiveTag { header, tag, rank, rank_count, .. } = request;
        let name = &tag.name;
        if *rank_count != self.rank_count {
            return Err(format_error!(
                Conflict,
                "rank {rank} of collective tag {name:?} has rank_count {rank_count}; expected {}",
                self.rank_count
            ));
        }
        if let Some((first_lease, _)) = self.requests.get(rank) {
            return Err(format_error!(
                Conflict,
                "rank {rank} of collective tag {name:?} reported twice, under leases {first_lease} \
                 and {}",
                header.lease.id
            ));
        }
        self.requests.insert(*rank, (header.lease.id, header.sequence));
        self.pending_timeout = self.pending_timeout.min(request.timeout);
        Ok(self.requests.len() == self.rank_count as usize)
    }
}

impl File {
    pub fn join_collective_tag(
        &mut self,
        request: &JoinCollectiveTag,
        context: &mut Context,
    ) -> Result<StoredResult> {
        self.check_fence(request.fence_count)?;
        let JoinCollectiveTag { rank, rank_count, .. } = *request;
        if rank >= rank_count || rank_count > MAX_RANK_COUNT {
            return Err(format_error!(
                InvalidArgument,
                "rank {rank} must be below rank_count {rank_count}, which must be at most \
                 {MAX_RANK_COUNT}"
            ));
        }
        let name: Arc<str> = request.tag.name.as_str().into();
        if !self.collective_tags.contains_key(&name) {
            self.check_new_tag(&name)?;
        }
        let attempt = self.collective_tags.entry(name.clone());
        let result = match attempt.or_insert(CollectiveTag::new(rank_count)).add_rank(request) {
            Ok(false) => {
                self.timers.insert((0, Timer::CollectiveTag(name.clone())));
                let resource = Resource::CollectiveRank { file: request.file.id, name };
                return Ok(StoredResult::Holding(resource));
            }
            Ok(true) => self.insert_tag(&request.tag, self.versions.get_latest()),
            Err(error) => Err(error),
        };
        Ok(self.end_collective_tag(name, result, context))
    }

    /// Gives `result` to every rank of the attempt, if it is open, and returns its stored form.
    pub fn end_collective_tag(
        &mut self,
        name: Arc<str>,
        result: Result<Version>,
        context: &mut Context,
    ) -> StoredResult {
        let result = result.map(Output::Tagged).map_or_else(Into::into, StoredResult::Succeeded);
        if let Some(attempt) = self.collective_tags.remove(&name) {
            self.tags.revision += 1;
            context.leases.replace_rank_results(attempt.requests, &result);
            self.timers.remove(&(0, Timer::CollectiveTag(name.clone())));
            self.timers.remove(&(attempt.deadline_ms, Timer::CollectiveTag(name)));
        }
        result
    }

    pub(super) fn fail_collective_tags(&mut self, error: &Error, context: &mut Context) {
        for name in self.collective_tags.clone().keys() {
            self.end_collective_tag(name.clone(), Err(error.clone()), context);
        }
    }

    /// Starts the timeouts of the ranks that have just reported, and fails an overdue attempt.
    pub(super) fn handle_collective_timer(&mut self, name: Arc<str>, context: &mut Context) {
        let attempt = self.collective_tags.get_mut(&name).expect("a timer ends with its attempt");
        let now_ms = context.clock.now_ms;
        self.timers.remove(&(attempt.deadline_ms, Timer::CollectiveTag(name.clone())));
        let timeout = std::mem::replace(&mut attempt.pending_timeout, Duration::MAX);
        attempt.deadline_ms = attempt.deadline_ms.min(compute_deadline(now_ms, timeout));
        if attempt.deadline_ms > now_ms {
            self.timers.insert((attempt.deadline_ms, Timer::CollectiveTag(name)));
        } else {
            let error =
                describe_collective_timeout(&name, attempt.requests.keys(), attempt.rank_count);
            self.end_collective_tag(name, Err(error), context);
        }
    }
}
