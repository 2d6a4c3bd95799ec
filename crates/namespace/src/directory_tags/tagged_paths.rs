//! Each `DIRECTORY@SELECTOR` that has ever named a directory tag.
//!
//! A reader such as Zarr takes an absent file for an empty one, so such a path must never look absent
//! again. The set forgets nothing. At its memory limit it merges neighbors into ranges, after which a
//! selector that lies between two former ones counts as one too. So does a copy of ranges to another
//! path beyond its budget, which bounds the work of a command.

use std::cmp::{Ordering, Reverse};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use piecelog_proto::access::TokenScope;
use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{LinkPolicy, Location, NamespaceChange};
use piecelog_proto::publication::TagPattern;
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{InodeId, Result, format_error};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::Namespace;
use crate::tree::{Expansion, join_names};

const MAX_BYTE_COUNT: usize = 4 << 20;
/// The budget for the copied ranges of a moved directory. An exchange moves two.
const MAX_MOVE_BYTE_COUNT: usize = 512 << 10;
/// The budget for the copied ranges of a link. One step of a tree removal has up to 256 links.
const MAX_LINK_BYTE_COUNT: usize = 4 << 10;
/// Keeps repeated copies from lengthening the bounds of a covering range without limit.
const MAX_COVERING_BYTE_COUNT: usize = 2 * MAX_PATH_BYTES;
/// Bounds the work for a path whose missing names often contain `@`.
const MAX_CHECKED_SELECTOR_COUNT: usize = 16;
/// The memory of a range beyond the text of its bounds.
const RANGE_OVERHEAD_BYTES: usize = 64;
/// Separates the path of a key from its selector. It is the lowest character, and occurs in neither.
const SEPARATOR: char = '\0';

/// The path of a directory, [`SEPARATOR`] and a tag name or version. Numbers in it are ordered by
/// their length first, so that `step-10` does not lie between `step-1` and `step-2`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Key(Arc<str>);

impl Key {
    fn iter_tokens(&self) -> impl Iterator<Item = (u8, usize, &[u8])> {
        let is_number = |left: &u8, right: &u8| left.is_ascii_digit() && right.is_ascii_digit();
        let tokens = self.0.as_bytes().chunk_by(is_number);
        tokens.map(|token| {
            (if token[0].is_ascii_digit() { b'0' } else { token[0] }, token.len(), token)
        })
    }
}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        self.iter_tokens().cmp(other.iter_tokens())
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

fn build_range(path: &str, first: impl ToString, last: impl ToString) -> Range<Key> {
    let (first, last) = (first.to_string(), last.to_string());
    Key(format!("{path}{SEPARATOR}{first}").into())
        ..Key(format!("{path}{SEPARATOR}{last}{SEPARATOR}").into())
}

/// Returns the keys that start with `prefix`, which must not end with a digit.
fn build_prefix_range(prefix: &str) -> Range<Key> {
    Key(prefix.into())..Key(format!("{prefix}{}", char::MAX).into())
}

fn count_bytes(start: &Key, end: &Key) -> usize {
    start.0.len() + end.0.len() + RANGE_OVERHEAD_BYTES
}

