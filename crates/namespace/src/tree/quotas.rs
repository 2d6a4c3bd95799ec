//! The quotas of directories: their limits and their numbers of entries.
//!
//! No rename or link crosses the boundary of a quota, so the account of a file changes only when a quota
//! is set or removed. The directory is then *unassigned*, until the leader has told the log groups the
//! account of each file below it, and has counted its entries.

use std::collections::BTreeMap;

use imbl::OrdMap;
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::{EntryKey, Inode, Location, NamespaceChange};
use piecelog_proto::quota::{ListQuotas, QuotaLimits, QuotaStatus};
use piecelog_proto::{FileKey, InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

use super::{ChangeContext, DirectoryTree, require_directory};

const MAX_QUOTA_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quotas {
    by_directory: OrdMap<InodeId, Quota>,
    /// The inodes at or below which a file may have an outdated account, with the revision of the cause.
    unassigned_inodes: OrdMap<InodeId, u64>,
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

    /// A file with entries in several quotas is charged to one of them.
    pub(crate) fn find_file_account(&self, file: FileKey) -> Option<InodeId> {
        self.iter_entries(file.id.into())
            .filter_map(|entry| self.find_account(entry.directory))
            .max()
    }

    /// Iterates over the quotas that limit what lies in the inode `id`, from the innermost.
    pub fn iter_quotas(&self, id: InodeId) -> impl Iterator<Item = (InodeId, QuotaLimits)> {
        let quotas = &self.quotas.by_directory;
        let directories =
            (!quotas.is_empty()).then(|| self.iter_directories(id)).into_iter().flatten();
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

    pub fn is_unassigned(&self, id: InodeId) -> bool {
        self.quotas.unassigned_inodes.contains_key(&id)
    }

    /// Visits everything at and below up to `max_count` unassigned inodes, and returns the account of
    /// each file.
    pub fn plan_assignments(
        &self,
        max_count: usize,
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
        (accounts, results)
    }

    pub(crate) fn finish_assignment(&mut self, result: AssignmentResult) {
        let Quotas { by_directory, unassigned_inodes } = &mut self.quotas;
        if unassigned_inodes.get(&result.inode) == Some(&result.revision) {
            unassigned_inodes.remove(&result.inode);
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

    pub(crate) fn mark_unassigned(&mut self, id: InodeId, context: ChangeContext) {
        self.quotas.unassigned_inodes.insert(id, context.revision);
    }

    /// Fails if `change` would exceed a limit of files, or cross the boundary of a quota. It may succeed
    /// for a change that fails for another reason.
    pub(crate) fn check_quotas(&self, change: &NamespaceChange) -> Result<()> {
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

    pub(super) fn discard_quota(&mut self, id: InodeId) {
        self.quotas.unassigned_inodes.remove(&id);
        self.quotas.by_directory.remove(&id);
    }
}
