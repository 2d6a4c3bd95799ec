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

/// Returns the ID of the mount namespace of `thread_id`.
pub(crate) fn find_mount_namespace(thread_id: u32) -> Option<u64> {
    let link = fs::read_link(format!("/proc/{thread_id}/ns/mnt")).ok()?;
    link.to_str()?.strip_prefix("mnt:[")?.strip_suffix(']')?.parse().ok()
}

/// Returns the directory in `/proc` of one of `thread_ids` whose table has all mounts of `namespace`.
fn find_namespace_directory(namespace: u64, thread_ids: &[u32]) -> Option<PathBuf> {
    let members = thread_ids.iter().filter(|&&id| find_mount_namespace(id) == Some(namespace));
    members.map(|id| PathBuf::from(format!("/proc/{id}"))).find(|directory| {
        fs::read_link(directory.join("root")).is_ok_and(|root| root == Path::new("/"))
    })
}

/// Returns whether any process has a mount on `path` of the file system `device`. It begins with `thread_ids`.
/// If one of them is in `namespace`, it searches no other namespace.
pub(crate) fn is_mount_point(
    device: u64,
    path: &Path,
    thread_ids: &[u32],
    namespace: Option<u64>,
) -> bool {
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
    if let Some(directory) = namespace.and_then(|id| find_namespace_directory(id, thread_ids)) {
        return has_mount(directory);
    }
    let mut views = FxHashSet::default();
    let has_new_view = |directory: &PathBuf| {
        let [namespace, root] = ["ns/mnt", "root"].map(|name| fs::read_link(directory.join(name)));
        namespace.ok().zip(root.ok()).is_none_or(|view| views.insert(view))
    };
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = processes.filter(|entry| entry.file_name().as_bytes()[0].is_ascii_digit());
    let directories = thread_ids.iter().map(|id| PathBuf::from(format!("/proc/{id}")));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_one_member_suffices_for_a_namespace() {
        let (process_id, exited_id) = (std::process::id(), 0);
        let namespace = find_mount_namespace(process_id).unwrap();
        let expected = PathBuf::from(format!("/proc/{process_id}"));
        assert_eq!(find_namespace_directory(namespace, &[exited_id, process_id]), Some(expected));
        assert_eq!(find_namespace_directory(namespace + 1, &[exited_id, process_id]), None);
    }
}
