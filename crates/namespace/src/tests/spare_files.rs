//! Creations that take one command, and removals that wait for the caches.

use piecelog_proto::namespace::HoldFiles;

use piecelog_proto::namespace::CreationHold;

use super::*;

/// Returns a fixture whose changes come from a mount, after two creations have ordered spare files.
fn create_fixture() -> (Fixture, Vec<FileKey>) {
    let mut fixture = Fixture::new();
    fixture.options.author = Some(CacheId(1));
    fixture.create_file("/first");
    assert!(fixture.namespace.intents.is_empty());
    fixture.create_file("/second");
    let files = Vec::from_iter(fixture.namespace.intents.keys().copied());
    files.iter().for_each(|&file| fixture.finish_creation(file, Ok(())));
    assert_eq!(files.len(), 2);
    (fixture, files)
}

#[test]
fn a_creation_takes_a_spare_file_and_orders_another() {
    let (mut fixture, files) = create_fixture();
    let request = fixture.create_request(build_create("/third", false));
    let Ok(ChangeProgress::Applied(applied)) = fixture.send_request(&request) else { panic!() };
    assert_eq!(applied.inode.get_file(), Some(files[0]));
    assert_eq!(fixture.namespace.intents.len(), 1);
    assert_eq!(fixture.namespace.list_deleted_files(files[1].group), []);
    assert_eq!(model::copy_through_snapshot(&fixture.namespace), fixture.namespace);
    fixture.apply_command(NamespaceCommand::ExpireSpareFiles { unix_ms: 1 + SPARE_FILE_TTL_MS });
    assert_eq!(fixture.list_deletions(), [files[1]]);
}

#[test]
fn no_creation_takes_a_spare_file_of_another_retention_or_from_before_a_recovery() {
    for is_recovered in [false, true] {
        let (mut fixture, files) = create_fixture();
        match is_recovered {
            true => fixture.namespace.skip_changes(1000, &fixture.map, 4),
            false => fixture.map.settings.retention.history_bytes += 1,
        }
        assert!(!files.contains(&fixture.create_file("/third")));
    }
}

#[test]
fn a_removed_file_waits_for_the_holds_of_the_caches() {
    for is_held in [false, true] {
        let mut fixture = Fixture::new();
        fixture.apply_command(NamespaceCommand::OpenCache(CacheId(1)));
        let file = fixture.create_file("/grid");
        fixture.apply_change(build_remove("/grid")).unwrap();
        let files = Vec::from_iter(is_held.then_some(file));
        fixture.apply_command(NamespaceCommand::HoldFiles(HoldFiles {
            holder: 1,
            revision: 1,
            files,
            ..Default::default()
        }));
        assert_eq!(fixture.list_deletions(), []);
        fixture.apply_command(NamespaceCommand::FinishRelease { file, is_kept: None });
        // A hold that the leader has not seen makes it repeat the intent, with a request to the log group.
        assert_eq!(fixture.namespace.build_release_request(file).is_some(), is_held);
        fixture.apply_command(NamespaceCommand::FinishRelease { file, is_kept: Some(false) });
        assert_eq!(fixture.list_deletions().is_empty(), is_held);
        fixture.apply_command(NamespaceCommand::ExpireHolder { holder: 1, silent_state: None });
        assert_eq!(fixture.list_deletions(), [file]);
    }
}

#[test]
fn a_creation_holds_its_file_until_a_report_ends_it() {
    let send_report = |fixture: &mut Fixture, revision, running_creations| {
        let report = HoldFiles { holder: 1, revision, files: Vec::new(), running_creations };
        fixture.apply_command(NamespaceCommand::HoldFiles(report));
    };
    // The reports are a delayed one, one from during the creation, and one from after it.
    let reports = [(4, vec![], true), (6, vec![5], true), (6, vec![3], false)];
    for (revision, running_creations, is_held) in reports {
        for precedes_creation in [false, true] {
            let mut fixture = Fixture::new();
            if precedes_creation {
                send_report(&mut fixture, revision, running_creations.clone());
            }
            fixture.options.creation_hold = Some(CreationHold { holder: 1, revision: 5 });
            let file = fixture.create_file("/marker");
            fixture.apply_concurrent_change(build_remove("/marker"));
            send_report(&mut fixture, revision, running_creations.clone());
            assert_eq!(fixture.list_deletions().is_empty(), is_held);
            send_report(&mut fixture, 7, Vec::new());
            assert_eq!(fixture.list_deletions(), [file]);
        }
    }
}

#[test]
fn an_expiry_spares_a_holder_that_has_created_a_file_since_it_was_silent() {
    let mut fixture = Fixture::new();
    let report = HoldFiles { holder: 1, revision: 4, ..Default::default() };
    fixture.apply_command(NamespaceCommand::HoldFiles(report));
    let silent_state = fixture.namespace.holds.find_state(1);
    fixture.options.creation_hold = Some(CreationHold { holder: 1, revision: 5 });
    let file = fixture.create_file("/marker");
    fixture.apply_command(NamespaceCommand::ExpireHolder { holder: 1, silent_state });
    fixture.apply_concurrent_change(build_remove("/marker"));
    assert_eq!(fixture.list_deletions(), []);
    let silent_state = fixture.namespace.holds.find_state(1);
    fixture.apply_command(NamespaceCommand::ExpireHolder { holder: 1, silent_state });
    assert_eq!(fixture.list_deletions(), [file]);
}
