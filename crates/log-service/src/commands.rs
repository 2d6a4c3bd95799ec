//! The requests that change a log group.
//!
//! The leader checks only limits that depend on no state. The state machine validates the rest, so
//! that every other final answer is a replicated result (I2).

use std::sync::Arc;

use piecelog_history::{Command, Output};
use piecelog_proto::access::Caller;
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::log::inline::StorePack;
use piecelog_proto::log::locks::{InheritLocks, ProbeSharedFlock, ReclaimLocks};
use piecelog_proto::log::{
    AcquirePin, CloseLease, CommitImage, CommitResult, CreateHistory, DeleteHistories, LeaseHandle,
    OpenLease, PinnedVersion, RenewLease,
};
use piecelog_proto::publication::{AddTag, RemoveTag, SetRetention};
use piecelog_proto::trash::{RestoreHistory, TrashHistory};
use piecelog_proto::{LeaseId, Request, RpcError, Version, format_error};
use piecelog_rpc::Responder;

use super::commits::handle_commit;
use super::leases::Urgency;
use super::path_changes::change_at_path;
use super::{GroupRoutes, LogGroup};

/// A response type that is the content of certain [`Output`] variants.
pub(super) trait FromOutput: Sized {
    /// Fails if `output` is the stored result of another type of request with the same sequence.
    fn from_output(output: Output) -> Result<Self, RpcError>;
}

macro_rules! implement_from_output {
    ($($response:ty: $($variant:pat => $value:expr),+;)*) => {$(
        impl FromOutput for $response {
            fn from_output(output: Output) -> Result<Self, RpcError> {
                match output {
                    $($variant => Ok($value),)+
                    _ => Err(describe_reused_sequence(output)),
                }
            }
        }
    )*};
}

pub(super) fn describe_reused_sequence(output: Output) -> RpcError {
    format_error!(InvalidArgument, "the sequence belongs to a request with the result {output:?}")
        .into()
}

implement_from_output! {
    (): Output::Done => ();
    bool: Output::Exists(exists) => exists;
    LeaseId: Output::Lease(lease) => lease;
    Option<CommitResult>: Output::Committed(result) => Some(result), Output::Done => None;
    PinnedVersion: Output::Pinned(pinned) => pinned;
    Version: Output::Tagged(version) => version;
    Option<Version>: Output::Tagged(version) => Some(version), Output::Pending => None;
    Option<()>: Output::Done => Some(()), Output::Pending => None;
}

/// Registers requests that have a `header` and a `file`, and a [`Command`] variant of their name.
macro_rules! add_lease_requests {
    ($routes:expr, $($name:ident),*) => {$(
        let handler = |group: Arc<LogGroup>, request: $name, responder: Responder<$name>| {
            group.renew_lease(request.header.lease);
            group.propose_command(Command::$name(request), responder);
        };
        $routes.add_handler(handler, |request| request.file.group);
    )*};
}

impl GroupRoutes<'_> {
    pub(super) fn add_commands(&mut self) {
        self.add_handler(handle_commit, |request| request.commit.file.group);
        self.add_handler(store_pack, |request| request.group);
        add_lease_requests!(self, AcquirePin, CommitImage, AddTag, RemoveTag, SetRetention);
        add_lease_requests!(self, ReclaimLocks);
        self.add_handler(
            |group, request: ProbeSharedFlock, responder| {
                group.propose_command(Command::ProbeSharedFlock(request), responder)
            },
            |request| request.file.group,
        );
        self.add_handler(inherit_locks, |request| request.group);
        self.add_handler(open_lease, |request| request.group);
        self.add_handler(renew_lease, |request| request.group);
        self.add_handler(close_lease, |request| request.group);
        self.add_handler(add_timed_pin, |request| request.file.group);
        self.add_handler(create_history, |request| request.file.group);
        self.add_handler(change_at_path, |request| request.change.file.group);
        self.add_handler(trash_history, |request| request.file.group);
        self.add_async_handler(restore_history, |request| request.file.group);
        self.add_async_handler(delete_histories, |request| request.group);
    }
}

impl LogGroup {
    pub(super) fn propose_command<R: Request<Response: FromOutput>>(
        self: Arc<Self>,
        command: Command,
        responder: Responder<R>,
    ) {
        self.propose_with_urgency(command, Urgency::Immediate, responder);
    }

    pub(super) fn propose_with_urgency<R: Request<Response: FromOutput>>(
        self: Arc<Self>,
        command: Command,
        urgency: Urgency,
        responder: Responder<R>,
    ) {
        self.submit_command(command, urgency, |result| {
            responder.respond(result.and_then(FromOutput::from_output));
        });
    }

