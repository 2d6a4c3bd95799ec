//! The trash: the files that have lost their last entry, but keep their inode for a time.
//!
//! Each such file gets a record, and is *undecided*. Once no hold keeps it, an [`Intent::Trash`]
//! takes the place of its deletion, and either deletes the file or gives the record a deadline.

mod removed_names;
mod restoration;

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::{EntryKey, EntryKind, Inode, Location, Owner};
use piecelog_proto::path::{find_lock_file_name, is_temporary_name};
use piecelog_proto::trash::{
    ListTrash, MAX_TRASH_PAGE_LENGTH, Removal, TrashEntry, TrashHistory, TrashPage, TrashPolicy,
};
use piecelog_proto::{FileId, FileKey, GroupId, InodeId, Result, require};
use serde::{Deserialize, Serialize};

pub use self::removed_names::NameRecord;
use self::removed_names::RemovedNames;
pub use self::restoration::Restoration;
use crate::tree::{ChangeContext, require_directory};
use crate::{Intent, Namespace};

const MAX_POLICY_COUNT: usize = 65_536;
/// The deadline of a record whose retention starts at the next [`Namespace::expire_trash`], when the
/// clock is current.
const UNSTARTED_MS: u64 = 0;

/// A snapshot stores `files` separately, in chunks, and the next two fields are indexes of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trash {
    #[serde(skip)]
    pub(crate) files: OrdMap<FileKey, Arc<RemovedFile>>,
    #[serde(skip)]
    paths: OrdSet<(Arc<str>, FileKey)>,
    #[serde(skip)]
    deadlines: OrdSet<(u64, FileKey)>,
    /// A snapshot stores them separately, in chunks.
    #[serde(skip)]
    pub(crate) names: RemovedNames,
    pub(crate) policies: OrdMap<InodeId, TrashPolicy>,
    /// A sum of monotonic time that leaders have measured, so no wall clock expires a file early.
    clock_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RemovedFile {
    path: Arc<str>,
    /// The mode and the owner of each directory on `path`, from the innermost.
    parents: Vec<(u16, Option<Owner>)>,
    /// Whether a rename has put another file at `path`.
    #[serde(default)]
    is_replaced: bool,
    revision: u64,
    unix_ms: u64,
    policy: TrashPolicy,
    /// `None` while the file is undecided or being restored.
    deadline_ms: Option<u64>,
}

impl Trash {
    /// Returns the time on the clock of the trash until [`Namespace::expire_trash`] has work.
    pub fn find_expiry_delay(&self) -> Option<Duration> {
        let file_deadline_ms = self.deadlines.get_min().map(|&(deadline_ms, _)| deadline_ms);
        let deadline_ms =
            file_deadline_ms.into_iter().chain(self.names.find_first_deadline_ms()).min()?;
        Some(Duration::from_millis(deadline_ms.saturating_sub(self.clock_ms)))
    }

    /// Returns a page whose entries lack their summaries. It includes the undecided files.
    pub fn list_entries(
        &self,
        ListTrash { path, start_after, .. }: &ListTrash,
        mut is_visible: impl FnMut(FileKey) -> bool,
    ) -> TrashPage {
        let prefix = path.as_str().trim_end_matches('/');
        let first_key = (prefix.into(), FileKey { group: GroupId::ROOT, id: FileId(0) });
        let start_key = start_after.as_ref().map(|(path, file)| (path.as_str().into(), *file));
        let start = Bound::Excluded(start_key.into_iter().fold(first_key, Ord::max));
        let keys = self.paths.range((start, Bound::Unbounded));
        let keys = keys.take_while(|(path, _)| path.starts_with(prefix));
        let keys = keys.filter(|&(path, file)| {
            matches!(path[prefix.len()..].chars().next(), None | Some('/')) && is_visible(*file)
        });
        let keys = Vec::from_iter(keys.take(MAX_TRASH_PAGE_LENGTH));
        TrashPage {
            entries: keys.iter().map(|&&(_, file)| self.describe_file(file)).collect(),
            next_start: (keys.get(MAX_TRASH_PAGE_LENGTH - 1))
                .map(|(path, file)| (path.to_string(), *file)),
            ..Default::default()
        }
    }

    /// Returns whether the trash keeps `file` only if it has a tag.
    pub fn needs_tag(&self, file: FileKey) -> bool {
        self.files.get(&file).is_some_and(|record| record.needs_tag())
    }

    /// Returns whether the log group has hidden `file`.
    pub(crate) fn has_deadline(&self, file: FileKey) -> bool {
        self.files.get(&file).is_some_and(|record| record.deadline_ms.is_some())
    }

    pub(crate) fn find_path(&self, file: FileKey) -> Option<&str> {
        Some(&self.files.get(&file)?.path)
    }

    pub fn add_to_digest(&self, digest: &mut SetDigest) {
        for (file, record) in &self.files {
            digest.add_record("trash", (file.id, &record.path, record.deadline_ms));
        }
        self.names.add_to_digest(digest);
    }

