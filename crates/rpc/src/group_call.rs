//! Calls a Raft group: finds its leader, and retries until there is a final answer.
//!
//! A paused or cut-off leader gives no error, so an unanswered request is also sent to the other
//! members. A follower refuses it, and a new leader answers. The first attempt stays open, so a
//! leader that is merely slow never receives a duplicate. If a follower names a leader that the
//! client cannot reach, that follower relays the request.
//!
//! Neither an election nor an overload may multiply the requests. A member that knows no better
//! leader is not asked again, but *watched*: it holds a `WaitForLeader` request until it does. A
//! change, which only the leader can serve, is sent to no other member after its first attempt.
//! Once a call has asked every member twice, its attempts pass the process's `RetryGate`. Those of a
//! long poll do not: a new leader holds it too, so no success would resume the other polls.

mod attempt;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::consensus::{KnownLeader, LEADER_WATCH_TIMEOUT, WaitForLeader};
use piecelog_proto::log::delegations::RecallDelegation;
use piecelog_proto::{Error, FileKey, GroupId, NodeId, Request, Role, RpcError, format_error};
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::attempt::{Answer, Attempt, Route};
use crate::backoff::{MAX_BACKOFF, compute_backoff};
use crate::relay::detour::KEEPALIVE_TIMEOUT;
use crate::relay::route::RelayRoute;
use crate::retry_gate::RetryGate;
use crate::{ClusterRouter, poll_first_ready};

/// The least delay before another member is asked while an attempt is unanswered.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(120);
/// The longest such delay, and that of a long poll. With [`KEEPALIVE_TIMEOUT`], it lets a detour
/// begin within 1 s.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(750);
/// A leader that answers the first attempt this late is overloaded. Frequent probes would add to the
/// load, so for as long again a call sends none before [`MAX_BACKOFF`].
const OVERLOAD_LATENCY: Duration = Duration::from_millis(500);
/// Makes the delay after an `Overloaded` refusal half of the age of the call.
const OVERLOAD_BACKOFF_FACTOR: u32 = 4;
/// A call that has taken this long suspects that the members of the group have changed.
const MAP_REFRESH_DELAY: Duration = Duration::from_secs(1);

/// The end of a call to a group: a final answer, or the last failure before the deadline.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{error}")]
pub struct CallError {
    /// `Failed`, `LeaseEnded` and `ResultExpired` are answers. Any other variant means a timeout.
    pub error: RpcError,
    /// Whether any attempt was sent and got no answer. If so, only an answer from the replicated
    /// state proves that the request was not applied; `PermissionDenied`, for one, does not.
    pub may_have_applied: bool,
}

/// The conversion for requests that change nothing.
impl From<CallError> for Error {
    fn from(failure: CallError) -> Self {
        match failure.error {
            RpcError::Failed(error) => error,
            error => format_error!(Unavailable, "no leader answered within the timeout: {error}"),
        }
    }
}

impl ClusterRouter {
    /// Sends `request` to members of `group` until one gives a final answer or `deadline` passes.
    /// Several attempts may arrive, so the request must be idempotent.
    pub async fn call_group<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response, CallError> {
        self.run_group_call(group, request, deadline, MIN_PROBE_DELAY).await
    }

    /// Like [`Self::call_group`], for a long poll: a request that the leader holds until an event.
    /// The other members are asked only every 750 ms.
    pub async fn poll_group<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response, CallError> {
        self.run_group_call(group, request, deadline, MAX_PROBE_DELAY).await
    }

