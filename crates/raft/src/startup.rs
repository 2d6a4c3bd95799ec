//! Builds the initial state of a replica: from its snapshot and log, or from nothing.

use std::cell::Cell;
use std::io;

use piecelog_proto::codec::compact;
use piecelog_proto::{GroupId, NodeId};
use piecelog_witness::Lineage;
use raft::eraftpb::HardState;

use crate::StateMachine;
use crate::context::HostContext;
use crate::history::History;
use crate::log::{EntryLog, LogPosition, LogStore};
use crate::membership::{CommittedMembership, Membership};
use crate::snapshot::{SnapshotFile, SnapshotMetadata};
use crate::state_machine::StateFactory;
use crate::wal::{DurableState, LogUpdate, RecoveredLog};

/// Founders start from a snapshot, so that every later member receives the membership in one.
const FOUNDING_POSITION: LogPosition = LogPosition { term: 1, index: 1 };

/// How to create a replica that is not on the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupOrigin {
    /// For first-time initialization only. Every founder passes the same `voters`, of which the
    /// first is the preferred leader.
    Founder { voters: Vec<NodeId> },
    /// The replica starts empty, and waits for the leader to add it.
    Learner,
}

pub(crate) struct InitialReplica<S> {
    pub state: S,
    pub create_state: StateFactory<S>,
    pub snapshot_file: Option<SnapshotFile>,
    pub store: LogStore,
    /// After corruption, its committed index and membership may be beyond the end of the log.
    pub durable_state: DurableState,
}

pub(crate) async fn create_replica<S: StateMachine>(
    host: &HostContext,
    group: GroupId,
    origin: GroupOrigin,
    create_state: StateFactory<S>,
) -> io::Result<InitialReplica<S>> {
    let mut recovered = RecoveredLog::default();
    let mut snapshot = None;
    if let GroupOrigin::Founder { voters } = origin {
        let membership = Membership { voters, ..Membership::default() };
        let history = History::starting_at(FOUNDING_POSITION);
        let (previous, members) = (history.last(), membership.clone());
        let metadata = SnapshotMetadata { history, membership };
        let mut state = create_state();
        let file = host.snapshots.write_snapshot(group, metadata, state.create_snapshot()).await?;
        snapshot = Some((file, state));
        recovered.state.lineage = Some(Lineage::INITIAL);
        recovered.state.membership = CommittedMembership { position: FOUNDING_POSITION, members };
        let update = LogUpdate { state: recovered.state.clone(), previous, entries: Vec::new() };
        host.wal.write_update(group, Some(update)).await?;
    }
    Ok(combine_snapshot_and_log(group, snapshot, recovered, create_state))
}

pub(crate) async fn load_replica<S: StateMachine>(
    host: &HostContext,
    group: GroupId,
    mut recovered: RecoveredLog,
    create_state: StateFactory<S>,
) -> io::Result<InitialReplica<S>> {
    let snapshot = match host.snapshots.load_snapshot(group, create_state()).await {
        Ok(snapshot) => Some(snapshot),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%group, %error, "the snapshot is corrupt and will be fetched from a peer");
            recovered.state.lineage = None;
            None
        }
        Err(error) => return Err(error),
    };
    Ok(combine_snapshot_and_log(group, snapshot, recovered, create_state))
}

fn combine_snapshot_and_log<S>(
    group: GroupId,
    snapshot: Option<(SnapshotFile, S)>,
    RecoveredLog { state: mut durable, mut log }: RecoveredLog,
    create_state: StateFactory<S>,
) -> InitialReplica<S> {
    let (snapshot_file, state) = snapshot.unzip();
    let snapshot = snapshot_file.as_ref().map(|file| file.metadata.clone()).unwrap_or_default();
    let position = snapshot.position();
    if log.base().position.index > position.index {
        advance_membership(&mut durable, &log);
        let missing_indexes = position.index + 1..=log.base().position.index;
        tracing::warn!(%group, ?missing_indexes, "lost entries will be fetched from a peer");
        durable.lineage = None;
    }
    // A snapshot becomes durable independently of the log, so it may also be ahead of it.
    if !log.contains(snapshot.history.last()) {
        log = EntryLog::new(snapshot.history.last());
    }
    if durable.term < position.term {
        (durable.term, durable.vote) = (position.term, raft::INVALID_ID);
    }
    let hard_state = HardState {
        term: durable.term,
        vote: durable.vote,
        commit: durable.committed_index.clamp(position.index, log.get_last_id().position.index),
        ..HardState::default()
    };
    InitialReplica {
        state: state.unwrap_or_else(|| create_state()),
        create_state,
        snapshot_file,
        store: LogStore { log, hard_state, snapshot, is_snapshot_requested: Cell::new(false) },
        durable_state: durable,
    }
}

/// Applies the changes that were committed, but not applied, when `durable` was stored.
fn advance_membership(durable: &mut DurableState, log: &EntryLog) {
    let CommittedMembership { position, members } = &mut durable.membership;
    if members.is_empty() || log.find_id(position.index).is_none_or(|id| id.position != *position) {
        return;
    }
    let indexes = position.index + 1..=durable.committed_index;
    for (index, entry) in indexes.zip(log.iter_after(position.index)) {
        if !entry.membership_command.is_empty() {
            let Ok(command) = compact::decode(&entry.membership_command) else { return };
            for change in members.expand_command(command) {
                members.apply_change(change);
            }
        }
        *position = entry.get_id(index).position;
    }
}