    fn describe_file(&self, file: FileKey) -> TrashEntry {
        let record = &self.files[&file];
        let deadline_ms = record.deadline_ms.filter(|&time_ms| time_ms != UNSTARTED_MS);
        let remaining_ms = deadline_ms.map(|time_ms| time_ms.saturating_sub(self.clock_ms));
        TrashEntry {
            removal: Removal { file, revision: record.revision },
            path: record.path.to_string(),
            removed_unix_ms: record.unix_ms,
            ttl: remaining_ms.map_or(record.policy.retention, Duration::from_millis),
            summary: Default::default(),
        }
    }

    pub(crate) fn insert_file(&mut self, file: FileKey, record: Arc<RemovedFile>) {
        self.paths.insert((record.path.clone(), file));
        self.deadlines.extend(record.deadline_ms.map(|deadline_ms| (deadline_ms, file)));
        self.files.insert(file, record);
    }

    fn remove_file(&mut self, file: FileKey) -> Option<Arc<RemovedFile>> {
        let record = self.files.remove(&file)?;
        self.paths.remove(&(record.path.clone(), file));
        record.deadline_ms.map(|deadline_ms| self.deadlines.remove(&(deadline_ms, file)));
        Some(record)
    }

    fn update_file(&mut self, file: FileKey, update: impl FnOnce(&mut RemovedFile)) {
        let mut record = self.remove_file(file).expect("the file has a record");
        update(Arc::make_mut(&mut record));
        self.insert_file(file, record);
    }
}

impl RemovedFile {
    fn needs_tag(&self) -> bool {
        self.deadline_ms.is_none() && !self.policy.all_files
    }
}

impl Namespace {
    pub fn get_trash_policy(&self, location: &Location) -> Result<TrashPolicy> {
        let inode = self.tree.get_inode(location)?;
        require_directory(&inode, location).map(|()| self.find_trash_policy(inode.id))
    }

    pub(crate) fn find_trash_policy(&self, directory: InodeId) -> TrashPolicy {
        let mut directories = self.tree.iter_directories(directory);
        directories.find_map(|id| self.trash.policies.get(&id)).copied().unwrap_or_default()
    }

    /// Returns the policy for the file `id` at the removal of its last `entry`. The policy of each of its
    /// recorded names also protects it.
    fn find_file_policy(&self, id: InodeId, entry: &EntryKey) -> TrashPolicy {
        let policy = self.find_trash_policy(entry.directory);
        self.trash.names.iter_policies(id).fold(policy, |policy, other| TrashPolicy {
            retention: policy.retention.max(other.retention),
            all_files: policy.all_files || other.all_files,
        })
    }

    pub(crate) fn set_trash_policy(
        &mut self,
        location: &Location,
        policy: Option<TrashPolicy>,
    ) -> Result<Inode> {
        let inode = self.tree.get_inode(location)?;
        require_directory(&inode, location)?;
        let policies = self.trash.policies.alter(|_| policy, inode.id);
        require!(
            policies.len() <= MAX_POLICY_COUNT,
            "the limit of {MAX_POLICY_COUNT} trash policies is reached"
        );
        self.trash.policies = policies;
        Ok(inode)
    }

    /// Records that `file` has lost `entry`, which was its last one.
    pub(crate) fn record_removal(
        &mut self,
        file: FileKey,
        entry: &EntryKey,
        context: ChangeContext,
    ) {
        let mut policy = self.find_file_policy(file.id.into(), entry);
        if context.is_legacy() || policy.retention.is_zero() {
            return;
        }
        policy.all_files |= context.trashes_untagged_file;
        self.insert_trash_record(file, entry, policy, context);
    }

    /// Puts a file that has a history but no inode into the trash, and returns its path there. Its
    /// mode and owner are unknown, so only the superuser may read it.
    pub(crate) fn trash_unknown_file(&mut self, file: FileKey, context: ChangeContext) -> String {
        let entry = EntryKey::new(InodeId::ROOT, &format!("recovered-{}", file.id));
        let inode = Inode::new(file.id.into(), EntryKind::File(file), context.unix_ms);
        self.tree.insert_removed_file(Inode { mode: 0o600, ..inode }, &entry, context);
        let retention = self.find_trash_policy(InodeId::ROOT).retention;
        let retention = retention.max(TrashPolicy::default().retention);
        self.insert_trash_record(file, &entry, TrashPolicy { retention, all_files: true }, context);
        self.delete_files([file]);
        self.tree.build_path(&entry)
    }

