//! Commits. A cheap one is proposed at once, a costly one after its admission, and one that is too
//! costly for a single command in steps.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_history::{Command, CommitInline, Output};
use piecelog_proto::log::{Change, Commit, CommitRequest};
use piecelog_proto::namespace::MAX_CHANGE_LEASES;
use piecelog_proto::{FileId, RpcError, require};
use piecelog_rpc::Responder;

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
        return submit_commit(group, request, responder);
    }
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        match group.confirm_commit_leases(&request).await {
            Ok(true) => submit_commit(group, request, responder),
            // An earlier attempt may have been logged, so only the log can decline the request (I2).
            Ok(false) => {
                group.propose_command(Command::DeclineInline(request.commit.header), responder)
            }
            Err(error) => responder.respond(Err(error)),
        }
    });
    task.detach();
}

fn submit_commit(
    group: Arc<LogGroup>,
    CommitRequest { commit, inline_data, .. }: CommitRequest,
    responder: Responder<CommitRequest>,
) {
    let urgency = group.renew_lease(commit.header.lease).unwrap_or(Urgency::Immediate);
    if let Err(error) = group.check_reservation(commit.file.id) {
        return responder.respond(Err(error));
    }
    if let Some(data) = inline_data {
        return submit_inline_commit(group, CommitInline { commit, data }, urgency, responder);
    }
    let command = Command::Commit(commit);
    if command.find_costly_file().is_none() {
        return group.propose_with_urgency(command, urgency, responder);
    }
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        responder.respond(group.execute_commit(command).await.and_then(FromOutput::from_output));
    });
    task.detach();
}

impl LogGroup {
    /// Returns whether `request` is new and the leases of its locks on other files are valid. A
    /// repetition gets its stored result, for which it needs no other group.
    async fn confirm_commit_leases(&self, request: &CommitRequest) -> Result<bool, RpcError> {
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
            return Ok(false);
        }
        self.context.renew_client_leases(&request.leases).await
    }

    pub(super) fn check_reservation(&self, file: FileId) -> Result<(), RpcError> {
        let is_reserved = self.stepped_commits.reserved_file.load(Relaxed) == file.0;
        if is_reserved { Err(RpcError::Overloaded) } else { Ok(()) }
    }

    async fn execute_commit(&self, command: Command) -> Result<Output, RpcError> {
        let Command::Commit(commit) = &command else { unreachable!("{command:?} is no commit") };
        command.check_limits()?;
        if !self.replica.read_state().needs_commit_steps(commit) {
            let _permit = self.admit_command(&command).await?;
            self.check_reservation(commit.file.id)?;
            self.refresh_clock()?;
            let output = self.replica.execute(command.clone()).await??;
            if output != Output::Pending {
                return Ok(output);
            }
        }
        let file = commit.change.depends_on_latest().then_some(commit.file.id);
        self.run_with_commit_lock(file, self.execute_steps(commit.clone())).await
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

    async fn execute_steps(&self, commit: Commit) -> Result<Output, RpcError> {
        let (term, file) = (self.replica.get_leadership().term, commit.file.id);
        // This command follows all proposed commits, so the plan sees them.
        self.execute_command(Command::AdvanceCopies { file }).await?;
        let state = self.replica.read_state().isolate_file(file);
        let plan = self.context.environment.run_blocking(move || state.plan_commit_steps(commit));
        for command in plan.await.into_iter().map(Command::CommitStep) {
            let _permit = self.admit_command(&command).await?;
            self.refresh_clock()?;
            let output = self.replica.execute_in_term(term, command).await??;
            if output != Output::Pending {
                return Ok(output);
            }
        }
        Err(RpcError::Overloaded)
    }
}
