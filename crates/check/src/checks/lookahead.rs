//! Derives from later replies what the content of earlier versions must have been.
//!
//! The replay tries every order of the writes with unknown outcomes, and learns only at the next
//! read which orders were wrong. The lookahead starts at that read and undoes one version at a
//! time, so that the replay can discard a wrong order at once. It ignores that a write takes effect
//! at most once, so it may allow an impossible content, but never excludes a possible one.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use super::file_history::{FileHistory, Observation};
use crate::{Call, Data, Operation};

/// The lookahead ends after this many versions if no read of the whole file ends it earlier.
const MAX_VERSION_COUNT: u64 = 200;
/// With more alternatives for a version, or more possible offsets of an append, any content is allowed.
const MAX_ALTERNATIVE_COUNT: usize = 256;
const MAX_OFFSET_COUNT: u64 = 1 << 22;

/// The writes that may have created a version. A restore comes with its possible results, or with
/// none if they are unknown.
pub type Writes<'a, 'b> = Vec<(&'a Operation, &'b [Data])>;

pub struct Lookahead<'a> {
    /// The last reply that the requirements reflect.
    pub last_observation: Observation<'a>,
    requirements: BTreeMap<u64, Requirement>,
}

impl<'a> Lookahead<'a> {
    /// Covers versions above `version`. `list_writes` is called for those without a numbered write.
    pub fn new<'b>(
        file: &FileHistory<'a>,
        version: u64,
        list_writes: impl Fn(u64) -> Writes<'a, 'b>,
        get_results: impl Fn(&'a Operation) -> &'b [Data],
    ) -> Option<Self> {
        let count_up_to =
            |version| file.observations.partition_point(|item| item.reply.version <= version);
        let end_index = count_up_to(version.saturating_add(MAX_VERSION_COUNT));
        let observations = &file.observations[count_up_to(version)..end_index];
        let last_observation =
            *observations.iter().find(|item| item.is_whole_read()).or(observations.last())?;

        let mut requirements = BTreeMap::new();
        let mut requirement = Requirement::allow_any();
        let mut has_unknown_version = false;
        for version in (version + 1..=last_observation.reply.version).rev() {
            let observations = &file.observations[count_up_to(version - 1)..count_up_to(version)];
            observations.iter().for_each(|&observation| requirement.add_reply(observation));
            if requirement.alternatives.is_empty() && !has_unknown_version {
                // `KnownRanges` reports this contradiction, with the read and the offset.
                return None;
            }
            let commit = observations.first().filter(|item| item.operation.call.is_commit());
            has_unknown_version |= commit.is_none();
            let writes = match commit {
                Some(commit) => vec![(commit.operation, get_results(commit.operation))],
                None => list_writes(version),
            };
            let previous_requirement = requirement.undo_writes(&writes);
            requirements.insert(version, std::mem::replace(&mut requirement, previous_requirement));
        }
        Some(Self { last_observation, requirements })
    }

    pub fn get_requirement(&self, version: u64) -> Option<&Requirement> {
        self.requirements.get(&version)
    }
}

/// What the content of one version must be like.
pub struct Requirement {
    expected: Data,
    /// The content must satisfy one of these.
    alternatives: Vec<Alternative>,
}

#[derive(Clone)]
struct Alternative {
    min_size: u64,
    max_size: u64,
    /// Where the content, padded with zeros, equals the expected bytes.
    ranges: RangeSet<u64>,
}

impl Alternative {
    fn allow_any() -> Self {
        Self { min_size: 0, max_size: u64::MAX, ranges: RangeSet::new() }
    }

    fn allows_size(&self, size: u64) -> bool {
        (self.min_size..=self.max_size).contains(&size)
    }

    fn remove_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.ranges.remove(range);
        }
    }
}

impl Requirement {
    fn allow_any() -> Self {
        Self { expected: Data::default(), alternatives: vec![Alternative::allow_any()] }
    }

    pub fn allows_content(&self, content: &Data) -> bool {
        self.alternatives.iter().any(|alternative| self.matches_content(alternative, content))
    }

    fn matches_content(&self, alternative: &Alternative, content: &Data) -> bool {
        alternative.allows_size(content.len())
            && self.matches_data(alternative, 0..u64::MAX, content)
    }

    /// Whether `alternative` allows `range` to hold `data`, padded with zeros.
    fn matches_data(&self, alternative: &Alternative, range: Range<u64>, data: &Data) -> bool {
        alternative.ranges.overlapping(&range).all(|known| {
            let start = known.start.max(range.start);
            let length = known.end.min(range.end) - start;
            let actual = data.slice(start - range.start, length).resize(length);
            actual.find_difference(&self.expected.slice(start, length)).is_none()
        })
    }

    fn add_reply(&mut self, Observation { operation, reply }: Observation) {
        let (mut min_size, mut max_size) = reply.size.map_or((0, u64::MAX), |size| (size, size));
        let mut range = 0..0;
        if let Call::Read { offset, length, .. } = operation.call {
            range = offset..offset.saturating_add(reply.data.len());
            min_size = min_size.max(if range.is_empty() { 0 } else { range.end });
            max_size = max_size.min(if reply.data.len() < length { range.end } else { u64::MAX });
        }
        let mut alternatives = std::mem::take(&mut self.alternatives);
        alternatives.retain_mut(|alternative| {
            alternative.min_size = alternative.min_size.max(min_size);
            alternative.max_size = alternative.max_size.min(max_size);
            let is_match = self.matches_data(alternative, range.clone(), &reply.data);
            alternative.ranges.extend((!range.is_empty()).then_some(range.clone()));
            is_match && alternative.min_size <= alternative.max_size
        });
        self.alternatives = alternatives;
        if !range.is_empty() {
            self.expected = self.expected.overwrite(range.start, &reply.data);
        }
    }

