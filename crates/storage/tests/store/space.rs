//! Cleaning, the return of space, and full disks.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::{ErrorKind, RpcError};
use piecelog_sim_platform::DiskFaults;
use piecelog_storage::PutCause;

use crate::fixture::{
    Fixture, SEGMENT_BYTES, Setup, VOLUME_BYTES, build_id, build_piece, build_piece_with_length,
    get_error_kind, wait_for_cleaner,
};

/// Five open segments, a spare one and two reserved files.
const FIXED_BYTES: u64 = 8 * SEGMENT_BYTES;
const FULL_DISK_BYTES: u64 = 32 << 20;

/// Returns the space of all files except the list of disks.
fn count_container_bytes(fixture: &Fixture) -> u64 {
    let disk = fixture.machine.disk();
    disk.count_used_bytes() - disk.read_file("/pieces/disks".as_ref()).len() as u64
}

fn assert_usage_at_most(fixture: &Fixture, max_ratio: f64) {
    let piece_bytes = fixture.store.get_statistics().piece_bytes;
    let used_bytes = count_container_bytes(fixture);
    let max_bytes = (piece_bytes as f64 * max_ratio) as u64 + FIXED_BYTES;
    assert!(used_bytes <= max_bytes, "used_bytes {used_bytes} for piece_bytes {piece_bytes}");
}

/// Puts pieces with the log-uniform lengths of a forecast, 1 to 215 KB.
async fn put_forecast_pieces(fixture: &mut Fixture, numbers: Range<u64>) {
    for number in numbers {
        let length = 1000.0 * 215.0_f64.powf(fixture.simulation.random.sample_range(0.0..1.0));
        fixture.put_piece(build_piece_with_length(number, length as usize)).await.unwrap();
    }
}

#[test]
fn an_idle_store_returns_its_garbage() {
    for seed in 1..=8 {
        assert_garbage_returns(seed, async |fixture, numbers| {
            assert_eq!(fixture.put_pieces(numbers).await, []);
        });
    }
    assert_garbage_returns(1, put_forecast_pieces);
}

#[test]
fn a_large_piece_in_a_segment_returns_its_released_chunks() {
    Setup::without_volumes().run(1, async |mut fixture| {
        for number in 0..100 {
            fixture.put_piece(build_piece_with_length(number, 200_000)).await.unwrap();
        }
        fixture.setup = Setup::default();
        fixture.restart_process().await;
        (0..100).for_each(|number| fixture.release_chunks(number, 40..60));
        wait_for_cleaner().await;
        assert_eq!(fixture.store.get_statistics().moved_bytes, 0);
        (0..100).for_each(|number| fixture.release_chunks(number, 1..40));
        wait_for_cleaner().await;
        for number in 0..100 {
            // Only a release that follows the move shows that the chunks are still dead.
            let piece = build_piece_with_length(number, 200_000);
            assert!(
                fixture.store.read_piece(piece.get_part_id()).await == Ok(piece),
                "piece {number} is not whole"
            );
            fixture.release_chunks(number, 1..60);
        }
        wait_for_cleaner().await;
        fixture.restart_process().await;
        assert_eq!(
            fixture.store.get_statistics().piece_bytes,
            100 * 4096,
            "the released chunks remain"
        );
        assert_usage_at_most(&fixture, 1.2);
        fixture.verify_pieces().await;
    });
}

fn assert_garbage_returns(seed: u64, put_pieces: impl AsyncFn(&mut Fixture, Range<u64>)) {
    Setup::default().run(seed, async |mut fixture| {
        put_pieces(&mut fixture, 0..3000).await;
        for divisor in [4, 2, 1] {
            fixture.delete_pieces(|number| number % divisor == 0);
            wait_for_cleaner().await;
            assert_usage_at_most(&fixture, 1.2);
            fixture.verify_pieces().await;
            let statistics = fixture.store.get_statistics();
            assert_eq!(statistics.used_bytes, count_container_bytes(&fixture));
            wait_for_cleaner().await;
            assert_eq!(fixture.store.get_statistics(), statistics, "the cleaner keeps running");
        }
    });
}

#[test]
fn usage_and_write_amplification_stay_bounded_under_random_overwrites() {
    assert_overwrites_stay_bounded(async |fixture, numbers| {
        assert_eq!(fixture.put_pieces(numbers).await, []);
    });
    assert_overwrites_stay_bounded(put_forecast_pieces);
}

