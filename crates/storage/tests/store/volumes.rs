//! Shards, released chunks, and the reuse of dead blocks in place.

use std::time::Duration;

use piecelog_proto::ErrorKind;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::storage::{Fragment, FragmentStatus};
use piecelog_sim_platform::DiskFaults;
use piecelog_storage::PieceError;
use tokio::time::sleep;

use crate::fixture::{
    Fixture, Setup, VOLUME_BYTES, build_copy_id, build_id, build_piece_with_length, build_shard,
    check_parts, get_error_kind, wait_for_cleaner,
};

const SHARD_PIECE_BYTES: u32 = 100_000;

/// Puts a copy or a shard, and then releases chunks of one piece and perhaps deletes another.
async fn run_overwrite(fixture: &mut Fixture, number: u64, max_piece_count: usize) {
    let random = fixture.simulation.random.clone();
    let piece = match number % 2 {
        0 => build_piece_with_length(number, random.sample_range(8192..100_000)),
        _ => build_shard(number, random.sample_range(0..6), random.sample_range(1..200_000)),
    };
    if fixture.put_piece(piece).await.is_ok() {
        let numbers = Vec::from_iter(fixture.expected.keys().copied());
        let start = random.sample_range(0..12);
        fixture.release_chunks(
            random.choose_value(&numbers),
            start..start + random.sample_range(1..12),
        );
        let victim = random.choose_value(&numbers);
        fixture.delete_pieces(|number| number == victim && numbers.len() > max_piece_count);
    }
}

#[test]
fn overwrites_reuse_space_without_moving_any_piece() {
    (1..=24).for_each(assert_overwrites_reuse_space);
}

fn assert_overwrites_reuse_space(seed: u64) {
    Setup::default().run(seed, async |mut fixture| {
        let mut peak_ratio: f64 = 0.0;
        for number in 0..10_000 {
            run_overwrite(&mut fixture, number, 600).await;
            if number >= 1000 {
                let piece_bytes = fixture.store.get_statistics().piece_bytes;
                let used_bytes = fixture.machine.disk().count_used_bytes() - 4 * VOLUME_BYTES;
                peak_ratio = peak_ratio.max(used_bytes as f64 / piece_bytes as f64);
            }
        }
        assert!(peak_ratio < 1.6, "peak_ratio {peak_ratio}");
        let statistics = fixture.store.get_statistics();
        assert_eq!(statistics.moved_bytes, 0);
        assert!(statistics.written_bytes < statistics.put_bytes * 13 / 10, "{statistics:?}");
        fixture.verify_pieces().await;
    });
}

/// Returns false if the scenario ended in fewer than `step` disk operations.
fn cut_power_during_reuse(step: u64) -> bool {
    let mut setup = Setup::default();
    setup.options.volume_bytes = 256 << 10;
    setup.run(step, async |mut fixture| {
        let disk = fixture.machine.disk().clone();
        let scenario = async {
            for number in 0..60 {
                run_overwrite(&mut fixture, number, 12).await;
            }
            fixture.delete_pieces(|number| number % 3 == 0);
            wait_for_cleaner().await;
        };
        let was_interrupted = tokio::select! {
            () = disk.wait_for_operation_count(disk.count_operations() + step) => true,
            () = scenario => false,
        };
        for first_number in [100, 200] {
            fixture.machine.cut_power();
            fixture.restart_process().await;
            fixture.verify_pieces().await;
            for number in first_number..first_number + step % 20 {
                run_overwrite(&mut fixture, number, 12).await;
            }
        }
        fixture.verify_pieces().await;
        was_interrupted
    })
}

#[test]
fn power_loss_at_each_step_of_reuse_and_trimming_loses_and_corrupts_nothing() {
    let step_count = (0..1500).filter(|&step| cut_power_during_reuse(step)).count();
    assert!((300..1400).contains(&step_count), "the scenario took {step_count} operations");
}

