//! Keeps the node's cluster map current and durable, and serves it to others.
//!
//! Each node sends heartbeats to the root leader, and keeps one long poll there for map
//! updates, which hold only what changed. The traffic is therefore linear in the number of nodes.
//! While the root is unavailable, the failing heartbeats make the router ask other nodes.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_proto::cluster::{Endpoint, MapUpdate, NodeHealth, NodeInfo, NodeState};
use piecelog_proto::control::{ExchangeAddresses, Heartbeat, WaitForMapUpdate};
use piecelog_proto::membership::GetMapUpdate;
use piecelog_proto::publication::MAX_POLL_TIMEOUT;
use piecelog_proto::{ErrorKind, FORMAT_VERSION, GroupId, RpcError};
use piecelog_rpc::{ClusterRouter, Router};
use piecelog_runtime::Task;
use piecelog_service::{CALL_TIMEOUT, NodeContext};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::NodeError;
use crate::address_history::AddressHistory;
use crate::data_directories::DataDirectories;

/// After an update, a node waits this long for each node of the cluster before it asks again. That
/// bounds the root leader's load at 5,000 updates a second, however fast the map changes.
const UPDATE_SPACING_PER_NODE: Duration = Duration::from_micros(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const MAP_STORE_INTERVAL: Duration = Duration::from_millis(250);
/// The size of the map and the rate of its changes both grow with the number of nodes.
const MAP_STORE_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);

/// A root leader, and the task that polls it for updates until a poll fails.
type UpdatePoll = (Endpoint, Task<RpcError>);

pub(crate) struct MapService {
    context: NodeContext,
    info: NodeInfo,
    addresses: Arc<AddressHistory>,
    heartbeat_interval: Duration,
    is_map_current: AtomicBool,
}

