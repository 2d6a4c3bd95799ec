//! The options and the state of a mount.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use fuser::{Errno, Notifier};
use parking_lot::Mutex;
use piecelog_admin::SpaceStatus;
use piecelog_client::Client;
use rustix::fs::{AtFlags, Statx, StatxFlags, makedev, statx};
use tokio::sync::SetOnce;

use crate::attribute_lookups::AttributeLookups;
use crate::directory_lookups::DirectoryLookups;
use crate::error::Result;
use crate::handles::{HandleTable, OpenFile};
use crate::holds::HeldFiles;
use crate::inode_numbers::PrivateNumbers;
use crate::kernel_cache::KernelCache;
use crate::listings::Listing;
use crate::lock_table::LockTable;
use crate::lookup_retries::RetriedPaths;
use crate::nodes::NodeTable;
use crate::read_guard::ReadGuard;
use crate::recreated_files::RemovedFiles;
use crate::shutdown::Shutdown;

#[derive(Clone, Copy, Debug, Default)]
pub struct MountOptions {
    /// Accepts calls whose length cannot be determined. It is off because other writes may then
    /// land in the middle of a large call (journal/mount.md); turn it on for io_uring, or where the
    /// mount may not trace its callers, if no concurrent calls overlap or append.
    pub allow_split_calls: bool,
    /// Accepts the kernel's cached file size where the mount cannot correct it. It is off because a
    /// copy may then end early (journal/mount.md); turn it on to open files read-write without
    /// `CAP_SYS_ADMIN`, if no program splices from a file that another is changing.
    pub allow_cached_size: bool,
    pub allow_other: bool,
    pub read_only: bool,
}

impl MountOptions {
    /// Decides about a call of `thread_id` whose inspection failed with `error`.
    pub(crate) fn accept_unknown_call(self, thread_id: u32, error: &io::Error) -> Result<()> {
        if self.allow_split_calls {
            return Ok(());
        }
        tracing::error!(
            thread_id,
            "refusing a call whose arguments are unknown ({error}); give the mount CAP_SYS_PTRACE, or \
             pass --allow-split-calls"
        );
        Err(Errno::EPERM)
    }
}

pub(crate) struct Mount {
    pub(crate) client: Client,
    pub(crate) options: MountOptions,
    pub(crate) notifier: OnceLock<Notifier>,
    /// The `st_dev` of all files.
    pub(crate) device: Arc<SetOnce<u64>>,
    pub(crate) shutdown: Shutdown,
    pub(crate) nodes: Mutex<NodeTable>,
    pub(crate) files: HandleTable<OpenFile>,
    pub(crate) private_numbers: Mutex<PrivateNumbers>,
    pub(crate) listings: HandleTable<Mutex<Listing>>,
    pub(crate) kernel_cache: KernelCache,
    pub(crate) read_guard: ReadGuard,
    pub(crate) locks: LockTable,
    pub(crate) held_files: Arc<HeldFiles>,
    pub(crate) directory_lookups: DirectoryLookups,
    pub(crate) removed_files: RemovedFiles,
    pub(crate) retried_paths: RetriedPaths,
    pub(crate) space_cache: tokio::sync::Mutex<Option<(Instant, SpaceStatus)>>,
}

impl Mount {
    pub(crate) fn new(client: Client, directory: &Path, options: MountOptions) -> Self {
        let device = Arc::new(SetOnce::new());
        Self {
            held_files: Arc::new(HeldFiles::new(client.clone())),
            client,
            options,
            notifier: OnceLock::new(),
            device: device.clone(),
            shutdown: Shutdown::default(),
            nodes: Mutex::new(NodeTable::new()),
            files: HandleTable::new(),
            private_numbers: Mutex::default(),
            listings: HandleTable::new(),
            kernel_cache: KernelCache::new(AttributeLookups::new(directory, device)),
            read_guard: ReadGuard::default(),
            locks: LockTable::default(),
            directory_lookups: DirectoryLookups::default(),
            removed_files: RemovedFiles::default(),
            retried_paths: RetriedPaths::default(),
            space_cache: tokio::sync::Mutex::default(),
        }
    }
}

/// Returns the kernel's attributes of `path`, or of `base` if that is empty, without a `getattr`.
pub(crate) fn read_cached_status(base: impl AsFd, path: &Path) -> rustix::io::Result<Statx> {
    statx(base, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)
}

pub(crate) fn find_device(base: impl AsFd, path: &Path) -> io::Result<u64> {
    Ok(get_device(&read_cached_status(base, path)?))
}

pub(crate) fn get_device(status: &Statx) -> u64 {
    makedev(status.stx_dev_major, status.stx_dev_minor)
}