/// Gaps between the numbers of one series have the highest rank, and then those within one path.
fn rank_gap(end: &Key, start: &Key) -> (bool, bool, usize) {
    let (left, right) = (end.0.trim_end_matches(SEPARATOR).as_bytes(), start.0.as_bytes());
    let length = left.iter().zip(right).take_while(|(left, right)| left == right).count();
    let mut remainders = left[length..].iter().chain(&right[length..]);
    (remainders.all(u8::is_ascii_digit), left[..length].contains(&(SEPARATOR as u8)), length)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TaggedPaths {
    ranges: Arc<RangeSet<Key>>,
    /// An upper bound of the memory of `ranges`.
    byte_count: usize,
}

impl TaggedPaths {
    fn insert_ranges(&mut self, ranges: impl IntoIterator<Item = Range<Key>>) {
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            self.byte_count += count_bytes(&range.start, &range.end);
            Arc::make_mut(&mut self.ranges).insert(range);
        }
        if self.byte_count > MAX_BYTE_COUNT {
            self.merge_ranges();
        }
    }

    /// Fills the gaps of the highest rank, until a quarter of the limit is free.
    fn merge_ranges(&mut self) {
        let ranges = Vec::from_iter(self.ranges.iter().cloned());
        self.byte_count = ranges.iter().map(|range| count_bytes(&range.start, &range.end)).sum();
        let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| (&pair[0].end, &pair[1].start)));
        gaps.sort_by_cached_key(|(end, start)| Reverse(rank_gap(end, start)));
        for (end, start) in gaps {
            if self.byte_count <= MAX_BYTE_COUNT / 4 * 3 {
                break;
            }
            self.byte_count -= count_bytes(end, start);
            Arc::make_mut(&mut self.ranges).insert(end.clone()..start.clone());
        }
    }

    /// Returns the ranges at and below the directories `sources`, with `target` in place of those paths.
    /// Beyond `max_byte_count`, one range covers the remainder at `target`, and one that below it.
    fn translate_ranges(
        &self,
        sources: &[String],
        target: &str,
        max_byte_count: usize,
    ) -> Vec<Range<Key>> {
        let (mut ranges, mut byte_count) = (Vec::new(), 0);
        for next in [SEPARATOR, '/'] {
            let mut covering_range: Option<Range<Key>> = None;
            for source in sources {
                let bounds = build_prefix_range(&format!("{source}{next}"));
                let translate_key =
                    |key: &Key| Key(format!("{target}{}", &key.0[source.len()..]).into());
                let mut overlaps = self.ranges.overlapping(&bounds);
                while let Some(range) = overlaps.next() {
                    let start = translate_key((&range.start).max(&bounds.start));
                    let end = translate_key((&range.end).min(&bounds.end));
                    byte_count += count_bytes(&start, &end);
                    if byte_count <= max_byte_count {
                        ranges.push(start..end);
                        continue;
                    }
                    let last_range = overlaps.next_back().unwrap_or(range);
                    let end = translate_key((&last_range.end).min(&bounds.end));
                    covering_range = Some(match covering_range {
                        Some(other) => start.min(other.start)..end.max(other.end),
                        None => start..end,
                    });
                    break;
                }
            }
            ranges.extend(covering_range.map(|range| {
                match count_bytes(&range.start, &range.end) <= MAX_COVERING_BYTE_COUNT {
                    true => range,
                    false => build_prefix_range(&format!("{target}{next}")),
                }
            }));
        }
        ranges
    }

    fn contains_selector(&self, path: &str, selector: &VersionSelector) -> bool {
        let pattern = match selector {
            VersionSelector::Number(version) => &version.to_string(),
            VersionSelector::Latest => "*",
            VersionSelector::Tag(pattern) => pattern,
        };
        let Some((literal, _)) = pattern.split_once('*') else {
            return self.ranges.overlaps(&build_range(path, pattern, pattern));
        };
        let literal = literal.trim_end_matches(|character: char| character.is_ascii_digit());
        let bounds = build_prefix_range(&format!("{path}{SEPARATOR}{literal}"));
        let pattern = TagPattern::new(pattern);
        self.ranges.overlapping(&bounds).any(|Range { start, end }| {
            end.0.strip_suffix(SEPARATOR) != Some(&start.0)
                || pattern.matches(&start.0[path.len() + 1..])
        })
    }

    /// Returns whether `selector` has named a tag of any directory below `path`.
    fn contains_selector_below(&self, path: &str, selector: &VersionSelector) -> bool {
        let get_path = |key: &'_ Key| key.0.split(SEPARATOR).next().unwrap_or_default().to_owned();
        let mut checked_path = String::new();
        self.ranges.overlapping(&build_prefix_range(&format!("{path}/"))).any(|range| {
            let path = get_path(&range.start);
            path != get_path(&range.end)
                || (std::mem::replace(&mut checked_path, path) != checked_path
                    && self.contains_selector(&checked_path, selector))
        })
    }
}

impl Namespace {
    /// Records that `selectors` name tags of `directory`.
    pub(crate) fn record_selectors<T: ToString>(
        &mut self,
        directory: InodeId,
        selectors: RangeInclusive<T>,
    ) {
        let (path, (first, last)) = (self.build_directory_path(directory), selectors.into_inner());
        self.directory_tags.paths.insert_ranges([build_range(&path, first, last)]);
    }

    /// Returns whether `name` is recorded for the path of `directory`.
    pub(super) fn is_former_name(&self, directory: InodeId, name: &str) -> bool {
        let selector = VersionSelector::Tag(name.into());
        self.directory_tags
            .paths
            .contains_selector(&self.build_directory_path(directory), &selector)
    }

    /// Records that the `count` versions before the next one may have named lost tags.
    pub(crate) fn record_skipped_versions(&mut self, count: u64) {
        let last_version = self.directory_tags.last_version.0;
        let mut directories =
            Vec::from_iter(self.directory_tags.trees.keys().map(|key| key.directory));
        directories.dedup();
        directories.retain(|&id| self.tree.get_inode(&id.into()).is_ok());
        for directory in directories {
            self.record_selectors(directory, last_version + 1 - count..=last_version);
        }
    }

