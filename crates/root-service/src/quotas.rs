//! Grants the allowances of the log groups, and assigns files to their accounts, on the root leader.
//!
//! Invariant: no grant takes the used bytes and the allowances below a quota, over all log groups, past
//! its limit. Each grant follows a round that reads all groups and voids every delayed grant, so the
//! root group stores no allowance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use piecelog_namespace::{DirectoryTree, NamespaceCommand};
use piecelog_proto::quota::{
    Account, ByteLimit, ListAccounts, ListQuotas, MAX_ASSIGNMENT_COUNT, QuotaRound, QuotaStatus,
    RequestAllowance, UpdateAccounts,
};
use piecelog_proto::{GroupId, InodeId, RpcError};
use piecelog_raft::Replica;
use piecelog_rpc::{Peer, Router};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::machine::RootCommand;
use super::{RootMachine, RootService, restricted_queries};

/// A grant adds one of this many parts of the remaining room to the demand.
const GRANT_DIVISOR: u64 = 4;
/// The demanded part of a grant is not taken back for this long, in which the clients repeat their commits.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// How long a refusal waits for the deletion of files that have been removed.
const DELETION_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_ASSIGNED_INODE_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(100);

type Accounts = BTreeMap<(GroupId, InodeId), Account>;

#[derive(Default)]
pub(super) struct QuotaLeader {
    last_sequence: u64,
    /// For each recent grant, its time and the part that exceeded the demand.
    reservations: BTreeMap<(GroupId, InodeId), (Instant, u64)>,
}

/// The exclusive right to change allowances, with the latest state of the root group at its start.
struct QuotaSession<'a> {
    service: &'a RootService,
    leader: MutexGuard<'a, QuotaLeader>,
    round: QuotaRound,
    tree: DirectoryTree,
    groups: Vec<GroupId>,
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
        restricted_queries::look_up(&tree, &request.location, &peer)?;
        let mut quotas = tree.list_quotas(&request)?;
        quotas.retain(|quota| {
            restricted_queries::look_up(&tree, &quota.directory.into(), &peer).is_ok()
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
        // The removals of a mount are acknowledged before their files are deleted.
        let removed_files = self.read_namespace(|namespace| namespace.list_departing_files())?;
        let limit = self.begin_quota_session().await?.grant_allowance(request).await?;
        if removed_files.is_empty()
            || limit.as_ref().is_none_or(|limit| request.max_bytes <= limit.free_bytes)
        {
            return Ok(limit);
        }
        let deletion = self
            .wait_until(|namespace| !removed_files.iter().any(|&file| namespace.has_intent(file)));
        let _ = timeout(DELETION_TIMEOUT, deletion).await;
        self.begin_quota_session().await?.grant_allowance(request).await
    }

    pub(super) async fn assign_accounts(&self, replica: &Replica<RootMachine>) {
        let mut applied_index = replica.watch_applied_index();
        loop {
            let tree = {
                let tree = &replica.read_state().namespace.tree;
                tree.has_unassigned_inodes().then(|| tree.clone())
            };
            match tree {
                Some(tree) => {
                    if let Err(error) = self.assign_files(tree).await {
                        tracing::debug!(%error, "the assignment of accounts will be repeated");
                        sleep(RETRY_DELAY).await;
                    }
                }
                None if applied_index.changed().await.is_err() => return,
                None => {}
            }
        }
    }

    async fn assign_files(&self, tree: DirectoryTree) -> Result<(), RpcError> {
        let plan_assignments = move || tree.plan_assignments(MAX_ASSIGNED_INODE_COUNT);
        let (accounts, results) = self.context.environment.run_blocking(plan_assignments).await;
        let mut pending = BTreeMap::<_, Vec<_>>::new();
        for (file, account) in accounts {
            pending.entry(file.group).or_default().push((file.id, account));
        }
        // Each page has its own session, so that grants continue in between.
        while pending.values().any(|files| !files.is_empty()) {
            let take_page = |group| {
                let files = pending.entry(group).or_default();
                let assignments = files.split_off(files.len().saturating_sub(MAX_ASSIGNMENT_COUNT));
                Some(UpdateAccounts { assignments, ..Default::default() })
            };
            self.begin_quota_session().await?.run_round(take_page).await?;
        }
        // The allowances were granted for other limits or usage.
        let mut session = self.begin_quota_session().await?;
        let accounts = session.read_accounts().await?;
        session.reduce_allowances(accounts.keys().map(|&key| (key, 0)).collect()).await?;
        drop(session);
        let command = NamespaceCommand::FinishAssignments(results);
        self.execute_command(RootCommand::Namespace(command)).await.map(drop)
    }

    async fn begin_quota_session(&self) -> Result<QuotaSession<'_>, RpcError> {
        let leader = self.quota_leader.lock().await;
        let term = self.get_leading_replica()?.get_leadership().term;
        let read_state =
            |state: &RootMachine| (state.namespace.tree.clone(), state.membership.map.clone());
        let (tree, map) = self.query_latest(read_state).await?;
        // The term identifies the leader, so it must be one in which this node has led.
        if self.get_leading_replica()?.get_leadership().term != term {
            return Err(RpcError::NotLeader { leader: None });
        }
        let round = QuotaRound { recovery_count: map.epoch.recovery_count, term, sequence: 0 };
        Ok(QuotaSession {
            service: self,
            leader,
            round,
            tree,
            groups: map.list_log_groups().collect(),
        })
    }
}

