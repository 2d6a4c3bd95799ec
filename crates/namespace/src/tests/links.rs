//! Symbolic links, hard links, exchanges, and the announcements of renames.

use piecelog_proto::file_listing::ListFiles;
use piecelog_proto::namespace::LinkPolicy;
use piecelog_proto::path::StorePath;

use super::*;

fn build_symbolic_link(target: &str, path: &str) -> NamespaceChange {
    NamespaceChange::CreateSymbolicLink { location: parse_path(path), target: target.into() }
}

fn build_link(source: &str, target: &str) -> NamespaceChange {
    NamespaceChange::Link { source: parse_path(source), target: parse_path(target) }
}

fn build_exchange(source: &str, target: &str) -> NamespaceChange {
    NamespaceChange::Exchange { source: parse_path(source), target: parse_path(target) }
}

#[test]
fn only_a_relative_link_that_stays_in_the_store_is_followed() {
    let mut fixture = Fixture::new();
    let file = Ok(EntryKind::File(fixture.create_file("/com/06/mean")));
    fixture.apply_change(build_symbolic_link("06/", "/com/latest")).unwrap();
    for (target, expected) in [
        ("../com/./latest//mean", file),
        ("../com/latest/../06/mean", file),
        ("..", Ok(EntryKind::Directory)),
        ("../com/06/mean/", Err(ErrorKind::NotADirectory)),
        ("missing", Err(ErrorKind::NotFound)),
        ("link", Err(ErrorKind::InvalidArgument)),
        ("/com/06/mean", Err(ErrorKind::InvalidArgument)),
        ("../../com/06/mean", Err(ErrorKind::InvalidArgument)),
    ] {
        fixture.apply_change(build_symbolic_link(target, "/run/link")).unwrap();
        assert_eq!(fixture.get_kind("/run/link"), expected, "{target}");
        fixture.apply_change(build_remove("/run/link")).unwrap();
    }
    assert_eq!(fixture.get_kind("/com/latest/mean"), file);
    assert!(!fixture.namespace.permits_stale_lookup(&parse_path("/com/latest/mean")));
    let location = Location { links: LinkPolicy::Never, ..parse_path("/com/latest/mean") };
    assert_eq!(
        fixture.namespace.tree.look_up(&location).unwrap_err().kind,
        ErrorKind::NotADirectory
    );
}

#[test]
fn a_change_follows_every_link_but_the_last() {
    let mut fixture = Fixture::new();
    fixture.apply_change(build_create_directory("/real")).unwrap();
    fixture.apply_change(build_symbolic_link("real", "/link")).unwrap();
    fixture.apply_change(build_symbolic_link("missing", "/dangling")).unwrap();
    let file = fixture.create_file("/link/new/grid");
    for (change, expected) in [
        (build_create("/dangling", true), ErrorKind::AlreadyExists),
        (build_create("/dangling/grid", true), ErrorKind::NotFound),
        (build_rename("/real", "/link/inner", false), ErrorKind::InvalidArgument),
        (build_exchange("/link/new", "/real"), ErrorKind::InvalidArgument),
        (build_link("/real", "/other"), ErrorKind::IsADirectory),
    ] {
        assert_eq!(fixture.apply_change(change), Err(expected));
    }
    fixture.apply_change(build_rename("/link", "/moved", false)).unwrap();
    fixture.apply_change(build_remove("/moved")).unwrap();
    assert_eq!(fixture.get_kind("/real/new/grid"), Ok(EntryKind::File(file)));
}

#[test]
fn a_file_is_deleted_with_its_last_link() {
    let mut fixture = Fixture::new();
    let file = fixture.create_file("/a");
    fixture.create_file("/new");
    for path in ["/d/b", "/d/c"] {
        fixture.apply_change(build_link("/a", path)).unwrap();
    }
    fixture.apply_change(build_rename("/d/b", "/d/c", true)).unwrap();
    assert_eq!(fixture.get_inode("/d/b").link_count, 3);
    let request = ListFiles { path: StorePath::parse("/d").unwrap(), start_after: None };
    assert_eq!(fixture.namespace.tree.list_files(&request).unwrap().files, [("/d/b".into(), file)]);
    fixture.apply_change(build_rename("/new", "/a", true)).unwrap();
    fixture.apply_change(build_remove("/d/c")).unwrap();
    assert_eq!(fixture.namespace.tree.find_path(file.id.into()).unwrap().as_str(), "/d/b");
    assert!(!fixture.namespace.has_intent(file));
    fixture.apply_change(build_remove("/d/b")).unwrap();
    assert_eq!(fixture.list_deletions(), [file]);
}

#[test]
fn an_exchange_swaps_a_file_and_a_directory() {
    let mut fixture = Fixture::new();
    let files =
        ["/a/old", "/b/new/grid"].map(|path| Ok(EntryKind::File(fixture.create_file(path))));
    assert_eq!(fixture.apply_change(build_exchange("/a/old", "/b/none")), Err(ErrorKind::NotFound));
    fixture.apply_change(build_exchange("/a/old", "/b/new")).unwrap();
    assert_eq!(["/b/new", "/a/old/grid"].map(|path| fixture.get_kind(path)), files);
    assert_eq!(["/a", "/b"].map(|path| fixture.get_inode(path).subdirectory_count), [1, 0]);
}

#[test]
fn a_file_loses_its_path_only_after_its_group_has_recorded_the_announcement() {
    for change in [
        build_rename("/run/grid", "/moved", false),
        build_rename("/run", "/moved", false),
        build_rename("/other", "/run/grid", true),
        build_exchange("/other", "/run/grid"),
        build_remove("/run/grid"),
    ] {
        let (mut fixture, location) = (Fixture::new(), parse_path("/run/grid"));
        let file = fixture.create_file("/run/grid");
        fixture.create_file("/other");
        fixture.apply_change(build_link("/run/grid", "/link")).unwrap();
        let (request, old_revisions) = (fixture.create_request(change), fixture.record_renames());
        let assert_announced = |fixture: &mut Fixture, recorded| {
            let progress = fixture.send_command(&request, recorded);
            assert!(matches!(progress, Ok(ChangeProgress::Announced { .. })), "{request:?}");
            assert_eq!(fixture.get_kind("/run/grid"), Ok(EntryKind::File(file)));
            assert!(!fixture.namespace.permits_stale_lookup(&location));
        };
        assert_announced(&mut fixture, old_revisions.clone());
        let mut recorded = fixture.record_renames();
        recorded.insert(file.group, old_revisions[&file.group]);
        assert_announced(&mut fixture, recorded);

        let (recorded, last_revision) = (fixture.record_renames(), u64::MAX);
        fixture.apply_command(NamespaceCommand::WithdrawAnnouncements { last_revision });
        assert!(fixture.namespace.permits_stale_lookup(&location));
        assert_announced(&mut fixture, recorded);

        let progress = fixture.send_command(&request, fixture.record_renames());
        assert!(matches!(progress, Ok(ChangeProgress::Applied(_))), "{request:?}");
        assert_eq!(fixture.namespace.renames.find_last_announcement(), None);
    }
}
