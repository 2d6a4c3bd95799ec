//! Disks that hang or fail while the store runs.

use std::time::Duration;

use piecelog_proto::{ErrorKind, RpcError};
use piecelog_sim_platform::DirectoryFault;
use piecelog_storage::PieceError;
use tokio::time::{sleep, timeout};

use crate::fixture::{
    Setup, build_copy_id, build_piece, build_piece_with_length, build_shard, check_parts,
    get_error_kind,
};

const DETECTION_TIME: Duration = Duration::from_secs(15);

#[test]
fn a_disk_counts_as_failed_while_it_hangs() {
    for fault in [DirectoryFault::HungWrites, DirectoryFault::HungReads] {
        Setup::default().run(1, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..20).await, []);
            for fault in [Some(("/pieces".into(), fault)), None] {
                fixture.machine.disk().set_directory_fault(fault.clone());
                sleep(DETECTION_TIME).await;
                assert_eq!(fixture.store.list_disks()[0].failure.is_some(), fault.is_some());
            }
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn a_read_that_hangs_fails() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..1).await, []);
        fixture
            .machine
            .disk()
            .set_directory_fault(Some(("/pieces".into(), DirectoryFault::HungReads)));
        let result =
            timeout(Duration::from_secs(40), fixture.store.read_piece(build_copy_id(0))).await;
        assert_eq!(result, Ok(Err(PieceError::TimedOut)));
        assert_eq!(fixture.store.list_corrupt_pieces().len(), 1);
    });
}

#[test]
fn a_failed_disk_has_no_free_space() {
    const CAPACITY_BYTES: u64 = 8 << 20;
    let mut setup = create_setup_with_two_disks();
    setup.options.capacity_bytes = Some(CAPACITY_BYTES);
    setup.run(1, async |mut fixture| {
        fixture.machine.disk().set_directory_fault(Some(("/b".into(), DirectoryFault::ReadOnly)));
        sleep(DETECTION_TIME).await;
        assert!(fixture.store.get_statistics().free_bytes <= CAPACITY_BYTES);
        let mut result = Ok(());
        for number in 0..100 {
            let piece = build_piece_with_length(number, 100_000);
            result = result.and(fixture.put_piece(piece.clone()).await);
            if result == Err(RpcError::Overloaded) {
                // The working disk has dead space to trim.
                sleep(Duration::from_secs(1)).await;
                result = fixture.put_piece(piece).await;
                assert_ne!(result, Err(RpcError::Overloaded));
            }
        }
        assert_eq!(get_error_kind(result), ErrorKind::NoSpace);
    });
}

fn create_setup_with_two_disks() -> Setup {
    Setup { directories: vec!["/a".into(), "/b".into()], ..Setup::default() }
}

#[test]
fn a_disk_that_returns_keeps_its_shard_beside_that_of_another_slot() {
    Setup { directories: vec!["/a".into()], ..Setup::default() }.run(1, async |mut fixture| {
        let shards = [1, 2].map(|slot| build_shard(0, slot, 100_000));
        fixture.put_piece(shards[0].clone()).await.unwrap();
        fixture.setup.directories = vec!["/b".into()];
        fixture.restart_process().await;
        fixture.put_piece(shards[1].clone()).await.unwrap();
        fixture.setup = create_setup_with_two_disks();
        fixture.restart_process().await;
        check_parts(&fixture, &shards).await;
    });
}

#[test]
fn a_disk_is_absent_until_it_returns_or_is_forgotten() {
    // An omitted directory, and an empty mount point.
    for directories in [vec!["/a".into()], vec!["/a".into(), "/empty".into()]] {
        create_setup_with_two_disks().run(1, async |mut fixture| {
            assert!(fixture.store.list_absent_disks().is_empty());
            for _ in 0..2 {
                fixture.setup.directories.clone_from(&directories);
                fixture.machine.cut_power();
                fixture.restart_process().await;
                assert_eq!(fixture.store.list_absent_disks(), ["/b"]);
            }
            fixture.store.forget_absent_disks().await;
            fixture.machine.cut_power();
            fixture.restart_process().await;
            assert!(fixture.store.list_absent_disks().is_empty());

            // The order and the paths of the disks do not matter.
            fixture.setup.directories.insert(0, "/b".into());
            fixture.restart_process().await;
            assert!(fixture.store.list_absent_disks().is_empty());
            fixture.setup.directories.remove(0);
            fixture.restart_process().await;
            assert_eq!(fixture.store.list_absent_disks(), ["/b"]);
        });
    }
}

#[test]
fn a_damaged_list_of_disks_loses_no_piece() {
    create_setup_with_two_disks().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..50).await, []);
        fixture.machine.disk().flip_bit("/b/disks".as_ref(), 20);
        fixture.restart_process().await;
        fixture.verify_pieces().await;
        // The store cannot tell the disk from a new one.
        assert_eq!(fixture.store.list_absent_disks(), ["/b"]);
    });
}

#[test]
fn a_failed_disk_is_absent_although_no_disk_has_a_list_yet() {
    Setup::default().run(1, async |mut fixture| {
        fixture.setup = create_setup_with_two_disks();
        for (fault, absent_count) in [(true, 1), (true, 1), (false, 0)] {
            let fault = fault.then(|| ("/b".into(), DirectoryFault::Dead));
            fixture.machine.disk().set_directory_fault(fault);
            fixture.restart_process().await;
            assert_eq!(fixture.store.list_absent_disks().len(), absent_count);
        }
    });
}

#[test]
fn a_disk_that_hangs_at_the_start_joins_the_running_store() {
    for seed in 0..10 {
        create_setup_with_two_disks().run(seed, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..200).await, []);
            fixture.machine.cut_power();
            let disk = fixture.machine.disk().clone();
            disk.set_directory_fault(Some(("/b".into(), DirectoryFault::HungReads)));
            timeout(2 * DETECTION_TIME, fixture.restart_process()).await.unwrap();
            assert_eq!(fixture.store.list_absent_disks(), ["/b"]);
            assert!(fixture.store.list_disks()[1].failure.is_some());
            assert!(fixture.store.get_statistics().piece_count < 200);

            assert_eq!(fixture.put_pieces(100..300).await, []);
            disk.set_directory_fault(None);
            for number in 300..400 {
                fixture.put_piece(build_piece(number)).await.unwrap();
            }
            sleep(DETECTION_TIME).await;
            assert!(fixture.store.list_absent_disks().is_empty());
            assert_eq!(fixture.store.get_statistics().piece_count, 400);
            fixture.verify_pieces().await;
            fixture.machine.cut_power();
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        });
    }
}
