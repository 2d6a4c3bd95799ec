//! The entries of a log group's replicated log, and their results.
//!
//! A command that was logged at one feature level must have the same effect in every later build,
//! because replicas and restarts replay it. A changed rule therefore needs a new level.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::access::Caller;
use piecelog_proto::cluster::{CounterSkip, RetentionPolicy};
use piecelog_proto::codec::compact;
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::log::delegations::{AcquireDelegation, ReleaseDelegation};
use piecelog_proto::log::inline::StorePack;
use piecelog_proto::log::locks::{InheritLocks, ProbeSharedFlock, ReclaimLocks, SetLock};
use piecelog_proto::log::pins::PinId;
use piecelog_proto::log::{
    AcquirePin, Commit, CommitImage, CommitResult, CreateHistory, LeaseHandle, LeaseSecret,
    PinnedVersion, RequestHeader, SettledSequences,
};
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, RemoveTag, SetRetention, UntaggedFile, VersionChange,
};
use piecelog_proto::quota::UpdateAccounts;
use piecelog_proto::reconciliation::ReconciliationStep;
use piecelog_proto::trash::{RestoreHistory, TrashHistory};
use piecelog_proto::{Error, FileId, LeaseId, Version};
use serde::{Deserialize, Serialize};

use crate::{ColdBlocks, CommitStep};

/// The output of a command is [`Output::Done`] unless its variant states another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Has no effect if the file exists or has been deleted.
    CreateFile {
        file: FileId,
        retention: RetentionPolicy,
    },
    /// Idempotent. Pinned versions stay readable until their pins are released.
    DeleteFiles {
        files: RangeInclusive<FileId>,
    },
    /// Creates `target` with the content of `source` at `version` as its version 1. A failure
    /// leaves a tombstone, for which a repetition gives `Conflict`, or `NotFound` below feature level 5.
    CloneFile {
        source: FileId,
        version: Version,
        target: FileId,
        retention: RetentionPolicy,
    },
    /// Gives [`Output::Lease`].
    OpenLease {
        client: String,
        secret: Option<LeaseSecret>,
        #[serde(default)]
        retry_timeout: Duration,
        /// `None` for the lease of a node.
        #[serde(skip_serializing_if = "Option::is_none")]
        caller: Option<Arc<Caller>>,
        /// Below feature level 5, it is never set.
        #[serde(default)]
        needs_linked_files: bool,
    },
    /// Fails with `LeaseEnded` unless the lease is active.
    SettleLease {
        lease: LeaseHandle,
        settled: SettledSequences,
    },
    /// Closes or expires leases. Idempotent.
    EndLeases {
        leases: Vec<LeaseHandle>,
    },
    /// Gives [`Output::Committed`], or [`Output::Pending`] without any effect if its condition is
    /// too expensive. The leader then repeats it in steps.
    Commit(#[serde(with = "compact")] Commit),
    /// Gives [`Output::Pinned`].
    AcquirePin(AcquirePin),
    CommitImage(CommitImage),
    /// Expires versions, tags and results, and does a bounded amount of pruning. `now_ms` is
    /// the clock at the start of the leader's term plus the monotonic time since then.
    AdvanceClock {
        now_ms: u64,
        unix_ms: u64,
        /// `LogState::get_commit_count` at some time up to `now_ms`. Later commits may precede this
        /// command in the log and still take effect long after `now_ms`.
        applied_commit_count: u64,
    },
    /// Gives [`Output::Tagged`].
    AddTag(AddTag),
    /// Gives [`Output::Tagged`] for the last rank, and [`Output::Pending`] for the others.
    JoinCollectiveTag(JoinCollectiveTag),
    /// Gives [`Output::Tagged`].
    RemoveTag(RemoveTag),
    SetRetention(SetRetention),
    /// Like [`Self::BeginEpoch`], with a constant distance. Only logs of formats 1 to 3 have it.
    RecoverFromMinority,
    /// Lets a replica that may lack committed entries continue alone. It ends all leases, discards
    /// their results, fences all files, skips all numbers that may have been used, and requires a
    /// reconciliation.
    BeginEpoch(CounterSkip),
    /// Gives [`Output::Pending`] while the request waits.
    SetLock(SetLock),
    /// Gives [`Output::Pinned`].
    AddTimedPin(AddTimedPin),
    /// Enables the behavior up to `level`. Every replica must support it.
    RaiseFeatureLevel {
        level: u32,
    },
    /// Ignores the pins that have ended.
    ReleasePins {
        file: FileId,
        pins: Vec<PinId>,
    },
    /// Overrides `HistoryOptions::max_index_bytes`.
    SetIndexLimit {
        max_index_bytes: u64,
    },
    /// Only logs of formats 2 and 3 have it.
    CloseTags(UntaggedFile),
    /// Gives [`Output::Exists`].
    TrashFile(TrashHistory),
    RestoreFile(RestoreHistory),
    /// Like [`Self::CreateFile`] or [`Self::CloneFile`], for a file with an account.
    CreateChargedFile(CreateHistory),
    UpdateAccounts(UpdateAccounts),
    /// Gives each request its error, unless it has a result.
    FailRequests(Vec<(RequestHeader, Error)>),
    /// See [`piecelog_proto::log::RecordRename`].
    RecordRename {
        revision: u64,
    },
    /// Gives [`Output::Committed`] if the request is complete, and else [`Output::Pending`].
    CommitStep(CommitStep),
    /// Advances the pending copies of `file` by `HistoryOptions::max_command_units`.
    AdvanceCopies {
        file: FileId,
    },
    /// Gives [`Output::Committed`], or [`Output::Done`] if the write is declined.
    CommitInline(CommitInline),
    /// Replaces a [`CommitInline`] whose data the leader does not log, and has the same outputs.
    DeclineInline(RequestHeader),
    StorePack(StorePack),
    /// Records the lease timeout that every leader must enforce.
    SetLeaseTimeout(Duration),
    /// Gives [`Output::Tagged`] or [`Output::Committed`]. It has no effect, and gives
    /// [`Output::Pending`] if the selected version exceeds `max_version`, or [`Output::Done`] if that
    /// is `None`.
    BoundedChange {
        change: VersionChange,
        max_version: Option<Version>,
    },
    /// Gives [`Output::Pending`] if the lease has no lock of the owner afterwards.
    ReclaimLocks(ReclaimLocks),
    /// Gives [`Output::Tagged`], or [`Output::Pending`] if an exclusive `flock` is held.
    ProbeSharedFlock(ProbeSharedFlock),
    InheritLocks(InheritLocks),
    /// Gives [`Output::Pinned`], but pins nothing.
    AcquireDelegation(AcquireDelegation),
    /// Also revokes a delegation.
    ReleaseDelegation(ReleaseDelegation),
    /// Moves the blocks into their extents, except those that have changed or have work left.
    SealBlocks(Vec<ColdBlocks>),
    /// Makes `tree` hold the latest version of each file that it does not hold, unless the file is
    /// deleted or delegated.
    HoldVersions {
        tree: Version,
        files: Vec<FileId>,
    },
    /// Forbids further holds of `trees`, and releases a bounded number of those that they have.
    EndTrees {
        trees: RangeInclusive<u64>,
    },
    BeginReconciliation {
        attempt_id: u64,
    },
    ContinueReconciliation {
        attempt_id: u64,
        step: ReconciliationStep,
    },
}

