//! Calls a Raft group: finds its leader, and retries until there is a final answer.
//!
//! A paused or cut-off leader gives no error, so an unanswered request is also sent to the other
//! members. A follower refuses it, and a new leader answers. The first attempt stays open, so a
//! leader that is merely slow never receives a duplicate. If a follower names a leader that the
//! client cannot reach, that follower relays the request.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::log::delegations::RecallDelegation;
use piecelog_proto::{Error, FileKey, GroupId, NodeId, Request, RpcError, format_error};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::backoff::{MAX_BACKOFF, compute_backoff};
use crate::relay::detour::KEEPALIVE_TIMEOUT;
use crate::relay::route::RelayRoute;
use crate::{Call, ClusterRouter, Payload, poll_first_ready};

/// The least delay before another member is asked while an attempt is unanswered.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(120);
/// The longest such delay, and that of a long poll. With [`KEEPALIVE_TIMEOUT`], it lets a detour
/// begin within 1 s.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(750);
/// A leader that answers the first attempt this late is overloaded. Frequent probes would add to the
/// load, so for as long again a call sends none before [`MAX_BACKOFF`].
const OVERLOAD_LATENCY: Duration = Duration::from_millis(500);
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

    /// Recalls the delegation of a file whenever that delays `request`.
    async fn run_group_call<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        deadline: Instant,
        min_probe_delay: Duration,
    ) -> Result<R::Response, CallError> {
        let mut may_have_applied = false;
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
            is_leader_confirmed: false,
            was_interrupted: false,
        };
        let result = call.run_attempts().await;
        call.abandon_attempts();
        result.map_err(|error| CallError { error, may_have_applied: call.was_interrupted })
    }
}

/// How one attempt travels.
struct Route {
    node: NodeId,
    /// The address of `node`, or of a relay.
    address: Arc<str>,
    is_detour: bool,
    start_time: Instant,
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
    attempts: SmallVec<[(Route, Call<R>); 1]>,
    planned_detour: Option<PlannedDetour>,
    last_chosen_member: Option<NodeId>,
    /// Whether a member has named the recipient of an open attempt as the leader since the last
    /// probe. The leader is then merely slow, and a new map would not help.
    is_leader_confirmed: bool,
    was_interrupted: bool,
}

