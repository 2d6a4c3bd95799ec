//! The fixed set of seeds that every change must pass.
#![cfg(test)]

use piecelog_sim::{Episode, Summary, run_seed};

const LONG_SEED_COUNT: u64 = 4;

fn check_seeds(seeds: impl Iterator<Item = u64>, episode: Option<Episode>) {
    for seed in seeds {
        let summary = run_seed(seed, episode, false, None)
            .unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"));
        assert_writes_and_reads(&summary);
    }
}

fn assert_writes_and_reads(summary: &Summary) {
    assert!(
        summary.report.acknowledged_write_count > 0 && summary.report.verified_read_count > 0,
        "{summary:?}"
    );
}

/// Defines the test `$name::seed_N` for each seed N below `$seed_count`.
macro_rules! define_seed_tests {
    ($name:ident, $seed_count:literal, $check_seed:expr) => {
        mod $name {
            use super::*;

            seq_macro::seq!(SEED in 0..$seed_count {
                #[test]
                fn seed_~SEED() {
                    let check_seed: fn(u64) = $check_seed;
                    check_seed(SEED);
                }
            });
        }
    };
}

fn check_reproducibility(seed: u64) {
    let [first, second] = [(); 2].map(|()| run_seed(seed, None, false, None).unwrap().fingerprint);
    assert_eq!(first, second);
}

define_seed_tests!(a_seed_reproduces_its_run, 5, check_reproducibility);

macro_rules! define_tests {
    ($($name:ident: $episode:expr, $seed_count:literal;)*) => {$(
        define_seed_tests!($name, $seed_count, |seed| check_seeds([seed].into_iter(), $episode));
    )*};
}

// The episodes that add nodes or fill the disks take five times as long, so they have fewer seeds.
define_tests! {
    promises_hold_through_random_episodes: None, 20;
    promises_hold_through_transient_faults: Some(Episode::TransientFaults), 20;
    one_failed_node_causes_no_error: Some(Episode::SingleFailure), 20;
    a_minority_refuses_writes: Some(Episode::MinorityPartition), 20;
    followers_relay_to_a_leader_that_no_client_reaches: Some(Episode::UnreachableLeader), 20;
    a_bare_majority_resumes_after_a_power_loss: Some(Episode::BareMajority), 20;
    a_wiped_or_old_disk_catches_up: Some(Episode::DiskRollback), 20;
    a_commit_survives_the_loss_of_its_second_copy: Some(Episode::LostSecondCopy), 20;
    io_errors_lose_nothing: Some(Episode::IoErrors), 20;
    flipped_bits_are_repaired: Some(Episode::BitFlips), 20;
    full_disks_stay_readable_and_recover: Some(Episode::FullDisks), 20;
    nodes_are_replaced_online: Some(Episode::NodeReplacement), 20;
    drained_nodes_keep_their_pieces_until_they_are_copied: Some(Episode::EvacuationToFullDisks), 20;
    a_paused_writer_cannot_commit_reclaimed_pieces: Some(Episode::ExpiredLeases), 20;
    a_node_in_another_slot_replaces_its_shards: Some(Episode::SlotChanges), 4;
    orphans_block_no_change_and_wrong_shards_do_not_spread: Some(Episode::IncompletePieces), 4;
    redundant_data_survives_two_lost_disks: Some(Episode::TwoLostDisks), 4;
    a_commit_survives_the_loss_of_its_fifth_shard: Some(Episode::LostFifthShard), 4;
    writes_resume_after_overwrites_have_filled_the_disks: Some(Episode::OverwritesFillDisks), 4;
    writes_resume_after_overwrites_under_load: Some(Episode::OverwritesUnderLoad), 4;
    added_nodes_relieve_a_full_cluster: Some(Episode::FullClusterGrowth), 4;
    the_pieces_of_a_failed_disk_regain_their_redundancy: Some(Episode::FailedDataDirectory), 4;
    two_recoveries_reuse_no_version_and_keep_what_the_survivor_knew: Some(Episode::Recovery), 20;
    nodes_that_start_without_a_disk_lose_no_piece: Some(Episode::AbsentDisks), 4;
    a_former_member_revives_no_group: Some(Episode::FormerMemberReturns), 4;
    a_voter_without_snapshots_rejoins_beside_a_restored_one: Some(Episode::LostSnapshots), 8;
    a_forked_voter_is_reported_and_repaired: Some(Episode::ForkedGroups), 8;
}

/// The known issues below must not hide another failure, or one of every seed.
fn check_seeds_except_for_balance(episode: Episode) {
    let mut success_count = 0;
    for seed in 0..LONG_SEED_COUNT {
        match run_seed(seed, Some(episode), false, None).map_err(|error| format!("{error:#}")) {
            Ok(summary) => {
                assert_writes_and_reads(&summary);
                success_count += 1;
            }
            Err(error) => {
                assert!(error.starts_with("only the balance failed"), "seed {seed} failed: {error}")
            }
        }
    }
    assert!(success_count > 0, "no seed has balanced the stores");
}

#[test]
fn growth_under_load_breaks_no_other_promise() {
    check_seeds_except_for_balance(Episode::GrowthUnderLoad);
}

#[test]
fn growth_of_small_stores_breaks_no_other_promise() {
    check_seeds_except_for_balance(Episode::GrowthOfSmallStores);
}

/// Known issue. Any change of timing changes which seeds fail, so the test runs until one does. It
/// starts with seeds whose parameters make that likely.
#[test]
#[should_panic(
    expected = "only the balance failed: timed out waiting until the stores are balanced"
)]
fn added_nodes_balance_a_full_cluster_under_load() {
    check_seeds(
        [60, 63, 67, 68, 77, 83, 84, 113].into_iter().chain(0..60),
        Some(Episode::GrowthUnderLoad),
    );
}

/// Known issue. The seeds are chosen as above. A full member that lacks pieces either keeps its group's
/// change open, or shows in `fsck`.
#[test]
#[should_panic(expected = "the added node did not relieve the cluster")]
fn one_added_node_relieves_a_full_cluster_of_small_stores() {
    for seed in [11, 17, 16, 21, 36].into_iter().chain(0..100) {
        let result = run_seed(seed, Some(Episode::GrowthOfSmallStores), false, None);
        let result = result.inspect(assert_writes_and_reads);
        let Err(error) = result.map_err(|error| format!("{error:#}")) else { continue };
        let has_full_member = [
            "until /filler is fully redundant",
            "full_nodes: {\"",
            "damaged_files: {}",
            "diverged_replicas: {}",
        ]
        .iter()
        .all(|text| error.contains(text));
        assert!(
            has_full_member || error.starts_with("only the balance failed"),
            "seed {seed} failed: {error}"
        );
        panic!("the added node did not relieve the cluster in seed {seed}: {error}");
    }
}
