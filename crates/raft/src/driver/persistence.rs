//! Passes the library's output to the write-ahead log, and holds back the messages that depend on it.

use std::time::Duration;

use raft::Ready;
use raft::eraftpb::{Message, MessageType};
use tokio::time::Instant;

use super::{Driver, Event};
use crate::StateMachine;
use crate::agreement::Agreement;
use crate::log::{EntryId, EntryLog, LogEntry};
use crate::recovery::Recovery;
use crate::snapshot::SnapshotMetadata;
use crate::wal::{DurableState, LogUpdate};

/// A replica does not report itself as caught up while a write has been pending for this long.
const STALLED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// An update that is not durable yet.
pub(super) struct PendingWrite {
    pub start_time: Instant,
    /// The messages to send once it is.
    pub messages: Vec<Message>,
    /// The number of the last `Ready` that is persisted with it.
    ready_number: Option<u64>,
    /// The end of the log after the update.
    last_index: u64,
    pub is_rewrite: bool,
}

impl<S: StateMachine> Driver<S> {
    pub(super) fn process_ready(&mut self) {
        if !self.node.has_ready() {
            return;
        }
        let mut ready = self.node.ready();
        ready.read_states().iter().for_each(|read_state| self.confirm_read_barrier(read_state));
        self.store_ready(&mut ready);

        // A leader replicates while it writes. A heartbeat response promises nothing durable.
        let mut messages = ready.take_messages();
        let mut dependent_messages = ready.take_persisted_messages();
        let is_independent = |message: &mut Message| {
            self.pending_writes.is_empty() || message.msg_type == MessageType::MsgHeartbeatResponse
        };
        messages.extend(dependent_messages.extract_if(.., is_independent));

        let ready_number = ready.number();
        self.node.advance_append_async(ready);
        if let Some(write) = self.pending_writes.back_mut() {
            write.ready_number = Some(ready_number);
            write.messages.append(&mut dependent_messages);
        } else {
            self.node.on_persist_ready(ready_number);
        }
        self.send_messages(messages);
    }

    fn store_ready(&mut self, ready: &mut Ready) {
        let store = self.node.mut_store();
        let group = self.replica.group;
        if let Some(new) = ready.hs() {
            let old = std::mem::replace(&mut store.hard_state, new.clone());
            let keeps_vote = old.vote == raft::INVALID_ID || old.vote == new.vote;
            assert!(
                new.commit >= old.commit
                    && (new.term > old.term || (new.term == old.term && keeps_vote)),
                "election safety: group {group} replaces {old:?} with {new:?}"
            );
        }
        if !ready.must_sync() {
            return;
        }
        if !ready.snapshot().is_empty() {
            store.log = EntryLog::new(SnapshotMetadata::from_raft(ready.snapshot()).history.last());
        }
        let previous = match ready.entries().first() {
            Some(first) => store.log.find_id(first.index - 1).expect("the log has no gap"),
            None => store.log.get_last_id(),
        };
        assert!(
            previous.position.index >= self.history.position().index,
            "state machine safety: group {group} truncates its log to {previous:?}, below {:?}",
            self.history.position()
        );
        let entries = ready.take_entries().into_iter().scan(previous, |previous, entry| {
            let (index, create_nonce) = (entry.index, || self.host.environment.generate_random());
            let entry = LogEntry::from_raft(entry, *previous, create_nonce);
            *previous = entry.get_id(index);
            Some(entry)
        });
        store.log.append_after(previous, entries);
        self.restart.witness.record_activity();
        self.submit_write(previous, false);
    }

    /// Writes the current state and all entries after `previous`.
    pub(super) fn submit_write(&mut self, previous: EntryId, is_rewrite: bool) {
        let state = self.get_durable_state();
        let log = &self.node.store().log;
        let entries = log.iter_after(previous.position.index).cloned().collect();
        let last_index = log.get_last_id().position.index;
        let driver = self.replica.driver.clone();
        let update = LogUpdate { state: state.clone(), previous, entries };
        let on_durable = move || driver.send_event(Event::WriteCompleted);
        self.host.wal.submit_update(self.replica.group, update, on_durable);

        let start_time = Instant::now();
        (self.submitted_state, self.last_write_time) = (state, start_time);
        let write = PendingWrite {
            start_time,
            messages: Vec::new(),
            ready_number: None,
            last_index,
            is_rewrite,
        };
        self.pending_writes.push_back(write);
    }

    /// A follower applies committed entries before they are durable, so it keeps up without a disk.
    pub(super) fn is_write_stalled(&self) -> bool {
        let oldest_write = self.pending_writes.front();
        oldest_write.is_some_and(|write| write.start_time.elapsed() >= STALLED_WRITE_TIMEOUT)
    }

    pub(super) fn complete_write(&mut self) {
        let write = self.pending_writes.pop_front().expect("each write completes once");
        self.durable_index = write.last_index;
        if let Some(ready_number) = write.ready_number {
            self.node.on_persist_ready(ready_number);
        }
        self.send_messages(write.messages);
    }

    /// Stores the committed index and the lineage when no entry has carried them for a tick. The
    /// record also lets replay tell corruption of the last entries from a torn write.
    pub(super) fn submit_idle_state(&mut self) {
        if self.pending_writes.is_empty()
            && self.last_write_time.elapsed() >= self.host.options.tick_interval
            && self.get_durable_state() != self.submitted_state
        {
            self.submit_write(self.node.store().log.get_last_id(), false);
        }
    }

    fn get_durable_state(&self) -> DurableState {
        let hard_state = &self.node.store().hard_state;
        let known_committed_index =
            self.restart.recovery.as_ref().map_or(0, Recovery::known_committed_index);
        let membership = self.get_newest_membership();
        let committed_index = hard_state.commit.max(known_committed_index);
        DurableState {
            term: hard_state.term,
            vote: hard_state.vote,
            committed_index: committed_index.max(membership.position.index),
            lineage: self.restart.lineage,
            membership,
            is_diverged: self.state_checks.agreement == Agreement::Diverged,
            is_removed: false,
        }
    }
}
