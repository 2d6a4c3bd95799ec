use piecelog_proto::limits::MAX_PATH_BYTES;

use super::*;

impl Fixture {
    /// Returns a fixture at the last feature level that has backups.
    fn new_with_backups() -> Self {
        Self { feature_level: 3, ..Self::new() }
    }

    /// Renames a new file over the file at `path`, and returns the replaced file.
    fn replace_file(&mut self, path: &str) -> FileKey {
        let Ok(EntryKind::File(file)) = self.apply_change(build_create(path, true)) else {
            panic!("{path:?} is not a file")
        };
        self.create_file("/source");
        self.apply_change(build_rename("/source", path, true)).unwrap();
        file
    }

    pub(super) fn finish_closing(&mut self, file: FileKey, tag_revision: u64, is_closed: bool) {
        let attempt = UntaggedFile { file, tag_revision };
        self.apply_command(NamespaceCommand::FinishClosing { attempt, is_closed, unix_ms: 1 });
    }
}

/// Returns a path of `length` bytes.
fn build_long_path(length: usize) -> String {
    format!("/{}", "d".repeat(199)).repeat(length / 200 + 1)[..length].into()
}

#[test]
fn a_backup_name_is_unused_and_within_the_limits() {
    let mut fixture = Fixture::new_with_backups();
    for path in ["/t.~9~", "/t.~10~/file", "/t.~x~", "/t.~4294967296~"] {
        fixture.create_file(path);
    }
    let (long_name, directory) = ("é".repeat(127), build_long_path(4000));
    for (path, expected) in [
        ("/t".into(), "/t.~11~".into()),
        ("/t.~11~".into(), "/t.~11~.~1~".into()),
        (format!("/{long_name}"), format!("/{}.~1~", &long_name[..250])),
        (format!("/{long_name}"), format!("/{}.~2~", &long_name[..250])),
        (build_long_path(MAX_PATH_BYTES), build_long_path(MAX_PATH_BYTES - 4) + ".~1~"),
        (build_long_path(MAX_PATH_BYTES - 2) + "/t", directory + "/t.~1~"),
    ] {
        let file = fixture.replace_file(&path);
        fixture.finish_closing(file, 0, false);
        assert_eq!(fixture.get_kind(&expected), Ok(EntryKind::File(file)), "{expected}");
    }
    assert_eq!(fixture.list_deletions(), []);
}

#[test]
fn a_directory_with_an_undecided_file_is_not_empty_yet() {
    let mut fixture = Fixture::new_with_backups();
    let file = fixture.replace_file("/a/t");
    fixture.apply_change(build_rename("/a/t", "/other/t", false)).unwrap();
    fixture.apply_change(build_rename("/a", "/b", false)).unwrap();
    let requests = [build_remove("/b"), build_rename("/other", "/b", true)]
        .map(|change| fixture.create_request(change));
    for request in &requests {
        assert_eq!(fixture.send_request(request), Ok(ChangeProgress::Pending { file }));
    }
    fixture.finish_closing(file, 0, false);
    for request in &requests {
        assert_eq!(fixture.complete_request(request), Err(ErrorKind::DirectoryNotEmpty));
    }
    assert_eq!(fixture.get_kind("/b/t.~1~"), Ok(EntryKind::File(file)));
}

#[test]
fn the_rename_of_a_backup_waits_for_its_latest_closing_attempt() {
    for is_closed in [false, true] {
        let mut fixture = Fixture::new_with_backups();
        let file = fixture.replace_file("/t");
        fixture.finish_closing(file, 0, false);
        for tag_revision in [3, 2] {
            fixture.namespace.begin_closing(UntaggedFile { file, tag_revision });
        }
        fixture.finish_closing(file, 2, false);
        let request = fixture.create_request(build_rename("/t.~1~", "/saved", false));
        assert_eq!(fixture.send_request(&request), Ok(ChangeProgress::Pending { file }));
        fixture.finish_closing(file, 3, is_closed);
        let expected = if is_closed { Err(ErrorKind::NotFound) } else { Ok(EntryKind::File(file)) };
        assert_eq!(fixture.complete_request(&request), expected);
        fixture.namespace.begin_closing(UntaggedFile { file, tag_revision: 4 });
        assert!(!fixture.namespace.is_pending(file));
        assert_eq!(fixture.list_deletions(), Vec::from_iter(is_closed.then_some(file)));
    }
}

#[test]
fn feature_level_1_deletes_a_replaced_file_at_once() {
    let mut fixture = Fixture { feature_level: 1, ..Fixture::new() };
    let file = fixture.replace_file("/t");
    assert_eq!(fixture.list_deletions(), [file]);
}

#[test]
fn a_rename_keeps_every_path_within_the_limit() {
    let mut fixture = Fixture::new();
    let subpath = build_long_path(MAX_PATH_BYTES - 3);
    let file = fixture.create_file(&format!("/a{subpath}"));
    fixture.create_file("/a/z");
    let result = fixture.apply_change(build_rename("/a", "/abc", false));
    assert_eq!(result, Err(ErrorKind::InvalidArgument));
    fixture.apply_change(build_rename("/a", "/ab", false)).unwrap();
    assert_eq!(fixture.get_kind(&format!("/ab{subpath}")), Ok(EntryKind::File(file)));
}

#[test]
fn a_shortened_backup_name_follows_the_highest_number_from_feature_level_3() {
    for (feature_level, expected_number) in [(2, 1), (3, 3)] {
        let mut fixture = Fixture { feature_level, ..Fixture::new() };
        let stem = format!("/{}", "n".repeat(251));
        fixture.create_file(&format!("{stem}.~2~"));
        let file = fixture.replace_file(&format!("{stem}long"));
        fixture.finish_closing(file, 0, false);
        let expected = format!("{stem}.~{expected_number}~");
        assert_eq!(fixture.get_kind(&expected), Ok(EntryKind::File(file)));
    }
}

#[test]
fn deleted_files_exclude_every_file_that_can_still_be_used() {
    let mut fixture = Fixture::new();
    fixture.map.raft_groups.retain(|group, _| group.0 <= 1);
    let [first, held, second, third] =
        ["/0", "/1", "/2", "/3"].map(|path| fixture.create_file(path));
    let hold = HoldFiles { holder: 1, revision: 1, files: vec![held], ..Default::default() };
    fixture.apply_command(NamespaceCommand::HoldFiles(hold));
    for (path, file) in [("/0", first), ("/1", held), ("/2", second), ("/3", third)] {
        fixture.apply_change(build_remove(path)).unwrap();
        if file != held {
            fixture.finish_deletion(file, false);
        }
    }
    let tagged = fixture.replace_file("/tagged");
    fixture.finish_deletion(tagged, true);
    fixture.replace_file("/undecided");
    let request = fixture.create_request(build_create("/pending", false));
    fixture.begin_creation(&request);
    let deleted_files = fixture.namespace.list_deleted_files(first.group);
    assert_eq!(deleted_files, [first.id..=first.id, second.id..=third.id]);
}

#[test]
fn a_replacement_that_format_3_left_undecided_ends_in_the_trash() {
    let mut fixture = Fixture::new_with_backups();
    let file = fixture.replace_file("/t");
    fixture.feature_level = 4;
    fixture.finish_closing(file, 0, true);
    fixture.finish_deletion(file, true);
    assert_eq!(Vec::from_iter(fixture.namespace.trash.files.keys()), [&file]);
}
