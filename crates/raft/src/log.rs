//! The entries of one replica. All of them are in memory; the disk is read only at startup.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use piecelog_proto::NodeId;
use piecelog_proto::codec::compact;
use piecelog_proto::digest::compute_hash;
use raft::eraftpb::{Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize, Serializer};

use crate::snapshot::SnapshotMetadata;

/// The position of an entry. Of two logs, the one with the greater last position is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// Identifies an entry and all entries before it, even if the group has forked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub position: LogPosition,
    pub hash: u64,
}

/// An entry without its index, which follows from its offset in a sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    /// The leader assigns it when it stores the entry. It is 0 in entries of formats 1 to 3.
    pub hash: u64,
    /// Concatenated commands, or the Raft library's encoding of `membership_command`.
    pub data: Bytes,
    /// An encoded `MembershipCommand`, or empty.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    pub membership_command: Bytes,
    /// Whether the replicas compare their states after this entry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_state_check: bool,
}

/// A [`LogEntry`] in the short form of a message or record.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShortEntry<'a> {
    term: u64,
    hash: u64,
    #[serde(serialize_with = "serialize_bytes")]
    data: &'a [u8],
    membership_command: &'a [u8],
    is_state_check: bool,
}

/// A slice would be serialized one byte at a time.
fn serialize_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> From<&'a LogEntry> for ShortEntry<'a> {
    fn from(entry: &'a LogEntry) -> Self {
        let &LogEntry { term, hash, ref data, ref membership_command, is_state_check } = entry;
        Self { term, hash, data, membership_command, is_state_check }
    }
}

impl From<ShortEntry<'_>> for LogEntry {
    fn from(entry: ShortEntry<'_>) -> Self {
        let ShortEntry { term, hash, data, membership_command, is_state_check } = entry;
        let [data, membership_command] = [data, membership_command].map(Bytes::copy_from_slice);
        Self { term, hash, data, membership_command, is_state_check }
    }
}

impl LogEntry {
    /// Converts the entry after `previous`, and assigns its hash if this replica has proposed it.
    pub fn from_raft(entry: Entry, previous: EntryId, create_nonce: impl FnOnce() -> u64) -> Self {
        let mut context = &entry.context[..];
        let (hash, is_state_check): (Option<u64>, _) = match context {
            [] => (None, false),
            _ => compact::take(&mut context).expect("the context was built by this module"),
        };
        let membership_command = entry.context.slice_ref(context);
        let (term, data) = (entry.term, entry.data);
        let entry = Self { term, hash: 0, data, membership_command, is_state_check };
        Self { hash: hash.unwrap_or_else(|| entry.compute_hash(previous, create_nonce)), ..entry }
    }

    /// Returns the library's form of an entry that has its hash.
    pub fn into_raft(self, index: u64) -> Entry {
        let context = self.encode_context_with(Some(self.hash)).into();
        Entry { context, ..self.into_proposal(index) }
    }

    /// Returns the library's form of an entry that has yet to get its hash.
    pub fn into_proposal(self, index: u64) -> Entry {
        let entry_type = match self.membership_command.is_empty() {
            true => EntryType::EntryNormal,
            false => EntryType::EntryConfChangeV2,
        };
        let context = self.encode_context().into();
        Entry { entry_type, term: self.term, index, data: self.data, context, ..Entry::default() }
    }

    /// Returns the context of a proposal, in which the library carries the fields that it lacks.
    pub fn encode_context(&self) -> Vec<u8> {
        self.encode_context_with(None)
    }

    fn encode_context_with(&self, hash: Option<u64>) -> Vec<u8> {
        let mut context = compact::encode(&(hash, self.is_state_check));
        context.extend_from_slice(&self.membership_command);
        context
    }

    /// The first entry of a term includes a nonce, so two leaders of one term never share a hash.
    pub fn compute_hash(&self, previous: EntryId, create_nonce: impl FnOnce() -> u64) -> u64 {
        let nonce = (self.term != previous.position.term).then(create_nonce);
        let header = (self.term, nonce, self.is_state_check, &self.membership_command);
        compute_hash(compute_hash(previous.hash, &compact::encode(&header)), &self.data)
    }

