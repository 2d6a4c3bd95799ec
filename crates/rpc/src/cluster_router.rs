//! A process's view of the cluster: the newest known map and the presumed leader of each group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::{Error, ErrorKind, GroupId, NodeId, Result, RpcError, format_error};
use piecelog_runtime::sync::{Mutex, RwLock};
use piecelog_runtime::watch::read_watch;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::handshake::HandshakeError;
use crate::moved_nodes::MovedNodes;
use crate::relay::detour::Detours;
use crate::relay::route::ChosenRelays;
use crate::retry_gate::RetryGate;
use crate::{ConnectionPool, SeenRevisions};

/// The delay after which the second seed is asked too, and after which a seed is asked again.
const SEED_DELAY: Duration = Duration::from_millis(50);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_FETCHES: usize = 256;
/// The least time between requests to a node that is known to have a newer map.
const DIRECTED_REFRESH_INTERVAL: Duration = Duration::from_millis(10);
/// The least time between requests to an arbitrary node.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);
const MAX_LOWERING_DELAY: Duration = Duration::from_secs(300);

/// Returns the time that clients get to poll a lease timeout that is lower than `old_timeout`.
pub fn compute_lowering_delay(old_timeout: Duration) -> Duration {
    old_timeout.saturating_mul(2).min(MAX_LOWERING_DELAY)
}

/// Clones share their state.
#[derive(Clone)]
pub struct ClusterRouter(Arc<Shared>, Arc<SeenRevisions>);

struct Shared {
    pool: ConnectionPool,
    map: watch::Sender<Arc<ClusterMap>>,
    moved_nodes: MovedNodes,
    leaders: RwLock<FxHashMap<GroupId, NodeId>>,
    /// The time until which the leader of a group counts as overloaded.
    overload_end_times: RwLock<FxHashMap<GroupId, Instant>>,
    retry_gates: Mutex<FxHashMap<GroupId, RetryGate>>,
    relays: ChosenRelays,
    detours: Detours,
    last_refresh_time: Mutex<Option<Instant>>,
    /// The time of the last poll, and the share of the longest interval that precedes the next.
    last_poll: Mutex<(Instant, f64)>,
    /// A longer lease timeout that has been replaced, and when.
    replaced_lease_timeout: Mutex<Option<(Duration, Instant)>>,
}

impl ClusterRouter {
    /// Starts with the empty map. A client then calls [`Self::fetch_first_map`].
    pub fn new(pool: ConnectionPool) -> Self {
        let shared = Shared {
            last_poll: Mutex::new(start_poll_interval(&pool)),
            pool,
            map: watch::Sender::default(),
            moved_nodes: MovedNodes::default(),
            leaders: RwLock::default(),
            overload_end_times: RwLock::default(),
            retry_gates: Mutex::default(),
            relays: ChosenRelays::default(),
            detours: Detours::default(),
            last_refresh_time: Mutex::default(),
            replaced_lease_timeout: Mutex::default(),
        };
        Self(Arc::new(shared), Arc::default())
    }

    /// Returns a clone that starts with its own, empty [`SeenRevisions`].
    #[must_use]
    pub fn clone_without_revisions(&self) -> Self {
        Self(self.0.clone(), Arc::default())
    }

