//! Damage to stored data, which must be reported and never returned or taken for absence (I7).

use std::path::{Path, PathBuf};

use piecelog_proto::checksum::verify_chunks;
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_proto::{ErrorKind, StorageGroupId, codec};
use piecelog_runtime::DataSource;
use piecelog_segment::{ALIGNMENT_BYTES, Durability, FIRST_BATCH_OFFSET, SegmentDirectory};
use piecelog_sim_platform::DiskFaults;
use piecelog_storage::{PieceError, PieceStore, PutCause, StoreOptions};

use crate::fixture::{
    Fixture, Setup, VOLUME_BYTES, build_copy_id, build_id, build_piece_with_length, get_error_kind,
    wait_for_cleaner,
};

/// Writes pieces 0 to 2 in separate batches of three blocks, and returns the path of their segment.
async fn write_three_batches(fixture: &mut Fixture) -> PathBuf {
    for number in 0..3 {
        fixture.put_piece(build_piece_with_length(number, 10_000)).await.unwrap();
    }
    fixture.machine.disk().list_files().into_iter().max_by_key(|(_, length)| *length).unwrap().0
}

/// Flips a bit in the data of piece 0, which either format stores in one extent.
async fn corrupt_first_piece(fixture: &mut Fixture) {
    let path = write_three_batches(fixture).await;
    let offset = find_piece_offset(fixture, &path, 0);
    fixture.machine.disk().flip_bit(&path, offset + 900);
}

fn find_piece_offset(fixture: &Fixture, path: &Path, number: u64) -> u64 {
    let (content, data) = (fixture.machine.disk().read_file(path), &fixture.expected[&number].data);
    content.windows(data.len()).position(|window| window == data).unwrap() as u64
}

#[test]
fn an_unreadable_block_costs_only_its_pieces_at_startup() {
    // The blocks are metadata of the file, two blocks of the first batch, and one of the last batch.
    let segment_cases = [(0, vec![]), (2, vec![0]), (3, vec![0]), (8, vec![2])];
    let volume_cases = [(0, vec![]), (3, vec![]), (4, vec![0]), (6, vec![0]), (10, vec![2])];
    let cases = (segment_cases.map(|case| (Setup::without_volumes(), case)).into_iter())
        .chain(volume_cases.map(|case| (Setup::default(), case)));
    for (setup, (block_index, expected)) in cases {
        setup.run(1, async |mut fixture| {
            let path = write_three_batches(&mut fixture).await;
            fixture.machine.disk().mark_unreadable(&path, block_index * ALIGNMENT_BYTES);
            fixture.restart_process().await;
            assert!(fixture.store.has_lost_pieces());
            let mut damaged_numbers = Vec::new();
            for number in 0..3 {
                if fixture.store.read_piece(build_copy_id(number)).await.is_err() {
                    damaged_numbers.push(number);
                    fixture.put_piece(build_piece_with_length(number, 10_000)).await.unwrap();
                }
            }
            assert_eq!(damaged_numbers, expected, "block {block_index}");

            fixture.store.clear_lost_pieces();
            wait_for_cleaner().await;
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        });
    }
}

/// Reads every expected piece, replaces those that fail as repair would, and returns their number.
async fn repair_pieces(fixture: &mut Fixture) -> usize {
    let mut repaired_count = 0;
    for piece in fixture.expected.clone().into_values() {
        if let Err(error) = fixture.store.read_piece(piece.get_part_id()).await {
            assert!(error == PieceError::Corrupt || fixture.store.has_lost_pieces(), "{error}");
            fixture.put_piece(piece).await.unwrap();
            repaired_count += 1;
        }
    }
    fixture.store.clear_lost_pieces();
    repaired_count
}

