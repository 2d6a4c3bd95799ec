//! Judges a piece by the states of its copies and shards.

use std::collections::BTreeSet;

use piecelog_proto::repair::CopyStatus;

use super::verifier::PieceCopies;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Unreadable,
    /// A part is corrupt, or one more loss could make the piece unreadable.
    Damaged,
    /// The piece survives any one loss, but a slot lacks its part.
    Pending,
    Complete,
}

pub fn assess_piece(piece: &PieceCopies) -> Condition {
    let Some(group) = &piece.group else { return Condition::Unreadable };
    let (mut copy_count, mut slots, mut data_count, mut is_corrupt) =
        (0, BTreeSet::new(), 1, false);
    for &(node, status) in &piece.copies {
        match status {
            Some(CopyStatus::Valid { .. }) => copy_count += 1,
            Some(CopyStatus::ValidShard(shard)) => {
                // A node replaces a shard of a slot that it does not have, so that does not count.
                let (slot, mut memberships) = (usize::from(shard.slot), group.list_memberships());
                if memberships.any(|membership| membership.members.get(slot) == Some(&node)) {
                    slots.insert(slot);
                    data_count = usize::from(shard.data_count);
                }
            }
            Some(CopyStatus::Corrupt | CopyStatus::Incomplete) => is_corrupt = true,
            Some(CopyStatus::Missing) | None => {}
        }
    }
    // A group that is being converted has both copies and shards.
    let fatal_loss_count = copy_count + (slots.len() + 1).saturating_sub(data_count);
    match fatal_loss_count {
        0 => Condition::Unreadable,
        _ if fatal_loss_count == 1 || is_corrupt => Condition::Damaged,
        _ if fatal_loss_count <= group.scheme.parity_count.into() => Condition::Pending,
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
            let piece =
                PieceCopies { piece: Default::default(), group, copies, released: Vec::new() };
            assert_eq!(assess_piece(&piece), expected);
        }
    }
}