/// Restarts the process at each step of one trim, after that step has run with `write_error_rate`,
/// and cuts the power at each step of the next trim.
fn interrupt_consecutive_trims(write_error_rate: f64) {
    const STEP_COUNT: u64 = 20;
    for seed in 0..10 * STEP_COUNT * STEP_COUNT {
        let mut setup = Setup::default();
        setup.options.volume_bytes = 256 << 10;
        setup.run(seed, async |mut fixture| {
            let disk = fixture.machine.disk().clone();
            for number in 0..3 {
                fixture.put_piece(build_piece_with_length(number, 20_000)).await.unwrap();
            }
            fixture.restart_process().await;
            sleep(Duration::from_secs(1)).await;
            fixture.restart_process().await;
            for (round, step) in (0..).zip([seed % STEP_COUNT, seed / STEP_COUNT % STEP_COUNT]) {
                fixture.delete_pieces(|number| number == round);
                disk.wait_for_operation_count(disk.count_operations() + step).await;
                if round == 1 {
                    fixture.machine.cut_power();
                } else if write_error_rate > 0.0 {
                    disk.update_faults(|faults| faults.write_error_rate = write_error_rate);
                    sleep(Duration::from_millis(10)).await;
                    disk.set_faults(DiskFaults::default());
                }
                fixture.restart_process().await;
            }
            fixture.verify_pieces().await;
        });
    }
}

/// A killed process may leave one superblock and its directory only in the page cache.
#[test]
fn a_crash_and_a_power_loss_in_consecutive_trims_lose_nothing() {
    interrupt_consecutive_trims(0.0);
}

/// After a failed fsync, a directory may be intact in the page cache and torn on the disk.
#[test]
fn a_failed_fsync_and_a_power_loss_in_consecutive_trims_lose_nothing() {
    interrupt_consecutive_trims(1.0);
}

#[test]
fn shards_and_released_chunks_survive_write_errors_and_crashes() {
    for seed in 0..40 {
        Setup::default().run(seed, async |mut fixture| {
            let (random, disk) =
                (fixture.simulation.random.clone(), fixture.machine.disk().clone());
            for number in 0..600 {
                disk.set_faults(DiskFaults { write_error_rate: 0.01, ..DiskFaults::default() });
                run_overwrite(&mut fixture, number, 40).await;
                if random.sample_bool(0.03) {
                    sleep(random.sample_latency(Duration::from_secs(1))).await;
                    if random.sample_bool(0.5) {
                        fixture.machine.cut_power();
                    }
                    disk.set_faults(DiskFaults::default());
                    fixture.restart_process().await;
                    fixture.verify_pieces().await;
                }
            }
        });
    }
}

#[test]
fn released_chunks_are_not_found_and_return_their_space() {
    Setup::default().run(1, async |mut fixture| {
        for number in 0..100 {
            fixture.put_piece(build_piece_with_length(number, 200_000)).await.unwrap();
            fixture.release_chunks(number, 2..46);
        }
        wait_for_cleaner().await;
        fixture.restart_process().await;
        let retained_bytes = 100 * (200_000 - 44 * CHUNK_BYTES as u64);
        assert_eq!(fixture.store.get_statistics().piece_bytes, retained_bytes);
        assert!(fixture.machine.disk().count_used_bytes() < retained_bytes + VOLUME_BYTES);
        let fragments =
            [8182, 8183].map(|offset| (Fragment { piece: build_id(0), offset, length: 10 }, None));
        let (statuses, _) = fixture.store.read_fragments(&fragments).await.unwrap();
        assert!(matches!(statuses[..], [FragmentStatus::Found { .. }, FragmentStatus::NotFound]));
        assert_eq!(
            fixture.store.read_chunks(build_copy_id(0), 45..47).await,
            Err(PieceError::NotFound)
        );

        // Repair stores what another member has read.
        let piece = fixture.store.read_piece(build_copy_id(0)).await.unwrap();
        fixture.delete_pieces(|number| number == 0);
        fixture.store.put_piece(piece.clone()).await.unwrap();
        assert_eq!(fixture.store.read_piece(piece.get_part_id()).await, Ok(piece));
        assert_eq!(fixture.store.get_statistics().piece_bytes, retained_bytes);
    });
}