impl<R: Request> GroupCall<'_, R> {
    async fn run_attempts(&mut self) -> Result<R::Response, RpcError> {
        let mut last_error = None;
        let mut is_redirected = false;
        self.try_presumed_leader();
        let first_recipient = self.attempts.first().map(|(route, _)| route.node);
        loop {
            let wake_time = self.deadline.min(Instant::now() + self.compute_delay());
            let Ok((route, result)) =
                tokio::time::timeout_at(wake_time, self.wait_for_answer()).await
            else {
                if wake_time == self.deadline {
                    return Err(last_error.unwrap_or_else(|| {
                        RpcError::Refused(format!("no member of group {} answered", self.group))
                    }));
                }
                if self.is_probe_premature() {
                    continue;
                }
                is_redirected = false;
                if self.change_failed_route() {
                    self.try_presumed_leader();
                } else {
                    self.try_next_member();
                }
                continue;
            };
            self.relay.iter_mut().for_each(RelayRoute::record_answer);
            let node = route.node;
            if route.is_detour {
                self.router.record_detour_result(node, &route.address, &result);
            }
            let error = match result {
                Ok(response) => {
                    self.router.set_presumed_leader(self.group, node);
                    let latency = self.start_time.elapsed();
                    let is_long_poll = self.min_probe_delay == MAX_PROBE_DELAY;
                    let is_first_attempt =
                        first_recipient == Some(node) && !route.is_detour && !self.was_interrupted;
                    if latency >= OVERLOAD_LATENCY && is_first_attempt && !is_long_poll {
                        self.router.record_overload(self.group, latency);
                    }
                    return Ok(response);
                }
                Err(error) => error,
            };
            match error {
                RpcError::Failed(_)
                | RpcError::LeaseEnded
                | RpcError::ResultExpired
                | RpcError::Delegated { .. } => {
                    return Err(error);
                }
                RpcError::Interrupted(_) => self.was_interrupted = true,
                // Members that name each other must not cause a loop without delay.
                RpcError::NotLeader { leader: Some(leader) } if !is_redirected => {
                    self.is_leader_confirmed =
                        self.attempts.iter().any(|(route, _)| route.node == leader);
                    is_redirected = self.start_attempt(leader) | self.plan_detour(leader, route);
                }
                RpcError::StaleMap => {
                    let source = Endpoint { node: None, address: route.address };
                    self.router.request_map_refresh(Some(&source));
                }
                RpcError::NotLeader { .. } | RpcError::Refused(_) | RpcError::Overloaded => {}
            }
            // The refusal of a running member says more than the absence of another.
            if last_error.is_none() || self.router.get_map().is_node_up(node) {
                last_error = Some(error);
            }
        }
    }

    fn is_probe_premature(&self) -> bool {
        !self.attempts.is_empty()
            && self.start_time.elapsed() < MAX_BACKOFF
            && self.router.is_overloaded(self.group)
    }

    fn abandon_attempts(&mut self) {
        for (_, attempt) in self.attempts.drain(..) {
            self.was_interrupted |= !attempt.withdraw();
        }
    }

    /// Returns whether the call has left its relay, for another one or for direct attempts.
    fn change_failed_route(&mut self) -> bool {
        let has_open_attempt = !self.attempts.is_empty();
        let relay = self.relay.take_if(|relay| !relay.record_wait(self.router, has_open_attempt));
        let Some(relay) = relay else { return false };
        self.relay = relay.select_next(self.router);
        self.abandon_attempts();
        true
    }

    fn try_presumed_leader(&mut self) {
        let leader = self.router.get_presumed_leader(self.group);
        if !leader.is_some_and(|leader| self.start_attempt(leader)) {
            self.try_next_member();
        }
    }

    fn compute_delay(&self) -> Duration {
        let probe_delay =
            self.relay.as_ref().map_or(self.min_probe_delay, |relay| relay.probe_delay);
        let delay = compute_backoff(self.start_time.elapsed());
        if self.attempts.is_empty() { delay } else { delay.clamp(probe_delay, MAX_PROBE_DELAY) }
    }

    /// Starts an attempt at the next member, in rotation, that has none open.
    fn try_next_member(&mut self) {
        let map = self.router.get_map();
        let members = map.raft_groups.get(&self.group).map_or(&[][..], Vec::as_slice);
        // A node that cannot reach the root leader must learn from others that it counts as down.
        let is_node = !self.router.pool().is_client();
        let may_be_outdated = (is_node || !self.is_leader_confirmed)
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
        self.last_chosen_member = candidates.find(|&member| self.start_attempt(member));
    }

    /// Returns false if `node` has an unknown address, or an open attempt on its current route.
    fn start_attempt(&mut self, node: NodeId) -> bool {
        let Some(endpoint) = self.router.get_endpoint(node) else {
            self.router.request_map_refresh(None);
            return false;
        };
        let address = match &self.relay {
            Some(relay) => relay.address.clone(),
            None => self.router.find_detour(&endpoint).unwrap_or_else(|| endpoint.address.clone()),
        };
        self.send_attempt(&endpoint, address)
    }

    /// Sends an attempt for `recipient` to `address`, unless one is open there.
    fn send_attempt(&mut self, recipient: &Endpoint, address: Arc<str>) -> bool {
        let node = recipient.node.expect("the endpoint of a member names it");
        if self.attempts.iter().any(|(route, _)| route.node == node && route.address == address) {
            return false;
        }
        let is_detour = self.relay.is_none() && address != recipient.address;
        let (pool, endpoint) = (self.router.pool(), Endpoint { node: Some(node), address });
        let call =
            pool.call_with_payload(&endpoint, self.request, Payload::default(), self.deadline);
        let route =
            Route { node, address: endpoint.address, is_detour, start_time: Instant::now() };
        self.attempts.push((route, call));
        true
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
            return self.send_attempt(&leader, follower.address);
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
    async fn wait_for_answer(&mut self) -> (Route, Result<R::Response, RpcError>) {
        if let Some(time) = self.planned_detour.as_ref().map(|detour| detour.time)
            && let Ok(answer) = Box::pin(tokio::time::timeout_at(time, self.poll_attempts())).await
        {
            return answer;
        }
        if let Some(PlannedDetour { leader, address, .. }) = self.planned_detour.take()
            && self.router.is_unreachable(&leader, KEEPALIVE_TIMEOUT)
        {
            self.send_attempt(&leader, address);
        }
        self.poll_attempts().await
    }

    async fn poll_attempts(&mut self) -> (Route, Result<R::Response, RpcError>) {
        let (index, result) = poll_fn(|context| {
            poll_first_ready(self.attempts.iter_mut().map(|(_, call)| call).enumerate(), context)
        })
        .await;
        let (route, call) = self.attempts.remove(index);
        self.router.seen_revisions().record_revision(self.group, call.get_revision());
        (route, result.map(|(response, _)| response))
    }
}
