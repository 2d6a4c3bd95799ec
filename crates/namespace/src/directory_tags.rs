//! The trees of directory tags.
//!
//! Each version from 1 to `last_version` belongs to a published tree or a draft, or has *ended*. The
//! leader tells every log group which versions have ended, so no hold outlives its tree.

mod attempts;
mod chunks;
mod ended_names;
mod losses;
mod queries;
mod restricted;
mod selection_times;
mod selectors;
mod tagged_paths;

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::digest::SetDigest;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::{FileId, InodeId, Version};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

pub use self::attempts::{Attempt, AttemptId, TagCommand};
pub(crate) use self::chunks::ChunkId;
use self::chunks::ChunkTable;
pub use self::chunks::{Chunk, TreeCapture};
use self::ended_names::EndedNames;
pub use self::restricted::{ChunkIndex, ScopedTags};
use self::selection_times::RemovalTimes;
use self::tagged_paths::TaggedPaths;
use crate::tree::ChangeContext;

/// A clone takes constant time. A snapshot stores `trees` and `chunks` separately, in chunks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectoryTags {
    #[serde(skip)]
    pub(crate) trees: OrdMap<TreeKey, StoredTree>,
    #[serde(skip)]
    pub(crate) chunks: ChunkTable,
    /// The next three fields are indexes of `trees`.
    #[serde(skip)]
    names: OrdMap<(InodeId, Arc<str>), Version>,
    #[serde(skip)]
    deadlines: OrdSet<(u64, TreeKey)>,
    #[serde(skip)]
    entry_count: u64,
    attempts: OrdMap<AttemptId, Attempt>,
    /// The IDs of the requests in `attempts`.
    pending_requests: OrdSet<u128>,
    last_attempt_id: AttemptId,
    last_chunk_id: ChunkId,
    last_version: Version,
    ended_versions: Arc<RangeInclusiveSet<u64>>,
    #[serde(default)]
    ended_names: EndedNames,
    #[serde(default)]
    paths: TaggedPaths,
    /// Increases whenever an attempt ends.
    finished_attempt_count: u64,
    /// The time for which the group has had a leader, which only commands about tags advance.
    clock_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredTree {
    /// `None` once the tag has been moved to another tree.
    name: Option<Arc<str>>,
    deadline_ms: Option<u64>,
    created_unix_ms: u64,
    entry_count: u64,
    /// In the order of their keys.
    chunk_ids: Arc<[ChunkId]>,
    /// The files whose versions a recovery has lost.
    #[serde(default)]
    lost_files: OrdSet<FileId>,
    /// Whether its path and name have selected another tree before. Set from feature level 5, like the next.
    #[serde(default)]
    has_reused_name: bool,
    /// The removed tags between this tree and the next one of its directory.
    #[serde(default)]
    later_removals: RemovalTimes,
}

impl DirectoryTags {
    pub fn get_clock_ms(&self) -> u64 {
        self.clock_ms
    }

    /// Returns the time at which a tag or an attempt expires next.
    pub fn find_next_deadline_ms(&self) -> Option<u64> {
        let attempts = self.attempts.values().filter_map(Attempt::find_deadline_ms);
        attempts.chain(self.deadlines.get_min().map(|&(deadline_ms, _)| deadline_ms)).min()
    }

    pub fn ended_versions(&self) -> &Arc<RangeInclusiveSet<u64>> {
        &self.ended_versions
    }

    pub fn count_finished_attempts(&self) -> u64 {
        self.finished_attempt_count
    }

    pub fn add_to_digest(&self, digest: &mut SetDigest) {
        for (key, tree) in &self.trees {
            let fields =
                (key.directory, key.version, &tree.name, tree.deadline_ms, &tree.chunk_ids);
            digest.add_record("tagged tree", fields);
            for id in &tree.lost_files {
                digest.add_record("lost version", (key.version, id));
            }
        }
    }

    /// Returns the memory of the entries of all trees and drafts.
    pub fn count_stored_bytes(&self) -> u64 {
        self.chunks.byte_count
    }

