//! The attributes that the kernel receives for a node.

use std::time::{Duration, SystemTime};

use fuser::{FileAttr, FileType};
use piecelog_client::{EntryKind, FileStatus, Version, VersionSelector};
use piecelog_proto::namespace::{ModificationTime, Owner, SpecialKind};
use rustix::process::{getgid, getuid};
use serde::{Deserialize, Serialize};

use crate::kernel_cache::nodes::Node;

/// `st_blksize`, by which programs such as `cp` size their buffers.
const PREFERRED_IO_BYTES: u32 = 1 << 20;

/// The attributes of one version of a file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionStatus {
    pub(crate) version: Version,
    pub(crate) size: u64,
    /// The time of the commit, or of any later change of the tag that selects the version.
    pub(crate) commit_unix_ms: u64,
    /// A lower bound, which counts the blocks in which no retained version has data.
    pub(crate) hole_bytes: u64,
}

impl VersionStatus {
    /// Returns the commit time since the epoch, with a fraction of a millisecond that names the version.
    pub(crate) fn compute_unique_time(self) -> Duration {
        Duration::from_millis(self.commit_unix_ms)
            + Duration::from_nanos(self.version.0 % 999_999 + 1)
    }
}

impl From<FileStatus> for VersionStatus {
    fn from(status: FileStatus) -> Self {
        let FileStatus { version, size, modified_unix_ms: commit_unix_ms, hole_bytes, .. } = status;
        Self { version, size, commit_unix_ms, hole_bytes }
    }
}

pub(crate) fn get_file_type(kind: EntryKind) -> FileType {
    match kind {
        EntryKind::File(_) => FileType::RegularFile,
        EntryKind::Directory => FileType::Directory,
        EntryKind::SymbolicLink { .. } => FileType::Symlink,
        EntryKind::Special(SpecialKind::Fifo) => FileType::NamedPipe,
        EntryKind::Special(SpecialKind::Socket) => FileType::Socket,
        EntryKind::Special(SpecialKind::CharacterDevice(_)) => FileType::CharDevice,
        EntryKind::Special(SpecialKind::BlockDevice(_)) => FileType::BlockDevice,
    }
}

pub(crate) fn build_attributes(node: &Node, status: VersionStatus) -> FileAttr {
    let (ino, kind) = (node.compute_inode_number(status.version), get_file_type(node.entry.kind));
    let modified = node.entry.modified;
    let changed_unix_ms = match node.entry.kind {
        EntryKind::File(_) => node.entry.changed_unix_ms.max(Some(status.commit_unix_ms)),
        _ => node.entry.changed_unix_ms,
    };
    let changed = changed_unix_ms.map_or(modified, ModificationTime::from_unix_ms);
    let selected_unix_ms = node.tagged.as_ref().and_then(|tagged| tagged.selected_unix_ms);
    let min_unix_ns =
        selected_unix_ms.map_or(i64::MIN, |ms| ModificationTime::from_unix_ms(ms).unix_ns);
    let convert_time = |unix_ns: i64| convert_from_unix_ns(unix_ns.max(min_unix_ns));
    let time = convert_time(match node.selector {
        // A rename onto the name changes the content of a selector too.
        Some(VersionSelector::Number(_) | VersionSelector::Tag(_)) if node.tagged.is_none() => {
            changed.unix_ns
        }
        _ if modified.version == status.version => modified.unix_ns,
        _ => ModificationTime::from_unix_ms(status.commit_unix_ms).unix_ns,
    });
    let owner = node.get_owner();
    let (mut size, mut nlink, mut rdev) = (status.size, node.entry.link_count, 0);
    match node.entry.kind {
        EntryKind::Directory if nlink > 0 => {
            nlink = node.entry.subdirectory_count.saturating_add(2)
        }
        EntryKind::SymbolicLink { target_length } => size = target_length.into(),
        EntryKind::Special(
            SpecialKind::CharacterDevice(number) | SpecialKind::BlockDevice(number),
        ) => rdev = number,
        _ => {}
    }
    FileAttr {
        ino,
        size,
        blocks: status.size.saturating_sub(status.hole_bytes).div_ceil(512),
        atime: node.entry.accessed_unix_ns.map_or(time, convert_from_unix_ns),
        mtime: time,
        ctime: convert_time(changed.unix_ns),
        crtime: time,
        kind,
        perm: node.entry.mode,
        nlink,
        uid: owner.user_id,
        gid: owner.group_id,
        rdev,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

fn convert_from_unix_ns(unix_ns: i64) -> SystemTime {
    let distance = Duration::from_nanos(unix_ns.unsigned_abs());
    if unix_ns < 0 { SystemTime::UNIX_EPOCH - distance } else { SystemTime::UNIX_EPOCH + distance }
}

/// Returns the owner of the entries that have none.
pub(crate) fn get_default_owner() -> Owner {
    Owner { user_id: getuid().as_raw(), group_id: getgid().as_raw() }
}

impl Node {
    pub(crate) fn get_owner(&self) -> Owner {
        self.entry.owner.unwrap_or_else(get_default_owner)
    }
}
