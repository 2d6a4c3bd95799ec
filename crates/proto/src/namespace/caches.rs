//! Leases under which a client answers lookups from a cache of the namespace.
//!
//! A cache has an *interest* in each inode that it has fetched. That covers the attributes of the
//! inode and, for a directory, its entries and each child that [`is_covered_by_directory`]. The leader
//! sends a notice to each cache whose interest a change concerns. Until they have all acknowledged it,
//! or their leases have expired, no response shows the change, so lookups stay linearizable.
//!
//! This is the only safety property that depends on clocks: while that of a client advances by
//! [`CACHE_LEASE_DURATION`], that of the leader must advance by no more than [`CACHE_EXPIRY_DURATION`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{EntryKey, Inode, ResolvedInode};
use crate::{InodeId, define_methods};

define_methods! {
    240, Reader: OpenCache => CacheId;
    241, Reader: PollCache => Option<Vec<CacheNotice>>;
    242, Reader: CloseCache => ();
    243, Reader: FillCache => CacheFill;
}

/// How long a client may use its cache after it has sent a request that renewed the lease.
pub const CACHE_LEASE_DURATION: Duration = Duration::from_millis(900);
/// How long the leader honors a lease after it has received such a request.
pub const CACHE_EXPIRY_DURATION: Duration = Duration::from_secs(1);
/// How long the leader holds a [`PollCache`] without a notice.
pub const CACHE_POLL_DURATION: Duration = Duration::from_millis(250);

/// Random. It ends with the term of the leader that has issued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CacheId(pub u64);

/// Returns whether the interest in a directory covers the attributes of its child `inode`.
pub fn is_covered_by_directory(inode: &Inode) -> bool {
    !inode.is_directory() && inode.link_count == 1
}

/// Grants a lease without interests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenCache {}

/// Acknowledges the first `notice_count` notices, renews the lease, and returns all later notices. The
/// renewal holds only after they are applied. `None` means that the lease has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollCache {
    pub cache: CacheId,
    pub notice_count: u64,
}

/// States that the client no longer uses `cache`. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseCache {
    pub cache: CacheId,
}

/// Ends interests, or keeps them current if only the author of a change has them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CacheNotice {
    pub inodes: Vec<ResolvedInode>,
    pub entries: Vec<(EntryKey, Option<Inode>)>,
    pub ended_interests: Vec<InodeId>,
}

/// Returns the latest state of `inode`, and adds it to the interests of any `cache`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FillCache {
    pub cache: Option<CacheId>,
    pub inode: InodeId,
    /// The entries to return. The response has all entries of a small directory.
    pub entries: EntrySelection,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EntrySelection {
    Nothing,
    Name(String),
    /// A page of a listing, after this name.
    After(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CacheFill {
    /// The number of the notices that precede this state, or `None` if it must not be cached.
    pub notice_count: Option<u64>,
    pub inode: ResolvedInode,
    /// Ordered by name.
    pub entries: Vec<(String, Inode)>,
    /// Whether `entries` reaches from the start of the directory, or of the page, to its end.
    pub is_complete: bool,
}
