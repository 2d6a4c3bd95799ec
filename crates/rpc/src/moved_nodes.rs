//! The new addresses of nodes, for the time until the cluster map has them.
//!
//! A wrong entry costs only time: each request names its recipient, and no other node executes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::cluster::Endpoint;
use piecelog_runtime::sync::RwLock;
use tokio::time::Instant;

/// An address that is not recorded again expires after this time, because its node may have
/// returned to the address in the map.
const ADDRESS_TTL: Duration = Duration::from_secs(15);

/// The new address and its expiry time, by the node's endpoint in the map. An entry therefore stops
/// applying as soon as the map has any other address for the node.
#[derive(Default)]
pub(crate) struct MovedNodes(RwLock<BTreeMap<Endpoint, (Arc<str>, Instant)>>);

impl MovedNodes {
    pub(crate) fn record_address(&self, mapped: Endpoint, address: Arc<str>) {
        let (mut entries, now) = (self.0.write(), Instant::now());
        entries.insert(mapped, (address, now + ADDRESS_TTL));
        entries.retain(|mapped, (address, expiry_time)| {
            mapped.address != *address && now < *expiry_time
        });
    }

    pub(crate) fn resolve_endpoint(&self, mapped: Endpoint) -> Endpoint {
        match self.0.read().get(&mapped) {
            Some((address, expiry_time)) if Instant::now() < *expiry_time => {
                Endpoint { address: address.clone(), ..mapped }
            }
            _ => mapped,
        }
    }
}
