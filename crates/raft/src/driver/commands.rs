//! Takes commands and read barriers from the request queue to the applier.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::{NodeId, RpcError, codec};
use piecelog_runtime::watch::read_watch;
use raft::ReadState;
use tokio::time::Instant;

use super::reconfiguration::VoterChange;
use super::{Driver, MAX_INFLIGHT_MESSAGES};
use crate::applier::{ApplierJob, EntryJob, MAX_DRIVER_TURN};
use crate::completion::{Completion, complete_all};
use crate::log::{EntryId, LogEntry, LogPosition};
use crate::requests::RequestQueue;
use crate::{Leadership, StateMachine};

/// This long after the last entry, another may exceed `max_uncommitted_entries`. Commands would
/// otherwise wait for a whole round trip of a slow network.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(20);

/// The requests in progress during one term of leadership.
pub(super) struct LeaderRequests<T> {
    proposals: VecDeque<(LogPosition, Vec<Completion<T>>)>,
    pub last_proposal_time: Instant,
    /// The index of the last state check of the term, or `None` if one is due.
    pub state_check_index: Option<u64>,
    /// The callers that wait for a state check after the given index.
    pub state_check_requests: Vec<(u64, Completion<()>)>,
    /// One quorum check runs at a time. Later reads accumulate for the next.
    read_barrier: Option<ReadBarrier>,
    read_barrier_count: u64,
    pub voter_change: Option<VoterChange>,
}

struct ReadBarrier {
    completions: Vec<Completion<()>>,
    /// The committed index when the barrier began.
    min_index: u64,
    /// The index to apply first. It is known once a quorum has confirmed the leadership.
    index: Option<u64>,
}

impl<T> LeaderRequests<T> {
    fn new() -> Self {
        Self {
            proposals: VecDeque::new(),
            last_proposal_time: Instant::now(),
            state_check_index: None,
            state_check_requests: Vec::new(),
            read_barrier: None,
            read_barrier_count: 0,
            voter_change: None,
        }
    }

    fn take_completions(&mut self, position: LogPosition) -> Option<Vec<Completion<T>>> {
        Some(self.proposals.pop_front_if(|(proposed, _)| *proposed == position)?.1)
    }

    /// The proposals are logged, so they are dropped, which reports `Interrupted`.
    fn fail_all(self, leader: Option<NodeId>) {
        let reads = self.read_barrier.into_iter().flat_map(|barrier| barrier.completions);
        let voter_change = self.voter_change.map(|change| change.completion);
        complete_all(reads.chain(voter_change), || Err(RpcError::NotLeader { leader }));
    }
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn update_leadership(&mut self) {
        let published = read_watch(&self.replica.leadership);
        let (term, leader) = (self.node.raft.term, self.get_leader());
        if (published.term, published.leader) != (term, leader) {
            if self.is_leader() {
                assert!(
                    !self.restart.is_recovering(),
                    "I9: a replica of group {} leads term {term} before it has caught up",
                    self.replica.group
                );
                tracing::info!(group = %self.replica.group, node = %self.host.node, term, "elected as leader");
            }
            self.publish_status();
            self.publish_leadership(leader);
        }
    }

    /// Fails the requests that were accepted under the previous leadership.
    pub(super) fn publish_leadership(&mut self, leader: Option<NodeId>) {
        let term = self.node.raft.term;
        let leading_term = (leader == Some(self.host.node)).then_some(term);
        // During a transfer, callers are sent to the candidate that is about to win.
        let vote = NodeId(self.node.raft.vote);
        let candidate = Some(vote).filter(|&vote| {
            vote != self.host.node && vote.0 != raft::INVALID_ID && self.leader_requests.is_some()
        });
        let presumed_leader = leader.or(candidate);
        let queue = RequestQueue::new(leading_term, presumed_leader);
        let old_queue = std::mem::replace(&mut *self.replica.requests.lock(), queue);
        self.replica.leadership.send_replace(Leadership { term, leader, is_leading: false });
        if let Some(requests) = self.leader_requests.take() {
            requests.fail_all(presumed_leader);
        }
        old_queue.refuse_all(presumed_leader);
        self.leader_requests = leading_term.map(|_| LeaderRequests::new());
    }

