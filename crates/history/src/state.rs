//! The replicated state of a log group, and the dispatch of commands.

mod audit;
mod clones;
mod closed_tags;
mod costs;
mod delegations;
mod digest;
mod image_inputs;
mod inline_writes;
mod live_chunks;
mod lock_inheritance;
mod maintenance;
mod pins;
mod prefetch;
mod queries;
mod quotas;
mod reclamation;
mod reconciliation;
mod recovery;
mod requests;
mod revisions;
mod sealing;
mod snapshot;
mod space;
mod statistics;
mod stored_files;
mod trash;
mod tree_holds;
mod validation;

use std::borrow::Cow;
use std::ops::RangeInclusive;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::audit::AuditLog;
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::log::delegations::DelegationToken;
use piecelog_proto::{FileId, GroupId, Result, RpcError, format_error};
use rangemap::RangeInclusiveSet;
use triomphe::Arc;

pub use self::digest::DIGEST_VERSION;
pub use self::image_inputs::{ImageInputs, ImageKey, ImageVersion};
use self::maintenance::Timer;
pub use self::pins::PinScanner;
pub use self::quotas::Shortage;
use self::reconciliation::ReconciliationPhase;
pub use self::revisions::Revisions;
use self::revisions::track_tag_changes;
pub use self::sealing::ColdBlocks;
use self::statistics::BusyFiles;
pub use self::statistics::FileStatistics;
pub use self::tree_holds::TreeHolds;
use crate::context::{Budget, Clock, Context};
use crate::file::File;
use crate::file_table::FileTable;
use crate::{Command, HistoryOptions, Output};

pub struct LogState {
    group: GroupId,
    files: FileTable,
    /// The IDs of deleted files, which a delayed command must not create again.
    tombstones: Arc<RangeInclusiveSet<u64>>,
    delegations: OrdMap<FileId, DelegationToken>,
    tree_holds: TreeHolds,
    reconciliation: ReconciliationPhase,
    /// By deadline.
    timers: OrdSet<(u64, Timer)>,
    has_maintenance_backlog: bool,
    busy_files: BusyFiles,
    audit: AuditLog,
    last_shortage: Option<Shortage>,
    context: Context,
}

impl LogState {
    pub fn new(group: GroupId, options: HistoryOptions) -> Self {
        Self {
            group,
            files: FileTable::default(),
            tombstones: Arc::default(),
            delegations: OrdMap::new(),
            tree_holds: TreeHolds::default(),
            reconciliation: ReconciliationPhase::Complete,
            timers: OrdSet::new(),
            has_maintenance_backlog: false,
            busy_files: BusyFiles::default(),
            audit: AuditLog::default(),
            last_shortage: None,
            context: Context::new(options),
        }
    }

    pub fn get_group(&self) -> GroupId {
        self.group
    }

    pub fn options(&self) -> &HistoryOptions {
        &self.context.options
    }

    pub fn get_feature_level(&self) -> u32 {
        self.context.feature_level
    }

    pub fn get_max_index_bytes(&self) -> u64 {
        self.context.get_max_index_bytes()
    }

    /// Validates and applies a command.
    pub fn apply(&mut self, command: Command) -> Result<Output, RpcError> {
        let response = self.begin_command(command);
        while self.continue_command() {}
        response
    }

    /// Runs a short step of the work that [`Self::begin_command`] has left. Returns false if there
    /// was none, which must precede the next command or snapshot.
    pub fn continue_command(&mut self) -> bool {
        self.context.leases.store_deferred_results()
    }

    /// Like [`Self::apply`], but may leave work that no query depends on.
    pub fn begin_command(&mut self, command: Command) -> Result<Output, RpcError> {
        let Some(draft) = self.draft_audit_record(&command) else {
            return self.run_command(command);
        };
        self.run_command(command).inspect(|&output| self.finish_audit_record(draft, output))
    }