    /// Returns the requirement for the previous version, given that one of `writes` created this one.
    fn undo_writes(&self, writes: &Writes) -> Self {
        // An exact size fixes the offset of an append, so different exact sizes are not merged.
        let mut by_exact_size = BTreeMap::<Option<u64>, Alternative>::new();
        for alternative in &self.alternatives {
            for &(write, results) in writes {
                for mut previous in self.undo_write(alternative, &write.call, results) {
                    previous.min_size = previous.min_size.max(self.find_nonzero_end(&previous));
                    if previous.min_size > previous.max_size {
                        continue;
                    }
                    let size = Some(previous.min_size).filter(|&size| size == previous.max_size);
                    let merged = by_exact_size.entry(size).or_insert_with(|| previous.clone());
                    merged.min_size = merged.min_size.min(previous.min_size);
                    merged.max_size = merged.max_size.max(previous.max_size);
                    merged.ranges = &merged.ranges & &previous.ranges;
                }
                if by_exact_size.len() > MAX_ALTERNATIVE_COUNT {
                    return Self::allow_any();
                }
            }
        }
        Self {
            expected: self.expected.clone(),
            alternatives: by_exact_size.into_values().collect(),
        }
    }

    /// Returns the alternatives for the content before `call`, or none if `call` cannot have led to
    /// a content that satisfies `alternative`.
    fn undo_write(
        &self,
        alternative: &Alternative,
        call: &Call,
        results: &[Data],
    ) -> Vec<Alternative> {
        let undo_replacement = |results: &[Data]| {
            let is_possible = results.is_empty()
                || results.iter().any(|result| self.matches_content(alternative, result));
            Vec::from_iter(is_possible.then(Alternative::allow_any))
        };
        match call {
            Call::Write { ranges, .. } => Vec::from_iter(
                (ranges.iter().rev()).try_fold(alternative.clone(), |later, (offset, data)| {
                    self.undo_range(later, *offset, data)
                }),
            ),
            Call::Append { data } => self.undo_append(alternative, data),
            &Call::Truncate { size } => {
                let ranges = alternative.ranges.clone();
                let mut previous = Alternative { ranges, ..Alternative::allow_any() };
                previous.remove_range(size..u64::MAX);
                let min_size = self.find_nonzero_end(alternative);
                Vec::from_iter(
                    (alternative.allows_size(size) && size >= min_size).then_some(previous),
                )
            }
            Call::Replace { data } => undo_replacement(std::slice::from_ref(data)),
            _ => undo_replacement(results),
        }
    }

    fn undo_range(
        &self,
        mut alternative: Alternative,
        offset: u64,
        data: &Data,
    ) -> Option<Alternative> {
        let range = offset..offset.saturating_add(data.len());
        if range.is_empty() {
            return Some(alternative);
        }
        if range.end > alternative.max_size || !self.matches_data(&alternative, range.clone(), data)
        {
            return None;
        }
        if range.end >= alternative.min_size {
            alternative.min_size = 0;
        }
        alternative.remove_range(range);
        Some(alternative)
    }

    /// An append either begins behind the last byte that is known to be nonzero, or contains it.
    fn undo_append(&self, alternative: &Alternative, data: &Data) -> Vec<Alternative> {
        let Some(max_offset) = alternative.max_size.checked_sub(data.len()) else {
            return Vec::new();
        };
        let min_offset = alternative.min_size.saturating_sub(data.len());
        let nonzero_end = self.find_nonzero_end(alternative);
        let limit_size = |min_size, max_size| {
            let mut previous = Alternative { min_size, max_size, ..alternative.clone() };
            previous.remove_range(min_size..u64::MAX);
            previous
        };
        let mut alternatives = vec![limit_size(min_offset.max(nonzero_end), max_offset)];
        let offsets = min_offset.max(nonzero_end.saturating_sub(data.len()))
            ..max_offset.saturating_add(1).min(nonzero_end);
        if offsets.end.saturating_sub(offsets.start) > MAX_OFFSET_COUNT {
            return vec![Alternative::allow_any()];
        }
        let last_byte = self.expected.get_byte(nonzero_end.saturating_sub(1));
        for offset in offsets {
            if data.get_byte(nonzero_end - 1 - offset) == last_byte
                && self.matches_data(alternative, offset..offset + data.len(), data)
            {
                alternatives.push(limit_size(offset, offset));
            }
        }
        alternatives
    }

    /// Returns the offset behind the last byte that `alternative` requires to be nonzero, or 0.
    fn find_nonzero_end(&self, alternative: &Alternative) -> u64 {
        let find_end = |range: &Range<u64>| {
            let index =
                self.expected.slice(range.start, range.end - range.start).find_last_nonzero();
            Some(range.start + index? + 1)
        };
        alternative.ranges.iter().rev().find_map(find_end).unwrap_or(0)
    }
}
