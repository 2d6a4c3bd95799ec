//! The files that count toward a quota although they have no path, or are about to count.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::{FileKey, GroupId, InodeId};

use crate::{AssignmentResult, Intent, Namespace};

impl Namespace {
    /// Visits everything at and below up to `max_count` unassigned inodes, and returns the account of
    /// each file, including the removed files that may be open.
    pub fn plan_assignments(
        &self,
        max_count: usize,
    ) -> (BTreeMap<FileKey, Option<InodeId>>, Vec<AssignmentResult>) {
        let releases = self.intents.iter().filter(|(_, intent)| **intent == Intent::Release);
        let removed_files = self.holds.list_unlinked_files().chain(releases.map(|(&file, _)| file));
        self.tree.plan_assignments(max_count, removed_files)
    }

    /// Returns the files that have lost a name, and that `groups` may still count toward a quota of
    /// `account`.
    pub fn list_removed_files(&self, account: InodeId, groups: &BTreeSet<GroupId>) -> Vec<FileKey> {
        let quotas =
            self.tree.iter_quotas(account).filter(|(_, limits)| limits.max_bytes.is_some());
        let Some((directory, _)) = quotas.last() else { return Vec::new() };
        let intents = groups.iter().flat_map(|&group| self.list_intents(group));
        let files = intents.map(|(&file, _)| file).filter(|&file| self.is_departing(file));
        // The directory of a file whose deletion has begun is no longer known.
        let files = files.chain(self.holds.list_unlinked_files()).filter(|&file| {
            matches!(self.find_intent(file), Some(Intent::Delete { .. }))
                || self.tree.is_in_directory(file.id.into(), directory)
        });
        let files = files.chain(self.tree.iter_unassigned_files());
        files.filter(|file| groups.contains(&file.group)).collect()
    }

    /// Returns whether the log group of `file` is about to delete or trash it, unless it is held.
    pub fn is_departing(&self, file: FileKey) -> bool {
        match self.find_intent(file) {
            Some(Intent::Release | Intent::Trash(_)) => true,
            // The deletion of a range waits for a reconciliation.
            Some(&Intent::Delete { last_id }) => last_id == file.id,
            _ => false,
        }
    }

    /// Returns whether `file` leaves its account once a hold ends or an assignment finishes.
    pub fn may_depart(&self, file: FileKey) -> bool {
        self.holds.has_unlinked_file(file) || self.tree.is_unassigned(file.id.into())
    }

    /// Returns the files that a creation or a restoration is about to link below `directory`.
    pub fn list_arriving_files(&self, directory: InodeId) -> Vec<FileKey> {
        let arrives = |intent: &Intent| {
            let location = match intent {
                Intent::Create(creation) => &creation.location,
                Intent::Restore(restoration) => &restoration.target,
                _ => return false,
            };
            let account = self.tree.find_new_account(location);
            account.is_some_and(|account| self.tree.is_in_directory(account, directory))
        };
        self.intents.iter().filter(|(_, intent)| arrives(intent)).map(|(&file, _)| file).collect()
    }

    pub fn is_arriving(&self, file: FileKey) -> bool {
        matches!(self.find_intent(file), Some(Intent::Create(_) | Intent::Restore(_)))
    }
}
