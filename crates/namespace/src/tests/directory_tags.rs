//! The stored form of directory tags: sharing, limits, snapshots and delayed commands.

use std::time::Duration;

use piecelog_proto::codec;
use piecelog_proto::directory_tags::{
    ChangeDirectoryTag, ListTaggedEntries, LookupTagged, MAX_TAGGED_ENTRY_COUNT, TagChange,
    TaggedContent, TreeKey, TreeSelection,
};
use piecelog_proto::namespace::EntryKey;
use piecelog_proto::publication::NewTag;

use super::*;

const FILE_COUNT: usize = 3000;

impl Fixture {
    fn with_tree() -> Self {
        let mut fixture = Self::new();
        (0..FILE_COUNT)
            .for_each(|index| _ = fixture.create_file(&format!("/run/{}/{index}", index % 3)));
        fixture
    }

    fn apply_tag_command(&mut self, command: TagCommand) {
        self.apply_command(NamespaceCommand::DirectoryTag { command, clock_ms: 0, unix_ms: 1 });
    }

    fn request_tag_change(&mut self, change: TagChange) {
        self.last_request_id += 1;
        let request = ChangeDirectoryTag {
            caller: None,
            request_id: self.last_request_id,
            known_result_count: self.namespace.results.get_total_count(),
            location: parse_path("/run"),
            change,
            poll_timeout: Duration::ZERO,
        };
        // A repetition has no effect.
        (0..2).for_each(|_| self.apply_tag_command(TagCommand::Change(request.clone().into())));
    }

    fn request_tag(&mut self, name: &str) -> AttemptId {
        let tag = NewTag { name: name.into(), ..Default::default() };
        self.request_tag_change(TagChange::Add {
            tag,
            rank: 0,
            rank_count: 1,
            timeout: Duration::ZERO,
        });
        self.namespace.directory_tags.attempts().get_max().unwrap().0
    }

    /// Logs a draft in which all files have version 1, and returns its version.
    fn log_draft(&mut self, attempt: AttemptId) -> Version {
        self.apply_tag_command(TagCommand::BeginDraft { attempt });
        let version =
            self.namespace.directory_tags.attempts()[&attempt].get_draft_version().unwrap();
        let capture = TreeCapture::new(self.namespace.tree.clone(), self.get_inode("/run").id);
        let entries = capture.list_entries().unwrap();
        let content = TaggedContent { version: Version(1), size: 1, committed_unix_ms: 1 };
        let contents =
            entries.iter().filter_map(|(_, inode)| Some((inode.get_file()?, content))).collect();
        let chunks = capture.build_chunks(entries, &contents).unwrap();
        self.apply_tag_command(TagCommand::AppendChunks { attempt, version, chunks });
        version
    }

    fn add_tag(&mut self, name: &str, entry_count: u64) -> Result<Version, ErrorKind> {
        let attempt = self.request_tag(name);
        let version = self.log_draft(attempt);
        self.apply_tag_command(TagCommand::FinishDraft {
            attempt,
            version,
            result: Ok(entry_count),
        });
        let result =
            self.namespace.results.find_result_by_id(self.last_request_id, 0).unwrap().unwrap();
        result.map(|applied| applied.tag_version.unwrap()).map_err(|error| error.kind)
    }

    fn count_stored_bytes(&self) -> u64 {
        self.namespace.directory_tags.count_stored_bytes()
    }

    fn list_ended_versions(&self) -> Vec<RangeInclusive<u64>> {
        self.namespace.directory_tags.ended_versions().iter().cloned().collect()
    }

    fn check_snapshot(&self) {
        let mut state = self.namespace.clone();
        let chunks = Vec::from_iter(state.take_chunks().map(|chunk| codec::encode(&chunk)));
        let mut restored: Namespace = codec::decode(&codec::encode(&state)).unwrap();
        chunks.iter().for_each(|chunk| restored.restore_chunk(codec::decode(chunk).unwrap()));
        assert_eq!(restored.validate_snapshot(), Ok(()));
        assert!(restored.directory_tags == self.namespace.directory_tags);
    }
}