    pub fn pool(&self) -> &ConnectionPool {
        &self.0.pool
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        read_watch(&self.0.map)
    }

    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.map.subscribe()
    }

    #[expect(clippy::disallowed_methods, reason = "the guard is released at once")]
    pub fn get_endpoint(&self, node: NodeId) -> Option<Endpoint> {
        let mapped = self.0.map.borrow().get_endpoint(node)?;
        Some(self.0.moved_nodes.resolve_endpoint(mapped))
    }

    /// Makes [`Self::get_endpoint`] prefer `endpoint` to the current map for some seconds.
    pub fn record_address(&self, endpoint: &Endpoint) {
        if let Some(mapped) = endpoint.node.and_then(|node| self.get_map().get_endpoint(node)) {
            self.0.moved_nodes.record_address(mapped, endpoint.address.clone());
        }
    }

    /// Adopts `map` if it is newer than the current one, and returns whether it was.
    pub fn install_map(&self, map: Arc<ClusterMap>) -> bool {
        self.0.map.send_if_modified(|current| {
            let is_newer = map.version > current.version;
            if is_newer {
                let timeout = current.settings.lease_timeout;
                if current.version > 0 && map.settings.lease_timeout < timeout {
                    let timeout = timeout.max(self.get_replaced_lease_timeout());
                    *self.0.replaced_lease_timeout.lock() = Some((timeout, Instant::now()));
                }
                *current = map;
            }
            is_newer
        })
    }

    /// Returns the ID by which URLs and pickles name the cluster in its current epoch.
    pub fn get_public_id(&self) -> piecelog_proto::ClusterId {
        self.get_map().epoch.get_public_id(self.pool().get_access().cluster_id)
    }

    /// Returns the lease timeout by which a client renews. Called regularly, it refreshes the map
    /// at least twice per timeout, which is also how a writing client finds new storage groups.
    pub fn poll_lease_timeout(&self) -> Duration {
        let timeout = self.get_map().settings.lease_timeout;
        let mut last_poll = self.0.last_poll.lock();
        if last_poll.0.elapsed() >= MAX_POLL_INTERVAL.min(timeout / 2).mul_f64(last_poll.1) {
            *last_poll = start_poll_interval(&self.0.pool);
            let addresses = self.0.pool.list_connected_addresses();
            let address = addresses.get(self.choose_index(addresses.len())).cloned();
            self.request_map_refresh(
                address.map(|address| Endpoint { node: None, address }).as_ref(),
            );
        }
        timeout
    }

    /// Returns the lease timeout that a node enforces. A lower one applies only once clients have
    /// had time to poll it.
    pub fn get_enforced_lease_timeout(&self) -> Duration {
        self.get_map().settings.lease_timeout.max(self.get_replaced_lease_timeout())
    }

    fn get_replaced_lease_timeout(&self) -> Duration {
        match *self.0.replaced_lease_timeout.lock() {
            Some((timeout, time)) if time.elapsed() < compute_lowering_delay(timeout) => timeout,
            _ => Duration::ZERO,
        }
    }

    /// Returns the member of `group` that answered last.
    pub fn get_presumed_leader(&self, group: GroupId) -> Option<NodeId> {
        self.0.leaders.read().get(&group).copied()
    }

    pub fn seen_revisions(&self) -> &SeenRevisions {
        &self.1
    }

    pub(crate) fn chosen_relays(&self) -> &ChosenRelays {
        &self.0.relays
    }

    pub(crate) fn detours(&self) -> &Detours {
        &self.0.detours
    }

    pub(crate) fn set_presumed_leader(&self, group: GroupId, leader: NodeId) {
        if self.get_presumed_leader(group) != Some(leader) {
            self.0.leaders.write().insert(group, leader);
        }
    }

    pub(crate) fn with_retry_gate<T>(
        &self,
        group: GroupId,
        update: impl FnOnce(&mut RetryGate) -> T,
    ) -> T {
        update(self.0.retry_gates.lock().entry(group).or_default())
    }

    pub(crate) fn record_overload(&self, group: GroupId, duration: Duration) {
        self.0.overload_end_times.write().insert(group, Instant::now() + duration);
    }

    pub(crate) fn is_overloaded(&self, group: GroupId) -> bool {
        self.0.overload_end_times.read().get(&group).is_some_and(|&time| Instant::now() < time)
    }

    /// Obtains a map from the seeds. Fails before `deadline` only if every seed rejects the
    /// credentials or belongs to another cluster, or if the cluster rejects the token.
    pub async fn fetch_first_map(&self, deadline: Instant) -> Result<()> {
        let mut seeds = self.0.pool.get_access().seeds.clone();
        if seeds.is_empty() {
            return Err(format_error!(InvalidArgument, "seeds must contain at least one address"));
        }
        let first_index = self.choose_index(seeds.len());
        seeds.rotate_left(first_index);
        // The delays grow, so that clients that start together do not all connect to every seed.
        let mut attempts: FuturesUnordered<_> = (0..)
            .map(|index: u32| SEED_DELAY * index * index.min(4))
            .zip(seeds)
            .map(|(delay, seed)| self.poll_seed(seed.into(), delay, deadline))
            .collect();
        let mut errors = Vec::new();
        while let Some(result) = attempts.next().await {
            match result {
                Err(error) if error.kind != ErrorKind::PermissionDenied => errors.push(error),
                result => return result,
            }
        }
        Err(errors.swap_remove(0))
    }

    async fn poll_seed(
        &self,
        address: Arc<str>,
        mut delay: Duration,
        deadline: Instant,
    ) -> Result<()> {
        let start_time = Instant::now();
        loop {
            if !delay.is_zero() {
                tokio::time::sleep_until(deadline.min(Instant::now() + delay)).await;
            }
            let cause = match self.fetch_map(address.clone(), deadline).await {
                Ok(()) if self.get_map().version > 0 => return Ok(()),
                Ok(()) => format!("{address}: the cluster has not formed yet"),
                Err(RpcError::Failed(error)) => return Err(error),
                Err(error) => error.to_string(),
            };
            let failure = self.0.pool.get_failure(&address);
            if failure.is_some_and(|failure| !matches!(failure.cause, HandshakeError::Rejected(_)))
            {
                return Err(Error::new(ErrorKind::InvalidArgument, cause));
            }
            delay = (start_time.elapsed() / 4).clamp(SEED_DELAY, FETCH_TIMEOUT);
            if Instant::now() + delay >= deadline {
                return Err(format_error!(
                    Unavailable,
                    "no seed answered within the timeout: {cause}"
                ));
            }
        }
    }

    /// Asks `source`, or else an arbitrary node, for a newer map in the background. Requests are
    /// rate-limited, so any number of failing operations may call this.
    pub fn request_map_refresh(&self, source: Option<&Endpoint>) {
        let now = Instant::now();
        let mut last_refresh_time = self.0.last_refresh_time.lock();
        if last_refresh_time.is_some_and(|time| now < time + get_refresh_interval(source)) {
            return;
        }
        *last_refresh_time = Some(now);
        drop(last_refresh_time);
        let address = source.map(|source| source.address.clone());
        let Some(address) = address.or_else(|| self.choose_map_source()) else { return };
        let router = self.clone();
        let fetch = async move { router.fetch_map(address, now + FETCH_TIMEOUT).await };
        self.0.pool.environment().spawn(fetch).detach();
    }

    /// Returns the current map as soon as it is newer than `known_version`, or after a delay that
    /// suits a retry loop: 10 ms with a `source`, and 250 ms without.
    pub async fn refresh_map(
        &self,
        known_version: u64,
        source: Option<&Endpoint>,
    ) -> Arc<ClusterMap> {
        if self.get_map().version <= known_version {
            self.request_map_refresh(source);
            let mut maps = self.subscribe_map();
            let newer_map = maps.wait_for(|map| map.version > known_version);
            let _ = tokio::time::timeout(get_refresh_interval(source), newer_map).await;
        }
        self.get_map()
    }

    /// Returns the newest map that any reachable member has. It needs no root leader.
    pub async fn fetch_newest_map(&self) -> Arc<ClusterMap> {
        let mut queried = BTreeSet::new();
        loop {
            let map = self.get_map();
            let members = map.list_member_nodes().map(|node| map.nodes[&node].address.clone());
            let addresses =
                Vec::from_iter(members.filter(|address| queried.insert(address.clone())));
            if addresses.is_empty() {
                return map;
            }
            let fetch = |address| async move {
                let _ = self.fetch_map(address, Instant::now() + FETCH_TIMEOUT).await;
            };
            futures::stream::iter(addresses)
                .for_each_concurrent(MAX_CONCURRENT_FETCHES, fetch)
                .await;
        }
    }

    /// Asks `address` once for the changes to the current map, and adopts them.
    pub async fn fetch_map(&self, address: Arc<str>, deadline: Instant) -> Result<(), RpcError> {
        self.fetch_node_map(&Endpoint { node: None, address }, deadline).await
    }

    /// Like [`Self::fetch_map`], but through [`Self::call_node`].
    pub async fn fetch_node_map(
        &self,
        source: &Endpoint,
        deadline: Instant,
    ) -> Result<(), RpcError> {
        let request = GetMapUpdate { known_version: self.get_map().version };
        let update = self.call_node(source, &request, deadline).await?;
        if let Some(map) = update.and_then(|update| self.get_map().apply_update(update)) {
            self.install_map(map);
        }
        Ok(())
    }

    /// Prefers open connections, but includes a seed and a node in case all of those are outdated.
    fn choose_map_source(&self) -> Option<Arc<str>> {
        let map = self.get_map();
        let node = map.nodes.values().nth(self.choose_index(map.nodes.len()));
        let mut addresses = self.0.pool.list_connected_addresses();
        addresses.extend(node.map(|node| node.address.clone()));
        let seeds = &self.0.pool.get_access().seeds;
        addresses
            .extend(seeds.get(self.choose_index(seeds.len())).map(|seed| seed.as_str().into()));
        addresses.get(self.choose_index(addresses.len())).cloned()
    }

    /// Returns a random index below `count`, or 0 if `count` is 0.
    pub(crate) fn choose_index(&self, count: usize) -> usize {
        self.0.pool.environment().generate_random() as usize % count.max(1)
    }
}

/// The share is random, because the clients of a job start together, and a new map costs handshakes.
fn start_poll_interval(pool: &ConnectionPool) -> (Instant, f64) {
    let fraction = pool.environment().generate_random() as f64 / u64::MAX as f64;
    (Instant::now(), 0.5 + fraction / 2.0)
}

fn get_refresh_interval(source: Option<&Endpoint>) -> Duration {
    if source.is_some() { DIRECTED_REFRESH_INTERVAL } else { REFRESH_INTERVAL }
}