    pub(super) fn propose_commands(&mut self) {
        let Some(requests) = &mut self.leader_requests else { return };
        if self.node.raft.lead_transferee.is_some() {
            return;
        }
        let log = &self.node.raft.raft_log;
        let mut max_index = log.committed + self.host.options.max_uncommitted_entries;
        if requests.last_proposal_time.elapsed() >= MAX_BATCHING_DELAY {
            max_index = max_index
                .max(log.last_index() + 1)
                .min(log.committed + MAX_INFLIGHT_MESSAGES as u64);
        }
        for index in log.last_index() + 1..=max_index {
            let Some(mut batch) = self.replica.requests.lock().pop_due_batch() else { return };
            batch.data.shrink_to_fit();
            self.node.propose(Vec::new(), batch.data).expect("a leader accepts proposals");
            let position = LogPosition { term: self.node.raft.term, index };
            requests.proposals.push_back((position, batch.completions));
            requests.last_proposal_time = Instant::now();
        }
    }

    pub(super) fn start_read_barrier(&mut self) {
        let Some(requests) = &mut self.leader_requests else { return };
        // The library drops a read until the leader has committed an entry of its term.
        if requests.read_barrier.is_some() || !self.node.raft.commit_to_current_term() {
            return;
        }
        let completions = self.replica.requests.lock().take_reads();
        if !completions.is_empty() {
            let min_index = self.node.raft.raft_log.committed;
            requests.read_barrier = Some(ReadBarrier { completions, min_index, index: None });
            requests.read_barrier_count += 1;
            self.node.read_index(requests.read_barrier_count.to_le_bytes().to_vec());
        }
    }

    pub(super) fn confirm_read_barrier(&mut self, read_state: &ReadState) {
        if let Some(requests) = &mut self.leader_requests
            && let Some(barrier) = &mut requests.read_barrier
            && read_state.request_ctx == requests.read_barrier_count.to_le_bytes()
        {
            let (group, index, min_index) =
                (self.replica.group, read_state.index, barrier.min_index);
            assert!(
                index >= min_index,
                "I3: a read of group {group} gets index {index}, but {min_index} was committed"
            );
            barrier.index = Some(index);
        }
    }

    /// Hands committed entries, and then the reads that waited for them, to the applier. The store
    /// must hold all entries of the library.
    ///
    /// A committed entry is durable on a quorum, so commands do not wait for the local disk, and a
    /// leader with a slow disk delays nobody.
    pub(super) fn dispatch_committed_entries(&mut self) {
        let persisted_index = self.node.raft.raft_log.persisted;
        let mut turn_end = None;
        for index in self.history.position().index + 1..=self.node.raft.raft_log.committed {
            let entry = self.node.store().log.iter_after(index - 1).next();
            let entry = entry.expect("a committed entry is in the log").clone();
            let id = entry.get_id(index);
            if entry.membership_command.is_empty() {
                let deadline = *turn_end.get_or_insert_with(|| Instant::now() + MAX_DRIVER_TURN);
                self.dispatch_commands(id, entry.data, deadline);
            } else if index > persisted_index || !self.dispatch_membership_entry(id, &entry) {
                break;
            }
            if entry.is_state_check {
                self.state_checks.dispatched_index = index;
                self.applier.send_job(ApplierJob::ComputeDigest);
            }
        }
        let dispatched_index = self.history.position().index;
        self.node.advance_apply_to(dispatched_index.min(persisted_index));

        let is_ready = |barrier: &mut ReadBarrier| {
            barrier.index.is_some_and(|index| index <= dispatched_index)
        };
        let requests = self.leader_requests.as_mut();
        if let Some(barrier) = requests.and_then(|requests| requests.read_barrier.take_if(is_ready))
        {
            let ReadBarrier { min_index: index, completions, .. } = barrier;
            self.applier.complete_reads(index, completions);
        }
    }

    /// Returns false, and stops the replica, if `entry` is invalid.
    fn dispatch_membership_entry(&mut self, id: EntryId, entry: &LogEntry) -> bool {
        match codec::compact::decode(&entry.membership_command) {
            Ok(command) => {
                self.dispatch_commands(id, Bytes::new(), Instant::now());
                self.apply_membership_command(command);
            }
            Err(error) => {
                self.host.wal.report_invalid_entry(self.replica.group, id.position.index, &error);
                self.is_stopping = true;
            }
        }
        !self.is_stopping
    }

    fn dispatch_commands(&mut self, id: EntryId, commands: Bytes, deadline: Instant) {
        let (position, requests) = (id.position, self.leader_requests.as_mut());
        let completions =
            requests.and_then(|requests| requests.take_completions(position)).unwrap_or_default();
        self.snapshots.applied_bytes += commands.len() as u64;
        self.applier.apply_entry(EntryJob::new(position, commands, completions), deadline);
        self.history.push_entry(id);
    }
}