    fn run_command(&mut self, command: Command) -> Result<Output, RpcError> {
        self.check_reconciliation(&command)?;
        self.check_delegation(&command)?;
        self.check_allowance(&command)?;
        self.context.budget = Budget(self.context.options.maintenance_budget);
        match command {
            Command::CreateFile { file, retention } => self.create_file(file, retention),
            Command::CreateChargedFile(request) => self.create_charged_file(request)?,
            Command::UpdateAccounts(request) => self.update_accounts(request)?,
            Command::FailRequests(requests) => self.fail_requests(requests),
            Command::DeleteFiles { files } => self.delete_files(files),
            Command::CloneFile { source, version, target, retention } => {
                self.clone_file(source, version, target, retention)?;
            }
            Command::SettleLease { lease, settled } => self.settle_lease(lease, &settled)?,
            Command::EndLeases { leases } => self.end_leases(&leases)?,
            Command::ReleasePins { file, pins } => self.release_pins(file, pins),
            Command::SetIndexLimit { max_index_bytes } => {
                self.context.index_limit_bytes = Some(max_index_bytes);
            }
            Command::AdvanceClock { now_ms, unix_ms, applied_commit_count } => {
                self.advance_clock(Clock { now_ms, unix_ms, applied_commit_count })
            }
            Command::RaiseFeatureLevel { level } => {
                self.raise_feature_level(level);
            }
            Command::RecoverFromMinority => self.begin_epoch(|_| recovery::LEGACY_SKIP_COUNT),
            Command::BeginEpoch(skip) => self.begin_epoch(|next| skip.count_skipped(next)),
            Command::BeginReconciliation { attempt_id } => self.begin_reconciliation(attempt_id),
            Command::ContinueReconciliation { attempt_id, step } => {
                self.continue_reconciliation(attempt_id, step)?;
            }
            Command::RecordRename { revision } => self.record_rename(revision),
            Command::CloseTags(request) => self.close_tags(request)?,
            Command::TrashFile(request) => return Ok(self.trash_file(request)),
            Command::RestoreFile(request) => self.restore_file(request)?,
            Command::SetLeaseTimeout(timeout) => self.context.leases.timeout = Some(timeout),
            Command::OpenLease { client, secret, retry_timeout, caller, needs_linked_files } => {
                return Ok(self.open_lease(
                    &client,
                    secret,
                    retry_timeout,
                    caller,
                    needs_linked_files,
                ));
            }
            Command::Commit(request) => return self.apply_commit(&request),
            Command::CommitInline(request) => return self.apply_inline_commit(request),
            Command::DeclineInline(header) => return self.decline_inline_commit(&header),
            Command::StorePack(request) => return self.store_pack(&request),
            Command::CommitStep(step) => return self.apply_commit_step(step),
            Command::AdvanceCopies { file } => self.advance_copies(file),
            Command::SealBlocks(selections) => self.seal_blocks(selections),
            Command::HoldVersions { tree, files } => self.hold_versions(tree, files)?,
            Command::EndTrees { trees } => self.end_trees(trees),
            Command::AcquirePin(request) => return self.acquire_pin(&request),
            Command::CommitImage(request) => return self.apply_image(request),
            Command::AddTag(request) => return self.add_tag(&request),
            Command::BoundedChange { change, max_version } => {
                return self.apply_bounded_change(change, max_version);
            }
            Command::JoinCollectiveTag(request) => return self.join_collective_tag(&request),
            Command::RemoveTag(request) => return self.remove_tag(&request),
            Command::SetLock(request) => return self.set_lock(&request),
            Command::AcquireDelegation(request) => return self.acquire_delegation(&request),
            Command::ReleaseDelegation(request) => self.release_delegation(request),
            Command::InheritLocks(request) => return self.inherit_locks(&request),
            Command::ReclaimLocks(request) => return self.reclaim_locks(&request),
            Command::ProbeSharedFlock(request) => return self.probe_shared_flock(request.file.id),
            Command::SetRetention(request) => return self.set_retention(&request),
            Command::AddTimedPin(request) => return self.add_timed_pin(&request),
        }
        Ok(Output::Done)
    }

