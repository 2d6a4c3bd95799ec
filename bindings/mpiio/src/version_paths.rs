//! Finds a path with which all ranks of a read-only open get the same version.

use std::ffi::{CStr, CString, OsStr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{Mode, OFlags, fgetxattr};
use rustix::io::retry_on_intr;

use crate::mount::{
    CLUSTER_ID_ATTRIBUTE, MAX_ATTRIBUTE_BYTES, read_attribute, read_path_attribute,
};

/// The number that selects a version in a path, and then the identity of that version.
const VERSION_ATTRIBUTE: &CStr = c"system.piecelog.version";

/// The value of that attribute, as a C string.
pub type VersionDescription = [u8; MAX_ATTRIBUTE_BYTES + 1];

/// Opens `path` if it is a file of a mount. `version` must be zero, and stays so unless a version is pinned.
pub fn pin_version(path: &CStr, version: &mut VersionDescription) -> Option<OwnedFd> {
    read_path_attribute(path, CLUSTER_ID_ATTRIBUTE)?;
    let open = || rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let descriptor = retry_on_intr(open).ok()?;
    // The caller keeps the descriptor in any case, because a close releases the locks of the process.
    if let Ok(value) = read_attribute(|value| fgetxattr(&descriptor, VERSION_ATTRIBUTE, value)) {
        version[..value.len()].copy_from_slice(value.as_bytes());
    }
    Some(descriptor)
}

/// Returns `path` with the number of `version` as its selector, if that selects `version`.
pub fn find_version_path(path: &CStr, version: &VersionDescription) -> Option<CString> {
    let version = CStr::from_bytes_until_nul(version).ok()?.to_str().ok()?;
    let selector = version.split_once(' ')?.0;
    // The MPI libraries limit the length of a name, so a relative one stays relative if possible.
    let resolved_path = std::fs::canonicalize(OsStr::from_bytes(path.to_bytes())).ok()?;
    let working_directory = std::env::current_dir().unwrap_or_default();
    let relative_path = resolved_path.strip_prefix(working_directory).unwrap_or(&resolved_path);
    let paths = [
        path.to_bytes(),
        relative_path.as_os_str().as_bytes(),
        resolved_path.as_os_str().as_bytes(),
    ];
    let mut candidates = paths.into_iter().flat_map(|path| list_candidates(path, selector));
    candidates.find(|path| read_path_attribute(path, VERSION_ATTRIBUTE).as_deref() == Some(version))
}

/// Any `@` may begin a selector or belong to a name. The last candidate appends a selector.
fn list_candidates(path: &[u8], selector: &str) -> impl Iterator<Item = CString> {
    let starts = (0..path.len()).filter(|&index| path[index] == b'@').chain([path.len()]);
    starts.filter_map(move |start| {
        let (prefix, rest) = path.split_at(start);
        let suffix = &rest[rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len())..];
        CString::new([prefix, b"@", selector.as_bytes(), suffix].concat()).ok()
    })
}
