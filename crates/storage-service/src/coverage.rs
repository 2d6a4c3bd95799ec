//! The rules that say when a change of a storage group is complete (I8, I9).
//!
//! A piece is acknowledged by one member more than it needs, so all members but one hold enough of
//! it between them if they have lost nothing: two of three, or five of six. A node that restarted may
//! have an old disk. Its listing helps only together with those of all other members, because then
//! no copy or shard can be overlooked.

use piecelog_proto::cluster::{StorageGroup, StorageMembership};
use piecelog_proto::{Epoch, NodeId};

/// What a member has learned from one node since that node sealed the earlier epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Listing {
    #[default]
    Pending,
    /// The node has answered, and has lost nothing since `first_epoch`.
    Intact { first_epoch: Epoch },
    /// The node has supplied all that it can, but it is lost or has corrupt data.
    Damaged,
}

/// Returns whether the listings suffice to recover every surviving piece of `memberships`.
pub fn is_covered<'a>(
    memberships: impl IntoIterator<Item = &'a StorageMembership>,
    get_listing: impl Fn(NodeId) -> Listing,
) -> bool {
    memberships.into_iter().all(|StorageMembership { epoch, members }| {
        let mut listings = members.iter().copied().map(&get_listing);
        let is_intact = |listing: &Listing| match *listing {
            Listing::Intact { first_epoch } => first_epoch <= *epoch,
            Listing::Pending | Listing::Damaged => false,
        };
        listings.clone().filter(is_intact).count() + 1 >= members.len()
            || listings.all(|listing| listing != Listing::Pending)
    })
}

/// Returns the members that must be synchronized before a change completes.
///
/// A coded slot whose holders are all lost is exempt, because completion drops none of its shards.
/// Otherwise a former member of another slot, perhaps the only spare node, could never take it.
pub fn list_required_members(
    group: &StorageGroup,
    is_lost: impl Fn(NodeId) -> bool,
) -> impl Iterator<Item = NodeId> {
    let slots = (0..group.current.members.len()).filter(move |&slot| {
        !group.scheme.is_coded() || !group.list_slot_holders(slot).into_iter().all(&is_lost)
    });
    slots.map(|slot| group.current.members[slot])
}

#[cfg(test)]
mod model;
