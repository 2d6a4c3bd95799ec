//! What the replicas of one host share, and the handlers that route requests to them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use piecelog_proto::cluster::NodeState;
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Environment;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::RaftOptions;
use crate::driver::Event;
use crate::message::{Envelope, FetchSnapshotFrame};
use crate::snapshot::{SnapshotDirectory, SnapshotFile};
use crate::wal::WriteAheadLog;

pub(crate) struct HostContext {
    pub environment: Environment,
    pub node: NodeId,
    pub start_time: Instant,
    pub options: RaftOptions,
    pub cluster_router: ClusterRouter,
    pub wal: Arc<WriteAheadLog>,
    pub snapshots: SnapshotDirectory,
    /// Lets one replica at a time create a snapshot, which bounds the extra CPU, memory and space.
    pub snapshot_permit: Arc<Semaphore>,
    pub drivers: RwLock<BTreeMap<GroupId, Arc<DriverHandle>>>,
    pub lost_nodes: Mutex<BTreeSet<NodeId>>,
}

/// The part of a replica that does not depend on the type of its state machine.
pub(crate) struct DriverHandle {
    pub envelopes: mpsc::Sender<Envelope>,
    pub events: mpsc::UnboundedSender<Event>,
    pub status: Mutex<ReplicaStatus>,
    pub snapshot_file: Mutex<Option<SnapshotFile>>,
}

impl DriverHandle {
    /// Drops `event` if the driver has stopped.
    pub fn send_event(&self, event: Event) {
        drop(self.events.send(event));
    }
}

impl HostContext {
    /// Returns whether `node` is a current host of `group` that will never answer again. A former
    /// host does not count, because a replica that awaits it has yet to learn the newer membership.
    pub fn is_lost(&self, group: GroupId, node: NodeId) -> bool {
        let map = self.cluster_router.get_map();
        let is_lost = map.nodes.get(&node).is_some_and(|info| info.state == NodeState::Lost)
            || self.lost_nodes.lock().contains(&node);
        is_lost && map.raft_groups.get(&group).is_some_and(|hosts| hosts.contains(&node))
    }

    pub fn list_replica_statuses(&self) -> Vec<ReplicaStatus> {
        self.drivers.read().values().map(|driver| driver.status.lock().clone()).collect()
    }

    /// Drops `envelope` if its group is not open or has a full queue. Raft repeats lost messages.
    pub fn deliver_envelope(&self, envelope: Envelope) {
        if let Some(driver) = self.drivers.read().get(&envelope.group) {
            drop(driver.envelopes.try_send(envelope));
        }
    }

    pub async fn serve_snapshot_frame(
        self: Arc<Self>,
        request: FetchSnapshotFrame,
    ) -> Result<Bytes, RpcError> {
        let FetchSnapshotFrame { group, snapshot_index, offset } = request;
        let describe_absence = || {
            RpcError::Refused(format!("group {group} has no snapshot at index {snapshot_index}"))
        };
        let driver = self.drivers.read().get(&group).cloned().ok_or_else(describe_absence)?;
        let file = driver.snapshot_file.lock().clone();
        let file = file.filter(|file| file.metadata.position.index == snapshot_index);
        file.ok_or_else(describe_absence)?.read_frame(offset).await.map_err(|error: io::Error| {
            tracing::warn!(%group, %error, "replacing an unreadable snapshot");
            driver.send_event(Event::SnapshotUnreadable);
            RpcError::Refused(error.to_string())
        })
    }
}
