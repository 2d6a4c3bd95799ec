//! Tags: names that hold versions of a file, optionally for a limited time.

mod search;

use std::collections::VecDeque;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::publication::{
    AddTag, MAX_PAGE_ITEMS, MAX_TAGS_PER_FILE, NewTag, Tag, TagPage, validate_tag_name,
};
use piecelog_proto::{Result, Version, format_error};
use serde::{Deserialize, Serialize};

use super::{File, Timer};
use crate::context::{Budget, Context, compute_deadline};

/// The final tag revision of a file that has no tags and refuses new ones.
pub(crate) const CLOSED_TAG_REVISION: u64 = u64::MAX;

/// The cost of removing a tag, in budget units.
pub(crate) const TAG_REMOVAL_UNITS: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StoredTag {
    version: Version,
    /// A TTL that has not started yet.
    pending_ttl: Option<Duration>,
    /// The deadline of the tag's timer.
    timer_ms: Option<u64>,
    /// When the tag was added or moved. It is 0 for a tag from before feature level 4.
    #[serde(default)]
    set_unix_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TagTable {
    /// Rises whenever a tag is added or a collective tag ends.
    pub revision: u64,
    /// When a tag was last added, moved or removed, from feature level 4.
    #[serde(default)]
    changed_unix_ms: u64,
    by_name: OrdMap<Arc<str>, StoredTag>,
    by_version: OrdSet<(Version, Arc<str>)>,
    /// The last tags that this replica has seen added, each with the revision that it caused.
    #[serde(skip)]
    recent_names: VecDeque<(u64, Arc<str>)>,
}

impl TagTable {
    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn iter_tags(&self) -> impl Iterator<Item = (Version, &str)> {
        self.by_name.iter().map(|(name, tag)| (tag.version, name.as_ref()))
    }

    pub(super) fn iter_versions(&self) -> impl Iterator<Item = Version> {
        self.by_name.values().map(|tag| tag.version)
    }

    pub(super) fn has_timer(&self, name: &str, deadline_ms: u64) -> bool {
        self.by_name.get(name).is_some_and(|tag| tag.timer_ms == Some(deadline_ms))
    }

    pub(super) fn iter_names(&self, version: Version) -> impl Iterator<Item = &str> {
        let tags = self.by_version.range((version, Arc::default())..);
        tags.take_while(move |tag| tag.0 == version).map(|(_, name)| name.as_ref())
    }

    /// Records that the tags have changed at `unix_ms`, in a command that began at `old_revision`.
    pub fn record_change_time(&mut self, old_revision: u64, unix_ms: u64) {
        self.changed_unix_ms = unix_ms;
        for (_, name) in self.recent_names.iter().rev().take_while(|added| added.0 > old_revision) {
            if let Some(tag) = self.by_name.get_mut(name) {
                tag.set_unix_ms = unix_ms;
            }
        }
    }

    /// Returns a time since which the tag or pattern `selector` has selected the same version.
    pub fn get_selection_unix_ms(&self, selector: &str) -> u64 {
        self.by_name.get(selector).map_or(self.changed_unix_ms, |tag| tag.set_unix_ms)
    }

    pub fn list_names(&self, version: Version) -> Vec<String> {
        self.iter_names(version).map(String::from).collect()
    }

    pub fn list_tags(&self, start_after: Option<&str>, now_ms: u64) -> TagPage {
        let start = start_after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut tags =
            self.by_name.range::<_, str>((start, Bound::Unbounded)).map(|(name, tag)| {
                let remaining_ms = tag.timer_ms.map(|timer_ms| timer_ms.saturating_sub(now_ms));
                let ttl = tag.pending_ttl.or(remaining_ms.map(Duration::from_millis));
                Tag { name: name.to_string(), version: tag.version, ttl }
            });
        TagPage {
            tags: tags.by_ref().take(MAX_PAGE_ITEMS).collect(),
            has_more: tags.next().is_some(),
        }
    }
}

impl File {
    pub fn add_tag(&mut self, request: &AddTag) -> Result<Version> {
        self.check_fence(request.fence_count)?;
        self.check_new_tag(&request.tag.name)?;
        let version = self.select_version(&request.selector)?.version;
        self.insert_tag(&request.tag, version)
    }

    pub fn close_tags(&mut self, context: &mut Context) {
        self.fail_collective_tags(&format_error!(NotFound, "the file was replaced"), context);
        self.tags.revision = CLOSED_TAG_REVISION;
        // Without it, a waiter would only look for new tags.
        self.tags.recent_names.clear();
    }

    pub(super) fn check_new_tag(&self, name: &str) -> Result<()> {
        validate_tag_name(name)?;
        if self.tags.revision == CLOSED_TAG_REVISION {
            return Err(format_error!(NotFound, "cannot add tag {name:?}: the file was replaced"));
        }
        let tag_count = self.tags.by_name.len() + self.collective_tags.len();
        if tag_count >= MAX_TAGS_PER_FILE && !self.tags.by_name.contains_key(name) {
            return Err(format_error!(
                InvalidArgument,
                "tag {name:?} would exceed the limit of {MAX_TAGS_PER_FILE} tags per file"
            ));
        }
        Ok(())
    }

    /// Tags the retained `version` and returns it.
    pub(super) fn insert_tag(&mut self, tag: &NewTag, version: Version) -> Result<Version> {
        let name: Arc<str> = tag.name.as_str().into();
        let existing = self.tags.by_name.get(&name).map(|existing| existing.version);
        if let Some(existing) = existing.filter(|&existing| existing != version && !tag.replace) {
            return Err(format_error!(
                AlreadyExists,
                "tag {name:?} already names version {existing}"
            ));
        }
        self.versions.acquire_hold(version)?;
        self.remove_tag(&name);
        let timer_ms = tag.ttl.map(|_| 0);
        self.timers.extend(timer_ms.map(|timer_ms| (timer_ms, Timer::Tag(name.clone()))));
        self.tags.record_addition(name.clone());
        self.tags.by_version.insert((version, name.clone()));
        self.tags
            .by_name
            .insert(name, StoredTag { version, pending_ttl: tag.ttl, timer_ms, set_unix_ms: 0 });
        Ok(version)
    }

    /// Returns the version that the tag named.
    pub fn remove_tag(&mut self, name: &str) -> Option<Version> {
        let (name, tag) = self.tags.by_name.remove_with_key(name)?;
        self.tags.by_version.remove(&(tag.version, name.clone()));
        if let Some(timer_ms) = tag.timer_ms {
            self.timers.remove(&(timer_ms, Timer::Tag(name)));
        }
        self.release_hold(tag.version);
        Some(tag.version)
    }

    /// Removes at least one tag, and more within `budget`. Returns whether none is left.
    pub(super) fn remove_all_tags(&mut self, budget: &mut Budget) -> bool {
        while let Some((name, _)) = self.tags.by_name.get_min().cloned() {
            self.remove_tag(&name);
            budget.consume_units(TAG_REMOVAL_UNITS);
            if budget.is_exhausted() {
                break;
            }
        }
        self.tags.by_name.is_empty()
    }

    /// Starts the TTL of the tag, or removes the tag if its TTL has elapsed.
    pub(super) fn handle_tag_timer(&mut self, name: Arc<str>, context: &Context) {
        let tag = self.tags.by_name.get_mut(&name).expect("a timer is removed with its tag");
        match tag.pending_ttl.take() {
            Some(ttl) => {
                let timer_ms = *tag.timer_ms.insert(compute_deadline(context.clock.now_ms, ttl));
                self.timers.insert((timer_ms, Timer::Tag(name)));
            }
            None => drop(self.remove_tag(&name)),
        }
    }
}
