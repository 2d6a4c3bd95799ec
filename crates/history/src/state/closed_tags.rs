//! Replays the command with which formats 2 and 3 made a replaced file refuse new tags.

use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::{Result, format_error};

use super::LogState;
use crate::file::{CLOSED_TAG_REVISION, File};

impl LogState {
    /// Fails with `Conflict` if the file may have been tagged since `tag_revision`.
    fn check_untagged(&self, UntaggedFile { file, tag_revision }: UntaggedFile) -> Result<()> {
        let revision = self.get_tag_revision(file.id).unwrap_or(CLOSED_TAG_REVISION);
        if [tag_revision, CLOSED_TAG_REVISION].contains(&revision) {
            return Ok(());
        }
        Err(format_error!(Conflict, "the tag revision is {revision}; expected {tag_revision}"))
    }

    pub(super) fn close_tags(&mut self, request: UntaggedFile) -> Result<()> {
        self.check_untagged(request)?;
        self.update_stored_file(request.file.id, File::close_tags);
        Ok(())
    }
}
