//! Power losses and I/O errors, which must never lose an acknowledged piece.

use std::time::Duration;

use piecelog_sim_platform::DiskFaults;
use piecelog_storage::{PieceError, PutCause};
use tokio::time::{sleep, timeout};

use crate::fixture::{Fixture, Setup, VOLUME_BYTES, build_copy_id, build_piece, wait_for_cleaner};

/// Returns false if the cleaner finished in fewer than `step` disk operations.
fn cut_power_during_cleaning(setup: Setup, prepare: impl AsyncFn(&mut Fixture), step: u64) -> bool {
    setup.run(step, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..150).await, []);
        prepare(&mut fixture).await;
        fixture.delete_pieces(|number| number % 5 >= 2);
        let disk = fixture.machine.disk();
        let operations = disk.wait_for_operation_count(disk.count_operations() + step);
        let was_interrupted = timeout(Duration::from_secs(6), operations).await.is_ok();
        assert!(was_interrupted || fixture.store.get_statistics().moved_bytes > 0);
        let mut is_disk_limited = false;
        disk.update_faults(|faults| {
            is_disk_limited = faults.capacity_bytes < DiskFaults::default().capacity_bytes;
        });
        fixture.machine.cut_power();
        fixture.restart_process().await;
        fixture.verify_pieces().await;
        if is_disk_limited {
            // The store measures the free space at its start, and then only periodically.
            fixture.machine.disk().set_faults(DiskFaults::default());
            fixture.restart_process().await;
            fixture.verify_pieces().await;
        }
        assert_eq!(fixture.put_pieces(150..250).await, []);
        wait_for_cleaner().await;
        fixture.verify_pieces().await;
        was_interrupted
    })
}

fn cut_power_at_each_step(create_setup: fn() -> Setup, prepare: impl AsyncFn(&mut Fixture)) {
    let is_interrupted = |&step: &u64| cut_power_during_cleaning(create_setup(), &prepare, step);
    let step_count = (0..2000).take_while(is_interrupted).count();
    assert!((50..2000).contains(&step_count), "cleaning took {step_count} operations");
}

#[test]
fn power_loss_at_each_step_of_cleaning_loses_nothing() {
    cut_power_at_each_step(Setup::without_volumes, async |_| {});
}

#[test]
fn power_loss_at_each_step_of_the_migration_from_segments_to_volumes_loses_nothing() {
    cut_power_at_each_step(Setup::without_volumes, async |fixture| {
        fixture.setup = Setup::default();
        fixture.restart_process().await;
    });
}

#[test]
fn power_loss_at_each_step_of_cleaning_large_pieces_on_a_full_disk_loses_nothing() {
    cut_power_at_each_step(Setup::without_volumes, async |fixture| {
        let disk = fixture.machine.disk().clone();
        // All free space is within the reserve, so the pieces stay in segments.
        let capacity_bytes = disk.count_used_bytes() + VOLUME_BYTES;
        disk.update_faults(|faults| faults.capacity_bytes = capacity_bytes);
        fixture.setup = Setup::default();
        fixture.restart_process().await;
    });
}

#[test]
fn power_loss_at_each_step_of_retiring_a_volume_loses_nothing() {
    cut_power_at_each_step(Setup::default, async |fixture| {
        (0..150).step_by(3).for_each(|number| fixture.release_chunks(number, 1..2));
        wait_for_cleaner().await;
        let disk = fixture.machine.disk().clone();
        let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
        let path = paths.find(|path| path.extension() == Some("volume".as_ref())).unwrap();
        disk.mark_unreadable(&path, 0);
        fixture.restart_process().await;
    });
}

#[test]
fn acknowledged_pieces_survive_write_errors_and_crashes() {
    for seed in 0..30 {
        Setup::default().run(seed, async |mut fixture| {
            let random = fixture.simulation.random.clone();
            for first_number in (0..1000).step_by(100) {
                let faults = DiskFaults { write_error_rate: 0.05, ..DiskFaults::default() };
                fixture.machine.disk().set_faults(faults);
                for start in (first_number..first_number + 80).step_by(10) {
                    fixture.put_pieces(start..start + 10).await;
                    fixture.delete_pieces(|_| random.sample_bool(0.1));
                    sleep(random.sample_latency(Duration::from_millis(400))).await;
                }
                let unacknowledged = first_number + 80..first_number + 100;
                for number in unacknowledged.clone() {
                    fixture.store.submit_put(build_piece(number), PutCause::Upload, drop);
                }
                sleep(random.sample_latency(Duration::from_millis(5))).await;
                if random.sample_bool(0.5) {
                    fixture.machine.cut_power();
                }
                fixture.machine.disk().set_faults(DiskFaults::default());
                fixture.restart_process().await;
                fixture.verify_pieces().await;
                for number in unacknowledged {
                    let result = fixture.store.read_piece(build_copy_id(number)).await;
                    assert!(
                        result == Err(PieceError::NotFound) || result == Ok(build_piece(number))
                    );
                    fixture.put_piece(build_piece(number)).await.unwrap();
                }
            }
        });
    }
}

#[test]
fn slow_reads_are_exact_while_their_segments_are_recycled() {
    let mut setup = Setup::without_volumes();
    setup.options.maintenance_interval = Duration::from_millis(10);
    setup.options.max_garbage_ratio = 0.0;
    setup.run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..100).await, []);
        fixture.delete_pieces(|number| number % 2 == 0);
        let mut read = Box::pin(fixture.store.read_piece(build_copy_id(1)));
        fixture.store.read_piece(build_copy_id(1)).await.unwrap();
        assert!(futures::poll!(&mut read).is_pending());
        for number in 100..1000 {
            fixture.store.put_piece(build_piece(number)).await.unwrap();
        }
        assert!(fixture.store.get_statistics().moved_bytes > 0);
        assert!(read.await == Ok(build_piece(1)));
        fixture.verify_pieces().await;
    });
}
