//! A simulated disk and its faults.

mod file_system;
mod inode;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_runtime::watch::read_watch;
use tokio::sync::watch;

use self::inode::Inode;
use crate::Random;

#[derive(Clone, Copy, Debug)]
pub struct DiskFaults {
    /// Each operation takes a random time up to this.
    pub max_latency: Duration,
    /// The probability that a read fails with an I/O error.
    pub read_error_rate: f64,
    /// The probability that a write or an fsync fails with an I/O error. As on Linux, a failed
    /// fsync may tear its pages and marks them clean, so a later one does not make them durable.
    pub write_error_rate: f64,
    /// A write fails with `StorageFull` if it would extend the files beyond this total size.
    pub capacity_bytes: u64,
}

impl Default for DiskFaults {
    fn default() -> Self {
        Self {
            max_latency: Duration::from_millis(2),
            read_error_rate: 0.0,
            write_error_rate: 0.0,
            capacity_bytes: 64 << 30,
        }
    }
}

/// The failure of a device that is mounted at one directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryFault {
    /// Every modification and fsync fails.
    ReadOnly,
    /// Every operation fails.
    Dead,
    /// Every read waits until the fault ends.
    HungReads,
    /// Every read takes this much longer.
    SlowReads(Duration),
    /// Every fsync of a file waits until the fault ends.
    HungWrites,
    /// Every rename fails with `StorageFull`, as it can on a full XFS.
    FailedRenames,
}

/// A file-level copy of a disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl DiskImage {
    /// Takes the files whose paths satisfy `is_selected` from `other` instead.
    pub fn replace_files(mut self, mut other: Self, is_selected: impl Fn(&Path) -> bool) -> Self {
        self.files.retain(|path, _| !is_selected(path));
        self.files.extend(other.files.extract_if(.., |path, _| is_selected(path)));
        self
    }
}

/// A block-level copy of a disk, which keeps the change times and the birth times.
#[derive(Clone, Default)]
pub struct DeviceImage {
    files: DiskImage,
    change_times: BTreeMap<PathBuf, i64>,
    birth_times: BTreeMap<PathBuf, i64>,
}

impl DeviceImage {
    pub fn add_file(&mut self, path: &Path, content: Vec<u8>, change_time_ns: i64) {
        self.files.directories.extend(path.ancestors().skip(1).map(PathBuf::from));
        self.files.files.insert(path.into(), content);
        self.change_times.insert(path.into(), change_time_ns);
    }
}

/// Clones refer to the same disk.
#[derive(Clone)]
pub struct Disk {
    random: Random,
    state: Arc<Mutex<State>>,
    operation_count: watch::Sender<u64>,
}

type SharedInode = Arc<Mutex<Inode>>;
type DirectoryEntries = BTreeMap<PathBuf, SharedInode>;

#[derive(Default)]
struct State {
    faults: DiskFaults,
    directory_fault: Option<(PathBuf, DirectoryFault)>,
    directories: BTreeSet<PathBuf>,
    files: DirectoryEntries,
    durable_files: DirectoryEntries,
    unsynced_changes: Vec<DirectoryChange>,
    /// Increases with every modification, and serves as ctime.
    change_counter: i64,
}

/// An atomic creation, removal or rename.
struct DirectoryChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, entries: &mut DirectoryEntries) {
        if let Some(path) = &self.removed {
            entries.remove(path);
        }
        entries.extend(self.added.clone());
    }

    fn get_directory(&self) -> Option<&Path> {
        self.added.as_ref().map(|(path, _)| path).or(self.removed.as_ref())?.parent()
    }
}

impl State {
    fn advance_change_time(&mut self) -> i64 {
        self.change_counter += 1;
        self.change_counter
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        change.apply_to(&mut self.files);
        self.unsynced_changes.push(change);
    }

    fn count_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().count_allocated_bytes()).sum()
    }
}

impl Disk {
    pub(crate) fn new(random: Random) -> Self {
        Self { random, state: Arc::default(), operation_count: watch::Sender::default() }
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.state.lock().faults = faults;
    }

    pub fn update_faults(&self, update: impl FnOnce(&mut DiskFaults)) {
        update(&mut self.state.lock().faults);
    }

    pub fn set_directory_fault(&self, fault: Option<(PathBuf, DirectoryFault)>) {
        self.state.lock().directory_fault = fault;
    }

    /// Returns the position of a random nonzero byte of a random file, which avoids padding.
    pub fn choose_written_byte(&self) -> Option<(PathBuf, u64)> {
        let (path, _) = self.random.choose_value(&self.list_files());
        let state = self.state.lock();
        let inode = state.files[&path].lock();
        let offsets: Vec<u64> = (0..)
            .zip(inode.content())
            .filter(|(_, byte)| **byte != 0)
            .map(|(offset, _)| offset)
            .collect();
        (!offsets.is_empty()).then(|| (path, self.random.choose_value(&offsets)))
    }