fn assert_overwrites_stay_bounded(put_pieces: impl AsyncFn(&mut Fixture, Range<u64>)) {
    let mut setup = Setup::default();
    setup.options.reuse_window = Duration::from_secs(1);
    setup.run(1, async |mut fixture| {
        let random = fixture.simulation.random.clone();
        for round in 0..200 {
            put_pieces(&mut fixture, round * 50..(round + 1) * 50).await;
            fixture.delete_pieces(|_| random.sample_bool(0.05));
            tokio::time::sleep(Duration::from_millis(500)).await;
            assert_usage_at_most(&fixture, 2.2);
        }
        let statistics = fixture.store.get_statistics();
        assert!(statistics.written_bytes < 2 * statistics.put_bytes, "{statistics:?}");
        fixture.verify_pieces().await;
    });
}

#[test]
fn an_idle_store_trims_volumes_with_few_live_bytes() {
    Setup::default().run(1, async |mut fixture| {
        for number in 0..20 {
            fixture.put_piece(build_piece_with_length(number, 600 << 10)).await.unwrap();
        }
        fixture.restart_process().await;
        let mut used_bytes = Vec::new();
        for first_chunk in [4, 2] {
            (0..20).for_each(|number| fixture.release_chunks(number, first_chunk..150));
            wait_for_cleaner().await;
            used_bytes.push(fixture.machine.disk().count_used_bytes());
        }
        assert_eq!(used_bytes[0] - used_bytes[1], 20 * 8192);
    });
}

#[test]
fn a_busy_store_keeps_only_the_dead_space_that_it_will_reuse() {
    let mut setup = Setup::default();
    setup.options.reuse_window = Duration::from_secs(2);
    setup.run(1, async |mut fixture| {
        put_forecast_pieces(&mut fixture, 0..3000).await;
        let peak_bytes = fixture.machine.disk().count_used_bytes();
        let mut percentages = Vec::new();
        for round in 0..24 {
            let first_number = 3000 + round * 40;
            put_forecast_pieces(&mut fixture, first_number..first_number + 40).await;
            fixture.delete_pieces(|number| number % 3 == 0 || round >= 14);
            tokio::time::sleep(Duration::from_millis(500)).await;
            percentages.push(fixture.store.get_statistics().used_bytes * 100 / peak_bytes);
        }
        assert!(percentages[13] >= 100 && percentages[23] < 50, "{percentages:?}");
    });
}

#[test]
fn the_cleaner_copies_at_most_one_byte_per_byte_that_it_frees() {
    Setup::without_volumes().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..3000).await, []);
        for remainder in 0..10 {
            fixture.delete_pieces(|number| number % 10 == remainder);
            wait_for_cleaner().await;
            assert_usage_at_most(&fixture, 2.3);
            let statistics = fixture.store.get_statistics();
            assert!(statistics.moved_bytes <= statistics.put_bytes - statistics.piece_bytes);
            assert!(remainder >= 4 || statistics.moved_bytes == 0, "{statistics:?}");
        }
    });
}

#[test]
fn a_full_disk_refuses_puts_until_pieces_are_deleted() {
    for setup in Setup::list_formats() {
        let capacity_bytes = 16 << 20;
        let faults = DiskFaults { capacity_bytes, ..DiskFaults::default() };
        Setup { faults, ..setup }.run(1, async |mut fixture| {
            for error in fixture.put_pieces(0..2000).await {
                assert_eq!(get_error_kind(Err(error)), ErrorKind::NoSpace);
            }
            wait_for_cleaner().await;
            let used_bytes = fixture.machine.disk().count_used_bytes();
            assert!((80..97).contains(&(used_bytes * 100 / capacity_bytes)), "{used_bytes}");

            fixture.restart_process().await;
            fixture.verify_pieces().await;
            fixture.delete_pieces(|number| number % 2 == 0);
            wait_for_cleaner().await;
            assert_eq!(fixture.put_pieces(2000..2400).await, []);
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn a_burst_gets_no_space_only_after_the_dead_space_is_trimmed() {
    let mut setup = Setup::default();
    setup.options.capacity_bytes = Some(32 << 20);
    setup.run(1, async |mut fixture| {
        // A second piece does not fit in a volume, so 40% of each preallocated one is dead space.
        let error = loop {
            let piece = build_piece_with_length(fixture.expected.len() as u64, 600 << 10);
            match fixture.put_piece(piece).await {
                Ok(()) | Err(RpcError::Overloaded) => {}
                error => break error,
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        };
        assert_eq!(get_error_kind(error), ErrorKind::NoSpace);
        let statistics = fixture.store.get_statistics();
        assert!(statistics.piece_bytes > 28 << 20, "{statistics:?}");
    });
}

#[test]
fn a_store_beyond_its_limit_reports_no_higher_capacity() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..1000).await, []);
        let limit_bytes = fixture.store.get_statistics().piece_bytes * 3 / 4;
        fixture.setup.options.capacity_bytes = Some(limit_bytes);
        fixture.restart_process().await;
        assert_eq!(fixture.store.get_statistics().capacity_bytes, limit_bytes);
    });
}

