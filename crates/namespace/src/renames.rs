//! The renames that each log group must record. See [`piecelog_proto::log::RecordRename`].

use std::collections::BTreeMap;

use piecelog_proto::GroupId;
use piecelog_proto::namespace::EntryKind;
use serde::{Deserialize, Serialize};

use crate::tree::FIRST_REVISION;

/// The revisions at which files have last gained or lost a path, other than with their history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RenameRevisions {
    /// The last rename of a directory, which may contain files of every group.
    directory_revision: u64,
    file_revisions: BTreeMap<GroupId, u64>,
}

impl RenameRevisions {
    pub fn get_revision(&self, group: GroupId) -> u64 {
        let file_revision = self.file_revisions.get(&group).unwrap_or(&FIRST_REVISION);
        self.directory_revision.max(*file_revision)
    }

    pub(crate) fn record_rename(&mut self, kind: EntryKind, revision: u64) {
        match kind {
            _ if revision == FIRST_REVISION => {}
            EntryKind::File(file) => drop(self.file_revisions.insert(file.group, revision)),
            EntryKind::Directory => self.directory_revision = revision,
        }
    }
}
