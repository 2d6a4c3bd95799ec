//! The entries of one replica. All of them are in memory; the disk is read only at startup.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use piecelog_proto::NodeId;
use raft::eraftpb::{Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use crate::snapshot::SnapshotMetadata;

/// Identifies an entry. Of two logs, the one with the greater last position is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// An entry without its index, which follows from its offset in a sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    /// Concatenated commands, or the Raft library's encoding of `membership_command`.
    pub data: Bytes,
    /// An encoded `MembershipCommand`, or empty.
    pub membership_command: Bytes,
}

impl LogEntry {
    pub fn from_raft(entry: Entry) -> Self {
        Self { term: entry.term, data: entry.data, membership_command: entry.context }
    }

    pub fn into_raft(self, index: u64) -> Entry {
        let Self { term, data, membership_command: context } = self;
        let entry_type =
            if context.is_empty() { EntryType::EntryNormal } else { EntryType::EntryConfChangeV2 };
        Entry { entry_type, term, index, data, context, ..Entry::default() }
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.data.len()
    }
}

/// Consecutive entries that follow the position `base`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryLog {
    base: LogPosition,
    entries: VecDeque<LogEntry>,
}

impl EntryLog {
    pub fn new(base: LogPosition) -> Self {
        Self { base, entries: VecDeque::new() }
    }

    pub fn base(&self) -> LogPosition {
        self.base
    }

    pub fn get_last_position(&self) -> LogPosition {
        let term = self.entries.back().map_or(self.base.term, |entry| entry.term);
        LogPosition { term, index: self.base.index + self.entries.len() as u64 }
    }

    pub fn find_position(&self, index: u64) -> Option<LogPosition> {
        match index.checked_sub(self.base.index)? as usize {
            0 => Some(self.base),
            count => Some(LogPosition { term: self.entries.get(count - 1)?.term, index }),
        }
    }

    pub fn contains(&self, position: LogPosition) -> bool {
        self.find_position(position.index) == Some(position)
    }

    pub fn iter_after(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// Replaces everything after `previous`. A log that lacks `previous` restarts there.
    pub fn append_after(
        &mut self,
        previous: LogPosition,
        entries: impl IntoIterator<Item = LogEntry>,
    ) {
        if !self.contains(previous) {
            self.base = previous;
        }
        self.entries.truncate((previous.index - self.base.index) as usize);
        self.entries.extend(entries);
    }

    /// Removes and returns the entries up to `index`, except for the last `retained_bytes` of them.
    pub fn split_prefix(&mut self, index: u64, retained_bytes: usize) -> VecDeque<LogEntry> {
        let mut prefix = self.entries.range(..index.saturating_sub(self.base.index) as usize);
        let mut byte_count = 0;
        let last_discarded = prefix.rposition(|entry| {
            byte_count += entry.count_bytes();
            byte_count > retained_bytes
        });
        let Some(offset) = last_discarded else { return VecDeque::new() };
        let index = self.base.index + offset as u64 + 1;
        self.base = LogPosition { term: self.entries[offset].term, index };
        let mut suffix = VecDeque::with_capacity(self.entries.len().next_power_of_two());
        suffix.extend(self.entries.drain(offset + 1..));
        std::mem::replace(&mut self.entries, suffix)
    }
}

/// What the Raft library reads: the state that is durable or queued for the write-ahead log.
pub(crate) struct LogStore {
    pub log: EntryLog,
    pub hard_state: HardState,
    /// Describes the snapshot file. Its index is 0 if there is none, and never below `log.base()`.
    pub snapshot: SnapshotMetadata,
    /// Whether a follower needs a snapshot that the file cannot provide.
    pub is_snapshot_requested: Cell<bool>,
}

impl raft::Storage for LogStore {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), self.snapshot.membership.to_raft()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.log.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut byte_count = 0;
        let entries = (low..high).zip(self.log.iter_after(low - 1)).take_while(|(index, entry)| {
            byte_count += entry.count_bytes() as u64;
            *index == low || byte_count <= max_bytes
        });
        Ok(entries.map(|(index, entry)| entry.clone().into_raft(index)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.find_position(index) {
            Some(position) => Ok(position.term),
            None if index < self.log.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_position().index)
    }

    fn snapshot(&self, _request_index: u64, recipient: u64) -> raft::Result<Snapshot> {
        // The library ignores a snapshot whose membership lacks the recipient.
        if !self.snapshot.membership.list_members().contains(&NodeId(recipient)) {
            self.is_snapshot_requested.set(true);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(self.snapshot.to_raft())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn create_entries(terms: &[u64]) -> Vec<LogEntry> {
        let create =
            |&term| LogEntry { term, data: "data".into(), membership_command: Bytes::new() };
        terms.iter().map(create).collect()
    }

    #[test]
    fn an_append_replaces_the_suffix_or_restarts_the_log() {
        let mut log = EntryLog::default();
        log.append_after(LogPosition::default(), create_entries(&[1, 1, 1]));
        log.append_after(LogPosition { term: 1, index: 1 }, create_entries(&[2]));
        assert_eq!(log.base(), LogPosition::default());
        assert_eq!(log.get_last_position(), LogPosition { term: 2, index: 2 });

        let conflicting = LogPosition { term: 3, index: 2 };
        log.append_after(conflicting, []);
        assert_eq!(log, EntryLog::new(conflicting));
    }

    #[test]
    fn discarding_a_prefix_retains_the_requested_bytes() {
        let mut log = EntryLog::default();
        let entries = create_entries(&[1, 2, 3, 4, 5]);
        let entry_bytes = entries[0].count_bytes();
        log.append_after(LogPosition::default(), entries);
        log.split_prefix(4, 2 * entry_bytes);
        assert_eq!(log.base(), LogPosition { term: 2, index: 2 });
        log.split_prefix(4, 0);
        assert_eq!(log.base(), LogPosition { term: 4, index: 4 });
        assert_eq!(log.get_last_position(), LogPosition { term: 5, index: 5 });
    }
}
