//! Records each rename in the log groups of the files that it moves. See [`RecordRename`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use piecelog_namespace::{NamespaceCommand, RecordedRevisions};
use piecelog_proto::log::RecordRename;
use piecelog_proto::namespace::Inode;
use piecelog_proto::{GroupId, RpcError};
use piecelog_raft::Replica;
use tokio::time::timeout;

use super::machine::RootCommand;
use super::path_requests::INTENT_TIMEOUT;
use super::{RootMachine, RootService};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An announcement whose request has not completed is withdrawn after one to two of these.
const ANNOUNCEMENT_TIMEOUT: Duration = INTENT_TIMEOUT.saturating_mul(2);

/// The revision that each log group has confirmed to this leader.
pub(super) type RecordedRenames = tokio::sync::watch::Sender<RecordedRevisions>;

impl RootService {
    /// Runs on the leader. One request for a group covers all renames up to its start.
    pub(super) async fn record_renames(&self, replica: &Replica<RootMachine>) {
        // A recovery may have shortened a log while another node led.
        self.recorded_renames.send_replace(BTreeMap::new());
        let mut applied_index = replica.watch_applied_index();
        let (mut running_groups, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let pending_groups = self.list_pending_groups(&replica.read_state());
            for group in pending_groups.into_iter().filter(|&group| running_groups.insert(group)) {
                attempts.push(async move {
                    if let Err(error) = self.record_last_rename(group).await {
                        tracing::debug!(%error, %group, "the record of a rename will be repeated");
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    group
                });
            }
            tokio::select! {
                biased;
                Some(group) = attempts.next() => drop(running_groups.remove(&group)),
                Ok(()) = applied_index.changed() => {}
                else => return,
            }
        }
    }

    pub(super) async fn record_last_rename(&self, group: GroupId) -> Result<(), RpcError> {
        let revision = self.read_namespace(|namespace| namespace.renames.get_revision(group))?;
        self.context.call_group(group, &RecordRename { group, revision }).await?;
        self.recorded_renames.send_modify(|revisions| {
            let recorded = revisions.entry(group).or_default();
            *recorded = revision.max(*recorded);
        });
        Ok(())
    }

    /// Runs on the leader.
    pub(super) async fn withdraw_announcements(&self, replica: &Replica<RootMachine>) {
        loop {
            let last_revision = replica.read_state().namespace.renames.find_last_announcement();
            tokio::time::sleep(ANNOUNCEMENT_TIMEOUT).await;
            if let Some(last_revision) = last_revision {
                let command = NamespaceCommand::WithdrawAnnouncements { last_revision };
                // The next iteration repeats a command that has failed.
                let _ = replica.execute(RootCommand::Namespace(command)).await;
            }
        }
    }

    /// Waits until the log group of each file that is, or lies below, one of `inodes` has recorded its
    /// last rename.
    pub(super) async fn wait_for_announcement(
        &self,
        inodes: Vec<Inode>,
    ) -> Result<RecordedRevisions, RpcError> {
        let mut groups = BTreeSet::new();
        for inode in inodes {
            match inode.get_file() {
                Some(file) => drop(groups.insert(file.group)),
                None => groups.append(&mut self.find_groups(inode).await?),
            }
        }
        self.wait_for_rename_records(groups).await
    }

    pub(super) async fn wait_for_rename_records(
        &self,
        groups: impl IntoIterator<Item = GroupId>,
    ) -> Result<RecordedRevisions, RpcError> {
        let revisions = self.read_namespace(|namespace| {
            let add_revision = |group| (group, namespace.renames.get_revision(group));
            Vec::from_iter(groups.into_iter().map(add_revision))
        })?;
        let mut recorded_renames = self.recorded_renames.subscribe();
        for &(group, revision) in &revisions {
            let record = recorded_renames.wait_for(|all| all.get(&group) >= Some(&revision));
            if timeout(INTENT_TIMEOUT, record).await.is_err() {
                let message = format!("log group {group} has not recorded the rename");
                return Err(RpcError::Interrupted(message));
            }
        }
        Ok(revisions.into_iter().collect())
    }

    /// Returns the log groups of the files below `directory`. The scan ends once it has found all groups.
    async fn find_groups(&self, directory: Inode) -> Result<BTreeSet<GroupId>, RpcError> {
        let tree = self.read_namespace(|namespace| namespace.tree.clone())?;
        let group_count = self.get_applied_map()?.list_log_groups().count();
        let scan_subtree = move || {
            let mut groups = BTreeSet::new();
            for group in tree.iter_groups(directory) {
                groups.insert(group);
                if groups.len() == group_count {
                    break;
                }
            }
            groups
        };
        Ok(self.context.environment.run_blocking(scan_subtree).await)
    }

    #[expect(clippy::disallowed_methods, reason = "the guard is released at once")]
    fn list_pending_groups(&self, state: &RootMachine) -> Vec<GroupId> {
        let recorded = self.recorded_renames.borrow();
        let is_pending = |group: &GroupId| {
            recorded.get(group) < Some(&state.namespace.renames.get_revision(*group))
        };
        state.membership.map.list_log_groups().filter(is_pending).collect()
    }
}
