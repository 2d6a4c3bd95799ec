//! Tells a restart from a rollback of the disk, so that a bare majority can resume (I9).
//!
//! A disk has a *generation*, which rises about every second while the node stores data that others
//! rely on. Peers remember it durably. A disk also has a [`Lineage`], which is replaced whenever a
//! rollback cannot be ruled out. After a restart, the lineage survives only if the generation files
//! are the ones that the node wrote, a peer remembers about the same generation, and no peer
//! remembers a higher one.
//!
//! A group member that is up to date stores the current lineage. After a restart it asks all other
//! members what it has missed. If one does not answer, [`DiskWitness::is_intact`] decides whether
//! it may proceed anyway.

mod files;
mod rollback_detector;
mod service;

use serde::{Deserialize, Serialize};

pub use service::{DiskWitness, WitnessOptions};

/// Identifies a period in which a disk was not rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(u64);

impl Lineage {
    /// The lineage of a new disk.
    pub const INITIAL: Self = Self(0);

    /// Returns the lineage after a restart that neither showed nor ruled out a rollback. One that
    /// shows a rollback leads to a random lineage instead.
    fn create_successor(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    fn is_descendant_of(self, ancestor: Self) -> bool {
        self.0.wrapping_sub(ancestor.0) <= u16::MAX.into()
    }
}
