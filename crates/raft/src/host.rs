//! Opens, owns and removes the replicas of one node.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_proto::consensus::{GetReplicaStatus, ReplicaStatus};
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_rpc::{ClusterRouter, Router};
use piecelog_runtime::{Environment, Task};
use piecelog_witness::DiskWitness;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::context::HostContext;
use crate::driver::{Event, start_replica};
use crate::message::{Envelope, GetNodeIdentity};
use crate::scrub::{VerificationDepth, scrub_files, verify_files};
use crate::snapshot::SnapshotDirectory;
use crate::startup::{create_replica, load_replica};
use crate::state_machine::StateFactory;
use crate::successor::detect_successors;
use crate::survivor::{is_chosen_survivor, serve_report};
use crate::wal::{DurableState, LogUpdate, RecoveredLog, WriteAheadLog};
use crate::{GroupOrigin, RaftOptions, Replica, StateMachine};

/// Runs the replicas of one node, which stop when the last clone is dropped.
#[derive(Clone)]
pub struct RaftHost(Arc<Host>);

struct Host {
    context: Arc<HostContext>,
    witness: DiskWitness,
    groups: Mutex<BTreeMap<GroupId, GroupSlot>>,
    _tasks: Vec<Task>,
}

enum GroupSlot {
    Stored(RecoveredLog),
    /// The replica is being opened or removed.
    Busy,
    Running(Task),
}

/// Marks a slot as busy. Dropping it stores `next_slot`, also if the operation was cancelled.
struct SlotGuard<'a> {
    host: &'a Host,
    group: GroupId,
    next_slot: Option<GroupSlot>,
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        let mut groups = self.host.groups.lock();
        groups.remove(&self.group);
        groups.extend(self.next_slot.take().map(|slot| (self.group, slot)));
    }
}

impl RaftHost {
    /// Recovers the write-ahead log in `directory`, which is created if it is missing.
    ///
    /// `cluster_router` must know the endpoints of the peers without the help of any group. Its
    /// connection pool should be bound to the consensus loop, and carry no bulk data, which would
    /// delay heartbeats.
    pub async fn open(
        environment: Environment,
        directory: &Path,
        node: NodeId,
        cluster_router: ClusterRouter,
        witness: DiskWitness,
        options: RaftOptions,
    ) -> io::Result<Self> {
        let (wal, mut logs, mut tasks) = WriteAheadLog::open(
            &environment,
            &directory.join("wal"),
            witness.get_directory(),
            &options,
        )
        .await?;
        let (snapshots, snapshot_groups) =
            SnapshotDirectory::open(&environment, directory.join("snapshots"), &options).await?;
        for (&group, log) in &mut logs {
            if is_discarded(&log.state, snapshot_groups.contains(&group)) {
                tracing::warn!(%group, "discarding a replica that is partly deleted");
                snapshots.remove_snapshot(group).await?;
                // A full log takes the record only once the groups run.
                wal.submit_removal(group);
                *log = RecoveredLog::default();
            }
        }
        for group in snapshot_groups {
            logs.entry(group).or_default();
        }
        let loading_groups = Mutex::new(logs.keys().copied().collect());
        let groups = logs.into_iter().map(|(group, log)| (group, GroupSlot::Stored(log))).collect();
        let context = Arc::new(HostContext {
            loop_environment: environment
                .clone()
                .bind_to_event_loop(environment.get_consensus_loop_index()),
            environment,
            node,
            start_time: Instant::now(),
            options,
            cluster_router,
            wal,
            pacer: Arc::default(),
            snapshots,
            snapshot_permit: Arc::new(Semaphore::new(1)),
            digest_permit: Arc::new(Semaphore::new(1)),
            drivers: Default::default(),
            loading_groups,
            lost_nodes: Mutex::default(),
            heartbeat_gaps: Default::default(),
            wiped_nodes: Mutex::default(),
            verification_lock: Default::default(),
        });
        let groups = Mutex::new(groups);
        let pacing = context.pacer.clone().run(context.options.pacing_interval);
        tasks.push(context.loop_environment.spawn(pacing));
        tasks.push(context.environment.spawn(detect_successors(context.clone())));
        tasks.push(context.environment.spawn(scrub_files(context.clone())));
        Ok(Self(Arc::new(Host { context, witness, groups, _tasks: tasks })))
    }

    /// Returns whether only the reserve is left, which is sized for the groups that the node has.
    pub async fn is_disk_full(&self) -> bool {
        self.0.context.wal.is_disk_full().await
    }

    pub fn register_methods(&self, router: &mut Router, node_name: String) {
        let context = &self.0.context;
        router.add_handler(context, |context, envelope: Envelope, _, _| {
            context.deliver_envelope(envelope);
        });
        router.add_handler(context, move |context, GetNodeIdentity {}, _, responder| {
            responder.respond(Ok((context.node, node_name.clone())));
        });
        router.add_handler(context, |context, GetReplicaStatus {}, _, responder| {
            responder
                .respond(context.require_loaded_groups().map(|()| context.list_replica_statuses()));
        });
        router.add_async_handler(context, HostContext::serve_snapshot_frame);
        router.add_async_handler(context, HostContext::compare_replicas);
        router.add_async_handler(context, serve_report);
    }

