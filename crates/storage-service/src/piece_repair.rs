//! Decides how a node obtains its copy or shard of one piece. It performs no I/O.
//!
//! The node copies from a holder of the same part if there is one, and otherwise decodes from the
//! shards of other slots. It gives a piece up only with proof: an unanswered request never counts as
//! an absent shard.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::StorageGroup;
use piecelog_proto::shard::Shard;

use super::coverage::{Listing, is_covered};

/// What one node stores of a piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    #[default]
    Copy,
    Shard {
        slot: u8,
        data_count: u8,
    },
}

impl Part {
    /// Returns the part that `node` must store, or `None` if it is not a holder.
    pub fn find_expected(group: &StorageGroup, node: NodeId) -> Option<Self> {
        let (slot, data_count) = (group.find_slot(node)? as u8, group.scheme.data_count);
        Some(if group.scheme.is_coded() { Self::Shard { slot, data_count } } else { Self::Copy })
    }

    pub fn get_slot(self) -> Option<u8> {
        match self {
            Self::Copy => None,
            Self::Shard { slot, .. } => Some(slot),
        }
    }
}

impl From<Option<Shard>> for Part {
    fn from(shard: Option<Shard>) -> Self {
        shard.map_or(Self::Copy, |Shard { slot, data_count, .. }| Self::Shard { slot, data_count })
    }
}

/// What one holder has said about the piece.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// `Pending` if the holder did not answer, or had not sealed the earlier epochs.
    pub listing: Listing,
    /// The valid parts that the holder returned, which may be those of its earlier slots.
    pub parts: Vec<Part>,
    /// Whether the holder failed to read a part. The error may be transient.
    pub is_corrupt: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Obtain the answers of these holders.
    Ask(Vec<NodeId>),
    /// Store the part that this holder returned.
    Copy(NodeId),
    /// Compute the part from the returned shards, and store it if it matches its checksums.
    Decode,
    /// The piece cannot be recovered. Store the corrupt part of this former member as it is.
    CopyCorrupt(NodeId),
    /// The piece is dead, beyond repair, or on too few members to have been acknowledged. If an
    /// upload of it is still in progress, the next member to receive it lists it again.
    Skip,
    /// A holder that did not answer may have the missing part. The change must wait.
    Defer,
}

pub struct PieceRepair<'a> {
    group: &'a StorageGroup,
    own_id: NodeId,
    pub target: Part,
    /// All holders of `group`, in order of preference.
    holders: &'a [NodeId],
    postponed_holders: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, Answer>,
    /// The number of shards from which decoding has failed.
    inconsistent_count: usize,
}

impl<'a> PieceRepair<'a> {
    pub fn new(
        group: &'a StorageGroup,
        own_id: NodeId,
        target: Part,
        holders: &'a [NodeId],
    ) -> Self {
        let (postponed_holders, answers) = Default::default();
        Self { group, own_id, target, holders, postponed_holders, answers, inconsistent_count: 0 }
    }

    /// Asks `holder`, whose disk may hang, only if the parts of all others do not suffice.
    pub fn postpone_holder(&mut self, holder: NodeId) {
        self.postponed_holders.insert(holder);
    }

    pub fn record_answer(&mut self, holder: NodeId, answer: Answer) {
        self.answers.insert(holder, answer);
    }

    /// One of the shards is wrong although it matches its own checksums.
    pub fn record_decode_failure(&mut self) {
        self.inconsistent_count = self.list_shards().count();
    }

    pub fn plan_step(&self) -> Step {
        let mut answers = self.answers.iter();
        if let Some((&holder, _)) = answers.find(|(_, answer)| answer.parts.contains(&self.target))
        {
            return Step::Copy(holder);
        }
        let missing_count = self.count_missing_shards();
        if missing_count == 0 && self.list_shards().count() > self.inconsistent_count {
            return Step::Decode;
        }
        let unasked = self.holders.iter().copied().filter(|node| !self.answers.contains_key(node));
        let is_preferred = |node: &NodeId| !self.postponed_holders.contains(node);
        let has_preferred = unasked.clone().any(|node| is_preferred(&node));
        let unasked = unasked.filter(|node| is_preferred(node) || !has_preferred);
        let has_target = |&node: &NodeId| self.has_part(node, self.target.get_slot());
        let sources = match unasked.clone().find(has_target) {
            Some(holder) => vec![holder],
            None => unasked.take(missing_count.max(1)).collect(),
        };
        if !sources.is_empty() {
            Step::Ask(sources)
        } else if !self.is_absence_proven() {
            Step::Defer
        } else if let Some(holder) =
            self.list_needed_former_members().find(|&node| self.can_take_corrupt_part(node))
        {
            Step::CopyCorrupt(holder)
        } else if self.list_needed_former_members().all(|node| self.has_moved_corrupt_part(node)) {
            Step::Skip
        } else {
            Step::Defer
        }
    }