    /// Recalls the delegation of a file, or waits for an allowance, whenever that delays `request`.
    async fn run_group_call<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
        min_probe_delay: Duration,
    ) -> Result<R::Response, CallError> {
        let (mut may_have_applied, mut first_shortage_time) = (false, None);
        loop {
            let error = match self.send_attempts(group, request, deadline, min_probe_delay).await {
                Ok(response) => return Ok(response),
                Err(failure) => {
                    may_have_applied |= failure.may_have_applied;
                    failure.error
                }
            };
            if let RpcError::Delegated { file } = error {
                let recall = RecallDelegation { file: FileKey { group, id: file } };
                let recall =
                    Box::pin(self.send_attempts(group, &recall, deadline, MAX_PROBE_DELAY));
                if recall.await.is_ok() {
                    continue;
                }
            }
            if error.is_missing_allowance() {
                let elapsed = first_shortage_time.get_or_insert_with(Instant::now).elapsed();
                let retry_time = Instant::now() + compute_backoff(elapsed);
                Box::pin(tokio::time::sleep_until(retry_time.min(deadline))).await;
                if retry_time < deadline {
                    continue;
                }
            }
            return Err(CallError { error, may_have_applied });
        }
    }

    async fn send_attempts<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
        min_probe_delay: Duration,
    ) -> Result<R::Response, CallError> {
        let mut call = GroupCall {
            min_probe_delay,
            relay: RelayRoute::select(self, group, R::METHOD, deadline),
            router: self,
            group,
            request,
            start_time: Instant::now(),
            deadline,
            attempts: SmallVec::new(),
            planned_detour: None,
            last_chosen_member: None,
            known_leader: KnownLeader::Unknown,
            failed_recipient: None,
            last_answer_time: None,
            expiry_count: 0,
            resumption: None,
            was_resumed: false,
            may_redirect: true,
            may_watch: true,
            is_overloaded: false,
            is_leader_confirmed: false,
            was_interrupted: false,
        };
        let result = call.run_attempts().await;
        call.abandon_attempts();
        result.map_err(|error| CallError { error, may_have_applied: call.was_interrupted })
    }
}

/// An attempt through the follower at `address`, which starts if `leader` is unreachable at `time`.
struct PlannedDetour {
    leader: Endpoint,
    address: Arc<str>,
    time: Instant,
}

struct GroupCall<'a, R> {
    router: &'a ClusterRouter,
    group: GroupId,
    request: &'a R,
    start_time: Instant,
    deadline: Instant,
    min_probe_delay: Duration,
    relay: Option<RelayRoute>,
    /// The unanswered attempts, at most one per node and address.
    attempts: SmallVec<[Attempt<R>; 1]>,
    planned_detour: Option<PlannedDetour>,
    last_chosen_member: Option<NodeId>,
    known_leader: KnownLeader,
    /// The last member at which the request itself has failed, without an answer from its replica.
    failed_recipient: Option<NodeId>,
    last_answer_time: Option<Instant>,
    /// How often the delay between attempts has passed.
    expiry_count: usize,
    resumption: Option<oneshot::Receiver<()>>,
    /// Whether an attempt has started during the current delay, and so needs another.
    was_resumed: bool,
    /// This and the next are true once per delay, so that members that name each other cause no loop.
    may_redirect: bool,
    may_watch: bool,
    /// Whether the request was last refused as `Overloaded`.
    is_overloaded: bool,
    /// Whether a member has named the recipient of an open attempt as the leader since the last
    /// probe. The leader is then merely slow, and a new map would not help.
    is_leader_confirmed: bool,
    was_interrupted: bool,
}

