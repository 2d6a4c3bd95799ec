//! Lists the files that retain a version, including the deleted ones that a pin keeps.

use piecelog_proto::file_listing::{ListStoredFiles, ListStoredPieces, StoredFiles};
use piecelog_proto::reclamation::LivePieces;
use piecelog_proto::{FileId, Result};

use super::{LogState, describe_absent_file};
use crate::file::File;

impl LogState {
    pub fn list_stored_files(&self, request: &ListStoredFiles) -> Result<StoredFiles> {
        let mut files = self.files.range(request.start..=FileId(u64::MAX));
        let page = (files.by_ref().take(self.count_files_per_page()))
            .filter(|(_, file)| has_retained_version(file))
            .map(|(id, file)| {
                (id, (!file.is_deleted && !file.is_trashed).then(|| file.get_status()))
            });
        Ok(StoredFiles { files: page.collect(), next_start: files.next().map(|(id, _)| id) })
    }

    pub fn list_stored_pieces(&self, request: &ListStoredPieces) -> Result<LivePieces> {
        let id = request.file.id;
        let file = self.files.get(&id).filter(|file| has_retained_version(file));
        file.ok_or_else(|| describe_absent_file(id))?;
        Ok(self.list_file_pieces(id..=id, request.cursor))
    }
}

fn has_retained_version(file: &File) -> bool {
    !file.is_deleted || file.versions.has_holds()
}