/// A commit whose record has no pieces, and whose runs refer to `data` as piece 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitInline {
    #[serde(with = "compact")]
    pub commit: Commit,
    pub data: Bytes,
}

impl Command {
    /// Returns false for the commands that reads and the end of a recovery need. No client relies on
    /// their durability, so the only voter of a recovered group may commit them.
    pub fn needs_second_voter(&self) -> bool {
        !matches!(
            self,
            Self::BeginEpoch(_)
                | Self::BeginReconciliation { .. }
                | Self::ContinueReconciliation { .. }
                | Self::RaiseFeatureLevel { .. }
                | Self::AdvanceClock { .. }
                | Self::SetIndexLimit { .. }
                | Self::SetLeaseTimeout(_)
                | Self::DeleteFiles { .. }
                | Self::EndTrees { .. }
                | Self::TrashFile(_)
                | Self::RecordRename { .. }
                | Self::OpenLease { .. }
                | Self::SettleLease { .. }
                | Self::EndLeases { .. }
                | Self::AcquirePin(_)
                | Self::AddTimedPin(_)
                | Self::ReleasePins { .. }
                | Self::SetLock(_)
        )
    }

    pub fn get_commit(&self) -> Option<&Commit> {
        match self {
            Self::Commit(commit) | Self::CommitInline(CommitInline { commit, .. }) => Some(commit),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    Done,
    Lease(LeaseId),
    Committed(CommitResult),
    Pinned(PinnedVersion),
    Tagged(Version),
    /// A later command decides the result, which `LogState::find_response` then returns.
    Pending,
    /// Whether a file still has its history.
    Exists(bool),
}
