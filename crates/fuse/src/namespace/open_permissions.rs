//! Checks an `O_CREAT` that finds a file which another machine has created since the lookup.
//!
//! The kernel takes that file for new, and checks nothing. `ESTALE` makes it repeat the open, but only once.

use std::fs;

use fuser::{Errno, OpenAccMode, OpenFlags};
use piecelog_proto::namespace::Owner;
use rustix::thread::CapabilitySet;

use crate::caller::thread_status::ThreadStatus;
use crate::error::Result;
use crate::kernel_cache::nodes::Node;

pub(crate) fn require_open_permission(
    thread_id: u32,
    caller: Owner,
    directory: &Node,
    file: &Node,
    flags: OpenFlags,
) -> Result<()> {
    let owner = file.get_owner();
    if [0, owner.user_id].contains(&caller.user_id) {
        return Ok(());
    }
    if owner.user_id != directory.get_owner().user_id
        && forbids_creating_opens(directory.entry.mode)?
    {
        return Err(Errno::EACCES);
    }
    if file.entry.has_extended_attributes {
        // Only the kernel evaluates an ACL.
        return Err(Errno::ESTALE);
    }
    let required_bits = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => 0o4,
        OpenAccMode::O_WRONLY => 0o2,
        _ => 0o6,
    };
    let [allows_group, allows_others] =
        [3, 0].map(|shift| file.entry.mode >> shift & required_bits == required_bits);
    let is_primary_group = caller.group_id == owner.group_id;
    if allows_group && (allows_others || is_primary_group) {
        return Ok(());
    }
    let status = ThreadStatus::read(thread_id).map_err(|_| Errno::ESTALE)?;
    let is_member = is_primary_group || status.group_ids.contains(&owner.group_id);
    match if is_member { allows_group } else { allows_others } {
        true => Ok(()),
        // Only the kernel knows whether the user namespace of that capability covers the file.
        false
            if status
                .capabilities
                .intersects(CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH) =>
        {
            Err(Errno::ESTALE)
        }
        false => Err(Errno::EACCES),
    }
}

/// Returns whether `fs.protected_regular` applies to the files of third users in a directory.
fn forbids_creating_opens(directory_mode: u16) -> Result<bool> {
    if directory_mode & libc::S_ISVTX as u16 == 0 {
        return Ok(false);
    }
    let level = fs::read_to_string("/proc/sys/fs/protected_regular").map_err(|_| Errno::ESTALE)?;
    Ok(match level.trim() {
        "0" => false,
        "1" => directory_mode & 0o002 != 0,
        _ => directory_mode & 0o022 != 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The thread 0 cannot be inspected, so only the kernel can decide the other cases.
    fn check_open(mode: u16, group_id: u32, flags: i32) -> Result<()> {
        let directory = Node::new_root();
        let mut file = directory.clone();
        (file.entry.mode, file.entry.owner) = (mode, Some(Owner { user_id: 1, group_id }));
        require_open_permission(
            0,
            Owner { user_id: 2, group_id: 2 },
            &directory,
            &file,
            OpenFlags(flags),
        )
    }

    #[test]
    fn open_that_the_mode_permits_needs_no_repetition() {
        assert_eq!(check_open(0o666, 1, libc::O_RDWR), Ok(()));
        assert_eq!(check_open(0o660, 2, libc::O_RDWR), Ok(()));
        assert_eq!(check_open(0o644, 1, libc::O_RDONLY), Ok(()));
        assert_eq!(check_open(0o644, 1, libc::O_RDONLY | libc::O_TRUNC), Err(Errno::ESTALE));
        for mode in [0o660, 0o606, 0o644, 0o622] {
            assert_eq!(check_open(mode, 1, libc::O_RDWR), Err(Errno::ESTALE));
        }
    }
}
