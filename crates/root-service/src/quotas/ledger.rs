//! Decides the grants of one term of the root leader. It has no I/O, so that a model can run it.
//!
//! The ledger has a copy of each account of each log group. The sum of its used bytes and its allowance,
//! its *committed bytes*, is an upper bound of that sum in the group: only the leader raises the sum,
//! and it adds a grant to the copy before it sends it. A grant that keeps the committed bytes of all
//! quotas within their limits therefore needs no other group. A term reads each group once, which also
//! voids the delayed grants of earlier terms.
//!
//! Each group has at most one running update, which carries everything that was queued for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use piecelog_proto::quota::{Account, RequestAllowance, UpdateAccounts};
use piecelog_proto::{FileId, GroupId, InodeId, RpcError};
use tokio::time::Instant;

/// A grant adds one of this many parts of the remaining free bytes to the demand.
const GRANT_DIVISOR: u64 = 4;
/// The demanded part of a grant is not revoked for this long, in which the clients repeat their commits.
pub(super) const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// The first pass finds how much of each reservation is unused, and the second revokes the rest.
const MAX_REVOCATION_PASS_COUNT: u32 = 2;

/// The quotas with a limit of bytes that apply to an account, with those limits, from the innermost.
pub(super) type ByteLimits = Vec<(InodeId, u64)>;

pub(super) enum Task {
    /// Grants as much of the request as fits, if necessary after revoking unused allowances.
    Grant(RequestAllowance),
    /// Finds the free bytes of the tightest quota of an account.
    Measure { group: GroupId, account: InodeId },
    /// Charges files to accounts. Only one such task may run for each group.
    Assign { group: GroupId, assignments: Vec<(FileId, Option<InodeId>)> },
    /// Revokes all allowances of the quotas whose committed bytes exceed their limit.
    EnforceLimits,
    /// Discards the copy of a group whose accounts a recovery has changed.
    Invalidate(GroupId),
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    Done,
    /// The largest growth does not fit. These groups have bytes in the quotas of the account.
    Insufficient(BTreeSet<GroupId>),
    Measured(Measurement),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Measurement {
    pub quota: InodeId,
    pub max_bytes: u64,
    /// The quota had at most this many free bytes at the start of the task.
    pub free_bytes: u64,
    /// The used bytes of the requested account in the requested group.
    pub account_bytes: u128,
}

/// `W` identifies the waiter of a task.
pub(super) struct Ledger<W> {
    groups: BTreeMap<GroupId, GroupLedger>,
    /// In the order of arrival.
    tasks: Vec<(W, Task, Progress)>,
    /// For each quota with a limit, the sum of all grants since `tasks` was last empty.
    granted_bytes: BTreeMap<InodeId, u128>,
}

#[derive(Default)]
struct GroupLedger {
    accounts: BTreeMap<InodeId, Account>,
    /// The unused demand of the recent grants of each account, with the time of the last one.
    reservations: BTreeMap<InodeId, (u64, Instant)>,
    queued_assignments: Vec<(FileId, Option<InodeId>)>,
    queued_reductions: BTreeMap<InodeId, u64>,
    queued_grants: VecDeque<(InodeId, u64)>,
    /// The accounts whose allowance the running update may lower.
    reduced_accounts: BTreeSet<InodeId>,
    /// Updates are numbered from 1. This is the last one that a task needs.
    required_update: u64,
    started_update: u64,
    finished_update: u64,
    last_error: Option<RpcError>,
    /// `accounts` is valid once an update after this one has succeeded.
    invalid_update: u64,
    is_loaded: bool,
}

#[derive(Default)]
struct Progress {
    pending_updates: BTreeMap<GroupId, u64>,
    /// The error of an update that the task has waited for.
    error: Option<RpcError>,
    pass_count: u32,
    /// The result once `pending_updates` have succeeded.
    result: Option<Result<Outcome, RpcError>>,
    /// For each quota of a measurement, its allowances and its granted bytes at the start.
    initial_bytes: BTreeMap<InodeId, (u128, u128)>,
}

/// The ledger and the limits during one call of [`Ledger::advance_tasks`].
struct Planner<'a> {
    groups: &'a mut BTreeMap<GroupId, GroupLedger>,
    granted_bytes: &'a mut BTreeMap<InodeId, u128>,
    limits: BTreeMap<InodeId, ByteLimits>,
    quotas: BTreeMap<InodeId, QuotaTotals>,
    /// The quotas for which an earlier task waits. A surplus would take what that task has revoked.
    contended_quotas: BTreeSet<InodeId>,
    can_batch_grants: bool,
    now: Instant,
}

