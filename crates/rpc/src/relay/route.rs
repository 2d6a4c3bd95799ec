//! Decides through which relay, if any, a client sends the attempts of a call to a Raft group.
//!
//! All clients derive the same relays of a group from the cluster map, and each keeps to one of
//! them. A relay is only an optimization: a client leaves one that fails or stays silent, and a
//! call that has left several continues directly. Leaving costs a handshake and a duplicate of each
//! open request, which would sustain an overload, so a relay that is merely slow is kept.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeState;
use piecelog_runtime::sync::RwLock;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::BATCHED_METHODS;
use crate::{ClusterRouter, PoolOptions};

const RELAYS_PER_GROUP: usize = 32;
/// The delay after which another member is asked through the same relay.
const PROBE_DELAY: Duration = Duration::from_millis(50);
/// The probe delay is at least this multiple of the average latency through relays.
const LATENCY_FACTOR: u32 = 3;
/// A longer latency counts as this one.
const MAX_LATENCY_SAMPLE: Duration = Duration::from_millis(250);
/// The same delay for a relay that needs a handshake first, perhaps with thousands of clients.
/// It applies only if every other relay would need one too.
const CONNECTING_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A relay has failed if it passes on no answer from two members.
const MAX_SILENT_PROBE_COUNT: u32 = 2;
/// The same limit for a relay that answers keepalives, and for a later one that needs a handshake.
/// Its probes stay frequent, because the leader may have changed.
const EXTENDED_SILENT_PROBE_COUNT: u32 = 10;
/// A relay that answers may still be unable to reach the leader, unless a call has succeeded.
const MAX_DURATION_PER_RELAY: Duration = Duration::from_secs(3);
/// The same limit for the first relay of a call, from an attempt at a leader that another member
/// confirms. The limit is at least [`LEADER_TIMEOUT_FACTOR`] times the average latency.
const MIN_LEADER_TIMEOUT: Duration = Duration::from_millis(700);
const LEADER_TIMEOUT_FACTOR: u32 = 20;
const MAX_RELAYS_PER_CALL: u32 = 4;

pub(crate) type ChosenRelays = RwLock<FxHashMap<GroupId, ChosenRelay>>;

/// The relay that a client uses for a group.
#[derive(Default)]
pub(crate) struct ChosenRelay {
    address: Arc<str>,
    success_time: Option<Instant>,
    /// A moving average, which includes the earlier relays.
    latency: Duration,
}

pub(crate) struct RelayRoute {
    pub(crate) address: Arc<str>,
    probe_delay: Duration,
    group: GroupId,
    /// The time at which the call continues directly.
    end_time: Instant,
    /// When the relay was selected, or another call last succeeded through it.
    progress_time: Instant,
    tried_relay_count: u32,
    silent_probe_count: u32,
    max_silent_probe_count: u32,
}

impl RelayRoute {
    /// Returns `None` if the call goes directly to the members, as it always does from a node.
    pub(crate) fn select(
        router: &ClusterRouter,
        group: GroupId,
        method: u16,
        deadline: Instant,
    ) -> Option<Self> {
        let PoolOptions { sender, min_relay_node_count, .. } = router.pool().options();
        if sender.is_some()
            || !BATCHED_METHODS.contains(&method)
            || router.get_map().nodes.len() < *min_relay_node_count
        {
            return None;
        }
        let address = get_or_choose_relay(router, group, None)?;
        let is_connected = router.pool().has_connection(&address)
            || list_relays(router, group).iter().any(|other| router.pool().is_responsive(other));
        let probe_delay = if is_connected { PROBE_DELAY } else { CONNECTING_PROBE_DELAY };
        let now = Instant::now();
        Some(Self {
            address,
            probe_delay,
            group,
            end_time: now + (deadline - now) / 2,
            progress_time: now,
            tried_relay_count: 1,
            silent_probe_count: 0,
            max_silent_probe_count: MAX_SILENT_PROBE_COUNT,
        })
    }

    pub(crate) fn get_probe_delay(&self, router: &ClusterRouter) -> Duration {
        self.probe_delay.max(self.get_latency(router) * LATENCY_FACTOR)
    }

    pub(crate) fn record_success(&self, router: &ClusterRouter, latency: Duration) {
        if let Some(relay) = router.chosen_relays().write().get_mut(&self.group) {
            relay.latency = (relay.latency * 3 + latency.min(MAX_LATENCY_SAMPLE)) / 4;
            if relay.address == self.address {
                relay.success_time = Some(Instant::now());
            }
        }
    }

    /// Once the relay has answered, only the leader is in doubt, so probes can be less frequent.
    pub(crate) fn record_answer(&mut self) {
        (self.silent_probe_count, self.probe_delay) = (0, 2 * PROBE_DELAY);
    }

