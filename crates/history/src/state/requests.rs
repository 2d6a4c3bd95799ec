//! Requests that take effect at most once (I2), and the settling of their sequences.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::access::Caller;
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::log::locks::{ReclaimLocks, SetLock};
use piecelog_proto::log::{
    AcquirePin, Change, Commit, CommitImage, LeaseHandle, LeaseSecret, RequestHeader,
};
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, RemoveTag, SetRetention, VersionAction, VersionChange,
    validate_tag_name,
};
use piecelog_proto::{FileId, FileKey, LeaseId, Result, RpcError, Sequence, Version, format_error};

use super::{LogState, Timer, describe_absent_file};
use crate::context::Context;
use crate::file::{File, describe_lock_conflict};
use crate::leases::{Resource, StoredResult};
use crate::{CommitStep, Output};

type Response = Result<Output, RpcError>;

impl LogState {
    pub fn list_active_leases(&self) -> Vec<LeaseHandle> {
        let leases = self.context.leases.iter().filter(|(_, lease)| lease.is_active());
        leases.map(|(id, lease)| LeaseHandle { id, secret: lease.secret }).collect()
    }

    /// Returns the response to a repetition of a request, or `None` if it would be executed.
    pub fn find_response(&self, lease: LeaseId, sequence: Sequence) -> Option<Response> {
        self.context.leases.find_response((lease, sequence))
    }

    /// Returns the clock at the last logged request of a lease, if it has been recorded.
    pub fn get_renewal_ms(&self, lease: LeaseId) -> Option<u64> {
        self.context.leases.get(lease)?.renewal_ms
    }

    pub fn get_lease_timeout(&self) -> Option<Duration> {
        self.context.leases.timeout
    }

    fn get_new_renewal_ms(&self) -> Option<u64> {
        self.context.has_feature_level(3).then_some(self.context.clock.now_ms)
    }

    pub(super) fn open_lease(
        &mut self,
        client: &str,
        secret: Option<LeaseSecret>,
        retry_timeout: Duration,
        caller: Option<Arc<Caller>>,
        needs_linked_files: bool,
    ) -> Output {
        let renewal_ms = self.get_new_renewal_ms();
        let leases = &mut self.context.leases;
        let id = leases.open_lease(client, secret, renewal_ms, retry_timeout, caller);
        leases.get_mut(id).expect("the lease is open").needs_linked_files = needs_linked_files;
        Output::Lease(id)
    }

    fn get_max_settled_ranges(&self) -> usize {
        if self.context.has_feature_level(1) {
            self.context.options.max_settled_ranges
        } else {
            usize::MAX
        }
    }

    pub(super) fn settle_lease(
        &mut self,
        handle @ LeaseHandle { id, .. }: LeaseHandle,
        settled: &[Range<Sequence>],
    ) -> Result<(), RpcError> {
        let (max_ranges, renewal_ms) = (self.get_max_settled_ranges(), self.get_new_renewal_ms());
        let lease = self.context.leases.get_mut(id).filter(|lease| lease.is_active());
        let lease = lease.ok_or(RpcError::LeaseEnded)?;
        lease.check_secret(handle)?;
        if lease.count_settled_ranges() > max_ranges {
            self.end_lease(id);
            return Err(RpcError::LeaseEnded);
        }
        lease.renewal_ms = renewal_ms;
        let resources = lease.settle_sequences(settled);
        self.release_resources(id, resources);
        Ok(())
    }

    pub(super) fn end_leases(&mut self, handles: &[LeaseHandle]) -> Result<(), RpcError> {
        for &handle in handles {
            if let Some(lease) = self.context.leases.get(handle.id) {
                lease.check_secret(handle)?;
                self.end_lease(handle.id);
            }
        }
        Ok(())
    }

    pub(super) fn end_lease(&mut self, id: LeaseId) {
        if let Some(lease) = self.context.leases.get_mut(id).filter(|lease| lease.is_active()) {
            let resources = lease.end_lease();
            let locked_files = std::mem::take(&mut lease.locked_files);
            self.context.leases.active_count -= 1;
            self.release_resources(id, resources);
            for file in locked_files {
                let has_expired_locks = self.update_stored_file(file, |file, context| {
                    file.locks.release_lease(id, context)
                });
                if has_expired_locks == Some(true) {
                    self.timers.insert((self.context.clock.now_ms, Timer::RetainLocks(id, file)));
                }
            }
            self.timers.insert((self.context.clock.now_ms, Timer::RetainResults(id)));
        }
    }

