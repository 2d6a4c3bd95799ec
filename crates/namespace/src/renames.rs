//! The renames that each log group must record. See [`piecelog_proto::log::RecordRename`].
//!
//! A change that takes a path from a file, which stays reachable, needs two commands. The first only
//! *announces* it, with a revision of its own. The second applies it, once the log groups of its files
//! have recorded that revision. A root replica that has reached the revision therefore either has the
//! change, or has the announcement and then refuses stale lookups of the path.

use std::collections::BTreeMap;

use imbl::OrdMap;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::namespace::{EntryKind, Inode, Location};
use piecelog_proto::{GroupId, InodeId};
use serde::{Deserialize, Serialize};

use crate::tree::{ChangeContext, FIRST_REVISION};
use crate::{ChangeProgress, Namespace};

/// The revision that each log group is known to have recorded.
pub type RecordedRevisions = BTreeMap<GroupId, u64>;

/// The revisions at which files have last gained or lost a path, other than with their history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RenameRevisions {
    /// The last rename of a directory, which may contain files of every group.
    directory_revision: u64,
    file_revisions: BTreeMap<GroupId, u64>,
    /// The inodes that may be about to lose a path, with the revisions that announced that.
    #[serde(default)]
    announcements: OrdMap<InodeId, u64>,
}

impl RenameRevisions {
    pub fn get_revision(&self, group: GroupId) -> u64 {
        let file_revision = self.file_revisions.get(&group).unwrap_or(&FIRST_REVISION);
        self.directory_revision.max(*file_revision)
    }

    pub fn find_last_announcement(&self) -> Option<u64> {
        self.announcements.values().copied().max()
    }

    pub(crate) fn record_rename(&mut self, kind: EntryKind, revision: u64) {
        match kind {
            _ if revision == FIRST_REVISION => {}
            EntryKind::File(file) => drop(self.file_revisions.insert(file.group, revision)),
            EntryKind::Directory => self.directory_revision = revision,
            EntryKind::SymbolicLink { .. } | EntryKind::Special(_) => {}
        }
    }

    pub(crate) fn withdraw_announcements(&mut self, last_revision: u64) {
        let announcements = std::mem::take(&mut self.announcements).into_iter();
        self.announcements = announcements.filter(|&(_, other)| other > last_revision).collect();
    }
}

impl Namespace {
    /// Returns whether a replica may resolve `location` without a majority. No log group records
    /// the change of a symbolic link.
    pub fn permits_stale_lookup(&self, location: &Location) -> bool {
        self.tree.list_visited_inodes(location).iter().all(|inode| {
            !inode.is_symbolic_link() && !self.renames.announcements.contains_key(&inode.id)
        })
    }

    /// Returns `None` if `inode` and `other` may lose a path now, which ends their announcements.
    /// Otherwise it announces that.
    pub(crate) fn announce_change(
        &mut self,
        inode: Inode,
        other: Option<Inode>,
        recorded: &RecordedRevisions,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Option<ChangeProgress> {
        let inodes = [inode].into_iter().chain(other);
        let is_recorded = |inode: Inode| {
            let revision = self.renames.announcements.get(&inode.id);
            let has_recorded = |group| revision.is_some() && recorded.get(&group) >= revision;
            // The first test spares the scan of a large directory, which has files of all groups.
            map.raft_groups.keys().all(|&group| group == GroupId::ROOT || has_recorded(group))
                || self.tree.iter_groups(inode).all(has_recorded)
        };
        if context.is_legacy() || inodes.clone().all(is_recorded) {
            for inode in inodes {
                self.renames.announcements.remove(&inode.id);
            }
            return None;
        }
        self.tree.advance_revision(context);
        for inode in inodes {
            self.renames.announcements.entry(inode.id).or_insert(context.revision);
            self.renames.record_rename(inode.kind, context.revision);
        }
        Some(ChangeProgress::Announced { inode, other })
    }
}
