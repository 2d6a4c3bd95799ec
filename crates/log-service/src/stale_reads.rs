//! Decides whether this replica may answer a stale query, and records the renames of its files.

use std::sync::Arc;

use piecelog_history::Command;
use piecelog_proto::FileId;
use piecelog_proto::log::{Consistency, RecordRename};
use piecelog_rpc::Responder;

use super::LogGroup;

impl LogGroup {
    pub(super) fn permits_stale_answer(&self, file: FileId, consistency: Consistency) -> bool {
        let Consistency::Stale(minimum) = consistency else { return false };
        let state = self.replica.read_state();
        let revisions = state.get_revisions();
        state.get_file_status(file).is_ok_and(|status| status.version >= minimum.version)
            && revisions.tag_revision >= minimum.tag_revision
            && revisions.rename_revision >= minimum.rename_revision
    }
}

pub(super) fn record_rename(
    group: Arc<LogGroup>,
    RecordRename { revision, .. }: RecordRename,
    responder: Responder<RecordRename>,
) {
    if group.replica.read_state().get_revisions().rename_revision >= revision {
        return responder.respond(Ok(()));
    }
    group.propose_command(Command::RecordRename { revision }, responder);
}
