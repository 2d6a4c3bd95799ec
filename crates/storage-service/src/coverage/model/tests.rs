//! The sizes at which the model is checked.

use stateright::Checker;

use super::*;

const REPLICATED: EpochModel = EpochModel {
    scheme: RedundancyScheme::REPLICATED,
    bug: None,
    max_change_count: 2,
    has_faults: true,
    has_absent_disks: false,
    concurrent_member_count: 1,
};
/// 2+2 is the smallest code with the structure of 4+2: a quorum lacks one member, and a rebuild two.
const CODED: EpochModel = EpochModel {
    scheme: RedundancyScheme { data_count: 2, parity_count: 2 },
    max_change_count: 1,
    ..REPLICATED
};
const SLOT_CHANGES: EpochModel = EpochModel { max_change_count: 2, has_faults: false, ..CODED };
const ABSENT_DISKS: EpochModel =
    EpochModel { has_faults: false, has_absent_disks: true, ..REPLICATED };

fn check_model(model: EpochModel) -> impl Checker<EpochModel> {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
    checker
}

#[test]
fn two_changes_are_safe_and_live() {
    check_model(REPLICATED).assert_properties();
}

#[test]
fn changes_of_a_coded_group_are_safe_and_live() {
    check_model(CODED).assert_properties();
    check_model(SLOT_CHANGES).assert_properties();
}

#[test]
fn changes_with_absent_disks_are_safe_and_live() {
    check_model(ABSENT_DISKS).assert_properties();
    check_model(EpochModel { has_absent_disks: true, ..CODED }).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn larger_models_are_safe_and_live() {
    check_model(EpochModel { has_absent_disks: true, ..REPLICATED }).assert_properties();
    check_model(EpochModel { concurrent_member_count: 3, ..REPLICATED }).assert_properties();
    check_model(EpochModel { max_change_count: 3, ..REPLICATED }).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn larger_coded_models_are_safe_and_live() {
    check_model(EpochModel { scheme: RedundancyScheme::CODED, ..CODED }).assert_properties();
    check_model(EpochModel { max_change_count: 2, ..CODED }).assert_properties();
}

#[test]
fn every_planted_bug_is_detected() {
    for (model, bug) in [
        (REPLICATED, Bug::ListsWithoutSealing),
        (REPLICATED, Bug::TrustsRestartedNode),
        (REPLICATED, Bug::AcceptsOldEpochAfterRestart),
        (REPLICATED, Bug::CombinesAcknowledgementsOfTwoEpochs),
        (REPLICATED, Bug::CoversOnlyNewestEpoch),
        (REPLICATED, Bug::DropsBeforeCompletion),
        (REPLICATED, Bug::DropsAfterUploadOfLaterEpoch),
        (REPLICATED, Bug::RequiresIntactListings),
        (CODED, Bug::AcknowledgesWithoutParity),
        (CODED, Bug::SkipsWithoutProof),
        (CODED, Bug::NeverSkipsOrphans),
        (SLOT_CHANGES, Bug::ReplacesShardOfOtherSlot),
        (REPLICATED, Bug::DigestOmitsEarlierSlots),
        (ABSENT_DISKS, Bug::IgnoresAbsentDisk),
        (ABSENT_DISKS, Bug::ForgetsAbsentDiskEarly),
    ] {
        let checker = check_model(EpochModel { bug: Some(bug), ..model });
        assert!(!checker.discoveries().is_empty(), "{bug:?} was not detected");
    }
}
