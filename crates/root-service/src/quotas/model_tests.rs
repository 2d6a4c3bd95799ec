//! Runs the ledger against a model of the log groups, with lost and delayed updates, changes of the
//! leader and the limits, and both formats of a grant.
//!
//! - No growth takes a quota past a limit that has been enforced.
//! - A measurement is never below the free bytes at its start.
//! - Once the faults end, every growth is granted or measured as excessive, and the quotas fill exactly.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::quota::{Account, QuotaRound, RequestAllowance, UpdateAccounts};
use piecelog_proto::{GroupId, InodeId, RpcError};
use piecelog_sim_platform::Random;

use super::ledger::{ByteLimits, Ledger, Outcome, RESERVATION_DURATION, Task};

const GROUPS: [GroupId; 3] = [GroupId(1), GroupId(2), GroupId(3)];
/// Each account with the quotas that limit it. The first two are nested.
const ACCOUNTS: [(InodeId, &[InodeId]); 3] = [
    (InodeId(1), &[InodeId(1)]),
    (InodeId(2), &[InodeId(2), InodeId(1)]),
    (InodeId(3), &[InodeId(3)]),
];

type Response = Result<Vec<(InodeId, Account)>, RpcError>;

enum Waiter {
    Grant,
    /// With the free bytes of each quota at the start.
    Measurement(BTreeMap<InodeId, u64>),
    /// With the limits at the start.
    Enforcement(BTreeMap<InodeId, u64>),
}

#[derive(Default)]
struct Group {
    accounts: BTreeMap<InodeId, Account>,
    last_round: QuotaRound,
}

struct Model {
    groups: BTreeMap<GroupId, Group>,
    ledger: Ledger<Waiter>,
    /// Whether the ledger has read all groups. Until then, a measurement would start later.
    is_loaded: bool,
    can_batch_grants: bool,
    round: QuotaRound,
    limits: BTreeMap<InodeId, u64>,
    /// The highest limit of each quota since its last enforcement.
    enforced_limits: BTreeMap<InodeId, u64>,
    /// For each group, the update whose response the leader waits for, and that response.
    running_updates: BTreeMap<GroupId, (UpdateAccounts, Option<Response>)>,
    delayed_updates: Vec<UpdateAccounts>,
    outcomes: Vec<Result<Outcome, RpcError>>,
}

impl Group {
    fn apply_update(&mut self, update: &UpdateAccounts) -> Response {
        if update.round < self.last_round {
            return Err(RpcError::Refused("the round is outdated".into()));
        } else if update.round > self.last_round {
            self.last_round = update.round;
            for &(id, max_bytes) in &update.reductions {
                let account = self.accounts.entry(id).or_default();
                account.allowance_bytes = account.allowance_bytes.min(max_bytes);
            }
            if let Some((id, byte_count)) = update.grant {
                self.accounts.entry(id).or_default().allowance_bytes = byte_count;
            }
            for &(id, byte_count) in &update.additions {
                self.accounts.entry(id).or_default().allowance_bytes += byte_count;
            }
        }
        Ok(self.accounts.clone().into_iter().collect())
    }
}

fn list_quotas(account: InodeId) -> &'static [InodeId] {
    ACCOUNTS.iter().find(|(id, _)| *id == account).unwrap().1
}