#[derive(Default)]
struct QuotaTotals {
    max_bytes: u64,
    committed_bytes: u128,
    /// The accounts with committed bytes.
    accounts: BTreeSet<(GroupId, InodeId)>,
}

impl<W> Ledger<W> {
    pub fn new() -> Self {
        Self { groups: BTreeMap::new(), tasks: Vec::new(), granted_bytes: BTreeMap::new() }
    }

    pub fn add_task(&mut self, waiter: W, task: Task) {
        if let Task::Invalidate(group) = task {
            let group = self.groups.entry(group).or_default();
            (group.is_loaded, group.invalid_update) = (false, group.started_update);
        }
        self.tasks.push((waiter, task, Progress::default()));
    }

    /// Returns the tasks that have ended. `list_limits` must be at least as recent as every task.
    pub fn advance_tasks(
        &mut self,
        groups: impl Iterator<Item = GroupId>,
        list_limits: impl Fn(InodeId) -> ByteLimits,
        can_batch_grants: bool,
    ) -> Vec<(W, Result<Outcome, RpcError>)> {
        if self.tasks.is_empty() {
            self.granted_bytes.clear();
            return Vec::new();
        }
        groups.for_each(|group| _ = self.groups.entry(group).or_default());
        let mut planner = Planner {
            groups: &mut self.groups,
            granted_bytes: &mut self.granted_bytes,
            limits: BTreeMap::new(),
            quotas: BTreeMap::new(),
            contended_quotas: BTreeSet::new(),
            can_batch_grants,
            now: Instant::now(),
        };
        planner.sum_accounts(&list_limits);
        let mut results = Vec::new();
        for (waiter, mut task, mut progress) in std::mem::take(&mut self.tasks) {
            match planner.advance_task(&mut task, &mut progress, &list_limits) {
                Some(result) => results.push((waiter, result)),
                None => self.tasks.push((waiter, task, progress)),
            }
        }
        results
    }

    /// Returns the updates to send, without their rounds. [`Self::advance_tasks`] must precede it.
    pub fn start_updates(&mut self, can_batch_grants: bool) -> Vec<UpdateAccounts> {
        let is_due = |group: &GroupLedger| {
            group.started_update == group.finished_update
                && group.required_update > group.started_update
        };
        let groups = self.groups.iter_mut().filter(|(_, group)| is_due(group));
        groups.map(|(&id, group)| group.start_update(id, can_batch_grants)).collect()
    }

    /// After an error, the update may still take effect until a later one has succeeded.
    pub fn finish_update(
        &mut self,
        group: GroupId,
        response: Result<Vec<(InodeId, Account)>, RpcError>,
    ) {
        let group = self.groups.get_mut(&group).expect("the update has started");
        group.finished_update = group.started_update;
        group.last_error = response.map(|accounts| group.replace_accounts(accounts)).err();
    }
}

impl GroupLedger {
    fn start_update(&mut self, group: GroupId, can_batch_grants: bool) -> UpdateAccounts {
        self.started_update += 1;
        let (grant, additions) = match can_batch_grants {
            true => (None, self.queued_grants.drain(..).collect()),
            false => (self.queued_grants.pop_front(), Vec::new()),
        };
        let reductions = Vec::from_iter(std::mem::take(&mut self.queued_reductions));
        self.reduced_accounts =
            reductions.iter().chain(&grant).map(|&(account, _)| account).collect();
        let assignments = std::mem::take(&mut self.queued_assignments);
        UpdateAccounts { group, assignments, reductions, grant, additions, ..Default::default() }
    }

    fn replace_accounts(&mut self, accounts: Vec<(InodeId, Account)>) {
        let old_accounts = std::mem::replace(&mut self.accounts, BTreeMap::from_iter(accounts));
        for &(account, byte_count) in &self.queued_grants {
            add_allowance(&mut self.accounts, account, byte_count);
        }
        self.reservations.retain(|account, (reserved_bytes, time)| {
            let [old_bytes, new_bytes] = [&old_accounts, &self.accounts]
                .map(|accounts| accounts.get(account).map_or(0, |copy| copy.allowance_bytes));
            *reserved_bytes = match self.reduced_accounts.contains(account) {
                true => new_bytes.min(*reserved_bytes),
                false => reserved_bytes.saturating_sub(old_bytes.saturating_sub(new_bytes)),
            };
            *reserved_bytes > 0 && time.elapsed() < RESERVATION_DURATION
        });
        self.is_loaded = self.finished_update > self.invalid_update;
    }

