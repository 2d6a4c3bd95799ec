//! Clones, which depend on their source file until their copy is complete.

use std::borrow::Cow;

use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::{FileId, Result, Version, format_error};
use triomphe::Arc;

use super::LogState;
use crate::context::Context;
use crate::file::File;

impl LogState {
    pub(super) fn clone_file(
        &mut self,
        source: FileId,
        version: Version,
        target: FileId,
        retention: RetentionPolicy,
    ) -> Result<()> {
        if self.is_allocated(target) {
            return match self.get_file(target) {
                Err(_) if self.context.has_feature_level(5) => {
                    Err(format_error!(Conflict, "an earlier clone to file {target} has failed"))
                }
                result => result.map(drop),
            };
        }
        let file = (self
            .get_readable_file(source, &VersionSelector::Number(version))
            .map(Cow::into_owned))
        .and_then(|file| file.clone_version(source, version, retention, &mut self.context))
        .inspect_err(|_| self.delete_files(target..=target))?;
        self.get_stored_file_mut(source).versions.acquire_hold(version)?;
        self.insert_file(target, Arc::new(file));
        self.update_stored_file(target, File::advance_copies);
        Ok(())
    }

    /// Returns the `sources` of an `IndexView` of `file`.
    pub(super) fn list_clone_sources(&self, file: &File) -> Vec<Arc<File>> {
        let find_source = |file: &File| {
            let source = self.files.get(&file.index.get_clone_source()?.0);
            Some(source.expect("the source of a pending clone is held").into_owned())
        };
        std::iter::successors(find_source(file), |source| find_source(source)).collect()
    }

    /// Applies `update` to an unpacked file, and releases its source if that completes its clone.
    pub(super) fn update_with_sources<T>(
        &mut self,
        id: FileId,
        update: impl FnOnce(&mut File, &mut Context) -> T,
    ) -> T {
        self.context.changes.select_file(id);
        self.context.clone_sources = self.list_clone_sources(&self.files.unpacked[&id]);
        let file = Arc::make_mut(&mut self.files.unpacked[&id]);
        let source = file.index.get_clone_source();
        if let (Some((source_id, version)), Some(source_file)) =
            (source, self.context.clone_sources.first())
        {
            assert!(
                source_file.versions.is_held(version),
                "I5: version {version} of file {source_id} is not held for its pending clone {id}"
            );
        }
        let output = super::track_tag_changes(file, &mut self.context, update);
        self.context.clone_sources.clear();
        if let Some((source, version)) = source.xor(file.index.get_clone_source()) {
            self.release_clone_source(source, version);
        }
        output
    }

    fn release_clone_source(&mut self, source: FileId, version: Version) {
        if self.context.has_feature_level(1) {
            self.update_stored_file(source, |file, _| file.release_hold(version));
        } else {
            self.get_stored_file_mut(source).release_hold(version);
        }
    }

    /// Schedules no maintenance.
    pub(super) fn get_stored_file_mut(&mut self, id: FileId) -> &mut File {
        self.files.get_mut(&id).expect("the file is stored")
    }
}
