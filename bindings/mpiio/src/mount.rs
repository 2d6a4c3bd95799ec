//! The calls through the mount. `library_attributes.rs` of the mount computes the `system.` attributes.

use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

use piecelog_client::{FileId, FileKey, GroupId, Result};
use piecelog_proto::{ClusterId, Error, format_error};
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, fgetxattr, getxattr};
use rustix::io::{Errno, retry_on_intr};

/// A mount answers it with the ID of its cluster, and the log group and ID of the file.
const KEY_ATTRIBUTE: &CStr = c"user.piecelog.file_key";
pub const CLUSTER_ID_ATTRIBUTE: &CStr = c"system.piecelog.cluster_id";
pub const MAX_ATTRIBUTE_BYTES: usize = 127;

/// A writable descriptor of a file of a mount.
pub struct Descriptor {
    descriptor: OwnedFd,
    /// A shared lock needs a readable descriptor.
    lock_type: c_int,
    /// The threads of a process share their `fcntl` locks.
    lock_mutex: Mutex<()>,
}

impl Descriptor {
    /// Returns `None` unless `path` is writable, and [`read_file_key`] still gives `expected_key`.
    pub fn open(path: &CStr, expected_key: (u64, FileKey)) -> Option<Self> {
        let modes = [(OFlags::RDWR, libc::F_RDLCK), (OFlags::WRONLY, libc::F_WRLCK)];
        let (descriptor, lock_type) = modes.into_iter().find_map(|(flags, lock_type)| {
            let open = || rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty());
            Some((retry_on_intr(open).ok()?, lock_type))
        })?;
        let key = read_attribute(|value| fgetxattr(&descriptor, KEY_ATTRIBUTE, value)).ok()?;
        (parse_file_key(&key)? == expected_key).then(|| Self {
            descriptor,
            lock_type,
            lock_mutex: Mutex::new(()),
        })
    }

    /// Returns whether a change of the file by this process depends on locks. Fails if one is revoked.
    pub fn confirm_change_locks(&self) -> Result<bool> {
        self.confirm_locks(c"system.piecelog.change_locks")
    }

    /// Fails if a lock of this process on the file is revoked.
    pub fn confirm_read_locks(&self) -> Result<()> {
        self.confirm_locks(c"system.piecelog.read_locks").map(drop)
    }

    fn confirm_locks(&self, attribute: &CStr) -> Result<bool> {
        match read_attribute(|value| fgetxattr(&self.descriptor, attribute, value)) {
            // The mount belongs to an earlier release.
            Err(Errno::OPNOTSUPP) => Ok(false),
            result => Ok(result.map_err(|error| convert_error("confirm the locks", error))? != "0"),
        }
    }

    /// Runs `operation` while no other process has an exclusive `fcntl` lock in `range`.
    pub fn run_with_lock<T>(
        &self,
        range: Range<i64>,
        operation: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let _guard = self.lock_mutex.lock().unwrap_or_else(PoisonError::into_inner);
        self.set_lock(&range, self.lock_type)?;
        let result = operation();
        self.set_lock(&range, libc::F_UNLCK).and(result)
    }

    fn set_lock(&self, range: &Range<i64>, lock_type: c_int) -> Result<()> {
        let lock = libc::flock {
            l_type: lock_type as _,
            l_whence: libc::SEEK_SET as _,
            l_start: range.start,
            l_len: range.end - range.start,
            l_pid: 0,
        };
        let set_lock = || {
            // SAFETY: The descriptor is open, and this command takes a pointer to a `flock`.
            match unsafe { libc::fcntl(self.descriptor.as_raw_fd(), libc::F_SETLKW, &lock) } {
                0 => Ok(()),
                _ => {
                    Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO))
                }
            }
        };
        retry_on_intr(set_lock).map_err(|error| convert_error("lock the range", error))
    }

    /// Changes no byte, and never shortens the file.
    pub fn extend_file(&self, size: u64) -> Result<()> {
        retry_on_intr(|| fallocate(&self.descriptor, FallocateFlags::empty(), 0, size))
            .map_err(|error| convert_error("set the size", error))
    }
}

/// Returns the ID of the cluster and the key, or `None` for a file of another file system.
pub fn read_file_key(path: &CStr) -> Option<(u64, FileKey)> {
    parse_file_key(&read_path_attribute(path, KEY_ATTRIBUTE)?)
}

/// Returns the ID in the client file of the mount, unless the mount belongs to an earlier release.
pub fn read_configured_cluster_id(path: &CStr) -> Option<ClusterId> {
    read_path_attribute(path, CLUSTER_ID_ATTRIBUTE)?.parse().ok().map(ClusterId)
}

pub fn read_path_attribute(path: &CStr, name: &CStr) -> Option<String> {
    // On a local disk, a user can set the attribute.
    const FUSE_MAGIC: u64 = 0x6573_5546;
    rustix::fs::statfs(path).ok().filter(|status| status.f_type as u64 == FUSE_MAGIC)?;
    read_attribute(|value| getxattr(path, name, value)).ok()
}

pub fn read_attribute(
    read: impl Fn(&mut [u8]) -> rustix::io::Result<usize>,
) -> rustix::io::Result<String> {
    let mut value = [0; MAX_ATTRIBUTE_BYTES];
    let length = retry_on_intr(|| read(&mut value))?;
    Ok(String::from_utf8_lossy(&value[..length]).into_owned())
}

fn parse_file_key(value: &str) -> Option<(u64, FileKey)> {
    let mut fields = value.split(' ');
    let cluster_id = fields.next()?.parse().ok()?;
    let group = GroupId(fields.next()?.parse().ok()?);
    Some((cluster_id, FileKey { group, id: FileId(fields.next()?.parse().ok()?) }))
}

fn convert_error(action: &str, error: Errno) -> Error {
    let message = format!("the mount cannot {action} of an MPI file");
    match error {
        Errno::STALE => {
            format_error!(Fenced, "{message}: a lock is revoked, or the file is fenced")
        }
        Errno::NOSPC | Errno::DQUOT => format_error!(NoSpace, "{message}: {error}"),
        Errno::ACCESS => format_error!(PermissionDenied, "{message}: {error}"),
        _ => format_error!(Unavailable, "{message}: {error}"),
    }
}