    fn get_reserved_bytes(&self, account: InodeId, now: Instant) -> u64 {
        let reservation = self.reservations.get(&account);
        let reservation = reservation.filter(|&&(_, time)| now < time + RESERVATION_DURATION);
        reservation.map_or(0, |&(reserved_bytes, _)| reserved_bytes)
    }

    /// Returns the number of the update that has `skipped_count` queued ones before it.
    fn require_update(&mut self, skipped_count: usize) -> u64 {
        let update = self.started_update + 1 + skipped_count as u64;
        self.required_update = self.required_update.max(update);
        update
    }

    fn queue_reduction(&mut self, account: InodeId, max_bytes: u64) {
        let queued_bytes = self.queued_reductions.entry(account).or_insert(max_bytes);
        *queued_bytes = max_bytes.min(*queued_bytes);
    }
}

fn add_allowance(accounts: &mut BTreeMap<InodeId, Account>, account: InodeId, byte_count: u64) {
    let allowance_bytes = &mut accounts.entry(account).or_default().allowance_bytes;
    *allowance_bytes = allowance_bytes.saturating_add(byte_count);
}

impl Planner<'_> {
    fn sum_accounts(&mut self, list_limits: &impl Fn(InodeId) -> ByteLimits) {
        for (&group, ledger) in self.groups.iter() {
            for (&account, copy) in &ledger.accounts {
                let byte_count = copy.used_bytes + u128::from(copy.allowance_bytes);
                let limits = self.limits.entry(account).or_insert_with(|| list_limits(account));
                add_to_totals(&mut self.quotas, limits, (group, account), byte_count);
            }
        }
    }

    /// Returns `None` while the task waits for an update.
    fn advance_task(
        &mut self,
        task: &mut Task,
        progress: &mut Progress,
        list_limits: &impl Fn(InodeId) -> ByteLimits,
    ) -> Option<Result<Outcome, RpcError>> {
        progress.pending_updates.retain(|group, &mut update| {
            let group = &self.groups[group];
            if group.finished_update >= update {
                progress.error = progress.error.take().or_else(|| group.last_error.clone());
            }
            group.finished_update < update
        });
        if progress.result.is_none() {
            progress.result = match task {
                Task::Grant(request) => {
                    self.plan_grant(request, &list_limits(request.account), progress)
                }
                &mut Task::Measure { group, account } => {
                    self.plan_measurement((group, account), &list_limits(account), progress)
                }
                Task::Assign { group, assignments } => {
                    self.groups.entry(*group).or_default().queued_assignments.append(assignments);
                    self.wait_for_update(*group, progress);
                    Some(Ok(Outcome::Done))
                }
                Task::EnforceLimits => self.plan_enforcement(progress),
                Task::Invalidate(_) => Some(Ok(Outcome::Done)),
            };
        }
        if !progress.pending_updates.is_empty() {
            return None;
        }
        Some(progress.error.take().map_or_else(
            || progress.result.take().expect("a task without a result waits for an update"),
            Err,
        ))
    }

    fn wait_for_update(&mut self, group: GroupId, progress: &mut Progress) {
        let update = self.groups.entry(group).or_default().require_update(0);
        progress.pending_updates.entry(group).or_insert(update);
    }

    /// Returns whether the copies of all groups are valid, and otherwise requests the missing ones.
    fn load_groups(&mut self, progress: &mut Progress) -> bool {
        let groups = self.groups.iter().filter(|(_, group)| !group.is_loaded);
        let groups = Vec::from_iter(groups.map(|(&group, _)| group));
        if progress.pending_updates.is_empty() && progress.error.is_none() {
            groups.iter().for_each(|&group| self.wait_for_update(group, progress));
        }
        groups.is_empty()
    }

    /// Returns the committed bytes and the accounts of `quota`.
    fn get_totals(&self, quota: InodeId) -> (u128, impl Iterator<Item = (GroupId, InodeId)>) {
        let totals = self.quotas.get(&quota);
        let accounts = totals.into_iter().flat_map(|totals| totals.accounts.iter().copied());
        (totals.map_or(0, |totals| totals.committed_bytes), accounts)
    }

    fn get_account(&self, (group, account): (GroupId, InodeId)) -> Account {
        let copy = self.groups.get(&group).and_then(|group| group.accounts.get(&account));
        copy.copied().unwrap_or_default()
    }

    fn count_uncommitted_bytes(&self, &(quota, max_bytes): &(InodeId, u64)) -> u64 {
        subtract_bytes(max_bytes, self.get_totals(quota).0)
    }

    fn list_groups(&self, limits: &ByteLimits) -> BTreeSet<GroupId> {
        let accounts = limits.last().into_iter().flat_map(|&(quota, _)| self.get_totals(quota).1);
        accounts.map(|(group, _)| group).collect()
    }

    fn plan_grant(
        &mut self,
        request: &RequestAllowance,
        limits: &ByteLimits,
        progress: &mut Progress,
    ) -> Option<Result<Outcome, RpcError>> {
        if !limits.is_empty() && !self.load_groups(progress) {
            return None;
        }
        let available_bytes = limits.iter().map(|limit| self.count_uncommitted_bytes(limit));
        let available_bytes = available_bytes.min().unwrap_or(u64::MAX);
        if available_bytes < request.total_bytes {
            if progress.pending_updates.is_empty() && progress.error.is_none() {
                self.revoke_allowances(request.total_bytes, limits, progress);
            }
            if !progress.pending_updates.is_empty() {
                self.contended_quotas.extend(limits.iter().map(|&(quota, _)| quota));
                return None;
            }
        }
        // An unavailable group matters only to the growths that do not fit without it.
        progress.pending_updates.clear();
        let result = match progress.error.take() {
            _ if request.max_bytes <= available_bytes => Ok(Outcome::Done),
            Some(error) => Err(error),
            None => Ok(Outcome::Insufficient(self.list_groups(limits))),
        };
        let demand = compute_demand(request, available_bytes);
        let has_surplus = demand == request.total_bytes
            && !limits.iter().any(|(quota, _)| self.contended_quotas.contains(quota));
        let surplus = if has_surplus { (available_bytes - demand) / GRANT_DIVISOR } else { 0 };
        if demand > 0 {
            self.queue_grant(request, limits, (demand, surplus), progress);
        }
        Some(result)
    }

    /// Reads the accounts of the quotas that lack `byte_count` bytes, and revokes what is not reserved.
    fn revoke_allowances(&mut self, byte_count: u64, limits: &ByteLimits, progress: &mut Progress) {
        if progress.pass_count == MAX_REVOCATION_PASS_COUNT {
            return;
        }
        let is_first_pass = progress.pass_count == 0;
        progress.pass_count += 1;
        let limit = limits.iter().rfind(|limit| self.count_uncommitted_bytes(limit) < byte_count);
        let accounts = limit.into_iter().flat_map(|&(quota, _)| self.get_totals(quota).1);
        for (group, account) in Vec::from_iter(accounts) {
            let allowance_bytes = self.get_account((group, account)).allowance_bytes;
            let ledger = self.groups.entry(group).or_default();
            let reserved_bytes = ledger.get_reserved_bytes(account, self.now);
            let is_reducible =
                allowance_bytes > reserved_bytes && (reserved_bytes == 0 || !is_first_pass);
            if is_reducible {
                ledger.queue_reduction(account, reserved_bytes);
            }
            if is_reducible || is_first_pass {
                self.wait_for_update(group, progress);
            }
        }
    }

    fn queue_grant(
        &mut self,
        &RequestAllowance { group, account, .. }: &RequestAllowance,
        limits: &ByteLimits,
        (demand, surplus): (u64, u64),
        progress: &mut Progress,
    ) {
        let (ledger, byte_count) = (self.groups.entry(group).or_default(), demand + surplus);
        let reserved_bytes = ledger.get_reserved_bytes(account, self.now).saturating_add(demand);
        ledger.reservations.insert(account, (reserved_bytes, self.now));
        add_allowance(&mut ledger.accounts, account, byte_count);
        let skipped_count = if self.can_batch_grants { 0 } else { ledger.queued_grants.len() };
        progress.pending_updates.insert(group, ledger.require_update(skipped_count));
        ledger.queued_grants.push_back((account, byte_count));
        add_to_totals(&mut self.quotas, limits, (group, account), byte_count.into());
        for &(quota, _) in limits {
            *self.granted_bytes.entry(quota).or_default() += u128::from(byte_count);
        }
    }

    /// The groups answer at different times, so the sum of their used bytes may never have been
    /// true. The result omits every byte that they may have added since the start.
    fn plan_measurement(
        &mut self,
        key: (GroupId, InodeId),
        limits: &ByteLimits,
        progress: &mut Progress,
    ) -> Option<Result<Outcome, RpcError>> {
        if !self.load_groups(progress) {
            progress.pass_count = 0;
            return None;
        }
        let get_granted_bytes = |quota| self.granted_bytes.get(&quota).copied().unwrap_or(0);
        if progress.pass_count == 0 {
            progress.pass_count = 1;
            progress.initial_bytes = BTreeMap::from_iter(limits.iter().map(|&(quota, _)| {
                let accounts = self.get_totals(quota).1.map(|key| self.get_account(key));
                let allowance_bytes = accounts.map(|copy| u128::from(copy.allowance_bytes)).sum();
                (quota, (allowance_bytes, get_granted_bytes(quota)))
            }));
            for group in self.list_groups(limits) {
                // An earlier update would be no read after the start.
                progress.pending_updates.remove(&group);
                self.wait_for_update(group, progress);
            }
        }
        if !progress.pending_updates.is_empty() {
            return None;
        }
        let measurements = limits.iter().filter_map(|&(quota, max_bytes)| {
            let (allowance_bytes, old_granted_bytes) = *progress.initial_bytes.get(&quota)?;
            let granted_bytes = self.granted_bytes.get(&quota).unwrap_or(&0) - old_granted_bytes;
            let used_bytes =
                self.get_totals(quota).0.saturating_sub(allowance_bytes + granted_bytes);
            let (free_bytes, account_bytes) =
                (subtract_bytes(max_bytes, used_bytes), self.get_account(key).used_bytes);
            Some(Measurement { quota, max_bytes, free_bytes, account_bytes })
        });
        let measurement = measurements.min_by_key(|measurement| measurement.free_bytes);
        Some(Ok(measurement.map_or(Outcome::Done, Outcome::Measured)))
    }

    fn plan_enforcement(&mut self, progress: &mut Progress) -> Option<Result<Outcome, RpcError>> {
        if !self.load_groups(progress)
            || !progress.pending_updates.is_empty()
            || progress.error.is_some()
        {
            return None;
        }
        let quotas = self.quotas.values();
        let quotas = quotas.filter(|totals| totals.committed_bytes > totals.max_bytes.into());
        let mut accounts = Vec::from_iter(quotas.flat_map(|totals| totals.accounts.clone()));
        accounts.retain(|&key| self.get_account(key).allowance_bytes > 0);
        for &(group, account) in &accounts {
            self.groups.entry(group).or_default().queue_reduction(account, 0);
            self.wait_for_update(group, progress);
        }
        accounts.is_empty().then(|| {
            self.discard_unused_accounts();
            Ok(Outcome::Done)
        })
    }

    /// The allowance of a removed quota would otherwise keep its account forever.
    fn discard_unused_accounts(&mut self) {
        for ledger in self.groups.values_mut() {
            let accounts = ledger.accounts.iter().filter(|&(account, copy)| {
                copy.file_count == 0
                    && ledger.get_reserved_bytes(*account, self.now) == 0
                    && self.limits.get(account).is_some_and(Vec::is_empty)
            });
            for account in Vec::from_iter(accounts.map(|(&account, _)| account)) {
                ledger.queue_reduction(account, 0);
                ledger.require_update(0);
            }
        }
    }
}

