//! Delegations: the exclusive and recallable right of one client to buffer its writes to a file.
//!
//! While a file is delegated, a request that reads or changes its latest version without the
//! [`DelegationToken`] fails with `RpcError::Delegated`. Its sender recalls the delegation, and the
//! holder commits its buffer and releases it. The leader revokes the recalled delegation of a holder
//! that has been silent for [`REVOCATION_TIMEOUT`], and then refuses all commits with that token.
//!
//! A delegation is independent of leases, so an outage that nobody else notices loses no data.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{PinnedVersion, RequestHeader};
use crate::{FileId, FileKey, GroupId, Version, define_methods};

define_methods! {
    325, Writer: AcquireDelegation => PinnedVersion;
    326, Writer: RenewDelegations => Vec<DelegationToken>;
    327, Writer: ReleaseDelegation => ();
    328, Reader: RecallDelegation => ();
}

/// The holder answers from its buffer for this long after it has sent a successful request.
pub const DELEGATION_VALIDITY: Duration = Duration::from_secs(3);
/// This timeout exceeds [`DELEGATION_VALIDITY`], so the rates of the two clocks may differ by a quarter.
pub const REVOCATION_TIMEOUT: Duration = Duration::from_secs(4);
/// The most delegations of one client.
pub const MAX_DELEGATION_COUNT: usize = 4096;

/// A random fencing token, which the holder's commits carry as their `fence_count`. It exceeds every
/// fence count of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DelegationToken(u64);

impl DelegationToken {
    const PREFIX_SHIFT: u32 = 62;

    pub fn from_random(bits: u64) -> Self {
        Self(1 << Self::PREFIX_SHIFT | bits >> (u64::BITS - Self::PREFIX_SHIFT))
    }

    pub fn from_fence_count(fence_count: u64) -> Option<Self> {
        (fence_count >> Self::PREFIX_SHIFT == 1).then_some(Self(fence_count))
    }

    pub fn to_fence_count(self) -> u64 {
        self.0
    }
}

/// Returns the latest version and its size. Fails with `Conflict` if the file is delegated, or if its
/// latest version is not `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcquireDelegation {
    pub header: RequestHeader,
    pub file: FileKey,
    pub fence_count: u64,
    pub version: Version,
    pub token: DelegationToken,
    /// Random, and the same in all requests of one client.
    pub holder: u64,
}

/// A long poll that restarts the timeouts of `delegations`. It returns those that are recalled or have
/// ended, and does so early if the holder lacks the knowledge of any recall.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewDelegations {
    pub group: GroupId,
    pub holder: u64,
    pub delegations: Vec<HeldDelegation>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeldDelegation {
    pub file: FileId,
    pub token: DelegationToken,
    /// Whether the holder is already about to release it.
    pub is_ending: bool,
}

/// Has no effect unless the file is delegated to `token`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseDelegation {
    pub file: FileKey,
    pub token: DelegationToken,
}

/// A long poll that asks for the end of the file's delegation. The sender then repeats its own request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecallDelegation {
    pub file: FileKey,
}