impl Model {
    fn new(can_batch_grants: bool) -> Self {
        let limits = BTreeMap::from([(InodeId(1), 1000), (InodeId(2), 400), (InodeId(3), 200)]);
        Self {
            groups: GROUPS.map(|group| (group, Group::default())).into(),
            ledger: Ledger::new(),
            is_loaded: false,
            can_batch_grants,
            round: QuotaRound::default(),
            enforced_limits: limits.clone(),
            limits,
            running_updates: BTreeMap::new(),
            delayed_updates: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    fn count_used_bytes(&self, quota: InodeId) -> u64 {
        let accounts = self.groups.values().flat_map(|group| &group.accounts);
        let accounts = accounts.filter(|&(&id, _)| list_quotas(id).contains(&quota));
        accounts.map(|(_, account)| account.used_bytes as u64).sum()
    }

    fn count_free_bytes(&self, quota: InodeId) -> u64 {
        self.limits[&quota].saturating_sub(self.count_used_bytes(quota))
    }

    fn get_account(&mut self, group: GroupId, account: InodeId) -> &mut Account {
        self.groups.get_mut(&group).unwrap().accounts.entry(account).or_default()
    }

    /// Returns false, and requests an allowance, if the account lacks it.
    fn grow_account(&mut self, group: GroupId, account: InodeId, byte_count: u64) -> bool {
        let stored = self.get_account(group, account);
        if stored.allowance_bytes < byte_count {
            let (min_bytes, max_bytes, total_bytes) = (byte_count, byte_count, byte_count);
            let byte_counts = if self.can_batch_grants { vec![byte_count] } else { Vec::new() };
            let request =
                RequestAllowance { group, account, min_bytes, max_bytes, total_bytes, byte_counts };
            self.start_task(Waiter::Grant, Task::Grant(request));
            return false;
        }
        stored.allowance_bytes -= byte_count;
        stored.used_bytes += u128::from(byte_count);
        for quota in list_quotas(account) {
            assert!(self.count_used_bytes(*quota) <= self.enforced_limits[quota], "quota {quota}");
        }
        true
    }

    fn start_measurement(&mut self, group: GroupId, account: InodeId) {
        let free_bytes = self.limits.keys().map(|&quota| (quota, self.count_free_bytes(quota)));
        let waiter = Waiter::Measurement(free_bytes.collect());
        self.start_task(waiter, Task::Measure { group, account });
    }

    fn start_task(&mut self, waiter: Waiter, task: Task) {
        self.ledger.add_task(waiter, task);
        self.advance_ledger();
    }

    fn advance_ledger(&mut self) {
        let list_limits = |account| -> ByteLimits {
            list_quotas(account).iter().map(|quota| (*quota, self.limits[quota])).collect()
        };
        let results =
            self.ledger.advance_tasks(GROUPS.into_iter(), list_limits, self.can_batch_grants);
        for (waiter, result) in results {
            match (waiter, &result) {
                (Waiter::Measurement(free_bytes), Ok(Outcome::Measured(measurement))) => {
                    assert!(measurement.free_bytes >= free_bytes[&measurement.quota]);
                }
                (Waiter::Enforcement(limits), Ok(_)) if limits == self.limits => {
                    self.enforced_limits = limits;
                }
                _ => {}
            }
            self.is_loaded |= result.is_ok();
            self.outcomes.push(result);
        }
        for update in self.ledger.start_updates(self.can_batch_grants) {
            assert!(self.can_batch_grants || update.additions.is_empty(), "{update:?}");
            self.round.sequence += 1;
            let update = UpdateAccounts { round: self.round, ..update };
            assert!(self.running_updates.insert(update.group, (update, None)).is_none());
        }
    }

    /// Applies the running update of `group`, or delivers its response.
    fn continue_update(&mut self, group: GroupId) {
        match self.running_updates.remove(&group) {
            Some((update, None)) => {
                let response = self.groups.get_mut(&group).unwrap().apply_update(&update);
                self.running_updates.insert(group, (update, Some(response)));
            }
            Some((_, Some(response))) => {
                self.ledger.finish_update(group, response);
                self.advance_ledger();
            }
            None => {}
        }
    }

    fn fail_update(&mut self, group: GroupId) {
        if let Some((update, _)) = self.running_updates.remove(&group) {
            self.delayed_updates.push(update);
            self.ledger.finish_update(group, Err(RpcError::Interrupted("timeout".into())));
            self.advance_ledger();
        }
    }

    fn change_leader(&mut self) {
        let updates = std::mem::take(&mut self.running_updates).into_values();
        self.delayed_updates.extend(updates.map(|(update, _)| update));
        (self.ledger, self.is_loaded) = (Ledger::new(), false);
        self.round = QuotaRound { term: self.round.term + 1, ..QuotaRound::default() };
    }

    /// Completes the updates of all groups but `unavailable_group`, and returns the groups that had one.
    fn finish_updates(&mut self, unavailable_group: Option<GroupId>) -> BTreeSet<GroupId> {
        let mut groups = BTreeSet::new();
        while let Some(&group) =
            (self.running_updates.keys()).min_by_key(|&&group| Some(group) == unavailable_group)
        {
            groups.insert(group);
            match Some(group) == unavailable_group {
                true => self.fail_update(group),
                false => self.continue_update(group),
            }
        }
        groups
    }

    fn run_random_step(&mut self, random: &Random) {
        let (group, account) = (random.choose_value(&GROUPS), random.choose_value(&ACCOUNTS).0);
        match random.sample_range(0..100) {
            0..25 => _ = self.grow_account(group, account, random.choose_value(&[1, 7, 30, 150])),
            25..30 => {
                let stored = self.get_account(group, account);
                stored.used_bytes = random.sample_range(0..=stored.used_bytes);
            }
            30..35 if self.is_loaded => self.start_measurement(group, account),
            35..38 => self.fail_update(group),
            38..41 if !self.delayed_updates.is_empty() => {
                let update = random.choose_value(&self.delayed_updates);
                let _ = self.groups.get_mut(&update.group).unwrap().apply_update(&update);
            }
            41 => self.change_leader(),
            42 => {
                // A running measurement would otherwise mix both limits.
                self.finish_updates(None);
                let max_bytes = random.sample_range(0..1000);
                self.limits.insert(account, max_bytes);
                self.enforced_limits.entry(account).and_modify(|old| *old = max_bytes.max(*old));
                self.start_task(Waiter::Enforcement(self.limits.clone()), Task::EnforceLimits);
            }
            _ => self.continue_update(group),
        }
    }

    /// Repeats a growth like a client, and returns whether it has succeeded.
    async fn complete_growth(&mut self, group: GroupId, account: InodeId, byte_count: u64) -> bool {
        for _ in 0..3 {
            if self.grow_account(group, account, byte_count) {
                return true;
            }
            self.finish_updates(None);
            if let Some(Ok(Outcome::Insufficient(_))) = self.outcomes.pop() {
                self.start_measurement(group, account);
                self.finish_updates(None);
                match self.outcomes.pop() {
                    Some(Ok(Outcome::Measured(limit))) if limit.free_bytes < byte_count => {
                        return false;
                    }
                    _ => tokio::time::advance(RESERVATION_DURATION).await,
                }
            }
        }
        panic!("a growth of {byte_count} bytes is neither granted nor refused");
    }
}

#[tokio::test(start_paused = true)]
async fn grants_and_refusals_are_exact_under_faults() {
    for seed in 0..1000 {
        let (random, mut model) = (Random::new(seed), Model::new(seed % 3 == 0));
        for step in 0..600 {
            model.can_batch_grants |= seed % 3 == 1 && step == 300;
            model.run_random_step(&random);
            if random.sample_bool(0.02) {
                tokio::time::advance(RESERVATION_DURATION / 2).await;
            }
        }
        model.finish_updates(None);
        for (account, quotas) in ACCOUNTS.into_iter().rev() {
            let free_bytes =
                quotas.iter().map(|&quota| model.count_free_bytes(quota)).min().unwrap();
            let group = random.choose_value(&GROUPS);
            if model.limits != model.enforced_limits {
                model.start_task(Waiter::Enforcement(model.limits.clone()), Task::EnforceLimits);
                model.finish_updates(None);
            }
            assert!(!model.complete_growth(group, account, free_bytes + 1).await, "seed {seed}");
            if free_bytes > 0 {
                assert!(model.complete_growth(group, account, free_bytes).await, "seed {seed}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_grant_involves_only_the_groups_that_it_needs() {
    let (mut model, [first, second, third]) = (Model::new(true), GROUPS);
    let (account, other_account) = (ACCOUNTS[0].0, ACCOUNTS[2].0);
    assert!(model.complete_growth(third, other_account, 10).await);
    assert!(model.complete_growth(second, account, 100).await);
    model.grow_account(first, account, 100);
    assert_eq!(model.finish_updates(Some(third)), [first].into());
    assert!(model.grow_account(first, account, 100));

    model.grow_account(first, account, 800);
    assert_eq!(model.finish_updates(Some(third)), [first, second].into());
    assert!(model.grow_account(first, account, 800));
    assert!(!model.complete_growth(first, account, 1).await);
}

#[tokio::test(start_paused = true)]
async fn the_grants_of_a_group_share_an_update() {
    let (mut model, group) = (Model::new(true), GROUPS[0]);
    for (account, _) in ACCOUNTS {
        model.grow_account(group, account, 10);
    }
    model.finish_updates(None);
    // The first update of each group reads it.
    assert!(model.round.sequence <= 2 * GROUPS.len() as u64 + 1, "{:?}", model.round);
    assert!(ACCOUNTS.iter().all(|&(account, _)| model.grow_account(group, account, 10)));
}
