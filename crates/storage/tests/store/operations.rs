//! Puts, reads and listings on a healthy disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, verify_chunks};
use piecelog_proto::limits::MAX_PIECE_BYTES;
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_proto::{ErrorKind, RpcError, StorageGroupId};
use piecelog_runtime::DataSource;
use piecelog_sim_platform::DirectoryFault;
use piecelog_storage::{PieceError, PieceStore, PutCause, StoreOptions};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::fixture::{
    Setup, build_copy_id, build_id, build_piece, build_piece_with_length, get_error_kind,
};

#[test]
fn fragments_match_the_written_bytes() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..100).await, []);
        for (number, length) in [(100, 0), (101, 4096), (102, MAX_PIECE_BYTES)] {
            fixture.put_piece(build_piece_with_length(number, length)).await.unwrap();
        }
        let mut fragments = vec![(Fragment { piece: build_id(999), offset: 0, length: 1 }, None)];
        let (mut statuses, mut buffers) = (vec![FragmentStatus::NotFound], Vec::new());
        for piece in fixture.expected.values().rev().cycle().take(500) {
            let start = fixture.simulation.random.sample_range(0..=piece.data.len());
            let end = fixture.simulation.random.sample_range(start..=piece.data.len());
            let data = piece.data.slice(start..end);
            let (offset, length) = (start as u32, data.len() as u32);
            fragments.push((Fragment { piece: piece.id, offset, length }, None));
            statuses.push(FragmentStatus::Found { checksum: compute_checksum(&data) });
            buffers.push(data);
        }
        assert!(fixture.store.read_fragments(&fragments).await.unwrap() == (statuses, buffers));
    });
}

/// Every round deletes half of the pieces and releases chunks, so that their blocks are reused.
#[test]
fn cached_fragments_match_the_written_bytes_while_volumes_are_reused() {
    for (seed, setup) in (0..).zip(Setup::list_formats()) {
        setup.run(seed, async |mut fixture| {
            let (random, mut cached_counts) = (fixture.simulation.random.clone(), [0, 0]);
            for first_number in (0..2000).step_by(100) {
                assert_eq!(fixture.put_pieces(first_number..first_number + 100).await, []);
                fixture.delete_pieces(|_| random.sample_bool(0.5));
                let numbers = Vec::from_iter(fixture.expected.keys().copied().step_by(5));
                numbers.into_iter().for_each(|number| fixture.release_chunks(number, 1..2));
                for piece in fixture.expected.values() {
                    let start = random.sample_range(0..piece.data.len());
                    let span = start..random.sample_range(start..piece.data.len()) + 1;
                    let (offset, length) = (start as u32, span.len() as u32);
                    let fragments = [(Fragment { piece: piece.id, offset, length }, None)];
                    // This also opens the file.
                    let (statuses, _) = fixture.store.read_fragments(&fragments).await.unwrap();
                    let mut results = fixture.store.open_cached_fragments(&fragments, 6000).await;
                    let Some((status, sources)) = results.remove(0) else { continue };
                    assert_ne!(statuses[0], FragmentStatus::NotFound, "piece {}", piece.id);
                    let data = read_sources(sources).await;
                    if let FragmentStatus::Unverified { checksums, .. } = status {
                        assert!(verify_chunks(&data, &checksums));
                        assert!(data[start % CHUNK_BYTES..][..span.len()] == piece.data[span]);
                        cached_counts[0] += 1;
                    } else {
                        assert!(status == statuses[0] && data == piece.data[span]);
                        cached_counts[1] += 1;
                    }
                }
            }
            assert!(cached_counts.iter().all(|&count| count > 50), "{cached_counts:?}");
        });
    }
}

async fn read_sources(sources: Vec<DataSource>) -> Vec<u8> {
    let mut data = Vec::new();
    for source in sources {
        data.extend(match source {
            DataSource::Memory(buffer) => buffer,
            DataSource::File(range) => {
                range.file.read_at(range.offset, range.length).await.unwrap()
            }
        });
    }
    data
}

