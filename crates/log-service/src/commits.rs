//! Commits. A cheap one is proposed at once, a costly one after its admission, and one that is too
//! costly for a single command in steps.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::log::{Change, Commit, VersionSelector};
use piecelog_proto::{FileId, Request, RpcError};
use piecelog_rpc::Responder;
use tokio::time::{Instant, timeout_at};

use super::LogGroup;
use super::commands::FromOutput;

/// The longest wait of a restore for maintenance. It is then refused as overload.
const MAX_RESTORE_DELAY: Duration = Duration::from_secs(5);
/// No file has this ID.
const NO_FILE: u64 = u64::MAX;

pub(super) struct SteppedCommits {
    /// Lets one commit at a time run its steps, which also bounds the memory of their plans.
    turn: tokio::sync::Mutex<()>,
    /// The file whose other commits are refused as overload, because they would make the running
    /// steps obsolete. The state machine detects that, so this only ensures progress.
    reserved_file: AtomicU64,
}

impl Default for SteppedCommits {
    fn default() -> Self {
        Self { turn: tokio::sync::Mutex::default(), reserved_file: NO_FILE.into() }
    }
}

pub(super) fn handle_commit<R: Request<Response: FromOutput>>(
    group: Arc<LogGroup>,
    commit: Commit,
    responder: Responder<R>,
) {
    let renewal = group.renew_lease(commit.header.lease);
    if let Err(error) = renewal.and_then(|_| group.check_reservation(commit.file.id)) {
        return responder.respond(Err(error));
    }
    let command = Command::Commit(commit);
    if command.find_costly_file().is_none() {
        return group.propose_command(command, responder);
    }
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        responder.respond(group.execute_commit(command).await.and_then(FromOutput::from_output));
    });
    task.detach();
}

impl LogGroup {
    pub(super) fn check_reservation(&self, file: FileId) -> Result<(), RpcError> {
        let is_reserved = self.stepped_commits.reserved_file.load(Relaxed) == file.0;
        if is_reserved { Err(RpcError::Overloaded) } else { self.check_restore_chain(file) }
    }

    /// Refuses a change of `file` while it has a chain of restores that an earlier release accepted.
    pub(super) fn check_restore_chain(&self, file: FileId) -> Result<(), RpcError> {
        // The map spares the commits of an upgraded cluster the state lock.
        let has_chain = !self.context.cluster_router.get_map().has_format_version(3)
            && self.replica.read_state().has_restore_chain(file);
        if has_chain { Err(RpcError::Overloaded) } else { Ok(()) }
    }

    async fn execute_commit(&self, command: Command) -> Result<Output, RpcError> {
        let Command::Commit(commit) = &command else { unreachable!("{command:?} is no commit") };
        command.check_limits()?;
        if let Change::Restore { selector, .. } = &commit.change {
            self.wait_for_analysis(commit.file.id, selector).await?;
        }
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
        self.run_in_commit_turn(file, self.execute_steps(commit.clone())).await
    }

    /// Refuses the other commits of `file` during `operation`. The future must not be cancelled.
    pub(super) async fn run_in_commit_turn<T>(
        &self,
        file: Option<FileId>,
        operation: impl Future<Output = T>,
    ) -> T {
        let SteppedCommits { turn, reserved_file } = &self.stepped_commits;
        let _turn = turn.lock().await;
        reserved_file.store(file.map_or(NO_FILE, |file| file.0), Relaxed);
        let result = operation.await;
        reserved_file.store(NO_FILE, Relaxed);
        result
    }

    async fn wait_for_analysis(
        &self,
        file: FileId,
        source: &VersionSelector,
    ) -> Result<(), RpcError> {
        let deadline = Instant::now() + MAX_RESTORE_DELAY;
        let mut applied_index = self.replica.watch_applied_index();
        while self.replica.read_state().must_delay_restore(file, source)
            && self.replica.get_leadership().is_leading
        {
            let Ok(Ok(())) = timeout_at(deadline, applied_index.changed()).await else {
                return Err(RpcError::Overloaded);
            };
        }
        Ok(())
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