    pub(super) fn release_resources(&mut self, lease: LeaseId, resources: Vec<Resource>) {
        for resource in resources {
            match resource {
                Resource::Pin { file, pinned } => {
                    self.context.totals.pin_count -= 1;
                    self.update_stored_file(file, |file, _| file.release_hold(pinned.version));
                }
                Resource::LockWait { file } => {
                    self.update_stored_file(file, |file, context| {
                        file.locks.remove_ended_waits(lease, &context.leases)
                    });
                }
                Resource::CollectiveRank { file, name } => {
                    let error = format_error!(
                        Unavailable,
                        "a rank of collective tag {name:?} withdrew, or its lease {lease} ended"
                    );
                    self.update_stored_file(file, |file, context| {
                        file.end_collective_tag(name, Err(error), context)
                    });
                }
            }
        }
    }

    /// Runs `execute` unless the request has run before or can no longer run. If it succeeds with
    /// [`Output::Pending`], the request is unfinished and may run again.
    pub(super) fn execute_once(
        &mut self,
        header: &RequestHeader,
        execute: impl FnOnce(&mut Self) -> Result<StoredResult>,
    ) -> Response {
        let (max_ranges, renewal_ms) = (self.get_max_settled_ranges(), self.get_new_renewal_ms());
        let Some(lease) = self.context.leases.get_mut(header.lease.id) else {
            return Err(self.context.leases.describe_absent_lease(header.lease.id));
        };
        lease.check_secret(header.lease)?;
        if lease.count_settled_ranges() > max_ranges {
            self.end_lease(header.lease.id);
            let response = self.find_response(header.lease.id, header.sequence);
            return response.expect("an ended lease executes no request");
        }
        lease.renewal_ms = renewal_ms;
        let resources = lease.settle_sequences(&header.settled);
        let is_full = lease.results.len() >= self.context.options.max_results_per_lease;
        let response = lease.find_response(header.sequence);
        self.release_resources(header.lease.id, resources);
        match response {
            Some(response) => return response,
            None if is_full => return Err(RpcError::Overloaded),
            None => {}
        }
        let result = execute(self).unwrap_or_else(StoredResult::from);
        let response = result.to_response();
        if matches!(result, StoredResult::Succeeded(Output::Pending)) {
            return response;
        }
        let lease =
            self.context.leases.get_mut(header.lease.id).expect("a request removes no lease");
        assert!(
            !lease.is_settled(header.sequence),
            "I2: request {} of lease {} has run although it is settled",
            header.sequence,
            header.lease.id
        );
        lease.results.insert(header.sequence, result);
        response
    }

    fn update_file_once(
        &mut self,
        header: &RequestHeader,
        file: FileKey,
        update: impl FnOnce(&mut File, &mut Context) -> Result<Output>,
    ) -> Response {
        self.execute_once(header, |state| {
            state.change_file(header, file.id, update).map(StoredResult::Succeeded)
        })
    }

    /// Like [`Self::update_file`], for a change that would be lost with an unlinked file.
    pub(super) fn change_file<T>(
        &mut self,
        header: &RequestHeader,
        id: FileId,
        update: impl FnOnce(&mut File, &mut Context) -> Result<T>,
    ) -> Result<T> {
        self.update_file(id, |file, context| {
            if file.is_unlinked
                && context.leases.get(header.lease.id).is_some_and(|lease| lease.needs_linked_files)
            {
                return Err(describe_absent_file(id));
            }
            update(file, context)
        })
    }

    pub(super) fn apply_commit(&mut self, request: &Commit) -> Response {
        self.update_file_once(&request.header, request.file, |file, context| {
            Ok(file.apply_commit(request, context)?.map_or(Output::Pending, Output::Committed))
        })
    }

    pub(super) fn apply_commit_step(&mut self, step: CommitStep) -> Response {
        let request = (step.header.lease.id, step.header.sequence);
        self.update_file_once(&step.header, step.file, |file, context| {
            file.apply_step(request, step.action, context)
        })
    }

    pub(super) fn apply_image(&mut self, request: CommitImage) -> Response {
        self.execute_once(&request.header.clone(), |state| {
            state.insert_image(request).map(|()| StoredResult::Succeeded(Output::Done))
        })
    }

    pub(super) fn acquire_pin(&mut self, request: &AcquirePin) -> Response {
        self.execute_once(&request.header, |state| {
            let (file, selector) = (request.file.id, &request.selector);
            let pinned = state.get_readable_file(file, selector)?.select_version(selector)?;
            state
                .update_stored_file(file, |file, _| file.versions.acquire_hold(pinned.version))
                .transpose()?;
            state.context.totals.pin_count += 1;
            Ok(StoredResult::Holding(Resource::Pin { file, pinned }))
        })
    }

