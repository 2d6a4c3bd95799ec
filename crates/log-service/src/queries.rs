//! The requests that read a log group, and the quorum checks that they need (I3).

use std::sync::Arc;
use std::time::Duration;

use piecelog_history::LogState;
use piecelog_proto::audit::{AuditPage, ListLogAudit};
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::compaction::TakeCompactionTasks;
use piecelog_proto::log::space::{GetSpaceReport, SpaceReport};
use piecelog_proto::log::{
    GetAppliedIndex, GetFileStatus, GetRenameRevision, ResolveRead, VersionSelector,
};
use piecelog_proto::publication::{DiffVersions, GetRetention, ListVersions};
use piecelog_proto::quota::ListAccounts;
use piecelog_proto::reclamation::{
    GetPieceStates, ListDeadPieces, ListLiveChunks, LogEpoch, PieceState, WaitForAllVoters,
};
use piecelog_proto::{FileId, GroupId, Request, Result, Role, RpcError, format_error};
use piecelog_rpc::Responder;

use super::index_changes::list_dead_chunks;
use super::{GroupRoutes, LogGroup};

/// Bounds the time for which a query about piece states delays commits.
const PIECES_PER_STATE_LOCK: usize = 512;

/// A storage node repeats its request while a voter is down.
const VOTER_TIMEOUT: Duration = Duration::from_secs(1);

/// A query that may cost more budget units, of about 25 ns, runs without the state lock.
pub(super) const MAX_LOCKED_QUERY_UNITS: usize = 1024;

type Evaluation<R> = fn(&LogState, &R) -> Result<<R as Request>::Response>;

struct Query<R: Request> {
    evaluate: Evaluation<R>,
    /// Returns the file of a request that is too costly to evaluate under the state lock.
    find_costly_file: fn(&LogState, &R) -> Option<FileId>,
    /// Sees a response together with the state that gave it.
    on_success: fn(&LogGroup, &LogState, &R, &R::Response),
    is_from_node: bool,
    /// Follows the quorum check of a request that may need the buffered writes of a delegation.
    check_delegation: fn(&LogState, &R) -> Result<(), RpcError>,
    send_response: fn(Arc<LogGroup>, R, R::Response, Responder<R>),
}

impl<R: Request> Query<R> {
    fn from_cheap(evaluate: Evaluation<R>) -> Self {
        Self {
            evaluate,
            find_costly_file: |_, _| None,
            on_success: |_, _, _, _| {},
            is_from_node: false,
            check_delegation: |_, _| Ok(()),
            send_response: |_, _, response, responder| responder.respond(Ok(response)),
        }
    }

    fn compute_response(
        &self,
        group: &LogGroup,
        state: &LogState,
        request: &R,
    ) -> Result<R::Response> {
        (self.evaluate)(state, request)
            .inspect(|response| (self.on_success)(group, state, request, response))
    }
}

async fn wait_for_all_voters(
    group: Arc<LogGroup>,
    _: WaitForAllVoters,
) -> Result<LogEpoch, RpcError> {
    let result = tokio::time::timeout(VOTER_TIMEOUT, group.replica.wait_for_all_voters()).await;
    result.map_err(|_| format_error!(Unavailable, "a voter lacks committed entries"))??;
    Ok(group.replica.read_state().get_epoch())
}

impl GroupRoutes<'_> {
    pub(super) fn add_queries(&mut self) {
        self.add_async_handler(wait_for_all_voters, |request| request.group);
        self.add_handler(get_file_status, |request| request.file.group);
        self.add_handler(resolve_read, |request| request.file.group);
        self.add_handler(get_rename_revision, |request| request.file.group);
        self.add_linearizable(LogState::list_tags, |request| request.file.group);
        self.add_linearizable::<ListAccounts>(
            |state, _| Ok(state.list_accounts()),
            |request| request.group,
        );
        self.add_linearizable(LogState::describe_histories, |request| request.group);
        self.add_handler(list_versions, |request| request.file.group);
        self.add_handler(diff_versions, |request| request.file.group);
        self.add_linearizable::<GetRetention>(
            |state, request| state.get_retention(request.file.id),
            |request| request.file.group,
        );
        self.add_linearizable(LogState::list_live_pieces, |request| request.group);
        self.add_linearizable(LogState::list_stored_files, |request| request.group);
        self.add_linearizable(LogState::list_stored_pieces, |request| request.file.group);
        self.add_linearizable(LogState::find_lock_conflict, |request| request.file.group);
        self.add_async_handler(get_applied_index, |request| request.group);
        self.add_async_handler(list_audit_records, |request| request.0);
        self.add_async_handler(get_space_report, |request| request.group);
        self.add_async_handler(get_piece_states, |request| request.group);
        self.add_handler(take_compaction_tasks, |request| request.group);
        self.add_handler(super::sealing::take_seal_task, |request| request.group);
        self.add_handler(list_dead_pieces, |request| request.group);
        self.add_handler(list_live_chunks, |request| request.group);
        self.add_handler(list_dead_chunks, |request| request.group);
    }

    fn add_linearizable<R: Request>(
        &mut self,
        evaluate: Evaluation<R>,
        get_group_id: fn(&R) -> GroupId,
    ) {
        let handler = move |group: Arc<LogGroup>, request, responder| {
            group.answer_after_quorum_check(request, Query::from_cheap(evaluate), responder);
        };
        self.add_handler(handler, get_group_id);
    }
}

