//! Who sends a request, and what a *restricted* token may do: one with a [`TokenScope`].
//!
//! The root group checks paths and modes. A log group asks it about each file that a restricted token
//! names. Storage nodes require a [`Capability`], which a log group has signed.

mod rules;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::rules::{AccessRule, FileAccess, find_access_rule, has_access_rule};
use crate::directory_tags::DENIED_VERSION;
use crate::log::LeaseHandle;
use crate::path::StorePath;
use crate::{FileKey, GroupId, Result, Role, Version, define_methods, require};

define_methods! {
    140, Node: GetFilePermissions => FilePermissions;
    141, Reader: GetUploadCapability => Capability;
}

/// The most bytes in all paths of a token. The token must fit in a handshake.
pub const MAX_SCOPE_PATH_BYTES: usize = 1024;
pub const MAX_SCOPE_PATH_COUNT: usize = 64;
pub const MAX_GROUP_COUNT: usize = 32;

/// A release that ignored a field of this type would grant too much.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenScope {
    /// The token may use only these paths and the entries below them. If empty, it may use all.
    pub paths: Vec<StorePath>,
    /// Modes and ACLs apply to this user, who owns what the token creates.
    pub user: Option<TokenUser>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenUser {
    pub user_id: u32,
    /// The first one is the primary group.
    pub group_ids: Vec<u32>,
}

impl TokenScope {
    pub fn validate(&self, role: Role) -> Result<()> {
        require!(
            role <= Role::Writer,
            "a token with the role {role} could create other tokens, so it cannot have paths or a UID"
        );
        let byte_count: usize = self.paths.iter().map(|path| path.as_str().len()).sum();
        require!(
            self.paths.len() <= MAX_SCOPE_PATH_COUNT && byte_count <= MAX_SCOPE_PATH_BYTES,
            "{} paths with {byte_count} bytes exceed the limit of {MAX_SCOPE_PATH_COUNT} paths or \
             {MAX_SCOPE_PATH_BYTES} bytes",
            self.paths.len()
        );
        let group_count = self.user.as_ref().map_or(1, |user| user.group_ids.len());
        require!(
            (1..=MAX_GROUP_COUNT).contains(&group_count),
            "a token with a UID must have 1 to {MAX_GROUP_COUNT} GIDs, but has {group_count}"
        );
        Ok(())
    }
}

/// The client that has sent a request. Nodes derive it from the connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub token_id: u64,
    pub token_name: Arc<str>,
    /// The host name that the client states, and the IP address that the node sees.
    pub machine: Arc<str>,
    /// `None` for an unrestricted token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Arc<TokenScope>>,
}

/// A message authentication code that permits the fetches of one piece, or the uploads of one lease.
/// It does not expire, because a piece never changes and a lease ID is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability(pub u64);

/// Asks the log group of `lease` for the capability with which a restricted token uploads its pieces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUploadCapability {
    pub group: GroupId,
    pub lease: LeaseHandle,
}

/// Asks the root group what a token with `scope` may do with `file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFilePermissions {
    pub scope: Arc<TokenScope>,
    pub file: FileKey,
    /// If the file is not visible, or `holding_trees` is not empty, the answer tells whether a directory
    /// tag lets the token read this version.
    pub version: Option<Version>,
    /// The versions of the trees that hold `version`, if the history of the file no longer retains it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holding_trees: Vec<Version>,
    /// Lets any replica answer.
    pub allow_stale: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePermissions {
    /// The revision of the namespace that has given these permissions.
    pub revision: u64,
    /// False if the file has been deleted, or has not been created yet.
    pub has_inode: bool,
    /// False also if the file has been removed, but keeps its inode. Its last path then counts.
    pub has_path: bool,
    /// Whether the token can look up one of the file's paths.
    pub is_visible: bool,
    pub is_readable: bool,
    pub is_writable: bool,
    /// Whether the file is visible, and the token may change its mode.
    pub is_owned: bool,
    /// Versions that the token may read even if the file is not readable.
    pub readable_versions: Vec<Version>,
}

impl FilePermissions {
    /// With `is_opened`, the client has checked the mode when its program opened the file. As in NFS,
    /// the mode then does not bind the owner, who may have created the file as read-only.
    pub fn permits(&self, access: FileAccess, is_opened: bool) -> bool {
        let is_exempt = is_opened && self.is_owned;
        match access {
            FileAccess::Stat => self.is_visible,
            FileAccess::Lock => self.is_readable || self.is_writable || is_exempt,
            FileAccess::Read => self.is_readable || is_exempt,
            FileAccess::ReadVersion(DENIED_VERSION)
            | FileAccess::WriteFromVersion(DENIED_VERSION) => false,
            FileAccess::ReadVersion(version) => {
                self.is_readable || is_exempt || self.readable_versions.contains(&version)
            }
            FileAccess::Write | FileAccess::WriteFromVersion(_) => self.is_writable || is_exempt,
        }
    }
}
