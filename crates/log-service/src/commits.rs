//! Commits. A cheap one is proposed at once, a costly one after its admission, and one that is too
//! costly for a single command in steps.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_history::{Command, CommitInline, Output};
use piecelog_proto::log::{Change, Commit, CommitRequest, LeaseHandle};
use piecelog_proto::namespace::MAX_CHANGE_LEASES;
use piecelog_proto::{FileId, GroupId, RpcError, require};
use piecelog_raft::DeadlineGuard;
use piecelog_rpc::Responder;
use tokio::time::Instant;

use super::LogGroup;
use super::commands::FromOutput;
use super::inline_writes::submit_inline_commit;
use super::leases::Urgency;

/// No file has this ID.
const NO_FILE: u64 = u64::MAX;

pub(super) struct SteppedCommits {
    /// Lets one commit at a time run its steps, which also bounds the memory of their plans.
    commit_lock: tokio::sync::Mutex<()>,
    /// The file whose other commits are refused as overload, because they would make the running
    /// steps obsolete. The state machine detects that, so this only ensures progress.
    reserved_file: AtomicU64,
}

impl Default for SteppedCommits {
    fn default() -> Self {
        Self { commit_lock: tokio::sync::Mutex::default(), reserved_file: NO_FILE.into() }
    }
}

/// The leases of the locks that a commit requires. Without any, it has no deadline.
pub(super) struct ConfirmedLeases {
    leases: Vec<(GroupId, LeaseHandle)>,
    deadline: Option<Instant>,
}

pub(super) fn handle_commit(
    group: Arc<LogGroup>,
    request: CommitRequest,
    mut responder: Responder<CommitRequest>,
) {
    if matches!(request.commit.change, Change::Restore { .. }) {
        responder.set_revision_source(group.tag_revision.clone());
    } else {
        responder.set_revision(group.tag_revision.load(Relaxed));
    }
    if request.leases.is_empty() {
        return submit_commit(group, request, None, responder);
    }
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        match group.confirm_commit_leases(&request).await {
            Ok(Some(deadline)) => submit_commit(group, request, Some(deadline), responder),
            // An earlier attempt may have been logged, so only the log can decline the request (I2).
            Ok(None) => {
                group.propose_command(Command::DeclineInline(request.commit.header), responder)
            }
            Err(error) => responder.respond(Err(error)),
        }
    });
    task.detach();
}

fn submit_commit(
    group: Arc<LogGroup>,
    CommitRequest { commit, inline_data, leases }: CommitRequest,
    deadline: Option<Instant>,
    responder: Responder<CommitRequest>,
) {
    let mut leases = ConfirmedLeases { leases, deadline };
    let urgency = group.renew_lease(commit.header.lease).unwrap_or(Urgency::Immediate);
    if let Err(error) = group.check_reservation(commit.file.id) {
        return responder.respond(Err(error));
    }
    if let Some(data) = inline_data {
        let commit = CommitInline { commit, data };
        return submit_inline_commit(group, commit, leases, urgency, responder);
    }
    let command = Command::Commit(commit);
    if command.find_costly_file().is_none() {
        return group.submit_under_leases(command, leases, urgency, |result| {
            responder.respond(result.and_then(FromOutput::from_output));
        });
    }
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        let result = group.execute_commit(command, &mut leases).await;
        responder.respond(result.and_then(FromOutput::from_output));
    });
    task.detach();
}

impl LogGroup {
    /// Returns a deadline if `request` is new and the leases of its locks on other files are valid. A
    /// repetition gets its stored result, for which it needs no other group.
    async fn confirm_commit_leases(
        &self,
        request: &CommitRequest,
    ) -> Result<Option<Instant>, RpcError> {
        let (header, lease_count) = (&request.commit.header, request.leases.len());
        require!(
            lease_count <= MAX_CHANGE_LEASES,
            "{lease_count} leases exceed the limit of {MAX_CHANGE_LEASES}"
        );
        let leadership = self.replica.get_leadership();
        if !leadership.is_leading {
            return Err(RpcError::NotLeader { leader: leadership.leader });
        }
        self.renew_lease(header.lease);
        if self.replica.read_state().find_response(header.lease.id, header.sequence).is_some() {
            return Ok(None);
        }
        self.context.renew_client_leases(&request.leases).await
    }

