//! The task that runs the Raft protocol for one replica.
//!
//! The driver waits for nothing but its inputs. Each round takes all inputs that are waiting, and
//! then hands the resulting work to the write-ahead log, the peers and the applier. The submodules
//! each add one concern to [`Driver`].

mod commands;
mod comparison;
mod delay_filter;
mod elections;
mod log_copy;
mod peers;
mod persistence;
mod probes;
mod reconfiguration;
mod restart;
mod snapshots;
mod transfer;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::{Mutex, RwLock};
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::{GroupId, NodeId};
use piecelog_runtime::Task;
use piecelog_witness::DiskWitness;
use raft::eraftpb::Message;
use raft::{RawNode, StateRole};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior};

use self::commands::LeaderRequests;
use self::comparison::StateChecks;
use self::peers::Peer;
use self::persistence::PendingWrite;
pub(crate) use self::reconfiguration::FORCED_TERM_STEP;
use self::restart::RestartGuard;
use self::snapshots::SnapshotActivity;
use crate::agreement::{Agreement, StateDigest};
use crate::applier::Applier;
use crate::completion::Completion;
use crate::context::{DriverHandle, HostContext};
use crate::history::History;
use crate::log::{LogPosition, LogStore};
use crate::membership::Membership;
use crate::message::{Envelope, Incarnation};
use crate::recovery::Report;
use crate::replica::{SharedReplica, wait_for_completion};
use crate::requests::{RequestQueue, Schedule};
use crate::startup::InitialReplica;
use crate::wal::DurableState;
use crate::{RaftOptions, Replica, StateMachine};

const MAX_QUEUED_ENVELOPES: usize = 1024;
/// The most unacknowledged append messages per follower.
const MAX_INFLIGHT_MESSAGES: usize = 64;

/// An input from within the process. Each stems from a bounded queue or a waiting caller.
pub(crate) enum Event {
    RequestQueued,
    /// The paced commands must be logged.
    CommandsDue,
    /// The oldest pending write is durable.
    WriteCompleted,
    ChangeVoters {
        term: u64,
        voters: Vec<NodeId>,
        completion: Completion<()>,
    },
    TransferLeadership(NodeId),
    ForceSoleVoter {
        first_command: Bytes,
        completion: Completion<u64>,
    },
    CreateReport(Completion<Report>),
    SnapshotUnreadable,
    CheckState(Completion<()>),
    DigestComputed {
        digest: StateDigest,
        duration: Duration,
    },
    Stop,
}

struct Driver<S: StateMachine> {
    host: Arc<HostContext>,
    replica: Arc<SharedReplica<S>>,
    node: RawNode<LogStore>,
    is_stopping: bool,

    applier: Applier<S>,
    /// Ends with the last entry that the applier was given.
    history: History,
    /// The membership at the end of `history`.
    membership: Membership,
    /// Present while this node leads.
    leader_requests: Option<LeaderRequests<S::Output>>,
    /// The committed index at each of the last two ticks, oldest first.
    earlier_committed_indexes: [u64; 2],
    /// The last time at which no voter was much faster than this node.
    last_fast_time: Instant,
    /// For how many ticks this node has led without a responsive quorum.
    isolated_tick_count: usize,
    /// The time by which the timeouts of elections are currently longer than their options.
    timeout_extension: Duration,
    /// For how many ticks the election timer has been held since it was last reset.
    held_tick_count: usize,
    /// The leader's request that this node take over.
    transfer_request: Option<Message>,

    pending_writes: VecDeque<PendingWrite>,
    submitted_state: DurableState,
    /// The end of the log in the last write that has completed.
    durable_index: u64,
    last_write_time: Instant,
    snapshots: SnapshotActivity<S>,

    incarnation: Incarnation,
    peers: BTreeMap<NodeId, Peer>,
    /// The committed index in each of the last two probes from a leader.
    advertised_indexes: [Option<u64>; 2],
    restart: RestartGuard,
    state_checks: StateChecks,
}

