//! Lets the hosts of the root group find each other after a majority has changed its address.
//!
//! Only the root group can change an address in the cluster map, so it needs another way to reach
//! its own members. While its replica has no leader, each host sends its address to the seeds and
//! the log nodes, which answer with the addresses that they know for all hosts. Once a leader is
//! elected, ordinary heartbeats register the addresses of all nodes.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::control::ExchangeAddresses;
use piecelog_proto::{GroupId, RpcError};
use piecelog_rpc::Router;
use piecelog_service::NodeContext;
use tokio::time::Instant;

use crate::NodeConfig;
use crate::address_history::AddressHistory;
use crate::replicas::ReplicaManager;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct AddressExchange {
    context: NodeContext,
    own_endpoint: Endpoint,
    addresses: Arc<AddressHistory>,
    /// `None` without the log role.
    replicas: Option<Arc<ReplicaManager>>,
}

impl AddressExchange {
    pub(crate) fn new(
        context: NodeContext,
        config: &NodeConfig,
        addresses: Arc<AddressHistory>,
        replicas: Option<Arc<ReplicaManager>>,
    ) -> Arc<Self> {
        let own_endpoint =
            Endpoint { node: Some(context.node_id), address: config.address.as_str().into() };
        Arc::new(Self { context, own_endpoint, addresses, replicas })
    }

    pub(crate) fn register(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, |exchange, request: ExchangeAddresses| async move {
            exchange.record_address(&request.sender, request.own_addresses);
            let router = &exchange.context.cluster_router;
            if request.map_version > router.get_map().version {
                let _ = router
                    .fetch_map(request.sender.address, Instant::now() + EXCHANGE_INTERVAL)
                    .await;
            }
            Ok::<_, RpcError>(exchange.list_root_hosts())
        });
    }

    pub(crate) async fn run(&self) -> Infallible {
        loop {
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
            if self.needs_exchange() {
                self.exchange_addresses().await;
            }
        }
    }

    /// A host continues until the map has its address, so that the others' records do not expire.
    fn needs_exchange(&self) -> bool {
        let mapped = self.context.cluster_router.get_map().get_endpoint(self.context.node_id);
        let has_moved = mapped.as_ref() != Some(&self.own_endpoint);
        let mut statuses = self.replicas.iter().flat_map(|role| role.host.list_replica_statuses());
        statuses
            .any(|status| status.group == GroupId::ROOT && (has_moved || status.leader.is_none()))
    }

    async fn exchange_addresses(&self) {
        let own_addresses = self.addresses.list_addresses();
        self.record_address(&self.own_endpoint, own_addresses.clone());
        let access = self.context.cluster_router.pool().get_access();
        let seeds = access.seeds.iter().map(|seed| seed.as_str().into());
        let hosts = self.list_root_hosts().into_iter().map(|host| host.address);
        let map = self.context.cluster_router.get_map();
        let log_nodes = map.nodes.values().filter(|info| info.roles.log);
        let hosts = hosts.chain(log_nodes.map(|info| info.address.clone()));
        let request = ExchangeAddresses {
            sender: self.own_endpoint.clone(),
            own_addresses,
            map_version: map.version,
        };
        let calls = BTreeSet::from_iter(seeds.chain(hosts))
            .into_iter()
            .map(|address| self.context.call_node(&Endpoint { node: None, address }, &request));
        let reported_hosts = join_all(calls).await.into_iter().flatten().flatten();
        // The probe keeps an outdated address from circulating among the nodes.
        join_all(BTreeSet::from_iter(reported_hosts).into_iter().map(|host| async move {
            if self.context.probe_node(&host).await.is_ok() {
                let map = self.context.cluster_router.get_map();
                let mapped = host.node.and_then(|node| map.get_endpoint(node));
                self.record_address(&host, mapped.map(|mapped| mapped.address));
            }
        }))
        .await;
    }

    fn list_root_hosts(&self) -> Vec<Endpoint> {
        let router = &self.context.cluster_router;
        let map = router.get_map();
        let hosts = map.raft_groups.get(&GroupId::ROOT).into_iter().flatten();
        hosts.filter_map(|&host| router.get_endpoint(host)).collect()
    }

    /// Replaces only one of `former_addresses`, so that a node and its copy cannot alternate.
    fn record_address(
        &self,
        endpoint: &Endpoint,
        former_addresses: impl IntoIterator<Item = Arc<str>>,
    ) {
        let router = &self.context.cluster_router;
        if let Some(current) = endpoint.node.and_then(|node| router.get_endpoint(node))
            && (current == *endpoint
                || former_addresses.into_iter().any(|address| address == current.address))
        {
            router.record_address(endpoint);
            self.replicas.iter().for_each(|role| role.raft_router.record_address(endpoint));
        }
    }
}
