//! One disk: its files, its free space and its counters.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::{fmt, io};

use parking_lot::Mutex;
use piecelog_proto::disks::{DiskStatus, VolumeCounters, WriteCause};
use piecelog_proto::storage::REPAIR_RESERVE_SHARE;
pub(crate) use piecelog_runtime::is_out_of_resources;
use piecelog_runtime::{DiskReadLimit, DiskSpace, Environment, File, OpenMode};
use piecelog_segment::SegmentDirectory;
use tokio::sync::Semaphore;

use crate::fifo_cache::FifoCache;
use crate::health::DiskHealth;
use crate::maintenance_timer::MaintenanceTimer;
use crate::readahead::Readahead;
use crate::scheduler::DiskScheduler;
use crate::volume::files::VolumeFiles;
use crate::volume::reader::RowCache;
use crate::{PutCause, StoreOptions};

/// Only the cleaner may take the last free files, so it works even on a completely full disk.
pub(crate) const RESERVED_FILE_COUNT: usize = 2;
const MIN_CONTAINERS_PER_DISK: u64 = 32;
/// The metadata of a volume takes at least 20 KiB, which would fill much of a disk with smaller ones.
const MIN_VOLUME_BYTES: u64 = 512 << 10;
/// A new file is preallocated only while the disk has space for this many, twice the open ones.
const MIN_FREE_FILE_COUNT: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ContainerKind {
    Segment,
    Volume,
}

/// Identifies a file of one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ContainerName {
    pub kind: ContainerKind,
    pub sequence: u64,
}

