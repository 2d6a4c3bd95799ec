//! The interfaces through which a pass reads a source and writes a target.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use rangemap::RangeSet;

use crate::lineage::{CopiedVersion, Formation};
use crate::pass::Pass;
use crate::store::StoreSource;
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
    /// Fails if the source does not exist, so that a wrong address leaves the target unchanged.
    async fn check_top(&self) -> Result<()>;

    /// Returns the source if it is a store, whose identities and versions belong to one formation.
    fn as_store(&self) -> Option<&StoreSource> {
        None
    }

    /// Describes the current tree. It omits an entry that it cannot read, and records that in `pass`.
    async fn scan_tree(&self, pass: &Pass) -> Result<Tree>;

    /// Returns the tree of a directory tag that the last scan has listed. It has no tags itself.
    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree>;

    /// Opens a version that the last scan, or a tagged tree since then, has listed.
    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>>;
}

#[async_trait(?Send)]
pub trait Target {
    /// Takes the target for `pass`, which then scans the source. So no pass replaces the result of a
    /// later scan: of two concurrent ones, one waits or fails.
    async fn begin_update<'a>(&'a self, pass: &'a Pass) -> Result<Box<dyn TargetUpdate + 'a>>;
}

#[async_trait(?Send)]
pub trait TargetUpdate {
    /// Returns the formation that the last pass from a store has recorded.
    fn get_formation(&self) -> Option<Formation>;

    async fn list_copies(&self) -> Result<Vec<CopiedVersion>>;

    /// Opens an item of [`Self::list_copies`] that has a version, unless the target has lost it.
    async fn open_copy(&self, copy: &CopiedVersion) -> Result<Option<Arc<dyn Content>>>;

    /// Makes the target equal to `tree`, except for the failures that it records in the pass.
    async fn apply_tree(
        &self,
        source: &dyn Source,
        tree: &Tree,
        formation: Option<Formation>,
    ) -> Result<()>;

    async fn release_target(&self) -> Result<()> {
        Ok(())
    }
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

/// Another pass has taken the target, so this one must begin again.
#[derive(Debug)]
pub struct TargetTaken;

impl fmt::Display for TargetTaken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("another process is writing to this target")
    }
}

impl std::error::Error for TargetTaken {}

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