    fn insert_trash_record(
        &mut self,
        file: FileKey,
        entry: &EntryKey,
        mut policy: TrashPolicy,
        context: ChangeContext,
    ) {
        let path = self.tree.build_path(entry);
        let is_current = context.feature_level >= 5;
        let is_staged =
            is_current && path.split('/').any(|name| find_lock_file_name(name).is_some());
        let parents = self
            .tree
            .describe_parents(entry)
            .map(|parent| (if is_current { parent.get_mode() } else { parent.mode }, parent.owner));
        policy.all_files &= !is_temporary_name(&entry.name) && !is_staged;
        let record = RemovedFile {
            path: path.into(),
            parents: parents.collect(),
            is_replaced: is_current && self.tree.find_child(entry).is_some(),
            revision: context.revision,
            unix_ms: context.unix_ms,
            policy,
            deadline_ms: None,
        };
        self.trash.insert_file(file, Arc::new(record));
    }

    /// Returns the intent that replaces the deletion of `file`, if it has a record.
    pub(crate) fn build_trash_intent(&self, file: FileKey) -> Option<Intent> {
        let is_recorded = self.trash.files.contains_key(&file);
        is_recorded.then(|| Intent::Trash(self.build_trash_request(file, false)))
    }

    /// Returns the request that must precede the end of the [`Intent::Release`] of a held file.
    pub fn build_release_request(&self, file: FileKey) -> Option<TrashHistory> {
        let is_released = self.intents.get(&file) == Some(&Intent::Release);
        (is_released && self.holds.is_held(file)).then(|| self.build_trash_request(file, true))
    }

    fn build_trash_request(&self, file: FileKey, is_held: bool) -> TrashHistory {
        let record = self.trash.files.get(&file);
        TrashHistory {
            file,
            revision: self.tree.get_revision(),
            keeps_untagged: record.is_some_and(|record| !record.needs_tag()),
            is_replaced: record.is_some_and(|record| record.is_replaced),
            is_held,
        }
    }

    /// From feature level 5, the intent of a held file stays until `is_kept` has the answer to
    /// [`Self::build_release_request`], because a hold may have arrived since the leader's check.
    pub(crate) fn finish_release(
        &mut self,
        file: FileKey,
        is_kept: Option<bool>,
        feature_level: u32,
    ) {
        let needs_answer = feature_level >= 5 && is_kept.is_none() && self.holds.is_held(file);
        if self.intents.get(&file) != Some(&Intent::Release) || needs_answer {
            return;
        }
        self.intents.remove(&file);
        if is_kept == Some(true) && self.trash.files.contains_key(&file) {
            self.trash.update_file(file, |record| record.policy.all_files = true);
        }
        if !self.holds.retain_file(file) {
            self.delete_files([file]);
        }
    }

    pub(crate) fn finish_trashing(&mut self, request: TrashHistory, is_kept: bool) {
        let file = request.file;
        if self.intents.get(&file) != Some(&Intent::Trash(request)) {
            return;
        }
        self.intents.remove(&file);
        if is_kept {
            self.trash.update_file(file, |record| record.deadline_ms = Some(UNSTARTED_MS));
        } else {
            self.trash.remove_file(file);
            self.tree.discard_inode(file.id.into());
        }
    }

    /// Advances the clock, and handles a bounded number of due deadlines.
    pub(crate) fn expire_trash(&mut self, elapsed: Duration) {
        let clock_ms = self.trash.clock_ms + elapsed.as_millis() as u64;
        self.trash.clock_ms = clock_ms;
        self.trash.names.expire_records(clock_ms);
        let deadlines = self.trash.deadlines.iter().copied();
        let deadlines = deadlines.take_while(|&(deadline_ms, _)| deadline_ms <= clock_ms);
        for (deadline_ms, file) in Vec::from_iter(deadlines.take(MAX_TRASH_PAGE_LENGTH)) {
            if deadline_ms != UNSTARTED_MS {
                self.purge_file(file);
                continue;
            }
            self.trash.update_file(file, |record| {
                record.deadline_ms = Some(compute_deadline_ms(record.policy, clock_ms));
            });
        }
    }

    /// Deletes the files that are still in the trash for these removals, and are not being restored.
    pub(crate) fn purge_files(&mut self, removals: &[Removal]) -> Result<()> {
        let count = removals.len();
        require!(
            count <= MAX_TRASH_PAGE_LENGTH,
            "{count} files exceed the limit of {MAX_TRASH_PAGE_LENGTH}"
        );
        for &Removal { file, revision } in removals {
            if self.trash.files.get(&file).is_some_and(|record| record.revision == revision)
                && !matches!(self.intents.get(&file), Some(Intent::Restore(_)))
            {
                self.purge_file(file);
            }
        }
        Ok(())
    }

    pub(crate) fn purge_file(&mut self, file: FileKey) {
        self.trash.remove_file(file);
        let is_held = match self.intents.get(&file) {
            Some(intent) => *intent == Intent::Release,
            None => self.holds.retain_file(file),
        };
        if !is_held {
            self.delete_files([file]);
        }
    }
}

fn compute_deadline_ms(policy: TrashPolicy, clock_ms: u64) -> u64 {
    let retention_ms = policy.retention.as_nanos().div_ceil(1_000_000);
    clock_ms.saturating_add(retention_ms.try_into().unwrap_or(u64::MAX))
}