#[test]
fn a_full_index_refuses_uploads_before_repair() {
    let mut setup = Setup::default();
    setup.options.max_piece_count = 8;
    setup.run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..6).await, []);
        let statistics = fixture.store.get_statistics();
        assert_eq!(statistics.free_bytes, statistics.capacity_bytes.div_ceil(4));
        assert_eq!(fixture.put_pieces(6..8).await, []);
        assert_eq!(fixture.store.get_statistics().free_bytes, 0);
        assert_eq!(get_error_kind(fixture.put_piece(build_piece(8)).await), ErrorKind::NoSpace);
        assert_eq!(fixture.put_piece(build_piece(0)).await, Ok(()));
        for number in 8..11 {
            fixture.store.submit_put(build_piece(number), PutCause::Repair, drop);
            fixture.store.flush().await;
        }
        assert_eq!(fixture.store.get_statistics().piece_count, 10);
        fixture.delete_pieces(|number| number < 3);
        assert_eq!(fixture.put_piece(build_piece(11)).await, Ok(()));
    });
}

#[test]
fn invalid_requests_are_rejected() {
    Setup::default().run(1, async |mut fixture| {
        let mut damaged_piece = build_piece(0);
        damaged_piece.checksums[0] ^= 1;
        assert_eq!(get_error_kind(fixture.put_piece(damaged_piece).await), ErrorKind::Corruption);
        let result = fixture.put_piece(build_piece_with_length(0, MAX_PIECE_BYTES + 1)).await;
        assert_eq!(get_error_kind(result), ErrorKind::InvalidArgument);
        assert_eq!(fixture.store.read_piece(build_copy_id(0)).await, Err(PieceError::NotFound));

        fixture.put_piece(build_piece_with_length(0, 100)).await.unwrap();
        for (offset, length) in [(0, 101), (101, 0), (u32::MAX, 2)] {
            let fragments = [(Fragment { piece: build_id(0), offset, length }, None)];
            let error = fixture.store.read_fragments(&fragments).await.unwrap_err();
            assert_eq!(get_error_kind(Err(error)), ErrorKind::InvalidArgument);
        }
    });
}

#[test]
fn a_known_id_accepts_only_the_same_content() {
    Setup::default().run(1, async |mut fixture| {
        let piece = build_piece_with_length(0, 5000);
        let mut conflicting_piece = build_piece_with_length(15, 5000);
        conflicting_piece.id = piece.id;
        for _ in 0..2 {
            let results = futures::join!(
                fixture.store.put_piece(piece.clone()),
                fixture.store.put_piece(conflicting_piece.clone()),
                fixture.store.put_piece(piece.clone()),
            );
            assert_eq!((results.0, results.2), (Ok(()), Ok(())));
            assert_eq!(get_error_kind(results.1), ErrorKind::InvalidArgument);
            assert_eq!(fixture.store.read_piece(piece.get_part_id()).await.as_ref(), Ok(&piece));
            assert_eq!(fixture.store.get_statistics().piece_bytes, 5000);
            fixture.restart_process().await;
        }
    });
}

