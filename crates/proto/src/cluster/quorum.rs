//! The rule for the acknowledgements of a piece (I1). Uploads, epoch changes, repair, `fsck` and
//! `status` all derive their conditions from it.
//!
//! An epoch *tolerates* the loss of any one member. If it has two mirrors and counts both, it also
//! tolerates the loss of either mirror. A set of counted members is a *quorum* if their parts still
//! determine the piece after each tolerated loss.
//!
//! | Layout | Quorum |
//! |---|---|
//! | 3 copies | 2 |
//! | 4+2 | 5 |
//! | 2 copies in each mirror | 1 in each |
//! | 4+2 in each mirror | 4 in each |
//! | With an excluded mirror | 2 copies or 5 shards in the other |

use std::ops::{BitAnd, BitOr, Not};

use super::RedundancyScheme;

/// A set of indexes into the members of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberSet(u32);

impl MemberSet {
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn from_index(index: usize) -> Self {
        Self(1 << index)
    }

    /// Returns the indexes of the true values of `flags`.
    pub fn from_flags(flags: impl IntoIterator<Item = bool>) -> Self {
        Self(flags.into_iter().zip(0..).map(|(flag, index)| u32::from(flag) << index).sum())
    }
}

impl BitAnd for MemberSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for MemberSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for MemberSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// The quorums of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuorumRule {
    pub scheme: RedundancyScheme,
    /// The mirror whose acknowledgements do not count, and whose loss is therefore irrelevant.
    pub excluded_mirror: Option<u8>,
}

impl QuorumRule {
    pub fn get_counted_members(self) -> MemberSet {
        let members = MemberSet((1 << self.scheme.member_count()) - 1);
        self.excluded_mirror.map_or(members, |mirror| members & !self.get_mirror(mirror))
    }

    /// Returns whether a piece that is durable on `members` may be committed.
    pub fn is_quorum(self, members: MemberSet) -> bool {
        let members = members & self.get_counted_members();
        self.list_tolerated_losses().all(|loss| self.can_decode(members & !loss))
    }

    /// Returns whether the other members of every quorum can decode the piece without `members`.
    pub fn tolerates_loss(self, members: MemberSet) -> bool {
        let members = members & self.get_counted_members();
        self.list_tolerated_losses().any(|loss| (members & !loss).is_empty())
    }

    /// Returns whether the parts of `members` determine the piece.
    pub fn can_decode(self, members: MemberSet) -> bool {
        let [first, second] = self.split_slots(members);
        (first | second).len() >= self.scheme.data_count.into()
    }

    /// Returns the least number of `members` without which the others cannot decode the piece.
    pub fn count_fatal_losses(self, members: MemberSet) -> usize {
        let [first, second] = self.split_slots(members);
        let slot_count = (first | second).len();
        let lost_slot_count = (slot_count + 1).saturating_sub(self.scheme.data_count.into());
        let single_count = slot_count - (first & second).len();
        lost_slot_count + lost_slot_count.saturating_sub(single_count)
    }

    fn list_tolerated_losses(self) -> impl Iterator<Item = MemberSet> {
        let counts_both_mirrors = self.scheme.is_mirrored && self.excluded_mirror.is_none();
        let mirrors = (0..2).filter(move |_| counts_both_mirrors);
        (0..self.scheme.member_count())
            .map(MemberSet::from_index)
            .chain(mirrors.map(move |mirror| self.get_mirror(mirror)))
    }

    fn get_mirror(self, mirror: u8) -> MemberSet {
        let slot_count = self.scheme.slot_count();
        MemberSet(((1 << slot_count) - 1) << (usize::from(mirror) * slot_count))
    }

    /// Returns the slots that `members` have in each mirror.
    fn split_slots(self, members: MemberSet) -> [MemberSet; 2] {
        let members = members & MemberSet((1 << self.scheme.member_count()) - 1);
        [members & self.get_mirror(0), MemberSet(members.0 >> self.scheme.slot_count())]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_rules() -> impl Iterator<Item = QuorumRule> {
        let mirrored = RedundancyScheme::MIRRORED.into_iter().flat_map(|scheme| {
            [None, Some(0), Some(1)].map(|excluded_mirror| QuorumRule { scheme, excluded_mirror })
        });
        [RedundancyScheme::REPLICATED, RedundancyScheme::CODED]
            .map(|scheme| QuorumRule { scheme, excluded_mirror: None })
            .into_iter()
            .chain(mirrored)
    }

    fn list_sets(rule: QuorumRule) -> impl Iterator<Item = MemberSet> + Clone {
        (0..1 << rule.scheme.member_count()).map(MemberSet)
    }

    #[test]
    fn quorums_have_the_documented_sizes() {
        for rule in list_rules() {
            let data_count = usize::from(rule.scheme.data_count);
            for members in list_sets(rule) {
                let counts = [0, 1].map(|mirror| (members & rule.get_mirror(mirror)).len());
                let expected = match (rule.scheme.is_mirrored, rule.excluded_mirror) {
                    (false, _) => counts[0] > data_count,
                    (true, None) => counts.iter().all(|&count| count >= data_count),
                    (true, Some(mirror)) => counts[1 - usize::from(mirror)] > data_count,
                };
                assert_eq!(rule.is_quorum(members), expected, "{rule:?}, {members:?}");
            }
        }
    }

    #[test]
    fn every_quorum_can_decode_after_a_tolerated_loss() {
        for rule in list_rules() {
            let quorums = Vec::from_iter(list_sets(rule).filter(|&set| rule.is_quorum(set)));
            for loss in list_sets(rule).filter(|&loss| rule.tolerates_loss(loss)) {
                assert!(quorums.iter().all(|&quorum| rule.can_decode(quorum & !loss)), "{rule:?}");
            }
        }
    }

    #[test]
    fn the_fatal_loss_count_is_that_of_the_smallest_fatal_set() {
        for rule in list_rules().filter(|rule| rule.scheme.member_count() <= 6) {
            for members in list_sets(rule) {
                let fatal_sets = list_sets(rule).filter(|&loss| !rule.can_decode(members & !loss));
                let expected = fatal_sets.map(MemberSet::len).min();
                assert_eq!(Some(rule.count_fatal_losses(members)), expected, "{rule:?}");
            }
        }
    }
}