impl MapService {
    pub(crate) fn new(
        context: NodeContext,
        info: NodeInfo,
        addresses: Arc<AddressHistory>,
        heartbeat_interval: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            context,
            info,
            addresses,
            heartbeat_interval,
            is_map_current: false.into(),
        })
    }

    pub(crate) fn register(self: &Arc<Self>, router: &mut Router) {
        router.add_handler(self, |service, request: GetMapUpdate, _, responder| {
            responder.respond(Ok(service.create_update(request.known_version)));
        });
        router.add_async_handler(self, Self::wait_for_update);
    }

    /// Fetches the map of `member`, and fails if this node must not be registered.
    pub(crate) async fn check_registration(&self, member: Endpoint) -> Result<(), RpcError> {
        let router = &self.context.cluster_router;
        router.fetch_map(member.address, Instant::now() + CALL_TIMEOUT).await?;
        match self.addresses.find_copy(&router.get_map()) {
            Some(address) => Err(RpcError::Refused(NodeError::Replaced { address }.to_string())),
            None => Ok(()),
        }
    }

    fn create_update(&self, known_version: u64) -> Option<MapUpdate> {
        self.context.cluster_router.get_map().create_update(known_version)
    }

    async fn wait_for_update(
        self: Arc<Self>,
        WaitForMapUpdate { known_version, poll_timeout }: WaitForMapUpdate,
    ) -> Result<Option<MapUpdate>, RpcError> {
        let mut maps = self.context.cluster_router.subscribe_map();
        let newer_map = maps.wait_for(|map| map.version > known_version);
        let _ = timeout(poll_timeout.min(MAX_POLL_TIMEOUT), newer_map).await;
        Ok(self.create_update(known_version))
    }

    /// Returns whether the last exchange with the root leader succeeded.
    pub(crate) fn is_map_current(&self) -> bool {
        self.is_map_current.load(Ordering::Acquire)
    }

    /// Returns once this identity is no longer a member. Fails if another machine has replaced it.
    pub(crate) async fn run_heartbeats(
        &self,
        get_health: impl Fn() -> NodeHealth,
    ) -> Result<NodeState, NodeError> {
        let router = &self.context.cluster_router;
        let (mut next_warning_time, mut poll) = (Instant::now(), None);
        let successor_address = loop {
            if let Some(address) = self.addresses.find_copy(&router.get_map()) {
                break address;
            }
            let next_time = Instant::now() + self.heartbeat_interval;
            let result = match self.send_heartbeat(Some(get_health())).await {
                Ok(NodeState::Active | NodeState::Draining { .. }) => {
                    self.follow_updates(&mut poll, next_time).await
                }
                Ok(NodeState::Removed) => return Ok(NodeState::Removed),
                // With a new identity, the node would displace its substitute at the next restart.
                Ok(NodeState::Lost) => match self.fetch_update().await {
                    Ok(_) => match self.find_substitute() {
                        Some(substitute) => break substitute.address,
                        None => return Ok(NodeState::Lost),
                    },
                    Err(error) => Err(error),
                },
                Err(error) => Err(error),
            };
            if result.is_ok() {
                self.addresses.confirm_address(&router.get_map()).await;
            } else if let Err(RpcError::Failed(error)) = &result
                && error.kind == ErrorKind::AlreadyExists
                && let Some(substitute) = self.find_substitute()
                && self.context.probe_node(&substitute).await.is_ok()
            {
                break substitute.address;
            }
            if result.is_err() {
                poll = None;
                self.offer_map();
            }
            self.is_map_current.store(result.is_ok(), Ordering::Release);
            if let Err(error) = result
                && Instant::now() >= next_warning_time
            {
                tracing::warn!(%error, "the exchange with the root leader failed");
                next_warning_time = Instant::now() + WARNING_INTERVAL;
            }
            tokio::time::sleep_until(next_time).await;
        };
        Err(self.addresses.record_successor(successor_address, router.get_map()).await)
    }

    /// Offers the map to the hosts of the root group, whose last survivor may not know this node.
    fn offer_map(&self) {
        let router = &self.context.cluster_router;
        let map = router.get_map();
        let request = ExchangeAddresses {
            sender: Endpoint { node: None, address: self.info.address.clone() },
            own_addresses: Default::default(),
            map_version: map.version,
        };
        for host in
            map.raft_groups[&GroupId::ROOT].iter().filter_map(|&host| router.get_endpoint(host))
        {
            let _ = router.pool().notify(&host, &request, Vec::new());
        }
    }

    /// Returns the member that has this node's name, with another identity and address.
    fn find_substitute(&self) -> Option<Endpoint> {
        let map = self.context.cluster_router.get_map();
        let owner = map.list_member_nodes().find(|node| map.nodes[node].name == self.info.name)?;
        let endpoint = map.get_endpoint(owner)?;
        (owner != self.context.node_id && endpoint.address != self.info.address).then_some(endpoint)
    }

    /// A heartbeat without `health` reports that the node is shutting down.
    pub(crate) async fn send_heartbeat(
        &self,
        health: Option<NodeHealth>,
    ) -> Result<NodeState, RpcError> {
        let (is_up, health) = (health.is_some(), health.unwrap_or_default());
        let info = NodeInfo { is_up, health, ..self.info.clone() };
        let heartbeat =
            Heartbeat { node: self.context.node_id, info, format_version: FORMAT_VERSION };
        let deadline = Instant::now() + piecelog_service::CALL_TIMEOUT;
        self.context.call_group_directly(GroupId::ROOT, &heartbeat, deadline).await
    }

    fn get_root_leader(&self) -> Result<Endpoint, RpcError> {
        let router = &self.context.cluster_router;
        let leader = router.get_presumed_leader(GroupId::ROOT);
        leader.and_then(|node| router.get_endpoint(node)).ok_or(RpcError::StaleMap)
    }

    /// Obtains the map of the root leader, and returns that leader.
    async fn fetch_update(&self) -> Result<Endpoint, RpcError> {
        let leader = self.get_root_leader()?;
        receive_update(&self.context.cluster_router, &leader, self.heartbeat_interval).await?;
        Ok(leader)
    }

    /// Succeeds if `poll` follows the root leader until `end_time`. It starts a poll if necessary.
    async fn follow_updates(
        &self,
        poll: &mut Option<UpdatePoll>,
        end_time: Instant,
    ) -> Result<(), RpcError> {
        let leader = self.get_root_leader()?;
        let (leader, mut task) = match poll.take().filter(|poll| poll.0 == leader) {
            Some(poll) => poll,
            None => self.start_poll().await?,
        };
        if let Ok(error) = timeout_at(end_time, &mut task).await {
            return Err(error);
        }
        *poll = Some((leader, task));
        Ok(())
    }

    async fn start_poll(&self) -> Result<UpdatePoll, RpcError> {
        let (leader, router) = (self.fetch_update().await?, self.context.cluster_router.clone());
        let polled_node = leader.clone();
        let receive_updates = async move {
            loop {
                if let Err(error) = receive_update(&router, &leader, MAX_POLL_TIMEOUT).await {
                    return error;
                }
            }
        };
        Ok((polled_node, self.context.environment.spawn(receive_updates)))
    }

    /// Stores each map, so that a restarted node finds its peers without the root group.
    pub(crate) async fn run_map_cache(&self, directories: &DataDirectories) -> Infallible {
        let mut maps = self.context.cluster_router.subscribe_map();
        loop {
            let map = maps.borrow_and_update().clone();
            let removal = directories.remove_former_identities(self.context.node_id, &map).await;
            let interval =
                MAP_STORE_INTERVAL.max(MAP_STORE_INTERVAL_PER_NODE * map.nodes.len() as u32);
            if let Err(error) = directories.store_map(map).await.and(removal) {
                tracing::warn!(%error, "cannot update the data directory for a new cluster map");
            }
            sleep(interval).await;
            maps.changed().await.expect("the context keeps the router");
        }
    }
}

async fn receive_update(
    router: &ClusterRouter,
    leader: &Endpoint,
    poll_timeout: Duration,
) -> Result<(), RpcError> {
    let request = WaitForMapUpdate { known_version: router.get_map().version, poll_timeout };
    let deadline = Instant::now() + 2 * poll_timeout;
    let update = router.pool().call(leader, &request, deadline).await?;
    let map = router.get_map();
    if let Some(newer_map) = update.and_then(|update| map.apply_update(update)) {
        router.install_map(newer_map);
        sleep(UPDATE_SPACING_PER_NODE * map.nodes.len() as u32).await;
    }
    Ok(())
}
