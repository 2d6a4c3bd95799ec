//! The versions that tag names and patterns have selected for a client.

use std::ops::Range;

use piecelog_proto::publication::{Tag, VersionSummary};
use piecelog_proto::{FileId, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use wildmatch::WildMatchPattern;

use super::{ENTRY_BYTES, LogicalTime, MAX_TABLE_BYTES};

type TagPattern = WildMatchPattern<'*', '\0'>;

/// What a tag name or pattern may select in a stale answer.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum TagState {
    /// The tag may have had a higher version before, so no other one is known to be newer.
    Exactly(Version),
    /// The tag may have existed before, at any version.
    Absent,
    /// Overlapping calls disagreed, or an error has excluded a version.
    Unknown,
}

impl TagState {
    fn merge_overlapping_state(self, other: Self) -> Self {
        if self == other { self } else { Self::Unknown }
    }
}

impl From<Option<Version>> for TagState {
    fn from(version: Option<Version>) -> Self {
        version.map_or(Self::Absent, Self::Exactly)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Observation {
    state: TagState,
    /// The latest start and end of the calls that saw the name or pattern.
    start_time: LogicalTime,
    end_time: LogicalTime,
}

impl Observation {
    fn permits_version(&self, version: Version) -> bool {
        self.state == TagState::Exactly(version)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct VersionListing {
    versions: Range<Version>,
    end_time: LogicalTime,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct FileTags {
    by_selector: FxHashMap<Box<str>, Observation>,
    last_end_time: LogicalTime,
    /// The end of the latest listing. It lacked every name that is not in `by_selector`.
    listing_time: LogicalTime,
    /// Covers all listings of versions. They lacked every tag that `by_selector` has not recorded.
    version_listing: Option<VersionListing>,
    /// The file's latest version at some time after `bound_time`.
    version_bound: Option<Version>,
    bound_time: LogicalTime,
}

impl FileTags {
    /// Returns whether a listing of versions that ended after `time` may have covered `version`.
    fn has_listed_version(&self, version: Version, time: LogicalTime) -> bool {
        (self.version_listing.as_ref())
            .is_some_and(|listing| listing.end_time > time && listing.versions.contains(&version))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ObservedTags {
    by_file: FxHashMap<FileId, FileTags>,
    byte_count: usize,
    discard_time: LogicalTime,
    clock: LogicalTime,
}

impl ObservedTags {
    /// Returns the `start_time` of a call that is about to be sent.
    pub(crate) fn begin_call(&mut self) -> LogicalTime {
        self.clock.advance()
    }

    /// Returns whether a stale answer agrees with everything that was recorded, apart from
    /// [`Self::list_differing_selectors`].
    pub(crate) fn permits_answer(&self, file: FileId, selector: &str, version: Version) -> bool {
        let agrees = |observation: &Observation| observation.permits_version(version);
        let own = self.by_file.get(&file).and_then(|tags| tags.by_selector.get(selector));
        let start_time = own.map(|own| own.start_time).unwrap_or_default();
        if own.is_some_and(|own| !agrees(own)) || start_time < self.discard_time {
            return false;
        }
        let has_later_listing = self.get_listing_time(file) > start_time
            || self
                .by_file
                .get(&file)
                .is_some_and(|tags| tags.has_listed_version(version, start_time));
        if !selector.contains('*') {
            return own.is_some() || !has_later_listing;
        }
        // A pattern selects its highest tag, so one that was seen at `version` hides all lower ones.
        let is_tagged = self.has_matching_tag(file, selector, version);
        if has_later_listing && !is_tagged {
            return false;
        }
        let pattern = TagPattern::new(selector);
        let mut matches = (self.list_observations(file))
            .filter(|(name, other)| other.end_time > start_time && pattern.matches(name));
        matches.all(|(name, other)| match other.state {
            TagState::Exactly(seen) => {
                seen == version || (seen < version && is_tagged && !name.contains('*'))
            }
            // `list_differing_selectors` covers it.
            TagState::Absent => true,
            TagState::Unknown => false,
        })
    }

    /// Returns the patterns and absent names that may share a tag with `selector`, and have not
    /// selected `version` since `selector` was seen. The replica must give the returned states.
    pub(crate) fn list_differing_selectors(
        &self,
        file: FileId,
        selector: &str,
        version: Version,
    ) -> Vec<(String, TagState)> {
        let own = self.by_file.get(&file).and_then(|tags| tags.by_selector.get(selector));
        let checks_names =
            selector.contains('*') && !self.has_matching_tag(file, selector, version);
        let differing = self.list_observations(file).filter(|&(text, other)| {
            own.is_none_or(|own| other.end_time > own.start_time)
                && !other.permits_version(version)
                && (text.contains('*') || (checks_names && other.state == TagState::Absent))
                && has_common_match(selector, text)
        });
        differing.map(|(text, other)| (text.to_owned(), other.state)).collect()
    }

    /// Returns whether a tag that matches `pattern` was last seen at `version`.
    fn has_matching_tag(&self, file: FileId, pattern: &str, version: Version) -> bool {
        let pattern = TagPattern::new(pattern);
        self.list_observations(file).any(|(name, other)| {
            other.permits_version(version) && !name.contains('*') && pattern.matches(name)
        })
    }

    pub(crate) fn record_state(
        &mut self,
        file: FileId,
        selector: &str,
        state: TagState,
        start_time: LogicalTime,
    ) {
        let file_tags = self.end_call(file);
        let lacked_tag = |version| {
            file_tags.has_listed_version(version, start_time)
                && !selector.contains('*')
                && !file_tags
                    .by_selector
                    .get(selector)
                    .is_some_and(|own| own.permits_version(version))
        };
        let state = match state {
            TagState::Exactly(version) if lacked_tag(version) => TagState::Unknown,
            state => state,
        };
        let FileTags { by_selector: tags, last_end_time, listing_time, .. } = file_tags;
        let end_time = *last_end_time;
        let Some(previous) = tags.get_mut(selector) else {
            let state = if *listing_time > start_time && !selector.contains('*') {
                TagState::Absent.merge_overlapping_state(state)
            } else {
                state
            };
            tags.insert(selector.into(), Observation { state, start_time, end_time });
            self.byte_count += ENTRY_BYTES + selector.len();
            return;
        };
        let state = if previous.end_time > start_time {
            previous.state.merge_overlapping_state(state)
        } else {
            state
        };
        let start_time = previous.start_time.max(start_time);
        *previous = Observation { state, start_time, end_time };
    }

    /// A replica with a higher version than the result is newer than all observed tags of `file`.
    fn get_version_bound(&self, file: FileId) -> Option<Version> {
        self.by_file.get(&file).filter(|tags| tags.last_end_time < tags.bound_time)?.version_bound
    }

    /// Returns the last version bound of `file`, and the observations that ended after its query began.
    /// A replica with a higher version is newer than all other observations.
    pub(crate) fn select_after_bound(&self, file: FileId) -> Option<(Version, Self)> {
        let tags = self.by_file.get(&file)?;
        let bound = tags.version_bound?;
        let mut later_tags = FileTags::default();
        later_tags.by_selector.extend(
            (self.list_observations(file))
                .filter(|(_, observation)| observation.end_time > tags.bound_time)
                .map(|(selector, observation)| (selector.into(), *observation)),
        );
        if tags.listing_time > tags.bound_time {
            later_tags.listing_time = tags.listing_time;
        }
        later_tags.version_listing =
            tags.version_listing.clone().filter(|listing| listing.end_time > tags.bound_time);
        let by_file = FxHashMap::from_iter([(file, later_tags)]);
        Some((bound, Self { by_file, ..Self::default() }))
    }

    /// Records the latest version of `file`. Returns false if a tag was observed after `start_time`.
    pub(crate) fn record_version_bound(
        &mut self,
        file: FileId,
        version: Version,
        start_time: LogicalTime,
    ) -> bool {
        let Some(tags) = self.by_file.get_mut(&file) else { return true };
        let is_current = tags.last_end_time < start_time && self.discard_time < start_time;
        if is_current {
            (tags.version_bound, tags.bound_time) = (Some(version), start_time);
        }
        is_current
    }

    /// Records all of the file's `tags`, which are ordered by name.
    pub(crate) fn record_listing(&mut self, file: FileId, tags: &[Tag], start_time: LogicalTime) {
        for tag in tags {
            self.record_state(file, &tag.name, TagState::Exactly(tag.version), start_time);
        }
        let is_listed =
            |name: &str| tags.binary_search_by(|tag| tag.name.as_str().cmp(name)).is_ok();
        self.record_unlisted_names(file, is_listed, start_time);
    }

    /// Records the absence of every name for which `is_listed` returns false.
    fn record_unlisted_names(
        &mut self,
        file: FileId,
        is_listed: impl Fn(&str) -> bool,
        start_time: LogicalTime,
    ) {
        let removed_names: Vec<_> = (self.list_observations(file))
            .filter(|(name, _)| !name.contains('*') && !is_listed(name))
            .map(|(name, _)| name.to_owned())
            .collect();
        for name in removed_names {
            self.record_state(file, &name, TagState::Absent, start_time);
        }
        let tags = self.end_call(file);
        tags.listing_time = tags.last_end_time;
    }

    /// Records `summaries`, which describe all retained `versions`.
    pub(crate) fn record_version_listing(
        &mut self,
        file: FileId,
        versions: Range<Version>,
        summaries: &[VersionSummary],
        start_time: LogicalTime,
    ) {
        let mut listed_names = FxHashSet::default();
        for VersionSummary { version, tags, .. } in summaries {
            for name in tags {
                self.record_state(file, name, TagState::Exactly(*version), start_time);
                listed_names.insert(name.as_str());
            }
        }
        self.record_listed_versions(file, versions, |name| listed_names.contains(name), start_time);
    }

    /// Records that `versions` have no tag for which `is_listed` returns false.
    fn record_listed_versions(
        &mut self,
        file: FileId,
        versions: Range<Version>,
        is_listed: impl Fn(&str) -> bool,
        start_time: LogicalTime,
    ) {
        let is_covered =
            |state| matches!(state, TagState::Exactly(seen) if versions.contains(&seen));
        let removed_names: Vec<_> = (self.list_observations(file))
            .filter(|(name, other)| {
                is_covered(other.state) && !name.contains('*') && !is_listed(name)
            })
            .map(|(name, _)| name.to_owned())
            .collect();
        for name in removed_names {
            self.record_state(file, &name, TagState::Absent, start_time);
        }
        let tags = self.end_call(file);
        let previous =
            tags.version_listing.take().map_or(versions.clone(), |listing| listing.versions);
        let versions = previous.start.min(versions.start)..previous.end.max(versions.end);
        tags.version_listing = Some(VersionListing { versions, end_time: tags.last_end_time });
    }

    /// The calls of another client count as overlapping with all calls of this one.
    pub(super) fn merge_file(&mut self, file: FileId, other: &Self) {
        if other.discard_time > LogicalTime::default() {
            self.discard_entries();
        }
        let has_no_tags =
            !self.by_file.contains_key(&file) && self.discard_time == LogicalTime::default();
        let own_bound = if has_no_tags { Some(Version(0)) } else { self.get_version_bound(file) };
        for (selector, observation) in other.list_observations(file) {
            self.record_state(file, selector, observation.state, LogicalTime::default());
        }
        let is_listed = |name: &str| other.by_file[&file].by_selector.contains_key(name);
        if other.get_listing_time(file) > LogicalTime::default() {
            self.record_unlisted_names(file, is_listed, LogicalTime::default());
        }
        if let Some(listing) =
            other.by_file.get(&file).and_then(|tags| tags.version_listing.clone())
        {
            self.record_listed_versions(file, listing.versions, is_listed, LogicalTime::default());
        }
        if let Some((own_bound, other_bound)) = own_bound.zip(other.get_version_bound(file)) {
            let start_time = self.begin_call();
            self.record_version_bound(file, own_bound.max(other_bound), start_time);
        }
    }

    /// From now on, a name or pattern needs a majority until it has been seen again.
    pub(super) fn discard_entries(&mut self) {
        let now = self.clock.advance();
        *self = Self { discard_time: now, clock: now, ..Self::default() };
    }

    /// Returns the entry of `file`, with `last_end_time` set to the current time.
    fn end_call(&mut self, file: FileId) -> &mut FileTags {
        if self.byte_count > MAX_TABLE_BYTES {
            self.discard_entries();
        }
        let tags = self.by_file.entry(file).or_insert_with(|| {
            self.byte_count += 2 * ENTRY_BYTES;
            FileTags::default()
        });
        tags.last_end_time = self.clock.advance();
        tags
    }

    fn get_listing_time(&self, file: FileId) -> LogicalTime {
        self.by_file.get(&file).map(|tags| tags.listing_time).unwrap_or_default()
    }

    fn list_observations(&self, file: FileId) -> impl Iterator<Item = (&str, &Observation)> {
        let tags = self.by_file.get(&file).into_iter().flat_map(|tags| &tags.by_selector);
        tags.map(|(selector, observation)| (&**selector, observation))
    }
}

/// Returns whether some tag name matches both selectors.
fn has_common_match(first: &str, second: &str) -> bool {
    let split_ends = |text| Some((str::split_once(text, '*')?.0, str::rsplit_once(text, '*')?.1));
    match (split_ends(first), split_ends(second)) {
        // The wildcards of each pattern can match the inner text of the other.
        (Some((prefix, suffix)), Some((other_prefix, other_suffix))) => {
            (prefix.starts_with(other_prefix) || other_prefix.starts_with(prefix))
                && (suffix.ends_with(other_suffix) || other_suffix.ends_with(suffix))
        }
        (Some(_), None) => TagPattern::new(first).matches(second),
        (None, _) => TagPattern::new(second).matches(first),
    }
}

#[cfg(test)]
mod tests {
    use super::TagState::{Absent, Exactly};
    use super::*;

    fn record_history(history: &[(&str, TagState)]) -> ObservedTags {
        let mut tags = ObservedTags::default();
        for &(name, state) in history {
            let start_time = tags.begin_call();
            tags.record_state(FileId(1), name, state, start_time);
        }
        tags
    }

    /// Asserts that `step-*` selects `number` after `history` only if `step-2` is still absent.
    fn assert_absence_is_checked(history: &[(&str, TagState)], number: u64) {
        let differing =
            record_history(history).list_differing_selectors(FileId(1), "step-*", Version(number));
        assert!(differing == [("step-2".to_owned(), Absent)], "version {number}");
    }

    /// Returns the versions from 1 to 4 that `selector` may select after `history`, without a
    /// further request.
    fn list_permitted(history: &[(&str, TagState)], selector: &str) -> Vec<u64> {
        let tags = record_history(history);
        (1..=4)
            .filter(|&number| tags.permits_answer(FileId(1), selector, Version(number)))
            .filter(|&number| {
                tags.list_differing_selectors(FileId(1), selector, Version(number)).is_empty()
            })
            .collect()
    }

    #[test]
    fn a_tag_constrains_only_its_own_name_and_the_patterns_that_match_it() {
        let history = [("step-2", Exactly(Version(3)))];
        assert_eq!(list_permitted(&history, "step-2"), [3]);
        assert_eq!(list_permitted(&history, "step-*"), [3]);
        assert_eq!(list_permitted(&history, "step-1"), [1, 2, 3, 4]);
        assert_eq!(list_permitted(&history, "run-*"), [1, 2, 3, 4]);
    }

    #[test]
    fn a_pattern_may_select_the_highest_of_several_replaced_tags() {
        let history = [("step-1", Exactly(Version(1))), ("step-2", Exactly(Version(2)))];
        assert_eq!(list_permitted(&history, "step-*"), [2]);
        let history = [("step-1*", Exactly(Version(3))), ("step-1", Exactly(Version(1)))];
        assert!(!list_permitted(&history, "step-*").contains(&3));
    }

    #[test]
    fn a_pattern_selects_no_former_version_of_a_moved_and_removed_tag() {
        let mut history = vec![("step-2", Exactly(Version(2))), ("step-2", Absent)];
        assert_eq!(list_permitted(&history, "step-*"), [0; 0]);
        (1..=4).for_each(|number| assert_absence_is_checked(&history, number));
        history.insert(0, ("step-1", Exactly(Version(1))));
        assert_eq!(list_permitted(&history, "step-*"), [1]);
    }

    #[test]
    fn a_removed_or_lowered_tag_does_not_return() {
        let removal = ("step-2", Absent);
        assert_eq!(list_permitted(&[removal], "step-2"), [0; 0]);
        assert_eq!(list_permitted(&[removal], "step-*"), [0; 0]);
        (1..=4).for_each(|number| assert_absence_is_checked(&[removal], number));
        let history = [("step-*", Exactly(Version(3))), removal, ("step-*", Exactly(Version(2)))];
        assert_eq!(list_permitted(&history, "step-*"), [2]);
    }

    #[test]
    fn a_listing_excludes_unlisted_names_after_a_merge_or_an_overlapping_call() {
        let (mut tags, file) = (ObservedTags::default(), FileId(1));
        let start_time = tags.begin_call();
        tags.record_listing(file, &[], start_time);
        let mut merged = ObservedTags::default();
        merged.merge_file(file, &tags);
        tags.record_state(file, "step-1", Exactly(Version(1)), start_time);
        for selector in ["step-1", "step-*"] {
            assert!(!tags.permits_answer(file, selector, Version(1)));
            assert!(!merged.permits_answer(file, selector, Version(1)));
        }
    }

    #[test]
    fn a_version_listing_excludes_unlisted_names_only_at_its_versions() {
        let (mut tags, file) = (ObservedTags::default(), FileId(1));
        let early_time = tags.begin_call();
        tags.record_state(file, "removed", Exactly(Version(2)), early_time);
        tags.record_state(file, "older", Exactly(Version(1)), early_time);
        let start_time = tags.begin_call();
        tags.record_version_listing(file, Version(2)..Version(3), &[], start_time);
        tags.record_state(file, "overlapping", Exactly(Version(2)), start_time);
        let late_time = tags.begin_call();
        tags.record_state(file, "later", Exactly(Version(2)), late_time);
        let mut merged = ObservedTags::default();
        merged.merge_file(file, &tags);
        for tags in [tags, merged] {
            for selector in ["removed", "overlapping", "unseen", "unseen-*"] {
                assert!(!tags.permits_answer(file, selector, Version(2)), "{selector}");
            }
            for (selector, number) in [("older", 1), ("later", 2), ("unseen", 1), ("unseen-*", 3)] {
                assert!(tags.permits_answer(file, selector, Version(number)), "{selector}");
            }
        }
    }

    #[test]
    fn selectors_are_related_if_one_name_can_match_both() {
        for (first, second, expected) in [
            ("step-*", "*-final", true),
            ("step-*", "s*p*1", true),
            ("*a*", "*b*", true),
            ("step-*", "step-1", true),
            ("step-*", "run-*", false),
            ("*-final", "step-*-draft", false),
            ("*-final", "step-1", false),
        ] {
            assert_eq!(has_common_match(first, second), expected, "{first} and {second}");
            assert_eq!(has_common_match(second, first), expected, "{second} and {first}");
        }
    }

    #[test]
    fn a_version_bound_covers_only_earlier_observations_and_survives_a_merge() {
        let (mut tags, file) = (ObservedTags::default(), FileId(1));
        let early_time = tags.begin_call();
        tags.record_state(file, "step-1", Exactly(Version(1)), early_time);
        assert!(!tags.record_version_bound(file, Version(1), early_time));
        assert_eq!(tags.get_version_bound(file), None);
        let late_time = tags.begin_call();
        assert!(tags.record_version_bound(file, Version(2), late_time));
        let mut merged = ObservedTags::default();
        merged.merge_file(file, &tags);
        assert_eq!(merged.get_version_bound(file), Some(Version(2)));
        tags.record_state(file, "step-2", Exactly(Version(3)), late_time);
        merged.merge_file(file, &tags);
        assert_eq!([tags, merged].map(|tags| tags.get_version_bound(file)), [None, None]);
    }
}
