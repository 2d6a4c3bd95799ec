//! Disks that hang or fail while the store runs.

use std::time::Duration;

use piecelog_proto::{ErrorKind, RpcError};
use piecelog_sim_platform::DirectoryFault;
use piecelog_storage::PieceError;
use tokio::time::{sleep, timeout};

use crate::fixture::{Setup, build_id, build_piece_with_length, build_shard, get_error_kind};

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
        let result = timeout(Duration::from_secs(40), fixture.store.read_piece(build_id(0))).await;
        assert_eq!(result, Ok(Err(PieceError::TimedOut)));
        assert_eq!(fixture.store.list_corrupt_pieces().len(), 1);
    });
}

#[test]
fn a_failed_disk_has_no_free_space() {
    const CAPACITY_BYTES: u64 = 8 << 20;
    let mut setup = Setup { directories: vec!["/a".into(), "/b".into()], ..Setup::default() };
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

#[test]
fn a_shard_supersedes_that_of_a_disk_that_was_absent_meanwhile() {
    let directories = vec!["/a".into(), "/b".into()];
    Setup { directories: directories[..1].to_vec(), ..Setup::default() }.run(
        1,
        async |mut fixture| {
            for number in (0..10).rev() {
                fixture.put_piece(build_shard(number, 1, 100_000)).await.unwrap();
            }
            fixture.setup.directories = directories[1..].to_vec();
            fixture.restart_process().await;
            fixture.put_piece(build_shard(0, 2, 100_000)).await.unwrap();
            fixture.setup.directories = directories;
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        },
    );
}
