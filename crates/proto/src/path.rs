//! Validated absolute paths.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_NAME_BYTES, MAX_PATH_BYTES};
use crate::namespace::EntryKind;
use crate::{Error, Result, format_error};

/// This prefix and a UUID name a file that its writer has not published yet.
pub const TEMPORARY_NAME_PREFIX: &str = ".piecelog-partial-";

/// Returns whether the root group removes a file with this `name` once it has no writer lock.
pub fn is_temporary_name(name: &str) -> bool {
    name.strip_prefix(TEMPORARY_NAME_PREFIX).is_some_and(|uuid| {
        uuid.len() == 36
            && uuid.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f' | b'-'))
    })
}

/// Returns a name that satisfies [`is_temporary_name`].
pub fn format_temporary_name(id: u128) -> String {
    let digits = format!("{id:032x}");
    let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
    format!("{TEMPORARY_NAME_PREFIX}{}", groups.join("-"))
}

/// A temporary name and this suffix name the directory in which a clone builds its tree. The root
/// group removes that directory once the temporary file beside it is gone.
pub const STAGING_DIRECTORY_SUFFIX: &str = ".tree";

/// Returns the name of the temporary file that keeps a staging directory with this `name`.
pub fn find_lock_file_name(name: &str) -> Option<&str> {
    name.strip_suffix(STAGING_DIRECTORY_SUFFIX).filter(|name| is_temporary_name(name))
}

/// Starts the names at which `piecelog sync` builds and moves files.
pub const SYNC_NAME_PREFIX: &str = ".piecelog-sync-";

/// [`SYNC_NAME_PREFIX`], a hash and this suffix name a private directory of `piecelog sync`.
pub const SYNC_DIRECTORY_SUFFIX: &str = ".staging";

/// Returns whether `name` starts with [`SYNC_NAME_PREFIX`] and the hash of a source.
pub fn is_sync_name(name: &str) -> bool {
    let hash = name.strip_prefix(SYNC_NAME_PREFIX).and_then(|rest| rest.get(..16));
    hash.is_some_and(|hash| hash.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Returns whether an entry is no part of its tree, so that directory tags omit it and all below it.
pub fn is_unpublished_entry(name: &str, kind: EntryKind) -> bool {
    match kind {
        EntryKind::File(_) => is_temporary_name(name) || name.starts_with(SYNC_NAME_PREFIX),
        EntryKind::Directory => {
            find_lock_file_name(name).is_some()
                || is_sync_name(name) && name.ends_with(SYNC_DIRECTORY_SUFFIX)
        }
        _ => false,
    }
}

/// Returns whether `path` is `ancestor` or lies below it. The root directory is the empty string.
pub fn is_within(path: &str, ancestor: &str) -> bool {
    path.strip_prefix(ancestor).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// An absolute UTF-8 path without empty, `.` or `..` components and without a trailing slash.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct StorePath(String);

impl StorePath {
    pub fn root() -> Self {
        Self("/".into())
    }

    /// Validates `path`, and removes repeated and trailing slashes.
    pub fn parse(path: &str) -> Result<Self> {
        if path.len() > MAX_PATH_BYTES {
            let length = path.len();
            return Err(format_error!(
                InvalidArgument,
                "path length {length} exceeds the limit of {MAX_PATH_BYTES} bytes"
            ));
        }
        let reject = |reason: &str| Err(format_error!(InvalidArgument, "path {path:?} {reason}"));
        if !path.starts_with('/') {
            return reject("must start with \"/\"");
        }
        if path.contains('\0') {
            return reject("contains a NUL character");
        }
        let components: Vec<&str> = split_components(path).collect();
        if components.iter().any(|component| matches!(*component, "." | "..")) {
            return reject("contains a \".\" or \"..\" component");
        }
        if components.iter().any(|component| component.len() > MAX_NAME_BYTES) {
            return reject(&format!("has a component longer than {MAX_NAME_BYTES} bytes"));
        }
        Ok(Self(format!("/{}", components.join("/"))))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the names from the root down. The root directory has none.
    pub fn components(&self) -> impl DoubleEndedIterator<Item = &str> {
        split_components(&self.0)
    }
}

fn split_components(path: &str) -> impl DoubleEndedIterator<Item = &str> {
    path.split('/').filter(|component| !component.is_empty())
}

impl TryFrom<String> for StorePath {
    type Error = Error;

    fn try_from(path: String) -> Result<Self> {
        Self::parse(&path)
    }
}

impl fmt::Display for StorePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    #[test]
    fn redundant_slashes_are_removed() {
        assert_eq!(StorePath::parse("//run7///grid.nc/").unwrap().as_str(), "/run7/grid.nc");
        assert_eq!(StorePath::parse("/").unwrap().components().count(), 0);
    }

    #[test]
    fn invalid_paths_are_rejected() {
        let long_name = format!("/{}", "x".repeat(MAX_NAME_BYTES + 1));
        let long_path = "/x".repeat(MAX_PATH_BYTES);
        for path in ["", "grid.nc", "/a/../b", "/a/.", "/a\0", &long_name, &long_path] {
            assert_eq!(StorePath::parse(path).unwrap_err().kind, ErrorKind::InvalidArgument);
        }
    }
}
