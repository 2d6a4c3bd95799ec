//! The leader's side of delegations: it passes recalls to their holders, and revokes those of silent ones.
//!
//! A holder relies on a delegation for `DELEGATION_VALIDITY` after it has sent an acquisition or a
//! successful renewal. This leader has then received that request later, or has begun its term later,
//! and revokes nothing within `REVOCATION_TIMEOUT` of either. A renewal never succeeds after a recall.
//!
//! A holder that waits for the response to a renewal is not silent, so the timeout restarts with that response.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use piecelog_history::{Command, LogState};
use piecelog_proto::log::delegations::{
    AcquireDelegation, DelegationToken, MAX_DELEGATION_COUNT, REVOCATION_TIMEOUT, RecallDelegation,
    ReleaseDelegation, RenewDelegations,
};
use piecelog_proto::{FileId, RpcError, require};
use piecelog_rpc::Responder;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::{GroupRoutes, LogGroup};

/// How long the leader holds a renewal or a recall. Callers probe other members after 750 ms.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// The time that a holder gets to send its next request after a pause or an outage.
const RECONNECTION_TIMEOUT: Duration = Duration::from_millis(500);
const SILENCE_TIMEOUT: Duration = REVOCATION_TIMEOUT.saturating_add(RECONNECTION_TIMEOUT);

/// The unreplicated state of one term. Its times are those of the service clock.
pub(super) struct DelegationTimers {
    start_time: Duration,
    pruning_time: Duration,
    /// The holder and the last request of each token.
    renewals: BTreeMap<DelegationToken, (u64, Duration)>,
    recalls: BTreeMap<DelegationToken, FileId>,
    /// Announces each new recall and each release.
    changes: watch::Sender<()>,
}

impl DelegationTimers {
    pub(super) fn new(start_time: Duration) -> Self {
        let (renewals, recalls, changes) = Default::default();
        Self { start_time, pruning_time: start_time, renewals, recalls, changes }
    }

    fn record_renewal(&mut self, token: DelegationToken, holder: u64, now: Duration) {
        if now >= self.pruning_time + REVOCATION_TIMEOUT {
            self.pruning_time = now;
            self.renewals.retain(|_, &mut (_, time)| now < time + SILENCE_TIMEOUT);
        }
        self.renewals.insert(token, (holder, now));
    }

    fn record_request(&mut self, state: &LogState, request: &RenewDelegations, now: Duration) {
        for held in &request.delegations {
            if state.find_delegation(held.file) == Some(held.token) {
                self.record_renewal(held.token, request.holder, now);
            }
        }
    }

    /// Returns the time until the delegation of `file` to `token` must be revoked.
    fn record_recall(
        &mut self,
        state: &LogState,
        file: FileId,
        token: DelegationToken,
        now: Duration,
    ) -> Duration {
        if self.recalls.insert(token, file).is_none() {
            self.recalls.retain(|&token, &mut file| state.find_delegation(file) == Some(token));
            self.changes.send_replace(());
        }
        let renewal_time = self.renewals.get(&token).map_or(self.start_time, |&(_, time)| time);
        (renewal_time + SILENCE_TIMEOUT).saturating_sub(now)
    }

    /// Returns the response to `request`, and whether its sender lacks the knowledge of a recall.
    fn answer_renewal(
        &self,
        state: &LogState,
        request: &RenewDelegations,
    ) -> (Vec<DelegationToken>, bool) {
        let ending = Vec::from_iter(request.delegations.iter().filter(|held| {
            self.recalls.contains_key(&held.token)
                || state.find_delegation(held.file) != Some(held.token)
        }));
        // The holder may have acquired such a delegation after it has sent the request.
        let is_unlisted_recall = |(&token, &file): (&DelegationToken, &FileId)| {
            self.renewals.get(&token).is_some_and(|&(holder, _)| holder == request.holder)
                && state.find_delegation(file) == Some(token)
                && ending.iter().all(|held| held.token != token)
        };
        let is_urgent = ending.iter().any(|held| !held.is_ending)
            || self.recalls.iter().any(is_unlisted_recall);
        (ending.iter().map(|held| held.token).collect(), is_urgent)
    }
}