impl LogGroup {
    fn answer_after_quorum_check<R: Request>(
        self: Arc<Self>,
        request: R,
        query: Query<R>,
        responder: Responder<R>,
    ) {
        self.replica.clone().request_read_barrier(move |result| {
            match result
                .and_then(|()| (query.check_delegation)(&self.replica.read_state(), &request))
            {
                Ok(()) => {
                    self.evaluate_query(
                        request,
                        query,
                        |group, request, query, result| match result {
                            Ok(response) => {
                                (query.send_response)(group, request, response, responder)
                            }
                            Err(error) => responder.respond(Err(error.into())),
                        },
                    )
                }
                Err(error) => responder.respond(Err(error)),
            }
        });
    }

    /// Evaluates `query` on the applied state, and passes the arguments on with the result.
    fn evaluate_query<R: Request>(
        self: Arc<Self>,
        request: R,
        query: Query<R>,
        on_result: impl FnOnce(Arc<Self>, R, Query<R>, Result<R::Response>) + Send + 'static,
    ) {
        let state = self.replica.read_state();
        let Some(file) = (query.find_costly_file)(&state, &request) else {
            let result = query.compute_response(&self, &state, &request);
            drop(state);
            return on_result(self, request, query, result);
        };
        drop(state);
        let (group, environment) = (self.clone(), self.context.environment.clone());
        let is_from_node = query.is_from_node;
        let evaluate = move |state: LogState| {
            let result = query.compute_response(&group, &state, &request);
            drop(state);
            on_result(group, request, query, result);
        };
        environment
            .spawn(async move { self.query_isolated_file(file, is_from_node, evaluate).await })
            .detach();
    }

    /// Runs `evaluate` on another thread, with a clone of the state that has only `file`.
    pub(super) async fn query_isolated_file<T: Send + 'static>(
        &self,
        file: FileId,
        is_from_node: bool,
        evaluate: impl FnOnce(LogState) -> T + Send + 'static,
    ) -> T {
        let _thread = self.query_threads.acquire_thread(file, is_from_node).await;
        let state = self.replica.read_state().isolate_file(file);
        self.context.environment.run_blocking(|| evaluate(state)).await
    }

    /// Answers without a quorum check if the local state `is_sufficient` and the query succeeds.
    fn answer_locally_if<R: Request>(
        self: Arc<Self>,
        is_sufficient: bool,
        request: R,
        query: Query<R>,
        responder: Responder<R>,
    ) {
        if !is_sufficient {
            return self.answer_after_quorum_check(request, query, responder);
        }
        self.evaluate_query(request, query, |group, request, query, result| match result {
            Ok(response) => (query.send_response)(group, request, response, responder),
            Err(_) => group.answer_after_quorum_check(request, query, responder),
        });
    }
}

async fn get_applied_index(group: Arc<LogGroup>, _: GetAppliedIndex) -> Result<u64, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    Ok(*group.replica.watch_applied_index().borrow())
}

fn get_file_status(
    group: Arc<LogGroup>,
    request: GetFileStatus,
    responder: Responder<GetFileStatus>,
) {
    let is_sufficient = group.permits_stale_answer(request.file.id, request.consistency);
    let query = Query::<GetFileStatus> {
        check_delegation: |state, request| {
            state.require_undelegated(request.file.id, request.token)
        },
        ..Query::from_cheap(|state, request: &GetFileStatus| state.get_file_status(request.file.id))
    };
    group.answer_locally_if(is_sufficient, request, query, responder);
}