fn add_to_totals(
    quotas: &mut BTreeMap<InodeId, QuotaTotals>,
    limits: &ByteLimits,
    key: (GroupId, InodeId),
    byte_count: u128,
) {
    for &(quota, max_bytes) in limits.iter().filter(|_| byte_count > 0) {
        let totals = quotas.entry(quota).or_default();
        totals.max_bytes = max_bytes;
        totals.committed_bytes += byte_count;
        totals.accounts.insert(key);
    }
}

fn subtract_bytes(max_bytes: u64, byte_count: u128) -> u64 {
    max_bytes.saturating_sub(byte_count.try_into().unwrap_or(u64::MAX))
}

/// Returns the sum of as many growths of `request` as fit in `available_bytes`, from the largest.
fn compute_demand(request: &RequestAllowance, available_bytes: u64) -> u64 {
    if request.total_bytes <= available_bytes {
        return request.total_bytes;
    }
    let mut byte_counts = match request.byte_counts.is_empty() {
        true => vec![request.min_bytes, request.max_bytes],
        false => request.byte_counts.clone(),
    };
    byte_counts.sort_unstable_by_key(|&byte_count| Reverse(byte_count));
    byte_counts.into_iter().fold(0, |sum, byte_count| {
        if byte_count <= available_bytes - sum { sum + byte_count } else { sum }
    })
}
