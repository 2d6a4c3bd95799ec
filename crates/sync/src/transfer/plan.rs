//! Decides which ranges a transfer reads, and which of their pages it writes.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use itertools::Itertools;
use piecelog_proto::limits::MAX_RUNS_PER_VERSION;

use super::count_bytes;
use crate::content::{BLOCK_BYTES, Content, PAGE_BYTES, Patch, Ranges, clip_ranges};

/// A transfer writes at most twice this many ranges, or two per block. Pieces need further runs.
const MAX_RANGE_COUNT: usize = MAX_RUNS_PER_VERSION / 4;
/// A smaller file is copied in full, which takes fewer requests than finding its changes and holes.
const MIN_INCREMENTAL_BYTES: u64 = 64 << 10;

/// What the target already has of a file.
#[derive(Clone)]
pub struct Base {
    pub content: Arc<dyn Content>,
    /// The version of the source of which `content` is a prefix, if that is known.
    pub version: Option<u64>,
}

#[derive(Clone)]
pub struct Plan {
    pub source: Arc<dyn Content>,
    /// Is no larger than `source`. Without one, the writer starts from an empty file.
    pub base: Option<Arc<dyn Content>>,
    /// Covers every byte in which `source` differs from `base`, followed by zeros.
    ranges: Ranges,
    /// Whether the source could not list its changes, so that each page is compared with the base.
    needs_comparison: bool,
    max_ranges_per_block: usize,
}

impl Plan {
    pub async fn new(source: Arc<dyn Content>, base: Option<Base>) -> Result<Self> {
        let size = source.get_size();
        let mut plan = Self {
            source: source.clone(),
            base: None,
            ranges: Ranges::new(),
            needs_comparison: false,
            max_ranges_per_block: MAX_RANGE_COUNT,
        };
        if size < MIN_INCREMENTAL_BYTES {
            plan.ranges.extend((size > 0).then_some(0..size));
            return Ok(plan);
        }
        // No version of a store both writes and shrinks, so a larger base is of no use.
        if let Some(base) = base.filter(|base| (1..=size).contains(&base.content.get_size())) {
            plan.add_base(base).await?;
        }
        plan.ranges.extend(source.list_data_ranges(plan.get_base_size()..size).await?);
        plan.ranges = align_ranges(plan.ranges.iter(), PAGE_BYTES, size);
        plan.max_ranges_per_block = (MAX_RANGE_COUNT / plan.list_blocks().count().max(1)).max(1);
        Ok(plan)
    }

    pub fn get_base_size(&self) -> u64 {
        self.base.as_ref().map_or(0, |base| base.get_size())
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.list_blocks().map(|ranges| count_bytes(&ranges)).sum()
    }

    /// Returns the ranges to read of each block that has any, in ascending order.
    pub(super) fn list_blocks(&self) -> impl Iterator<Item = Vec<Range<u64>>> {
        let list_indexes =
            |range: &Range<u64>| range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
        self.ranges.iter().flat_map(list_indexes).dedup().map(|index| {
            let block = index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES;
            self.limit_range_count(clip_ranges(&self.ranges, &block).collect())
        })
    }

    /// Divides the blocks at checkpoints, and returns the block count and the end of each part. The
    /// file must be a prefix of the source at a checkpoint, so none lies within the base.
    pub(super) fn list_segments(&self, checkpoint_bytes: Option<u64>) -> Vec<(usize, u64)> {
        let checkpoint_offsets = self.get_base_size()..self.source.get_size();
        let (mut segments, mut block_count, mut byte_count) = (Vec::new(), 0, 0);
        for ranges in self.list_blocks() {
            (block_count, byte_count) = (block_count + 1, byte_count + count_bytes(&ranges));
            let end = (ranges[0].start + 1).next_multiple_of(BLOCK_BYTES);
            if checkpoint_bytes.is_some_and(|limit| byte_count >= limit)
                && checkpoint_offsets.contains(&end)
            {
                segments.push((block_count, end));
                (block_count, byte_count) = (0, 0);
            }
        }
        segments.push((block_count, self.source.get_size()));
        segments
    }

    /// Reads `ranges`, an item of [`Self::list_blocks`], and omits the pages that the target has.
    pub(super) async fn read_patch(&self, ranges: &[Range<u64>]) -> Result<Patch> {
        let (parts, base_size) = (self.source.read_ranges(ranges).await?, self.get_base_size());
        let base_ranges = ranges.iter().map(|range| range.start..range.end.min(base_size));
        let base_ranges = Vec::from_iter(base_ranges.take_while(|range| !range.is_empty()));
        // Only the base tells whether a page of zeros replaces data or lies in a hole.
        let has_zero_page = || parts.iter().flat_map(split_pages).any(is_zero);
        let base_parts = match self.base.as_ref().filter(|_| !base_ranges.is_empty()) {
            Some(base) if self.needs_comparison || has_zero_page() => {
                base.read_ranges(&base_ranges).await?
            }
            _ => Vec::new(),
        };
        let mut changed = Ranges::new();
        for (index, (range, part)) in ranges.iter().zip(&parts).enumerate() {
            let mut base_pages = base_parts.get(index).into_iter().flat_map(split_pages);
            for (offset, page) in range.clone().step_by(PAGE_BYTES as usize).zip(split_pages(part))
            {
                let base_page = base_pages.next().unwrap_or_default();
                if !page.strip_prefix(base_page).is_some_and(is_zero) {
                    changed.insert(offset..offset + page.len() as u64);
                }
            }
        }
        let changed = Ranges::from_iter(self.limit_range_count(changed.into_iter().collect()));
        let mut patch = Patch::new();
        for (range, part) in ranges.iter().zip(&parts) {
            let get_index = |offset| (offset - range.start) as usize;
            for Range { start, end } in clip_ranges(&changed, range) {
                patch.push((start, part.slice(get_index(start)..get_index(end))));
            }
        }
        Ok(patch)
    }

    async fn add_base(&mut self, Base { content, version }: Base) -> Result<()> {
        let bounds = 0..content.get_size();
        let changes = match version {
            Some(version) => self.source.list_changes(version).await?,
            None => None,
        };
        match changes {
            // A copy from an empty file costs no more, and keeps the holes.
            Some(changes) if changes.gaps(&bounds).next().is_none() => return Ok(()),
            Some(changes) => self.ranges.extend(clip_ranges(&changes, &bounds)),
            None => {
                self.needs_comparison = true;
                self.ranges.extend(self.source.list_data_ranges(bounds.clone()).await?);
                self.ranges.extend(content.list_data_ranges(bounds).await?);
            }
        }
        self.base = Some(content);
        Ok(())
    }

    /// Aligns the `ranges` of one block to ever larger units, until few enough remain.
    fn limit_range_count(&self, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let mut unit = PAGE_BYTES;
        while ranges.len() > self.max_ranges_per_block {
            unit *= 2;
            ranges = Vec::from_iter(align_ranges(ranges.iter(), unit, self.source.get_size()));
        }
        ranges
    }
}

fn align_ranges<'a>(ranges: impl Iterator<Item = &'a Range<u64>>, unit: u64, size: u64) -> Ranges {
    let align = |range: &Range<u64>| {
        range.start - range.start % unit..range.end.next_multiple_of(unit).min(size)
    };
    ranges.map(align).collect()
}

fn split_pages(part: &Bytes) -> impl Iterator<Item = &[u8]> {
    part.chunks(PAGE_BYTES as usize)
}

fn is_zero(page: &[u8]) -> bool {
    [0; PAGE_BYTES as usize].starts_with(page)
}