#[test]
fn a_permanently_bad_sector_damages_pieces_once_and_stays_allocated() {
    let mut damaged_run_count = 0;
    for (seed, setup) in (0..60).zip(std::iter::repeat_with(Setup::list_formats).flatten()) {
        setup.run(seed, async |mut fixture| {
            let (random, disk) =
                (fixture.simulation.random.clone(), fixture.machine.disk().clone());
            assert_eq!(fixture.put_pieces(0..300).await, []);
            let (path, length) = random.choose_value(&disk.list_files());
            disk.mark_unreadable(&path, random.sample_range(0..length.max(1)));
            let mut damaged_round_count = 0;
            for round in 1..12 {
                if random.sample_bool(0.3) {
                    // A container is checked once it is sealed, and is suspect only in memory.
                    wait_for_cleaner().await;
                    fixture.restart_process().await;
                }
                damaged_round_count += u32::from(repair_pieces(&mut fixture).await > 0);
                wait_for_cleaner().await;
                fixture.delete_pieces(|_| random.sample_bool(0.9));
                let dead_numbers =
                    (0..300 * round).filter(|number| !fixture.expected.contains_key(number));
                fixture.store.delete_pieces(dead_numbers.map(build_id));
                assert_eq!(fixture.put_pieces(300 * round..300 * (round + 1)).await, []);
            }
            assert!(damaged_round_count <= 1, "seed {seed}: {damaged_round_count} rounds");
            // The file system would give a freed sector to the next file.
            assert!(damaged_round_count == 0 || disk.has_allocated_bad_sector(), "seed {seed}");
            wait_for_cleaner().await;
            let retired_bytes = disk.count_used_bytes() - fixture.store.get_statistics().used_bytes;
            assert!(retired_bytes <= 68 << 10, "seed {seed}: retired_bytes {retired_bytes}");
            damaged_run_count += damaged_round_count;
        });
    }
    assert!(damaged_run_count >= 30, "the sector damaged pieces in {damaged_run_count} runs");
}

#[test]
fn an_unreadable_device_fails_the_startup_and_loses_nothing() {
    Setup { options: StoreOptions::default(), ..Setup::default() }.run(1, async |mut fixture| {
        fixture.put_piece(build_piece_with_length(0, 2 << 20)).await.unwrap();
        let (environment, disk) = (fixture.machine.start_process(), fixture.machine.disk().clone());
        disk.set_faults(DiskFaults { read_error_rate: 1.0, ..DiskFaults::default() });
        let directories = ["/pieces".into()];
        let result = PieceStore::open(&environment, &directories, StoreOptions::default()).await;
        assert!(result.err().unwrap().to_string().contains("unreadable"));
        disk.set_faults(DiskFaults::default());
        fixture.restart_process().await;
        fixture.verify_pieces().await;
    });
}

#[test]
fn a_corrupt_piece_stays_listed_until_it_is_replaced() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            corrupt_first_piece(&mut fixture).await;
            let fragments =
                [0, 5000].map(|offset| (Fragment { piece: build_id(0), offset, length: 10 }, None));
            let (statuses, buffers) = fixture.store.read_fragments(&fragments).await.unwrap();
            assert!(matches!(
                statuses[..],
                [FragmentStatus::Corrupt, FragmentStatus::Found { .. }]
            ));
            assert_eq!(buffers, [fixture.expected[&0].data.slice(5000..5010)]);
            for min_length in [1, u32::MAX].repeat(10) {
                let results = fixture.store.open_cached_fragments(&fragments, min_length).await;
                assert!(results[0].is_none(), "a corrupt chunk was served from the cache");
            }

            fixture.restart_process().await;
            wait_for_cleaner().await;
            let info = fixture.store.get_part_info(build_copy_id(0)).unwrap();
            assert_eq!(fixture.store.list_corrupt_pieces(), [info]);
            assert_eq!(fixture.store.list_pieces(info.storage_group, None, 10), [info]);

            fixture.put_piece(build_piece_with_length(0, 10_000)).await.unwrap();
            fixture.verify_pieces().await;
            fixture.machine.cut_power();
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn lost_piece_ids_are_reported_until_the_node_has_caught_up() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            let path = write_three_batches(&mut fixture).await;
            // In a volume, the header of the batch ends with the last block of its piece.
            let header_offset = match path.extension().unwrap() == "volume" {
                true => find_piece_offset(&fixture, &path, 1) - 1,
                false => FIRST_BATCH_OFFSET,
            };
            fixture.machine.disk().flip_bit(&path, header_offset);
            for _ in 0..2 {
                fixture.restart_process().await;
                wait_for_cleaner().await;
                assert!(fixture.store.has_lost_pieces());
            }
            fixture.put_piece(build_piece_with_length(0, 10_000)).await.unwrap();
            fixture.store.clear_lost_pieces();
            wait_for_cleaner().await;
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn a_piece_length_beyond_its_batch_counts_as_corruption() {
    for length in [1000, u32::MAX] {
        Setup::without_volumes().run(1, async |mut fixture| {
            let environment = fixture.machine.start_process();
            let (directory, _) =
                SegmentDirectory::open(&environment, "/pieces".as_ref()).await.unwrap();
            let mut writer = directory.create_segment().await.unwrap();
            let infos = vec![(build_id(0), StorageGroupId(0), length, 0_u32)];
            let (body, records) =
                (vec![codec::compact::encode(&infos).into()], vec![vec![0; 100].into()]);
            writer.append_with_attachment(body, records, Durability::Synced).await.unwrap();

            fixture.restart_process().await;
            assert!(fixture.store.has_lost_pieces());
            assert_eq!(fixture.store.get_part_info(build_copy_id(0)), None);
        });
    }
}

