//! The log service, which connects the replicas of log groups on this node to the network.
//!
//! A request that changes state becomes a command, and is answered by a callback once the command
//! is applied. A query reads the applied state, after a quorum check where I3 requires one. Only
//! long polls and costly requests have a task of their own.

mod activity;
mod admission;
mod capabilities;
mod commands;
mod commits;
mod dead_chunk_queue;
mod delegations;
mod file_permissions;
mod group;
mod index_changes;
mod inline_writes;
mod leader;
mod leases;
mod long_polls;
mod machine;
mod pack_uploads;
mod path_changes;
mod pins;
mod queries;
mod query_threads;
mod quotas;
mod reconciliation;
mod sealing;
mod stale_reads;
mod tree_holds;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use piecelog_compactor::SchedulerOptions;
use piecelog_proto::access::{AccessRule, find_access_rule};
use piecelog_proto::log::{CommitRequest, GetLogStatus, LogGroupStatus};
use piecelog_proto::{GroupId, Request, RpcError};
use piecelog_raft::Replica;
use piecelog_rpc::{Responder, Router};
use piecelog_runtime::Task;
use piecelog_service::NodeContext;

use self::activity::{EventTable, SharedEventTable};
use self::group::LogGroup;
pub use self::machine::LogMachine;
use self::query_threads::QueryThreads;

pub struct LogService {
    context: NodeContext,
    scheduler_options: SchedulerOptions,
    query_threads: Arc<QueryThreads>,
    /// Each attached group, and the task that runs its background work.
    groups: RwLock<BTreeMap<GroupId, (Arc<LogGroup>, Task)>>,
    events: SharedEventTable,
    _event_publication: Task,
}

impl LogService {
    pub fn new(context: NodeContext, scheduler_options: SchedulerOptions) -> Arc<Self> {
        Arc::new_cyclic(|service| Self {
            events: EventTable::create_shared(context.environment.generate_random()),
            _event_publication: context
                .environment
                .spawn(activity::publish_events(service.clone())),
            context,
            scheduler_options,
            query_threads: Arc::default(),
            groups: RwLock::default(),
        })
    }

    pub fn register(self: &Arc<Self>, router: &mut Router) {
        router.add_handler(self, |service, GetLogStatus {}, _, responder| {
            responder.respond(Ok(service.list_statuses()));
        });
        router.add_async_handler(self, activity::wait_for_activity);
        let mut routes = GroupRoutes { service: self, router };
        routes.add_commands();
        routes.add_handler(stale_reads::record_rename, |request| request.group);
        routes.add_handler(capabilities::get_upload_capability, |request| request.group);
        routes.add_queries();
        routes.add_long_polls();
        routes.add_pin_requests();
        routes.add_quota_requests();
        routes.add_delegation_requests();
        routes.add_tree_requests();
        routes.add_reconciliation_requests();
    }

    /// Starts to serve `group`.
    pub fn attach_replica(&self, group: GroupId, replica: Replica<LogMachine>) {
        let log_group = Arc::new(LogGroup::new(
            self.context.clone(),
            replica,
            self.scheduler_options.clone(),
            self.query_threads.clone(),
        ));
        let task = self.context.environment.spawn(log_group.clone().run_background_work());
        self.groups.write().insert(group, (log_group, task));
    }

    pub fn detach_replica(&self, group: GroupId) {
        self.groups.write().remove(&group);
    }

    pub fn list_statuses(&self) -> Vec<LogGroupStatus> {
        self.groups.read().values().map(|(group, _)| group.get_status()).collect()
    }

    fn get_group(&self, group: GroupId) -> Option<Arc<LogGroup>> {
        self.groups.read().get(&group).map(|(group, _)| group.clone())
    }
}

/// Registers the handlers of requests that address one log group.
struct GroupRoutes<'a> {
    service: &'a Arc<LogService>,
    router: &'a mut Router,
}

impl GroupRoutes<'_> {
    /// `handler` runs on the task of the connection, so it must return quickly.
    fn add_handler<R: Request>(
        &mut self,
        handler: impl Fn(Arc<LogGroup>, R, Responder<R>) + Send + Sync + 'static,
        get_group_id: fn(&R) -> GroupId,
    ) {
        let handler = Arc::new(handler);
        self.router.add_handler(self.service, move |service, request, _, mut responder| {
            match service.get_group(get_group_id(&request)) {
                Some(group) => match group
                    .replica
                    .require_undiverged_state()
                    .and_then(|()| group.require_migration())
                    .and_then(|()| match find_access_rule(&request) {
                        Some(AccessRule::File(..)) => group.require_reconciliation(),
                        _ => Ok(()),
                    }) {
                    Ok(()) => {
                        // Commits are too frequent for this contended clone, and set their revision themselves.
                        if R::METHOD != CommitRequest::METHOD {
                            responder.set_revision_source(group.tag_revision.clone());
                        }
                        run_if_permitted(&handler, group, request, responder)
                    }
                    Err(error) => responder.respond(Err(error)),
                },
                None => responder.respond(Err(RpcError::StaleMap)),
            }
        });
    }

    /// The future of `handler` runs on a task of its own.
    fn add_async_handler<R: Request, F>(
        &mut self,
        handler: fn(Arc<LogGroup>, R) -> F,
        get_group_id: fn(&R) -> GroupId,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        let environment = self.service.context.environment.clone();
        let spawn_handler = move |group, request, responder: Responder<R>| {
            let response = handler(group, request);
            environment.spawn(async move { responder.respond(response.await) }).detach();
        };
        self.add_handler(spawn_handler, get_group_id);
    }
}

/// Runs `handler` unless the request names a file to which a restricted token lacks the access.
fn run_if_permitted<R: Request>(
    handler: &Arc<impl Fn(Arc<LogGroup>, R, Responder<R>) + Send + Sync + 'static>,
    group: Arc<LogGroup>,
    request: R,
    responder: Responder<R>,
) {
    if let Some(client) = responder.peer().get_restricted_client()
        && let Some(AccessRule::File(file, access)) = find_access_rule(&request)
        && !group.has_cached_permission(client, file, access)
    {
        let (handler, client) = (handler.clone(), client.clone());
        let environment = group.context.environment.clone();
        let task = environment.spawn(async move {
            match group.check_file_access(&client, file, access).await {
                Ok(()) => handler(group, request, responder),
                Err(error) => responder.respond(Err(error)),
            }
        });
        return task.detach();
    }
    handler(group, request, responder)
}
