//! The request that changes the namespace.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    CacheId, ExtendedAttributeChange, Inode, Location, ModificationTime, Owner, SpecialKind,
};
use crate::access::Caller;
use crate::log::LeaseHandle;
use crate::path::StorePath;
use crate::quota::QuotaLimits;
use crate::trash::{Removal, TrashPolicy};
use crate::{FileKey, GroupId, InodeId, Request, Role, Version};

/// The most preconditions in one [`ChangeOptions`].
pub const MAX_PRECONDITIONS: usize = 4;
/// The most leases in one [`ChangeNamespace`] request: two for each log group.
pub const MAX_CHANGE_LEASES: usize = 2048;

/// Returns the number of [`ChangeNamespace`] requests that have had a result so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetResultCount {}

/// Applies `change` at most once, and returns the inode that it created, moved, changed or removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNamespace {
    /// Random, and the same in every attempt. The root group keeps the most recent results by this ID.
    pub request_id: u128,
    /// An answer to [`GetResultCount`] from before the first attempt. If the root group has discarded
    /// any later result and does not know `request_id`, it answers `ResultExpired`.
    pub known_result_count: u64,
    pub change: NamespaceChange,
    pub options: ChangeOptions,
    /// The request fails with `Fenced` if one of these leases has ended before it arrives.
    pub leases: Vec<(GroupId, LeaseHandle)>,
}

impl Request for ChangeNamespace {
    const METHOD: u16 = 203;
    const NAME: &'static str = "ChangeNamespace";
    const ROLE: Role = Role::Writer;
    type Response = Inode;

    fn get_required_role(&self) -> Role {
        match self.change {
            NamespaceChange::EmptyTrash { .. }
            | NamespaceChange::SetTrashPolicy { .. }
            | NamespaceChange::SetQuota { .. } => Role::Admin,
            _ => Self::ROLE,
        }
    }
}

/// Missing parent directories of a new entry are created.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamespaceChange {
    CreateFile {
        location: Location,
        exist_ok: bool,
    },
    CreateDirectory {
        location: Location,
        exist_ok: bool,
    },
    CreateSymbolicLink {
        location: Location,
        target: String,
    },
    CreateSpecial {
        location: Location,
        kind: SpecialKind,
    },
    /// Gives the inode at `source`, which is no directory, the further entry `target`.
    Link {
        source: Location,
        target: Location,
    },
    /// Swaps two existing entries, and returns the inode that was at `source`.
    Exchange {
        source: Location,
        target: Location,
    },
    /// Moves an entry. An existing target gives `AlreadyExists` unless `replace` is set.
    Rename {
        source: Location,
        target: Location,
        replace: bool,
    },
    /// Removes an entry. A directory must be empty.
    Remove {
        location: Location,
    },
    /// Creates `target`, in the log group of `source`, with the content of a pinned `version`.
    CloneFile {
        source: FileKey,
        version: Version,
        target: Location,
    },
    SetAttributes {
        location: Location,
        changes: AttributeChanges,
    },
    SetExtendedAttribute {
        location: Location,
        change: ExtendedAttributeChange,
    },
    /// Like `Remove`, after removing every entry below `location`, one at a time. It ends with the
    /// first error, or with `Conflict` if the directory is renamed.
    RemoveTree {
        location: Location,
    },
    /// Gives a file in the trash the entry `target`.
    RestoreFile {
        file: FileKey,
        target: Location,
    },
    /// Deletes the files of `removals`, which were listed for `path`, and returns the root directory.
    EmptyTrash {
        path: StorePath,
        removals: Vec<Removal>,
    },
    /// With `None`, the directory has the policy of its parent.
    SetTrashPolicy {
        location: Location,
        policy: Option<TrashPolicy>,
        /// From feature level 5, each of these replaces a field of `policy` with its current value.
        #[serde(default)]
        keeps_retention: bool,
        #[serde(default)]
        keeps_all_files: bool,
    },
    /// With `None`, it removes the quota of the directory.
    SetQuota {
        location: Location,
        limits: Option<QuotaLimits>,
        /// From feature level 5, each of these replaces a field of `limits` with its current value.
        #[serde(default)]
        keeps_max_bytes: bool,
        #[serde(default)]
        keeps_max_files: bool,
    },
    /// Treats the held file of `inode` as replaced at `location`. Only logs of format 3 have it.
    LinkBackup {
        location: Location,
        inode: Inode,
    },
}

