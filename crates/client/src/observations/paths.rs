//! The paths that a client has looked up, listed or changed.

use std::hash::BuildHasher;
use std::path::Path;

use piecelog_proto::namespace::{EntryKind, NamespaceChange};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Error, ErrorKind};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::{ENTRY_BYTES, LogicalTime, MAX_TABLE_BYTES};
use crate::DirectoryEntry;

/// The size of an entry of `ancestor_times`, with the spare capacity of its table.
const ANCESTOR_BYTES: usize = 24;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum PathState {
    Present(EntryKind),
    Absent,
    /// Overlapping calls disagreed, or an error may have concerned this path.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Observation {
    state: PathState,
    /// The latest start and end of the calls that saw the path.
    start_time: LogicalTime,
    end_time: LogicalTime,
    /// When all paths below this one were last seen to be removed or replaced.
    subtree_change_time: LogicalTime,
    /// When this directory was last listed.
    listing_time: LogicalTime,
    /// The `listing_time` of the last listing that contained this path.
    listed_time: LogicalTime,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ObservedPaths {
    by_path: FxHashMap<Box<str>, Observation>,
    /// When a call for a descendant last showed that a path was no file, by the hash of that path.
    ancestor_times: FxHashMap<u64, LogicalTime>,
    byte_count: usize,
    discard_time: LogicalTime,
    clock: LogicalTime,
}

impl ObservedPaths {
    /// Returns the `start_time` of a call that is about to be sent.
    pub(crate) fn begin_call(&mut self) -> LogicalTime {
        self.clock.advance()
    }

    /// Returns whether a stale answer agrees with everything that was recorded.
    pub(crate) fn permits_answer(&self, path: &StorePath, kind: EntryKind) -> bool {
        let own = self.by_path.get(path.as_str());
        if own.is_some_and(|own| own.state != PathState::Present(kind)) {
            return false;
        }
        let start_time = own.map(|own| own.start_time).unwrap_or_default();
        let ancestor_time = self.ancestor_times.get(&FxBuildHasher.hash_one(path.as_str()));
        if kind != EntryKind::Directory && ancestor_time.is_some_and(|&time| time > start_time) {
            return false;
        }
        // The time at which the child of the current ancestor was last known to exist.
        let mut child_time = start_time.max(own.map(|own| own.listed_time).unwrap_or_default());
        for ancestor in list_ancestors(path.as_str()) {
            let ancestor = self.by_path.get(ancestor).copied().unwrap_or_default();
            if ancestor.subtree_change_time > start_time || ancestor.listing_time > child_time {
                return false;
            }
            child_time = start_time.max(ancestor.start_time).max(ancestor.listed_time);
        }
        start_time >= self.discard_time
    }

    pub(crate) fn record_lookup(
        &mut self,
        path: &StorePath,
        result: Result<EntryKind, &Error>,
        start_time: LogicalTime,
    ) {
        let state = match result.map_err(|error| error.kind) {
            Ok(kind) => PathState::Present(kind),
            Err(ErrorKind::NotFound | ErrorKind::NotADirectory) => PathState::Absent,
            Err(_) => return,
        };
        if !result.is_err_and(|error| error.kind == ErrorKind::NotADirectory) {
            self.record_ancestors(path.as_str());
        }
        self.record_state(path.as_str(), state, start_time);
    }

    pub(crate) fn record_listing(
        &mut self,
        directory: &StorePath,
        entries: &[DirectoryEntry],
        start_time: LogicalTime,
    ) {
        let (directory, listing_time) = (directory.as_str(), self.clock.advance());
        self.record_ancestors(directory);
        // The entries come first, because `record_state` compares them with the previous listing.
        for entry in entries {
            let path = format!("{}/{}", directory.trim_end_matches('/'), entry.name);
            let state = PathState::Present(entry.kind);
            self.record_state(&path, state, start_time).listed_time = listing_time;
        }
        let state = PathState::Present(EntryKind::Directory);
        self.record_state(directory, state, start_time).listing_time = listing_time;
    }

    /// `kind` is that of the entry which `change` created, moved or removed.
    pub(crate) fn record_change(
        &mut self,
        change: &NamespaceChange,
        kind: EntryKind,
        start_time: LogicalTime,
    ) {
        let state = PathState::Present(kind);
        match change {
            NamespaceChange::Rename { source, target, .. } => {
                // An overlapping call may already have seen a later change below `target`.
                let moved_entries = if kind == EntryKind::Directory && self.clock == start_time {
                    self.list_descendants(source)
                } else {
                    Vec::new()
                };
                if source != target {
                    self.record_state(source.as_str(), PathState::Absent, start_time);
                }
                let observation = self.record_state(target.as_str(), state, start_time);
                observation.subtree_change_time = observation.end_time;
                let move_time = self.begin_call();
                for (suffix, kind) in moved_entries {
                    let path = format!("{}/{suffix}", target.as_str());
                    self.record_state(&path, PathState::Present(kind), move_time);
                }
            }
            NamespaceChange::Remove { path } => {
                self.record_state(path.as_str(), PathState::Absent, start_time);
            }
            // The new entry has no descendants.
            NamespaceChange::CreateDirectory { path, exist_ok: false }
            | NamespaceChange::CreateOwned { path, .. } => {
                let observation = self.record_state(path.as_str(), state, start_time);
                observation.subtree_change_time = observation.end_time;
            }
            NamespaceChange::CreateFile { path, .. }
            | NamespaceChange::CreateDirectory { path, .. }
            | NamespaceChange::CloneFile { target: path, .. }
            | NamespaceChange::SetAttributes { path, .. }
            | NamespaceChange::SetOwner { path, .. } => {
                self.record_state(path.as_str(), state, start_time);
            }
            // The result does not tell the name of the backup.
            NamespaceChange::LinkBackup { .. } => {}
        }
        match change {
            NamespaceChange::Rename { source, target, .. } => {
                self.record_ancestors(source.as_str());
                self.record_ancestors(target.as_str());
            }
            NamespaceChange::Remove { path }
            | NamespaceChange::CreateFile { path, .. }
            | NamespaceChange::CreateDirectory { path, .. }
            | NamespaceChange::CreateOwned { path, .. }
            | NamespaceChange::CloneFile { target: path, .. }
            | NamespaceChange::SetAttributes { path, .. }
            | NamespaceChange::SetOwner { path, .. }
            | NamespaceChange::LinkBackup { path, .. } => self.record_ancestors(path.as_str()),
        }
    }

    /// Records that the entry which `change` names may be absent, or of another type.
    pub(crate) fn record_failed_change(
        &mut self,
        change: &NamespaceChange,
        error_kind: ErrorKind,
        start_time: LogicalTime,
    ) {
        let (path, state) = match (change, error_kind) {
            (
                NamespaceChange::Rename { target: path, .. }
                | NamespaceChange::CreateFile { path, .. },
                ErrorKind::IsADirectory,
            )
            | (
                NamespaceChange::Rename { target: path, .. } | NamespaceChange::Remove { path },
                ErrorKind::DirectoryNotEmpty,
            ) => (path, PathState::Present(EntryKind::Directory)),
            // The error can also concern a precondition, or the target of a rename.
            (
                NamespaceChange::Rename { source: path, .. }
                | NamespaceChange::Remove { path }
                | NamespaceChange::CreateFile { path, .. }
                | NamespaceChange::CreateDirectory { path, .. }
                | NamespaceChange::CreateOwned { path, .. }
                | NamespaceChange::SetAttributes { path, .. }
                | NamespaceChange::SetOwner { path, .. },
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::IsADirectory,
            ) => (path, PathState::Unknown),
            _ => return,
        };
        if error_kind != ErrorKind::NotADirectory {
            self.record_ancestors(path.as_str());
        }
        self.record_state(path.as_str(), state, start_time);
    }

    /// From now on, a path needs a majority until it has been seen again.
    pub(super) fn discard_entries(&mut self) {
        let now = self.clock.advance();
        *self = Self { discard_time: now, clock: now, ..Self::default() };
    }

    /// Returns the relative path and kind of each entry that is known to be below `directory`.
    fn list_descendants(&self, directory: &StorePath) -> Vec<(String, EntryKind)> {
        let descendants = self.by_path.iter().filter_map(|(path, observation)| {
            let suffix = path.strip_prefix(directory.as_str())?.strip_prefix('/')?;
            let PathState::Present(kind) = observation.state else { return None };
            let path = StorePath::parse(path).ok()?;
            self.permits_answer(&path, kind).then(|| (suffix.to_owned(), kind))
        });
        descendants.collect()
    }

    fn record_state(
        &mut self,
        path: &str,
        state: PathState,
        start_time: LogicalTime,
    ) -> &mut Observation {
        if self.byte_count > MAX_TABLE_BYTES {
            self.discard_entries();
        }
        let parent = list_ancestors(path).next().and_then(|parent| self.by_path.get(parent));
        let parent_listing_time = parent.map(|parent| parent.listing_time).unwrap_or_default();
        let observation = self.by_path.entry(path.into()).or_insert_with(|| {
            self.byte_count += ENTRY_BYTES + path.len();
            Observation::default()
        });
        // A listing has lacked the path, so its former descendants are gone.
        if parent_listing_time > observation.start_time.max(observation.listed_time) {
            observation.subtree_change_time =
                observation.subtree_change_time.max(parent_listing_time);
        }
        let is_ambiguous = observation.end_time > start_time && observation.state != state;
        observation.state = if is_ambiguous { PathState::Unknown } else { state };
        observation.start_time = observation.start_time.max(start_time);
        observation.end_time = self.clock.advance();
        if state != PathState::Present(EntryKind::Directory) {
            observation.subtree_change_time = observation.end_time;
        }
        observation
    }

    /// Records that no ancestor of `path` is a file.
    fn record_ancestors(&mut self, path: &str) {
        let end_time = self.clock.advance();
        for ancestor in list_ancestors(path) {
            if self.ancestor_times.insert(FxBuildHasher.hash_one(ancestor), end_time).is_none() {
                self.byte_count += ANCESTOR_BYTES;
            }
        }
    }
}

fn list_ancestors(path: &str) -> impl Iterator<Item = &str> {
    Path::new(path).ancestors().skip(1).filter_map(Path::to_str)
}

#[cfg(test)]
mod tests {
    use piecelog_proto::{FileId, FileKey, GroupId};

    use super::*;

    fn build_kind(id: u64) -> EntryKind {
        EntryKind::File(FileKey { group: GroupId(1), id: FileId(id) })
    }

    fn parse_path(path: &str) -> StorePath {
        StorePath::parse(path).unwrap()
    }

    fn record_file(paths: &mut ObservedPaths, path: &str, id: u64) {
        let start_time = paths.begin_call();
        paths.record_lookup(&parse_path(path), Ok(build_kind(id)), start_time);
    }

    fn permits_file(paths: &ObservedPaths, path: &str, id: u64) -> bool {
        paths.permits_answer(&parse_path(path), build_kind(id))
    }

    #[test]
    fn a_directory_rename_invalidates_both_subtrees_and_overlapping_lookups() {
        let mut paths = ObservedPaths::default();
        record_file(&mut paths, "/new/grid", 1);
        let (lookup_time, rename_time) = (paths.begin_call(), paths.begin_call());
        let (source, target) = (parse_path("/old"), parse_path("/new"));
        let change = NamespaceChange::Rename { source, target, replace: true };
        paths.record_change(&change, EntryKind::Directory, rename_time);
        paths.record_lookup(&parse_path("/old/grid"), Ok(build_kind(2)), lookup_time);
        assert!(!permits_file(&paths, "/old/grid", 2) && !permits_file(&paths, "/new/grid", 1));
        record_file(&mut paths, "/new/grid", 2);
        assert!(permits_file(&paths, "/new/grid", 2) && permits_file(&paths, "/other", 3));
    }

    #[test]
    fn a_directory_rename_moves_the_known_descendants_unless_a_call_overlaps() {
        for has_overlap in [false, true] {
            let mut paths = ObservedPaths::default();
            record_file(&mut paths, "/old/grid", 1);
            record_file(&mut paths, "/older/wind", 2);
            let rename_time = paths.begin_call();
            if has_overlap {
                record_file(&mut paths, "/new/grid", 3);
            }
            let (source, target) = (parse_path("/old"), parse_path("/new"));
            let change = NamespaceChange::Rename { source, target, replace: false };
            paths.record_change(&change, EntryKind::Directory, rename_time);
            assert_eq!(permits_file(&paths, "/new/grid", 1), !has_overlap);
            assert!(!permits_file(&paths, "/old/grid", 1) && !permits_file(&paths, "/new/wind", 2));
        }
    }

    #[test]
    fn a_listing_excludes_the_names_that_it_lacks() {
        let mut paths = ObservedPaths::default();
        record_file(&mut paths, "/removed/grid", 1);
        let entries = [DirectoryEntry { name: "kept".into(), kind: EntryKind::Directory }];
        let start_time = paths.begin_call();
        paths.record_listing(&parse_path("/"), &entries, start_time);
        assert!(permits_file(&paths, "/kept/grid", 2) && !permits_file(&paths, "/removed/grid", 1));
    }

    #[test]
    fn a_directory_that_a_listing_lacked_has_none_of_its_former_entries() {
        for is_listed in [false, true] {
            let mut paths = ObservedPaths::default();
            let entries = [DirectoryEntry { name: "run".into(), kind: EntryKind::Directory }];
            let start_time = paths.begin_call();
            paths.record_listing(&parse_path("/"), &[], start_time);
            let start_time = paths.begin_call();
            if is_listed {
                paths.record_listing(&parse_path("/"), &entries, start_time);
            } else {
                let change = NamespaceChange::Remove { path: parse_path("/run") };
                paths.record_failed_change(&change, ErrorKind::DirectoryNotEmpty, start_time);
            }
            assert!(!permits_file(&paths, "/run/grid", 1));
            record_file(&mut paths, "/run/grid", 2);
            let start_time = paths.begin_call();
            paths.record_listing(&parse_path("/"), &entries, start_time);
            assert!(permits_file(&paths, "/run/grid", 2));
        }
    }

    #[test]
    fn an_ancestor_of_a_present_path_is_no_file() {
        let mut paths = ObservedPaths::default();
        record_file(&mut paths, "/seen", 1);
        for directory in ["/seen", "/unseen"] {
            record_file(&mut paths, &format!("{directory}/run/part"), 2);
            assert!(!permits_file(&paths, directory, 1));
            assert!(permits_file(&paths, &format!("{directory}/run/part"), 2));
        }
        assert!(permits_file(&paths, "/unseen/other", 3));
        record_file(&mut paths, "/seen", 4);
        assert!(permits_file(&paths, "/seen", 4));
    }

    #[test]
    fn an_ancestor_of_a_missing_or_removed_path_is_no_file() {
        let mut paths = ObservedPaths::default();
        let start_time = paths.begin_call();
        let change = NamespaceChange::Remove { path: parse_path("/removed/part") };
        paths.record_change(&change, build_kind(2), start_time);
        for (path, kind) in
            [("/missing/part", ErrorKind::NotFound), ("/file/part", ErrorKind::NotADirectory)]
        {
            paths.record_lookup(&parse_path(path), Err(&Error::new(kind, "")), start_time);
        }
        assert!(!permits_file(&paths, "/removed", 1) && !permits_file(&paths, "/missing", 1));
        assert!(permits_file(&paths, "/file", 1));
    }

    #[test]
    fn ancestors_use_little_of_the_memory_limit() {
        let mut paths = ObservedPaths::default();
        for id in 0..30_000 {
            record_file(&mut paths, &format!("/runs/{id}/output/final/state/grid"), id);
        }
        assert!(permits_file(&paths, "/runs/0/output/final/state/grid", 0));
    }

    #[test]
    #[should_panic(expected = "the error has shown that /run is a file")]
    fn an_error_about_an_ancestor_excludes_its_other_descendants() {
        let mut paths = ObservedPaths::default();
        let start_time = paths.begin_call();
        let change = NamespaceChange::Remove { path: parse_path("/run/other") };
        paths.record_failed_change(&change, ErrorKind::NotADirectory, start_time);
        assert!(!permits_file(&paths, "/run/grid", 1), "the error has shown that /run is a file");
    }

    #[test]
    fn overlapping_lookups_that_disagree_permit_neither_answer() {
        let mut paths = ObservedPaths::default();
        let start_time = paths.begin_call();
        record_file(&mut paths, "/grid", 2);
        paths.record_lookup(&parse_path("/grid"), Ok(build_kind(1)), start_time);
        assert!(!permits_file(&paths, "/grid", 1) && !permits_file(&paths, "/grid", 2));
    }

    #[test]
    fn the_memory_limit_permits_no_outdated_answer() {
        let mut paths = ObservedPaths::default();
        (0..200_000).for_each(|id| record_file(&mut paths, &format!("/{id}"), id));
        assert!(paths.by_path.len() <= MAX_TABLE_BYTES / ENTRY_BYTES);
        assert!(!permits_file(&paths, "/0", 7) && permits_file(&paths, "/199999", 199_999));
    }
}