/// Applies the committed entries, and then starts the task of the driver.
pub(crate) async fn start_replica<S: StateMachine>(
    host: &Arc<HostContext>,
    witness: DiskWitness,
    group: GroupId,
    initial: InitialReplica<S>,
) -> io::Result<(Replica<S>, Task)> {
    let (envelope_sender, envelopes) = mpsc::channel(MAX_QUEUED_ENVELOPES);
    let (event_sender, events) = mpsc::unbounded_channel();
    let handle = Arc::new(DriverHandle {
        envelopes: envelope_sender,
        events: event_sender,
        status: Mutex::new((ReplicaStatus::default(), Instant::now())),
    });
    let mut driver = Driver::new(host.clone(), witness, group, handle.clone(), initial);
    driver.dispatch_committed_entries();
    let (applier, index) = (&driver.applier, driver.history.position().index);
    let queue_barrier = move |read| applier.complete_reads(index, vec![read]);
    if wait_for_completion(queue_barrier).await.is_err() || driver.is_stopping {
        return Err(host.wal.wait_for_failure().await);
    }
    driver.restart.start_time = Instant::now();
    driver.update_agreement();
    driver.publish_status();
    host.drivers.write().insert(group, handle);
    let replica = Replica(driver.replica.clone());
    Ok((replica, host.loop_environment.spawn(driver.run(events, envelopes))))
}

fn create_raft_node(node: NodeId, options: &RaftOptions, store: LogStore) -> RawNode<LogStore> {
    let config = raft::Config {
        id: node.0,
        applied: store.snapshot.position().index,
        heartbeat_tick: 1,
        election_tick: options.count_election_ticks(),
        // The driver chooses each timeout itself.
        max_election_tick: usize::MAX,
        pre_vote: true,
        check_quorum: true,
        max_size_per_msg: options.max_entry_bytes as u64,
        max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
        // Followers learn of a commit with the next entry or heartbeat.
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, store, &logger).expect("the Raft configuration is valid")
}

impl<S: StateMachine> Driver<S> {
    fn new(
        host: Arc<HostContext>,
        witness: DiskWitness,
        group: GroupId,
        handle: Arc<DriverHandle>,
        initial: InitialReplica<S>,
    ) -> Self {
        let snapshot = initial.store.snapshot.clone();
        let agreement = match initial.durable_state.is_diverged {
            true => Agreement::Diverged,
            false => Agreement::Uncompared,
        };
        let replica = Arc::new(SharedReplica {
            group,
            host: host.clone(),
            driver: handle,
            state: RwLock::new(initial.state),
            requests: Mutex::new(RequestQueue::new(None, None)),
            leadership: watch::Sender::default(),
            agreement: agreement.into(),
            is_sole_voter: false.into(),
            is_newest_copy: false.into(),
            applied_index: watch::Sender::new(snapshot.position().index),
            fully_logged_index: watch::Sender::default(),
            unapplied_bytes: AtomicUsize::new(0),
            replay_nanoseconds: 0.into(),
        });
        let mut driver = Self {
            durable_index: initial.store.log.get_last_id().position.index,
            node: create_raft_node(host.node, &host.options, initial.store),
            is_stopping: false,
            applier: Applier::start(replica.clone()),
            history: snapshot.history,
            membership: snapshot.membership,
            leader_requests: None,
            earlier_committed_indexes: [0; 2],
            last_fast_time: Instant::now(),
            isolated_tick_count: 0,
            timeout_extension: Duration::ZERO,
            held_tick_count: 0,
            transfer_request: None,
            pending_writes: VecDeque::new(),
            submitted_state: DurableState::default(),
            last_write_time: Instant::now(),
            snapshots: SnapshotActivity::new(initial.create_state),
            incarnation: Incarnation(host.environment.generate_random()),
            peers: BTreeMap::new(),
            advertised_indexes: [None; 2],
            restart: RestartGuard::new(host.node, witness, initial.durable_state),
            state_checks: StateChecks::new(agreement),
            host,
            replica,
        };
        if let Some(file) = initial.snapshot_file {
            driver.adopt_snapshot_file(file);
        }
        driver
    }