#[test]
fn a_transient_read_error_destroys_nothing() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..200).await, []);
            let disk = fixture.machine.disk().clone();
            disk.set_faults(DiskFaults { read_error_rate: 1.0, ..DiskFaults::default() });
            fixture.delete_pieces(|number| number % 2 == 0);
            wait_for_cleaner().await;
            assert_eq!(fixture.store.read_piece(build_copy_id(1)).await, Err(PieceError::Corrupt));
            disk.set_faults(DiskFaults::default());
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn unverified_fragments_carry_checksums_that_expose_corruption() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            corrupt_first_piece(&mut fixture).await;
            let fragments = [(0, 5, 5000), (1, 0, 10), (9, 0, 5000), (2, 4100, 5900)].map(
                |(number, offset, length)| {
                    (Fragment { piece: build_id(number), offset, length }, None)
                },
            );
            let results = fixture.store.open_fragments(&fragments, 100).await.unwrap();
            let (statuses, sources): (Vec<_>, Vec<_>) = results.into_iter().unzip();
            assert!(matches!(
                statuses[1..3],
                [FragmentStatus::Found { .. }, FragmentStatus::NotFound]
            ));
            for (index, is_intact) in [(0, false), (3, true)] {
                let (FragmentStatus::Unverified { checksums, .. }, DataSource::File(range)) =
                    (&statuses[index], &sources[index][0])
                else {
                    panic!("fragment {index} was copied");
                };
                let chunks = range.file.read_at(range.offset, range.length).await.unwrap();
                assert_eq!(verify_chunks(&chunks, checksums), is_intact);
            }
        });
    }
}

/// Recovery drops a piece of the last batch that fails its checksums.
#[test]
fn a_moved_corrupt_part_survives_a_power_loss() {
    for (setup, length) in [
        (Setup::without_volumes(), 10_000),
        (Setup::default(), 10_000),
        (Setup::default(), 2 * VOLUME_BYTES as usize),
    ] {
        setup.run(1, async |mut fixture| {
            let mut parts = Vec::new();
            // Each round ends at another offset of a container, and the last one fills several.
            for part_count in [1, 2, 150_000 / length + 1, 3 * VOLUME_BYTES as usize / length] {
                for _ in 0..part_count {
                    let mut part = build_piece_with_length(parts.len() as u64, length);
                    part.data = [&[!part.data[0]], &part.data[1..]].concat().into();
                    fixture.store.submit_put(part.clone(), PutCause::CorruptPart, Result::unwrap);
                    fixture.store.flush().await;
                    parts.push(part);
                }
                fixture.machine.cut_power();
                fixture.restart_process().await;
                assert!(!fixture.store.has_lost_pieces());
                for part in &parts {
                    let id = part.get_part_id();
                    assert_eq!(fixture.store.read_piece(id).await.err(), Some(PieceError::Corrupt));
                    assert!(fixture.store.read_corrupt_part(id).await.as_ref() == Ok(part));
                }
            }
        });
    }
}

#[test]
fn a_corrupt_part_is_moved_as_it_is_and_never_replaces_a_valid_one() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            corrupt_first_piece(&mut fixture).await;
            let (store, id, valid_part) = (&fixture.store, build_copy_id(0), &fixture.expected[&0]);
            let part = store.read_corrupt_part(id).await.unwrap();
            assert!(part.data != valid_part.data && part.checksums == valid_part.checksums);
            store.delete_parts([id]);
            assert_eq!(get_error_kind(store.put_piece(part.clone()).await), ErrorKind::Corruption);
            for expected in [Err(PieceError::Corrupt), Ok(valid_part.clone())] {
                store.submit_put(part.clone(), PutCause::CorruptPart, Result::unwrap);
                store.flush().await;
                assert_eq!(store.has_valid_part(id), expected.is_ok());
                assert_eq!(store.read_piece(id).await, expected);
                store.put_piece(valid_part.clone()).await.unwrap();
            }
        });
    }
}
