//! Extended attributes, ACLs and the setuid bits.

use bytes::Bytes;
use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, DEFAULT_ACL_NAME, ExtendedAttributeChange, MAX_EXTENDED_ATTRIBUTE_BYTES,
};

use super::*;

/// Encodes the permissions of the owner, the owning group, group 7, the mask and others.
fn encode_acl(permissions: [u8; 5]) -> Bytes {
    let entries = [0x01, 0x04, 0x08, 0x10, 0x20].into_iter().zip(permissions);
    let entries = entries.flat_map(|(tag, bits)| [tag, 0, bits, 0, 7, 0, 0, 0]);
    [2, 0, 0, 0].into_iter().chain(entries).collect()
}

fn build_set_attribute(path: &str, name: &str, value: Bytes) -> NamespaceChange {
    let change =
        ExtendedAttributeChange { name: name.into(), value: Some(value), ..Default::default() };
    NamespaceChange::SetExtendedAttribute { location: parse_path(path), change }
}

fn get_mode_and_acl(fixture: &Fixture, path: &str) -> (u16, Option<Bytes>) {
    let Inode { id, mode, .. } = fixture.get_inode(path);
    (mode, fixture.namespace.tree.get_details(id).extended_attributes.remove(ACCESS_ACL_NAME))
}

#[test]
fn the_access_acl_and_the_mode_follow_each_other() {
    let mut fixture = Fixture::new();
    fixture.create_file("/grid");
    let acl = encode_acl([6, 4, 7, 5, 0]);
    fixture.apply_change(build_set_attribute("/grid", ACCESS_ACL_NAME, acl.clone())).unwrap();
    assert_eq!(get_mode_and_acl(&fixture, "/grid"), (0o650, Some(acl.clone())));
    fixture.apply_change(build_set_mode("/grid", 0o701)).unwrap();
    assert_eq!(get_mode_and_acl(&fixture, "/grid"), (0o701, Some(encode_acl([7, 4, 7, 0, 1]))));
    for length in 0..acl.len() {
        let change = build_set_attribute("/grid", ACCESS_ACL_NAME, acl.slice(..length));
        assert_eq!(fixture.apply_change(change), Err(ErrorKind::InvalidArgument));
    }
}

#[test]
fn a_default_acl_replaces_the_umask_and_passes_to_subdirectories() {
    let mut fixture = Fixture::new();
    fixture.apply_change(build_create_directory("/com")).unwrap();
    let acl = encode_acl([7, 5, 7, 7, 0]);
    fixture.apply_change(build_set_attribute("/com", DEFAULT_ACL_NAME, acl.clone())).unwrap();
    (fixture.options.creation_mode, fixture.options.creation_umask) = (Some(0o666), 0o077);
    fixture.create_file("/com/00/mean");
    fixture.create_file("/private");
    assert_eq!(get_mode_and_acl(&fixture, "/com/00"), (0o770, Some(acl)));
    assert_eq!(
        get_mode_and_acl(&fixture, "/com/00/mean"),
        (0o660, Some(encode_acl([6, 5, 7, 6, 0])))
    );
    assert_eq!(get_mode_and_acl(&fixture, "/private"), (0o600, None));
    assert_eq!(model::copy_through_snapshot(&fixture.namespace), fixture.namespace);
}

#[test]
fn the_attributes_of_one_inode_are_limited_together() {
    let mut fixture = Fixture::new();
    let file = fixture.create_file("/grid");
    let value = Bytes::from(vec![0; MAX_EXTENDED_ATTRIBUTE_BYTES / 2]);
    let results = ["user.a", "user.a", "user.b"].map(|name| {
        fixture.apply_change(build_set_attribute("/grid", name, value.clone())).map(drop)
    });
    assert_eq!(results, [Ok(()), Ok(()), Err(ErrorKind::NoSpace)]);
    fixture.apply_change(build_remove("/grid")).unwrap();
    fixture.finish_deletion(file, false);
    assert_eq!(fixture.namespace.tree.get_details(file.id.into()), Default::default());
}

#[test]
fn privileges_are_cleared_as_in_linux() {
    let mut fixture = Fixture::new();
    fixture.create_file("/run/model");
    for (path, mode, expected) in
        [("/run/model", 0o6755, 0o755), ("/run/model", 0o6745, 0o2745), ("/run", 0o6755, 0o6755)]
    {
        fixture.apply_change(build_set_mode(path, mode)).unwrap();
        let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
        let location = parse_path(path);
        fixture.apply_change(NamespaceChange::SetAttributes { location, changes }).unwrap();
        assert_eq!(fixture.get_inode(path).mode, expected);
    }
}

#[test]
fn a_change_fails_unless_the_inode_has_the_expected_owner() {
    let mut fixture = Fixture::new();
    fixture.create_file("/model");
    let owner = Some(piecelog_proto::namespace::Owner { user_id: 1, group_id: 2 });
    let changes = AttributeChanges { owner, ..Default::default() };
    fixture.set_precondition("/model", ExpectedEntry::Owner(None));
    let location = parse_path("/model");
    fixture.apply_change(NamespaceChange::SetAttributes { location, changes }).unwrap();
    assert_eq!(fixture.apply_change(build_set_mode("/model", 0o777)), Err(ErrorKind::Conflict));
    assert_eq!(fixture.get_inode("/model").mode, 0o644);
    fixture.set_precondition("/model", ExpectedEntry::Owner(owner));
    fixture.apply_change(build_set_mode("/model", 0o777)).unwrap();
}
