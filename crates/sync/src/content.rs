//! The interfaces through which a pass reads a source and writes a target.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use rangemap::RangeSet;

use crate::pass::Pass;
use crate::tree::{Identity, Tree};

/// The unit of a transfer and of an archive's objects.
pub const BLOCK_BYTES: u64 = 4 << 20;
/// The unit of holes and of changed ranges.
pub const PAGE_BYTES: u64 = 4096;

pub type Ranges = RangeSet<u64>;

/// The offsets and the bytes of ascending, disjoint ranges of one block.
pub type Patch = Vec<(u64, Bytes)>;

#[async_trait(?Send)]
pub trait Source {
    /// Describes the current tree. It omits an entry that it cannot read, and records that in `pass`.
    async fn scan_tree(&self, pass: &Pass) -> Result<Tree>;

    /// Returns the tree of a directory tag that the last scan has listed. It has no tags itself.
    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree>;

    /// Opens a version that the last scan, or a tagged tree since then, has listed.
    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>>;
}

#[async_trait(?Send)]
pub trait Target {
    /// Makes the target equal to `tree`, except for the failures that it records in `pass`.
    async fn apply_tree(&self, pass: &Pass, source: &dyn Source, tree: &Tree) -> Result<()>;
}

/// One version of a file.
#[async_trait]
pub trait Content: Send + Sync {
    fn get_size(&self) -> u64;

    /// Returns the parts of `range` that may have data.
    async fn list_data_ranges(&self, range: Range<u64>) -> Result<Ranges>;

    /// Reads ascending and disjoint `ranges`, which lie in one block and within the size.
    async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>>;

    /// Returns ranges that cover the differences from `base_version` of the same file, if it knows them.
    async fn list_changes(&self, _base_version: u64) -> Result<Option<Ranges>> {
        Ok(None)
    }

    /// Fails with [`SourceChanged`] if the reads so far may have returned another version.
    async fn confirm_unchanged(&self) -> Result<()> {
        Ok(())
    }
}

/// Builds one version of a file at the target, from its base or from an empty file.
#[async_trait(?Send)]
pub trait Writer {
    /// Returns whether an incomplete version can be committed where no reader sees it.
    fn supports_checkpoints(&self) -> bool;

    /// Calls run concurrently, each for another block.
    async fn write_patch(&self, patch: Patch) -> Result<()>;

    /// Applies the patches so far, extends the file to `size`, and returns the result.
    async fn commit_patches(&self, size: u64) -> Result<Arc<dyn Content>>;

    /// Records that the first `size` bytes are verified, so that a later pass can use them as a base.
    async fn record_checkpoint(&self, size: u64) -> Result<()>;
}

/// What a scan has listed no longer exists, so another pass is needed.
#[derive(Debug)]
pub struct SourceChanged(pub String);

impl Default for SourceChanged {
    fn default() -> Self {
        Self("the source changed during the copy".to_owned())
    }
}

impl fmt::Display for SourceChanged {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for SourceChanged {}

/// Runs a function that blocks on another thread.
pub async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(function).await?
}

/// Returns the parts of `ranges` that lie in `bounds`.
pub fn clip_ranges<'a>(
    ranges: &'a Ranges,
    bounds: &'a Range<u64>,
) -> impl Iterator<Item = Range<u64>> + 'a {
    let parts = ranges.overlapping(bounds);
    parts
        .map(|range| range.start.max(bounds.start)..range.end.min(bounds.end))
        .filter(|range| !range.is_empty())
}

pub fn list_patch_ranges(patch: &Patch) -> Vec<Range<u64>> {
    patch.iter().map(|(offset, data)| *offset..offset + data.len() as u64).collect()
}
