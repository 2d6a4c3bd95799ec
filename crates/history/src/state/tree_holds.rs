//! The versions that the trees of directory tags hold. Like a pin, such a hold survives the deletion
//! of its file.

use std::ops::RangeInclusive;

use imbl::OrdMap;
use piecelog_proto::directory_tags::{MAX_HOLDS_PER_COMMAND, TaggedContent};
use piecelog_proto::{FileId, Result, RpcError, Version, format_error};
use rangemap::RangeInclusiveSet;
use triomphe::Arc;

use super::{LogState, describe_absent_file};

/// A clone takes constant time.
#[derive(Clone, Default)]
pub struct TreeHolds {
    /// By the version of the tree.
    pub(super) versions: OrdMap<(u64, FileId), Version>,
    /// The trees for which a delayed command must hold nothing.
    pub(super) ended_trees: Arc<RangeInclusiveSet<u64>>,
}

impl TreeHolds {
    /// Returns whether all of `trees` have ended, and hold nothing.
    pub fn is_released(&self, trees: &RangeInclusive<u64>) -> bool {
        self.ended_trees.gaps(trees).next().is_none() && self.iter_holds(trees).next().is_none()
    }

    /// Returns the sorted versions of the trees that hold `version` of `file`. It takes two lookups for
    /// each tree of the group.
    pub fn list_holding_trees(&self, file: FileId, version: Version) -> Vec<Version> {
        let find_tree = |tree: u64| Some(self.versions.range((tree, FileId(0))..).next()?.0.0);
        let trees = std::iter::successors(find_tree(0), |tree| find_tree(tree.checked_add(1)?));
        trees
            .filter(|&tree| self.versions.get(&(tree, file)) == Some(&version))
            .map(Version)
            .collect()
    }

    fn iter_holds(&self, trees: &RangeInclusive<u64>) -> impl Iterator<Item = (u64, FileId)> {
        let (holds, last_tree) = (self.versions.range((*trees.start(), FileId(0))..), *trees.end());
        holds.map(|(&key, _)| key).take_while(move |&(tree, _)| tree <= last_tree)
    }

    fn require_active_tree(&self, tree: Version) -> Result<()> {
        match self.ended_trees.contains(&tree.0) {
            true => Err(format_error!(Conflict, "the tree with version {tree} has ended")),
            false => Ok(()),
        }
    }
}

impl LogState {
    pub fn tree_holds(&self) -> &TreeHolds {
        &self.tree_holds
    }

    /// Returns whether only pins and trees retain `version` of `file`.
    pub fn is_only_held(&self, file: FileId, version: Version) -> bool {
        !self.tree_holds.versions.is_empty()
            && self.files.get(&file).is_some_and(|file| file.is_only_held(version))
    }

    pub fn is_superseded(&self, file: FileId, version: Version) -> bool {
        self.files.get(&file).is_some_and(|file| version < file.versions.get_latest())
    }

    pub fn has_tree_hold(&self, tree: Version, file: FileId) -> bool {
        self.tree_holds.versions.contains_key(&(tree.0, file))
    }

    /// Returns what [`crate::Command::HoldVersions`] has held, or `None` if `file` was deleted before.
    pub fn find_held_content(
        &self,
        tree: Version,
        file: FileId,
    ) -> Result<Option<TaggedContent>, RpcError> {
        self.tree_holds.require_active_tree(tree)?;
        let Some(&version) = self.tree_holds.versions.get(&(tree.0, file)) else {
            return self.get_file(file).map_or(Ok(None), |_| Err(RpcError::Delegated { file }));
        };
        Ok(Some(self.describe_content(file, version)?))
    }

    /// Fails unless `version` of the file, which may be removed, is retained.
    pub(super) fn describe_content(&self, id: FileId, version: Version) -> Result<TaggedContent> {
        let file = self.files.get(&id).ok_or_else(|| describe_absent_file(id))?;
        let info = file.versions.get_info(version)?;
        Ok(TaggedContent { version, size: info.size, committed_unix_ms: info.committed_unix_ms })
    }

    /// Makes `tree` active again, and hold `versions`, which must be retained.
    pub(super) fn restore_holds(
        &mut self,
        tree: Version,
        versions: impl Iterator<Item = (FileId, Version)>,
    ) {
        Arc::make_mut(&mut self.tree_holds.ended_trees).remove(tree.0..=tree.0);
        for (id, version) in versions {
            let replaced_version = self.tree_holds.versions.insert((tree.0, id), version);
            self.update_stored_file(id, |file, _| {
                file.versions.acquire_hold(version).expect("the version is retained");
                if let Some(version) = replaced_version {
                    file.release_hold(version);
                }
            });
        }
    }

    pub(super) fn hold_versions(&mut self, tree: Version, files: Vec<FileId>) -> Result<()> {
        self.tree_holds.require_active_tree(tree)?;
        for id in files {
            if self.has_tree_hold(tree, id) || self.find_delegation(id).is_some() {
                continue;
            }
            let hold = self.update_file(id, |file, _| {
                let version = file.versions.get_latest();
                file.versions.acquire_hold(version).map(|_| version)
            });
            self.tree_holds.versions.extend(hold.map(|version| ((tree.0, id), version)));
        }
        Ok(())
    }

    pub(super) fn end_trees(&mut self, trees: RangeInclusive<u64>) {
        if trees.is_empty() {
            return;
        }
        for key in Vec::from_iter(self.tree_holds.iter_holds(&trees).take(MAX_HOLDS_PER_COMMAND)) {
            let version = self.tree_holds.versions.remove(&key).expect("the hold is listed");
            self.update_stored_file(key.1, |file, _| file.release_hold(version));
        }
        Arc::make_mut(&mut self.tree_holds.ended_trees).insert(trees);
    }
}
