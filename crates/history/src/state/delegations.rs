//! The delegations of files, and the commands that they refuse.
//!
//! Invariant: from the grant of a delegation to its end, only commits with its token create a version
//! of the file, and no other command selects its latest version. Afterwards the token has no effect.

use std::ops::RangeInclusive;

use piecelog_proto::log::delegations::{AcquireDelegation, DelegationToken, ReleaseDelegation};
use piecelog_proto::log::{RequestHeader, VersionSelector};
use piecelog_proto::publication::VersionAction;
use piecelog_proto::{FileId, RpcError, format_error, require};

use super::LogState;
use crate::leases::StoredResult;
use crate::{Command, CommitInline, Output};

impl LogState {
    pub fn find_delegation(&self, file: FileId) -> Option<DelegationToken> {
        self.delegations.get(&file).copied()
    }

    /// Fails if the latest version of `file` may lack the writes of a holder other than that of `token`.
    pub fn require_undelegated(
        &self,
        file: FileId,
        token: Option<DelegationToken>,
    ) -> Result<(), RpcError> {
        match self.find_delegation(file) {
            Some(current) if Some(current) != token => Err(RpcError::Delegated { file }),
            _ => Ok(()),
        }
    }

    /// Must precede each command. A refusal stores no result.
    #[inline]
    pub(super) fn check_delegation(&self, command: &Command) -> Result<(), RpcError> {
        let fence_count = match command {
            Command::CommitStep(step) => step.find_fence_count(),
            _ => command.get_commit().map(|commit| commit.fence_count),
        };
        let fence_count = fence_count.filter(|_| self.context.has_feature_level(4));
        let token = fence_count.and_then(DelegationToken::from_fence_count);
        if token.is_none() && self.delegations.is_empty() {
            return Ok(());
        }
        let Some((file, header)) = find_latest_access(command) else { return Ok(()) };
        if self.find_delegation(file) == token
            || header.is_some_and(|header| {
                self.find_response(header.lease.id, header.sequence).is_some()
            })
        {
            return Ok(());
        }
        if token.is_none() {
            return Err(RpcError::Delegated { file });
        }
        Err(format_error!(
            Fenced,
            "the buffered writes to the file with ID {file} are lost, because it was removed, or \
             another client used it while this one was cut off or paused"
        )
        .into())
    }

    pub(super) fn acquire_delegation(
        &mut self,
        request: &AcquireDelegation,
    ) -> Result<Output, RpcError> {
        let (id, token) = (request.file.id, request.token);
        self.execute_once(&request.header, |state| {
            let is_valid = DelegationToken::from_fence_count(token.to_fence_count()).is_some();
            require!(is_valid, "{token:?} lacks the prefix of a token");
            let file = state.get_file(id)?;
            file.check_fence(request.fence_count)?;
            let latest = file.select_version(&VersionSelector::Latest)?;
            if latest.version != request.version || state.delegations.contains_key(&id) {
                return Err(format_error!(
                    Conflict,
                    "another client changes the file with ID {id}"
                ));
            }
            state.delegations.insert(id, token);
            Ok(StoredResult::Succeeded(Output::Pinned(latest)))
        })
    }

    pub(super) fn release_delegation(
        &mut self,
        ReleaseDelegation { file, token }: ReleaseDelegation,
    ) {
        if self.find_delegation(file.id) == Some(token) {
            self.delegations.remove(&file.id);
        }
    }

    pub(super) fn remove_delegations(&mut self, files: RangeInclusive<FileId>) {
        for id in Vec::from_iter(self.delegations.range(files).map(|(&id, _)| id)) {
            self.delegations.remove(&id);
        }
    }
}

/// Returns the file whose latest version `command` selects or supersedes, and the header of its request.
fn find_latest_access(command: &Command) -> Option<(FileId, Option<&RequestHeader>)> {
    let is_latest = |selector: &VersionSelector| *selector == VersionSelector::Latest;
    let (file, header) = match command {
        Command::Commit(commit) | Command::CommitInline(CommitInline { commit, .. }) => {
            (commit.file, Some(&commit.header))
        }
        Command::CommitStep(step) if step.find_fence_count().is_some() => {
            (step.file, Some(&step.header))
        }
        Command::AcquirePin(pin) if is_latest(&pin.selector) => (pin.file, Some(&pin.header)),
        Command::AddTimedPin(pin) if is_latest(&pin.selector) => (pin.file, None),
        Command::AddTag(tag) if is_latest(&tag.selector) => (tag.file, Some(&tag.header)),
        Command::JoinCollectiveTag(tag) => (tag.file, Some(&tag.header)),
        Command::BoundedChange { change, max_version: Some(_) }
            if is_latest(&change.selector)
                || matches!(change.action, VersionAction::Restore { .. }) =>
        {
            (change.file, Some(&change.header))
        }
        Command::ProbeSharedFlock(probe) => (probe.file, None),
        _ => return None,
    };
    Some((file.id, header))
}
