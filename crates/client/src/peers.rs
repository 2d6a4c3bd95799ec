//! The client's table of the health and load of storage nodes.
//!
//! All evidence about a node is recorded here: errors, lost hedges and the state of its connection.
//! Placement, uploads and fetches decide from this table alone.

use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_rpc::ConnectionState;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

/// A node counts as healthy again this long after the last evidence against it.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(5);
/// The lifetime of the evidence of a node's first slow fetch. It grows by the factor with each
/// further one, until a fetch is timely.
const MIN_SLOW_FETCH_LIFETIME: Duration = Duration::from_millis(40);
const SLOW_FETCH_LIFETIME_FACTOR: u32 = 4;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// The first handshake is in progress, so a late response says nothing about the node.
    Connecting,
    /// A hedge was faster than a request to the node.
    Slow,
    /// A request failed, or the cluster map lists the node as down.
    Failed,
    /// The connection is open but answers no keepalive, so requests would only accumulate.
    Silent,
}

impl Health {
    /// Returns whether requests should go to other nodes where there is a choice.
    pub(crate) fn is_suspected(self) -> bool {
        self >= Self::Slow
    }

    pub(crate) fn is_unavailable(self) -> bool {
        self >= Self::Failed
    }
}

#[derive(Default)]
pub(crate) struct PeerTable {
    /// The site whose nodes the client prefers for reads.
    pub(crate) own_site: Option<String>,
    /// `Slow` or `Failed`, from the outcomes of requests.
    requests: EvidenceTable,
    /// `Connecting` or `Silent`. The connections of a merely overloaded node are silent too.
    connections: EvidenceTable,
    /// The nodes whose connections the next upload probes.
    watched_nodes: SmallVec<[NodeId; 4]>,
    /// The lifetime of the evidence of the last slow fetch, unless a timely one has followed.
    slow_fetch_lifetimes: FxHashMap<NodeId, Duration>,
    /// The bytes that each node has been asked for and has not delivered.
    pending_fetch_bytes: FxHashMap<NodeId, usize>,
}

/// The latest evidence against each node, and the time at which it expires.
#[derive(Default)]
struct EvidenceTable(FxHashMap<NodeId, (Health, Instant)>);

impl EvidenceTable {
    fn get_health(&self, node: NodeId) -> Health {
        match self.0.get(&node) {
            Some(&(health, expiry_time)) if Instant::now() < expiry_time => health,
            _ => Health::Healthy,
        }
    }

    fn set_health(&mut self, node: NodeId, health: Health, lifetime: Duration) {
        if health == Health::Healthy {
            self.0.remove(&node);
        } else {
            self.0.insert(node, (health, Instant::now() + lifetime));
        }
    }
}

impl PeerTable {
    pub(crate) fn new(own_site: Option<String>) -> Self {
        Self { own_site, ..Self::default() }
    }

    pub(crate) fn get_health(&self, map: &ClusterMap, node: NodeId) -> Health {
        self.get_confirmed_health(map, node).max(self.connections.get_health(node))
    }

    /// Like [`Self::get_health`], but ignores the state of the connection.
    pub(crate) fn get_confirmed_health(&self, map: &ClusterMap, node: NodeId) -> Health {
        if map.is_node_up(node) { self.requests.get_health(node) } else { Health::Failed }
    }

    pub(crate) fn get_connection_health(&self, node: NodeId) -> Health {
        self.connections.get_health(node)
    }

    /// Records `Slow` or `Failed`. A lost hedge does not show a failed node to be available.
    pub(crate) fn record_health(&mut self, node: NodeId, health: Health) {
        if health >= self.requests.get_health(node) {
            self.requests.set_health(node, health, EVIDENCE_LIFETIME);
        }
    }

    /// No fetch goes to a slow holder of a shard, so only the expiry of the evidence ends the
    /// decoding of that shard. One slow fetch must therefore cost a scan little.
    pub(crate) fn record_slow_fetch(&mut self, node: NodeId) {
        if self.requests.get_health(node) == Health::Healthy {
            let lifetime = (self.slow_fetch_lifetimes.entry(node))
                .and_modify(|lifetime| {
                    *lifetime = EVIDENCE_LIFETIME.min(*lifetime * SLOW_FETCH_LIFETIME_FACTOR);
                })
                .or_insert(MIN_SLOW_FETCH_LIFETIME);
            self.requests.set_health(node, Health::Slow, *lifetime);
        }
    }

    pub(crate) fn record_timely_fetch(&mut self, node: NodeId) {
        self.requests.0.remove(&node);
        self.connections.0.remove(&node);
        self.slow_fetch_lifetimes.remove(&node);
    }

    /// A working connection does not refute a slow or failing disk, but a silent one prolongs the
    /// evidence against its node.
    pub(crate) fn record_connection(&mut self, node: NodeId, state: ConnectionState) {
        let health = match state {
            ConnectionState::Connecting => Health::Connecting,
            ConnectionState::Silent => Health::Silent,
            ConnectionState::Other => Health::Healthy,
        };
        self.connections.set_health(node, health, EVIDENCE_LIFETIME);
        if health == Health::Silent {
            self.requests.set_health(node, self.requests.get_health(node), EVIDENCE_LIFETIME);
        }
        if health.max(self.requests.get_health(node)).is_suspected() {
            self.watch_node(node);
        }
    }

    pub(crate) fn watch_node(&mut self, node: NodeId) {
        if !self.watched_nodes.contains(&node) {
            self.watched_nodes.push(node);
        }
    }

    pub(crate) fn take_watched_nodes(&mut self) -> SmallVec<[NodeId; 4]> {
        std::mem::take(&mut self.watched_nodes)
    }

    pub(crate) fn get_pending_fetch_bytes(&self, node: NodeId) -> usize {
        self.pending_fetch_bytes.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn record_fetch_start(&mut self, node: NodeId, byte_count: usize) {
        *self.pending_fetch_bytes.entry(node).or_default() += byte_count;
    }

    pub(crate) fn record_fetch_end(&mut self, node: NodeId, byte_count: usize) {
        *self.pending_fetch_bytes.entry(node).or_default() -= byte_count;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;
    use crate::placement::tests::create_map;

    const NODE: NodeId = NodeId(1);

    /// Records two concurrent slow fetches, and returns for how many milliseconds the node is avoided.
    async fn measure_avoidance(peers: &mut PeerTable) -> u128 {
        let (map, start_time) = (create_map(6), Instant::now());
        (0..2).for_each(|_| peers.record_slow_fetch(NODE));
        while peers.get_health(&map, NODE).is_suspected() {
            advance(Duration::from_millis(20)).await;
        }
        start_time.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_avoided_for_long_only_if_its_fetches_stay_slow() {
        let mut peers = PeerTable::default();
        for expected in [40, 160, 640, 2560, 5000, 5000] {
            assert_eq!(measure_avoidance(&mut peers).await, expected);
        }
        peers.record_timely_fetch(NODE);
        assert_eq!(measure_avoidance(&mut peers).await, 40);
    }

    #[tokio::test(start_paused = true)]
    async fn silence_prolongs_evidence_but_creates_none() {
        let (map, mut peers) = (create_map(6), PeerTable::default());
        for expected in [Health::Healthy, Health::Failed] {
            peers.record_health(NODE, expected);
            for _ in 0..4 {
                advance(EVIDENCE_LIFETIME / 2).await;
                peers.record_connection(NODE, ConnectionState::Silent);
            }
            assert_eq!(peers.get_confirmed_health(&map, NODE), expected);
        }
    }
}
