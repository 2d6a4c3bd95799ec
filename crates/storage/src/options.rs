//! Sizes and thresholds of the piece store.

use std::time::Duration;

use crate::writer::QueueKind;

/// The most memory that a piece was measured to take, in the index and in its volume's layout.
const PIECE_MEMORY_BYTES: u64 = 56;

/// Every size applies to each disk.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The size at which a segment is sealed. A small disk uses 1/32 of its capacity instead.
    pub segment_bytes: u64,
    /// The size of a volume, below 256 MiB. A small disk uses 1/32 of its capacity, but at least 512 KiB.
    pub volume_bytes: u64,
    /// Copies of at least this length go to volumes, where padding adds 2 KiB on average.
    pub min_volume_piece_bytes: u64,
    /// Shorter free extents of a volume receive no data, because each costs a disk request.
    pub min_extent_bytes: u64,
    /// A volume is reused once this share of it has died. Otherwise, puts go to a new file.
    pub min_reusable_share: f64,
    /// Limits the total size of the segments and volumes. By default, only the file system does.
    pub capacity_bytes: Option<u64>,
    /// Puts leave this much of a large file system to the logs and the cleaner.
    pub reserved_bytes: u64,
    /// A put fails with `Overloaded` while this many bytes wait for each writer.
    pub max_queued_bytes: u64,
    /// An upload also fails with `Overloaded` while a put has waited this long for each writer.
    pub max_queue_delay: Duration,
    /// A batch takes no further piece once it has this size.
    pub max_batch_bytes: u64,
    /// Pieces of at least this size have their own writer, so that they do not delay small ones.
    pub large_piece_bytes: u64,
    /// The number of additional writers. One writer cannot copy and fsync at the same time.
    pub overflow_writer_count: usize,
    /// A put goes to an overflow writer while its usual writer has this many bytes queued.
    pub overflow_bytes: u64,
    /// The most dead bytes per live byte that the segments, or the volumes, of a disk keep.
    pub max_garbage_ratio: f64,
    /// The most dead bytes per live byte that segments keep on a full disk, and volumes without puts.
    pub min_garbage_ratio: f64,
    /// The puts within this time determine how much dead space is kept for reuse.
    pub reuse_window: Duration,
    /// The interval at which free space is measured and segments are considered for cleaning.
    pub maintenance_interval: Duration,
    /// Further uncached reads wait while the disk is reading this many bytes.
    pub max_disk_read_bytes: u32,
    /// The most files that are kept open for reading.
    pub max_open_file_count: usize,
    /// The memory for the rows of volumes that are being read. They describe 400 times as much data.
    pub row_cache_bytes: u64,
    /// Recovery reads this many open volumes at a time, each completely into memory.
    pub max_scanned_volume_count: usize,
    /// Uploads fail with `NoSpace` while all disks together have this many pieces. Images and repair
    /// may add a quarter.
    pub max_piece_count: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 24 << 20,
            volume_bytes: 64 << 20,
            min_volume_piece_bytes: (4 << 10) + 1,
            min_extent_bytes: 20 << 10,
            min_reusable_share: 0.25,
            capacity_bytes: None,
            reserved_bytes: 1 << 30,
            max_queued_bytes: 96 << 20,
            max_queue_delay: Duration::from_secs(1),
            max_batch_bytes: 8 << 20,
            large_piece_bytes: 256 << 10,
            overflow_writer_count: 2,
            overflow_bytes: 2 << 20,
            max_garbage_ratio: 1.0,
            min_garbage_ratio: 0.05,
            reuse_window: Duration::from_secs(5),
            maintenance_interval: Duration::from_millis(250),
            max_disk_read_bytes: 3 << 20,
            max_open_file_count: 2048,
            row_cache_bytes: 32 << 20,
            max_scanned_volume_count: 8,
            max_piece_count: u64::MAX,
        }
    }
}

impl StoreOptions {
    /// Lowers the limits so that the index takes at most half of `memory_bytes`, the queues an eighth,
    /// the row caches 1/64, and recovery, which precedes their use, a quarter.
    pub fn apply_memory_limit(&mut self, memory_bytes: u64, disk_count: usize) {
        let disk_bytes = memory_bytes / disk_count.max(1) as u64;
        let queue_count = (QueueKind::PRIMARY.len() + self.overflow_writer_count) as u64;
        self.max_queued_bytes = self.max_queued_bytes.min(disk_bytes / 8 / queue_count);
        self.row_cache_bytes = self.row_cache_bytes.min(disk_bytes / 64);
        let volume_count = (disk_bytes / 4 / self.volume_bytes) as usize;
        self.max_scanned_volume_count = self.max_scanned_volume_count.min(volume_count.max(1));
        self.max_piece_count =
            self.max_piece_count.min(memory_bytes / 2 / 5 * 4 / PIECE_MEMORY_BYTES);
    }

    /// Returns the space that puts leave on a file system of `total_bytes`: a tenth, up to
    /// `reserved_bytes`. Images, zero filling and the cleaner each take up to a file of it, so it stays
    /// at three files if `total_bytes` shrinks after the file sizes are chosen, as in a shared pool.
    pub(crate) fn compute_reserved_bytes(&self, total_bytes: u64, image_reserve_bytes: u64) -> u64 {
        let min_bytes = 3 * self.segment_bytes.max(image_reserve_bytes);
        (total_bytes / 10).max(min_bytes).min(self.reserved_bytes)
    }
}
