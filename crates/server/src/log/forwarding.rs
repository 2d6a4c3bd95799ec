//! Proposes a commit once the storage nodes have forwarded two acknowledgements of its piece (I1).
//!
//! The table is only an optimization. If an entry is lost, the client commits as usual.

use std::sync::Arc;
use std::time::Duration;

use piecelog_history::Command;
use piecelog_proto::cluster::{QUORUM_COUNT, REPLICA_COUNT};
use piecelog_proto::log::{Change, CommitWhenStored, PieceStored};
use piecelog_proto::record::UploadedPiece;
use piecelog_proto::{LeaseId, RpcError, Sequence};
use piecelog_rpc::Responder;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::{GroupRoutes, LogGroup};

const ENTRY_TIMEOUT: Duration = Duration::from_secs(1);

struct Entry {
    start_time: Instant,
    is_proposed: bool,
    acknowledgements: SmallVec<[PieceStored; REPLICA_COUNT]>,
    commit: Option<(UploadedPiece, CommitWhenStored, Responder<CommitWhenStored>)>,
}

#[derive(Default)]
pub(super) struct ForwardingTable(FxHashMap<(LeaseId, Sequence), Entry>);

impl GroupRoutes<'_> {
    pub(super) fn add_forwarding(&mut self) {
        self.add_handler(commit_when_stored, |request| request.0.file.group);
        self.add_handler(record_acknowledgement, |request| request.group);
    }
}

fn commit_when_stored(
    group: Arc<LogGroup>,
    request: CommitWhenStored,
    responder: Responder<CommitWhenStored>,
) {
    let piece = match &request.0.change {
        Change::Write { record, .. } if record.pieces.len() == 1 => record.pieces[0],
        _ => {
            return responder
                .respond(Err(RpcError::Refused("expected a write of one piece".into())));
        }
    };
    let lease = request.0.header.lease;
    group.renew_lease(lease);
    group.update_entry((lease, piece.sequence), |entry| {
        entry.commit = Some((piece, request, responder))
    });
}

fn record_acknowledgement(
    group: Arc<LogGroup>,
    request: PieceStored,
    responder: Responder<PieceStored>,
) {
    group.update_entry((request.lease, request.piece.sequence), |entry| {
        if !entry.acknowledgements.contains(&request) {
            entry.acknowledgements.push(request);
        }
    });
    responder.respond(Ok(()));
}

fn has_quorum(acknowledgements: &[PieceStored], piece: UploadedPiece) -> bool {
    let epochs =
        acknowledgements.iter().filter(|stored| stored.piece == piece).map(|stored| stored.epoch);
    epochs
        .clone()
        .any(|epoch| epochs.clone().filter(|&other| other == epoch).count() >= QUORUM_COUNT)
}

impl LogGroup {
    fn update_entry(&self, key: (LeaseId, Sequence), update: impl FnOnce(&mut Entry)) {
        let mut table = self.forwarding.lock();
        let entry = table.0.entry(key).or_insert_with(|| Entry {
            start_time: Instant::now(),
            acknowledgements: SmallVec::new(),
            commit: None,
            is_proposed: false,
        });
        update(entry);
        let ready = entry.commit.take_if(|(piece, ..)| has_quorum(&entry.acknowledgements, *piece));
        entry.is_proposed |= ready.is_some();
        if entry.acknowledgements.len() >= REPLICA_COUNT && entry.is_proposed {
            table.0.remove(&key);
        }
        drop(table);
        if let Some((_, CommitWhenStored(commit), responder)) = ready {
            self.propose_command(Command::Commit(commit), responder);
        }
    }

    pub(super) async fn expire_forwarded_commits(&self) {
        loop {
            tokio::time::sleep(ENTRY_TIMEOUT).await;
            self.forwarding.lock().0.retain(|_, entry| entry.start_time.elapsed() < ENTRY_TIMEOUT);
        }
    }
}
