//! The names of the directory tags that have ended last.
//!
//! A reader such as Zarr takes an absent file for an empty one, so a path through such a name must give
//! another error than a path that never existed.

use std::sync::Arc;

use imbl::Vector;
use piecelog_proto::InodeId;
use piecelog_proto::publication::TagPattern;
use serde::{Deserialize, Serialize};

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
