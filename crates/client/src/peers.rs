//! The client's table of the health and load of storage nodes.
//!
//! All evidence about a node is recorded here: errors, lost hedges and the state of its connection.
//! Placement, uploads and fetches decide from this table alone.

use std::time::Duration;

use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_rpc::ConnectionState;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A node counts as healthy again this long after the last evidence against it.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(5);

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
pub(crate) struct PeerTable(FxHashMap<NodeId, Peer>);

#[derive(Default)]
struct Peer {
    /// The latest evidence against the node, and the time at which it expires.
    evidence: Option<(Health, Instant)>,
    /// The bytes that the node has been asked for and has not delivered.
    pending_fetch_bytes: usize,
}

impl PeerTable {
    pub(crate) fn get_health(&self, map: &ClusterMap, node: NodeId) -> Health {
        let listed = if map.is_node_up(node) { Health::Healthy } else { Health::Failed };
        listed.max(self.get_evidence(node))
    }

    /// Replaces the earlier evidence, except that a lost hedge does not show a node to be available.
    pub(crate) fn record_health(&mut self, node: NodeId, health: Health) {
        if health != Health::Slow || !self.get_evidence(node).is_unavailable() {
            self.0.entry(node).or_default().evidence =
                (health != Health::Healthy).then(|| (health, Instant::now() + EVIDENCE_LIFETIME));
        }
    }

    fn get_evidence(&self, node: NodeId) -> Health {
        match self.0.get(&node).and_then(|peer| peer.evidence) {
            Some((health, expiry_time)) if Instant::now() < expiry_time => health,
            _ => Health::Healthy,
        }
    }

    pub(crate) fn record_connection(&mut self, node: NodeId, state: ConnectionState) {
        match state {
            ConnectionState::Connecting if self.get_evidence(node).is_suspected() => {}
            ConnectionState::Connecting => self.record_health(node, Health::Connecting),
            ConnectionState::Silent => self.record_health(node, Health::Silent),
            // A working connection does not refute a slow or failing disk.
            ConnectionState::Other => {
                let evidence = &mut self.0.entry(node).or_default().evidence;
                evidence
                    .take_if(|(health, _)| matches!(health, Health::Connecting | Health::Silent));
            }
        }
    }

    pub(crate) fn get_pending_fetch_bytes(&self, node: NodeId) -> usize {
        self.0.get(&node).map_or(0, |peer| peer.pending_fetch_bytes)
    }

    pub(crate) fn record_fetch_start(&mut self, node: NodeId, byte_count: usize) {
        self.0.entry(node).or_default().pending_fetch_bytes += byte_count;
    }

    pub(crate) fn record_fetch_end(&mut self, node: NodeId, byte_count: usize) {
        self.0.entry(node).or_default().pending_fetch_bytes -= byte_count;
    }
}
