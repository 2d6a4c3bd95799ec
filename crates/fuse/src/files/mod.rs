//! Open files: their reads, writes and copies.

pub(crate) mod allocation;
pub(crate) mod ambiguous_opens;
pub(crate) mod failed_reads;
pub(crate) mod handles;
pub(crate) mod holds;
pub(crate) mod holes;
pub(crate) mod lost_buffers;
pub(crate) mod open;
pub(crate) mod parallel_readahead;
pub(crate) mod pending_version;
pub(crate) mod pinned_version;
pub(crate) mod prefetch;
pub(crate) mod saved_opens;
pub(crate) mod saved_writes;
pub(crate) mod shared_reads;
pub(crate) mod status;
pub(crate) mod unfinished_calls;
pub(crate) mod writer;

use std::sync::Arc;

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::{Client, FileKey, NamespaceCache};
use rustc_hash::FxHashMap;

use crate::files::handles::{HandleTable, OpenFile};
use crate::files::holds::HeldFiles;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::inode_numbers::PrivateNumbers;

pub(crate) struct Files {
    client: Client,
    kernel: Arc<KernelState>,
    pub(crate) opens: HandleTable<OpenFile>,
    pub(crate) names: NamespaceCache,
    pub(crate) held_files: Arc<HeldFiles>,
    private_numbers: Mutex<PrivateNumbers>,
    /// The losses of released opens that no program has learned of.
    unreported_losses: Mutex<FxHashMap<FileKey, Errno>>,
}

impl Files {
    pub(crate) fn new(client: Client, kernel: Arc<KernelState>) -> Self {
        let held_files = Arc::new(HeldFiles::new(client.clone(), &kernel.saved));
        let counter_start = kernel.saved.get_counter_start();
        Self {
            names: NamespaceCache::new(client.clone()),
            client,
            kernel,
            opens: HandleTable::new(counter_start),
            held_files,
            private_numbers: Mutex::new(PrivateNumbers(counter_start)),
            unreported_losses: Mutex::default(),
        }
    }
}
