//! The two numbers by which a stale read tells whether this replica is recent enough.

use serde::{Deserialize, Serialize};

use super::LogState;
use crate::context::Context;
use crate::file::File;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    /// Increases whenever a tag of any file is added, moved or removed, from feature level 4.
    pub tag_revision: u64,
    /// The highest revision of any [`crate::Command::RecordRename`].
    pub rename_revision: u64,
}

impl LogState {
    pub fn get_revisions(&self) -> Revisions {
        self.context.revisions
    }

    pub(super) fn record_rename(&mut self, revision: u64) {
        let revisions = &mut self.context.revisions;
        revisions.rename_revision = revisions.rename_revision.max(revision);
    }
}

/// Applies `update` to `file`, and advances the tag revision and time if that changes the file's tags.
pub(super) fn track_tag_changes<T>(
    file: &mut File,
    context: &mut Context,
    update: impl FnOnce(&mut File, &mut Context) -> T,
) -> T {
    // An addition raises the file's own revision, and a removal lowers its count.
    let summarize_tags = |file: &File| (file.tags.revision, file.tags.count_tags());
    let old_summary = summarize_tags(file);
    let output = update(file, context);
    if summarize_tags(file) != old_summary && context.has_feature_level(4) {
        context.revisions.tag_revision += 1;
        file.tags.record_change_time(old_summary.0, context.clock.unix_ms);
    }
    output
}