    /// Returns whether the holders that did not answer could supply a copy or the missing shards.
    pub fn may_be_recoverable(&self) -> bool {
        let silent_count =
            self.answers.values().filter(|&answer| *answer == Answer::default()).count();
        silent_count >= self.count_missing_shards().max(1)
    }

    /// After a failure to decode, no shard counts as intact, because the wrong one is unknown.
    fn is_absence_proven(&self) -> bool {
        is_covered(self.group.list_memberships(), |node| {
            let Answer { listing, ref parts, is_corrupt } = self.answers[&node];
            let is_damaged = is_corrupt || (!parts.is_empty() && self.inconsistent_count > 0);
            match listing {
                Listing::Intact { .. } if is_damaged => Listing::Damaged,
                Listing::Partial { .. } if is_damaged => Listing::Pending,
                _ => listing,
            }
        })
    }

    /// Returns the former members whose parts may still save the piece, together with the unreadable
    /// ones: those with an unreadable part, and in a conversion also those with a valid shard. Readers
    /// do not ask them after completion.
    fn list_needed_former_members(&self) -> impl Iterator<Item = NodeId> {
        let corrupt_count = self.answers.values().filter(|answer| answer.is_corrupt).count();
        let may_recover = corrupt_count >= self.count_missing_shards().max(1);
        let answers = self.answers.iter().filter(move |(holder, answer)| {
            may_recover
                && !self.group.current.members.contains(holder)
                && (answer.is_corrupt || (!answer.parts.is_empty() && self.target == Part::Copy))
        });
        answers.map(|(&holder, _)| holder)
    }

    /// Returns whether `former_member` has a corrupt record of the target, and the node has none.
    fn can_take_corrupt_part(&self, former_member: NodeId) -> bool {
        self.is_corrupt(former_member)
            && self.has_part(former_member, self.target.get_slot())
            && !self.is_corrupt(self.own_id)
    }

    /// Returns whether the corrupt part of `former_member` has a corrupt equivalent on a member.
    fn has_moved_corrupt_part(&self, former_member: NodeId) -> bool {
        let has_equivalent = |&member: &NodeId| {
            let slot = Part::find_expected(self.group, member).and_then(Part::get_slot);
            self.is_corrupt(member) && self.has_part(former_member, slot)
        };
        self.is_corrupt(former_member) && self.group.current.members.iter().any(has_equivalent)
    }

    fn is_corrupt(&self, holder: NodeId) -> bool {
        self.answers.get(&holder).is_some_and(|answer| answer.is_corrupt)
    }

    /// Returns whether a listed epoch assigns the part of `slot` to `holder`.
    fn has_part(&self, holder: NodeId, slot: Option<u8>) -> bool {
        self.group.list_assigned_parts(holder).any(|assigned| assigned == slot)
    }

    /// Returns the slot and the data count of each returned shard.
    fn list_shards(&self) -> impl Iterator<Item = (u8, u8)> {
        self.answers.values().flat_map(|answer| &answer.parts).filter_map(|part| match *part {
            Part::Copy => None,
            Part::Shard { slot, data_count } => Some((slot, data_count)),
        })
    }

    fn count_missing_shards(&self) -> usize {
        let shards = BTreeSet::from_iter(self.list_shards());
        let data_count = shards.first().map_or(self.group.scheme.data_count, |shard| shard.1);
        usize::from(data_count).saturating_sub(shards.len())
    }
}

#[cfg(test)]
mod tests {
    use piecelog_controller::storage_commands::{begin_epoch, change_scheme};
    use piecelog_proto::Epoch;
    use piecelog_proto::cluster::RedundancyScheme;

    use super::*;

    const INTACT: Listing = Listing::Intact { first_epoch: Epoch(0) };