    async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Event>,
        mut envelopes: mpsc::Receiver<Envelope>,
    ) {
        // All replicas of a host tick together, so that their heartbeats share system calls.
        let mut ticks =
            tokio::time::interval_at(self.host.start_time, self.host.options.tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !self.is_stopping {
            tokio::select! {
                biased;
                _ = ticks.tick() => self.handle_tick(),
                Some(outcome) = OptionFuture::from(self.snapshots.job.as_mut()) => {
                    self.finish_snapshot_job(outcome);
                }
                Some(event) = events.recv() => self.handle_event(event),
                Some(envelope) = envelopes.recv() => self.handle_envelope(envelope),
            }
            for event in (0..events.len()).map_while(|_| events.try_recv().ok()) {
                self.handle_event(event);
            }
            for envelope in (0..envelopes.len()).map_while(|_| envelopes.try_recv().ok()) {
                self.handle_envelope(envelope);
            }
            self.finish_round();
        }
        // A cancelled job could still replace the snapshot file after its removal.
        OptionFuture::from(self.snapshots.job.take()).await;
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::RequestQueued => {}
            Event::CommandsDue => self.release_commands(),
            Event::WriteCompleted => self.complete_write(),
            Event::ChangeVoters { term, voters, completion } => {
                self.start_voter_change(term, voters, completion);
            }
            Event::TransferLeadership(target) => self.handle_transfer_request(target),
            Event::ForceSoleVoter { first_command, completion } => {
                completion.complete(self.force_sole_voter(first_command));
            }
            Event::SnapshotUnreadable => self.node.store().is_snapshot_requested.set(true),
            Event::CreateReport(completion) => completion.complete(Ok(self.create_report())),
            Event::DigestComputed { digest, duration } => self.record_digest(digest, duration),
            Event::CheckState(completion) => self.request_state_check(completion),
            Event::Stop => self.is_stopping = true,
        }
    }

    fn release_commands(&self) {
        self.replica.requests.lock().advance_schedule(Schedule::Immediate);
    }

    fn handle_tick(&mut self) {
        self.release_commands();
        self.probe_peers();
        self.advance_recovery();
        self.update_agreement();
        self.schedule_state_check();
        self.submit_idle_state();
        self.release_log();
        self.update_timeout_extension();
        self.check_isolation();
        self.tick_election_timer();
        self.check_own_speed();
        self.publish_status();
    }

    fn finish_round(&mut self) {
        loop {
            self.process_ready();
            self.dispatch_committed_entries();
            self.accept_transfer();
            self.update_leadership();
            self.advance_voter_change();
            self.propose_state_check();
            self.propose_commands();
            self.start_read_barrier();
            if !self.node.has_ready() {
                break;
            }
        }
        self.publish_fully_logged_index();
    }

    fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn get_leader(&self) -> Option<NodeId> {
        Some(NodeId(self.node.raft.leader_id)).filter(|leader| leader.0 != raft::INVALID_ID)
    }

    fn get_last_position(&self) -> LogPosition {
        let log = &self.node.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    fn publish_status(&self) {
        let checks = &self.state_checks;
        let status = ReplicaStatus {
            group: self.replica.group,
            term: self.node.raft.term,
            leader: self.get_leader(),
            voters: self.membership.list_voters().into_iter().collect(),
            learners: self.membership.learners.clone(),
            last_index: self.get_last_position().index,
            committed_index: self.node.raft.raft_log.committed,
            applied_index: self.replica.get_applied_index(),
            snapshot_index: self.node.store().snapshot.position().index,
            is_caught_up: self.get_leader().is_some()
                && self.is_caught_up()
                && checks.agreement != Agreement::Diverged
                && self.is_witnessed()
                && !self.is_write_stalled(),
            is_witnessed_by_all: (self.membership.list_voters().into_iter()).all(|voter| {
                voter == self.host.node || self.restart.witness.is_witnessed_by(voter)
            }),
            awaited_nodes: self.list_awaited_nodes(),
            is_recovering: self.restart.is_recovering(),
            conflicting_nodes: checks.comparisons.conflicting_peers().iter().copied().collect(),
            is_diverged: checks.agreement == Agreement::Diverged,
        };
        self.replica.is_sole_voter.store(status.voters == [self.host.node]);
        *self.replica.driver.status.lock() = (status, Instant::now());
    }
}

impl<S: StateMachine> Drop for Driver<S> {
    fn drop(&mut self) {
        self.publish_leadership(None);
    }
}
