//! The sizes at which the model is checked.

use stateright::Checker;

use super::*;

const REPLICATED: EpochModel = EpochModel {
    scheme: RedundancyScheme::REPLICATED,
    bug: None,
    max_change_count: 2,
    has_faults: true,
    has_absent_disks: false,
    has_replacements: true,
    has_new_mirrors: false,
    concurrent_member_count: 1,
};
/// 2+2 is the smallest code with the structure of 4+2: a quorum lacks one member, and a rebuild two.
const CODED: EpochModel = EpochModel {
    scheme: RedundancyScheme { data_count: 2, ..RedundancyScheme::CODED },
    max_change_count: 1,
    ..REPLICATED
};
const SLOT_CHANGES: EpochModel = EpochModel { max_change_count: 2, has_faults: false, ..CODED };
const ABSENT_DISKS: EpochModel =
    EpochModel { has_faults: false, has_absent_disks: true, ..REPLICATED };
const MIRRORED: EpochModel =
    EpochModel { scheme: RedundancyScheme::MIRRORED_REPLICATED, ..REPLICATED };
/// An exclusion, a readmission and the exclusion of either mirror.
const ALTERNATING_EXCLUSIONS: EpochModel =
    EpochModel { max_change_count: 3, has_faults: false, has_replacements: false, ..MIRRORED };
const MIRRORED_CODED: EpochModel = EpochModel {
    scheme: RedundancyScheme::MIRRORED[1],
    max_change_count: 1,
    has_faults: false,
    has_replacements: false,
    ..MIRRORED
};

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
fn changes_of_a_mirrored_group_are_safe_and_live() {
    check_model(EpochModel { max_change_count: 1, ..MIRRORED }).assert_properties();
    check_model(ALTERNATING_EXCLUSIONS).assert_properties();
    check_model(MIRRORED_CODED).assert_properties();
}

#[test]
fn a_group_that_gains_mirrors_is_safe_and_live() {
    check_model(EpochModel { has_new_mirrors: true, ..CODED }).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn larger_mirrored_models_are_safe_and_live() {
    check_model(MIRRORED).assert_properties();
    check_model(EpochModel { has_absent_disks: true, has_faults: false, ..MIRRORED })
        .assert_properties();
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
        (ALTERNATING_EXCLUSIONS, Bug::AcknowledgesInOneSite),
        (ALTERNATING_EXCLUSIONS, Bug::CountsExcludedAcknowledgements),
        (ALTERNATING_EXCLUSIONS, Bug::CoversExclusionWithExcludedMirror),
        (ALTERNATING_EXCLUSIONS, Bug::ReadmitsWithoutEpoch),
        (ALTERNATING_EXCLUSIONS, Bug::CompletesWithoutReadmittedMirror),
    ] {
        let checker = check_model(EpochModel { bug: Some(bug), ..model });
        assert!(!checker.discoveries().is_empty(), "{bug:?} was not detected");
    }
}
