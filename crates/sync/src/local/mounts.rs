//! Finds the other names of a local directory: in a store that is mounted, or in another mount.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use piecelog_client::{Client, InodeId};
use rustix::fs::getxattr;

/// A mount answers with the public ID of its cluster and the inode ID.
const DIRECTORY_KEY_NAME: &str = "user.piecelog.directory_key";

/// Identifies a directory under all its paths.
#[derive(PartialEq)]
enum DirectoryKey {
    Store { cluster_id: String, inode: InodeId },
    Local { device: u64, inode: u64 },
}

impl DirectoryKey {
    fn read(path: &Path) -> Option<Self> {
        let mut buffer = [0; 64];
        let Ok(length) = getxattr(path, DIRECTORY_KEY_NAME, &mut buffer[..]) else {
            let metadata = path.metadata().ok()?;
            return Some(Self::Local { device: metadata.dev(), inode: metadata.ino() });
        };
        let (cluster_id, inode) = str::from_utf8(&buffer[..length]).ok()?.split_once(' ')?;
        Some(Self::Store { cluster_id: cluster_id.to_owned(), inode: InodeId(inode.parse().ok()?) })
    }

    fn find_inode(self, client: &Client) -> Option<InodeId> {
        let Self::Store { cluster_id, inode } = self else { return None };
        (cluster_id == client.router().get_public_id().to_string()).then_some(inode)
    }
}

/// Returns whether `path`, which need not exist, is `directory` or lies below it in any mount.
pub fn is_within_local_directory(path: &Path, directory: &Path) -> bool {
    let keys = list_subtree_keys(directory);
    path.ancestors().filter_map(DirectoryKey::read).any(|key| keys.contains(&key))
}

/// Returns the nearest existing directory at or above `path`, if it is in the store of `client`.
pub fn find_mounted_ancestor(path: &Path, client: &Client) -> Option<InodeId> {
    path.ancestors().find_map(DirectoryKey::read)?.find_inode(client)
}

/// Returns the directories of the store of `client` that are `directory` or are mounted below it.
pub fn list_mounted_directories(directory: &Path, client: &Client) -> Vec<InodeId> {
    list_subtree_keys(directory).into_iter().filter_map(|key| key.find_inode(client)).collect()
}

fn list_subtree_keys(directory: &Path) -> Vec<DirectoryKey> {
    let table = std::fs::read("/proc/self/mounts").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let mount_points =
        table.lines().filter_map(|line| line.split(' ').nth(1)).map(decode_mount_point);
    let paths =
        mount_points.filter(|path| path.starts_with(directory)).chain([directory.to_owned()]);
    paths.filter_map(|path| DirectoryKey::read(&path)).collect()
}

fn decode_mount_point(text: &str) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    escapes
        .iter()
        .fold(text.to_owned(), |text, (escape, character)| text.replace(escape, character))
        .into()
}