    /// Returns the path and length of every file.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.state.lock();
        state
            .files
            .iter()
            .map(|(path, inode)| (path.clone(), inode.lock().content().len() as u64))
            .collect()
    }

    pub fn read_file(&self, path: &Path) -> Vec<u8> {
        self.state.lock().files[path].lock().content().to_vec()
    }

    pub fn count_used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }

    /// Returns the number of operations that have started.
    pub fn count_operations(&self) -> u64 {
        read_watch(&self.operation_count)
    }

    /// Waits until `count` operations have started, so that a test can cut power at each step.
    pub async fn wait_for_operation_count(&self, count: u64) {
        let _ = self.operation_count.subscribe().wait_for(|&started| started >= count).await;
    }

    /// Inverts one bit of a file on the medium and in the page cache, without changing its ctime.
    pub fn flip_bit(&self, path: &Path, offset: u64) {
        let mask = 1 << self.random.sample_range(0..8);
        self.state.lock().files[path].lock().corrupt_byte(offset as usize, mask);
    }

    /// Like [`Self::flip_bit`], but the page cache keeps the original until a power loss.
    pub fn flip_durable_bit(&self, path: &Path, offset: u64) {
        let mask = 1 << self.random.sample_range(0..8);
        self.state.lock().files[path].lock().corrupt_durable_byte(offset as usize, mask);
    }

    /// Makes every read of the byte at `offset` of a file fail, as a bad sector does.
    pub fn mark_unreadable(&self, path: &Path, offset: u64) {
        self.state.lock().files[path].lock().unreadable_offsets.push(offset);
    }

    /// Returns whether a file still occupies a sector that [`Self::mark_unreadable`] has marked.
    pub fn has_allocated_bad_sector(&self) -> bool {
        self.state.lock().files.values().any(|inode| inode.lock().has_allocated_bad_sector())
    }

    pub fn copy_files(&self) -> DiskImage {
        let state = self.state.lock();
        let files =
            state.files.iter().map(|(path, inode)| (path.clone(), inode.lock().content().to_vec()));
        DiskImage { directories: state.directories.clone(), files: files.collect() }
    }

    /// Replaces all files, as `cp -a` would. The default image wipes the disk.
    pub fn restore_files(&self, image: DiskImage) {
        let mut state = self.state.lock();
        let change_time = state.advance_change_time();
        let create_inode = |content| Arc::new(Mutex::new(Inode::new(content, change_time)));
        state.files =
            image.files.into_iter().map(|(path, content)| (path, create_inode(content))).collect();
        state.durable_files = state.files.clone();
        state.directories = image.directories;
        state.unsynced_changes.clear();
    }

    pub fn clone_device(&self) -> DeviceImage {
        let files = self.copy_files();
        let state = self.state.lock();
        let times =
            state.files.iter().map(|(path, inode)| (path.clone(), inode.lock().change_time));
        let birth_times =
            state.files.iter().map(|(path, inode)| (path.clone(), inode.lock().birth_time));
        DeviceImage { files, change_times: times.collect(), birth_times: birth_times.collect() }
    }

    pub fn restore_device(&self, image: DeviceImage) {
        self.restore_files(image.files);
        let mut state = self.state.lock();
        for (path, inode) in &state.files {
            let mut inode = inode.lock();
            inode.change_time = image.change_times[path];
            inode.birth_time = image.birth_times.get(path).copied().unwrap_or_default();
        }
        state.change_counter =
            image.change_times.into_values().fold(state.change_counter, i64::max);
    }

    pub(crate) fn release_locks(&self) {
        self.state
            .lock()
            .files
            .values()
            .for_each(|inode| inode.lock().lock_owner = Default::default());
    }

    /// Keeps a random subset of the unsynced directory changes and sectors.
    pub(crate) fn discard_unsynced_state(&self) {
        let choose_survival_rate = || self.random.choose_value(&[0.0, 0.0, 0.5, 0.9, 1.0]);
        let state = &mut *self.state.lock();
        let survival_rate = choose_survival_rate();
        for change in state.unsynced_changes.drain(..) {
            if self.random.sample_bool(survival_rate) {
                change.apply_to(&mut state.durable_files);
            }
        }
        for inode in state.durable_files.values_mut() {
            let recovered =
                inode.lock().recover_after_power_loss(&self.random, choose_survival_rate());
            *inode = Arc::new(Mutex::new(recovered));
        }
        state.files = state.durable_files.clone();
    }
}
