//! Runs the steps of the removals of trees, on the root leader.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_namespace::{ChangeProgress, NamespaceCommand, RecordedRevisions, find_file_key};
use piecelog_proto::RpcError;
use piecelog_raft::Replica;

use super::machine::{RootCommand, RootOutput};
use super::{RootMachine, RootService};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl RootService {
    pub(super) async fn drive_tree_removals(&self, replica: &Replica<RootMachine>) {
        let mut applied_index = replica.watch_applied_index();
        let (mut running_ids, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let removals = replica.read_state().namespace.tree_removals.clone();
            for &request_id in removals.keys().filter(|&&id| running_ids.insert(id)) {
                attempts.push(async move {
                    if let Err(error) = self.remove_tree(request_id).await {
                        tracing::debug!(%error, "the removal of a tree will be continued");
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    request_id
                });
            }
            tokio::select! {
                biased;
                Some(request_id) = attempts.next() => drop(running_ids.remove(&request_id)),
                Ok(()) = applied_index.changed() => {}
                else => return,
            }
        }
    }

    async fn remove_tree(&self, request_id: u128) -> Result<(), RpcError> {
        let mut recorded_revisions = RecordedRevisions::new();
        while let Some(removal) =
            self.read_namespace(|namespace| namespace.tree_removals.get(&request_id).cloned())?
        {
            let inodes = removal.pending_inodes;
            let files = Vec::from_iter(inodes.iter().filter_map(|&id| find_file_key(id)));
            self.wait_until(|namespace| !files.iter().any(|&file| namespace.has_intent(file)))
                .await?;
            self.wait_for_rename_records(BTreeSet::from_iter(files.iter().map(|file| file.group)))
                .await?;
            self.wait_for_caches(|_| inodes).await?;
            let command = NamespaceCommand::ContinueTreeRemoval {
                request_id,
                unix_ms: self.context.environment.get_unix_ms(),
                recorded_revisions: std::mem::take(&mut recorded_revisions),
            };
            if let RootOutput::Progress(ChangeProgress::Announced { inode, .. }) =
                self.execute_command(RootCommand::Namespace(command)).await?
            {
                recorded_revisions = self.wait_for_announcement(vec![inode]).await?;
            }
        }
        Ok(())
    }
}
