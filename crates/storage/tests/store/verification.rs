//! A piece that passes its verification survives a reboot.

use std::time::Duration;

use piecelog_runtime::FileSystem;
use piecelog_storage::PieceError;
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, Setup, build_copy_id, build_id, build_piece, wait_for_cleaner};

/// Verifies every expected piece, replaces those that fail as repair would, and returns their number.
async fn verify_and_repair_pieces(fixture: &mut Fixture) -> usize {
    let (start_time, mut corrupt_count) = (Instant::now(), 0);
    for piece in fixture.expected.clone().into_values() {
        if let Err(error) = fixture.store.verify_piece(piece.get_part_id(), start_time).await {
            assert_eq!(error, PieceError::Corrupt);
            // Repair first asks the node itself, whose page cache may have the piece.
            fixture.store.read_piece(piece.get_part_id()).await.ok();
            fixture.put_piece(piece).await.unwrap();
            corrupt_count += 1;
        }
    }
    corrupt_count
}

async fn assert_pieces_survive_reboot(fixture: &mut Fixture) {
    fixture.machine.cut_power();
    fixture.restart_process().await;
    for piece in fixture.expected.values() {
        let result = fixture.store.read_piece(piece.get_part_id()).await;
        assert_eq!(result.map(|actual| actual == *piece), Ok(true), "piece {}", piece.id);
    }
}

async fn delete_all_files(fixture: &Fixture) {
    let disk = fixture.machine.disk();
    for (path, _) in disk.list_files() {
        disk.remove_file(&path).await.unwrap();
    }
}

#[test]
fn verification_finds_all_damage_below_the_page_cache_that_a_reboot_would() {
    let mut damaged_run_count = 0;
    for (seed, setup) in (0..400).zip(std::iter::repeat_with(Setup::list_formats).flatten()) {
        setup.run(seed, async |mut fixture| {
            let (random, disk) =
                (fixture.simulation.random.clone(), fixture.machine.disk().clone());
            for number in (0..150).step_by(3) {
                assert_eq!(fixture.put_pieces(number..number + 3).await, []);
            }
            sleep(Duration::from_secs(1)).await;
            assert_eq!(verify_and_repair_pieces(&mut fixture).await, 0);
            let mut files = disk.list_files();
            files.retain(|&(_, length)| length >= 8192);
            let (path, length) = random.choose_value(&files);
            // The first two blocks are the superblocks of a volume, or the headers of a segment.
            let first_block = random.choose_value(&[0, random.sample_range(0..length / 4096 - 1)]);
            (0..8192).for_each(|offset| disk.flip_durable_bit(&path, first_block * 4096 + offset));
            damaged_run_count += u32::from(verify_and_repair_pieces(&mut fixture).await > 0);
            assert_pieces_survive_reboot(&mut fixture).await;
        });
    }
    assert!(damaged_run_count >= 200, "pieces were damaged in {damaged_run_count} runs");
}

#[test]
fn verification_reports_nothing_while_files_are_sealed_and_reused() {
    for (seed, setup) in (0..6).zip(std::iter::repeat_with(Setup::list_formats).flatten()) {
        setup.run(seed, async |fixture| {
            let store = &fixture.store;
            let overwrite = async {
                for number in 0..1500 {
                    store.put_piece(build_piece(number)).await.unwrap();
                    store.delete_pieces(
                        number.checked_sub(50).filter(|number| number % 50 > 0).map(build_id),
                    );
                }
            };
            let verify = async {
                for number in (0..1500).cycle() {
                    assert_ne!(
                        store.verify_piece(build_copy_id(number), Instant::now()).await.err(),
                        Some(PieceError::Corrupt)
                    );
                    if number == 0 {
                        sleep(Duration::from_millis(1)).await;
                    }
                }
            };
            tokio::select! { biased; () = overwrite => {}, () = verify => {} }
        });
    }
}

#[test]
fn the_pieces_of_deleted_files_are_replaced_without_any_read() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..300).await, []);
            sleep(Duration::from_secs(1)).await;
            fixture.verify_pieces().await;
            delete_all_files(&fixture).await;
            wait_for_cleaner().await;
            for info in fixture.store.list_corrupt_pieces() {
                fixture.put_piece(build_piece(info.id.sequence.0)).await.unwrap();
            }
            assert_pieces_survive_reboot(&mut fixture).await;
        });
    }
}

#[test]
fn no_put_is_acknowledged_into_a_deleted_file() {
    for setup in Setup::list_formats() {
        setup.run(1, async |mut fixture| {
            assert_eq!(fixture.put_pieces(0..20).await, []);
            sleep(Duration::from_secs(1)).await;
            delete_all_files(&fixture).await;
            fixture.expected.clear();
            assert_eq!(fixture.put_pieces(20..40).await, []);
            assert_pieces_survive_reboot(&mut fixture).await;
        });
    }
}
