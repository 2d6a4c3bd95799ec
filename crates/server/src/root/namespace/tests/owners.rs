use piecelog_proto::namespace::Owner;

use super::*;

const CREATOR: Owner = Owner { user_id: Some(1000), group_id: Some(1000) };

fn build_set_owner(path: &str, user_id: Option<u32>, group_id: Option<u32>) -> NamespaceChange {
    NamespaceChange::SetOwner { path: parse_path(path), owner: Owner { user_id, group_id } }
}

impl Fixture {
    fn get_permissions(&self, path: &str) -> (u16, Option<u32>, Option<u32>) {
        let entry = self.namespace.tree.get_entry(&parse_path(path)).unwrap();
        let Permissions { mode, owner } = entry.permissions;
        (mode, owner.user_id, owner.group_id)
    }
}

#[test]
fn only_new_entries_inherit_the_group_of_a_setgid_directory() {
    let mut fixture = Fixture::new();
    fixture.create_file("/project/old");
    fixture.apply_change(build_set_mode("/project", 0o2775)).unwrap();
    fixture.apply_change(build_create_directory("/project/ownerless")).unwrap();
    fixture.apply_change(build_set_owner("/project", None, Some(50))).unwrap();
    fixture.options.creation_permissions = Some(Permissions { mode: 0o640, owner: CREATOR });
    fixture.create_file("/project/run/new");
    fixture.create_file("/moved");
    fixture.apply_change(build_rename("/moved", "/project/moved", false)).unwrap();
    for (path, expected) in [
        ("/project", (0o2775, None, Some(50))),
        ("/project/old", (0o644, None, None)),
        ("/project/ownerless", (0o755, None, None)),
        ("/project/run", (0o2755, None, Some(50))),
        ("/project/run/new", (0o640, Some(1000), Some(50))),
        ("/project/moved", (0o640, Some(1000), Some(1000))),
    ] {
        assert_eq!(fixture.get_permissions(path), expected, "{path}");
    }
}

#[test]
fn a_new_owner_clears_the_setuid_bits_and_fails_preconditions_on_the_former_one() {
    let mut fixture = Fixture::new();
    fixture.options.creation_permissions = Some(Permissions { mode: 0o6755, owner: CREATOR });
    fixture.create_file("/program");
    fixture.set_precondition("/program", ExpectedEntry::User(1000));
    fixture.apply_change(build_set_owner("/program", Some(0), None)).unwrap();
    assert_eq!(fixture.apply_change(build_set_mode("/program", 0o777)), Err(ErrorKind::Conflict));
    assert_eq!(fixture.get_permissions("/program"), (0o755, Some(0), Some(1000)));
}