#[test]
fn tags_share_their_unchanged_entries_until_the_last_is_removed() {
    let mut fixture = Fixture::with_tree();
    assert_eq!(fixture.add_tag("first", 1), Ok(Version(1)));
    let tree_bytes = fixture.count_stored_bytes();
    println!("an entry has {} bytes", tree_bytes / FILE_COUNT as u64);
    assert_eq!(fixture.add_tag("second", 1), Ok(Version(2)));
    assert_eq!(fixture.add_tag("first", 1), Ok(Version(1)));
    assert_eq!(fixture.count_stored_bytes(), tree_bytes);
    fixture.create_file("/run/0/00");
    assert_eq!(fixture.add_tag("first", 1), Err(ErrorKind::AlreadyExists));
    assert_eq!(fixture.add_tag("third", 1), Ok(Version(5)));
    assert!((tree_bytes + 1..tree_bytes * 6 / 5).contains(&fixture.count_stored_bytes()));
    assert_eq!(fixture.list_ended_versions(), [3..=4]);
    fixture.check_snapshot();
    for name in ["first", "third", "second"] {
        fixture.request_tag_change(TagChange::Remove { name: name.into() });
        fixture.check_snapshot();
    }
    assert_eq!((fixture.count_stored_bytes(), fixture.list_ended_versions()), (0, vec![1..=5]));
}

#[test]
fn pages_of_any_length_list_each_entry_once() {
    let mut fixture = Fixture::with_tree();
    let tree = TreeKey {
        directory: fixture.get_inode("/run").id,
        version: fixture.add_tag("a", 1).unwrap(),
    };
    let one_directory = (fixture.get_inode("/run/1").id, false, FILE_COUNT / 3);
    for (directory, includes_all_directories, expected_count) in
        [one_directory, (InodeId(0), true, FILE_COUNT + 3)]
    {
        for max_count in [7, 1000, usize::MAX] {
            let start_after = EntryKey::new(directory, "");
            let mut request = ListTaggedEntries { tree, start_after, includes_all_directories };
            let (mut keys, mut has_more) = (Vec::new(), true);
            while has_more {
                let page =
                    fixture.namespace.directory_tags.list_entries(&request, max_count).unwrap();
                keys.extend(page.entries.into_iter().map(|(key, _)| key));
                (has_more, request.start_after) = (page.has_more, keys.last().unwrap().clone());
            }
            assert!(keys.len() == expected_count && keys.is_sorted_by(|left, right| left < right));
        }
    }
}

#[test]
fn a_superseded_or_recovered_draft_is_never_published() {
    let mut fixture = Fixture::with_tree();
    let attempt = fixture.request_tag("step");
    let [first, second] = [(); 2].map(|()| fixture.log_draft(attempt));
    fixture.apply_tag_command(TagCommand::FinishDraft { attempt, version: first, result: Ok(1) });
    assert!(fixture.namespace.directory_tags.is_pending(fixture.last_request_id));
    assert_eq!(fixture.list_ended_versions(), [1..=1]);
    fixture.check_snapshot();
    fixture.namespace.skip_changes(100, &fixture.map, 4);
    fixture.apply_tag_command(TagCommand::FinishDraft { attempt, version: second, result: Ok(1) });
    assert_eq!((fixture.count_stored_bytes(), fixture.list_ended_versions()), (0, vec![1..=102]));
    assert_eq!(fixture.add_tag("step", 1), Ok(Version(103)));
}

#[test]
fn a_tag_beyond_the_limit_of_entries_leaves_nothing() {
    let mut fixture = Fixture::with_tree();
    assert_eq!(fixture.add_tag("first", MAX_TAGGED_ENTRY_COUNT), Ok(Version(1)));
    let byte_count = fixture.count_stored_bytes();
    fixture.create_file("/run/new");
    assert_eq!(fixture.add_tag("second", 1), Err(ErrorKind::NoSpace));
    assert_eq!(
        (fixture.count_stored_bytes(), fixture.list_ended_versions()),
        (byte_count, vec![2..=2])
    );
    fixture.request_tag_change(TagChange::Remove { name: "first".into() });
    assert_eq!(fixture.add_tag("second", 1), Ok(Version(3)));
}