    fn create_file(&mut self, id: FileId, retention: RetentionPolicy) {
        if !self.is_allocated(id) {
            let file = File::new(retention, &mut self.context);
            self.insert_file(id, Arc::new(file));
            self.files.pack_file(id);
        }
    }

    fn insert_file(&mut self, id: FileId, file: Arc<File>) {
        self.context.file_count += u64::from(!file.is_deleted);
        self.files.insert(id, file);
    }

    fn advance_copies(&mut self, id: FileId) {
        self.context.budget = self.context.get_command_budget();
        if self.get_file(id).is_ok() {
            self.update_stored_file(id, File::advance_copies);
        }
    }

    fn delete_files(&mut self, ids: RangeInclusive<FileId>) {
        if ids.is_empty() {
            return;
        }
        self.remove_delegations(ids.clone());
        Arc::make_mut(&mut self.tombstones).insert(ids.start().0..=ids.end().0);
        let files = self.files.range(ids).filter(|(_, file)| !file.is_deleted);
        for id in files.map(|(id, _)| id).collect::<Vec<_>>() {
            self.update_stored_file(id, File::delete_content);
            self.context.file_count -= 1;
        }
    }

    pub fn is_deleted(&self, id: FileId) -> bool {
        self.tombstones.contains(&id.0)
    }

    fn is_allocated(&self, id: FileId) -> bool {
        self.files.contains_key(&id) || self.tombstones.contains(&id.0)
    }

    fn get_file(&self, id: FileId) -> Result<Cow<'_, Arc<File>>> {
        self.get_readable_file(id, &VersionSelector::Latest)
    }

    /// Also returns a removed file if `selector` is the number of one of its pinned versions.
    fn get_readable_file(
        &self,
        id: FileId,
        selector: &VersionSelector,
    ) -> Result<Cow<'_, Arc<File>>> {
        let file = self.files.get(&id).filter(|file| match selector {
            VersionSelector::Number(version) if file.is_removed() => file.is_pinned(*version),
            _ => !file.is_removed(),
        });
        file.ok_or_else(|| describe_absent_file(id))
    }

    /// Applies `update` to a file that has not been removed.
    fn update_file<T>(
        &mut self,
        id: FileId,
        update: impl FnOnce(&mut File, &mut Context) -> Result<T>,
    ) -> Result<T> {
        self.update_stored_file(id, |file, context| {
            (!file.is_removed()).then(|| update(file, context))
        })
        .flatten()
        .unwrap_or_else(|| Err(describe_absent_file(id)))
    }

    /// Applies `update` to a file, deleted or not, and schedules the file's maintenance.
    fn update_stored_file<T>(
        &mut self,
        id: FileId,
        update: impl FnOnce(&mut File, &mut Context) -> T,
    ) -> Option<T> {
        let file = self.files.get_mut(&id)?;
        self.context.changes.select_file(id);
        let now_ms = self.context.clock.now_ms;
        if file.maintenance_ms.is_none_or(|maintenance_ms| maintenance_ms > now_ms) {
            if let Some(maintenance_ms) = file.maintenance_ms.replace(now_ms) {
                self.timers.remove(&(maintenance_ms, Timer::MaintainFile(id)));
            }
            self.timers.insert((now_ms, Timer::MaintainFile(id)));
        }
        if file.index.get_clone_source().is_none() {
            return Some(track_tag_changes(file, &mut self.context, update));
        }
        Some(self.update_with_sources(id, update))
    }
}

fn describe_absent_file(id: FileId) -> piecelog_proto::Error {
    format_error!(NotFound, "the file with ID {id} has been removed or does not exist")
}
