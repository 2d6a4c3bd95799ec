//! Drives the [reconciliation](piecelog_proto::reconciliation) of log groups, on the root leader.
//!
//! An attempt first makes the log group defer all other requests of the root group, and then reads the
//! namespace. The two states therefore differ only by the intents, and by what a recovery has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use piecelog_namespace::{Namespace, NamespaceCommand, ReconciliationCommand};
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::log::DeleteHistories;
use piecelog_proto::reconciliation::{
    BeginReconciliation, ContinueReconciliation, MAX_STEP_FILE_COUNT, ReconcileGroup,
    ReconciliationStep, RepeatDeletions,
};
use piecelog_proto::{FileId, FileKey, GroupId, RpcError, require};
use piecelog_raft::Replica;
use tokio::time::{sleep, timeout};

use super::machine::RootCommand;
use super::{RootMachine, RootService};

const MAX_RUNNING_DELETION_COUNT: usize = 1024;
const MAX_LOST_VERSIONS_PER_COMMAND: usize = 16_384;
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The log groups that the leader has yet to reconcile, or to find reconciled. Each has the error of its
/// last attempt, until another one has begun.
pub(super) type PendingGroups = tokio::sync::watch::Sender<BTreeMap<GroupId, Option<RpcError>>>;

struct Attempt<'a> {
    service: &'a RootService,
    term: u64,
    group: GroupId,
    id: u64,
}

impl RootService {
    pub(super) async fn repeat_deletions(
        self: Arc<Self>,
        RepeatDeletions { group, start }: RepeatDeletions,
    ) -> Result<Option<FileId>, RpcError> {
        if self.fetch_map_with_group(group).await?.has_format_version(5) {
            return Ok((!self.reconcile_group(ReconcileGroup { group }).await?).then_some(start));
        }
        let namespace = self.read_namespace(Namespace::clone)?;
        let list_ranges = move || namespace.list_deleted_files(group);
        let mut ranges = self.context.environment.run_blocking(list_ranges).await;
        ranges.retain(|files| *files.end() >= start);
        let next_start = ranges.get(MAX_RUNNING_DELETION_COUNT).map(|files| *files.start());
        ranges.truncate(MAX_RUNNING_DELETION_COUNT);
        let result = self.repeat_lost_requests(group, &ranges).await;
        self.reload_accounts(group);
        result.map_err(|error| RpcError::Interrupted(format!("log group {group}: {error}")))?;
        Ok(next_start)
    }

    /// Returns the latest map, which must have the log group `group`.
    async fn fetch_map_with_group(&self, group: GroupId) -> Result<Arc<ClusterMap>, RpcError> {
        let map = self.query_latest(|state| state.membership.map.clone()).await?;
        require!(map.list_log_groups().any(|id| id == group), "log group {group} does not exist");
        Ok(map)
    }

    /// Repeats the requests that `group` has answered, and may have lost since. A sole voter may repeat
    /// deletions too, because it has completed none itself.
    async fn repeat_lost_requests(
        &self,
        group: GroupId,
        deleted_files: &[RangeInclusive<FileId>],
    ) -> Result<(), RpcError> {
        self.record_last_rename(group).await?;
        // Otherwise the leader of the directory tags has yet to send this request in its term.
        if self.require_second_voter().is_ok() {
            self.end_trees(group).await?;
        }
        for ranges in deleted_files.chunks(MAX_RUNNING_DELETION_COUNT) {
            let deletions = ranges.iter().cloned().map(|files| async move {
                self.context.call_group(group, &DeleteHistories { group, files }).await
            });
            try_join_all(Vec::from_iter(deletions)).await?;
        }
        Ok(())
    }

    pub(super) async fn reconcile_group(
        self: Arc<Self>,
        ReconcileGroup { group }: ReconcileGroup,
    ) -> Result<bool, RpcError> {
        self.get_leading_replica()?;
        if !self.fetch_map_with_group(group).await?.has_format_version(5) {
            return Err(RpcError::Refused("the cluster does not have format version 5 yet".into()));
        }
        self.pending_reconciliations.send_modify(|groups| _ = groups.entry(group).or_default());
        let mut groups = self.pending_reconciliations.subscribe();
        let _ = timeout(POLL_TIMEOUT, groups.wait_for(|groups| !groups.contains_key(&group))).await;
        match groups.borrow_and_update().get(&group) {
            Some(Some(error)) => {
                Err(RpcError::Refused(format!("log group {group} is not reconciled: {error}")))
            }
            pending => Ok(pending.is_none()),
        }
    }

    fn set_reconciliation_error(&self, group: GroupId, error: Option<RpcError>) {
        self.pending_reconciliations.send_modify(|groups| drop(groups.insert(group, error)));
    }

    /// Each log group has its own attempts, so that an unavailable group delays no other.
    pub(super) async fn drive_reconciliations(&self, replica: &Replica<RootMachine>, term: u64) {
        let mut pending_groups = self.pending_reconciliations.subscribe();
        let mut applied_index = replica.watch_applied_index();
        let (mut running_groups, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let mut groups = replica.read_state().namespace.unreconciled_groups.clone();
            groups.extend(pending_groups.borrow_and_update().keys());
            for group in groups.into_iter().filter(|&group| running_groups.insert(group)) {
                attempts.push(async move {
                    let id = self.context.environment.generate_random();
                    if let Err(error) = (Attempt { service: self, term, group, id }).run().await {
                        tracing::debug!(%error, %group, "a reconciliation will be repeated");
                        self.set_reconciliation_error(group, Some(error));
                        sleep(RETRY_DELAY).await;
                    } else {
                        self.pending_reconciliations
                            .send_modify(|groups| drop(groups.remove(&group)));
                    }
                    group
                });
            }
            tokio::select! {
                biased;
                Some(group) = attempts.next() => drop(running_groups.remove(&group)),
                Ok(()) = pending_groups.changed() => {}
                result = applied_index.changed() => if result.is_err() { return },
            }
        }
    }
}

