//! Damage to stored data, which must be reported and never returned or taken for absence (I7).

use std::path::PathBuf;

use piecelog_proto::checksum::verify_chunks;
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_proto::{StorageGroupId, codec};
use piecelog_runtime::DataSource;
use piecelog_segment::{ALIGNMENT_BYTES, Durability, FIRST_BATCH_OFFSET, SegmentDirectory};
use piecelog_sim_platform::DiskFaults;
use piecelog_storage::{PieceError, PieceStore, StoreOptions};

use crate::fixture::{Fixture, Setup, build_id, build_piece_with_length, wait_for_cleaner};

/// Writes pieces 0 to 2 in separate batches of three blocks, and returns the path of their segment.
async fn write_three_batches(fixture: &mut Fixture) -> PathBuf {
    for number in 0..3 {
        fixture.put_piece(build_piece_with_length(number, 10_000)).await.unwrap();
    }
    fixture.machine.disk().list_files().into_iter().max_by_key(|(_, length)| *length).unwrap().0
}

async fn corrupt_first_batch(fixture: &mut Fixture, offset: u64) {
    let path = write_three_batches(fixture).await;
    fixture.machine.disk().flip_bit(&path, FIRST_BATCH_OFFSET + offset);
}

#[test]
fn an_unreadable_block_costs_only_its_pieces_at_startup() {
    // The blocks are a header, the start and the middle of the first batch, and the last batch.
    for (block_index, expected) in [(0, vec![]), (2, vec![0]), (3, vec![0]), (8, vec![2])] {
        Setup::without_volumes().run(1, async |mut fixture| {
            let path = write_three_batches(&mut fixture).await;
            fixture.machine.disk().mark_unreadable(&path, block_index * ALIGNMENT_BYTES);
            fixture.restart_process().await;
            assert!(fixture.store.has_lost_pieces());
            let mut damaged_numbers = Vec::new();
            for number in 0..3 {
                if fixture.store.read_piece(build_id(number)).await.is_err() {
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
    Setup::without_volumes().run(1, async |mut fixture| {
        corrupt_first_batch(&mut fixture, 1000).await;
        let fragments =
            [0, 5000].map(|offset| (Fragment { piece: build_id(0), offset, length: 10 }, None));
        let (statuses, buffers) = fixture.store.read_fragments(&fragments).await.unwrap();
        assert!(matches!(statuses[..], [FragmentStatus::Corrupt, FragmentStatus::Found { .. }]));
        assert_eq!(buffers, [fixture.expected[&0].data.slice(5000..5010)]);

        fixture.restart_process().await;
        wait_for_cleaner().await;
        let info = fixture.store.get_piece_info(build_id(0)).unwrap();
        assert_eq!(fixture.store.list_corrupt_pieces(), [info]);
        assert_eq!(fixture.store.list_pieces(info.storage_group, None, 10), [info]);

        fixture.put_piece(build_piece_with_length(0, 10_000)).await.unwrap();
        fixture.verify_pieces().await;
        fixture.machine.cut_power();
        fixture.restart_process().await;
        fixture.verify_pieces().await;
    });
}

#[test]
fn lost_piece_ids_are_reported_until_the_node_has_caught_up() {
    Setup::without_volumes().run(1, async |mut fixture| {
        corrupt_first_batch(&mut fixture, 0).await;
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

#[test]
fn a_piece_length_beyond_its_batch_counts_as_corruption() {
    for length in [1000, u32::MAX] {
        Setup::without_volumes().run(1, async |mut fixture| {
            let environment = fixture.machine.start_process();
            let (directory, _) =
                SegmentDirectory::open(&environment, "/pieces".as_ref()).await.unwrap();
            let mut writer = directory.create_segment().await.unwrap();
            let infos = vec![(build_id(0), StorageGroupId(0), length, 0_u32)];
            let (body, records) = (vec![codec::encode(&infos).into()], vec![vec![0; 100].into()]);
            writer.append_with_attachment(body, records, Durability::Synced).await.unwrap();

            fixture.restart_process().await;
            assert!(fixture.store.has_lost_pieces());
            assert_eq!(fixture.store.get_piece_info(build_id(0)), None);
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
            assert_eq!(fixture.store.read_piece(build_id(1)).await, Err(PieceError::Corrupt));
            disk.set_faults(DiskFaults::default());
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn unverified_fragments_carry_checksums_that_expose_corruption() {
    Setup::without_volumes().run(1, async |mut fixture| {
        corrupt_first_batch(&mut fixture, 1000).await;
        let fragments = [(0, 5, 5000), (1, 0, 10), (9, 0, 5000), (2, 4100, 5900)].map(
            |(number, offset, length)| (Fragment { piece: build_id(number), offset, length }, None),
        );
        let (statuses, sources) = fixture.store.open_fragments(&fragments, 100).await.unwrap();
        assert!(matches!(statuses[1..3], [FragmentStatus::Found { .. }, FragmentStatus::NotFound]));
        for (status_index, source_index, is_intact) in [(0, 0, false), (3, 2, true)] {
            let (FragmentStatus::Unverified { checksums, .. }, DataSource::File(range)) =
                (&statuses[status_index], &sources[source_index])
            else {
                panic!("fragment {status_index} was copied");
            };
            let chunks = range.file.read_at(range.offset, range.length).await.unwrap();
            assert_eq!(verify_chunks(&chunks, checksums), is_intact);
        }
    });
}
