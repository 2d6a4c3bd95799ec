//! The records of the write-ahead log.
//!
//! The body of a batch is [`TAGGED_BATCH_MARKER`], its number, and records. Batch numbers are
//! consecutive across segments, so that replay notices every lost batch before the last.

use piecelog_proto::GroupId;
use piecelog_proto::codec::{self, DecodeError, compact};
use piecelog_witness::Lineage;
use serde::{Deserialize, Serialize};

use crate::log::{EntryId, LogEntry, ShortEntry};
use crate::membership::{CommittedMembership, Membership};

/// A batch of formats 1 to 3 begins with its number, whose first byte is never this one.
pub(super) const TAGGED_BATCH_MARKER: u8 = 0;

/// What a replica stores besides its entries and its snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DurableState {
    pub term: u64,
    pub vote: u64,
    pub committed_index: u64,
    /// The disk lineage in which the replica was last up to date, unless it has lost data since.
    pub lineage: Option<Lineage>,
    /// Lets a replica that has lost its snapshot report how far the group has moved.
    pub membership: CommittedMembership,
    /// Whether the replica has differed from a peer, and no quorum has confirmed it since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_diverged: bool,
    /// Whether the removal of the replica has begun, so that its snapshot must be deleted.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

/// Replaces the state of a replica, and all of its entries after `previous`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogUpdate {
    pub state: DurableState,
    pub previous: EntryId,
    pub entries: Vec<LogEntry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub group: GroupId,
    /// `None` ends the removal of the replica.
    pub update: Option<LogUpdate>,
}

impl Record {
    /// An update without a flag takes the short form.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        let Some(LogUpdate {
            state:
                DurableState {
                    term,
                    vote,
                    committed_index,
                    lineage,
                    membership: CommittedMembership { position, members },
                    is_diverged: false,
                    is_removed: false,
                },
            previous,
            entries,
        }) = &self.update
        else {
            return codec::encode_into(self, buffer);
        };
        let Membership { voters, outgoing_voters, learners } = members;
        let state = (term, vote, committed_index, lineage);
        let membership = (position, voters, outgoing_voters, learners);
        let entries = Vec::from_iter(entries.iter().map(ShortEntry::from));
        compact::encode_short_form(&(self.group, state, membership, previous, entries), buffer);
    }

    /// Removes the first record from `records`.
    pub fn take_from(records: &mut &[u8]) -> Result<Self, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = *records else {
            return codec::take(records);
        };
        *records = fields;
        let (group, state, membership, previous, entries): (_, _, _, _, Vec<ShortEntry<'_>>) =
            compact::take(records)?;
        let (term, vote, committed_index, lineage) = state;
        let (position, voters, outgoing_voters, learners) = membership;
        let members = Membership { voters, outgoing_voters, learners };
        let state = DurableState {
            term,
            vote,
            committed_index,
            lineage,
            membership: CommittedMembership { position, members },
            ..DurableState::default()
        };
        let entries = entries.into_iter().map(LogEntry::from).collect();
        Ok(Self { group, update: Some(LogUpdate { state, previous, entries }) })
    }

    pub fn get_previous_index(&self) -> Option<u64> {
        self.update.as_ref().map(|update| update.previous.position.index)
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::NodeId;

    use super::*;
    use crate::log::LogPosition;

    #[test]
    fn both_forms_keep_every_field() {
        let [voters, outgoing_voters, learners] = [1, 2, 3].map(|id| vec![NodeId(id)]);
        let membership = CommittedMembership {
            position: LogPosition { term: 4, index: 5 },
            members: Membership { voters, outgoing_voters, learners },
        };
        let entry = LogEntry {
            term: 6,
            hash: 7,
            data: "data".into(),
            membership_command: "command".into(),
            is_state_check: true,
        };
        for (is_diverged, is_removed) in [(false, false), (true, false), (false, true)] {
            let state = DurableState {
                term: 8,
                vote: 9,
                committed_index: 10,
                lineage: Some(Lineage::INITIAL),
                membership: membership.clone(),
                is_diverged,
                is_removed,
            };
            let update =
                LogUpdate { state, previous: entry.get_id(11), entries: vec![entry.clone()] };
            let (record, mut buffer) =
                (Record { group: GroupId(12), update: Some(update) }, vec![]);
            record.encode_into(&mut buffer);
            assert_eq!(buffer[0] == compact::SHORT_FORM_MARKER, !is_diverged && !is_removed);
            let mut rest = &buffer[..];
            assert_eq!(
                codec::encode(&Record::take_from(&mut rest).unwrap()),
                codec::encode(&record)
            );
            assert!(rest.is_empty());
        }
    }
}