    /// Reads the log and the snapshots from the device. Returns the paths of the damaged files, and
    /// starts their replacement.
    pub async fn verify_files(&self) -> Vec<PathBuf> {
        verify_files(&self.0.context, VerificationDepth::Content).await
    }

    /// Returns the groups that have a replica on this disk. Each must be opened or removed, because
    /// the write-ahead log cannot be truncated otherwise.
    pub fn list_groups(&self) -> Vec<GroupId> {
        self.0.groups.lock().keys().copied().collect()
    }

    /// Opens the stored replica of `group`, or else creates one as `origin` says. On return, the
    /// entries that are known to be committed have been applied.
    pub async fn open_group<S: StateMachine>(
        &self,
        group: GroupId,
        origin: GroupOrigin,
        create_state: impl Fn() -> S + Send + Sync + 'static,
    ) -> io::Result<Replica<S>> {
        let context = &self.0.context;
        let create_state: StateFactory<S> = Arc::new(create_state);
        let mut guard = self.acquire_slot(group)?;
        let initial = match &guard.next_slot {
            None => create_replica(context, group, origin, create_state).await?,
            Some(GroupSlot::Stored(log)) => {
                load_replica(context, group, log.clone(), create_state).await?
            }
            Some(_) => return Err(io::Error::other(format!("group {group} is already open"))),
        };
        let (replica, task) =
            start_replica(context, self.0.witness.clone(), group, initial).await?;
        guard.next_slot = Some(GroupSlot::Running(task));
        context.loading_groups.lock().remove(&group);
        Ok(replica)
    }

    /// Stops the replica of `group` and deletes its data. The group's committed membership must
    /// exclude this node.
    pub async fn remove_group(&self, group: GroupId) -> io::Result<()> {
        let context = &self.0.context;
        let mut guard = self.acquire_slot(group)?;
        let slot = guard.next_slot.replace(GroupSlot::Stored(RecoveredLog::default()));
        let driver = context.drivers.write().remove(&group);
        if let (Some(GroupSlot::Running(task)), Some(driver)) = (slot, driver) {
            driver.send_event(Event::Stop);
            task.await;
        }
        // Without this record, a start would take the deletion of the snapshot for damage.
        let state = DurableState { is_removed: true, ..DurableState::default() };
        context.wal.write_update(group, Some(LogUpdate { state, ..LogUpdate::default() })).await?;
        context.snapshots.remove_snapshot(group).await?;
        context.wal.write_update(group, None).await?;
        guard.next_slot = None;
        context.loading_groups.lock().remove(&group);
        Ok(())
    }

    /// Lets restarted replicas proceed without an answer from `node`, whose data is gone for good.
    /// It is for the time in which the root group cannot record that in the cluster map, and expires
    /// unless it is repeated.
    pub fn declare_lost(&self, node: NodeId) {
        self.0.context.lost_nodes.lock().insert(node, Instant::now());
    }

    /// Returns whether `group` has no quorum without `lost_nodes`, and this node has the most
    /// up-to-date log of the other `hosts`. It fails if one of those does not answer, or if one has
    /// a replica while this node's has diverged.
    pub async fn is_chosen_survivor(
        &self,
        group: GroupId,
        hosts: &[NodeId],
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<bool, RpcError> {
        is_chosen_survivor(&self.0.context, group, hosts, lost_nodes).await
    }

    /// Fails until each replica that was on the disk at the start has been opened or removed.
    pub fn require_loaded_groups(&self) -> Result<(), RpcError> {
        self.0.context.require_loaded_groups()
    }

    pub fn list_replica_statuses(&self) -> Vec<ReplicaStatus> {
        self.0.context.list_replica_statuses()
    }

    /// Resolves when the write-ahead log has failed many times in a row, or holds an entry that this
    /// version cannot decode. The node should then exit.
    pub async fn wait_for_failure(&self) -> io::Error {
        self.0.context.wal.wait_for_failure().await
    }

    fn acquire_slot(&self, group: GroupId) -> io::Result<SlotGuard<'_>> {
        match self.0.groups.lock().insert(group, GroupSlot::Busy) {
            Some(GroupSlot::Busy) => {
                Err(io::Error::other(format!("group {group} is being opened or removed")))
            }
            next_slot => Ok(SlotGuard { host: &self.0, group, next_slot }),
        }
    }
}

/// Returns whether a replica starts empty. Formats 1 to 3 stored no membership, and began a removal
/// with the snapshot. An operator deletes the snapshot of a diverged replica to repair it.
fn is_discarded(state: &DurableState, has_snapshot: bool) -> bool {
    let is_legacy = state.committed_index > 0 && state.membership.members.is_empty();
    state.is_removed || (!has_snapshot && (is_legacy || state.is_diverged))
}
