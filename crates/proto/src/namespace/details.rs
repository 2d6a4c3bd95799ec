//! The parts of an inode that have no fixed size.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Location;

/// The most bytes in the names and values of the extended attributes of one inode.
pub const MAX_EXTENDED_ATTRIBUTE_BYTES: usize = 64 << 10;
/// The most entries that name one inode.
pub const MAX_LINK_COUNT: u32 = 65_000;
/// The extended attributes that hold the POSIX ACLs, in the binary format of Linux.
pub const ACCESS_ACL_NAME: &str = "system.posix_acl_access";
pub const DEFAULT_ACL_NAME: &str = "system.posix_acl_default";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetInodeDetails {
    pub location: Location,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeDetails {
    /// The content of a symbolic link, which never changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link_target: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub extended_attributes: BTreeMap<String, Bytes>,
}

/// Sets or removes one extended attribute. A change of the access ACL also changes the mode.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExtendedAttributeChange {
    pub name: String,
    /// `None` removes the attribute.
    pub value: Option<Bytes>,
    /// `Some(true)` gives `NotFound` without the attribute, and `Some(false)` `AlreadyExists` with it.
    pub must_exist: Option<bool>,
    /// Linux requires this if the caller sets an access ACL and is no member of the inode's group.
    pub clears_setgid: bool,
}
