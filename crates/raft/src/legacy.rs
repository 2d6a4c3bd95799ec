//! Converts the log records and snapshot headers of formats 1 to 3, which are positional.
//!
//! Their entries get the hash 0, so replicas agree on it wherever their snapshots are.

use bytes::Bytes;
use piecelog_proto::codec::{DecodeError, compact};
use piecelog_proto::{GroupId, NodeId};
use piecelog_witness::Lineage;

use crate::history::History;
use crate::log::{EntryId, LogEntry, LogPosition};
use crate::membership::Membership;
use crate::snapshot::SnapshotMetadata;
use crate::wal::{DurableState, LogUpdate, Record};

/// The term and the index.
type Position = (u64, u64);
/// The term, the vote, the committed index and the lineage.
type State = (u64, u64, u64, Option<Lineage>);
/// The term, the data and the membership command.
type Entry = (u64, Bytes, Bytes);

fn convert_position((term, index): Position) -> LogPosition {
    LogPosition { term, index }
}

/// Removes one record from the start of `records`.
pub(crate) fn take_record(records: &mut &[u8]) -> Result<Record, DecodeError> {
    let (group, update): (GroupId, Option<(State, Position, Vec<Entry>)>) = compact::take(records)?;
    let convert_entry = |(term, data, membership_command)| LogEntry {
        term,
        data,
        membership_command,
        ..LogEntry::default()
    };
    let update = update.map(|((term, vote, committed_index, lineage), previous, entries)| {
        let state = DurableState { term, vote, committed_index, lineage, ..Default::default() };
        let previous = EntryId { position: convert_position(previous), hash: 0 };
        LogUpdate { state, previous, entries: entries.into_iter().map(convert_entry).collect() }
    });
    Ok(Record { group, update })
}

pub(crate) fn decode_snapshot_metadata(bytes: &[u8]) -> Result<SnapshotMetadata, DecodeError> {
    let (position, [voters, outgoing_voters, learners]): (Position, [Vec<NodeId>; 3]) =
        compact::decode(bytes)?;
    Ok(SnapshotMetadata {
        history: History::starting_at(convert_position(position)),
        membership: Membership { voters, outgoing_voters, learners },
    })
}
