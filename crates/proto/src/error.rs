//! The error that users see, and the error of a single remote call.

use serde::{Deserialize, Serialize};

use crate::{FileId, NodeId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Tells the caller what to do. Every kind except `OutcomeUnknown` means that nothing was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    NotFound,
    AlreadyExists,
    InvalidArgument,
    PermissionDenied,
    /// The version existed but is no longer retained.
    VersionExpired,
    /// The version or tag does not exist yet.
    VersionNotFound,
    /// The condition of a conditional write does not hold.
    Conflict,
    /// The handle was opened before a fencing restore.
    Fenced,
    NoSpace,
    Corruption,
    /// The cluster did not complete the operation within the timeout, and never will.
    Unavailable,
    /// The operation takes effect whole or not at all, but the client cannot tell which.
    OutcomeUnknown,
    /// The version or tag that the caller waited for did not appear within the timeout.
    WaitTimeout,
    NotADirectory,
    IsADirectory,
    DirectoryNotEmpty,
    /// The change would take a directory past its quota.
    QuotaExceeded,
    /// The two paths of a rename or a hard link have different quotas.
    CrossQuota,
}

/// The failure of an operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}

/// Builds an [`Error`] from an [`ErrorKind`] variant name and format arguments.
#[macro_export]
macro_rules! format_error {
    ($kind:ident, $($argument:tt)*) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($argument)*))
    };
}

/// Fails with `InvalidArgument` and the formatted message unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $($argument:tt)*) => {
        if !$condition {
            return Err($crate::format_error!(InvalidArgument, $($argument)*).into());
        }
    };
}

/// The failure of one attempt of a remote call. Callers retry every variant except `Failed`,
/// `LeaseEnded` and `ResultExpired`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RpcError {
    /// The final answer to the request.
    #[error(transparent)]
    Failed(#[from] Error),
    /// This attempt was not sent, or was refused before it could take effect.
    #[error("{0}")]
    Refused(String),
    /// This attempt may have taken effect, or may still do so.
    #[error("{0}")]
    Interrupted(String),
    /// Refused because the recipient does not lead the Raft group.
    #[error("the node is not the leader of the group")]
    NotLeader { leader: Option<NodeId> },
    /// Refused because the sender's cluster map is older than the recipient's.
    #[error("the cluster map is outdated")]
    StaleMap,
    /// Refused because a queue is full. The caller backs off and does not hedge.
    #[error("the request queue is full")]
    Overloaded,
    /// The lease has ended and its retained results lack the request, which proves that no
    /// attempt took effect or ever will.
    #[error("the lease has ended")]
    LeaseEnded,
    /// This attempt had no effect, but the result of any earlier attempt has been discarded.
    #[error("the result of the request is no longer retained")]
    ResultExpired,
    /// Refused because another client may have buffered writes to `file`. The caller recalls them.
    #[error("a mount has not committed its buffered writes to the file with ID {file}")]
    Delegated { file: FileId },
}

/// Format 4 has this text too, and cannot decode a further variant of [`RpcError`].
const MISSING_ALLOWANCE_MESSAGE: &str = "the root group has not granted room in the quota yet";

impl RpcError {
    /// Refuses a growth for which the account lacks allowance, which the leader now requests. The
    /// caller repeats the request at that leader, before another log group can take the grant.
    pub fn describe_missing_allowance() -> Self {
        Self::Refused(MISSING_ALLOWANCE_MESSAGE.into())
    }

    pub fn is_missing_allowance(&self) -> bool {
        matches!(self, Self::Refused(message) if message == MISSING_ALLOWANCE_MESSAGE)
    }
}