impl<R: Request> GroupCall<'_, R> {
    async fn run_attempts(&mut self) -> Result<R::Response, RpcError> {
        let mut last_error = None;
        match self.router.get_presumed_leader(self.group) {
            Some(leader) if self.start_attempt(leader) => {}
            _ => self.try_next_member(Self::start_attempt),
        }
        let first_recipient = self.attempts.first().map(|attempt| attempt.route.node);
        loop {
            let wake_time = self.deadline.min(Instant::now() + self.compute_delay());
            let Ok((route, answer)) =
                tokio::time::timeout_at(wake_time, self.wait_for_answer()).await
            else {
                if wake_time == self.deadline {
                    return Err(last_error.unwrap_or_else(|| {
                        RpcError::Refused(format!("no member of group {} answered", self.group))
                    }));
                }
                self.handle_expiry();
                continue;
            };
            self.relay.iter_mut().for_each(RelayRoute::record_answer);
            let node = route.node;
            if route.is_detour {
                self.router.record_detour_result(node, &route.address, &answer);
            }
            let error = match answer {
                Ok(response) => {
                    self.record_success(&route, first_recipient);
                    return Ok(response);
                }
                Err(error) => error,
            };
            if matches!(
                error,
                RpcError::Failed(_)
                    | RpcError::LeaseEnded
                    | RpcError::ResultExpired
                    | RpcError::Delegated { .. }
            ) || error.is_missing_allowance()
            {
                self.record_final_answer(&route);
                return Err(error);
            }
            self.handle_refusal(route, &error);
            // The refusal of a running member says more than the absence of another.
            if last_error.is_none() || self.router.get_map().is_node_up(node) {
                last_error = Some(error);
            }
        }
    }

    /// A final error shows, like a response, that the group and the relay serve requests.
    fn record_final_answer(&self, route: &Route) {
        self.router.with_retry_gate(self.group, RetryGate::record_success);
        if let Some(relay) = &self.relay {
            relay.record_success(self.router, route.start_time.elapsed());
        }
    }

    fn record_success(&self, route: &Route, first_recipient: Option<NodeId>) {
        self.router.set_presumed_leader(self.group, route.node);
        self.record_final_answer(route);
        let latency = self.start_time.elapsed();
        let is_first_attempt =
            first_recipient == Some(route.node) && !route.is_detour && !self.was_interrupted;
        if latency >= OVERLOAD_LATENCY && is_first_attempt && !self.is_long_poll() {
            self.router.record_overload(self.group, latency);
        }
    }

    fn handle_refusal(&mut self, route: Route, error: &RpcError) {
        (self.last_answer_time, self.was_resumed) = (Some(Instant::now()), false);
        if route.watched_leader.is_none() {
            self.is_overloaded = *error == RpcError::Overloaded;
            self.was_interrupted |= matches!(error, RpcError::Interrupted(_));
            match error {
                RpcError::Refused(_) | RpcError::Interrupted(_) => {
                    self.failed_recipient = Some(route.node);
                }
                RpcError::Overloaded => self.known_leader = KnownLeader::Unknown,
                _ => {}
            }
        }
        match *error {
            RpcError::NotLeader { leader } => self.follow_leader_hint(route, leader),
            RpcError::StaleMap => {
                let source = Endpoint { node: None, address: route.address };
                self.router.request_map_refresh(Some(&source));
            }
            _ => {}
        }
    }

    fn follow_leader_hint(&mut self, member: Route, leader: Option<NodeId>) {
        let is_open = leader.is_some_and(|leader| self.has_open_request(leader));
        self.known_leader = match leader {
            _ if self.is_long_poll() => KnownLeader::Unknown,
            None => KnownLeader::Absent,
            Some(node) if is_open || leader == self.failed_recipient => KnownLeader::Node(node),
            Some(_) => KnownLeader::Unknown,
        };
        let (node, held_leader) = (member.node, member.get_held_leader());
        let is_news = held_leader.is_some_and(|known| known.is_news(leader));
        if let Some(leader) = leader.filter(|_| self.may_redirect || is_news) {
            self.is_leader_confirmed = is_open;
            self.may_redirect &= !(self.start_attempt(leader) | self.plan_detour(leader, member));
        }
        if self.known_leader != KnownLeader::Unknown && held_leader.is_none() && self.may_watch {
            self.may_watch = !self.start_watch(node);
        }
    }

    fn handle_expiry(&mut self) {
        if self.is_probe_premature() || std::mem::take(&mut self.was_resumed) {
            return;
        }
        self.expiry_count += 1;
        let is_gated = !self.is_long_poll()
            && (self.is_overloaded || self.expiry_count > 2 * self.count_members());
        let backoff = self.compute_backoff();
        if !is_gated || self.router.with_retry_gate(self.group, |gate| gate.admit_attempt(backoff))
        {
            self.repeat_request(false);
        } else if self.resumption.is_none() {
            self.resumption = Some(self.router.with_retry_gate(self.group, RetryGate::add_waiter));
        }
    }

    /// Follows the success of another call.
    fn resume_call(&mut self) {
        let leader = self.router.get_presumed_leader(self.group);
        let is_relay_superseded =
            self.relay.as_ref().is_some_and(|relay| relay.is_superseded(self.router));
        if is_relay_superseded || !leader.is_some_and(|leader| self.has_open_request(leader)) {
            self.was_resumed = true;
            self.repeat_request(true);
        }
    }

    fn repeat_request(&mut self, is_leader_known: bool) {
        (self.may_redirect, self.may_watch) = (true, true);
        let has_left_relay = self.change_failed_route();
        let leader = self.router.get_presumed_leader(self.group);
        let leader = leader.filter(|_| has_left_relay || is_leader_known);
        if !leader.is_some_and(|leader| self.start_attempt(leader)) {
            self.try_next_member(Self::start_probe);
        }
    }

    fn is_long_poll(&self) -> bool {
        self.min_probe_delay == MAX_PROBE_DELAY
    }

    fn count_members(&self) -> usize {
        self.router.get_map().raft_groups.get(&self.group).map_or(0, Vec::len)
    }

    fn has_open_request(&self, node: NodeId) -> bool {
        self.find_open_request(node).is_some()
    }

    fn find_open_request(&self, node: NodeId) -> Option<&Route> {
        let mut routes = self.attempts.iter().map(|attempt| &attempt.route);
        routes.find(|route| route.node == node && route.watched_leader.is_none())
    }

    fn is_probe_premature(&self) -> bool {
        !self.attempts.is_empty()
            && self.start_time.elapsed() < MAX_BACKOFF
            && self.router.is_overloaded(self.group)
    }

    fn abandon_attempts(&mut self) {
        for attempt in self.attempts.drain(..) {
            self.was_interrupted |= !attempt.withdraw();
        }
    }

    /// Returns whether the call has left its relay, for another one or for direct attempts.
    fn change_failed_route(&mut self) -> bool {
        let is_held = self.attempts.iter().any(Attempt::is_held)
            && self.last_answer_time.is_some_and(|time| time.elapsed() < LEADER_WATCH_TIMEOUT);
        let is_answer_due = !self.attempts.is_empty() && !is_held;
        let attempt_time = match self.known_leader {
            KnownLeader::Node(leader) => {
                self.find_open_request(leader).map(|route| route.start_time)
            }
            _ => None,
        };
        let relay = self.relay.take_if(|relay| {
            !relay.record_wait(self.router, is_answer_due)
                || attempt_time.is_some_and(|time| relay.is_leader_silent(self.router, time))
        });
        let Some(relay) = relay else { return false };
        self.relay = relay.select_next(self.router);
        self.known_leader = KnownLeader::Unknown;
        self.abandon_attempts();
        true
    }

    fn compute_backoff(&self) -> Duration {
        let age = self.start_time.elapsed();
        compute_backoff(if self.is_overloaded { age * OVERLOAD_BACKOFF_FACTOR } else { age })
    }

    fn compute_delay(&self) -> Duration {
        let probe_delay = self.relay.as_ref().map_or(self.min_probe_delay, |relay| {
            relay.get_probe_delay(self.router).min(MAX_PROBE_DELAY)
        });
        // A member that holds a watch may be cut off, so it does not delay the first round.
        let is_first_round = || self.expiry_count + 1 < self.count_members();
        let delay = self.compute_backoff();
        match self.attempts.iter().all(|attempt| attempt.is_held() && is_first_round()) {
            true => delay,
            false => delay.clamp(probe_delay, MAX_PROBE_DELAY),
        }
    }

    /// Calls `start` for the next members, in rotation, until it starts an attempt.
    fn try_next_member(&mut self, start: fn(&mut Self, NodeId) -> bool) {
        let map = self.router.get_map();
        let members = map.raft_groups.get(&self.group).map_or(&[][..], Vec::as_slice);
        // A node that cannot reach the root leader must learn from others that it counts as down.
        let is_node = !self.router.pool().is_client();
        let has_probed = self.expiry_count > 1;
        let is_leader_slow = self.is_leader_confirmed
            || matches!(self.known_leader, KnownLeader::Node(node) if self.has_open_request(node));
        let may_be_outdated = (is_node || (has_probed && !is_leader_slow))
            && self.start_time.elapsed() >= MAP_REFRESH_DELAY;
        self.is_leader_confirmed = false;
        if members.is_empty() || may_be_outdated {
            self.router.request_map_refresh(None);
        }
        let first_index = members
            .iter()
            .position(|&member| Some(member) == self.last_chosen_member)
            .map_or(0, |index| index + 1);
        let mut candidates = members.iter().copied().cycle().skip(first_index).take(members.len());
        self.last_chosen_member = candidates.find(|&member| start(self, member));
    }

    /// Asks `node`, which may be a follower.
    fn start_probe(&mut self, node: NodeId) -> bool {
        if R::ROLE == Role::Writer && self.known_leader != KnownLeader::Node(node) {
            self.start_watch(node)
        } else {
            self.find_route(node)
                .is_some_and(|route| self.has_none_open(&route) && self.send_request(route))
        }
    }

    /// Returns false if `node` has an unknown address, or the request is open on its current route.
    fn start_attempt(&mut self, node: NodeId) -> bool {
        self.find_route(node).is_some_and(|route| self.send_request(route))
    }

    fn start_watch(&mut self, node: NodeId) -> bool {
        let Some(route) = self.find_route(node).filter(|route| self.has_none_open(route)) else {
            return false;
        };
        let request = WaitForLeader { group: self.group, known: self.known_leader };
        self.attempts.push(Attempt::send_watch(self.router.pool(), route, request, self.deadline));
        true
    }

    fn find_route(&self, node: NodeId) -> Option<Route> {
        let Some(endpoint) = self.router.get_endpoint(node) else {
            self.router.request_map_refresh(None);
            return None;
        };
        if let Some(relay) = &self.relay {
            return Some(Route::new(node, relay.address.clone(), false));
        }
        Some(match self.router.find_detour(&endpoint) {
            Some(address) => Route::new(node, address, true),
            None => Route::new(node, endpoint.address, false),
        })
    }

    fn has_none_open(&self, route: &Route) -> bool {
        !self.attempts.iter().any(|attempt| attempt.route.has_same_hops(route))
    }

    /// Replaces a watch on `route`. Returns false if the request is already open there.
    fn send_request(&mut self, route: Route) -> bool {
        self.attempts.retain(|attempt| {
            attempt.route.watched_leader.is_none() || !attempt.route.has_same_hops(&route)
        });
        let is_new = self.has_none_open(&route);
        if is_new {
            let pool = self.router.pool();
            self.attempts.push(Attempt::send_request(pool, route, self.request, self.deadline));
        }
        is_new
    }

    fn send_detour(&mut self, leader: &Endpoint, address: Arc<str>) -> bool {
        let node = leader.node.expect("the endpoint of a member names it");
        let is_detour = address != leader.address;
        self.send_request(Route::new(node, address, is_detour))
    }

    /// Checks that the client can reach the `leader` that `follower` has named. Returns whether a
    /// detour has started at once.
    fn plan_detour(&mut self, leader: NodeId, follower: Route) -> bool {
        let may_detour = self.relay.is_none() && self.router.pool().is_client();
        let Some(leader) = self.router.get_endpoint(leader).filter(|_| may_detour) else {
            return false;
        };
        // The follower's latency allows for a distant or busy client.
        let timeout = (KEEPALIVE_TIMEOUT + follower.start_time.elapsed()).min(MAX_PROBE_DELAY);
        if self.router.is_unreachable(&leader, timeout) {
            return self.send_detour(&leader, follower.address);
        }
        self.router.pool().send_keepalive(&leader.address);
        let time = Instant::now() + timeout;
        self.planned_detour.get_or_insert(PlannedDetour {
            leader,
            address: follower.address,
            time,
        });
        false
    }

    /// Starts the planned detour if its time comes first.
    async fn wait_for_answer(&mut self) -> (Route, Answer<R>) {
        if let Some(time) = self.planned_detour.as_ref().map(|detour| detour.time)
            && let Ok(answer) = Box::pin(tokio::time::timeout_at(time, self.poll_attempts())).await
        {
            return answer;
        }
        if let Some(PlannedDetour { leader, address, .. }) = self.planned_detour.take()
            && self.router.is_unreachable(&leader, KEEPALIVE_TIMEOUT)
        {
            self.send_detour(&leader, address);
        }
        self.poll_attempts().await
    }

    async fn poll_attempts(&mut self) -> (Route, Answer<R>) {
        let (index, answer) = poll_fn(|context| {
            if self.resumption.take_if(|receiver| receiver.poll_unpin(context).is_ready()).is_some()
            {
                self.resume_call();
            }
            poll_first_ready(self.attempts.iter_mut().enumerate(), context)
        })
        .await;
        let attempt = self.attempts.remove(index);
        self.router.seen_revisions().record_revision(self.group, attempt.get_revision());
        (attempt.route, answer)
    }
}