    /// Ends all attempts, and the `count` versions that lost commands may have used.
    pub(crate) fn skip_versions(&mut self, count: u64) {
        self.discard_drafts();
        self.attempts.clear();
        self.pending_requests.clear();
        let first_version = self.last_version.next();
        self.last_version.0 += count;
        self.end_versions(first_version.0..=self.last_version.0);
    }

    /// The leader then begins another draft of each attempt.
    pub(crate) fn discard_drafts(&mut self) {
        for id in Vec::from_iter(self.attempts.keys().copied()) {
            let draft = self.attempts[&id].draft.take();
            self.discard_draft(draft);
        }
    }

    /// Adds a tree that already has the references to its chunks.
    fn insert_tree(&mut self, key: TreeKey, tree: StoredTree) {
        self.names.extend(tree.name.clone().map(|name| ((key.directory, name), key.version)));
        self.deadlines.extend(tree.deadline_ms.map(|deadline_ms| (deadline_ms, key)));
        self.entry_count += tree.entry_count;
        self.trees.insert(key, tree);
    }

    /// Reverses [`Self::insert_tree`].
    fn take_tree(&mut self, key: TreeKey) -> StoredTree {
        let tree = self.trees.remove(&key).expect("the tree exists");
        tree.name.clone().map(|name| self.names.remove(&(key.directory, name)));
        tree.deadline_ms.map(|deadline_ms| self.deadlines.remove(&(deadline_ms, key)));
        self.entry_count -= tree.entry_count;
        tree
    }

    fn remove_tree(&mut self, key: TreeKey, context: ChangeContext) {
        self.record_removal_time(key, context);
        let tree = self.take_tree(key);
        if let Some(name) = tree.name.filter(|_| context.feature_level < 5) {
            self.ended_names.insert_name(key.directory, name);
        }
        self.end_tree(key.version, tree.chunk_ids.iter());
    }

    fn end_tree<'a>(&mut self, version: Version, chunk_ids: impl Iterator<Item = &'a ChunkId>) {
        chunk_ids.for_each(|&id| self.chunks.remove_reference(id));
        self.end_versions(version.0..=version.0);
    }

    fn end_versions(&mut self, versions: RangeInclusive<u64>) {
        if !versions.is_empty() {
            Arc::make_mut(&mut self.ended_versions).insert(versions);
        }
    }

    fn find_named_tree(&self, directory: InodeId, name: &str) -> Option<TreeKey> {
        Some(TreeKey { directory, version: *self.names.get(&(directory, name.into()))? })
    }

    fn iter_directory_trees(
        &self,
        directory: InodeId,
        min_version: Version,
    ) -> impl DoubleEndedIterator<Item = (&TreeKey, &StoredTree)> {
        let [first, last] =
            [min_version, Version(u64::MAX)].map(|version| TreeKey { directory, version });
        self.trees.range(first..=last)
    }

    pub(crate) fn restore_trees(&mut self, trees: Vec<(TreeKey, StoredTree)>) {
        trees.into_iter().for_each(|(key, tree)| self.insert_tree(key, tree));
    }

    /// Describes a contradiction in a restored state, which would make a later command panic.
    pub(crate) fn validate(&self) -> Result<(), String> {
        let drafts = self.attempts.values().filter_map(|attempt| attempt.draft.as_ref());
        let tree_ids = self.trees.values().flat_map(|tree| tree.chunk_ids.iter());
        self.chunks.validate(tree_ids.chain(drafts.flat_map(|draft| &draft.chunk_ids)))?;
        let keys =
            self.names.iter().map(|(&(directory, _), &version)| TreeKey { directory, version });
        let mut keys = keys.chain(self.deadlines.iter().map(|&(_, key)| key));
        match keys.find(|key| !self.trees.contains_key(key)) {
            Some(key) => Err(format!("{key:?} is indexed but not stored")),
            None => Ok(()),
        }
    }
}
