//! The removal of a directory with all its entries, in commands of bounded size.
//!
//! Each step removes the first leaves of the tree, exactly as `Remove` requests of the same caller
//! would. The last step records the result of the request, so any leader can continue.

use std::collections::BTreeSet;

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeOptions, EntryKey, Inode, LinkPolicy, Location, NamespaceChange,
};
use piecelog_proto::{InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

use crate::tree::ChangeContext;
use crate::{ChangeProgress, Namespace, RecordedRevisions};

const MAX_ENTRIES_PER_STEP: usize = 256;
/// The removal of an entry visits all its ancestors. From feature level 5, a step ends once their
/// number exceeds this.
const MAX_ANCESTORS_PER_STEP: usize = 16 * MAX_ENTRIES_PER_STEP;
const MAX_TREE_REMOVAL_COUNT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeRemoval {
    directory: Inode,
    /// The path of `directory` at the start.
    path: String,
    options: ChangeOptions,
    /// The inodes of the last step. The leader waits for their intents and caches before the next one.
    pub pending_inodes: Vec<InodeId>,
}

impl Namespace {
    pub(crate) fn begin_tree_removal(
        &mut self,
        request_id: u128,
        location: &Location,
        options: ChangeOptions,
    ) -> Result<ChangeProgress> {
        let directory = self.tree.get_entry_inode(location)?;
        let entry = self.tree.get_entry(directory.id);
        let entry = entry
            .ok_or_else(|| format_error!(InvalidArgument, "cannot remove the root directory"))?;
        require!(
            self.tree_removals.len() < MAX_TREE_REMOVAL_COUNT,
            "the limit of {MAX_TREE_REMOVAL_COUNT} running removals of trees is reached"
        );
        let path = self.tree.build_path(entry);
        let options = ChangeOptions { preconditions: Vec::new(), ..options };
        let removal = TreeRemoval { directory, path, options, pending_inodes: Vec::new() };
        self.tree_removals.insert(request_id, removal);
        Ok(ChangeProgress::RemovingTree)
    }

    /// Returns [`ChangeProgress::Announced`] if the next step needs that announcement to be recorded.
    pub(crate) fn continue_tree_removal(
        &mut self,
        request_id: u128,
        recorded: &RecordedRevisions,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Option<ChangeProgress> {
        let mut removal = self.tree_removals.remove(&request_id)?;
        let result = match self.remove_leaves(&mut removal, recorded, map, context) {
            Ok(None) => Ok(removal.directory.into()),
            Ok(progress) => {
                self.tree_removals.insert(request_id, removal);
                return progress;
            }
            Err(error) => Err(error),
        };
        self.results.record_result(request_id, result, context);
        None
    }

    /// Returns `None` once the directory no longer exists.
    fn remove_leaves(
        &mut self,
        TreeRemoval { directory, path, options, pending_inodes }: &mut TreeRemoval,
        recorded: &RecordedRevisions,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<Option<ChangeProgress>> {
        let Some(top_entry) = self.tree.get_entry(directory.id).cloned() else { return Ok(None) };
        if self.tree.build_path(&top_entry) != *path {
            return Err(format_error!(Conflict, "{path:?} was renamed during its removal"));
        }
        pending_inodes.clear();
        let (mut checked_parent, mut checked_directories) = (None, BTreeSet::new());
        let mut ancestor_count = 0;
        while pending_inodes.len() < MAX_ENTRIES_PER_STEP
            && (ancestor_count < MAX_ANCESTORS_PER_STEP || context.feature_level < 5)
        {
            let leaf = self.tree.find_first_leaf(directory.id);
            // The result must follow the intents of all files.
            if leaf.is_none() && !pending_inodes.is_empty() {
                break;
            }
            let parent = leaf
                .map(|leaf| leaf.directory)
                .filter(|&id| checked_parent.replace(id) != Some(id));
            if let Some(parent) = parent {
                self.check_listings(directory.id, parent, options)?;
            }
            // A directory that cannot be removed for its tags or settings keeps its entries too.
            for id in parent.into_iter().flat_map(|id| self.tree.iter_directories(id)) {
                if !checked_directories.insert(id) {
                    break;
                }
                self.protect_directory(id, options, context)?;
                if id == directory.id {
                    break;
                }
            }
            let entry = leaf.unwrap_or(&top_entry);
            ancestor_count += self.tree.iter_directories(entry.directory).count();
            let request = ChangeNamespace {
                request_id: 0,
                known_result_count: 0,
                change: self.build_removal(entry)?,
                options: options.clone(),
                leases: Vec::new(),
            };
            match self.apply_change(request, recorded, map, context)? {
                ChangeProgress::Applied(applied) if applied.inode.id == directory.id => {
                    return Ok(None);
                }
                ChangeProgress::Applied(applied) => pending_inodes.push(applied.inode.id),
                ChangeProgress::Pending { file } => {
                    pending_inodes.push(file.id.into());
                    break;
                }
                progress => return Ok(Some(progress)),
            }
        }
        Ok(Some(ChangeProgress::RemovingTree))
    }

    /// Fails if the directory `id` could not be removed even if it were empty.
    fn protect_directory(
        &self,
        id: InodeId,
        options: &ChangeOptions,
        context: ChangeContext,
    ) -> Result<()> {
        let check_removal = |removal| {
            self.protect_tagged_trees(&removal, context.feature_level)?;
            self.protect_directory_settings(&removal, options, context)
        };
        let entry = self.tree.get_entry(id).expect("the directory is not the root");
        let location = Location::from_name(entry.directory, &entry.name)?;
        // A path costs as much as its depth, so only an error gets one.
        check_removal(NamespaceChange::Remove { location })
            .or_else(|_| check_removal(self.build_removal(entry)?))
    }

    /// Fails unless the caller may list each directory from `top` down to `parent`. It must precede
    /// every error that names an entry of those directories.
    fn check_listings(&self, top: InodeId, parent: InodeId, options: &ChangeOptions) -> Result<()> {
        let Some(scope) = options.caller.as_ref().and_then(|caller| caller.scope.as_ref()) else {
            return Ok(());
        };
        let mut scoped = self.tree.restrict(scope);
        let descendants = self.tree.iter_directories(parent).take_while(|&id| id != top);
        let mut directories = Vec::from_iter(descendants.chain([top])).into_iter().rev();
        match directories.find(|&id| !scoped.is_listable(&self.tree.get_existing_inode(id))) {
            None => Ok(()),
            Some(id) => {
                let entry = self.tree.get_entry(id).expect("the directory is not the root");
                let path = self.tree.build_path(entry);
                Err(format_error!(PermissionDenied, "the token may not list {path:?}"))
            }
        }
    }

    /// Names `entry` by its path, for the message of an error, unless that is too long.
    fn build_removal(&self, entry: &EntryKey) -> Result<NamespaceChange> {
        let location = Location::parse(&self.tree.build_path(entry))
            .or_else(|_| Location::from_name(entry.directory, &entry.name))?;
        Ok(NamespaceChange::Remove { location: Location { links: LinkPolicy::Never, ..location } })
    }
}