pub(crate) struct Disk {
    pub environment: Environment,
    pub options: StoreOptions,
    pub directory: SegmentDirectory,
    pub volume_files: VolumeFiles,
    pub readahead: Readahead,
    pub row_cache: RowCache,
    /// One for each open volume that recovery holds in memory.
    pub scan_permits: Semaphore,
    pub scheduler: DiskScheduler,
    pub health: DiskHealth,
    pub maintenance_timer: MaintenanceTimer,
    pub volume_counters: Mutex<VolumeCounters>,
    /// The space that images may take beyond that of other puts: one volume, or 1/32 of a small disk.
    image_reserve_bytes: u64,
    /// The bytes written since the store was opened, indexed by their cause.
    written_bytes: [AtomicU64; WriteCause::ALL.len()],
    /// The space left for puts: the last measurement minus the puts admitted since.
    free_bytes: AtomicI64,
    /// The part of the free space that `free_bytes` omits, because uploads cannot take it.
    repair_reserve_bytes: AtomicU64,
    /// The dead space of volumes at that measurement, which trimming would add.
    trimmable_bytes: AtomicU64,
    /// The space of the file system at that measurement, beyond half of the reserve.
    cleaning_bytes: AtomicU64,
    /// The files that are open for reading.
    file_cache: Mutex<FifoCache<ContainerName, Arc<dyn File>>>,
    read_limit: DiskReadLimit,
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Disk {
    /// Opens or creates the directory `path`, and lists its containers.
    pub async fn open(
        environment: &Environment,
        path: &Path,
        mut options: StoreOptions,
    ) -> io::Result<(Arc<Self>, Vec<ContainerName>)> {
        let (directory, segments) = SegmentDirectory::open(environment, path).await?;
        let (volume_files, volumes) = VolumeFiles::open(environment.file_system(), path).await?;
        let space = environment.file_system().get_disk_space(path).await?;
        let max_container_bytes = compute_capacity(space, &options) / MIN_CONTAINERS_PER_DISK;
        // A file system may report a capacity of 0, and a real one later.
        let mut image_reserve_bytes = options.volume_bytes;
        if max_container_bytes > 0 {
            image_reserve_bytes = image_reserve_bytes.min(max_container_bytes);
            options.segment_bytes = options.segment_bytes.min(max_container_bytes);
            options.volume_bytes =
                options.volume_bytes.min(max_container_bytes.max(MIN_VOLUME_BYTES));
        }
        let disk = Self {
            environment: environment.clone(),
            read_limit: DiskReadLimit::new(options.max_disk_read_bytes),
            file_cache: Mutex::new(FifoCache::new(options.max_open_file_count)),
            row_cache: RowCache::new(options.row_cache_bytes),
            scan_permits: Semaphore::new(options.max_scanned_volume_count),
            options,
            image_reserve_bytes,
            directory,
            volume_files,
            readahead: Readahead::default(),
            scheduler: DiskScheduler::new(),
            health: DiskHealth::default(),
            maintenance_timer: MaintenanceTimer::new(),
            volume_counters: Mutex::default(),
            written_bytes: Default::default(),
            free_bytes: AtomicI64::new(0),
            repair_reserve_bytes: AtomicU64::new(0),
            trimmable_bytes: AtomicU64::new(0),
            cleaning_bytes: AtomicU64::new(0),
        };
        let mut names = Vec::new();
        for (kind, sequences) in
            [(ContainerKind::Segment, segments), (ContainerKind::Volume, volumes)]
        {
            names.extend(sequences.into_iter().map(|sequence| ContainerName { kind, sequence }));
        }
        Ok((Arc::new(disk), names))
    }

    pub fn count_write(&self, cause: WriteCause, byte_count: u64) {
        self.written_bytes[cause as usize].fetch_add(byte_count, Relaxed);
    }

    pub fn get_written_bytes(&self, cause: WriteCause) -> u64 {
        self.written_bytes[cause as usize].load(Relaxed)
    }

    pub fn count_put_bytes(&self) -> u64 {
        let causes = [WriteCause::Upload, WriteCause::Image, WriteCause::Repair];
        causes.into_iter().map(|cause| self.get_written_bytes(cause)).sum()
    }

    pub fn get_status(&self) -> DiskStatus {
        let written_bytes =
            WriteCause::ALL.map(|cause| (cause, self.get_written_bytes(cause))).into();
        DiskStatus {
            directory: self.to_string(),
            failure: self.health.get_failure(),
            written_bytes,
            volumes: *self.volume_counters.lock(),
        }
    }

    /// Returns the space that the file system or the capacity leaves for uploads. The dead space of
    /// volumes is not included, and is trimmed as this falls.
    pub fn get_free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed).max(0) as u64
    }

    /// Like [`Self::get_free_bytes`], including the reserve for repair.
    pub fn get_total_free_bytes(&self) -> u64 {
        self.count_available_bytes(PutCause::Repair).max(0) as u64
    }

    /// Images may take more than other puts, so that compaction can free a full disk.
    pub fn has_space(&self, byte_count: u64, cause: PutCause) -> bool {
        self.count_available_bytes(cause) >= byte_count as i64
    }

    pub fn has_space_after_trimming(&self, byte_count: u64, cause: PutCause) -> bool {
        let trimmable_bytes = self.trimmable_bytes.load(Relaxed) as i64;
        self.count_available_bytes(cause) + trimmable_bytes >= byte_count as i64
    }

    /// Returns whether the cleaner may add `byte_count` to the volumes, and still leave space to the logs.
    pub fn has_cleaning_space(&self, byte_count: u64) -> bool {
        self.cleaning_bytes.load(Relaxed) >= byte_count
    }

    fn count_available_bytes(&self, cause: PutCause) -> i64 {
        let repair_reserve_bytes = self.repair_reserve_bytes.load(Relaxed);
        let reserve_bytes = match cause {
            PutCause::Upload => 0,
            PutCause::Repair | PutCause::CorruptPart => repair_reserve_bytes,
            PutCause::Image => repair_reserve_bytes + self.image_reserve_bytes,
        };
        self.free_bytes.load(Relaxed) + reserve_bytes as i64
    }

    pub fn set_trimmable_bytes(&self, byte_count: u64) {
        self.trimmable_bytes.store(byte_count, Relaxed);
    }

    pub fn consume_free_bytes(&self, byte_count: u64) {
        self.free_bytes.fetch_sub(byte_count as i64, Relaxed);
    }

    /// Updates the free space, given the space of the files.
    pub async fn measure_free_space(&self, used_bytes: u64) -> io::Result<()> {
        let space = self.environment.file_system().get_disk_space(self.directory.path()).await?;
        let capacity_bytes = compute_capacity(space, &self.options);
        let reserved_bytes =
            self.options.compute_reserved_bytes(space.total_bytes, self.image_reserve_bytes);
        let unreserved_bytes = space.available_bytes as i64 - reserved_bytes as i64;
        let growth_bytes = unreserved_bytes.min(capacity_bytes as i64 - used_bytes as i64);
        let reusable_bytes = self.directory.count_free_bytes() as i64
            - RESERVED_FILE_COUNT as i64 * self.options.segment_bytes as i64;
        let repair_reserve_bytes =
            ((used_bytes as i64 + growth_bytes) as f64 * REPAIR_RESERVE_SHARE) as u64;
        self.repair_reserve_bytes.store(repair_reserve_bytes, Relaxed);
        self.free_bytes.store(growth_bytes + reusable_bytes - repair_reserve_bytes as i64, Relaxed);
        self.cleaning_bytes
            .store(space.available_bytes.saturating_sub(reserved_bytes / 2), Relaxed);
        Ok(())
    }

    /// Returns whether a file can hold a segment without growing.
    pub fn is_full_length(&self, file_length: u64) -> bool {
        file_length >= self.options.segment_bytes / 4 * 3
    }

    /// Files that grow at the same time get interleaved extents, and each fdatasync must then also
    /// write a block of the extent tree. A nearly empty or nearly full store does not spend the space.
    pub async fn preallocate_file(&self, file: &dyn File, length: u64) {
        if self.count_put_bytes() > length / 2
            && self.get_free_bytes() > MIN_FREE_FILE_COUNT * length
        {
            // After a failure, the file grows with its batches.
            file.allocate_blocks(length).await.ok();
        }
    }

    pub fn build_path(&self, name: ContainerName) -> PathBuf {
        match name.kind {
            ContainerKind::Segment => self.directory.build_segment_path(name.sequence),
            ContainerKind::Volume => self.volume_files.build_path(name.sequence),
        }
    }

    async fn open_container(&self, name: ContainerName) -> io::Result<Arc<dyn File>> {
        self.environment.file_system().open_file(&self.build_path(name), OpenMode::Existing).await
    }

    /// Opens a file for reads that bypass the page cache.
    pub async fn open_uncached_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = self.environment.file_system().open_file(path, OpenMode::Uncached).await?;
        file.set_read_limit(&self.read_limit)?;
        Ok(file)
    }

    pub async fn read_allocated_bytes(&self, name: ContainerName) -> io::Result<u64> {
        Ok(self.open_container(name).await?.get_metadata().await?.allocated_bytes)
    }

    /// Opens a container for reading. If the process has no file descriptor left, it closes the
    /// cached files, so that the next attempt can succeed.
    pub async fn open_file(&self, name: ContainerName) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.get_open_file(name) {
            return Ok(file);
        }
        let result = self.open_container(name).await;
        if result.as_ref().is_err_and(is_out_of_resources) {
            self.file_cache.lock().clear();
        }
        let file = result?;
        // This also disables readahead: the neighbors of a piece belong to other ranges, or are
        // read from other replicas.
        file.set_read_limit(&self.read_limit)?;
        self.file_cache.lock().insert(name, file.clone());
        Ok(file)
    }

    pub fn get_open_file(&self, name: ContainerName) -> Option<Arc<dyn File>> {
        self.file_cache.lock().get(name).cloned()
    }

    /// Must follow the last [`Self::open_file`] of a discarded container, to release its space.
    pub fn close_file(&self, name: ContainerName) {
        self.file_cache.lock().remove(name);
    }
}

fn compute_capacity(space: DiskSpace, options: &StoreOptions) -> u64 {
    space.total_bytes.min(options.capacity_bytes.unwrap_or(u64::MAX))
}

impl fmt::Display for Disk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.directory.path().display().fmt(formatter)
    }
}
