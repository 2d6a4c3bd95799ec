//! Since when a selector has selected its tree. The mount gives that time to `make`, which would miss
//! a new tag whose files are older than its target.

use std::collections::BTreeMap;

use piecelog_proto::Version;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::TagPattern;
use serde::{Deserialize, Serialize};

use super::DirectoryTags;
use crate::tree::ChangeContext;

const MAX_REMOVAL_COUNT: usize = 8;

/// When each tag name was last removed, in Unix milliseconds. Beyond `MAX_REMOVAL_COUNT` entries, the
/// two most similar names are replaced by their common prefix and `*`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RemovalTimes(BTreeMap<String, u64>);

impl RemovalTimes {
    fn add_removal(&mut self, name: String, unix_ms: u64) {
        let time = self.0.entry(name).or_default();
        *time = unix_ms.max(*time);
        if self.0.len() <= MAX_REMOVAL_COUNT {
            return;
        }
        let prefixes = self.0.keys().zip(self.0.keys().skip(1)).map(|(left, right)| {
            let pairs = left.chars().zip(right.chars()).take_while(|(left, right)| left == right);
            let prefix = String::from_iter(pairs.map(|(character, _)| character));
            (prefix, [left.clone(), right.clone()])
        });
        let (prefix, names) =
            prefixes.max_by_key(|(prefix, _)| prefix.len()).expect("there are several names");
        let unix_ms = names.iter().filter_map(|name| self.0.remove(name)).fold(0, u64::max);
        self.add_removal(prefix + "*", unix_ms);
    }

    /// Returns the time of the last removal of a name that may match `pattern`, or 0.
    fn find_removal_unix_ms(&self, pattern: &str) -> u64 {
        let start = pattern.split('*').next().unwrap_or_default();
        let may_match = |name: &str| match name.strip_suffix('*') {
            Some(prefix) => prefix.starts_with(start) || start.starts_with(prefix),
            None => TagPattern::new(pattern).matches(name),
        };
        self.0.iter().filter(|(name, _)| may_match(name)).map(|(_, &time)| time).fold(0, u64::max)
    }
}

impl DirectoryTags {
    /// Must precede the removal of the tree `key`, after which a pattern may select an earlier one.
    pub(super) fn record_removal_time(&mut self, key: TreeKey, context: ChangeContext) {
        let first = TreeKey { version: Version(0), ..key };
        let previous = self.trees.range(first..key).next_back().map(|(&key, _)| key);
        let Some(previous) = previous.filter(|_| context.feature_level >= 5) else { return };
        let tree = &self.trees[&key];
        let removal = tree.name.as_ref().map(|name| (name.to_string(), context.unix_ms));
        for (name, unix_ms) in tree.later_removals.0.clone().into_iter().chain(removal) {
            self.trees[&previous].later_removals.add_removal(name, unix_ms);
        }
    }

    /// Returns a time since which `selector` has selected the tree `key`, or `None` if it is a version,
    /// or a name that no other tree has had.
    pub(super) fn find_selection_unix_ms(
        &self,
        key: TreeKey,
        selector: &VersionSelector,
    ) -> Option<u64> {
        let tree = &self.trees[&key];
        let pattern = match selector {
            VersionSelector::Number(_) => return None,
            VersionSelector::Tag(name) if !name.contains('*') => {
                return tree.has_reused_name.then_some(tree.created_unix_ms);
            }
            VersionSelector::Tag(pattern) => pattern,
            VersionSelector::Latest => "*",
        };
        let trees = self.iter_directory_trees(key.directory, key.version);
        let times = trees.map(|(_, tree)| tree.later_removals.find_removal_unix_ms(pattern));
        times.chain([tree.created_unix_ms]).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_removals_keep_their_times_and_spare_other_prefixes() {
        let mut removals = RemovalTimes::default();
        removals.add_removal("step-2".into(), 1);
        for unix_ms in 2..1000 {
            let name = format!("{}-{unix_ms}", ["backup", "daily"][unix_ms as usize % 2]);
            removals.add_removal(name.clone(), unix_ms);
            assert!(removals.0.len() <= MAX_REMOVAL_COUNT);
            let patterns = ["*", &format!("{name}*"), &format!("*-{unix_ms}"), "step-*", "other*"];
            let times = patterns.map(|pattern| removals.find_removal_unix_ms(pattern));
            assert_eq!(times, [unix_ms, unix_ms, unix_ms, 1, 0]);
        }
    }
}