impl Attempt<'_> {
    async fn run(&self) -> Result<(), RpcError> {
        let (service, group) = (self.service, self.group);
        if !self.begin_attempt().await? {
            return Ok(());
        }
        service.set_reconciliation_error(group, None);
        self.execute_command(ReconciliationCommand::Begin).await?;
        self.trash_unknown_files().await?;
        let namespace = Arc::new(service.read_namespace(Namespace::clone)?);
        self.restore_holds(&namespace).await?;
        self.restore_files(&namespace).await?;
        self.run_step(ReconciliationStep::PermitDeletions).await?;
        let ranges = self.query_copy(&namespace, move |copy| copy.list_deleted_files(group)).await;
        service.repeat_lost_requests(group, &ranges).await?;
        let result = self.run_step(ReconciliationStep::Finish).await;
        service.reload_accounts(group);
        result?;
        tracing::info!(%group, "reconciled a log group with the namespace");
        self.execute_command(ReconciliationCommand::Finish(group)).await
    }

    /// Returns false if the group needs no reconciliation.
    async fn begin_attempt(&self) -> Result<bool, RpcError> {
        let group = self.group;
        let build_request = |state: &RootMachine| BeginReconciliation {
            group,
            attempt_id: self.id,
            is_root_recovered: state.namespace.unreconciled_groups.contains(&group),
            hosts: state.membership.map.raft_groups.get(&group).cloned().unwrap_or_default(),
        };
        let request = self.service.query_latest(build_request).await?;
        self.service.context.call_group(group, &request).await
    }

    async fn trash_unknown_files(&self) -> Result<(), RpcError> {
        let group = self.group;
        while let Some(mut ids) =
            self.service.read_namespace(|namespace| namespace.find_unknown_files(group))?
        {
            let files = self.run_step(ReconciliationStep::ListFiles(ids.clone())).await?;
            if let Some(&last_id) = files.last() {
                tracing::warn!(%group, file_count = files.len(), "trashing files that have lost their paths");
                ids = *ids.start()..=last_id;
            }
            let files = files.into_iter().map(|id| FileKey { group, id }).collect();
            self.execute_command(ReconciliationCommand::TrashUnknownFiles { ids, files }).await?;
        }
        Ok(())
    }

    async fn restore_holds(&self, namespace: &Arc<Namespace>) -> Result<(), RpcError> {
        let group = self.group;
        for tree in namespace.directory_tags.list_trees() {
            let contents = self
                .query_copy(namespace, move |copy| copy.directory_tags.list_contents(tree, group));
            let mut files = Vec::new();
            for contents in contents.await?.chunks(MAX_STEP_FILE_COUNT) {
                let step = ReconciliationStep::RestoreHolds {
                    tree: tree.version,
                    contents: contents.into(),
                };
                files.extend(self.run_step(step).await?);
            }
            for files in files.chunks(MAX_LOST_VERSIONS_PER_COMMAND) {
                tracing::warn!(%group, ?tree, file_count = files.len(), "a directory tag has lost files");
                let command =
                    ReconciliationCommand::RecordLostVersions { tree, files: files.into() };
                self.execute_command(command).await?;
            }
        }
        Ok(())
    }

    async fn restore_files(&self, namespace: &Arc<Namespace>) -> Result<(), RpcError> {
        let (group, revision) = (self.group, namespace.tree.get_revision());
        let states = self.query_copy(namespace, move |copy| copy.list_file_states(group)).await;
        for states in states.chunks(MAX_STEP_FILE_COUNT) {
            let step = ReconciliationStep::RestoreFiles { revision, states: states.into() };
            let files = Vec::from_iter(
                self.run_step(step).await?.into_iter().map(|id| FileKey { group, id }),
            );
            if !files.is_empty() {
                tracing::warn!(%group, file_count = files.len(), "removing the names of lost files");
                self.execute_command(ReconciliationCommand::RemoveLostFiles(files)).await?;
            }
        }
        Ok(())
    }

    /// Runs a query that may visit all files on a thread that may block.
    async fn query_copy<T: Send + 'static>(
        &self,
        namespace: &Arc<Namespace>,
        query: impl FnOnce(&Namespace) -> T + Send + 'static,
    ) -> T {
        let namespace = namespace.clone();
        self.service.context.environment.run_blocking(move || query(&namespace)).await
    }

    async fn run_step(&self, step: ReconciliationStep) -> Result<Vec<FileId>, RpcError> {
        let request = ContinueReconciliation { group: self.group, attempt_id: self.id, step };
        self.service.context.call_group(self.group, &request).await
    }

    async fn execute_command(&self, command: ReconciliationCommand) -> Result<(), RpcError> {
        let unix_ms = self.service.context.environment.get_unix_ms();
        let command = RootCommand::Namespace(NamespaceCommand::Reconciliation { command, unix_ms });
        self.service.get_replica()?.execute_in_term(self.term, command).await?.map(drop)
    }
}