impl NamespaceChange {
    /// Returns the locations that the change names.
    pub fn list_locations(&self) -> Vec<&Location> {
        match self {
            Self::Link { source, target }
            | Self::Exchange { source, target }
            | Self::Rename { source, target, .. } => vec![source, target],
            Self::CreateFile { location, .. }
            | Self::CreateDirectory { location, .. }
            | Self::CreateSymbolicLink { location, .. }
            | Self::CreateSpecial { location, .. }
            | Self::Remove { location }
            | Self::CloneFile { target: location, .. }
            | Self::SetAttributes { location, .. }
            | Self::SetExtendedAttribute { location, .. }
            | Self::RemoveTree { location }
            | Self::RestoreFile { target: location, .. }
            | Self::SetTrashPolicy { location, .. }
            | Self::SetQuota { location, .. }
            | Self::LinkBackup { location, .. } => vec![location],
            Self::EmptyTrash { .. } => Vec::new(),
        }
    }
}

/// Sets the attributes that are not `None`. A change of the mode also changes the access ACL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub modified: Option<ModificationTime>,
    pub accessed_unix_ns: Option<i64>,
    pub owner: Option<Owner>,
    /// Clears the setuid bit, and the setgid bit of an inode that its group may execute, before
    /// `mode` applies. It has no effect on a directory.
    pub clears_privileges: bool,
    /// Makes `clears_privileges` clear every setgid bit, as Linux does for a caller outside the group.
    #[serde(default)]
    pub is_outside_group: bool,
    /// From feature level 5, an `owner` that is root leaves the inode without an owner.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_root_owner: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeOptions {
    /// The first one that does not hold determines the error.
    pub preconditions: Vec<Precondition>,
    /// Replaces the default mode of the inode that the change creates, but not of its parents.
    pub creation_mode: Option<u16>,
    /// The bits to clear in `creation_mode`, unless the directory has a default ACL.
    #[serde(default)]
    pub creation_umask: u16,
    /// The owner of the inode that the change creates, but not of its parents.
    pub creation_owner: Option<Owner>,
    /// The cache of the sender. A removal with one does not wait until open handles are refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<CacheId>,
    /// Set by the root leader, which discards the value of a client.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<Arc<Caller>>,
    /// Set by the root leader if a directory tag lets a restricted `caller` read the removed source of a clone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_tagged_source: bool,
    /// Set by the root leader if the caller is no admin. From feature level 5, the change then cannot
    /// remove a directory with a quota or a trash policy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub protects_directory_settings: bool,
    /// Holds the file that the change creates, so that no removal can precede the hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub creation_hold: Option<CreationHold>,
    /// Applies [`TrashPolicy::all_files`] to the file that the change removes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trashes_untagged_file: bool,
    /// From feature level 5, this many of the innermost parents of a restored file get the modes and
    /// owners of its former parents, if they are missing. At its former path, all of them do.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub former_directory_count: usize,
}

/// The hold ends with the first [`super::HoldFiles`] of `holder` that has a later revision, and lacks
/// `revision` among its running creations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreationHold {
    pub holder: u64,
    pub revision: u64,
}

/// What the last entry of `location` must be at the moment when the root group applies a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precondition {
    pub location: Location,
    pub expected: ExpectedEntry,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExpectedEntry {
    /// Another inode, or none, gives `Conflict`.
    Inode(InodeId),
    /// Any kind but a directory, which gives `IsADirectory`, and no entry `NotFound`.
    AnyFile,
    /// Any other kind gives `NotADirectory`, and no entry `NotFound`.
    AnyDirectory,
    /// Another value of [`Inode::owner`] gives `Conflict`. It needs format version 5.
    Owner(Option<Owner>),
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}