impl QuotaSession<'_> {
    async fn grant_allowance(
        mut self,
        request: RequestAllowance,
    ) -> Result<Option<ByteLimit>, RpcError> {
        let key = (request.group, request.account);
        let mut accounts = self.read_accounts().await?;
        let used_bytes = |_: &_, account: &Account| account.used_bytes;
        let limit = self.find_limit(request.account, &accounts, used_bytes).map(|(_, limit)| limit);
        let free_bytes = limit.as_ref().map_or(u64::MAX, |limit| limit.free_bytes);
        if free_bytes < request.min_bytes {
            return Ok(limit);
        }
        let demand = request.total_bytes.min(free_bytes);
        let promised_bytes = |other: &_, account: &Account| {
            account.used_bytes + if *other == key { 0 } else { account.allowance_bytes.into() }
        };
        let mut reduced_quotas = Vec::new();
        let room = loop {
            match self.find_limit(request.account, &accounts, promised_bytes) {
                Some((quota, limit))
                    if limit.free_bytes < demand && !reduced_quotas.contains(&quota) =>
                {
                    reduced_quotas.push(quota);
                    accounts =
                        self.reduce_allowances(self.plan_reductions(quota, &accounts)).await?;
                }
                limit => break limit.map_or(u64::MAX, |(_, limit)| limit.free_bytes),
            }
        };
        if room >= request.min_bytes {
            let surplus = room.saturating_sub(demand) / GRANT_DIVISOR;
            let allowance = accounts.get(&key).map_or(0, |account| account.allowance_bytes);
            let increase = (demand.min(room) + surplus).saturating_sub(allowance);
            let grant = Some((request.account, increase));
            self.leader.reservations.retain(|_, (time, _)| time.elapsed() < RESERVATION_DURATION);
            self.leader.reservations.insert(key, (Instant::now(), surplus));
            let build_grant = |group| {
                (group == request.group).then(|| UpdateAccounts { grant, ..Default::default() })
            };
            self.run_round(build_grant).await?;
        }
        Ok(limit)
    }

    /// Returns the quota above `account` that has the least room, if each account takes `count_bytes`.
    fn find_limit(
        &self,
        account: InodeId,
        accounts: &Accounts,
        count_bytes: impl Fn(&(GroupId, InodeId), &Account) -> u128,
    ) -> Option<(InodeId, ByteLimit)> {
        let byte_counts = accounts.iter().map(|(key, account)| (key.1, count_bytes(key, account)));
        let sums = self.tree.sum_by_quota(byte_counts);
        let limits = self.tree.iter_quotas(account).filter_map(|(quota, limits)| {
            let (max_bytes, sum) = (limits.max_bytes?, sums.get(&quota).copied().unwrap_or(0));
            let free_bytes = max_bytes.saturating_sub(sum.try_into().unwrap_or(u64::MAX));
            Some((quota, ByteLimit { path: self.tree.describe_path(quota), max_bytes, free_bytes }))
        });
        limits.min_by_key(|(_, limit)| limit.free_bytes)
    }

    /// Leaves each account below `quota` only the unused demand of a recent grant.
    fn plan_reductions(
        &self,
        quota: InodeId,
        accounts: &Accounts,
    ) -> Vec<((GroupId, InodeId), u64)> {
        let is_below = |account| self.tree.iter_quotas(account).any(|(other, _)| other == quota);
        let accounts = accounts.iter().filter(|(key, _)| is_below(key.1));
        Vec::from_iter(accounts.map(|(&key, account)| match self.leader.reservations.get(&key) {
            Some(&(time, surplus)) if time.elapsed() < RESERVATION_DURATION => {
                (key, account.allowance_bytes.saturating_sub(surplus))
            }
            _ => (key, 0),
        }))
    }

    async fn reduce_allowances(
        &mut self,
        reductions: Vec<((GroupId, InodeId), u64)>,
    ) -> Result<Accounts, RpcError> {
        for (key, _) in &reductions {
            self.leader.reservations.entry(*key).and_modify(|(_, surplus)| *surplus = 0);
        }
        let build_reduction = |group| {
            let own = reductions.iter().filter(|(key, _)| key.0 == group);
            let reductions = own.map(|&((_, account), max_bytes)| (account, max_bytes)).collect();
            Some(UpdateAccounts { reductions, ..Default::default() })
        };
        self.run_round(build_reduction).await
    }

    async fn read_accounts(&mut self) -> Result<Accounts, RpcError> {
        self.run_round(|_| Some(UpdateAccounts::default())).await
    }

    /// Sends each log group its update, if it has one, and returns the accounts of those groups.
    async fn run_round(
        &mut self,
        mut build_update: impl FnMut(GroupId) -> Option<UpdateAccounts>,
    ) -> Result<Accounts, RpcError> {
        self.leader.last_sequence += 1;
        let round = QuotaRound { sequence: self.leader.last_sequence, ..self.round };
        let context = &self.service.context;
        let calls = Vec::from_iter(self.groups.iter().filter_map(|&group| {
            let request = UpdateAccounts { group, round, ..build_update(group)? };
            Some(async move {
                let accounts = context.call_group(group, &request).await;
                let accounts = accounts.map_err(|error| describe_failure(group, &error))?;
                Ok::<_, RpcError>(
                    accounts.into_iter().map(move |(id, account)| ((group, id), account)),
                )
            })
        }));
        Ok(try_join_all(calls).await?.into_iter().flatten().collect())
    }
}

fn describe_failure(group: GroupId, error: &RpcError) -> RpcError {
    RpcError::Refused(format!("log group {group} has not reported its use of quotas: {error}"))
}