    /// Counts one wait that ended without an answer, and returns whether to keep the route.
    pub(crate) fn record_wait(&mut self, router: &ClusterRouter, is_answer_due: bool) -> bool {
        let success_time = (router.chosen_relays().read().get(&self.group))
            .and_then(|relay| relay.success_time.filter(|_| relay.address == self.address));
        if let Some(time) = success_time.filter(|&time| time > self.progress_time) {
            (self.progress_time, self.silent_probe_count) = (time, 0);
        }
        let pool = router.pool();
        let max_count = match pool.is_responsive(&self.address) {
            true => EXTENDED_SILENT_PROBE_COUNT,
            false => self.max_silent_probe_count,
        };
        if is_answer_due {
            self.silent_probe_count += 1;
            pool.send_keepalive(&self.address);
        }
        self.silent_probe_count < max_count
            && pool.get_failure(&self.address).is_none()
            && !self.is_superseded(router)
            && Instant::now() < self.end_time.min(self.progress_time + MAX_DURATION_PER_RELAY)
    }

    /// Returns whether the client has left this relay, and a call has succeeded through the next.
    pub(crate) fn is_superseded(&self, router: &ClusterRouter) -> bool {
        (router.chosen_relays().read().get(&self.group))
            .is_some_and(|relay| relay.address != self.address && relay.success_time.is_some())
    }

    /// `attempt_time` is the start of an unanswered attempt at a confirmed leader.
    pub(crate) fn is_leader_silent(&self, router: &ClusterRouter, attempt_time: Instant) -> bool {
        let timeout = MIN_LEADER_TIMEOUT.max(self.get_latency(router) * LEADER_TIMEOUT_FACTOR);
        self.tried_relay_count == 1 && attempt_time.max(self.progress_time).elapsed() >= timeout
    }

    fn get_latency(&self, router: &ClusterRouter) -> Duration {
        router.chosen_relays().read().get(&self.group).map_or(Duration::ZERO, |relay| relay.latency)
    }

    /// Later calls use the next relay even if this one continues directly.
    pub(crate) fn select_next(self, router: &ClusterRouter) -> Option<Self> {
        // The relay counts as unresponsive until it answers, so that no call returns to it at once.
        router.pool().send_keepalive(&self.address);
        let address = get_or_choose_relay(router, self.group, Some(&self.address))?;
        let (probe_delay, max_silent_probe_count) = match router.pool().is_responsive(&address) {
            true => (PROBE_DELAY, MAX_SILENT_PROBE_COUNT),
            false => (2 * PROBE_DELAY, EXTENDED_SILENT_PROBE_COUNT),
        };
        let now = Instant::now();
        (now < self.end_time && self.tried_relay_count < MAX_RELAYS_PER_CALL).then(|| Self {
            address,
            probe_delay,
            max_silent_probe_count,
            progress_time: now,
            tried_relay_count: self.tried_relay_count + 1,
            silent_probe_count: 0,
            ..self
        })
    }
}

/// Concurrent calls that leave `rejected_address` all move to the same relay, which needs no
/// handshake if possible.
fn get_or_choose_relay(
    router: &ClusterRouter,
    group: GroupId,
    rejected_address: Option<&Arc<str>>,
) -> Option<Arc<str>> {
    let is_acceptable = |address: &&Arc<str>| Some(*address) != rejected_address;
    if let Some(relay) = router.chosen_relays().read().get(&group)
        && is_acceptable(&&relay.address)
    {
        return Some(relay.address.clone());
    }
    let relays = list_relays(router, group);
    let mut addresses: Vec<_> = relays.iter().filter(is_acceptable).collect();
    let is_responsive = |address: &&Arc<str>| router.pool().is_responsive(address);
    if rejected_address.is_some() && addresses.iter().any(is_responsive) {
        addresses.retain(is_responsive);
    }
    let address = Arc::clone(addresses.get(router.choose_index(addresses.len()))?);
    let mut chosen_relays = router.chosen_relays().write();
    let relay = chosen_relays.entry(group).or_default();
    (relay.address, relay.success_time) = (address.clone(), None);
    Some(address)
}

fn list_relays(router: &ClusterRouter, group: GroupId) -> Vec<Arc<str>> {
    let map = router.get_map();
    let mut nodes: Vec<_> = map
        .nodes
        .iter()
        .filter(|(_, info)| info.is_up && info.state == NodeState::Active)
        .collect();
    nodes.sort_by_cached_key(|(node, info)| {
        let seed = node.0 ^ u64::from(group.0).reverse_bits();
        (info.roles.log, SmallRng::seed_from_u64(seed).next_u64())
    });
    nodes.iter().take(RELAYS_PER_GROUP).map(|(_, info)| info.address.clone()).collect()
}