    /// Runs `test` for node 6, which has replaced node 0 in a group of the nodes 0 to 5.
    fn run_repair(test: impl FnOnce(&mut PieceRepair<'_>)) {
        let members = Vec::from_iter((0..6).map(NodeId));
        let mut group = StorageGroup::new(RedundancyScheme::CODED, Epoch(1), members);
        begin_epoch(&mut group, Epoch(2), [6, 1, 2, 3, 4, 5].map(NodeId).into());
        let (target, holders) = (Part::Shard { slot: 0, data_count: 4 }, group.list_holders());
        let mut repair = PieceRepair::new(&group, NodeId(6), target, &holders);
        assert_eq!(record_absence(&mut repair, 6, INTACT), ask_nodes(&[0]));
        test(&mut repair);
    }

    fn record_shard(repair: &mut PieceRepair<'_>, number: u64, slot: u8) -> Step {
        let parts = vec![Part::Shard { slot, data_count: 4 }];
        repair.record_answer(NodeId(number), Answer { listing: INTACT, parts, is_corrupt: false });
        repair.plan_step()
    }

    fn record_absence(repair: &mut PieceRepair<'_>, number: u64, listing: Listing) -> Step {
        repair.record_answer(NodeId(number), Answer { listing, ..Answer::default() });
        repair.plan_step()
    }

    /// Node 0 does not answer, and the nodes 1 to 3 return their shards.
    fn record_three_shards(repair: &mut PieceRepair<'_>) {
        assert_eq!(record_absence(repair, 0, Listing::Pending), ask_nodes(&[1, 2, 3, 4]));
        (1..=3).for_each(|slot| drop(record_shard(repair, slot.into(), slot)));
    }

    fn ask_nodes(numbers: &[u64]) -> Step {
        Step::Ask(numbers.iter().copied().map(NodeId).collect())
    }

    #[test]
    fn the_shard_of_the_old_holder_is_copied() {
        run_repair(|repair| assert_eq!(record_shard(repair, 0, 0), Step::Copy(NodeId(0))));
    }

    #[test]
    fn a_repeated_slot_counts_once() {
        run_repair(|repair| {
            record_three_shards(repair);
            assert_eq!(record_shard(repair, 4, 3), ask_nodes(&[5]));
            assert_eq!(record_shard(repair, 5, 5), Step::Decode);
        });
    }

    #[test]
    fn three_shards_are_skipped_only_after_five_intact_answers() {
        let restarted = Listing::Intact { first_epoch: Epoch(2) };
        for (listing, expected) in [
            (INTACT, Step::Skip),
            (restarted, Step::Defer),
            (Listing::Partial { first_epoch: Epoch(2) }, Step::Defer),
            (Listing::Damaged, Step::Defer),
            (Listing::Pending, Step::Defer),
        ] {
            run_repair(|repair| {
                record_three_shards(repair);
                record_absence(repair, 4, INTACT);
                assert_eq!(record_absence(repair, 5, listing), expected);
            });
        }
    }

    #[test]
    fn three_shards_may_be_recoverable_until_every_holder_has_answered() {
        run_repair(|repair| {
            record_three_shards(repair);
            (4..=5).for_each(|number| drop(record_absence(repair, number, INTACT)));
            assert!(repair.may_be_recoverable());
            record_absence(repair, 0, INTACT);
            assert!(!repair.may_be_recoverable());
        });
    }

    #[test]
    fn an_unreadable_shard_of_a_former_member_is_moved_if_it_would_save_the_piece() {
        run_repair(|repair| {
            record_three_shards(repair);
            repair.record_answer(
                NodeId(0),
                Answer { listing: INTACT, parts: vec![], is_corrupt: true },
            );
            record_absence(repair, 4, INTACT);
            assert_eq!(record_absence(repair, 5, Listing::Damaged), Step::CopyCorrupt(NodeId(0)));
            // The member of another slot waits until the shard has been moved.
            (repair.own_id, repair.target) = (NodeId(4), Part::Shard { slot: 4, data_count: 4 });
            assert_eq!(repair.plan_step(), Step::Defer);
            repair.record_answer(
                NodeId(6),
                Answer { listing: INTACT, parts: vec![], is_corrupt: true },
            );
            assert_eq!(repair.plan_step(), Step::Skip);
            record_absence(repair, 6, INTACT);
            assert_eq!(record_absence(repair, 3, INTACT), Step::Skip);
        });
    }

    #[test]
    fn a_conversion_keeps_the_shards_that_an_unreadable_one_would_complete() {
        let members = Vec::from_iter((0..6).map(NodeId));
        let mut group = StorageGroup::new(RedundancyScheme::CODED, Epoch(1), members);
        change_scheme(
            &mut group,
            RedundancyScheme::REPLICATED,
            Epoch(2),
            [0, 1, 2].map(NodeId).into(),
        );
        let holders = group.list_holders();
        let repair = &mut PieceRepair::new(&group, NodeId(1), Part::Copy, &holders);
        repair
            .record_answer(NodeId(0), Answer { listing: INTACT, parts: vec![], is_corrupt: true });
        (1..=3).for_each(|slot| drop(record_shard(repair, slot.into(), slot)));
        record_absence(repair, 4, INTACT);
        assert_eq!(record_absence(repair, 5, Listing::Damaged), Step::Defer);
        assert_eq!(record_shard(repair, 0, 0), Step::Decode);
    }

    #[test]
    fn inconsistent_shards_need_a_further_source() {
        run_repair(|repair| {
            record_three_shards(repair);
            for (slot, expected) in [(4, ask_nodes(&[5])), (5, Step::Defer)] {
                assert_eq!(record_shard(repair, slot.into(), slot), Step::Decode);
                repair.record_decode_failure();
                assert_eq!(repair.plan_step(), expected);
            }
        });
    }
}
