//! Reads and sets the attributes of local inodes.
//!
//! Any writer of a store can choose an owner and a mode, so a local file never gets what would grant
//! privileges: the setuid and setgid bits, or an extended attribute such as a capability.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use anyhow::{Context, Result};
use bytes::Bytes;
use piecelog_proto::namespace::{ACCESS_ACL_NAME, DEFAULT_ACL_NAME};
use rustix::fs::{
    AtFlags, FileType, Gid, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT, Uid, XattrFlags,
    chownat, fchmod, fgetxattr, flistxattr, flistxattr_query, fremovexattr, fsetxattr, utimensat,
};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::scan::Scanner;
use crate::tree::{Attributes, ROOT_OWNER};

/// The limit of Linux for one value, and for the list of names.
const MAX_EXTENDED_ATTRIBUTE_BYTES: usize = 64 << 10;

fn is_copied_name(name: &str) -> bool {
    name.starts_with("user.") || [ACCESS_ACL_NAME, DEFAULT_ACL_NAME].contains(&name)
}

pub fn read_extended_attributes(file: &File) -> io::Result<BTreeMap<String, Bytes>> {
    if matches!(flistxattr_query(file), Ok(0) | Err(Errno::NOTSUP)) {
        return Ok(BTreeMap::new());
    }
    let mut buffer = vec![0; MAX_EXTENDED_ATTRIBUTE_BYTES];
    let length = flistxattr(file, &mut buffer[..])?;
    let names = buffer[..length].to_vec();
    let names = names.split(|&byte| byte == 0).filter_map(|name| str::from_utf8(name).ok());
    let read_value = |name: &str| {
        let length = fgetxattr(file, name, &mut buffer[..])?;
        Ok((name.to_owned(), Bytes::copy_from_slice(&buffer[..length])))
    };
    names.filter(|name| is_copied_name(name)).map(read_value).collect()
}

/// Returns the mode that a pass gives the copy of an inode with `mode`.
pub fn compute_local_mode(mode: u16, is_directory: bool, is_root: bool) -> u16 {
    // Any other user needs these permissions for the next pass.
    match (is_directory, is_root) {
        (true, true) => mode,
        (true, false) => mode | 0o700,
        (false, true) => mode & 0o1777,
        (false, false) => mode & 0o1777 | 0o400,
    }
}

/// Changes the attributes of `path` that differ. Only root sets owners.
pub fn set_attributes(scanner: &Scanner, path: &str, expected: &Attributes) -> Result<()> {
    let (parent, name) = scanner.top.open_parent(path)?;
    let (status, is_root) = (scanner.read_status(&*parent.0, name)?, geteuid().is_root());
    // The ID -1 means "unchanged" to the kernel.
    let owner = expected.owner.filter(|owner| ![owner.user_id, owner.group_id].contains(&u32::MAX));
    let owner = owner.unwrap_or(ROOT_OWNER);
    if is_root && owner != status.owner {
        let (user, group) = (Uid::from_raw(owner.user_id), Gid::from_raw(owner.group_id));
        let result = chownat(&*parent.0, name, Some(user), Some(group), AtFlags::SYMLINK_NOFOLLOW);
        // A file system that maps root to another user gives that one each new inode.
        if expected.owner.is_some() || result != Err(Errno::PERM) {
            result.with_context(|| {
                format!("cannot set the owner to {}:{}", owner.user_id, owner.group_id)
            })?;
        }
    }
    if status.file_type != FileType::Symlink {
        let file = parent.open_file(name, OFlags::RDONLY)?;
        set_extended_attributes(&file, &expected.extended)?;
        let mode = compute_local_mode(expected.mode, status.is_directory(), is_root);
        if scanner.read_status(&file, "")?.mode != mode {
            fchmod(&file, Mode::from_raw_mode(mode.into())).context("cannot set the mode")?;
        }
    }
    if status.modified_unix_ns != expected.modified_unix_ns {
        let (unix_ns, second_ns) = (expected.modified_unix_ns, 1_000_000_000);
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec {
                tv_sec: unix_ns.div_euclid(second_ns),
                tv_nsec: unix_ns.rem_euclid(second_ns),
            },
        };
        let result = utimensat(&*parent.0, name, &times, AtFlags::SYMLINK_NOFOLLOW);
        result.context("cannot set the modification time")?;
    }
    Ok(())
}

fn set_extended_attributes(file: &File, expected: &BTreeMap<String, Bytes>) -> Result<()> {
    let current = read_extended_attributes(file)?;
    let removed_names = current.keys().filter(|name| !expected.contains_key(*name));
    let names = removed_names.chain(expected.keys().filter(|name| is_copied_name(name)));
    for name in names.filter(|name| current.get(*name) != expected.get(*name)) {
        let result = match expected.get(name) {
            Some(value) => fsetxattr(file, name, value, XattrFlags::empty()),
            None => fremovexattr(file, name),
        };
        match result {
            // The file system has no room for it, or the file is read-only. The manifest keeps it.
            Err(Errno::NOTSUP | Errno::NOSPC | Errno::ACCESS) if name.starts_with("user.") => {}
            result => result.with_context(|| format!("cannot set extended attribute {name:?}"))?,
        }
    }
    Ok(())
}