/// Uploads and repair puts have different writers, and those of one cause share a batch.
#[test]
fn concurrent_puts_of_one_id_store_one_content() {
    for (seed, setup) in
        (0..).zip([Setup::list_formats(), Setup::list_formats()].into_iter().flatten())
    {
        setup.run(seed, async |mut fixture| {
            let (random, mut puts) = (fixture.simulation.random.clone(), Vec::new());
            for number in 0..60 {
                for _ in 0..6 {
                    let length = random.choose_value(&[100, 5000, 9000]);
                    let cause = random.choose_value(&[PutCause::Upload, PutCause::Repair]);
                    let (piece, (sender, receiver)) =
                        (build_piece_with_length(number, length), oneshot::channel());
                    fixture
                        .store
                        .submit_put(piece.clone(), cause, |result| drop(sender.send(result)));
                    puts.push((number, piece, receiver));
                }
                if number % 4 == 0 {
                    sleep(Duration::from_millis(random.sample_range(0..20))).await;
                }
            }
            for (number, piece, receiver) in puts {
                match receiver.await.unwrap() {
                    Ok(()) => {
                        assert!(*fixture.expected.entry(number).or_insert(piece.clone()) == piece)
                    }
                    result => assert_eq!(get_error_kind(result), ErrorKind::InvalidArgument),
                }
            }
            assert_eq!(
                (fixture.expected.len(), fixture.store.get_statistics().piece_count),
                (60, 60)
            );
            fixture.verify_pieces().await;
            fixture.machine.cut_power();
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn flush_waits_for_earlier_puts_and_a_full_queue_refuses_more() {
    let mut setup = Setup::default();
    setup.options.max_queued_bytes = 10_000;
    setup.options.overflow_writer_count = 0;
    setup.run(1, async |fixture| {
        for number in 0..10 {
            let piece = build_piece_with_length(number, 1000);
            fixture.store.submit_put(piece, PutCause::Upload, |result| result.unwrap());
        }
        let piece = build_piece_with_length(10, 1000);
        assert_eq!(fixture.store.put_piece(piece.clone()).await, Err(RpcError::Overloaded));
        fixture.store.flush().await;
        assert_eq!(fixture.store.get_statistics().piece_count, 10);
        assert_eq!(fixture.store.put_piece(piece).await, Ok(()));
    });
}

#[test]
fn a_queue_behind_a_hung_disk_refuses_new_pieces_after_its_delay_limit() {
    let mut setup = Setup::default();
    setup.options.overflow_writer_count = 0;
    setup.run(1, async |mut fixture| {
        let build_piece = |number| build_piece_with_length(number, 5000);
        fixture.put_piece(build_piece(0)).await.unwrap();
        let (store, disk) = (&fixture.store, fixture.machine.disk());
        disk.set_directory_fault(Some(("/pieces".into(), DirectoryFault::HungWrites)));
        // The writer takes the first put, and the other two wait for it.
        for number in 1..4 {
            store.submit_put(build_piece(number), PutCause::Upload, Result::unwrap);
            sleep(fixture.setup.options.max_queue_delay * 3 / 4).await;
        }
        assert_eq!(store.put_piece(build_piece(4)).await, Err(RpcError::Overloaded));
        assert_eq!(store.put_piece(build_piece(0)).await, Ok(()));
        disk.set_directory_fault(None);
        store.flush().await;
        assert_eq!(store.put_piece(build_piece(4)).await, Ok(()));
        assert_eq!(store.get_statistics().piece_count, 5);
    });
}

#[test]
fn puts_of_several_event_loops_share_a_flush_and_complete_on_their_own_loops() {
    Setup::default().run(1, async |fixture| {
        let environment = fixture.machine.start_process();
        let (directories, options) = (&fixture.setup.directories, StoreOptions::default());
        let store = Arc::new(PieceStore::open(&environment, directories, options).await.unwrap());
        store.put_piece(build_piece_with_length(100, 8192)).await.unwrap();
        let initial_count = fixture.machine.disk().count_operations();
        let put_on_loop = |number| {
            let (store, own_environment) = (store.clone(), environment.clone());
            environment.spawn_on_event_loop(number as usize % 2, async move {
                let (sender, receiver) = oneshot::channel();
                let piece = build_piece_with_length(number, 8192);
                store.submit_put(piece, PutCause::Upload, move |result| {
                    sender.send((result, own_environment.get_event_loop_index())).unwrap();
                });
                receiver.await.unwrap()
            })
        };
        let expected = Vec::from_iter((0..20).map(|number| (Ok(()), Some(number % 2))));
        assert_eq!(join_all((0..20).map(put_on_loop)).await, expected);
        let operation_count = fixture.machine.disk().count_operations() - initial_count;
        assert!(operation_count <= 6, "20 puts took {operation_count} disk operations");
    });
}

#[test]
fn pages_list_a_storage_group_in_id_order() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..200).await, []);
        fixture.delete_pieces(|number| number % 5 == 1 || number % 7 == 0);
        assert_eq!(fixture.store.list_storage_groups(), [0, 2, 3, 4].map(StorageGroupId));
        for group in (0..5).map(StorageGroupId) {
            let pieces = fixture.expected.values().filter(|piece| piece.storage_group == group);
            let mut expected: Vec<_> = pieces.map(|piece| piece.id).collect();
            expected.sort();
            let mut actual = Vec::new();
            for _ in 0..10 {
                let page = fixture.store.list_pieces(group, actual.last().copied(), 6);
                actual.extend(page.iter().map(|info| info.id));
            }
            assert_eq!(actual, expected);
        }
    });
}

#[test]
fn pieces_spread_over_all_disks() {
    let setup = Setup { directories: vec!["/a".into(), "/b".into()], ..Setup::default() };
    setup.run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..400).await, []);
        let files = fixture.machine.disk().list_files();
        let first_bytes: u64 =
            files.iter().filter(|(path, _)| path.starts_with("/a")).map(|file| file.1).sum();
        let percentage = first_bytes * 100 / fixture.machine.disk().count_used_bytes();
        assert!((40..60).contains(&percentage), "{percentage}% are on the first disk");
        fixture.restart_process().await;
        fixture.verify_pieces().await;
    });
}