#[test]
fn cleaning_works_after_another_program_has_filled_the_disk() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..1500).await, []);
            wait_for_cleaner().await;
            let capacity_bytes = fixture.machine.disk().count_used_bytes();
            fixture
                .machine
                .disk()
                .set_faults(DiskFaults { capacity_bytes, ..DiskFaults::default() });
            fixture.restart_process().await;
            assert_eq!(
                get_error_kind(fixture.put_piece(build_piece(1500)).await),
                ErrorKind::NoSpace
            );

            fixture.delete_pieces(|number| number % 2 == 0);
            wait_for_cleaner().await;
            assert_eq!(fixture.put_pieces(1500..1700).await, []);
            fixture.verify_pieces().await;
        });
    }
}

#[test]
fn a_file_system_that_grows_accepts_more_pieces() {
    for setup in Setup::list_formats() {
        let faults = DiskFaults { capacity_bytes: 2 << 20, ..DiskFaults::default() };
        Setup { faults, ..setup }.run(1, async |mut fixture| {
            assert_ne!(fixture.put_pieces(0..500).await, []);
            fixture.machine.disk().set_faults(DiskFaults::default());
            wait_for_cleaner().await;
            assert_eq!(fixture.put_pieces(0..500).await, []);
        });
    }
}

#[test]
fn a_file_system_that_reports_no_capacity_refuses_puts_until_it_grows() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..100).await, []);
        fixture.machine.disk().update_faults(|faults| faults.capacity_bytes = 0);
        fixture.restart_process().await;
        wait_for_cleaner().await;
        assert_eq!(get_error_kind(fixture.put_piece(build_piece(100)).await), ErrorKind::NoSpace);
        fixture.machine.disk().set_faults(DiskFaults::default());
        wait_for_cleaner().await;
        assert_eq!(fixture.put_pieces(100..200).await, []);
        fixture.verify_pieces().await;
    });
}

#[test]
fn images_leave_space_to_the_logs_after_the_file_system_has_shrunk() {
    Setup::default().run(1, async |fixture| {
        let disk = fixture.machine.disk();
        let used_bytes = disk.count_used_bytes();
        disk.update_faults(|faults| faults.capacity_bytes = used_bytes + SEGMENT_BYTES);
        wait_for_cleaner().await;
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let on_completion = |result| drop(sender.send(result));
        fixture.store.submit_put(build_piece(0), PutCause::Image, on_completion);
        assert_eq!(get_error_kind(receiver.await.unwrap()), ErrorKind::NoSpace);
        assert_eq!(disk.count_used_bytes(), used_bytes);
    });
}

#[test]
fn a_trimmed_volume_is_removed_when_its_last_small_piece_dies() {
    Setup::default().run(1, async |mut fixture| {
        fixture.put_piece(build_piece_with_length(0, 5000)).await.unwrap();
        fixture.restart_process().await;
        wait_for_cleaner().await;
        fixture.delete_pieces(|_| true);
        wait_for_cleaner().await;
        assert_eq!(fixture.store.get_statistics().used_bytes, 0);
    });
}

#[test]
fn metadata_takes_little_of_a_small_store() {
    for (volume_bytes, min_percent) in [(VOLUME_BYTES, 90), (128 << 10, 75)] {
        let mut setup = Setup::default();
        (setup.options.capacity_bytes, setup.options.volume_bytes) = (Some(2 << 20), volume_bytes);
        setup.run(1, async |mut fixture| {
            for _ in 0..3 {
                fill_store(&mut fixture, 32 << 10).await;
                wait_for_cleaner().await;
            }
            let statistics = fixture.store.get_statistics();
            assert!(
                statistics.piece_bytes * 100 / statistics.used_bytes >= min_percent,
                "{statistics:?}"
            );
        });
    }
}

/// The balance assumes that overhead takes at most a quarter of a store.
#[test]
#[should_panic(expected = "pieces take only")]
fn overhead_of_segments_takes_little_of_a_small_store() {
    let mut setup = Setup::default();
    setup.options.capacity_bytes = Some(2 << 20);
    setup.run(1, async |mut fixture| {
        for _ in 0..3 {
            fill_store(&mut fixture, 4000).await;
            wait_for_cleaner().await;
        }
        let statistics = fixture.store.get_statistics();
        let percent = statistics.piece_bytes * 100 / statistics.used_bytes;
        assert!(percent >= 75, "pieces take only {percent}% of {statistics:?}");
    });
}

