//! Sizes, rates and intervals of the storage role.

use std::time::Duration;

use piecelog_proto::reclamation::MAX_PIECES_PER_QUERY;
use piecelog_storage::StoreOptions;

#[derive(Clone, Debug)]
pub struct StorageOptions {
    pub store: StoreOptions,
    /// Further fetches wait while this many bytes are being read. Transfers between nodes have half as
    /// much in addition, and the decoding of pieces a quarter.
    pub max_concurrent_read_bytes: u32,
    /// The most piece IDs in one listing or state query, up to [`MAX_PIECES_PER_QUERY`].
    pub page_piece_count: usize,
    /// The interval at which a log group with few deaths and new pieces is asked about them.
    pub reclamation_interval: Duration,
    /// The interval at which new pieces are announced to peers. A piece is announced once it has
    /// this age, so that repair does not duplicate an upload in progress.
    pub comparison_interval: Duration,
    /// A peer that has not received an announcement within this time must compare all pieces.
    pub recent_piece_retention: Duration,
    /// The interval of the full comparisons with peers and log groups, which are only a backstop.
    pub full_comparison_interval: Duration,
    /// A response to a peer or to fsck takes no further piece once it covers this many bytes.
    pub transfer_batch_bytes: usize,
    /// The rate at which the node copies pieces from all of its peers together.
    pub repair_bytes_per_second: u64,
    pub scrub_bytes_per_second: u64,
    /// The pause before each pass of the scrubber.
    pub scrub_interval: Duration,
    /// The node drains itself once every put has failed with an I/O error for this long.
    pub disk_failure_timeout: Duration,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            store: StoreOptions::default(),
            max_concurrent_read_bytes: 256 << 20,
            page_piece_count: MAX_PIECES_PER_QUERY / 8,
            reclamation_interval: Duration::from_secs(1),
            comparison_interval: Duration::from_secs(1),
            recent_piece_retention: Duration::from_secs(15),
            full_comparison_interval: Duration::from_secs(3600),
            transfer_batch_bytes: 2 << 20,
            repair_bytes_per_second: 200 << 20,
            scrub_bytes_per_second: 8 << 20,
            scrub_interval: Duration::from_secs(60),
            disk_failure_timeout: Duration::from_secs(120),
        }
    }
}

impl StorageOptions {
    /// Lowers the limits so that the role needs at most three quarters of `memory_bytes`. The rest is
    /// for connections, threads and the allocator.
    pub fn apply_memory_limit(&mut self, memory_bytes: u64, disk_count: usize) {
        self.store.apply_memory_limit(memory_bytes, disk_count);
        let read_bytes = u32::try_from(memory_bytes / 16).unwrap_or(u32::MAX);
        self.max_concurrent_read_bytes = self.max_concurrent_read_bytes.min(read_bytes);
    }
}
