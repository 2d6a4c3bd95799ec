//! The rules that say when a change of a storage group is complete (I8, I9).
//!
//! A piece is acknowledged by one member more than it needs, so all members but one hold enough of
//! it between them if they have lost nothing: two of three, or five of six. A node that restarted may
//! have an old disk. Its listing helps only together with those of all other members, because then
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
    memberships.into_iter().all(|StorageMembership { epoch, members }| {
        let (mut intact_count, mut silent_count) = (0, 0);
        for &member in members {
            match get_listing(member) {
                Listing::Intact { first_epoch } | Listing::Partial { first_epoch }
                    if first_epoch <= *epoch =>
                {
                    intact_count += 1;
                }
                Listing::Pending | Listing::Partial { .. } => silent_count += 1,
                Listing::Intact { .. } | Listing::Damaged => {}
            }
        }
        intact_count + 1 >= members.len() || silent_count == 0
    })
}

/// Returns the members that must be synchronized before a change completes.
///
/// A coded slot whose holders are all lost is exempt, because completion drops none of its shards.
/// A group without a spare node can therefore still complete the change after a restart.
pub fn list_required_members(
    group: &StorageGroup,
    is_lost: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    let slots = (0..group.current.members.len()).filter(move |&slot| {
        !group.scheme.is_coded() || !group.list_slot_holders(slot).into_iter().all(&is_lost)
    });
    slots.map(|slot| group.current.members[slot])
}

/// Returns whether `node` is a member of no epoch of `group` before `first_epoch`. The group then needs
/// nothing that the node stored before that epoch.
pub fn has_left_epochs(group: &StorageGroup, node: NodeId, first_epoch: Epoch) -> bool {
    (group.list_memberships())
        .all(|membership| membership.epoch >= first_epoch || !membership.members.contains(&node))
}

#[cfg(test)]
mod model;