    /// Must follow the admission of each command of a commit, which can outlast the confirmation of its
    /// `leases`. The caller keeps the guard until the command has completed.
    async fn set_commit_deadline(
        &self,
        ConfirmedLeases { leases, deadline }: &mut ConfirmedLeases,
    ) -> Result<Option<DeadlineGuard>, RpcError> {
        let Some(deadline) = deadline else { return Ok(None) };
        if *deadline <= Instant::now() {
            // The log then declines the repetition of the request.
            let refusal = || RpcError::Refused("the lease of a lock has ended".into());
            *deadline = self.context.renew_client_leases(leases).await?.ok_or_else(refusal)?;
        }
        self.replica.set_command_deadline(*deadline).map(Some)
    }

    /// Like [`Self::submit_command`], for a commit that needs no steps.
    pub(super) fn submit_under_leases(
        self: Arc<Self>,
        command: Command,
        mut leases: ConfirmedLeases,
        urgency: Urgency,
        on_result: impl FnOnce(Result<Output, RpcError>) + Send + 'static,
    ) {
        match leases.deadline {
            None => self.submit_command(command, urgency, on_result),
            Some(_) if command.find_costly_file().is_some() => {
                let environment = self.context.environment.clone();
                let execution = async move {
                    command.check_limits()?;
                    let _permit = self.admit_command(&command).await?;
                    let _guard = self.set_commit_deadline(&mut leases).await?;
                    self.refresh_clock()?;
                    self.replica.execute(command).await?
                };
                environment.spawn(async move { on_result(execution.await) }).detach();
            }
            Some(deadline) => match self.replica.set_command_deadline(deadline) {
                Ok(guard) => self.submit_command(command, urgency, move |result| {
                    drop(guard);
                    on_result(result);
                }),
                Err(error) => on_result(Err(error)),
            },
        }
    }

    pub(super) fn check_reservation(&self, file: FileId) -> Result<(), RpcError> {
        let is_reserved = self.stepped_commits.reserved_file.load(Relaxed) == file.0;
        if is_reserved { Err(RpcError::Overloaded) } else { Ok(()) }
    }

    async fn execute_commit(
        &self,
        command: Command,
        leases: &mut ConfirmedLeases,
    ) -> Result<Output, RpcError> {
        let Command::Commit(commit) = &command else { unreachable!("{command:?} is no commit") };
        command.check_limits()?;
        if !self.replica.read_state().needs_commit_steps(commit) {
            let _permit = self.admit_command(&command).await?;
            let _guard = self.set_commit_deadline(leases).await?;
            self.check_reservation(commit.file.id)?;
            self.refresh_clock()?;
            let output = self.replica.execute(command.clone()).await??;
            if output != Output::Pending {
                return Ok(output);
            }
        }
        let file = commit.change.depends_on_latest().then_some(commit.file.id);
        self.run_with_commit_lock(file, self.execute_steps(commit.clone(), leases)).await
    }

    /// Refuses the other commits of `file` during `operation`. The future must not be cancelled.
    pub(super) async fn run_with_commit_lock<T>(
        &self,
        file: Option<FileId>,
        operation: impl Future<Output = T>,
    ) -> T {
        let SteppedCommits { commit_lock, reserved_file } = &self.stepped_commits;
        let _guard = commit_lock.lock().await;
        reserved_file.store(file.map_or(NO_FILE, |file| file.0), Relaxed);
        let result = operation.await;
        reserved_file.store(NO_FILE, Relaxed);
        result
    }

    async fn execute_steps(
        &self,
        commit: Commit,
        leases: &mut ConfirmedLeases,
    ) -> Result<Output, RpcError> {
        let (term, file) = (self.replica.get_leadership().term, commit.file.id);
        // This command follows all proposed commits, so the plan sees them.
        self.execute_command(Command::AdvanceCopies { file }).await?;
        let state = self.replica.read_state().isolate_file(file);
        let plan = self.context.environment.run_blocking(move || state.plan_commit_steps(commit));
        for command in plan.await.into_iter().map(Command::CommitStep) {
            let _permit = self.admit_command(&command).await?;
            let _guard = self.set_commit_deadline(leases).await?;
            self.refresh_clock()?;
            let output = self.replica.execute_in_term(term, command).await??;
            if output != Output::Pending {
                return Ok(output);
            }
        }
        Err(RpcError::Overloaded)
    }
}
