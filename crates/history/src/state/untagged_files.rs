//! Lets the root group release a replaced file without racing against a new tag.

use piecelog_proto::publication::{FindUntaggedFiles, MAX_PAGE_ITEMS, UntaggedFile};
use piecelog_proto::{FileKey, Result, format_error};

use super::LogState;
use crate::file::{CLOSED_TAG_REVISION, File};

impl LogState {
    pub fn find_untagged_files(&self, request: &FindUntaggedFiles) -> Result<Vec<UntaggedFile>> {
        let file_count = request.files.len();
        if file_count > MAX_PAGE_ITEMS {
            return Err(format_error!(
                InvalidArgument,
                "{file_count} files exceed the limit of {MAX_PAGE_ITEMS}"
            ));
        }
        let untagged_files = request.files.iter().filter_map(|&id| {
            let tag_revision = match self.get_file(id) {
                Ok(file) => file.tags.is_empty().then_some(file.tags.revision)?,
                Err(_) => CLOSED_TAG_REVISION,
            };
            Some(UntaggedFile { file: FileKey { group: self.group, id }, tag_revision })
        });
        Ok(untagged_files.collect())
    }

    /// Fails with `Conflict` if the file may have been tagged since `tag_revision`.
    pub fn check_untagged(&self, UntaggedFile { file, tag_revision }: UntaggedFile) -> Result<()> {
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
