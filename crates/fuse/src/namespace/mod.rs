//! Names, directories, and the attributes that the root group stores.

pub(crate) mod attribute_changes;
pub(crate) mod cached_requests;
pub(crate) mod change_permissions;
pub(crate) mod directory_lookups;
pub(crate) mod entries;
pub(crate) mod inode_details;
pub(crate) mod inode_lookups;
pub(crate) mod listings;
pub(crate) mod lookup_retries;
pub(crate) mod open_permissions;
pub(crate) mod statistics;
pub(crate) mod tagged_entries;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use piecelog_admin::SpaceStatus;
use piecelog_client::Client;

use crate::files::Files;
use crate::files::handles::HandleTable;
use crate::kernel_cache::KernelState;
use crate::locks::Locks;
use crate::namespace::directory_lookups::DirectoryLookups;
use crate::namespace::listings::Listing;
use crate::namespace::lookup_retries::RetriedPaths;

pub(crate) struct Namespace {
    client: Client,
    kernel: Arc<KernelState>,
    files: Arc<Files>,
    locks: Arc<Locks>,
    pub(crate) listings: HandleTable<Mutex<Listing>>,
    pub(crate) directory_lookups: DirectoryLookups,
    retried_paths: RetriedPaths,
    space_cache: tokio::sync::Mutex<Option<(Instant, SpaceStatus)>>,
}

impl Namespace {
    pub(crate) fn new(
        client: Client,
        kernel: Arc<KernelState>,
        files: Arc<Files>,
        locks: Arc<Locks>,
    ) -> Self {
        Self {
            listings: HandleTable::new(kernel.saved.get_counter_start()),
            client,
            kernel,
            files,
            locks,
            directory_lookups: DirectoryLookups::default(),
            retried_paths: RetriedPaths::default(),
            space_cache: tokio::sync::Mutex::default(),
        }
    }
}