    /// A timed pin needs no lease, because a repetition is harmless.
    pub(super) fn add_timed_pin(&mut self, request: &AddTimedPin) -> Response {
        self.get_readable_file(request.file.id, &request.selector)?;
        let pinned =
            self.update_stored_file(request.file.id, |file, _| file.add_timed_pin(request));
        Ok(Output::Pinned(pinned.expect("a readable file is stored")?))
    }

    pub(super) fn add_tag(&mut self, request: &AddTag) -> Response {
        self.update_file_once(&request.header, request.file, |file, _| {
            file.add_tag(request).map(Output::Tagged)
        })
    }

    pub(super) fn apply_bounded_change(
        &mut self,
        VersionChange { header, file, fence_count, selector, action }: VersionChange,
        max_version: Option<Version>,
    ) -> Response {
        let Some(max_version) = max_version else {
            return self.execute_once(&header, |_| Ok(StoredResult::Succeeded(Output::Done)));
        };
        let selected = self.get_file(file.id).and_then(|file| file.select_version(&selector));
        if selected.is_ok_and(|selected| selected.version > max_version) {
            return self.execute_once(&header, |_| Ok(StoredResult::Succeeded(Output::Pending)));
        }
        match action {
            VersionAction::AddTag(tag) => {
                self.add_tag(&AddTag { header, file, fence_count, tag, selector })
            }
            VersionAction::Restore { fence } => {
                let change = Change::Restore { selector, fence };
                self.apply_commit(&Commit { header, file, fence_count, change })
            }
        }
    }

    pub(super) fn join_collective_tag(&mut self, request: &JoinCollectiveTag) -> Response {
        self.execute_once(&request.header, |state| {
            state.change_file(&request.header, request.file.id, |file, context| {
                file.join_collective_tag(request, context)
            })
        })
    }

    pub(super) fn remove_tag(&mut self, request: &RemoveTag) -> Response {
        self.update_file_once(&request.header, request.file, |file, _| {
            file.check_fence(request.fence_count)?;
            let name = &request.name;
            validate_tag_name(name)?;
            let version = file.remove_tag(name).map(Output::Tagged);
            version.ok_or_else(|| format_error!(VersionNotFound, "tag {name:?} does not exist"))
        })
    }

    pub(super) fn set_lock(&mut self, request: &SetLock) -> Response {
        let (RequestHeader { lease, sequence, .. }, file) = (&request.header, request.file.id);
        if request.poll_timeout.is_none()
            && let Some(holder) = self.context.leases.get(lease.id)
            && holder.find_response(*sequence) == Some(Ok(Output::Pending))
        {
            holder.check_secret(*lease)?;
            let conflict = describe_lock_conflict(&request.lock).into();
            self.context.leases.replace_result((lease.id, *sequence), &conflict);
            self.release_resources(lease.id, vec![Resource::LockWait { file }]);
        }
        self.execute_once(&request.header, |state| {
            state.update_file(file, |file, context| {
                file.locks.set_lock(request, &mut context.leases)
            })
        })
    }

    pub(super) fn reclaim_locks(&mut self, request: &ReclaimLocks) -> Response {
        let (id, owner) = (request.file.id, (request.header.lease.id, request.owner));
        self.execute_once(&request.header, |state| {
            let is_held = state.update_file(id, |file, context| {
                Ok(file.locks.reclaim_locks(id, owner, &mut context.leases))
            })?;
            Ok(StoredResult::Succeeded(if is_held { Output::Done } else { Output::Pending }))
        })
    }

    pub(super) fn probe_shared_flock(&mut self, id: FileId) -> Response {
        Ok(self.update_file(id, |file, _| {
            let is_available = file.locks.probe_shared_flock();
            Ok(if is_available {
                Output::Tagged(file.versions.get_latest())
            } else {
                Output::Pending
            })
        })?)
    }

    /// Returns whether `request` waits, and has completed a deadlock on its file.
    pub fn is_deadlocked(&self, request: &SetLock) -> bool {
        let key = (request.header.lease.id, request.header.sequence);
        self.get_file(request.file.id).is_ok_and(|file| file.locks.is_deadlocked(key))
    }

    pub(super) fn set_retention(&mut self, request: &SetRetention) -> Response {
        self.update_file_once(&request.header, request.file, |file, _| {
            file.check_fence(request.fence_count)?;
            let policy = &mut file.versions.policy;
            policy.window = request.window.unwrap_or(policy.window);
            policy.history_bytes = request.history_bytes.unwrap_or(policy.history_bytes);
            Ok(Output::Done)
        })
    }
}
