//! Quotas, which limit the bytes and the entries below a directory.
//!
//! The root group counts the entries. A log group counts the sizes of its files in *accounts*: each file
//! is charged to the nearest directory above it that has a quota. A file grows only within the
//! *allowance* of its account, and the root leader grants no more allowances than every quota has room for.

use serde::{Deserialize, Serialize};

use crate::namespace::Location;
use crate::{Error, FileId, GroupId, InodeId, define_methods, format_error};

define_methods! {
    262, Reader: ListQuotas => Vec<QuotaStatus>;
    263, Node: RequestAllowance => Option<ByteLimit>;
    923, Node: ListAccounts => Vec<(InodeId, Account)>;
    924, Node: UpdateAccounts => Vec<(InodeId, Account)>;
}

/// The most files in one [`UpdateAccounts`] request.
pub const MAX_ASSIGNMENT_COUNT: usize = 256;

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaLimits {
    /// For the sum of the sizes of the latest versions, including their holes.
    pub max_bytes: Option<u64>,
    /// For the number of entries of any kind.
    pub max_files: Option<u64>,
}

/// Lists the quotas of `location` and of the directories above it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuotas {
    pub location: Location,
    /// Adds those of the directories below `location`.
    pub includes_descendants: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaStatus {
    pub directory: InodeId,
    pub path: String,
    pub limits: QuotaLimits,
    pub used_bytes: u64,
    pub file_count: u64,
}

/// The share of one log group in the usage of a directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub file_count: u64,
    pub used_bytes: u128,
    /// By how much the files may still grow. A file that shrinks does not raise it.
    pub allowance_bytes: u64,
}

/// Asks for an allowance for requests that have found too little. It is granted before the response,
/// unless other groups are about to use the remaining room. The response has the tightest limit only
/// if `max_bytes` may exceed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestAllowance {
    pub group: GroupId,
    pub account: InodeId,
    /// The least and the most by which one of the requests grows its file, and the growth by all.
    pub min_bytes: u64,
    pub max_bytes: u64,
    pub total_bytes: u64,
    /// The growth by each request. Format 4 lacks it.
    #[serde(default)]
    pub byte_counts: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ByteLimit {
    pub path: String,
    pub max_bytes: u64,
    /// At most this many bytes were free at some time during the [`RequestAllowance`] call.
    pub free_bytes: u64,
    /// The used bytes of the caller's account from which `free_bytes` was computed. Format 4 lacks it.
    #[serde(default)]
    pub account_bytes: Option<u128>,
}

impl ByteLimit {
    /// Fails if a growth of `byte_count` exceeds the limit.
    pub fn check_growth(&self, byte_count: u64) -> Result<(), Error> {
        let Self { path, max_bytes, free_bytes, .. } = self;
        if byte_count <= *free_bytes {
            return Ok(());
        }
        Err(format_error!(
            QuotaExceeded,
            "{byte_count} more bytes exceed the quota of {path:?}, of whose {max_bytes} bytes \
             {free_bytes} are free"
        ))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAccounts {
    pub group: GroupId,
}

/// Orders the [`UpdateAccounts`] requests of all root leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaRound {
    pub recovery_count: u64,
    pub term: u64,
    pub sequence: u64,
}

/// Has an effect only if `round` exceeds every earlier one, and fails with `Conflict` if it is below
/// one. No delayed grant can therefore add to the allowances in the response.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpdateAccounts {
    pub group: GroupId,
    pub round: QuotaRound,
    /// Charges each file to its account, whatever the allowance is.
    pub assignments: Vec<(FileId, Option<InodeId>)>,
    /// Lowers the allowance of each account to at most this many bytes.
    pub reductions: Vec<(InodeId, u64)>,
    /// Sets the allowance of an account. It is sent only below format version 5.
    pub grant: Option<(InodeId, u64)>,
    /// Adds to the allowance of each account, after the reductions. It needs format version 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub additions: Vec<(InodeId, u64)>,
}
