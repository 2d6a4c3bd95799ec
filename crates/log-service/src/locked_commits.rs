//! Commits that locks on other files protect. The leader confirms their leases before it logs one.

use std::sync::Arc;

use piecelog_history::Command;
use piecelog_proto::log::inline::CommitInline;
use piecelog_proto::log::locks::CommitUnderLeases;
use piecelog_proto::namespace::MAX_CHANGE_LEASES;
use piecelog_proto::{RpcError, require};
use piecelog_rpc::Responder;
use piecelog_service::feature_level::require_feature_level;

use super::LogGroup;
use super::commits::handle_commit;
use super::inline_writes::handle_inline_commit;

pub(super) fn handle_locked_commit(
    group: Arc<LogGroup>,
    request: CommitUnderLeases,
    responder: Responder<CommitUnderLeases>,
) {
    let environment = group.context.environment.clone();
    let task = environment.spawn(async move {
        let confirmation = group.confirm_commit_leases(&request).await;
        let CommitUnderLeases { commit, inline_data, .. } = request;
        match (confirmation, inline_data) {
            (Err(error), _) => responder.respond(Err(error)),
            // An earlier attempt may have been logged, so only the log can decline the request (I2).
            (Ok(false), _) => {
                group.propose_command(Command::DeclineInline(commit.header), responder)
            }
            (Ok(true), Some(data)) => {
                handle_inline_commit(group, CommitInline { commit, data }, responder)
            }
            (Ok(true), None) => handle_commit(group, commit, responder),
        }
    });
    task.detach();
}

impl LogGroup {
    /// Returns whether `request` is new and its leases are valid. A repetition gets its stored result,
    /// for which it needs no other group.
    async fn confirm_commit_leases(&self, request: &CommitUnderLeases) -> Result<bool, RpcError> {
        let (header, lease_count) = (&request.commit.header, request.leases.len());
        require!(
            lease_count <= MAX_CHANGE_LEASES,
            "{lease_count} leases exceed the limit of {MAX_CHANGE_LEASES}"
        );
        require_feature_level(&self.replica, 3)?;
        let leadership = self.replica.get_leadership();
        if !leadership.is_leading {
            return Err(RpcError::NotLeader { leader: leadership.leader });
        }
        self.renew_lease(header.lease)?;
        if self.replica.read_state().find_response(header.lease.id, header.sequence).is_some() {
            return Ok(false);
        }
        self.context.renew_client_leases(&request.leases).await
    }
}
