//! Judges a piece by the states of its copies and shards.

use std::collections::BTreeMap;

use piecelog_proto::cluster::MemberSet;
use piecelog_proto::repair::CopyStatus;

use super::verifier::PieceCopies;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Unreadable,
    /// A part is corrupt, or the loss of one more node or site could make the piece unreadable.
    Damaged,
    /// The piece survives any one loss, but a slot lacks its part.
    Pending,
    Complete,
}

pub fn assess_piece(piece: &PieceCopies) -> Condition {
    let Some(group) = &piece.group else { return Condition::Unreadable };
    let (mut copy_holders, mut shard_holders, mut is_corrupt) = (Vec::new(), Vec::new(), false);
    let (mut slots, mut data_count) = (BTreeMap::<_, usize>::new(), 1);
    for &(node, status) in &piece.copies {
        match status {
            Some(CopyStatus::Valid { .. }) => copy_holders.push(node),
            // A node replaces a shard of a slot that it does not have, so that does not count.
            Some(CopyStatus::ValidShard(shard)) => {
                if group.list_assigned_parts(node).any(|part| part == Some(shard.slot)) {
                    shard_holders.push(node);
                    *slots.entry(shard.slot).or_default() += 1;
                    data_count = usize::from(shard.data_count);
                }
            }
            Some(CopyStatus::Corrupt | CopyStatus::Incomplete) => is_corrupt = true,
            Some(CopyStatus::Missing) | None => {}
        }
    }
    // A group that is being converted has both copies and shards.
    let mirror_count = 1 + usize::from(group.scheme.is_mirrored);
    let mut holder_counts =
        Vec::from_iter(slots.into_values().map(|count| count.min(mirror_count)));
    holder_counts.sort_unstable();
    holder_counts.truncate((holder_counts.len() + 1).saturating_sub(data_count));
    let fatal_loss_count = copy_holders.len() + holder_counts.iter().sum::<usize>();
    let holders =
        group.current.select(|node| copy_holders.contains(&node) || shard_holders.contains(&node));
    // During a change, the new members may lack every piece.
    let (rule, is_changing) = (group.current.get_quorum_rule(), !group.previous.is_empty());
    let full_count = rule.count_fatal_losses(!MemberSet::default());
    match fatal_loss_count {
        0 => Condition::Unreadable,
        _ if fatal_loss_count == 1 || is_corrupt => Condition::Damaged,
        _ if !is_changing && !rule.is_quorum(holders) => Condition::Damaged,
        _ if fatal_loss_count < full_count => Condition::Pending,
        _ => Condition::Complete,
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::{RedundancyScheme, StorageGroup};
    use piecelog_proto::shard::Shard;
    use piecelog_proto::{Epoch, NodeId};

    use super::*;

    #[test]
    fn a_mirrored_piece_is_damaged_unless_each_site_has_it() {
        let members = Vec::from_iter((0..4).map(NodeId));
        let group = StorageGroup::new(RedundancyScheme::MIRRORED_REPLICATED, Epoch(1), members);
        for (holders, expected) in [
            (&[0, 1, 2, 3][..], Condition::Complete),
            (&[0, 3], Condition::Pending),
            (&[0, 1], Condition::Damaged),
        ] {
            let copies =
                holders.iter().map(|&node| (NodeId(node), Some(CopyStatus::Valid { length: 1 })));
            let (copies, group) = (copies.collect(), Some(group.clone().into()));
            let piece = PieceCopies { group, copies, ..Default::default() };
            assert_eq!(assess_piece(&piece), expected);
        }
    }

    #[test]
    fn only_shards_in_their_slots_count() {
        let members = Vec::from_iter((0..6).map(NodeId));
        let group = StorageGroup::new(RedundancyScheme::CODED, Epoch(1), members.clone());
        for (slots, expected) in [
            (&[0, 1, 2, 3, 4, 5][..], Condition::Complete),
            (&[0, 1, 2, 3, 4, 0], Condition::Pending),
            (&[0, 1, 2, 3, 5, 4], Condition::Damaged),
            (&[0, 1, 2], Condition::Unreadable),
        ] {
            let statuses = slots.iter().map(|&slot| {
                let shard = Shard { slot, data_count: 4, parity_count: 2, piece_length: 1 << 16 };
                Some(CopyStatus::ValidShard(shard))
            });
            let copies = members.iter().copied().zip(statuses).collect();
            let group = Some(group.clone().into());
            let piece = PieceCopies { group, copies, ..Default::default() };
            assert_eq!(assess_piece(&piece), expected);
        }
    }
}
