//! The quotas of directories: their limits and their numbers of entries.
//!
//! No rename or link crosses the boundary of a quota, so the account of a file changes only when a quota
//! is set or removed. The directory is then *unassigned*, until the leader has told the log groups the
//! account of each file below it, and has counted its entries.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use imbl::OrdMap;
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::{EntryKey, Inode, Location, NamespaceChange};
use piecelog_proto::quota::{ListQuotas, QuotaLimits, QuotaStatus};
use piecelog_proto::{FileKey, InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

use super::{ChangeContext, DirectoryTree, require_directory};
use crate::find_file_key;

const MAX_QUOTA_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quotas {
    by_directory: OrdMap<InodeId, Quota>,
    /// The inodes at or below which a file may have an outdated account, with the revision of the cause.
    unassigned_inodes: OrdMap<InodeId, u64>,
    /// The removed directories to which files may still be charged, each with the account that
    /// enclosed it. They are unassigned. It is empty below feature level 5.
    #[serde(default)]
    removed_accounts: OrdMap<InodeId, InodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Quota {
    limits: QuotaLimits,
    /// Until the directory is first assigned, it counts only the changes since the quota was set.
    entry_count: i64,
}

/// What the leader has found for an unassigned inode, in one state of the tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AssignmentResult {
    inode: InodeId,
    revision: u64,
    /// The number of the entries that the quota of `inode` had not counted.
    missing_entry_count: i64,
}

impl DirectoryTree {
    /// Returns the nearest directory with a quota that is `id` or lies above it.
    pub fn find_account(&self, id: InodeId) -> Option<InodeId> {
        self.iter_quotas(id).next().map(|(directory, _)| directory)
    }

    /// Returns the innermost account of the entries of `file`, or of its former entry.
    pub(crate) fn find_file_account(&self, file: FileKey) -> Option<InodeId> {
        let accounts = self.iter_parents(file.id.into()).filter_map(|id| self.find_account(id));
        accounts.max_by_key(|&account| (self.iter_quotas(account).count(), account))
    }

    /// Iterates over the directories of the entries of the inode `id`. For a removed file, that is the
    /// innermost directory of its former path that still exists.
    fn iter_parents(&self, id: InodeId) -> impl Iterator<Item = InodeId> {
        let former_parent = self.iter_former_parents(id).find(|id| self.inodes.contains_key(id));
        self.iter_entries(id).map(|entry| entry.directory).chain(former_parent)
    }

    fn iter_former_parents(&self, id: InodeId) -> impl Iterator<Item = InodeId> {
        let entry = self.former_entries.get(&id);
        entry.into_iter().flat_map(|entry| &entry.parents).map(|parent| parent.id)
    }

    /// Returns whether the inode `id` is `directory`, lies below it, or was removed from there.
    pub(crate) fn is_in_directory(&self, id: InodeId, directory: InodeId) -> bool {
        let ancestors = self.iter_parents(id).flat_map(|id| self.iter_directories(id));
        ancestors.chain([id]).any(|ancestor| ancestor == directory)
    }

    pub(crate) fn find_limits(&self, directory: InodeId) -> Option<QuotaLimits> {
        Some(self.quotas.by_directory.get(&directory)?.limits)
    }

    /// Returns whether an inode has names in different accounts, which only a new quota can cause.
    /// The call visits all hard links.
    pub fn has_links_across_quotas(&self) -> bool {
        let find_account = |entry: &EntryKey| self.find_account(entry.directory);
        let mut entries = self.further_entries.iter().take_while(|_| self.has_quotas());
        entries.any(|(id, entry)| self.get_entry(*id).and_then(find_account) != find_account(entry))
    }

    /// Fails if a new quota at `location` would give a file names in two quotas that are not nested,
    /// because a file has only one account. The call visits all hard links.
    pub fn check_new_quota(&self, location: &Location) -> Result<()> {
        let directory = self.get_inode(location).ok().filter(Inode::is_directory);
        let directory = directory.filter(|inode| self.find_limits(inode.id).is_none());
        let Some(Inode { id: directory, .. }) = directory.filter(|_| self.has_quotas()) else {
            return Ok(());
        };
        let ancestors = BTreeSet::from_iter(self.iter_directories(directory));
        let is_inside =
            |entry: &&EntryKey| self.iter_directories(entry.directory).any(|id| id == directory);
        let files = BTreeSet::from_iter(self.further_entries.iter().map(|&(id, _)| id));
        for id in files.into_iter().filter(|&id| find_file_key(id).is_some()) {
            let Some(inner_entry) = self.iter_entries(id).find(is_inside) else { continue };
            for entry in self.iter_entries(id).filter(|entry| !is_inside(entry)) {
                let account = self.find_account(entry.directory);
                if let Some(account) = account.filter(|account| !ancestors.contains(account)) {
                    let [inner_path, path] =
                        [inner_entry, entry].map(|entry| self.build_path(entry));
                    return Err(format_error!(
                        CrossQuota,
                        "{location} cannot have a quota, because {inner_path:?} is a hard link of \
                         {path:?} in the quota of {:?}; replace one of them with a clone",
                        self.describe_path(account)
                    ));
                }
            }
        }
        Ok(())
    }

    pub fn has_quotas(&self) -> bool {
        !self.quotas.by_directory.is_empty()
    }

    /// Iterates over the quotas that limit what lies in the inode `id`, from the innermost.
    pub fn iter_quotas(&self, id: InodeId) -> impl Iterator<Item = (InodeId, QuotaLimits)> {
        let quotas = &self.quotas.by_directory;
        let accounts = successors(Some(id), |id| self.quotas.removed_accounts.get(id).copied());
        let directories =
            (!quotas.is_empty()).then(|| self.iter_directories(accounts.last().unwrap_or(id)));
        let directories = directories.into_iter().flatten();
        directories.filter_map(|directory| Some((directory, quotas.get(&directory)?.limits)))
    }

    /// Returns the quotas in the order of their paths, without their used bytes.
    pub fn list_quotas(&self, request: &ListQuotas) -> Result<Vec<QuotaStatus>> {
        let id = self.get_inode(&request.location)?.id;
        let is_descendant = |&directory: &InodeId| {
            self.iter_directories(directory).skip(1).any(|ancestor| ancestor == id)
        };
        let candidates =
            self.quotas.by_directory.keys().take_while(|_| request.includes_descendants);
        let directories = self.iter_quotas(id).map(|(directory, _)| directory);
        let directories = directories.chain(candidates.copied().filter(is_descendant));
        let mut quotas = Vec::from_iter(directories.map(|directory| {
            let Quota { limits, entry_count } = self.quotas.by_directory[&directory];
            let (path, file_count) = (self.describe_path(directory), entry_count.max(0) as u64);
            QuotaStatus { directory, path, limits, used_bytes: 0, file_count }
        }));
        quotas.sort_by(|left, right| left.path.cmp(&right.path));
        Ok(quotas)
    }

    pub fn describe_path(&self, directory: InodeId) -> String {
        self.get_entry(directory).map_or_else(|| "/".into(), |entry| self.build_path(entry))
    }

    /// Adds the bytes of each account to every quota that limits it.
    pub fn sum_by_quota(
        &self,
        accounts: impl Iterator<Item = (InodeId, u128)>,
    ) -> BTreeMap<InodeId, u128> {
        let mut sums = BTreeMap::new();
        for (account, byte_count) in accounts {
            for (directory, _) in self.iter_quotas(account) {
                *sums.entry(directory).or_default() += byte_count;
            }
        }
        sums
    }

    pub fn add_quotas_to_digest(&self, digest: &mut SetDigest) {
        for (directory, Quota { limits, entry_count }) in &self.quotas.by_directory {
            digest
                .add_record("quota", (directory, limits.max_bytes, limits.max_files, entry_count));
        }
    }

    pub fn has_unassigned_inodes(&self) -> bool {
        !self.quotas.unassigned_inodes.is_empty()
    }

    pub fn has_unassigned_inodes_in(&self, directory: InodeId) -> bool {
        self.is_unassigned(directory)
            || self.quotas.unassigned_inodes.keys().any(|&id| self.is_in_directory(id, directory))
    }

    pub(crate) fn is_unassigned(&self, id: InodeId) -> bool {
        self.quotas.unassigned_inodes.contains_key(&id)
    }

    pub(crate) fn iter_unassigned_files(&self) -> impl Iterator<Item = FileKey> {
        self.quotas.unassigned_inodes.keys().filter_map(|&id| find_file_key(id))
    }

    /// See [`crate::Namespace::plan_assignments`].
    pub(crate) fn plan_assignments(
        &self,
        max_count: usize,
        removed_files: impl Iterator<Item = FileKey>,
    ) -> (BTreeMap<FileKey, Option<InodeId>>, Vec<AssignmentResult>) {
        let mut accounts = BTreeMap::new();
        let mut add_file = |inode: Inode| {
            if let Some(file) = inode.get_file().filter(|_| inode.link_count > 0) {
                accounts.entry(file).or_insert_with(|| self.find_file_account(file));
            }
        };
        let inodes = self.quotas.unassigned_inodes.iter().take(max_count);
        let results = Vec::from_iter(inodes.map(|(&inode, &revision)| {
            self.get_inode(&inode.into()).into_iter().for_each(&mut add_file);
            let entry_count = self.iter_subtree(inode).map(|(_, inode, _)| add_file(inode)).count();
            let quota = self.quotas.by_directory.get(&inode);
            let missing_entry_count =
                quota.map_or(0, |quota| entry_count as i64 - quota.entry_count);
            AssignmentResult { inode, revision, missing_entry_count }
        }));
        let visited_inodes = BTreeSet::from_iter(results.iter().map(|result| result.inode));
        for file in removed_files {
            let id = file.id.into();
            let ancestors = self.iter_parents(id).flat_map(|id| self.iter_directories(id));
            let mut inodes = ancestors.chain(self.iter_former_parents(id)).chain([id]);
            if inodes.any(|id| visited_inodes.contains(&id)) {
                accounts.insert(file, self.find_file_account(file));
            }
        }
        (accounts, results)
    }

    pub(crate) fn finish_assignment(&mut self, result: AssignmentResult) {
        let Quotas { by_directory, unassigned_inodes, removed_accounts } = &mut self.quotas;
        if unassigned_inodes.get(&result.inode) == Some(&result.revision) {
            unassigned_inodes.remove(&result.inode);
            removed_accounts.remove(&result.inode);
            if let Some(quota) = by_directory.get_mut(&result.inode) {
                quota.entry_count += result.missing_entry_count;
            }
        }
    }

    pub(crate) fn set_quota(
        &mut self,
        location: &Location,
        limits: Option<QuotaLimits>,
        context: ChangeContext,
    ) -> Result<Inode> {
        let inode = self.get_inode(location)?;
        require_directory(&inode, location)?;
        let quotas = &mut self.quotas.by_directory;
        if let Some(limits) = limits {
            require!(
                quotas.len() < MAX_QUOTA_COUNT || quotas.contains_key(&inode.id),
                "the limit of {MAX_QUOTA_COUNT} quotas is reached"
            );
            quotas.entry(inode.id).or_default().limits = limits;
        } else if quotas.remove(&inode.id).is_none() {
            return Err(format_error!(NotFound, "directory {location} has no quota"));
        }
        self.advance_revision(context);
        self.mark_unassigned(inode.id, context);
        Ok(inode)
    }

    /// Returns the account that a new file at `location` would have.
    pub(crate) fn find_new_account(&self, location: &Location) -> Option<InodeId> {
        if self.quotas.by_directory.is_empty() {
            return None;
        }
        let resolution = self.resolve_entry(location).ok()?;
        match resolution.missing_names.is_empty() {
            true => self.find_account(resolution.entry?.directory),
            false => self.find_account(resolution.inode.id),
        }
    }

    /// Returns whether a file that was charged to `account` for `location` must be charged again. Its
    /// size has not been checked against the quotas that `location` has now.
    pub(crate) fn is_outdated_account(
        &self,
        location: &Location,
        account: Option<InodeId>,
        context: ChangeContext,
    ) -> bool {
        context.feature_level >= 5
            && self.find_new_account(location).is_some_and(|current| Some(current) != account)
    }

    pub(crate) fn mark_unassigned(&mut self, id: InodeId, context: ChangeContext) {
        self.quotas.unassigned_inodes.insert(id, context.revision);
    }

    /// Fails if `change` would exceed a limit of files, or cross the boundary of a quota. It may succeed
    /// for a change that fails for another reason.
    pub(crate) fn check_quotas(
        &self,
        change: &NamespaceChange,
        context: ChangeContext,
    ) -> Result<()> {
        match change {
            _ if self.quotas.by_directory.is_empty() => Ok(()),
            NamespaceChange::CreateFile { location, .. }
            | NamespaceChange::CreateDirectory { location, .. }
            | NamespaceChange::CreateSymbolicLink { location, .. }
            | NamespaceChange::CreateSpecial { location, .. }
            | NamespaceChange::CloneFile { target: location, .. }
            | NamespaceChange::RestoreFile { target: location, .. } => {
                self.check_entry_limits(location, 0)
            }
            NamespaceChange::Link { source, .. } | NamespaceChange::Rename { source, .. }
                if context.feature_level >= 5 && self.get_entry_inode(source).is_err() =>
            {
                Ok(())
            }
            NamespaceChange::Link { source, target } => {
                self.require_same_account(source, target)?;
                self.check_entry_limits(target, 0)
            }
            NamespaceChange::Rename { source, target, .. }
            | NamespaceChange::Exchange { source, target } => {
                self.require_same_account(source, target)?;
                self.check_entry_limits(target, 1)
            }
            _ => Ok(()),
        }
    }

    /// Fails if the missing names of `location`, less `freed_count`, exceed a limit of files.
    pub(crate) fn check_entry_limits(&self, location: &Location, freed_count: usize) -> Result<()> {
        let has_quotas = !self.quotas.by_directory.is_empty();
        let Some(Ok(resolution)) = has_quotas.then(|| self.resolve_entry(location)) else {
            return Ok(());
        };
        let added_count = resolution.missing_names.len().saturating_sub(freed_count) as i64;
        for (directory, limits) in self.iter_quotas(resolution.inode.id).filter(|_| added_count > 0)
        {
            let entry_count = self.quotas.by_directory[&directory].entry_count;
            if let Some(max_files) = limits.max_files
                && i128::from(entry_count + added_count) > max_files.into()
            {
                let path = self.describe_path(directory);
                return Err(format_error!(
                    QuotaExceeded,
                    "{location} exceeds the quota of {path:?}, which has {entry_count} of {max_files} files"
                ));
            }
        }
        Ok(())
    }

    fn require_same_account(&self, source: &Location, target: &Location) -> Result<()> {
        let accounts = [source, target].map(|location| self.find_new_account(location));
        let is_linked =
            self.get_entry_inode(source).is_ok_and(|inode| self.get_entry(inode.id).is_some());
        if accounts[0] == accounts[1] || !is_linked || self.resolve_entry(target).is_err() {
            return Ok(());
        }
        let [source_quota, target_quota] = accounts.map(|account| match account {
            Some(directory) => format!("the quota of {:?}", self.describe_path(directory)),
            None => "no quota".into(),
        });
        Err(format_error!(
            CrossQuota,
            "{source} has {source_quota}, but {target} has {target_quota}; clone or copy it instead"
        ))
    }

    pub(super) fn count_quota_entry(&mut self, directory: InodeId, added_count: i64) {
        for (id, _) in Vec::from_iter(self.iter_quotas(directory)) {
            self.quotas.by_directory[&id].entry_count += added_count;
        }
    }

    /// Follows the removal of `entry` from the inode `id`, which may get another one.
    pub(super) fn record_quota_detachment(
        &mut self,
        id: InodeId,
        entry: &EntryKey,
        context: ChangeContext,
    ) {
        self.count_quota_entry(entry.directory, -1);
        // The inode may leave a directory before the leader has visited it.
        let is_unvisited = self.has_unassigned_inodes()
            && self.iter_directories(entry.directory).any(|id| self.is_unassigned(id));
        // Hard links that are older than a quota can cross its boundary.
        let has_other_account = self.get_entry(id).is_some_and(|other| {
            self.find_account(other.directory) != self.find_account(entry.directory)
        });
        if is_unvisited || has_other_account {
            self.mark_unassigned(id, context);
        }
    }

    /// Must precede the discarding of `inode`, which `parent` has contained. The removed files that are
    /// open keep counting toward the enclosing quotas.
    pub(super) fn record_account_removal(
        &mut self,
        inode: &Inode,
        parent: InodeId,
        context: ChangeContext,
    ) {
        if context.feature_level >= 5
            && inode.is_directory()
            && (self.find_limits(inode.id).is_some() || self.is_unassigned(inode.id))
            && let Some(account) = self.find_account(parent)
        {
            self.quotas.removed_accounts.insert(inode.id, account);
            self.mark_unassigned(inode.id, context);
        }
    }

    pub(super) fn discard_quota(&mut self, id: InodeId) {
        if !self.quotas.removed_accounts.contains_key(&id) {
            self.quotas.unassigned_inodes.remove(&id);
        }
        self.quotas.by_directory.remove(&id);
    }
}
