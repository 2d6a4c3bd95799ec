//! Lowers the versions in the entries of files whose last commits a recovery has lost.
//!
//! A stale read takes the version of an entry as its minimum, which no replica could reach.

use futures::future::try_join_all;
use piecelog_namespace::NamespaceCommand;
use piecelog_proto::file_listing::ListStoredFiles;
use piecelog_proto::namespace::ModificationTime;
use piecelog_proto::{FileId, FileKey, GroupId, RpcError};
use piecelog_service::feature_level::require_feature_level;

use super::RootService;
use super::machine::RootCommand;

impl RootService {
    pub(super) async fn lower_entry_versions(&self, group: GroupId) -> Result<(), RpcError> {
        // Below this level, a rename records no version.
        if require_feature_level(&self.get_leading_replica()?, 3).is_err() {
            return Ok(());
        }
        // The entries are older than the listing, so only a lost version can exceed a listed one.
        let tree = self.read_namespace(|namespace| namespace.tree.clone())?;
        let list_entries = move || tree.list_versioned_entries(group);
        let mut entries = self.context.environment.run_blocking(list_entries).await;
        let mut next_start = Some(FileId(0));
        while let Some((&start, _)) = next_start.and_then(|id| entries.range(id..).next()) {
            let page = self.context.call_group(group, &ListStoredFiles { group, start }).await?;
            let commands = page.files.into_iter().filter_map(|(id, status)| {
                let ((key, lost_version), status) = entries.remove(&id).zip(status)?;
                let time = ModificationTime::from_unix_ms(status.modified_unix_ms);
                let modified = ModificationTime { version: status.version, ..time };
                let file = FileKey { group, id };
                let command = NamespaceCommand::LowerVersion { key, file, lost_version, modified };
                (status.version < lost_version)
                    .then(|| self.execute_command(RootCommand::Namespace(command)))
            });
            try_join_all(Vec::from_iter(commands)).await?;
            next_start = page.next_start;
        }
        Ok(())
    }
}
