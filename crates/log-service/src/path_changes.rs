//! Tags and restores of a version that a path names.
//!
//! The leader notes the file's latest version, and then asks the root group whether the path still
//! names the file. If so, the path has had every version up to that one, and the command may
//! select no later one.

use std::sync::Arc;
use std::time::Duration;

use piecelog_history::{Command, Output};
use piecelog_proto::namespace::Lookup;
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::ChangeAtPath;
use piecelog_proto::{ErrorKind, FileKey, GroupId, RpcError, Version};
use tokio::time::Instant;

use super::LogGroup;
use super::commands::describe_reused_sequence;

/// Bounds the time for which the root group can delay the commits of a reserved file.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn change_at_path(
    group: Arc<LogGroup>,
    request: ChangeAtPath,
) -> Result<Option<Version>, RpcError> {
    let leadership = group.replica.get_leadership();
    if !leadership.is_leading {
        return Err(RpcError::NotLeader { leader: leadership.leader });
    }
    group.renew_lease(request.change.header.lease);
    let file = request.change.file.id;
    group.check_reservation(file)?;
    let mut output = group.execute_at_path(&request).await?;
    if output == Output::Pending {
        // A steady writer would overtake every further attempt too.
        let attempt = async {
            // This command follows all proposed commits, so the bound includes them.
            group.execute_command(Command::AdvanceCopies { file }).await?;
            group.execute_at_path(&request).await
        };
        output = group.run_with_commit_lock(Some(file), attempt).await?;
    }
    match output {
        Output::Tagged(version) => Ok(Some(version)),
        Output::Committed(result) => Ok(Some(result.version)),
        Output::Done => Ok(None),
        Output::Pending => Err(RpcError::Overloaded),
        _ => Err(describe_reused_sequence(output)),
    }
}

impl LogGroup {
    async fn execute_at_path(
        &self,
        ChangeAtPath { path, change }: &ChangeAtPath,
    ) -> Result<Output, RpcError> {
        let (header, file) = (&change.header, change.file);
        let latest_version = {
            let state = self.replica.read_state();
            // A repetition gets its stored result, for which it needs no root group.
            let is_new = state.find_response(header.lease.id, header.sequence).is_none();
            is_new.then(|| state.get_file_status(file.id).map_or(Version(0), |file| file.version))
        };
        let max_version = match latest_version {
            Some(version) if self.confirm_path(path, file).await? => Some(version),
            _ => None,
        };
        // An earlier attempt may have been logged, so only the log can refuse the request (I2).
        self.execute_command(Command::BoundedChange { change: change.clone(), max_version }).await
    }

    /// Returns whether `path` names `file`.
    async fn confirm_path(&self, path: &StorePath, file: FileKey) -> Result<bool, RpcError> {
        let lookup = Lookup { location: path.clone().into(), min_revision: None };
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        match self.context.call_group_by_any_route(GroupId::ROOT, lookup, deadline).await {
            Ok(resolved) => Ok(resolved.inode.get_file() == Some(file)),
            Err(RpcError::Failed(error))
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(false)
            }
            Err(error) => Err(RpcError::Refused(format!(
                "the root group has not confirmed the path: {error}"
            ))),
        }
    }
}
