//! Seeded changes with extreme paths and numbers, whose intents finish in any order.

use piecelog_proto::limits::{MAX_NAME_BYTES, MAX_PATH_BYTES};
use piecelog_proto::namespace::{EntryKey, ModificationTime};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::*;

fn generate_number(rng: &mut SmallRng) -> u64 {
    *[0, 1, 2, 1 << FILE_COUNTER_BITS | 1, 1 << 63, u64::MAX].choose(rng).unwrap()
}

fn generate_file(rng: &mut SmallRng) -> FileKey {
    FileKey { group: GroupId(generate_number(rng) as u16), id: FileId(generate_number(rng)) }
}

fn generate_path(rng: &mut SmallRng) -> Location {
    let long_name = "\u{e9}".repeat(MAX_NAME_BYTES / 2) + "x";
    let mut deep_path = format!("/{}", "d".repeat(MAX_NAME_BYTES)).repeat(16);
    deep_path.truncate(MAX_PATH_BYTES - 2);
    let parent = *["", "", "/a", "/b", "/a/b", &deep_path].choose(rng).unwrap();
    let name = *["", "a", "b", "a.~1~", "a.~4294967295~", &long_name].choose(rng).unwrap();
    Location::parse(&format!("{parent}/{name}")).unwrap_or_else(|_| parse_path(parent))
}

fn generate_change(rng: &mut SmallRng, namespace: &Namespace) -> NamespaceChange {
    let (location, target) = (generate_path(rng), generate_path(rng));
    let version = Version(generate_number(rng));
    let removed_file = namespace.trash.files.keys().copied().choose(rng);
    match rng.random_range(0..19) {
        16 if removed_file.is_some() => NamespaceChange::RemoveTree { location },
        17..19 => NamespaceChange::RestoreFile {
            file: removed_file.unwrap_or_else(|| generate_file(rng)),
            target,
        },
        0..3 => NamespaceChange::CreateFile { location, exist_ok: rng.random() },
        3 => NamespaceChange::CreateDirectory { location, exist_ok: rng.random() },
        4..6 => NamespaceChange::Rename { source: location, target, replace: true },
        6..8 => NamespaceChange::Remove { location },
        8 => NamespaceChange::CloneFile { source: generate_file(rng), version, target },
        9..11 => {
            let inode = Inode::new(
                InodeId(generate_number(rng)),
                EntryKind::File(generate_file(rng)),
                u64::MAX,
            );
            NamespaceChange::LinkBackup { location, inode }
        }
        11..13 => NamespaceChange::Link { source: location, target },
        13 => NamespaceChange::Exchange { source: location, target },
        14 => {
            let target = *["a", "b/", "..", "../a/./b", "/a", ".", ""].choose(rng).unwrap();
            NamespaceChange::CreateSymbolicLink { location, target: target.into() }
        }
        _ => {
            let mode = Some(generate_number(rng) as u16);
            let modified = Some(ModificationTime { unix_ns: generate_number(rng) as i64, version });
            let changes = AttributeChanges { mode, modified, ..Default::default() };
            NamespaceChange::SetAttributes { location, changes }
        }
    }
}

/// Returns the file if its history is deleted.
fn finish_intent(fixture: &mut Fixture, rng: &mut SmallRng) -> Option<FileKey> {
    let (&file, intent) = fixture.namespace.intents.iter().choose(rng)?;
    match *intent {
        Intent::Delete { .. } => {
            fixture.apply_command(NamespaceCommand::FinishDeletion { file });
            return Some(file);
        }
        Intent::Trash(_) => {
            fixture.finish_deletion(file, rng.random());
            return Some(file).filter(|file| !fixture.namespace.trash.files.contains_key(file));
        }
        Intent::Restore(Restoration { revision, .. }) => {
            let result = Ok(());
            fixture.apply_command(NamespaceCommand::FinishRestoration {
                file,
                revision,
                result,
                unix_ms: u64::MAX,
            });
        }
        Intent::CloseTags { tag_revision } => {
            fixture.finish_closing(file, tag_revision, rng.random());
        }
        _ => fixture.apply_command(NamespaceCommand::FinishCreation {
            file,
            result: Ok(()),
            unix_ms: u64::MAX,
        }),
    }
    None
}

#[test]
fn extreme_changes_leave_each_history_with_one_path_or_deleted() {
    for seed in 0..200 {
        let (rng, mut fixture) = (&mut SmallRng::seed_from_u64(seed), Fixture::new());
        fixture.feature_level = 2 + seed as u32 % 3;
        let mut files = Vec::new();
        for revision in 0..400 {
            let mut request = fixture.create_request(generate_change(rng, &fixture.namespace));
            if rng.random_ratio(1, 10) {
                request.request_id = generate_number(rng).into();
                request.known_result_count = generate_number(rng);
            }
            let _ = fixture.send_request(&request);
            let holds = HoldFiles {
                holder: u64::MAX,
                revision,
                files: vec![generate_file(rng)],
                ..Default::default()
            };
            fixture.apply_command(NamespaceCommand::HoldFiles(holds));
            if rng.random_ratio(1, 3) {
                files.extend(finish_intent(&mut fixture, rng));
            }
            if let Some(&request_id) = fixture.namespace.tree_removals.keys().choose(rng) {
                let recorded_revisions = fixture.record_renames();
                fixture.apply_command(NamespaceCommand::ContinueTreeRemoval {
                    request_id,
                    unix_ms: 1,
                    recorded_revisions,
                });
            }
            fixture
                .apply_command(NamespaceCommand::ExpireTrash { elapsed: Duration::from_mins(10) });
        }
        fixture
            .apply_command(NamespaceCommand::ExpireHolder { holder: u64::MAX, silent_state: None });
        while !fixture.namespace.intents.is_empty() {
            files.extend(finish_intent(&mut fixture, rng));
        }
        let tree = &fixture.namespace.tree;
        let inodes = tree.iter_inodes().map(|record| record.inode);
        files.extend(
            inodes
                .filter(|inode| tree.find_path(inode.id).is_some())
                .filter_map(|inode| inode.get_file()),
        );
        files.extend(fixture.namespace.trash.files.keys());
        assert_eq!(
            model::copy_through_snapshot(&fixture.namespace),
            fixture.namespace,
            "seed {seed}"
        );
        for inode in tree.iter_inodes().map(|record| record.inode) {
            let is_subdirectory = |(entry, child, _): &(&EntryKey, Inode, _)| {
                entry.directory == inode.id && child.is_directory()
            };
            let expected_count = tree.iter_subtree(inode.id).filter(is_subdirectory).count();
            assert_eq!(inode.subdirectory_count as usize, expected_count, "seed {seed}");
        }
        files.sort_unstable();
        assert!(files.is_sorted_by(|left, right| left < right), "seed {seed}");
        let expected_count: u64 = fixture.namespace.allocated_file_counts.values().sum();
        assert_eq!(files.len() as u64, expected_count, "seed {seed}");
    }
}