    pub(super) fn submit_command(
        self: Arc<Self>,
        command: Command,
        urgency: Urgency,
        on_result: impl FnOnce(Result<Output, RpcError>) + Send + 'static,
    ) {
        if command.find_costly_file().is_some() {
            let environment = self.context.environment.clone();
            let execution = async move { on_result(self.execute_command(command).await) };
            return environment.spawn(execution).detach();
        }
        if let Err(error) = command.check_limits() {
            return on_result(Err(error.into()));
        }
        if let Err(error) = self.refresh_clock() {
            return on_result(Err(error));
        }
        let on_completion = |result: Result<_, _>| on_result(result.flatten());
        match urgency {
            Urgency::Immediate => self.replica.propose(command, on_completion),
            Urgency::Paced => {
                piecelog_runtime::record_paced_request();
                self.replica.propose_paced(command, on_completion);
            }
        }
    }
}

fn store_pack(group: Arc<LogGroup>, request: StorePack, responder: Responder<StorePack>) {
    group.renew_lease(request.header.lease);
    group.propose_with_urgency(Command::StorePack(request), Urgency::Paced, responder);
}

fn inherit_locks(group: Arc<LogGroup>, request: InheritLocks, responder: Responder<InheritLocks>) {
    group.renew_lease(request.header.lease);
    group.propose_command(Command::InheritLocks(request), responder);
}

fn open_lease(group: Arc<LogGroup>, request: OpenLease, responder: Responder<OpenLease>) {
    let OpenLease { mut client, secret, retry_timeout, .. } = request;
    if let Err(error) = group.check_lease_count() {
        return responder.respond(Err(error.into()));
    }
    client.truncate(client.floor_char_boundary(MAX_NAME_BYTES));
    let remove_scope =
        |caller: &Arc<Caller>| Caller { scope: None, ..Caller::clone(caller) }.into();
    let caller = responder.peer().get_caller().map(remove_scope);
    let needs_linked_files =
        request.needs_linked_files && group.context.cluster_router.get_map().has_format_version(5);
    let command = Command::OpenLease { client, secret, retry_timeout, caller, needs_linked_files };
    group.clone().submit_command(command, Urgency::Immediate, move |result| {
        let lease = result.and_then(LeaseId::from_output);
        responder.respond(lease.inspect(|&id| group.track_lease(LeaseHandle { id, secret })));
    });
}

/// Only the log decides that a lease has ended, so an unknown lease is also proposed.
fn renew_lease(group: Arc<LogGroup>, request: RenewLease, responder: Responder<RenewLease>) {
    let RenewLease { lease, settled, .. } = request;
    let is_tracked = group.renew_lease(lease).is_some();
    if is_tracked && group.is_lease_ending(lease.id) {
        let message = format!("the end of lease {} is being logged", lease.id.0);
        return responder.respond(Err(RpcError::Refused(message)));
    }
    if is_tracked && settled.is_empty() && !group.must_log_renewal(lease.id) {
        // The response proves that the locks of the lease are held, which a deposed leader cannot know.
        return group.replica.request_read_barrier(|result| responder.respond(result));
    }
    group.propose_with_urgency(Command::SettleLease { lease, settled }, Urgency::Paced, responder);
}

fn close_lease(group: Arc<LogGroup>, request: CloseLease, responder: Responder<CloseLease>) {
    let command = Command::EndLeases { leases: vec![request.lease] };
    group.replica.clone().propose(command, move |result| {
        responder.respond(result.flatten().map(|_| group.untrack_lease(request.lease)));
    });
}

fn add_timed_pin(group: Arc<LogGroup>, request: AddTimedPin, responder: Responder<AddTimedPin>) {
    group.propose_command(Command::AddTimedPin(request), responder);
}

fn create_history(
    group: Arc<LogGroup>,
    request: CreateHistory,
    responder: Responder<CreateHistory>,
) {
    let CreateHistory { file, clone_source, retention, account } = request;
    if account.is_some() {
        let environment = group.context.environment.clone();
        let creation = async move {
            responder.respond(
                group.execute_within_quota(Command::CreateChargedFile(request)).await.map(drop),
            );
        };
        return environment.spawn(creation).detach();
    }
    let command = match clone_source {
        None => Command::CreateFile { file: file.id, retention },
        Some((source, version)) => {
            Command::CloneFile { source: source.id, version, target: file.id, retention }
        }
    };
    group.propose_command(command, responder);
}

async fn delete_histories(group: Arc<LogGroup>, request: DeleteHistories) -> Result<(), RpcError> {
    let (mut first_id, last_id) = request.files.into_inner();
    loop {
        let end_id = group.replica.read_state().find_deletion_end(first_id..=last_id);
        group.execute_command(Command::DeleteFiles { files: first_id..=end_id }).await?;
        if end_id == last_id {
            return Ok(());
        }
        first_id = end_id.next();
    }
}

fn trash_history(group: Arc<LogGroup>, request: TrashHistory, responder: Responder<TrashHistory>) {
    group.propose_command(Command::TrashFile(request), responder);
}

async fn restore_history(group: Arc<LogGroup>, request: RestoreHistory) -> Result<(), RpcError> {
    group.execute_within_quota(Command::RestoreFile(request)).await.map(drop)
}