#[test]
fn the_shards_of_all_slots_stay_after_a_restart_until_a_copy_replaces_them() {
    for seed in 0..10 {
        let setup = Setup { directories: vec!["/a".into(), "/b".into()], ..Setup::default() };
        setup.run(seed, async |mut fixture| {
            let shards = [5, 0, 3, 1].map(|slot| build_shard(0, slot, SHARD_PIECE_BYTES));
            for (round, shard) in shards.iter().enumerate() {
                let first_number = 1 + 50 * round as u64;
                assert_eq!(fixture.put_pieces(first_number..first_number + seed * 5).await, []);
                fixture.put_piece(shard.clone()).await.unwrap();
                fixture.machine.cut_power();
                fixture.restart_process().await;
                fixture.verify_pieces().await;
                check_parts(&fixture, &shards[..=round]).await;
                let fragment = Fragment { piece: build_id(0), offset: 0, length: 10 };
                let fragments = [Some(5), Some(2), None].map(|slot| (fragment, slot));
                let (statuses, _) = fixture.store.read_fragments(&fragments).await.unwrap();
                assert!(matches!(
                    statuses[..],
                    [
                        FragmentStatus::Found { .. },
                        FragmentStatus::NotFound,
                        FragmentStatus::NotFound
                    ]
                ));
            }
            fixture.store.delete_parts([shards[0].get_part_id()]);
            check_parts(&fixture, &shards[1..]).await;
            let copy = build_piece_with_length(0, SHARD_PIECE_BYTES as usize);
            fixture.put_piece(copy.clone()).await.unwrap();
            check_parts(&fixture, &[copy]).await;
            let result = fixture.put_piece(build_shard(0, 1, SHARD_PIECE_BYTES)).await;
            assert_eq!(get_error_kind(result), ErrorKind::InvalidArgument);
            fixture.restart_process().await;
            fixture.verify_pieces().await;
            fixture.delete_pieces(|number| number == 0);
            assert_eq!(fixture.store.list_parts(build_id(0)), []);
        });
    }
}

#[test]
fn both_slots_stay_if_the_cleaner_moves_one_during_the_put_of_the_other() {
    let mut moved_count = 0;
    for step in 0..60 {
        Setup::default().run(step, async |mut fixture| {
            let disk = fixture.machine.disk().clone();
            let shards = [1, 2].map(|slot| build_shard(0, slot, SHARD_PIECE_BYTES));
            fixture.put_piece(shards[0].clone()).await.unwrap();
            disk.update_faults(|faults| faults.write_error_rate = 1.0);
            fixture.put_piece(build_shard(1, 1, SHARD_PIECE_BYTES)).await.unwrap_err();
            disk.set_faults(DiskFaults::default());
            fixture.put_piece(build_shard(1, 1, SHARD_PIECE_BYTES)).await.unwrap();
            disk.wait_for_operation_count(disk.count_operations() + step / 2).await;
            fixture.put_piece(shards[1].clone()).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            moved_count += u32::from(fixture.store.get_statistics().moved_bytes > 0);
            fixture.restart_process().await;
            fixture.verify_pieces().await;
            check_parts(&fixture, &shards).await;
        });
    }
    assert!(moved_count >= 30, "the cleaner moved the shard in {moved_count} runs");
}

