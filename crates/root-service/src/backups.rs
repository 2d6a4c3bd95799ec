//! Removes each backup of a replaced file once its last tag has ended, on the root leader.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_namespace::{NamespaceCommand, get_key_range};
use piecelog_proto::publication::{FindUntaggedFiles, MAX_PAGE_ITEMS};
use piecelog_proto::{GroupId, RpcError};

use super::RootService;
use super::machine::RootCommand;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);

impl RootService {
    /// Each log group has its own loop, so that an unavailable group delays no other.
    pub(super) async fn remove_untagged_backups(&self) {
        let scan_periodically = |group| async move {
            loop {
                tokio::time::sleep(SCAN_INTERVAL).await;
                if let Err(error) = self.scan_backups(group).await {
                    tracing::debug!(%error, %group, "a scan of backups will be repeated");
                }
            }
        };
        let mut maps = self.context.cluster_router.subscribe_map();
        let (mut groups, mut scans) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let map = maps.borrow_and_update().clone();
            let new_groups = map.list_log_groups().filter(|&group| groups.insert(group));
            scans.extend(new_groups.map(scan_periodically));
            tokio::select! {
                biased;
                Some(()) = scans.next() => {}
                _ = maps.changed() => {}
            }
        }
    }

    async fn scan_backups(&self, group: GroupId) -> Result<(), RpcError> {
        let backups = self.read_namespace(|namespace| namespace.replaced_files.backups.clone())?;
        let ids = Vec::from_iter(backups.range(get_key_range(group)).map(|file| file.id));
        for page in ids.chunks(MAX_PAGE_ITEMS) {
            let query = FindUntaggedFiles { group, files: page.to_vec() };
            let files = self.context.call_group(group, &query).await?;
            if !files.is_empty() {
                let command = NamespaceCommand::BeginClosing { files };
                self.execute_command(RootCommand::Namespace(command)).await?;
            }
        }
        Ok(())
    }
}
