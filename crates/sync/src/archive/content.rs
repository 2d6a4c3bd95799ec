//! Reads one version of a file in an archive.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;

use super::bucket::Bucket;
use super::manifest::{ContentRecord, Index, Layer, Versions};
use crate::content::{BLOCK_BYTES, Content, Patch, Ranges, clip_ranges};

pub struct ArchiveContent {
    pub bucket: Arc<dyn Bucket>,
    pub size: u64,
    pub index: Arc<Index>,
    /// The other versions of the file.
    pub versions: Versions,
}

impl ArchiveContent {
    pub async fn open(
        bucket: &Arc<dyn Bucket>,
        record: &ContentRecord,
        versions: Versions,
    ) -> Result<Self> {
        let index = record.load_index(bucket).await?.into();
        Ok(Self { bucket: bucket.clone(), size: record.size, index, versions })
    }
}

#[async_trait]
impl Content for ArchiveContent {
    fn get_size(&self) -> u64 {
        self.size
    }

    async fn list_data_ranges(&self, range: Range<u64>) -> Result<Ranges> {
        Ok(clip_ranges(&unite_ranges(self.index.values().flatten()), &range).collect())
    }

    async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let layers = ranges.first().and_then(|range| self.index.get(&(range.start / BLOCK_BYTES)));
        let parts =
            read_visible_parts(&self.bucket, layers.map_or(&[], Vec::as_slice), ranges).await?;
        Ok(ranges.iter().map(|range| assemble_range(&parts, range)).collect())
    }

    /// Two versions have their common layers in the same order, so only the others can differ.
    async fn list_changes(&self, base_version: u64) -> Result<Option<Ranges>> {
        let Some(record) = self.versions.get(&base_version).filter(|record| !record.is_partial)
        else {
            return Ok(None);
        };
        let base_index = record.load_index(&self.bucket).await?;
        let mut changes = Ranges::new();
        for (index, other) in [(&*self.index, &base_index), (&base_index, &*self.index)] {
            for (number, layers) in index {
                let is_common =
                    |layer| other.get(number).is_some_and(|other| other.contains(layer));
                changes.extend(unite_ranges(layers.iter().filter(|&layer| !is_common(layer))));
            }
        }
        Ok(Some(changes))
    }
}

pub fn unite_ranges<'a>(layers: impl IntoIterator<Item = &'a Layer>) -> Ranges {
    layers.into_iter().flat_map(|layer| layer.ranges.iter().cloned()).collect()
}

/// Returns the data of `layers` in `ranges`. It reads no layer that later ones hide there.
pub async fn read_visible_parts(
    bucket: &Arc<dyn Bucket>,
    layers: &[Layer],
    ranges: &[Range<u64>],
) -> Result<Patch> {
    let mut remainder = Ranges::from_iter(ranges.iter().cloned());
    let mut reads = Vec::new();
    for layer in layers.iter().rev() {
        let (mut spans, mut position) = (Vec::new(), 0);
        for range in &layer.ranges {
            let get_position = |offset| (position + offset - range.start) as usize;
            let parts = clip_ranges(&remainder, range);
            spans.extend(
                parts.map(|part| (part.start, get_position(part.start)..get_position(part.end))),
            );
            remainder.remove(range.clone());
            position += range.end - range.start;
        }
        if !spans.is_empty() {
            reads.push(async move {
                let data = layer.object.read(bucket).await?;
                let (name, length) = (layer.object.name, data.len() as u64);
                ensure!(
                    length == position,
                    "object {name} has {length} bytes; expected {position}"
                );
                Ok(Patch::from_iter(
                    spans.into_iter().map(|(offset, span)| (offset, data.slice(span))),
                ))
            });
        }
    }
    let mut parts = try_join_all(reads).await?.concat();
    parts.sort_by_key(|&(offset, _)| offset);
    Ok(parts)
}

/// Returns the bytes of `range` from the `parts` that lie in it, and zeros between them.
fn assemble_range(parts: &Patch, range: &Range<u64>) -> Bytes {
    let length = (range.end - range.start) as usize;
    let mut data = Vec::new();
    let first_index =
        parts.partition_point(|(offset, part)| offset + part.len() as u64 <= range.start);
    for (offset, part) in parts[first_index..].iter().take_while(|(offset, _)| *offset < range.end)
    {
        let get_position =
            |position: u64| (position.saturating_sub(*offset) as usize).min(part.len());
        let part = part.slice(get_position(range.start)..get_position(range.end));
        if part.len() == length {
            return part;
        }
        data.resize(offset.saturating_sub(range.start) as usize, 0);
        data.extend_from_slice(&part);
    }
    data.resize(length, 0);
    data.into()
}