/// The log group may have lost the holds of the draft.
#[test]
fn a_draft_from_before_a_reconciliation_is_not_published() {
    let mut fixture = Fixture::new();
    fixture.create_file("/run/file");
    let attempt = fixture.request_tag("step");
    let version = fixture.log_draft(attempt);
    let command = ReconciliationCommand::Begin;
    fixture.apply_command(NamespaceCommand::Reconciliation { command, unix_ms: 1 });
    fixture.apply_tag_command(TagCommand::FinishDraft { attempt, version, result: Ok(2) });
    assert_eq!(fixture.namespace.directory_tags.list_trees(), []);
    assert!(fixture.namespace.directory_tags.ended_versions().contains(&version.0));

    let version = fixture.log_draft(attempt);
    fixture.apply_tag_command(TagCommand::FinishDraft { attempt, version, result: Ok(2) });
    let directory = fixture.get_inode("/run").id;
    assert_eq!(fixture.namespace.directory_tags.list_trees(), [TreeKey { directory, version }]);
}

#[test]
fn a_reused_name_has_a_selection_time_from_feature_level_5() {
    for (feature_level, expected) in [(4, None), (5, Some(1))] {
        let mut fixture = Fixture { feature_level, ..Fixture::new() };
        fixture.create_file("/run/grid");
        let find_time = |fixture: &Fixture| {
            let request = LookupTagged {
                location: parse_path("/run@step"),
                tree: TreeSelection::InPath,
                min_version: Version(0),
                poll_timeout: Duration::ZERO,
            };
            fixture.namespace.look_up_tagged(&request, 0).unwrap().unwrap().selected_unix_ms
        };
        // The second call finds an equal tree.
        (0..2).for_each(|_| _ = fixture.add_tag("step", 2).unwrap());
        assert_eq!(find_time(&fixture), None);
        fixture.request_tag_change(TagChange::Remove { name: "step".into() });
        fixture.add_tag("step", 2).unwrap();
        assert_eq!(find_time(&fixture), expected);
        fixture.check_snapshot();
    }
}

#[test]
fn the_rules_for_selectors_apply_only_from_feature_level_5() {
    for (feature_level, expected_version) in [(4, 1), (5, 2)] {
        let mut fixture = Fixture { feature_level, ..Fixture::new() };
        for path in ["/run/grid", "/run@1/grid"] {
            fixture.create_file(path);
        }
        assert_eq!(fixture.add_tag("step", 2), Ok(Version(expected_version)));
        for (path, target) in [("/latest", "run"), ("/published", "run@step")] {
            let (location, target) = (parse_path(path), target.into());
            fixture.apply_change(NamespaceChange::CreateSymbolicLink { location, target }).unwrap();
        }
        let is_current = feature_level >= 5;
        let tags = fixture.namespace.directory_tags.clone();
        fixture.apply_change(build_remove("/latest")).unwrap();
        assert_eq!(fixture.namespace.directory_tags != tags, is_current);
        assert_eq!(fixture.apply_change(build_create_directory("/run/@step")).is_err(), is_current);
        let expected = if is_current { ErrorKind::InvalidArgument } else { ErrorKind::NotFound };
        assert_eq!(fixture.apply_change(build_remove("/published/grid")), Err(expected));
    }
}

#[test]
fn the_removal_of_links_to_an_ancestor_records_a_bounded_number_of_bytes() {
    let mut fixture = Fixture::new();
    fixture.create_file("/run/grid");
    fixture.add_tag("step", 2).unwrap();
    let links = Vec::from_iter((0..12).map(|index| format!("/run/member{index}/cycle")));
    for link in &links {
        let (location, target) = (parse_path(link), "..".into());
        fixture.apply_change(NamespaceChange::CreateSymbolicLink { location, target }).unwrap();
    }
    for link in &links {
        fixture.apply_change(build_remove(link)).unwrap();
    }
    let byte_count = format!("{:?}", fixture.namespace.directory_tags).len();
    assert!(byte_count < 200_000, "the debug output of the tags has {byte_count} bytes");
    fixture.check_snapshot();
}