    pub fn get_id(&self, index: u64) -> EntryId {
        EntryId { position: LogPosition { term: self.term, index }, hash: self.hash }
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.data.len()
    }
}

/// Consecutive entries that follow the entry `base`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryLog {
    base: EntryId,
    entries: VecDeque<LogEntry>,
}

impl EntryLog {
    pub fn new(base: EntryId) -> Self {
        Self { base, entries: VecDeque::new() }
    }

    pub fn base(&self) -> EntryId {
        self.base
    }

    pub fn get_last_id(&self) -> EntryId {
        let index = self.base.position.index + self.entries.len() as u64;
        self.entries.back().map_or(self.base, |entry| entry.get_id(index))
    }

    pub fn find_id(&self, index: u64) -> Option<EntryId> {
        match index.checked_sub(self.base.position.index)? as usize {
            0 => Some(self.base),
            count => Some(self.entries.get(count - 1)?.get_id(index)),
        }
    }

    pub fn contains(&self, entry: EntryId) -> bool {
        self.find_id(entry.position.index) == Some(entry)
    }

    /// Returns whether the log has another entry at the position of `entry`, which proves a fork.
    pub fn has_other_hash(&self, entry: EntryId) -> bool {
        let own = self.find_id(entry.position.index);
        own.is_some_and(|own| own.position == entry.position && own.hash != entry.hash)
    }

    pub fn iter_after(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.entries.range((index - self.base.position.index) as usize..)
    }

    /// Replaces everything after `previous`. A log that lacks `previous` restarts there.
    pub fn append_after(&mut self, previous: EntryId, entries: impl IntoIterator<Item = LogEntry>) {
        if !self.contains(previous) {
            self.base = previous;
        }
        self.entries.truncate((previous.position.index - self.base.position.index) as usize);
        self.entries.extend(entries);
    }

    /// Removes and returns the entries up to `index`, except for the last `retained_bytes` of them.
    pub fn split_prefix(&mut self, index: u64, retained_bytes: usize) -> VecDeque<LogEntry> {
        let mut prefix =
            self.entries.range(..index.saturating_sub(self.base.position.index) as usize);
        let mut byte_count = 0;
        let last_discarded = prefix.rposition(|entry| {
            byte_count += entry.count_bytes();
            byte_count > retained_bytes
        });
        let Some(offset) = last_discarded else { return VecDeque::new() };
        let index = self.base.position.index + offset as u64 + 1;
        self.base = self.entries[offset].get_id(index);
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
        if low <= self.log.base.position.index {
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
        match self.log.find_id(index) {
            Some(entry) => Ok(entry.position.term),
            None if index < self.log.base.position.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base.position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_id().position.index)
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
mod tests {
    use super::*;

    fn create_id(term: u64, index: u64) -> EntryId {
        EntryId { position: LogPosition { term, index }, hash: 0 }
    }

    fn create_entries(terms: &[u64]) -> Vec<LogEntry> {
        let create = |&term| LogEntry { term, data: "data".into(), ..LogEntry::default() };
        terms.iter().map(create).collect()
    }

    #[test]
    fn an_append_replaces_the_suffix_or_restarts_the_log() {
        let mut log = EntryLog::default();
        log.append_after(EntryId::default(), create_entries(&[1, 1, 1]));
        log.append_after(create_id(1, 1), create_entries(&[2]));
        assert_eq!(log.base(), EntryId::default());
        assert_eq!(log.get_last_id(), create_id(2, 2));

        let conflicting = create_id(3, 2);
        log.append_after(conflicting, []);
        assert_eq!(log, EntryLog::new(conflicting));
    }

    #[test]
    fn discarding_a_prefix_retains_the_requested_bytes() {
        let mut log = EntryLog::default();
        let entries = create_entries(&[1, 2, 3, 4, 5]);
        let entry_bytes = entries[0].count_bytes();
        log.append_after(EntryId::default(), entries);
        log.split_prefix(4, 2 * entry_bytes);
        assert_eq!(log.base(), create_id(2, 2));
        log.split_prefix(4, 0);
        assert_eq!(log.base(), create_id(4, 4));
        assert_eq!(log.get_last_id(), create_id(5, 5));
    }
}