#[test]
fn a_listing_names_a_piece_with_several_shards_once() {
    Setup::default().run(1, async |mut fixture| {
        // These pieces share their storage group and their lease.
        for (number, slot) in [(0, 1), (15, 2), (15, 1), (30, 2), (45, 1)] {
            fixture.put_piece(build_shard(number, slot, SHARD_PIECE_BYTES)).await.unwrap();
        }
        let storage_group = fixture.expected[&0].storage_group;
        let pieces = fixture.store.list_pieces(storage_group, Some(build_id(0)), 3);
        assert_eq!(Vec::from_iter(pieces.iter().map(|info| info.id)), [15, 30, 45].map(build_id));
        let pieces = fixture.store.list_partition((storage_group, Some(1)), Some(build_id(0)), 3);
        assert_eq!(pieces, [15, 45].map(build_id));
    });
}

#[test]
fn a_flipped_bit_anywhere_in_a_volume_is_harmless_or_reported() {
    let mut outcome_counts = [0; 3];
    for seed in 0..600 {
        Setup::default().run(seed, async |mut fixture| {
            let (random, disk) =
                (fixture.simulation.random.clone(), fixture.machine.disk().clone());
            // Damage to the last batch looks like a torn write, so its piece is not expected.
            for number in 0..13 {
                fixture
                    .put_piece(build_shard(number, 4, 20_000 + 480 * (number as u32 % 2)))
                    .await
                    .unwrap();
                if number == 5 || (number == 12 && seed % 2 == 0) {
                    fixture.restart_process().await;
                    sleep(Duration::from_secs(1)).await;
                }
            }
            fixture.expected.remove(&12);
            let mut files = disk.list_files();
            files.retain(|(path, _)| !path.ends_with("disks"));
            let (path, length) = random.choose_value(&files);
            let block_offset = random.sample_range(0..length / 4096) * 4096;
            disk.flip_bit(&path, block_offset + random.sample_range(4064..4160) % 4096);
            fixture.restart_process().await;

            let mut outcome = 0;
            for piece in fixture.expected.clone().into_values() {
                match fixture.store.read_piece(piece.get_part_id()).await {
                    Ok(actual) => assert_eq!(actual, piece),
                    Err(PieceError::Corrupt) => outcome = 1,
                    Err(error) => {
                        assert!(fixture.store.has_lost_pieces(), "seed {seed}: {error}");
                        outcome = 2;
                    }
                }
                fixture.put_piece(piece).await.unwrap();
            }
            outcome_counts[outcome] += 1;
            fixture.store.delete_pieces([build_id(12)]);
            fixture.store.clear_lost_pieces();
            for number in 100..140 {
                run_overwrite(&mut fixture, number, 100).await;
            }
            wait_for_cleaner().await;
            fixture.verify_pieces().await;
        });
    }
    assert!(outcome_counts.iter().all(|&count| count >= 10), "{outcome_counts:?}");
}

#[test]
fn slow_reads_are_exact_while_their_volume_is_sealed_and_reused() {
    Setup::default().run(1, async |mut fixture| {
        assert_eq!(fixture.put_pieces(0..100).await, []);
        let store = &fixture.store;
        let mut reads = Vec::new();
        for number in 0..100 {
            store.read_piece(build_copy_id(number)).await.unwrap();
            let mut read = Box::pin(store.read_piece(build_copy_id(number)));
            assert!(futures::poll!(&mut read).is_pending());
            reads.push(read);
        }
        store.delete_pieces((0..100).filter(|number| number % 10 > 0).map(build_id));
        for number in 100..1000 {
            store.put_piece(build_piece_with_length(number, 20_000)).await.unwrap();
        }
        assert!(store.list_disks()[0].volumes.reused_bytes > 0);
        for (number, read) in (0..).zip(reads) {
            match read.await {
                Err(PieceError::NotFound) if number % 10 > 0 => {}
                result => {
                    assert_eq!(result.map(|piece| piece == fixture.expected[&number]), Ok(true))
                }
            }
        }
        assert_eq!(store.list_corrupt_pieces(), []);
    });
}
