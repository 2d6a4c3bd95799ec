//! The options, limits and failures of one pass.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::OptionFuture;
use serde::Serialize;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};
use twox_hash::XxHash3_64;

use crate::Progress;
use crate::content::{BLOCK_BYTES, SourceChanged};
use crate::tree::Identity;

/// The number of inodes that are scanned or copied at a time.
pub const MAX_CONCURRENT_INODES: usize = 128;
/// These two counts limit the transfers of more than one block, and the others, which bounds the memory.
const MAX_CONCURRENT_LARGE_TRANSFERS: usize = 4;
const MAX_CONCURRENT_SMALL_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct SyncOptions {
    /// Removes the entries and tags that an earlier pass wrote and that the source no longer has.
    pub delete: bool,
    /// Replaces entries and tags that no pass from this source wrote, or that have changed since.
    pub overwrite: bool,
    /// Reads every written byte back before it is published.
    pub verify: bool,
    /// The bytes of a long transfer between two points from which it can resume.
    pub checkpoint_bytes: u64,
    /// Limits the rate at which the source is read.
    pub max_bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// Relative to the source.
    pub path: String,
    pub message: String,
    #[serde(skip)]
    pub(crate) is_transient: bool,
}

pub struct Pass {
    pub options: SyncOptions,
    pub progress: Arc<Progress>,
    /// Identifies the source, so that a target can tell its entries from those of another one.
    pub source_name: String,
    /// Random. It makes the names of temporary entries and of objects unique.
    pub nonce: u64,
    pub start_time: Instant,
    large_transfers: Semaphore,
    small_bytes: Semaphore,
    large_local_copies: Semaphore,
    failures: RefCell<Vec<Failure>>,
    /// The files whose latest version the source has lost. The tree has an earlier one.
    outdated_files: RefCell<BTreeSet<Identity>>,
    next_read_time: Cell<Instant>,
}

impl Pass {
    pub fn new(options: SyncOptions, progress: Arc<Progress>, source_name: String) -> Self {
        Self {
            options,
            progress,
            source_name,
            nonce: rand::random(),
            start_time: Instant::now(),
            large_transfers: Semaphore::new(MAX_CONCURRENT_LARGE_TRANSFERS),
            small_bytes: Semaphore::new(MAX_CONCURRENT_SMALL_BYTES),
            large_local_copies: Semaphore::new(MAX_CONCURRENT_LARGE_TRANSFERS),
            failures: RefCell::default(),
            outdated_files: RefCell::default(),
            next_read_time: Instant::now().into(),
        }
    }

    pub fn hash_source_name(&self) -> u64 {
        XxHash3_64::oneshot(self.source_name.as_bytes())
    }

    /// After a failure, an entry may be absent from the tree only because it could not be read.
    pub fn may_delete(&self) -> bool {
        self.options.delete && !self.has_failures()
    }

    pub fn has_failures(&self) -> bool {
        self.count_failures() > 0
    }

    pub fn count_failures(&self) -> usize {
        self.failures.borrow().len()
    }

    /// Records an error as the failure of `path`, after which the pass continues.
    pub fn check_result<T>(&self, path: &str, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.record_failure(path, &error)).ok()
    }

    pub fn record_failure(&self, path: &str, error: &anyhow::Error) {
        let (message, is_transient) = (format!("{error:#}"), error.is::<SourceChanged>());
        self.failures.borrow_mut().push(Failure { path: path.to_owned(), message, is_transient });
    }

    pub fn record_outdated_file(&self, identity: Identity) {
        self.outdated_files.borrow_mut().insert(identity);
    }

    pub fn take_outdated_files(&self) -> BTreeSet<Identity> {
        self.outdated_files.take()
    }

    pub fn into_failures(self) -> Vec<Failure> {
        self.failures.into_inner()
    }

    /// Waits until a transfer that reads `byte_count` bytes may start.
    pub async fn admit_transfer(&self, byte_count: u64) -> Result<SemaphorePermit<'_>> {
        Ok(match byte_count > BLOCK_BYTES {
            true => self.large_transfers.acquire().await?,
            false => self.small_bytes.acquire_many(byte_count as u32).await?,
        })
    }

    /// Waits until a local file of `byte_count` bytes may be duplicated, which bounds the disk space.
    pub async fn admit_local_copy(&self, byte_count: u64) -> Result<Option<SemaphorePermit<'_>>> {
        let permit = (byte_count > BLOCK_BYTES).then(|| self.large_local_copies.acquire());
        Ok(OptionFuture::from(permit).await.transpose()?)
    }

    /// Waits until `max_bytes_per_second` permits a read of `byte_count` bytes.
    pub async fn wait_for_rate_limit(&self, byte_count: u64) {
        let Some(rate) = self.options.max_bytes_per_second else { return };
        let start_time = self.next_read_time.get().max(Instant::now());
        let duration = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        self.next_read_time.set(start_time + duration);
        sleep_until(start_time).await;
    }
}
