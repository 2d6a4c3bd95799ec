//! Reads the mounts of processes from `/proc/PID/mountinfo`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::makedev;

pub(crate) struct MountEntry {
    id: u64,
    parent_id: u64,
    pub(crate) device: u64,
    /// The path of the mounted entry in its file system.
    pub(crate) root: PathBuf,
    pub(crate) mount_point: PathBuf,
}

impl MountEntry {
    fn parse(line: &[u8]) -> Option<Self> {
        let mut fields = line.split(|&byte| byte == b' ');
        let mut take_text = || str::from_utf8(fields.next()?).ok();
        let (id, parent_id) = (take_text()?.parse().ok()?, take_text()?.parse().ok()?);
        let (major, minor) = take_text()?.split_once(':')?;
        let device = makedev(major.parse().ok()?, minor.parse().ok()?);
        let (root, mount_point) = (unescape_path(fields.next()?)?, unescape_path(fields.next()?)?);
        Some(Self { id, parent_id, device, root, mount_point })
    }
}

/// `process_directory` lies in `/proc`. The result is empty if that process has exited.
pub(crate) fn list_mounts(process_directory: &Path) -> Vec<MountEntry> {
    let table = fs::read(process_directory.join("mountinfo")).unwrap_or_default();
    table.split(|&byte| byte == b'\n').filter_map(MountEntry::parse).collect()
}

/// Returns whether any process has a mount on `path` of the file system `device`. It begins with `thread_id`.
pub(crate) fn is_mount_point(device: u64, path: &Path, thread_id: u32) -> bool {
    let has_mount = |directory: PathBuf| {
        let mounts = list_mounts(&directory);
        let parents = mounts.iter().filter(|mount| mount.device == device);
        let parents = FxHashMap::from_iter(parents.map(|mount| (mount.id, mount)));
        mounts.iter().any(|mount| {
            parents.get(&mount.parent_id).is_some_and(|parent| {
                let suffix = mount.mount_point.strip_prefix(&parent.mount_point);
                suffix.is_ok_and(|suffix| parent.root.join(suffix) == path)
            })
        })
    };
    let mut views = FxHashSet::default();
    let has_new_view = |directory: &PathBuf| {
        let [namespace, root] = ["ns/mnt", "root"].map(|name| fs::read_link(directory.join(name)));
        namespace.ok().zip(root.ok()).is_none_or(|view| views.insert(view))
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = processes.filter(|entry| entry.file_name().as_bytes()[0].is_ascii_digit());
    let directories = [PathBuf::from(format!("/proc/{thread_id}"))].into_iter();
    directories.chain(processes.map(|entry| entry.path())).filter(has_new_view).any(has_mount)
}

/// In `mountinfo`, each backslash precedes the three octal digits of one byte.
fn unescape_path(text: &[u8]) -> Option<PathBuf> {
    let mut parts = text.split(|&byte| byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, suffix) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(suffix);
    }
    Some(OsStr::from_bytes(&path).into())
}
