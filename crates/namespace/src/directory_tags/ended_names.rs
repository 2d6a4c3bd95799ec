//! The names of the directory tags that have ended last, below feature level 5.
//!
//! Replicas of format 4 keep only these names. At level 5, all replicas therefore derive their
//! [tagged paths](super::tagged_paths) from them and from the existing tags.

use std::sync::Arc;

use imbl::Vector;
use piecelog_proto::InodeId;
use piecelog_proto::publication::TagPattern;
use serde::{Deserialize, Serialize};

use crate::Namespace;

const MAX_NAME_COUNT: usize = 16_384;

/// From the oldest to the newest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EndedNames(Vector<(InodeId, Arc<str>)>);

impl EndedNames {
    pub fn insert_name(&mut self, directory: InodeId, name: Arc<str>) {
        self.0.push_back((directory, name));
        if self.0.len() > MAX_NAME_COUNT {
            self.0.pop_front();
        }
    }

    /// Returns the newest name of `directory` that matches `pattern`.
    pub fn find_name(&self, directory: InodeId, pattern: &str) -> Option<&str> {
        let pattern = TagPattern::new(pattern);
        let mut names = self.0.iter().rev();
        names.find(|(id, name)| *id == directory && pattern.matches(name)).map(|(_, name)| &**name)
    }
}

impl Namespace {
    /// Runs once, when the group reaches feature level 5.
    pub fn rebuild_tagged_paths(&mut self) {
        let tags = &mut self.directory_tags;
        tags.paths = Default::default();
        let (ended_names, last_version) =
            (std::mem::take(&mut tags.ended_names), tags.last_version);
        let trees = tags.trees.iter().map(|(key, tree)| (key.directory, tree.name.clone()));
        let ended_names =
            ended_names.0.into_iter().map(|(directory, name)| (directory, Some(name)));
        for (directory, name) in Vec::from_iter(ended_names.chain(trees)) {
            if self.tree.get_inode(&directory.into()).is_err() {
                continue;
            }
            // The directory of an ended version is unknown.
            self.record_selectors(directory, 1..=last_version.0);
            if let Some(name) = &name {
                self.record_selectors(directory, name..=name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_name_is_evicted_at_the_limit() {
        let (mut names, directory) = (EndedNames::default(), InodeId(2));
        for index in 0..=MAX_NAME_COUNT {
            names.insert_name(directory, format!("step-{index}").into());
        }
        assert_eq!(names.find_name(directory, "step-0"), None);
        assert_eq!(names.find_name(directory, "step-1"), Some("step-1"));
        assert_eq!(names.find_name(directory, "step-*"), Some("step-16384"));
        assert_eq!(names.find_name(InodeId(3), "step-*"), None);
    }
}
