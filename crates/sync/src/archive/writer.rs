//! Adds one version of a file to an archive. Each patch becomes a layer of its block.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::{Context, Result};
use async_trait::async_trait;

use super::bucket::ObjectReference;
use super::content::{ArchiveContent, read_visible_parts};
use super::manifest::{ContentRecord, Index, IndexLocation, Layer};
use super::update::ArchiveUpdate;
use crate::content::{BLOCK_BYTES, Content, Patch, Ranges, Writer, list_patch_ranges};
use crate::tree::Identity;

/// A block that would exceed one of these limits is rewritten as one layer, which bounds a read.
const MAX_LAYER_COUNT: usize = 8;
const MAX_LAYER_BYTES: u64 = 2 * BLOCK_BYTES;
/// An index with more ranges is an object of its own.
const MAX_INLINE_RANGE_COUNT: usize = 4;

pub struct ArchiveWriter<'a> {
    update: &'a ArchiveUpdate<'a>,
    identity: Identity,
    version: u64,
    index: RefCell<Index>,
    /// The index at the last commit.
    committed_index: RefCell<Arc<Index>>,
}

impl<'a> ArchiveWriter<'a> {
    pub fn new(
        update: &'a ArchiveUpdate<'a>,
        identity: Identity,
        version: u64,
        index: Index,
    ) -> Self {
        Self { update, identity, version, index: index.into(), committed_index: RefCell::default() }
    }

    /// Adds the last commit, which has `size` bytes, to the manifest.
    pub async fn record_content(&self, size: u64, is_partial: bool) -> Result<()> {
        let index = self.committed_index.borrow().clone();
        let range_count: usize = index.values().flatten().map(|layer| layer.ranges.len()).sum();
        let index = if range_count <= MAX_INLINE_RANGE_COUNT {
            IndexLocation::Inline(Index::clone(&index))
        } else {
            let name = self.update.allocate_object_name();
            IndexLocation::Object(
                ObjectReference::write_json(&self.update.bucket, name, &*index).await?,
            )
        };
        self.update
            .add_content(
                self.identity,
                self.version,
                ContentRecord { size, is_partial, index, tree_count: 0 },
            )
            .await
    }
}

#[async_trait(?Send)]
impl Writer for ArchiveWriter<'_> {
    fn supports_checkpoints(&self) -> bool {
        true
    }

    async fn write_patch(&self, mut patch: Patch) -> Result<()> {
        let number = patch.first().context("the patch is empty")?.0 / BLOCK_BYTES;
        let (bucket, written) = (&self.update.bucket, Ranges::from_iter(list_patch_ranges(&patch)));
        let mut layers = self.index.borrow_mut().remove(&number).unwrap_or_default();
        layers
            .retain(|layer| layer.ranges.iter().any(|range| written.gaps(range).next().is_some()));
        let patch_bytes: u64 = patch.iter().map(|(_, data)| data.len() as u64).sum();
        let byte_count = patch_bytes + layers.iter().map(Layer::count_bytes).sum::<u64>();
        if layers.len() >= MAX_LAYER_COUNT || byte_count > MAX_LAYER_BYTES {
            let block = number * BLOCK_BYTES..(number + 1) * BLOCK_BYTES;
            let unwritten = Vec::from_iter(written.gaps(&block));
            patch.extend(
                read_visible_parts(bucket, &std::mem::take(&mut layers), &unwritten).await?,
            );
            patch.sort_by_key(|&(offset, _)| offset);
        }
        let ranges = Vec::from_iter(Ranges::from_iter(list_patch_ranges(&patch)));
        let parts = patch.into_iter().map(|(_, data)| data).collect();
        let object =
            ObjectReference::write(bucket, self.update.allocate_object_name(), parts).await?;
        layers.push(Layer { object, ranges });
        self.index.borrow_mut().insert(number, layers);
        Ok(())
    }

    async fn commit_patches(&self, size: u64) -> Result<Arc<dyn Content>> {
        let (bucket, index) = (self.update.bucket.clone(), Arc::new(self.index.borrow().clone()));
        self.committed_index.replace(index.clone());
        Ok(Arc::new(ArchiveContent { bucket, size, index, versions: Default::default() }))
    }

    async fn record_checkpoint(&self, size: u64) -> Result<()> {
        if self.update.is_save_due() { self.record_content(size, true).await } else { Ok(()) }
    }
}