    /// Gives the selectors below each source also to its target. It must precede these moves.
    pub(crate) fn record_moves(&mut self, moves: &[(&Location, &Location)]) {
        let (tree, paths) = (&self.tree, &mut self.directory_tags.paths);
        let moves = moves.iter().filter(|(source, _)| {
            tree.get_entry_inode(source).is_ok_and(|inode| inode.is_directory())
        });
        let ranges = Vec::from_iter(moves.flat_map(|(source, target)| {
            let (sources, target) = ([tree.describe_entry(source)], tree.describe_entry(target));
            paths.translate_ranges(&sources, &target, MAX_MOVE_BYTE_COUNT)
        }));
        paths.insert_ranges(ranges);
    }

    /// Gives each symbolic link that `change` may move, replace or remove the selectors below its target,
    /// unless `scope` hides those.
    pub(crate) fn record_links(&mut self, change: &NamespaceChange, scope: Option<&TokenScope>) {
        use NamespaceChange::{Exchange, Remove, RemoveTree, Rename};
        if !matches!(change, Exchange { .. } | Remove { .. } | RemoveTree { .. } | Rename { .. }) {
            return;
        }
        let (tree, paths) = (&self.tree, &mut self.directory_tags.paths);
        for location in change.list_locations() {
            let link = Location { links: LinkPolicy::Follow, ..location.clone() };
            if tree.get_entry_inode(location).is_ok_and(|inode| inode.is_symbolic_link())
                && scope.is_none_or(|scope| tree.restrict(scope).check_tags(&link, false).is_ok())
                && let Some(Expansion { link_forms, final_form, .. }) = tree.expand_links(&link)
            {
                // A further link on the way may have had other targets before.
                let link_path = tree.describe_entry(location);
                let forms = link_forms.into_iter().chain([final_form]);
                let mut sources =
                    Vec::from_iter(forms.map(|(path, rest)| join_names(&path, &rest)));
                sources.retain(|source| *source != link_path);
                let ranges = paths.translate_ranges(&sources, &link_path, MAX_LINK_BYTE_COUNT);
                paths.insert_ranges(ranges);
            }
        }
    }

    /// Fails with `VersionExpired` if `location`, which selects no tag, has led through one before.
    pub(super) fn check_former_tags(&self, location: &Location) -> Result<()> {
        let Some(Expansion { link_forms, final_form, .. }) = self.tree.expand_links(location)
        else {
            return Ok(());
        };
        let names = &final_form.1;
        let entry = self.split_at_selector(location).map(|parts| parts.entry);
        let inode = entry.as_ref().and_then(|entry| self.tree.get_inode(entry).ok());
        if names.len() == 1 && inode.is_some_and(|inode| !inode.is_directory()) {
            // The selector is that of a file.
            return Ok(());
        }
        let selectors = (names.iter().enumerate())
            .filter_map(|(index, name)| Some((index, split_selected_name(name)?)));
        for (index, (name, selector)) in selectors.take(MAX_CHECKED_SELECTOR_COUNT) {
            // The directory has one path for each link that leads to it, and its own.
            let mut paths = Vec::new();
            for (path, rest) in link_forms.iter().chain([&final_form]) {
                let parent_count = rest.len().checked_sub(names.len() - index);
                paths.extend(
                    parent_count
                        .map(|count| join_names(&join_names(path, &rest[..count]), &[name])),
                );
            }
            let expansion = entry
                .as_ref()
                .filter(|_| index == 0)
                .and_then(|entry| self.tree.expand_links(entry));
            if let Some(Expansion { link_forms, final_form, .. }) = expansion {
                let forms = link_forms.into_iter().chain([final_form]);
                paths.extend(forms.map(|(path, rest)| join_names(&path, &rest)));
            }
            let former_paths = &self.directory_tags.paths;
            let mut former_path =
                (paths.iter().map(|path| if path.is_empty() { "/" } else { path }))
                    .find(|path| former_paths.contains_selector(path, &selector));
            // A missing directory may have had a link to one of its tagged directories.
            let missing_path = join_names(&final_form.0, &names[..1]);
            if index > 0 && former_paths.contains_selector_below(&missing_path, &selector) {
                former_path.get_or_insert(&missing_path);
            }
            if let Some(path) = former_path {
                return Err(format_error!(
                    VersionExpired,
                    "the tag {:?} of the directory {path:?} has been removed or has expired, or \
                     the directory has been renamed, or a link to it has changed",
                    &names[index][name.len() + 1..]
                ));
            }
        }
        Ok(())
    }

