//! Advisory locks, which hold across the cluster, and their effects on changes and pinned versions.

pub(crate) mod change_checks;
pub(crate) mod pin_advance;
pub(crate) mod requests;
pub(crate) mod snapshot_fcntl;
pub(crate) mod snapshot_flock;
pub(crate) mod table;

use std::sync::Arc;

use piecelog_client::Client;

use crate::files::Files;
use crate::kernel_cache::KernelState;
use crate::locks::table::LockTable;

pub(crate) struct Locks {
    client: Client,
    kernel: Arc<KernelState>,
    files: Arc<Files>,
    pub(crate) table: LockTable,
}

impl Locks {
    pub(crate) fn new(client: Client, kernel: Arc<KernelState>, files: Arc<Files>) -> Self {
        Self { table: LockTable::new(kernel.saved.clone()), client, kernel, files }
    }
}
