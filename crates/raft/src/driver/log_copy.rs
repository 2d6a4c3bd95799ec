//! Copies the log of a blocked voter while the group has no leader.
//!
//! A blocked voter starts no election, but may have the only reachable copy of a commit, so its report
//! limits the votes of restarted replicas. Another replica therefore takes its log, and is elected.
//!
//! That loses no commit. A log that is more up to date than the replica's own has each of its entries
//! that is, or can still be, committed with its acknowledgement, which is also why it would get the vote.

use piecelog_proto::NodeId;
use raft::GetEntriesContext;
use raft::eraftpb::{Message, MessageType};

use super::Driver;
use crate::StateMachine;
use crate::log::LogPosition;
use crate::message::{Content, RaftMessage};

impl<S: StateMachine> Driver<S> {
    fn should_copy_log(&self, source: NodeId, last_position: LogPosition) -> bool {
        let raft = &self.node.raft;
        last_position > self.get_last_position()
            && !self.is_leader()
            && raft.election_elapsed >= raft.election_timeout()
            && self.may_handle_messages()
            && !self.is_in_conflict(source)
            && self.membership.list_voters().contains(&source)
            && self.replica.count_available_bytes() > 0
    }

    /// Takes the end of the log of `source`, which is blocked.
    pub(super) fn request_entries(&self, source: NodeId, last_position: LogPosition) {
        if self.should_copy_log(source, last_position) {
            let log = &self.node.raft.raft_log;
            let terms = (log.committed..=log.last_index()).map_while(|index| log.term(index).ok());
            let request =
                Content::EntriesRequest { committed_index: log.committed, terms: terms.collect() };
            drop(self.send_content(source, request));
        }
    }

    /// A requester that needs a snapshot gets no answer. It lacks commits, so it need not be elected.
    pub(super) fn handle_entries_request(
        &self,
        sender: NodeId,
        committed_index: u64,
        terms: Vec<u64>,
    ) {
        let log = &self.node.raft.raft_log;
        let positions = terms.into_iter().zip(committed_index..);
        let shared_positions = positions.filter(|&(term, index)| log.match_term(index, term));
        let Some((log_term, index)) = shared_positions.last() else { return };
        let max_bytes = self.host.options.max_entry_bytes as u64;
        let Ok(entries) = log.entries(index + 1, max_bytes, GetEntriesContext::empty(false)) else {
            return;
        };
        let message = Message {
            msg_type: MessageType::MsgAppend,
            term: self.node.raft.term,
            log_term,
            index,
            entries: entries.into(),
            ..Message::default()
        };
        if let Some(append) = RaftMessage::from_raft(message, &self.node.store().log) {
            let last_position = self.get_last_position();
            drop(self.send_content(sender, Content::EntriesResponse { last_position, append }));
        }
    }

    pub(super) fn handle_entries_response(
        &mut self,
        sender: NodeId,
        last_position: LogPosition,
        append: RaftMessage,
    ) {
        if !self.should_copy_log(sender, last_position) || !self.compare_message(sender, &append) {
            return;
        }
        let Some(message) = append.into_raft(sender, self.host.node) else { return };
        let raft = &mut self.node.raft;
        let (index, log_term, entries) = (message.index, message.log_term, &message.entries);
        if index < raft.raft_log.committed
            || !raft.raft_log.match_term(index, log_term)
            || raft.raft_log.find_conflict(entries) == 0
        {
            return;
        }
        let group = self.replica.group;
        tracing::info!(%group, %sender, index, ?last_position, "copying the log of a blocked voter");
        // A leader of the current term may rely on entries that the copy replaces.
        raft.become_follower(message.term.max(raft.term + 1), raft::INVALID_ID);
        raft.raft_log.maybe_append(index, log_term, 0, entries);
        self.expire_leader_timeout();
    }
}