impl GroupRoutes<'_> {
    pub(super) fn add_delegation_requests(&mut self) {
        self.add_handler(acquire_delegation, |request| request.file.group);
        self.add_async_handler(renew_delegations, |request| request.group);
        self.add_async_handler(release_delegation, |request| request.file.group);
        self.add_async_handler(recall_delegation, |request| request.file.group);
    }
}

impl LogGroup {
    /// Passes the timers, the state and the current time to `update`, if this node leads in `term`.
    fn update_delegation_timers<T>(
        &self,
        term: u64,
        update: impl FnOnce(&mut DelegationTimers, &LogState, Duration) -> T,
    ) -> Result<T, RpcError> {
        let state = self.replica.read_state();
        let result = self.update_leader_state(|leader| {
            let now = leader.clock.read_time();
            (leader.term == term).then(|| update(&mut leader.delegations, &state, now))
        });
        result
            .flatten()
            .ok_or_else(|| RpcError::NotLeader { leader: self.replica.get_leadership().leader })
    }

    fn announce_release(&self) {
        self.update_leader_state(|leader| leader.delegations.changes.send_replace(()));
    }
}

fn acquire_delegation(
    group: Arc<LogGroup>,
    request: AcquireDelegation,
    responder: Responder<AcquireDelegation>,
) {
    group.renew_lease(request.header.lease);
    // A term that starts later also waits for `REVOCATION_TIMEOUT`.
    group.update_leader_state(|leader| {
        let now = leader.clock.read_time();
        leader.delegations.record_renewal(request.token, request.holder, now);
    });
    group.propose_command(Command::AcquireDelegation(request), responder);
}

async fn release_delegation(
    group: Arc<LogGroup>,
    request: ReleaseDelegation,
) -> Result<(), RpcError> {
    group.replica.execute(Command::ReleaseDelegation(request)).await??;
    group.announce_release();
    Ok(())
}

async fn renew_delegations(
    group: Arc<LogGroup>,
    request: RenewDelegations,
) -> Result<Vec<DelegationToken>, RpcError> {
    let count = request.delegations.len();
    require!(
        count <= MAX_DELEGATION_COUNT,
        "{count} delegations exceed the limit of {MAX_DELEGATION_COUNT}"
    );
    let (term, deadline) = (group.replica.get_leadership().term, Instant::now() + POLL_TIMEOUT);
    let mut changes = group.update_delegation_timers(term, |timers, state, now| {
        timers.record_request(state, &request, now);
        timers.changes.subscribe()
    })?;
    group.replica.wait_for_read_barrier().await?;
    loop {
        let (ending_tokens, is_urgent) = group
            .update_delegation_timers(term, |timers, state, _| {
                timers.answer_renewal(state, &request)
            })?;
        if is_urgent || Instant::now() >= deadline {
            return group.update_delegation_timers(term, |timers, state, now| {
                timers.record_request(state, &request, now);
                ending_tokens
            });
        }
        let _ = timeout_at(deadline, changes.changed()).await;
    }
}

pub(super) async fn recall_delegation(
    group: Arc<LogGroup>,
    RecallDelegation { file }: RecallDelegation,
) -> Result<(), RpcError> {
    let (term, deadline) = (group.replica.get_leadership().term, Instant::now() + POLL_TIMEOUT);
    let (token, mut changes) = group.update_delegation_timers(term, |timers, state, _| {
        (state.find_delegation(file.id), timers.changes.subscribe())
    })?;
    let Some(token) = token else { return Ok(()) };
    while Instant::now() < deadline {
        let remaining_time = group.update_delegation_timers(term, |timers, state, now| {
            (state.find_delegation(file.id) == Some(token))
                .then(|| timers.record_recall(state, file.id, token, now))
        })?;
        match remaining_time {
            None => break,
            Some(time) if !time.is_zero() => {
                let _ = timeout_at(deadline.min(Instant::now() + time), changes.changed()).await;
            }
            Some(_) => {
                tracing::warn!(file = %file.id, "revoking the delegation of a silent mount, which loses any buffered writes");
                let command = Command::ReleaseDelegation(ReleaseDelegation { file, token });
                group.replica.execute_in_term(term, command).await??;
                group.announce_release();
            }
        }
    }
    Ok(())
}
