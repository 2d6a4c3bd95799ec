//! Queries about the content and history of a file.
//!
//! They fail with `NotFound` for an absent file, `VersionNotFound` for a future version or an
//! unknown tag, and `VersionExpired` for a version that is no longer retained.

use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::limits::MAX_RESOLVE_RANGES;
use piecelog_proto::log::locks::{FindLockConflict, Lock};
use piecelog_proto::log::{FileStatus, VersionSelector};
use piecelog_proto::plan::ReadPlan;
use piecelog_proto::publication::{
    DiffPage, DiffVersions, ListTags, ListVersions, MAX_PAGE_ITEMS, ReachedVersion, TagPage,
    VersionSummary, WaitForVersion,
};
use piecelog_proto::{ByteRange, FileId, Result, Version, format_error};

use super::LogState;
use crate::index::{IndexView, PlanBuilder};

impl LogState {
    /// Returns a copy-on-write clone with only the file `id` and the sources of its pending clone.
    /// It answers the queries of this module without the state lock, and must not apply commands.
    pub fn isolate_file(&self, id: FileId) -> Self {
        let mut state = Self::new(self.group, self.context.options.clone());
        state.context.clock = self.context.clock;
        state.context.feature_level = self.context.feature_level;
        state.context.packs = self.context.packs.clone();
        let mut next_id = Some(id);
        while let Some((id, file)) = next_id.and_then(|id| Some((id, self.files.get(&id)?))) {
            next_id = file.index.get_clone_source().map(|(source, _)| source);
            state.insert_file(id, file.into_owned());
        }
        state
    }

    pub fn get_file_status(&self, file: FileId) -> Result<FileStatus> {
        Ok(self.get_file(file)?.get_status())
    }

    pub fn get_retention(&self, file: FileId) -> Result<RetentionPolicy> {
        Ok(self.get_file(file)?.versions.policy)
    }

    pub fn resolve_read(
        &self,
        file: FileId,
        selector: &VersionSelector,
        ranges: &[ByteRange],
    ) -> Result<ReadPlan> {
        ByteRange::validate_ascending(ranges, MAX_RESOLVE_RANGES)?;
        let file = self.get_readable_file(file, selector)?;
        let selected = file.select_version(selector)?;
        let builder = PlanBuilder::new(self.group, selected, &self.context);
        let view = IndexView { index: &file.index, sources: &self.list_clone_sources(&file) };
        Ok(builder.resolve_ranges(view, ranges))
    }

    /// Returns `None` while the request must go on waiting.
    pub fn find_reached_version(&self, request: &WaitForVersion) -> Result<Option<ReachedVersion>> {
        let file = self.get_file(request.file.id)?;
        let status = file.get_status();
        let version = match &request.selector {
            VersionSelector::Latest => Some(status.version),
            VersionSelector::Number(version) => Some(*version),
            VersionSelector::Tag(pattern) => {
                file.tags.find_version(pattern, request.min_version)?
            }
        };
        let reached =
            version.filter(|version| (request.min_version..=status.version).contains(version));
        reached.map_or(Ok(()), |version| file.versions.check_not_skipped(version))?;
        Ok(reached.map(|version| ReachedVersion { version, status }))
    }

    /// Returns false only if `request`, which had to wait at the tag `revision`, must go on waiting.
    pub fn may_end_wait(&self, request: &WaitForVersion, revision: u64) -> bool {
        match (&request.selector, self.get_file(request.file.id)) {
            (VersionSelector::Tag(pattern), Ok(file)) => {
                file.tags.may_have_new_match(pattern, revision)
            }
            _ => true,
        }
    }

    /// Returns a number that rises whenever a tag is added or a collective tag ends.
    pub fn get_tag_revision(&self, file: FileId) -> Result<u64> {
        Ok(self.get_file(file)?.tags.revision)
    }

    pub fn find_lock_conflict(&self, request: &FindLockConflict) -> Result<Option<Lock>> {
        Ok(self.get_file(request.file.id)?.locks.find_conflict(request.lease, &request.lock))
    }

    pub fn list_tags(&self, request: &ListTags) -> Result<TagPage> {
        let tags = &self.get_file(request.file.id)?.tags;
        Ok(tags.list_tags(request.start_after.as_deref(), self.context.clock.now_ms))
    }

    pub fn list_versions(&self, request: &ListVersions) -> Result<Vec<VersionSummary>> {
        let max_count = request.max_count as usize;
        if max_count > MAX_PAGE_ITEMS {
            return Err(format_error!(
                InvalidArgument,
                "max_count {max_count} exceeds the limit {MAX_PAGE_ITEMS}"
            ));
        }
        let end = request.before.unwrap_or(Version(u64::MAX));
        let newest = VersionSelector::Number(Version(end.0.saturating_sub(1)));
        let file = self.get_readable_file(request.file.id, &newest)?;
        let versions = (file.versions.iter_retained(end))
            .filter(|&(version, _)| !file.is_removed() || file.is_pinned(version));
        let summaries = versions.take(max_count).map(|(version, info)| VersionSummary {
            version,
            kind: info.kind,
            size: info.size,
            written_bytes: info.written_bytes,
            committed_unix_ms: info.committed_unix_ms,
            tags: file.tags.list_names(version),
            selected_unix_ms: request.tag.as_ref().map(|tag| file.tags.get_selection_unix_ms(tag)),
            hole_bytes: file.count_hole_bytes(info.size),
        });
        Ok(summaries.collect())
    }

    pub fn diff_versions(&self, request: &DiffVersions) -> Result<DiffPage> {
        self.get_readable_file(request.file.id, &VersionSelector::Number(request.old))?;
        let file =
            self.get_readable_file(request.file.id, &VersionSelector::Number(request.new))?;
        let versions = [request.old.min(request.new), request.old.max(request.new)];
        let old_size = file.versions.get_info(request.old)?.size;
        let new_size = file.versions.get_info(request.new)?.size;
        let common = ByteRange::new(request.start, old_size.min(new_size));
        let view = IndexView { index: &file.index, sources: &self.list_clone_sources(&file) };
        let mut page = view.diff_versions(versions, common, &self.context);
        let tail = ByteRange::new(common.end.max(request.start), old_size.max(new_size));
        if page.next_start.is_none() && !tail.is_empty() {
            let adjacent = page.ranges.pop_if(|last| last.end == tail.start);
            page.ranges.push(ByteRange::new(adjacent.unwrap_or(tail).start, tail.end));
        }
        Ok(page)
    }
}