    pub(super) fn build_directory_path(&self, id: InodeId) -> String {
        self.tree.get_entry(id).map_or("/".into(), |entry| self.tree.build_path(entry))
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::selector::parse_selector;

    use super::*;

    fn contains_text(paths: &TaggedPaths, path: &str, text: &str) -> bool {
        paths.contains_selector(path, &parse_selector(text).unwrap())
    }

    fn insert_tag(paths: &mut TaggedPaths, path: &str, name: &str) {
        paths.insert_ranges([build_range(path, name, name)]);
        assert!(paths.byte_count <= MAX_BYTE_COUNT);
    }

    #[test]
    fn a_long_series_keeps_its_former_names_and_lacks_its_future_ones() {
        let mut paths = TaggedPaths::default();
        insert_tag(&mut paths, "/other", "final");
        for index in 0..60_000 {
            insert_tag(&mut paths, "/run", &format!("step-{index}"));
        }
        assert!((0..60_000).all(|index| contains_text(&paths, "/run", &format!("step-{index}"))));
        for (path, text, expected) in [
            ("/run", "step-1*", true),
            ("/run", "step-60000", false),
            ("/run", "step-100000", false),
            ("/run", "final*", false),
            ("/other", "f*l", true),
            ("/other", "f*x", false),
            ("/other", "step-1", false),
            ("/path", "*", false),
        ] {
            assert_eq!(contains_text(&paths, path, text), expected, "{path}@{text}");
        }
    }

    #[test]
    fn a_copy_beyond_its_budget_covers_all_names() {
        let mut paths = TaggedPaths::default();
        let suffixes = ["", "/first", "/second"];
        for (suffix, index) in suffixes.iter().flat_map(|suffix| (0..500).map(move |n| (suffix, n)))
        {
            insert_tag(&mut paths, &format!("/run{suffix}"), &format!("step-{index}"));
        }
        insert_tag(&mut paths, "/old", "alpha");
        insert_tag(&mut paths, "/sibling", "final");
        let sources = ["/run".into(), "/old".into()];
        let ranges = paths.translate_ranges(&sources, "/link", MAX_LINK_BYTE_COUNT);
        assert!(ranges.len() <= MAX_LINK_BYTE_COUNT / RANGE_OVERHEAD_BYTES + 2);
        paths.insert_ranges(ranges);
        for path in suffixes.map(|suffix| format!("/link{suffix}")) {
            assert!((0..500).all(|index| contains_text(&paths, &path, &format!("step-{index}"))));
        }
        assert!(contains_text(&paths, "/link", "alpha"));
        for (path, text) in [("/link", "step-500"), ("/link/third", "host"), ("/link2", "step-1")] {
            assert!(!contains_text(&paths, path, text), "{path}@{text}");
        }
    }

    #[test]
    fn links_to_an_ancestor_grow_the_set_linearly() {
        let mut paths = TaggedPaths::default();
        insert_tag(&mut paths, "/run", "step");
        for index in 0..60 {
            let (link, byte_count) = (format!("/run/member{index}/cycle"), paths.byte_count);
            let ranges = paths.translate_ranges(&["/run".into()], &link, MAX_LINK_BYTE_COUNT);
            paths.insert_ranges(ranges);
            assert!(paths.byte_count - byte_count <= MAX_LINK_BYTE_COUNT + MAX_COVERING_BYTE_COUNT);
            assert!(contains_text(&paths, &link, "step"));
        }
    }

    #[test]
    fn merged_paths_keep_their_names_through_a_rename() {
        let mut paths = TaggedPaths::default();
        let get_path = |top, index: u64| format!("{top}/{:0200x}", index.pow(3));
        for index in 0..12_000 {
            insert_tag(&mut paths, &get_path("/a1", index), "final");
        }
        insert_tag(&mut paths, "/a10", "final");
        paths.insert_ranges(paths.translate_ranges(&["/a1".into()], "/z2", MAX_MOVE_BYTE_COUNT));
        assert!(paths.byte_count <= MAX_BYTE_COUNT);
        for top in ["/a1", "/z2"] {
            assert!((0..12_000).all(|index| contains_text(&paths, &get_path(top, index), "final")));
        }
        assert!(!contains_text(&paths, "/z20", "final") && !contains_text(&paths, "/user", "host"));
    }
}
