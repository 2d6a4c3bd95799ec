//! The methods that a restricted token may use. Every method without a row refuses such a token.

use std::any::Any;

use super::GetUploadCapability;
use crate::consensus::WaitForLeader;
use crate::directory_tags::{
    ChangeDirectoryTag, ExpandLinks, ListDirectoryTags, ListTaggedEntries, LookupTagged,
};
use crate::gateway::{AddTimedPin, HasTimedPin};
use crate::log::delegations::{
    AcquireDelegation, RecallDelegation, ReleaseDelegation, RenewDelegations,
};
use crate::log::locks::{
    FindLockConflict, InheritLocks, LockMode, ProbeSharedFlock, ReclaimLocks, SetLock,
};
use crate::log::{
    AcquirePin, Change, CloseLease, CommitRequest, GetAppliedIndex, GetFileStatus,
    GetRenameRevision, OpenLease, RenewLease, ResolveRead, VersionSelector,
};
use crate::membership::GetMapUpdate;
use crate::namespace::{
    ChangeNamespace, CloseCache, FillCache, GetInodeDetails, GetResultCount, HoldFiles,
    ListDirectory, Lookup, OpenCache, PollCache, WatchNamespace,
};
use crate::publication::{
    AddTag, ChangeAtPath, DiffVersions, GetRetention, JoinCollectiveTag, ListTags, ListVersions,
    RemoveTag, SetRetention, WaitForVersion,
};
use crate::quota::ListQuotas;
use crate::storage::{FetchParts, GetStorageStatus, UploadPart};
use crate::trash::{GetTrashPolicy, ListTrash};
use crate::{FileKey, Request, Version};

#[derive(Clone, Copy, Debug)]
pub enum AccessRule<'a> {
    /// The request concerns no file or path, or names its object by a random secret.
    Permitted,
    /// The handler in the root group checks or filters by [`super::Caller::scope`].
    Namespace,
    /// The log service checks the access before it runs the handler.
    File(FileKey, FileAccess),
    /// The router checks the capability of each piece.
    Fetch(&'a FetchParts),
    /// The router checks the capability of the piece's lease.
    Upload(&'a UploadPart),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    Stat,
    Lock,
    Read,
    ReadVersion(Version),
    Write,
    /// A restore or a tag, which makes that version readable under the live mode.
    WriteFromVersion(Version),
}

fn get_change_access(source: &VersionSelector) -> FileAccess {
    match *source {
        VersionSelector::Number(version) => FileAccess::WriteFromVersion(version),
        VersionSelector::Latest | VersionSelector::Tag(_) => FileAccess::Write,
    }
}

macro_rules! define_access_rules {
    ($($($request:ty),+ => |$argument:pat_param| $rule:expr;)*) => {
        pub fn has_access_rule(method: u16) -> bool {
            [$($(<$request>::METHOD,)+)*].contains(&method)
        }

        /// The compiler reduces this function to the row of `R`.
        pub fn find_access_rule<R: Request>(request: &R) -> Option<AccessRule<'_>> {
            use {AccessRule::*, FileAccess::*};
            $($(if let Some($argument) = (request as &dyn Any).downcast_ref::<$request>() {
                return Some($rule);
            })+)*
            None
        }
    };
}

define_access_rules! {
    GetMapUpdate, GetStorageStatus, GetAppliedIndex, GetResultCount, WaitForLeader => |_| Permitted;
    OpenLease, RenewLease, CloseLease, GetUploadCapability, InheritLocks => |_| Permitted;
    OpenCache, PollCache, CloseCache, RenewDelegations, ReleaseDelegation => |_| Permitted;
    GetRenameRevision => |_| Permitted;

    Lookup, ListDirectory, GetInodeDetails, ExpandLinks, FillCache, WatchNamespace => |_| Namespace;
    ChangeDirectoryTag, ListDirectoryTags, LookupTagged, ListTaggedEntries => |_| Namespace;
    ChangeNamespace, HoldFiles, ListTrash, GetTrashPolicy, ListQuotas => |_| Namespace;

    GetFileStatus, GetRetention, RecallDelegation => |request| File(request.file, Stat);
    FindLockConflict, ProbeSharedFlock, ReclaimLocks => |request| File(request.file, Lock);
    SetLock => |request| match request.lock.mode {
        LockMode::Unlocked => Permitted,
        LockMode::Shared | LockMode::Exclusive => File(request.file, Lock),
    };
    ListTags, ListVersions, WaitForVersion => |request| File(request.file, Read);
    ResolveRead, AcquirePin, AddTimedPin => |request| match request.selector {
        VersionSelector::Number(version) => File(request.file, ReadVersion(version)),
        VersionSelector::Latest | VersionSelector::Tag(_) => File(request.file, Read),
    };
    DiffVersions => |request| File(request.file, ReadVersion(request.old.max(request.new)));
    HasTimedPin => |request| File(request.version.file, ReadVersion(request.version.version));
    CommitRequest => |request| match &request.commit.change {
        Change::Restore { selector, .. } => File(request.commit.file, get_change_access(selector)),
        _ => File(request.commit.file, Write),
    };
    ChangeAtPath => |request| File(request.change.file, get_change_access(&request.change.selector));
    AddTag => |request| File(request.file, get_change_access(&request.selector));
    JoinCollectiveTag, RemoveTag, SetRetention => |request| File(request.file, Write);
    AcquireDelegation => |request| File(request.file, Write);

    FetchParts => |request| Fetch(request);
    UploadPart => |request| Upload(request);
}
