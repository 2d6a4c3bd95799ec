//! One disk: its segment directory, its open files and its free space.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::{fmt, io};

use parking_lot::Mutex;
use piecelog_runtime::{DiskReadLimit, DiskSpace, Environment, File};
use piecelog_segment::SegmentDirectory;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::StoreOptions;
use crate::readahead::Readahead;

/// Only the cleaner may take the last free files, so it works even on a completely full disk.
pub(crate) const RESERVED_FILE_COUNT: usize = 2;
const MIN_SEGMENTS_PER_DISK: u64 = 32;

/// Cumulative byte counts since the store was opened.
#[derive(Default)]
pub(crate) struct DiskCounters {
    pub put_bytes: AtomicU64,
    pub moved_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// Open segment files by sequence number, evicted first in, first out.
#[derive(Default)]
struct FileCache {
    files: FxHashMap<u64, Arc<dyn File>>,
    insertion_order: VecDeque<u64>,
}

pub(crate) struct Disk {
    pub environment: Environment,
    pub options: StoreOptions,
    pub directory: SegmentDirectory,
    pub counters: DiskCounters,
    pub readahead: Readahead,
    /// When the last batch of puts without a large piece started.
    pub last_small_put_time: Mutex<Option<Instant>>,
    /// The space left for puts: the last measurement minus the puts admitted since.
    free_bytes: AtomicI64,
    file_cache: Mutex<FileCache>,
    read_limit: DiskReadLimit,
}

impl Disk {
    pub async fn new(
        environment: &Environment,
        directory: SegmentDirectory,
        mut options: StoreOptions,
    ) -> io::Result<Self> {
        let space = environment.file_system().get_disk_space(directory.path()).await?;
        let capacity_bytes = compute_capacity(space, &options);
        options.segment_bytes = options.segment_bytes.min(capacity_bytes / MIN_SEGMENTS_PER_DISK);
        Ok(Self {
            environment: environment.clone(),
            read_limit: DiskReadLimit::new(options.max_disk_read_bytes),
            options,
            directory,
            counters: DiskCounters::default(),
            readahead: Readahead::default(),
            last_small_put_time: Mutex::default(),
            free_bytes: AtomicI64::new(0),
            file_cache: Mutex::default(),
        })
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed).max(0) as u64
    }

    pub fn consume_free_bytes(&self, byte_count: u64) {
        self.free_bytes.fetch_sub(byte_count as i64, Relaxed);
    }

    /// Updates the free space, given the total length of the files. Returns whether the file
    /// system has less space available than is reserved.
    pub async fn measure_free_space(&self, used_bytes: u64) -> io::Result<bool> {
        let space = self.environment.file_system().get_disk_space(self.directory.path()).await?;
        let capacity_bytes = compute_capacity(space, &self.options);
        let reserved_bytes = self.options.reserved_bytes.min(space.total_bytes / 10);
        let unreserved_bytes = space.available_bytes as i64 - reserved_bytes as i64;
        let growth_bytes = unreserved_bytes.min(capacity_bytes as i64 - used_bytes as i64);
        let reusable_bytes = self.directory.count_free_bytes() as i64
            - RESERVED_FILE_COUNT as i64 * self.options.segment_bytes as i64;
        self.free_bytes.store(growth_bytes + reusable_bytes, Relaxed);
        Ok(unreserved_bytes < 0)
    }

    /// Returns whether a file can hold a segment without growing.
    pub fn is_full_length(&self, file_length: u64) -> bool {
        file_length >= self.options.segment_bytes / 4 * 3
    }

    pub async fn open_file(&self, sequence: u64) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.file_cache.lock().files.get(&sequence) {
            return Ok(file.clone());
        }
        let file = self.directory.open_segment_file(sequence).await?;
        // This also disables readahead: the neighbors of a piece belong to other ranges, or are
        // read from other replicas.
        file.set_read_limit(&self.read_limit);
        let mut cache = self.file_cache.lock();
        if cache.files.insert(sequence, file.clone()).is_none() {
            cache.insertion_order.push_back(sequence);
        }
        if cache.insertion_order.len() > self.options.max_open_file_count
            && let Some(oldest) = cache.insertion_order.pop_front()
        {
            cache.files.remove(&oldest);
        }
        Ok(file)
    }

    /// Must follow the last [`Self::open_file`] of a discarded segment, to release its space.
    pub fn close_file(&self, sequence: u64) {
        self.file_cache.lock().files.remove(&sequence);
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
