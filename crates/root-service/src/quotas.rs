//! Grants the allowances of the log groups, and assigns files to their accounts, on the root leader.
//!
//! The [ledger](ledger) decides. This module runs it, and waits for what the namespace is about to free.

mod ledger;
#[cfg(test)]
mod model_tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use piecelog_namespace::{Namespace, NamespaceCommand};
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::quota::{
    ByteLimit, ListAccounts, ListQuotas, MAX_ASSIGNMENT_COUNT, QuotaRound, QuotaStatus,
    RequestAllowance, UpdateAccounts,
};
use piecelog_proto::{GroupId, InodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_rpc::{Peer, Router};
use tokio::sync::{MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use self::ledger::{Ledger, Measurement, Outcome, Task};
use super::machine::RootCommand;
use super::{RootMachine, RootService, restricted_queries};

/// A mount reports that it has closed a file within half of this time.
const HOLD_RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ASSIGNED_INODE_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(100);

type TaskWaiter = oneshot::Sender<Result<Outcome, RpcError>>;

#[derive(Default)]
pub(super) struct QuotaLeader {
    /// The queue of the ledger of the last term in which this node has led.
    tasks: Mutex<Option<mpsc::UnboundedSender<(TaskWaiter, Task)>>>,
    /// Held from the check of a new quota until it is applied.
    creation_lock: tokio::sync::Mutex<()>,
    /// Renames and links share it. Such a check excludes them if they could invalidate it.
    link_lock: RwLock<()>,
}

/// Keeps the check of a new quota valid until it is dropped.
#[derive(Default)]
pub(super) struct QuotaGuards<'a> {
    _creation: Option<MutexGuard<'a, ()>>,
    _shared_links: Option<RwLockReadGuard<'a, ()>>,
    _exclusive_links: Option<RwLockWriteGuard<'a, ()>>,
}

impl QuotaLeader {
    /// The task runs even if the future is dropped.
    fn start_task(&self, task: Task) -> impl Future<Output = Result<Outcome, RpcError>> + use<> {
        let (waiter, result) = oneshot::channel();
        if let Some(tasks) = &*self.tasks.lock() {
            let _ = tasks.send((waiter, task));
        }
        result.map(|result| result.unwrap_or(Err(RpcError::NotLeader { leader: None })))
    }
}

impl RootService {
    pub(super) fn register_quota_requests(self: &Arc<Self>, router: &mut Router) {
        self.add_peer_handler(router, Self::list_quotas);
        router.add_async_handler(self, Self::request_allowance);
    }

    async fn list_quotas(
        self: Arc<Self>,
        request: ListQuotas,
        peer: Arc<Peer>,
    ) -> Result<Vec<QuotaStatus>, RpcError> {
        let tree = self.query_latest(|state| state.namespace.tree.clone()).await?;
        let top = restricted_queries::look_up(&tree, &request.location, &peer)?.inode.id;
        let mut quotas = tree.list_quotas(&request)?;
        quotas.retain(|quota| {
            restricted_queries::look_up(&tree, &quota.directory.into(), &peer).is_ok()
                && peer.get_scope().is_none_or(|scope| {
                    tree.restrict(scope).may_discover_directory(top, quota.directory)
                })
        });
        if quotas.is_empty() {
            return Ok(quotas);
        }
        let (map, context) = (self.get_applied_map()?, &self.context);
        let queries = map.list_log_groups().map(|group| async move {
            let result = context.call_group(group, &ListAccounts { group }).await;
            result.map_err(|error| describe_failure(group, &error))
        });
        let accounts = try_join_all(Vec::from_iter(queries)).await?.into_iter().flatten();
        let sums = tree.sum_by_quota(accounts.map(|(id, account)| (id, account.used_bytes)));
        for quota in &mut quotas {
            let used_bytes = sums.get(&quota.directory).copied().unwrap_or(0);
            quota.used_bytes = used_bytes.try_into().unwrap_or(u64::MAX);
        }
        Ok(quotas)
    }

    async fn request_allowance(
        self: Arc<Self>,
        request: RequestAllowance,
    ) -> Result<Option<ByteLimit>, RpcError> {
        let (group, account) = (request.group, request.account);
        self.get_leading_replica()?;
        self.query_latest(|_| ()).await?;
        let Outcome::Insufficient(mut groups) =
            self.quota_leader.start_task(Task::Grant(request)).await?
        else {
            return Ok(None);
        };
        // The file that grows may itself be about to leave the account.
        groups.insert(group);
        if self.wait_for_removed_files(account, &groups).await.is_err() {
            return Ok(None);
        }
        let Outcome::Measured(Measurement { quota, max_bytes, free_bytes, account_bytes }) =
            self.quota_leader.start_task(Task::Measure { group, account }).await?
        else {
            return Ok(None);
        };
        let path = self.read_namespace(|namespace| namespace.tree.describe_path(quota))?;
        Ok(Some(ByteLimit { path, max_bytes, free_bytes, account_bytes: Some(account_bytes) }))
    }

    /// Waits until `groups` no longer count the files that are removed and closed. The removals of a
    /// mount are acknowledged before their files are deleted, and it keeps the hold of a closed file.
    async fn wait_for_removed_files(
        &self,
        account: InodeId,
        groups: &BTreeSet<GroupId>,
    ) -> Result<(), RpcError> {
        let files = self.read_namespace(Namespace::clone)?.list_removed_files(account, groups);
        let are_deleted =
            |namespace: &Namespace| !files.iter().any(|&file| namespace.is_departing(file));
        self.wait_until(are_deleted).await?;
        let release =
            self.wait_until(|namespace| !files.iter().any(|&file| namespace.may_depart(file)));
        let _ = timeout(HOLD_RELEASE_TIMEOUT, release).await;
        self.wait_until(are_deleted).await
    }

    /// Fails if `change` sets a quota that could not count one of its files. The caller keeps the guards
    /// until `change` is applied.
    pub(super) async fn check_new_quota(
        &self,
        change: &NamespaceChange,
    ) -> Result<QuotaGuards<'_>, RpcError> {
        let (leader, environment) = (&self.quota_leader, &self.context.environment);
        let location = match change {
            NamespaceChange::SetQuota { location, limits: Some(_), .. } => location.clone(),
            NamespaceChange::Rename { .. }
            | NamespaceChange::Exchange { .. }
            | NamespaceChange::Link { .. } => {
                let _shared_links = Some(leader.link_lock.read().await);
                return Ok(QuotaGuards { _shared_links, ..Default::default() });
            }
            _ => return Ok(QuotaGuards::default()),
        };
        self.get_leading_replica()?;
        let mut guards = QuotaGuards {
            _creation: Some(leader.creation_lock.lock().await),
            ..Default::default()
        };
        let fetch_tree = || self.query_latest(|state| state.namespace.tree.clone());
        let tree = fetch_tree().await?;
        if environment.run_blocking(move || tree.has_links_across_quotas()).await {
            guards._exclusive_links = Some(leader.link_lock.write().await);
            let tree = fetch_tree().await?;
            environment.run_blocking(move || tree.check_new_quota(&location)).await?;
        }
        Ok(guards)
    }

    /// Waits until every file below `directory` is charged to its account and limited by its quotas.
    pub(super) async fn wait_for_accounts(&self, directory: InodeId) -> Result<(), RpcError> {
        let files = self.read_namespace(|namespace| namespace.list_arriving_files(directory))?;
        self.wait_until(|namespace| {
            !files.iter().any(|&file| namespace.is_arriving(file))
                && !namespace.tree.has_unassigned_inodes_in(directory)
        })
        .await
    }

    /// Must follow a change of the accounts of `group` that the ledger has not made.
    pub(super) fn reload_accounts(&self, group: GroupId) {
        drop(self.quota_leader.start_task(Task::Invalidate(group)));
        if let Ok(true) = self.read_namespace(|namespace| namespace.tree.has_quotas()) {
            drop(self.quota_leader.start_task(Task::EnforceLimits));
        }
    }

    pub(super) async fn lead_quotas(self: &Arc<Self>, replica: &Replica<RootMachine>, term: u64) {
        let (sender, tasks) = mpsc::unbounded_channel();
        *self.quota_leader.tasks.lock() = Some(sender);
        let _ledger =
            self.context.environment.spawn(self.clone().run_ledger(replica.clone(), term, tasks));
        // A log group that fails after this read delays only the grants that need its allowances.
        if let Ok(true) = self.query_latest(|state| state.namespace.tree.has_quotas()).await {
            drop(self.quota_leader.start_task(Task::EnforceLimits));
        }
        self.assign_accounts(replica, term).await;
    }

    async fn run_ledger(
        self: Arc<Self>,
        replica: Replica<RootMachine>,
        term: u64,
        mut tasks: mpsc::UnboundedReceiver<(TaskWaiter, Task)>,
    ) {
        let (mut ledger, mut updates, mut sequence) = (Ledger::new(), FuturesUnordered::new(), 0);
        let context = &self.context;
        loop {
            tokio::select! {
                biased;
                Some((group, response)) = updates.next() => ledger.finish_update(group, response),
                Some((waiter, task)) = tasks.recv() => ledger.add_task(waiter, task),
                else => return,
            }
            while let Some(Some((group, response))) = updates.next().now_or_never() {
                ledger.finish_update(group, response);
            }
            while let Ok((waiter, task)) = tasks.try_recv() {
                ledger.add_task(waiter, task);
            }
            let (tree, map) = {
                let state = replica.read_state();
                (state.namespace.tree.clone(), state.membership.map.clone())
            };
            let list_limits = |account| {
                let quotas = tree.iter_quotas(account);
                quotas.filter_map(|(quota, limits)| Some((quota, limits.max_bytes?))).collect()
            };
            let can_batch_grants = map.has_format_version(5);
            for (waiter, result) in
                ledger.advance_tasks(map.list_log_groups(), list_limits, can_batch_grants)
            {
                let _ = waiter.send(result);
            }
            for update in ledger.start_updates(can_batch_grants) {
                sequence += 1;
                let round = QuotaRound { recovery_count: map.epoch.recovery_count, term, sequence };
                let (group, update) = (update.group, UpdateAccounts { round, ..update });
                updates.push(async move {
                    let response = context.call_group(group, &update).await;
                    (group, response.map_err(|error| describe_failure(group, &error)))
                });
            }
        }
    }

    async fn assign_accounts(&self, replica: &Replica<RootMachine>, term: u64) {
        let mut applied_index = replica.watch_applied_index();
        loop {
            if !replica.read_state().namespace.tree.has_unassigned_inodes() {
                if applied_index.changed().await.is_err() {
                    return;
                }
            } else if let Err(error) = self.assign_files(replica, term).await {
                tracing::debug!(%error, "the assignment of accounts will be repeated");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn assign_files(
        &self,
        replica: &Replica<RootMachine>,
        term: u64,
    ) -> Result<(), RpcError> {
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let plan_assignments = move || namespace.plan_assignments(MAX_ASSIGNED_INODE_COUNT);
        let (accounts, results) = self.context.environment.run_blocking(plan_assignments).await;
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for (file, account) in accounts {
            by_group.entry(file.group).or_default().push((file.id, account));
        }
        let assignments = by_group.into_iter().map(|(group, assignments)| async move {
            for page in assignments.chunks(MAX_ASSIGNMENT_COUNT) {
                let task = Task::Assign { group, assignments: page.into() };
                self.quota_leader.start_task(task).await?;
            }
            Ok(())
        });
        // No page may still be queued when the next plan begins.
        join_all(Vec::from_iter(assignments))
            .await
            .into_iter()
            .collect::<Result<(), RpcError>>()?;
        // The allowances were granted for other limits or usage.
        self.quota_leader.start_task(Task::EnforceLimits).await?;
        let command = RootCommand::Namespace(NamespaceCommand::FinishAssignments(results));
        replica.execute_in_term(term, command).await?.map(drop)
    }
}

fn describe_failure(group: GroupId, error: &RpcError) -> RpcError {
    RpcError::Refused(format!("log group {group} has not reported its use of quotas: {error}"))
}
