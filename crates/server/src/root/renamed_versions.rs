//! Records the version that a file has when it is renamed.
//!
//! A stale read takes the path from a root replica and the content from a log replica. With that
//! version as its minimum, it cannot return content from before the file had the path.

use std::time::Duration;

use piecelog_proto::RpcError;
use piecelog_proto::log::{Consistency, GetFileStatus};
use piecelog_proto::namespace::{Entry, EntryKind, ModificationTime};
use piecelog_proto::path::StorePath;
use tokio::time::Instant;

use super::RootService;
use super::machine::RootCommand;
use super::namespace::NamespaceCommand;
use crate::feature_level::require_feature_level;

/// A rename needs only the root group, so it proceeds without the version after this time.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl RootService {
    pub(super) async fn record_latest_commit(&self, path: &StorePath) -> Result<(), RpcError> {
        if require_feature_level(&self.get_leading_replica()?, 3).is_err() {
            return Ok(());
        }
        let entry = self.read_namespace(|namespace| namespace.tree.get_entry(path))?;
        let Ok(Entry { kind: EntryKind::File(file), modified, .. }) = entry else { return Ok(()) };
        let request = GetFileStatus { file, consistency: Consistency::Linearizable };
        let (router, deadline) = (&self.context.cluster_router, Instant::now() + STATUS_TIMEOUT);
        if let Ok(status) = router.call_group(file.group, &request, deadline).await
            && status.version > modified.version
        {
            let time = ModificationTime::from_unix_ms(status.modified_unix_ms);
            let modified = ModificationTime { version: status.version, ..time };
            let command = NamespaceCommand::RecordCommit { path: path.clone(), file, modified };
            self.execute_command(RootCommand::Namespace(command)).await?;
        }
        Ok(())
    }
}
