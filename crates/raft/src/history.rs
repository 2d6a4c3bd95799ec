//! A summary of the committed log, with which two replicas check that they have the same one.
//!
//! Raft identifies an entry by its term and index. That fails if a group has forked, as after a
//! rollback of two disks. Each entry therefore has a hash that covers all earlier entries, and a
//! random number of each leader. The summary outlives the entries, so a fork shows even after a
//! snapshot has replaced them.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use crate::log::{EntryId, LogPosition};

/// A fork stays detectable until one side has had this many more terms than the other.
const MAX_TERM_START_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct History {
    /// The first entry of each of the latest terms, in ascending order.
    term_starts: Vec<EntryId>,
    last: EntryId,
}

impl History {
    /// Returns a history that knows no entry before `position`, which has no hash.
    pub fn starting_at(position: LogPosition) -> Self {
        Self { term_starts: Vec::new(), last: EntryId { position, hash: 0 } }
    }

    pub fn last(&self) -> EntryId {
        self.last
    }

    pub fn position(&self) -> LogPosition {
        self.last.position
    }

    pub fn push_entry(&mut self, entry: EntryId) {
        let (position, previous) = (entry.position, self.position());
        assert!(
            position.index == previous.index + 1 && position.term >= previous.term,
            "log matching: the committed entry at {position:?} does not follow {previous:?}"
        );
        if position.term > previous.term {
            if self.term_starts.len() >= MAX_TERM_START_COUNT {
                self.term_starts.remove(0);
            }
            self.term_starts.push(entry);
        }
        self.last = entry;
    }

    pub fn iter_known_entries(&self) -> impl Iterator<Item = EntryId> {
        self.term_starts.iter().copied().chain([self.last])
    }

    /// Returns whether the committed log certainly has another entry at the index of `entry`.
    pub fn contradicts(&self, entry: EntryId) -> bool {
        let LogPosition { term, index } = entry.position;
        let Some(next) = self.iter_known_entries().find(|known| known.position.index >= index)
        else {
            return false;
        };
        if next.position.index == index {
            return next != entry;
        }
        let term_start = self.term_starts.iter().rfind(|start| start.position.index < index);
        term_start.map_or(term > next.position.term, |start| start.position.term != term)
    }

    /// Returns whether neither committed log can be a prefix of the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.iter_known_entries().any(|entry| self.contradicts(entry))
            || self.iter_known_entries().any(|entry| other.contradicts(entry))
    }
}
