//! The rule that says when a member has every piece of the earlier epochs of its group (I8, I9).
//!
//! A piece is acknowledged by two of the three members of an epoch, so any two members that have
//! lost nothing hold it between them. A node that restarted may have an old disk. Its listing helps
//! only together with those of all other members, because then no copy can be overlooked.

use piecelog_proto::cluster::StorageMembership;
use piecelog_proto::{Epoch, NodeId};

/// What a member has obtained from one node since that node sealed the earlier epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Listing {
    #[default]
    Pending,
    /// The member has all pieces of the node, which has lost none since `first_epoch`.
    Intact { first_epoch: Epoch },
    /// The member has all that the node can supply, but the node is lost or has a corrupt piece.
    Damaged,
}

/// Returns whether the listings include every surviving piece of the `previous` epochs.
pub fn is_covered(previous: &[StorageMembership], get_listing: impl Fn(NodeId) -> Listing) -> bool {
    previous.iter().all(|StorageMembership { epoch, members }| {
        let listings = Vec::from_iter(members.iter().copied().map(&get_listing));
        let is_intact = |listing: &&Listing| match **listing {
            Listing::Intact { first_epoch } => first_epoch <= *epoch,
            Listing::Pending | Listing::Damaged => false,
        };
        listings.iter().filter(is_intact).count() + 1 >= members.len()
            || !listings.contains(&Listing::Pending)
    })
}

#[cfg(test)]
mod model;
