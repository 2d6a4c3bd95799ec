//! Since when a selector has selected its tree. The mount gives that time to `make`, which would miss
//! a new tag whose files are older than its target.

use piecelog_proto::Version;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::log::VersionSelector;

use super::DirectoryTags;
use crate::tree::ChangeContext;

impl DirectoryTags {
    /// Must precede the removal of the tree `key`, after which a pattern may select an earlier one.
    pub(super) fn record_removal_time(&mut self, key: TreeKey, context: ChangeContext) {
        let first = TreeKey { version: Version(0), ..key };
        let previous = self.trees.range(first..key).next_back().map(|(&key, _)| key);
        let Some(previous) = previous.filter(|_| context.feature_level >= 5) else { return };
        // No pattern selects a tree without a name, but it may have recorded a later removal.
        let tree = &self.trees[&key];
        let unix_ms =
            if tree.name.is_some() { context.unix_ms } else { tree.later_removal_unix_ms };
        let time = &mut self.trees[&previous].later_removal_unix_ms;
        *time = unix_ms.max(*time);
    }

    /// Returns a time since which `selector` has selected the tree `key`, or `None` if it is a version,
    /// or a name that no other tree has had.
    pub(super) fn find_selection_unix_ms(
        &self,
        key: TreeKey,
        selector: &VersionSelector,
    ) -> Option<u64> {
        let tree = &self.trees[&key];
        match selector {
            VersionSelector::Number(_) => None,
            VersionSelector::Tag(name) if !name.contains('*') => {
                tree.has_reused_name.then_some(tree.created_unix_ms)
            }
            _ => {
                let trees = self.iter_directory_trees(key.directory, key.version);
                trees
                    .map(|(_, tree)| tree.later_removal_unix_ms)
                    .chain([tree.created_unix_ms])
                    .max()
            }
        }
    }
}