fn resolve_read(group: Arc<LogGroup>, request: ResolveRead, responder: Responder<ResolveRead>) {
    let is_sufficient = matches!(request.selector, VersionSelector::Number(_))
        || group.permits_stale_answer(request.file.id, request.consistency);
    let is_from_node =
        responder.peer().grant.get_role() == Some(Role::Node) && request.is_background;
    let query = Query::<ResolveRead> {
        check_delegation: |state, request| match request.selector {
            VersionSelector::Latest => state.require_undelegated(request.file.id, None),
            _ => Ok(()),
        },
        is_from_node,
        send_response: super::capabilities::send_plan,
        evaluate: |state, request| {
            let plan = state.resolve_read(request.file.id, &request.selector, &request.ranges)?;
            if let VersionSelector::Number(version) = request.selector {
                assert_eq!(plan.version, version, "I4: a read resolves another version");
            }
            Ok(plan)
        },
        find_costly_file: |state, request| {
            state.is_costly_read(request, MAX_LOCKED_QUERY_UNITS).then_some(request.file.id)
        },
        on_success: match is_from_node {
            true => |_, _, _, _| {},
            false => |group, state, request, plan| {
                group.scheduler.record_read(state, request.file.id, plan)
            },
        },
    };
    group.answer_locally_if(is_sufficient, request, query, responder);
}

fn get_rename_revision(
    group: Arc<LogGroup>,
    request: GetRenameRevision,
    responder: Responder<GetRenameRevision>,
) {
    let is_sufficient = group.permits_stale_answer(request.file.id, request.consistency);
    let query = Query::from_cheap(|state, _| Ok(state.get_revisions().rename_revision));
    group.answer_locally_if(is_sufficient, request, query, responder);
}

fn list_versions(group: Arc<LogGroup>, request: ListVersions, responder: Responder<ListVersions>) {
    let query = Query::<ListVersions> {
        check_delegation: |state, request| match request.before {
            None => state.require_undelegated(request.file.id, None),
            Some(_) => Ok(()),
        },
        find_costly_file: |_, request| Some(request.file.id),
        ..Query::from_cheap(LogState::list_versions)
    };
    group.answer_after_quorum_check(request, query, responder);
}

fn diff_versions(group: Arc<LogGroup>, request: DiffVersions, responder: Responder<DiffVersions>) {
    let query = Query::<DiffVersions> {
        find_costly_file: |_, request| Some(request.file.id),
        ..Query::from_cheap(LogState::diff_versions)
    };
    group.answer_after_quorum_check(request, query, responder);
}

async fn get_piece_states(
    group: Arc<LogGroup>,
    mut request: GetPieceStates,
) -> Result<Vec<PieceState>, RpcError> {
    request.validate()?;
    group.replica.require_confirmed_state()?;
    let mut states = Vec::with_capacity(request.pieces.len());
    for pieces in std::mem::take(&mut request.pieces).chunks(PIECES_PER_STATE_LOCK) {
        pieces.clone_into(&mut request.pieces);
        states.extend(group.replica.read_state().get_piece_states(&request)?);
        tokio::task::yield_now().await;
    }
    Ok(states)
}

fn list_live_chunks(
    group: Arc<LogGroup>,
    request: ListLiveChunks,
    responder: Responder<ListLiveChunks>,
) {
    let query = Query {
        find_costly_file: |_, request: &ListLiveChunks| Some(request.file),
        ..Query::from_cheap(|state, request| state.list_live_chunks(request, CHUNK_BYTES as u32))
    };
    group.answer_after_quorum_check(request, query, responder);
}

fn list_dead_pieces(
    group: Arc<LogGroup>,
    request: ListDeadPieces,
    responder: Responder<ListDeadPieces>,
) {
    let list_pages = |()| group.replica.read_state().list_dead_pieces(&request);
    responder.respond(group.replica.require_confirmed_state().map(list_pages));
}

/// Tasks are only hints, so the leader answers without a quorum check.
fn take_compaction_tasks(
    group: Arc<LogGroup>,
    request: TakeCompactionTasks,
    responder: Responder<TakeCompactionTasks>,
) {
    let leadership = group.replica.get_leadership();
    if !leadership.is_leading {
        return responder.respond(Err(RpcError::NotLeader { leader: leadership.leader }));
    }
    let tasks = group.scheduler.take_tasks(&group.replica.read_state(), &request);
    responder.respond(Ok(tasks));
}

async fn get_space_report(
    group: Arc<LogGroup>,
    _: GetSpaceReport,
) -> Result<SpaceReport, RpcError> {
    let _scan_guard = group.space_scan.lock().await;
    group.replica.wait_for_read_barrier().await?;
    let create_report = group.replica.read_state().prepare_space_report();
    Ok(group.context.environment.run_blocking(create_report).await)
}

async fn list_audit_records(
    group: Arc<LogGroup>,
    ListLogAudit(_, query): ListLogAudit,
) -> Result<AuditPage, RpcError> {
    group.replica.wait_for_read_barrier().await?;
    let log = group.replica.read_state().audit_log().clone();
    Ok(group.context.environment.run_blocking(move || log.list_page(query)).await)
}
