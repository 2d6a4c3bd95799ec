//! The rules that say when a change of a storage group is complete (I8, I9).
//!
//! A piece is acknowledged by a quorum, so the members outside a loss that its epoch
//! [tolerates](piecelog_proto::cluster::QuorumRule) hold enough of it between them if they have lost
//! nothing: two of three, five of six, or one of two mirrors. A node that restarted may
//! have an old disk. Its listing helps only together with those of all other counted members, because then
//! no copy or shard can be overlooked. A node that has started without one of its disks has not
//! listed everything, so it counts as silent for the epochs before that start.

use piecelog_proto::cluster::{StorageGroup, StorageMembership};
use piecelog_proto::repair::ListingScope;
use piecelog_proto::{Epoch, NodeId};

/// What a member has learned from one node since that node sealed the earlier epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Listing {
    #[default]
    Pending,
    /// The node has answered, and has lost nothing since `first_epoch`.
    Intact { first_epoch: Epoch },
    /// Like `Intact`, but parts of the epochs before `first_epoch` may be on an absent disk.
    Partial { first_epoch: Epoch },
    /// The node has supplied all that it can, but it is lost or has corrupt data.
    Damaged,
}

impl From<Option<ListingScope>> for Listing {
    fn from(scope: Option<ListingScope>) -> Self {
        match scope {
            Some(ListingScope { first_epoch, has_absent_disk: false }) => {
                Self::Intact { first_epoch }
            }
            Some(ListingScope { first_epoch, has_absent_disk: true }) => {
                Self::Partial { first_epoch }
            }
            None => Self::Pending,
        }
    }
}

/// Returns whether the listings suffice to recover every surviving piece of `memberships`.
pub fn is_covered<'a>(
    memberships: impl IntoIterator<Item = &'a StorageMembership>,
    get_listing: impl Fn(NodeId) -> Listing,
) -> bool {
    memberships.into_iter().all(|membership| {
        let is_intact = |member| match get_listing(member) {
            Listing::Intact { first_epoch } | Listing::Partial { first_epoch } => {
                first_epoch <= membership.epoch
            }
            Listing::Pending | Listing::Damaged => false,
        };
        let may_withhold_parts =
            |member| matches!(get_listing(member), Listing::Pending | Listing::Partial { .. });
        let (rule, unreliable) = (membership.get_quorum_rule(), !membership.select(is_intact));
        let silent = unreliable & membership.select(may_withhold_parts);
        rule.tolerates_loss(unreliable) || (silent & rule.get_counted_members()).is_empty()
    })
}

/// Returns the members that must be synchronized before a change completes: the counted ones.
///
/// A lost member of a coded group is exempt if the former holders of its slot are lost too, because
/// completion then drops none of that slot's shards. A group without a spare node can therefore still
/// complete the change after a restart.
pub fn list_required_members(
    group: &StorageGroup,
    is_lost: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    let counted = group.current.get_quorum_rule().get_counted_members();
    let is_exempt = move |member, slot| {
        let is_member = |node| group.current.list_slot_members(slot).any(|other| other == node);
        is_lost(member)
            && group
                .list_slot_holders(slot)
                .into_iter()
                .all(|node| is_lost(node) || is_member(node))
    };
    let members = group.current.list_parts().enumerate().filter(move |&(index, (member, part))| {
        counted.contains(index) && !part.is_some_and(|slot| is_exempt(member, slot))
    });
    members.map(|(_, (member, _))| member)
}

/// Returns whether `node` is a member of no epoch of `group` before `first_epoch`. The group then needs
/// nothing that the node stored before that epoch.
pub fn has_left_epochs(group: &StorageGroup, node: NodeId, first_epoch: Epoch) -> bool {
    (group.list_memberships())
        .all(|membership| membership.epoch >= first_epoch || !membership.members.contains(&node))
}

#[cfg(test)]
mod model;
