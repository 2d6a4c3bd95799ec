//! What the replicas of one host share, and the handlers that route requests to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use piecelog_proto::consensus::{CompareReplicas, ReplicaStatus};
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Environment;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use crate::RaftOptions;
use crate::driver::Event;
use crate::heartbeat_gaps::HeartbeatGaps;
use crate::message::{Envelope, FetchSnapshotFrame};
use crate::pacer::Pacer;
use crate::replica::wait_for_completion;
use crate::snapshot::SnapshotDirectory;
use crate::wal::WriteAheadLog;

/// A driver publishes its status at every tick, so an older one means that it hangs.
const MAX_STATUS_AGE: Duration = Duration::from_secs(5);
/// A declaration of loss that the root group has not committed expires after this time.
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A requested state check waits at most this long for a slow replica.
const STATE_CHECK_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct HostContext {
    pub environment: Environment,
    /// Spawns on the consensus loop.
    pub loop_environment: Environment,
    pub node: NodeId,
    pub start_time: Instant,
    pub options: RaftOptions,
    pub cluster_router: ClusterRouter,
    pub wal: Arc<WriteAheadLog>,
    pub pacer: Arc<Pacer>,
    pub snapshots: SnapshotDirectory,
    /// Lets one replica at a time create a snapshot, which bounds the extra CPU, memory and space.
    pub snapshot_permit: Arc<Semaphore>,
    /// Lets one replica at a time compute the digest of its state.
    pub digest_permit: Arc<Semaphore>,
    pub heartbeat_gaps: Mutex<HeartbeatGaps>,
    pub drivers: RwLock<BTreeMap<GroupId, Arc<DriverHandle>>>,
    /// The groups that had a replica on the disk at the start, and have been neither opened nor removed.
    pub loading_groups: Mutex<BTreeSet<GroupId>>,
    /// The time at which an operator last declared each node lost.
    pub lost_nodes: Mutex<BTreeMap<NodeId, Instant>>,
    /// The nodes whose name and address another ID has taken.
    pub wiped_nodes: Mutex<BTreeSet<NodeId>>,
    /// Lets one verification of the files run at a time, which bounds its memory and disk load.
    pub verification_lock: tokio::sync::Mutex<()>,
}

/// The part of a replica that does not depend on the type of its state machine.
pub(crate) struct DriverHandle {
    pub envelopes: mpsc::Sender<Envelope>,
    pub events: mpsc::UnboundedSender<Event>,
    /// The last published status, and its time.
    pub status: Mutex<(ReplicaStatus, Instant)>,
}

impl DriverHandle {
    /// Drops `event` if the driver has stopped.
    pub fn send_event(&self, event: Event) {
        drop(self.events.send(event));
    }

    /// A replica whose driver hangs takes no part in its group, whatever it last published.
    fn report_status(&self) -> ReplicaStatus {
        let (status, publication_time) = self.status.lock().clone();
        if publication_time.elapsed() <= MAX_STATUS_AGE {
            return status;
        }
        ReplicaStatus { leader: None, is_caught_up: false, ..status }
    }
}

impl HostContext {
    /// Returns the hosts of `group` in this node's map, which may be outdated.
    pub fn list_hosts(&self, group: GroupId) -> Vec<NodeId> {
        self.cluster_router.get_map().raft_groups.get(&group).cloned().unwrap_or_default()
    }

    /// Returns whether the root group or an operator has declared that `node` never answers again.
    pub fn is_lost(&self, node: NodeId) -> bool {
        let map = self.cluster_router.get_map();
        map.nodes.get(&node).is_some_and(|info| info.state.is_lost())
            || self
                .lost_nodes
                .lock()
                .get(&node)
                .is_some_and(|time| time.elapsed() < DECLARATION_TIMEOUT)
    }

    /// Fails while [`Self::list_replica_statuses`] omits a stored replica, which would look empty.
    pub fn require_loaded_groups(&self) -> Result<(), RpcError> {
        let Some(&group) = self.loading_groups.lock().first() else { return Ok(()) };
        Err(RpcError::Refused(format!(
            "node {} is loading its replica of group {group}",
            self.node
        )))
    }

    pub fn list_replica_statuses(&self) -> Vec<ReplicaStatus> {
        self.drivers.read().values().map(|driver| driver.report_status()).collect()
    }

    /// Drops `envelope` if its group is not open or has a full queue. Raft repeats lost messages.
    pub fn deliver_envelope(&self, envelope: Envelope) {
        if let Some(driver) = self.drivers.read().get(&envelope.group) {
            drop(driver.envelopes.try_send(envelope));
        }
    }

    pub async fn compare_replicas(
        self: Arc<Self>,
        _: CompareReplicas,
    ) -> Result<Vec<ReplicaStatus>, RpcError> {
        let drivers = Vec::from_iter(self.drivers.read().values().cloned());
        let checks = drivers.iter().map(|driver| {
            wait_for_completion(|completion| driver.send_event(Event::CheckState(completion)))
        });
        // A check fails only if the leadership ends, and the next leader begins with one.
        drop(timeout(STATE_CHECK_TIMEOUT, join_all(checks)).await);
        Ok(self.list_replica_statuses())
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
        let frame = self.snapshots.read_frame(group, snapshot_index, offset).await;
        let frame = frame.map_err(|error| {
            tracing::warn!(%group, %error, "replacing an unreadable snapshot");
            driver.send_event(Event::SnapshotUnreadable);
            RpcError::Refused(error.to_string())
        })?;
        frame.ok_or_else(describe_absence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_driver_that_stops_ticking_is_not_reported_as_caught_up() {
        let leader = Some(NodeId(1));
        let status = ReplicaStatus { leader, is_caught_up: true, ..ReplicaStatus::default() };
        let driver = DriverHandle {
            envelopes: mpsc::channel(1).0,
            events: mpsc::unbounded_channel().0,
            status: Mutex::new((status, Instant::now())),
        };
        assert!(driver.report_status().is_caught_up);
        tokio::time::sleep(2 * MAX_STATUS_AGE).await;
        let status = driver.report_status();
        assert_eq!((status.leader, status.is_caught_up), (None, false));
    }
}
