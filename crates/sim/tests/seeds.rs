//! The fixed set of seeds that every change must pass.
#![cfg(test)]

use piecelog_sim::{Episode, run_seed};

fn check_seed(seed: u64, episode: Option<Episode>) {
    let summary = run_seed(seed, episode, false, None)
        .unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"));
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
        define_seed_tests!($name, $seed_count, |seed| check_seed(seed, $episode));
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
    added_nodes_balance_a_full_cluster_under_load: Some(Episode::GrowthUnderLoad), 4;
    one_added_node_relieves_a_full_cluster_of_small_stores: Some(Episode::GrowthOfSmallStores), 4;
    the_pieces_of_a_failed_disk_regain_their_redundancy: Some(Episode::FailedDataDirectory), 4;
    two_recoveries_reuse_no_version_and_keep_what_the_survivor_knew: Some(Episode::Recovery), 20;
    nodes_that_start_without_a_disk_lose_no_piece: Some(Episode::AbsentDisks), 4;
    log_groups_are_added_under_faults: Some(Episode::LogGrowth), 4;
    any_two_of_five_voters_may_fail: Some(Episode::FiveVoters), 4;
    a_rebuild_survives_faults: Some(Episode::SlowRebuild), 4;
    a_former_member_revives_no_group: Some(Episode::FormerMemberReturns), 4;
    a_voter_without_snapshots_rejoins_beside_a_restored_one: Some(Episode::LostSnapshots), 8;
    sealing_changes_no_version_diff_or_condition: Some(Episode::Sealing), 8;
    a_quota_refuses_exactly_what_exceeds_it: Some(Episode::Quotas), 12;
    the_loss_of_a_site_stops_writes_for_less_than_two_seconds: Some(Episode::SiteLoss), 6;
    a_lagging_site_has_every_acknowledged_write: Some(Episode::LaggingSite), 6;
    the_only_complete_site_is_never_excluded: Some(Episode::AlternatingSites), 4;
    one_side_of_a_partition_between_sites_continues: Some(Episode::SitePartition), 4;
    two_sites_resume_after_a_power_loss_of_all: Some(Episode::SitePowerLoss), 4;
    promises_hold_through_random_episodes_with_sites: Some(Episode::Sites), 6;
    a_forked_voter_is_reported_and_repaired: Some(Episode::ForkedGroups), 8;
}
