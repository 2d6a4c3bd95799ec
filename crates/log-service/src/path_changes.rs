//! Tags and restores of a version that a path names.
//!
//! The leader notes the file's latest version, and then asks the root group whether the path still
//! names the file. If so, the path has had every version up to that one, and the command may
//! select no later one. If a commit overtakes the command, the leader repeats both steps while the
//! file is reserved, which refuses its other commits.
//!
//! One task per file executes the waiting changes as a batch, with one lookup per path and at most
//! one reservation. The delay of a write is therefore independent of the number of changes.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_history::{Command, Output};
use piecelog_proto::namespace::Lookup;
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::{ChangeAtPath, VersionAction};
use piecelog_proto::{ErrorKind, FileId, FileKey, GroupId, RpcError, Version};
use piecelog_rpc::Responder;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::LogGroup;
use super::commands::describe_reused_sequence;
use super::leases::Urgency;

/// Bounds the time for which the root group can delay the commits of a reserved file.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// Further changes of one file are refused as overload.
const MAX_WAITING_CHANGE_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct PathChanges {
    /// A file has an entry exactly while its task runs.
    queues: Mutex<FxHashMap<FileId, Vec<WaitingChange>>>,
    /// No file is reserved while the last lookup has failed, so an outage of the root group costs
    /// the writers of this group at most one `LOOKUP_TIMEOUT`.
    has_last_lookup_failed: AtomicBool,
}

struct WaitingChange {
    request: ChangeAtPath,
    responder: Responder<ChangeAtPath>,
}

impl PathChanges {
    fn take_waiting_changes(&self, file: FileId) -> Vec<WaitingChange> {
        self.queues.lock().get_mut(&file).map(take).unwrap_or_default()
    }

    /// Returns `None` if no change of `file` waits, in which case its task must end.
    fn take_next_batch(&self, file: FileId) -> Option<Vec<WaitingChange>> {
        let mut queues = self.queues.lock();
        let batch = queues.remove(&file).filter(|batch| !batch.is_empty())?;
        queues.insert(file, Vec::new());
        Some(batch)
    }
}

pub(super) fn change_at_path(
    group: Arc<LogGroup>,
    request: ChangeAtPath,
    responder: Responder<ChangeAtPath>,
) {
    let leadership = group.replica.get_leadership();
    if !leadership.is_leading {
        return responder.respond(Err(RpcError::NotLeader { leader: leadership.leader }));
    }
    let (header, file) = (&request.change.header, request.change.file);
    group.renew_lease(header.lease);
    // A repetition gets its stored result, for which it needs no root group.
    if group.replica.read_state().find_response(header.lease.id, header.sequence).is_some() {
        let command = Command::BoundedChange { change: request.change, max_version: None };
        return group
            .submit_command(command, Urgency::Immediate, |result| send_result(responder, result));
    }
    let mut queues = group.path_changes.queues.lock();
    let queue = queues.entry(file.id).or_insert_with(|| {
        group.context.environment.spawn(group.clone().execute_path_changes(file)).detach();
        Vec::new()
    });
    if queue.len() >= MAX_WAITING_CHANGE_COUNT {
        return responder.respond(Err(RpcError::Overloaded));
    }
    queue.push(WaitingChange { request, responder });
}

fn send_result(responder: Responder<ChangeAtPath>, result: Result<Output, RpcError>) {
    responder.respond(result.and_then(|output| match output {
        Output::Tagged(version) => Ok(Some(version)),
        Output::Committed(result) => Ok(Some(result.version)),
        Output::Done => Ok(None),
        Output::Pending => Err(RpcError::Overloaded),
        _ => Err(describe_reused_sequence(output)),
    }));
}

fn refuse_changes(changes: Vec<WaitingChange>, error: &RpcError) {
    changes.into_iter().for_each(|change| change.responder.respond(Err(error.clone())));
}

impl LogGroup {
    async fn execute_path_changes(self: Arc<Self>, file: FileKey) {
        while let Some(batch) = self.path_changes.take_next_batch(file.id) {
            if let Err(error) = self.check_reservation(file.id) {
                refuse_changes(batch, &error);
                continue;
            }
            let overtaken = self.execute_batch(file, batch).await;
            if !overtaken.is_empty() {
                let attempt = self.execute_reserved_batch(file, overtaken);
                let duration = self.run_with_commit_lock(Some(file.id), attempt).await;
                // The refused commits are repeated within this time, before the next reservation.
                sleep(duration).await;
            }
        }
    }

    /// Executes `batch` and the changes that have arrived since, and returns the time that it took.
    async fn execute_reserved_batch(
        &self,
        file: FileKey,
        mut batch: Vec<WaitingChange>,
    ) -> Duration {
        batch.extend(self.path_changes.take_waiting_changes(file.id));
        batch.retain(|change| !change.responder.is_closed());
        if batch.is_empty() || self.path_changes.has_last_lookup_failed.load(Relaxed) {
            refuse_changes(batch, &RpcError::Refused("the root group does not answer".into()));
            return Duration::ZERO;
        }
        let start_time = Instant::now();
        // This command follows all proposed commits, so the bound includes them.
        match self.execute_command(Command::AdvanceCopies { file: file.id }).await {
            Ok(_) => refuse_changes(self.execute_batch(file, batch).await, &RpcError::Overloaded),
            Err(error) => refuse_changes(batch, &error),
        }
        start_time.elapsed()
    }

    /// Returns the changes that a commit has overtaken, and answers the others.
    async fn execute_batch(
        &self,
        file: FileKey,
        mut batch: Vec<WaitingChange>,
    ) -> Vec<WaitingChange> {
        batch.retain(|change| !change.responder.is_closed());
        // A restore creates a version, which would overtake the tags after it.
        batch.sort_by_key(|change| {
            matches!(change.request.change.action, VersionAction::Restore { .. })
        });
        let status = self.replica.read_state().get_file_status(file.id);
        let latest_version = status.map_or(Version(0), |status| status.version);
        let paths = BTreeSet::from_iter(batch.iter().map(|change| change.request.path.clone()));
        let lookups = paths.iter().map(async |path| (path, self.confirm_path(path, file).await));
        let confirmations = BTreeMap::from_iter(join_all(Vec::from_iter(lookups)).await);
        let execute_change = async |change: WaitingChange| {
            let result = async {
                let max_version =
                    confirmations[&change.request.path].clone()?.then_some(latest_version);
                // An earlier attempt may have been logged, so only the log can refuse the request (I2).
                let change = change.request.change.clone();
                self.execute_command(Command::BoundedChange { change, max_version }).await
            };
            match result.await {
                Ok(Output::Pending) => return Some(change),
                result => send_result(change.responder, result),
            }
            None
        };
        let executions = Vec::from_iter(batch.into_iter().map(execute_change));
        join_all(executions).await.into_iter().flatten().collect()
    }

    /// Returns whether `path` names `file`.
    async fn confirm_path(&self, path: &StorePath, file: FileKey) -> Result<bool, RpcError> {
        // The file may be reserved, and no cache of the namespace may delay its writers.
        let lookup = Lookup { location: path.clone().into(), min_revision: Some(u64::MAX) };
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        let result = match self.context.call_group_until(GroupId::ROOT, &lookup, deadline).await {
            Ok(resolved) => Ok(resolved.inode.get_file() == Some(file)),
            Err(RpcError::Failed(error))
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(false)
            }
            Err(error) => Err(RpcError::Refused(format!(
                "the root group has not confirmed the path: {error}"
            ))),
        };
        self.path_changes.has_last_lookup_failed.store(result.is_err(), Relaxed);
        result
    }
}