#[test]
fn repair_has_space_after_uploads_have_filled_the_store() {
    let mut setup = Setup::default();
    setup.options.capacity_bytes = Some(FULL_DISK_BYTES);
    setup.run(1, async |mut fixture| {
        for _ in 0..3 {
            fill_store(&mut fixture, 32 << 10).await;
            wait_for_cleaner().await;
        }
        let statistics = fixture.store.get_statistics();
        let free_share = statistics.free_bytes as f64 / statistics.capacity_bytes as f64;
        assert!((0.025..0.04).contains(&free_share), "{statistics:?}");
        let first_number = fixture.expected.len() as u64;
        for number in first_number..first_number + FULL_DISK_BYTES / 50 / (32 << 10) {
            let piece = build_piece_with_length(number, 32 << 10);
            fixture.store.submit_put(piece, PutCause::Repair, Result::unwrap);
            fixture.store.flush().await;
        }
    });
}

/// Puts pieces of `length` bytes until one fails.
async fn fill_store(fixture: &mut Fixture, length: usize) {
    loop {
        let piece = build_piece_with_length(fixture.expected.len() as u64, length);
        if fixture.put_piece(piece).await.is_err() {
            return;
        }
    }
}

/// Fills a disk with pieces of `length` bytes as format version 1 did, and then enables volumes.
fn run_with_full_segments(length: usize, scenario: impl AsyncFnOnce(Fixture)) {
    let faults = DiskFaults { capacity_bytes: FULL_DISK_BYTES, ..DiskFaults::default() };
    Setup { faults, ..Setup::without_volumes() }.run(1, async |mut fixture| {
        for start in (0..).step_by(16) {
            let pieces = (start..start + 16).map(|number| build_piece_with_length(number, length));
            let results =
                join_all(pieces.clone().map(|piece| fixture.store.put_piece(piece))).await;
            if results.iter().any(Result::is_err) {
                break;
            }
            fixture.expected.extend((start..).zip(pieces));
        }
        fixture.setup.options = Setup::default().options;
        fixture.restart_process().await;
        scenario(fixture).await;
    });
}

#[test]
fn padding_does_not_take_the_space_that_cleaning_frees_in_segments_of_format_version_1() {
    run_with_full_segments(5000, async |mut fixture| {
        fixture.delete_pieces(|number| number % 8 == 0);
        wait_for_cleaner().await;
        let percent = fixture.machine.disk().count_used_bytes() * 100 / FULL_DISK_BYTES;
        assert!(percent < 85, "{percent}% of the disk are used");
        fixture.verify_pieces().await;
    });
}

#[test]
fn segments_of_format_version_1_are_cleaned_after_another_program_has_filled_the_disk() {
    run_with_full_segments(40_000, async |mut fixture| {
        let disk = fixture.machine.disk().clone();
        disk.update_faults(|faults| faults.capacity_bytes = FULL_DISK_BYTES * 2);
        wait_for_cleaner().await;
        let capacity_bytes = disk.count_used_bytes();
        disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        fixture.restart_process().await;
        fixture.delete_pieces(|number| number % 2 == 0);
        wait_for_cleaner().await;
        let percent = disk.count_used_bytes() * 100 / capacity_bytes;
        assert!(percent < 90, "{percent}% of the disk are used");
        fixture.verify_pieces().await;
    });
}

#[test]
fn a_full_disk_moves_pieces_for_their_dead_chunks_only_if_that_gains_space() {
    for (length, chunk_count, max_percent) in [(5000, 1, 91), (40_000, 5, 50)] {
        run_with_full_segments(length, async |mut fixture| {
            // The last puts of the setup may have left a sparse segment, which has no dead chunk.
            if length == 5000 {
                let piece_count = fixture.expected.len() as u64;
                fixture.store.delete_pieces((piece_count..piece_count + 16).map(build_id));
            }
            for _ in 0..3 {
                let numbers = 0..fixture.expected.len() as u64;
                numbers.for_each(|number| fixture.release_chunks(number, 0..chunk_count));
                wait_for_cleaner().await;
            }
            let percent = fixture.machine.disk().count_used_bytes() * 100 / FULL_DISK_BYTES;
            assert!(percent <= max_percent, "{percent}% of the disk are used");
            assert_eq!(fixture.store.get_statistics().moved_bytes > 0, length > 5000);
            fixture.verify_pieces().await;
        });
    }
}
