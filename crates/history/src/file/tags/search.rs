//! Finds the version that a tag name or pattern selects.

use std::ops::Bound;
use std::sync::Arc;

use piecelog_proto::publication::{TagPattern, validate_tag_pattern};
use piecelog_proto::{Result, Version};

use super::TagTable;

/// A waiter that has missed more additions than this searches all tags again.
const MAX_RECENT_NAME_COUNT: usize = 64;
/// An estimate tries a search of this many steps, and otherwise assumes that it visits all tags.
const TRIAL_STEP_COUNT: usize = 64;
/// The cost of one step of a search, in budget units.
const STEP_UNITS: usize = 4;

/// A search needs more steps than it was allowed.
#[derive(Debug)]
struct Unfinished;

impl TagTable {
    pub fn count_tags(&self) -> usize {
        self.by_name.len()
    }

    /// Returns the highest version of at least `min_version` with a tag that matches `pattern`.
    pub fn find_version(&self, pattern: &str, min_version: Version) -> Result<Option<Version>> {
        validate_tag_pattern(pattern)?;
        let result = self.search_tags(pattern, min_version, usize::MAX);
        Ok(result.expect("a search without a limit finishes"))
    }

    /// Estimates the budget units of [`Self::find_version`].
    pub fn estimate_search_units(&self, pattern: &str, min_version: Version) -> usize {
        let is_long = validate_tag_pattern(pattern).is_ok()
            && self.search_tags(pattern, min_version, TRIAL_STEP_COUNT).is_err();
        STEP_UNITS * if is_long { self.count_tags() } else { 1 }
    }

    /// Returns false only if no tag that matches `pattern` was added after `revision`.
    pub fn may_have_new_match(&self, pattern: &str, revision: u64) -> bool {
        if self.recent_names.front().is_none_or(|oldest| oldest.0 - 1 > revision) {
            return revision != self.revision;
        }
        let pattern = TagPattern::new(pattern);
        let mut added = self.recent_names.iter().rev().take_while(|added| added.0 > revision);
        added.any(|(_, name)| pattern.matches(name))
    }

    pub(super) fn record_addition(&mut self, name: Arc<str>) {
        self.revision += 1;
        if self.recent_names.len() == MAX_RECENT_NAME_COUNT {
            self.recent_names.pop_front();
        }
        self.recent_names.push_back((self.revision, name));
    }

    /// Alternates between two searches, of which either gives the answer: through all tags from the
    /// highest version, and through the names with the literal prefix of the pattern.
    fn search_tags(
        &self,
        pattern: &str,
        min_version: Version,
        max_step_count: usize,
    ) -> Result<Option<Version>, Unfinished> {
        let is_reached = |version: &Version| *version >= min_version;
        let Some((prefix, _)) = pattern.split_once('*') else {
            return Ok(self.by_name.get(pattern).map(|tag| tag.version).filter(is_reached));
        };
        let pattern = TagPattern::new(pattern);
        let mut by_version = self.by_version.iter().rev().take_while(|tag| is_reached(&tag.0));
        let mut by_name =
            (self.by_name.range::<_, str>((Bound::Included(prefix), Bound::Unbounded)))
                .take_while(|(name, _)| name.starts_with(prefix));
        let mut highest = None;
        for _ in 0..max_step_count {
            match by_version.next() {
                Some((_, name)) if !pattern.matches(name) => {}
                tag => return Ok(tag.map(|&(version, _)| version)),
            }
            match by_name.next() {
                Some((name, tag)) if Some(tag.version) > highest && pattern.matches(name) => {
                    highest = Some(tag.version);
                }
                Some(_) => {}
                None => return Ok(highest.filter(is_reached)),
            }
        }
        Err(Unfinished)
    }
}
