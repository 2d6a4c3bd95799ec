//! Lists a local tree.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;

use anyhow::{Context, Result, anyhow};
use piecelog_proto::namespace::Owner;
use piecelog_proto::path::StorePath;
use rustix::fs::{AtFlags, FileType, StatxFlags, StatxTimestamp, makedev, statx};
use twox_hash::XxHash3_64;

use super::directory::{Directory, skip_missing};
use crate::tree::{Identity, RESERVED_NAME, join_path};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Status {
    pub identity: Identity,
    pub file_type: FileType,
    pub mode: u16,
    pub owner: Owner,
    pub size: u64,
    pub modified_unix_ns: i64,
    /// The time of the last change of the content or an attribute, which no program can set.
    pub changed_unix_ns: u64,
    /// 0 if the file system does not record it.
    pub created_unix_ns: i64,
    pub device_number: u32,
}

/// Describes the inodes of one tree.
#[derive(Clone)]
pub struct Scanner {
    pub top: Directory,
    /// The device of `top` can have another number after a reboot, so it is in no identity.
    top_device: (u32, u32),
}

/// The paths that a scan has omitted, with the reasons.
pub type ScanErrors = Vec<(String, anyhow::Error)>;

impl Scanner {
    pub fn new(top: Directory) -> io::Result<Self> {
        let status = statx(&*top.0, "", AtFlags::EMPTY_PATH, StatxFlags::empty())?;
        Ok(Self { top, top_device: (status.stx_dev_major, status.stx_dev_minor) })
    }

    /// Describes the entry `name` in the directory `file`, or `file` itself if `name` is empty.
    pub fn read_status(&self, file: impl AsFd, name: &str) -> io::Result<Status> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW;
        let status = statx(file, name, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
        let device = Some((status.stx_dev_major, status.stx_dev_minor));
        let (major, minor) = device.filter(|&device| device != self.top_device).unwrap_or_default();
        // The time of creation distinguishes the inodes that have had one number.
        let scope = convert_time(status.stx_btime) as u64;
        let scope = XxHash3_64::oneshot_with_seed(makedev(major, minor), &scope.to_le_bytes());
        Ok(Status {
            identity: Identity::new(scope, status.stx_ino),
            file_type: FileType::from_raw_mode(status.stx_mode.into()),
            mode: status.stx_mode & 0o7777,
            owner: Owner { user_id: status.stx_uid, group_id: status.stx_gid },
            size: status.stx_size,
            modified_unix_ns: convert_time(status.stx_mtime),
            changed_unix_ns: convert_time(status.stx_ctime) as u64,
            created_unix_ns: convert_time(status.stx_btime),
            device_number: makedev(status.stx_rdev_major, status.stx_rdev_minor) as u32,
        })
    }

    pub fn read_path_status(&self, path: &str) -> io::Result<Status> {
        let (parent, name) = self.top.open_parent(path)?;
        self.read_status(&*parent.0, name)
    }

    /// Returns `start` and each path below it, except the archive in the top directory.
    pub fn list_entries(&self, start: &str) -> Result<(BTreeMap<String, Status>, ScanErrors)> {
        let mut entries = BTreeMap::from([(start.to_owned(), self.read_path_status(start)?)]);
        let (mut directories, mut errors) = (vec![start.to_owned()], ScanErrors::new());
        while let Some(path) = directories.pop() {
            match self.list_directory(&path, &mut errors) {
                Ok(children) => {
                    let subdirectories =
                        children.iter().filter(|(_, status)| status.is_directory());
                    directories.extend(subdirectories.map(|(path, _)| path.clone()));
                    entries.extend(children);
                }
                Err(error) if path == start => return Err(error),
                Err(error) => errors.push((path, error)),
            }
        }
        Ok((entries, errors))
    }

    /// Returns the inodes of the tree if the file system of its top records no birth times.
    pub fn list_undated_inodes(&self) -> Result<BTreeSet<Identity>> {
        if self.read_path_status("")?.created_unix_ns != 0 {
            return Ok(BTreeSet::new());
        }
        Ok(self.list_entries("")?.0.into_values().map(|status| status.identity).collect())
    }

    /// Returns whether `entries`, which were listed from the top after `start_unix_ns`, may lack the
    /// current path of an older inode. Only a rename or a link during the listing causes that.
    /// `earlier_identities` are the result of [`Self::list_undated_inodes`] before the listing.
    pub fn has_missed_rename(
        &self,
        entries: &BTreeMap<String, Identity>,
        start_unix_ns: i64,
        earlier_identities: &BTreeSet<Identity>,
    ) -> bool {
        let identities = BTreeSet::from_iter(entries.values());
        let is_older = |status: &Status| match status.created_unix_ns {
            // Without a birth time, an inode is new if no listing has it and it was modified since.
            0 => {
                status.modified_unix_ns < start_unix_ns
                    || identities.contains(&status.identity)
                    || earlier_identities.contains(&status.identity)
            }
            created_unix_ns => created_unix_ns < start_unix_ns,
        };
        let mut directories = vec![String::new()];
        while let Some(path) = directories.pop() {
            let listing = self.top.open_directory(&path);
            let (directory, names) = match listing.and_then(|directory| {
                let names = directory.list_inode_numbers()?;
                Ok((directory, names))
            }) {
                Ok(listing) => listing,
                Err(error) if error.kind() == io::ErrorKind::NotFound => return true,
                // The first listing has reported it.
                Err(_) => continue,
            };
            for (name, number, file_type) in names {
                let Ok(name) = String::from_utf8(name) else { continue };
                let child_path = join_path(&path, &name);
                if child_path == RESERVED_NAME
                    || StorePath::parse(&format!("/{child_path}")).is_err()
                {
                    continue;
                }
                let listed = entries.get(&child_path);
                let mut is_directory = file_type == FileType::Directory;
                if file_type == FileType::Unknown
                    || listed.is_none_or(|listed| listed.get_number() != number)
                {
                    let status = match skip_missing(self.read_status(&*directory.0, &name)) {
                        Ok(Some(status)) => status,
                        Ok(None) => return true,
                        Err(_) => continue,
                    };
                    if listed != Some(&status.identity) && is_older(&status) {
                        return true;
                    }
                    is_directory = status.is_directory();
                }
                directories.extend(is_directory.then_some(child_path));
            }
        }
        false
    }

    fn list_directory(&self, path: &str, errors: &mut ScanErrors) -> Result<Vec<(String, Status)>> {
        let directory = skip_missing(self.top.open_directory(path));
        let Some(directory) = directory.context("cannot open the directory")? else {
            return Ok(Vec::new());
        };
        let mut children = Vec::new();
        for bytes in directory.list_names().context("cannot list the directory")? {
            let name = String::from_utf8_lossy(&bytes);
            let child_path = join_path(path, &name);
            if name.as_bytes() != bytes {
                errors.push((child_path, anyhow!("the name is not UTF-8")));
            } else if let Err(error) = StorePath::parse(&format!("/{child_path}")) {
                errors.push((child_path, error.into()));
            } else if child_path != RESERVED_NAME {
                let status = skip_missing(self.read_status(&*directory.0, &name))?;
                children.extend(status.map(|status| (child_path, status)));
            }
        }
        Ok(children)
    }
}

impl Status {
    pub fn is_directory(&self) -> bool {
        self.file_type == FileType::Directory
    }

    /// Returns the values that a write changes.
    pub fn get_stamp(&self) -> (u64, i64) {
        (self.size, self.modified_unix_ns)
    }
}

fn convert_time(time: StatxTimestamp) -> i64 {
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
}
