//! The durable list of a store's disks, with which the store notices that one is absent.
//!
//! Each disk has a random ID, and a copy of the list. A disk is *absent* if the copy on any open disk
//! names it, and it is not open. An empty mount point has no ID, so it never counts as the disk that
//! belongs there.

use std::collections::BTreeSet;
use std::io;

use piecelog_runtime::control_file::{ControlValue, read_control_file, write_control_file};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::health::is_disk_failure;

const FILE_NAME: &str = "disks";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DiskEntry {
    /// `None` for a configured directory that has not been opened since the store has had a list.
    pub id: Option<u64>,
    pub directory: String,
}

impl DiskEntry {
    fn is_same_disk(&self, open_disk: &Self) -> bool {
        self.id.map_or(self.directory == open_disk.directory, |id| Some(id) == open_disk.id)
    }
}

/// The content of the file on one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskListFile {
    pub own_id: u64,
    pub disks: Vec<DiskEntry>,
}

impl ControlValue for DiskListFile {
    const MAGIC: [u8; 8] = *b"PLGDISKS";
}

impl DiskListFile {
    /// Returns `None` if the file is missing, damaged or unreadable.
    pub async fn read(disk: &Disk) -> io::Result<Option<Self>> {
        let path = disk.directory.path().join(FILE_NAME);
        match read_control_file(disk.environment.file_system(), &path).await {
            Err(error) if is_disk_failure(&error) => {
                tracing::warn!(%error, "a disk gets a new ID");
                Ok(None)
            }
            result => result,
        }
    }

    pub async fn write(&self, disk: &Disk) -> io::Result<()> {
        let path = disk.directory.path().join(FILE_NAME);
        write_control_file(disk.environment.file_system(), &path, self).await
    }
}

#[derive(Default)]
pub(crate) struct DiskList {
    open_disks: BTreeSet<DiskEntry>,
    pub absent_disks: BTreeSet<DiskEntry>,
}

impl DiskList {
    pub fn has_open_disk(&self, id: u64) -> bool {
        self.open_disks.iter().any(|entry| entry.id == Some(id))
    }

    /// Adds an open disk, and the `listed_disks` of its file.
    pub fn add_open_disk(&mut self, id: u64, directory: String, listed_disks: Vec<DiskEntry>) {
        self.open_disks.insert(DiskEntry { id: Some(id), directory });
        self.absent_disks.extend(listed_disks);
        self.absent_disks
            .retain(|entry| !self.open_disks.iter().any(|disk| entry.is_same_disk(disk)));
    }

    pub fn create_file(&self, own_id: u64) -> DiskListFile {
        DiskListFile { own_id, disks: self.open_disks.union(&self.absent_disks).cloned().collect() }
    }
}
