use super::*;

fn build_symlink(target: &str, path: &str) -> NamespaceChange {
    NamespaceChange::CreateSymlink { path: parse_path(path), target: target.into() }
}

#[test]
fn relative_links_resolve_within_the_store() {
    let mut fixture = Fixture::new();
    fixture.create_file("/runs/7/grid");
    for (target, path) in [
        ("runs/7/", "/latest"),
        ("../7/./grid", "/runs/8/initial"),
        ("latest/../8", "/next"),
        ("..", "/runs/root"),
        ("missing/../runs", "/dangling"),
        ("../runs", "/outside"),
        ("/runs", "/absolute"),
        ("cycle", "/cycle"),
    ] {
        fixture.apply_change(build_symlink(target, path)).unwrap();
    }
    let resolve = |path, follows_last_component| {
        let result = fixture.namespace.tree.resolve_path(&parse_path(path), follows_last_component);
        result.map_err(|error| error.kind)
    };
    for (path, expected) in [
        ("/", "/"),
        ("/runs/root", "/"),
        ("/latest", "/runs/7"),
        ("/latest/new/file", "/runs/7/new/file"),
        ("/next/initial", "/runs/7/grid"),
    ] {
        assert_eq!(resolve(path, true), Ok(parse_path(expected)));
    }
    assert_eq!(resolve("/next/initial", false), Ok(parse_path("/runs/8/initial")));
    for path in ["/dangling", "/outside", "/absolute", "/cycle"] {
        assert_eq!(resolve(path, true), Err(ErrorKind::NotFound));
        assert_eq!(resolve(path, false), Ok(parse_path(path)));
    }
}

#[test]
fn a_target_is_stored_exactly_as_long_as_its_link_exists() {
    let mut fixture = Fixture::new();
    let file = fixture.create_file("/file");
    fixture.apply_change(build_symlink("old", "/latest")).unwrap();
    fixture.apply_change(build_symlink("file", "/next")).unwrap();
    fixture.apply_change(build_rename("/next", "/latest", true)).unwrap();
    assert_eq!(Vec::from_iter(fixture.namespace.tree.link_targets.values()), ["file"]);
    fixture.apply_change(build_remove("/latest")).unwrap();
    assert!(fixture.namespace.tree.link_targets.is_empty());
    assert_eq!(fixture.get_kind("/file"), Ok(EntryKind::File(file)));
    assert_eq!(fixture.list_deletions(), []);
}

#[test]
fn invalid_links_and_changes_through_links_are_refused() {
    let mut fixture = Fixture::new();
    fixture.apply_change(build_symlink(".", "/link")).unwrap();
    let expected_tree = fixture.namespace.tree.clone();
    for (change, expected) in [
        (build_symlink("", "/new"), ErrorKind::InvalidArgument),
        (build_symlink("a\0", "/new"), ErrorKind::InvalidArgument),
        (build_symlink(&"x".repeat(4096), "/new"), ErrorKind::InvalidArgument),
        (build_symlink("other", "/link"), ErrorKind::AlreadyExists),
        (build_create("/link/file", false), ErrorKind::NotADirectory),
    ] {
        assert_eq!(fixture.apply_change(change), Err(expected));
    }
    assert_eq!(fixture.namespace.tree, expected_tree);
}
