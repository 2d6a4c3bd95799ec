//! Reads spans of pieces from a volume: first their rows, and then the blocks that those name.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum};
use piecelog_runtime::File;

use super::format::{BLOCK_BYTES, BlockIndex, Row, decode_rows, get_block_offset, list_extents};
use super::layout::Layout;
use crate::VerifiedChunks;
use crate::catalog::Container;
use crate::fifo_cache::FifoCache;
use crate::index::ContainerId;
use crate::reader::{ChunkPlan, SpanRead};

/// The blocks, and the byte ranges within them, that hold the rows of one read.
pub(crate) struct RowLocation(Vec<(BlockIndex, Range<usize>)>);

impl RowLocation {
    pub fn new(layout: &Layout, read: &SpanRead) -> Self {
        Self(layout.locate_rows(&read.piece, read.get_chunks()))
    }
}

/// Blocks of rows. An entry is never stale, because the rows of a container do not change: sealing
/// writes them to other blocks, under another container ID.
pub(crate) struct RowCache(Mutex<FifoCache<(ContainerId, BlockIndex), Vec<u8>>>);

impl RowCache {
    pub fn new(max_bytes: u64) -> Self {
        Self(Mutex::new(FifoCache::new(max_bytes as usize / BLOCK_BYTES)))
    }

    /// Like [`RowLocations::plan_chunks`], if the rows are in this cache or in the page cache.
    pub fn plan_chunks(
        &self,
        file: &dyn File,
        read: &SpanRead,
        location: &RowLocation,
    ) -> Option<ChunkPlan> {
        let mut bytes = Vec::new();
        for (block, range) in &location.0 {
            let key = (read.piece.location.container, *block);
            if let Some(content) = self.0.lock().get(key) {
                bytes.extend_from_slice(&content[range.clone()]);
                continue;
            }
            let mut content = Vec::new();
            file.append_cached(get_block_offset(*block), BLOCK_BYTES, &mut content).then_some(())?;
            bytes.extend_from_slice(&content[range.clone()]);
            self.0.lock().insert(key, content);
        }
        build_plan(read, &decode_rows(&read.piece.info, read.get_chunks().start, &bytes))
    }
}

/// One for each read.
pub(crate) struct RowLocations(Vec<RowLocation>);

impl RowLocations {
    pub fn new(layout: &Layout, reads: &[&SpanRead]) -> Self {
        Self(reads.iter().map(|read| RowLocation::new(layout, read)).collect())
    }

    async fn read_rows(&self, file: &dyn File, reads: &[&SpanRead]) -> io::Result<Vec<Vec<Row>>> {
        let mut blocks =
            Vec::from_iter(self.0.iter().flat_map(|location| &location.0).map(|(block, _)| *block));
        blocks.sort_unstable();
        blocks.dedup();
        let ranges =
            Vec::from_iter(blocks.iter().map(|&block| (get_block_offset(block), BLOCK_BYTES)));
        let buffers = file.read_ranges(&ranges).await?;
        let mut row_lists = Vec::new();
        for (read, location) in reads.iter().zip(&self.0) {
            let mut bytes = Vec::new();
            for (block, range) in &location.0 {
                let buffer = &buffers[blocks.partition_point(|other| other < block)];
                bytes.extend_from_slice(
                    buffer.get(range.clone()).ok_or(io::ErrorKind::UnexpectedEof)?,
                );
            }
            let mut rows = decode_rows(&read.piece.info, read.get_chunks().start, &bytes);
            for (row, index) in rows.iter_mut().zip(read.get_chunks()) {
                if read.released.contains(index) {
                    *row = Row::default();
                }
            }
            row_lists.push(rows);
        }
        Ok(row_lists)
    }

    /// Returns `None` for each read that fails verification.
    pub async fn read_chunks(
        &self,
        volume: &Container,
        file: &Arc<dyn File>,
        reads: &[&SpanRead],
    ) -> io::Result<Vec<Option<VerifiedChunks>>> {
        let row_lists = self.read_rows(&**file, reads).await?;
        let ranges =
            reads.iter().zip(&row_lists).flat_map(|(read, rows)| list_file_ranges(read, rows));
        let ranges = Vec::from_iter(ranges);
        // The neighbors of a shard are mostly parity and dead chunks, which no scan needs.
        if reads.iter().all(|read| read.uses_page_cache() && read.piece.info.shard.is_none()) {
            volume.disk.readahead.record_reads(volume, file, &ranges);
        }
        let mut buffers = file.read_ranges(&ranges).await?.into_iter();
        Ok(reads
            .iter()
            .zip(&row_lists)
            .map(|(read, rows)| verify_buffers(read, rows, &mut buffers))
            .collect())
    }

    /// Plans the only read.
    pub async fn plan_chunks(
        &self,
        file: &dyn File,
        read: &SpanRead,
    ) -> io::Result<Option<ChunkPlan>> {
        Ok(build_plan(read, &self.read_rows(file, &[read]).await?[0]))
    }
}

/// Returns `None` if a row names no block.
fn build_plan(read: &SpanRead, rows: &[Row]) -> Option<ChunkPlan> {
    let ranges = Vec::from_iter(list_file_ranges(read, rows));
    (ranges.iter().map(|range| range.1).sum::<usize>() == read.count_chunk_bytes())
        .then(|| ChunkPlan { checksums: rows.iter().map(|row| row.checksum).collect(), ranges })
}

fn list_file_ranges(read: &SpanRead, rows: &[Row]) -> impl Iterator<Item = (u64, usize)> {
    list_extents(rows, read.count_chunk_bytes())
        .map(|(block, range)| (get_block_offset(block), range.len()))
}

/// Consumes one buffer per range of [`list_file_ranges`]. They are short if the file was truncated.
fn verify_buffers(
    read: &SpanRead,
    rows: &[Row],
    buffers: &mut impl Iterator<Item = Bytes>,
) -> Option<VerifiedChunks> {
    let length = read.count_chunk_bytes();
    let mut parts =
        Vec::from_iter(list_extents(rows, length).map(|(_, range)| range.start).zip(buffers));
    let data = match parts.pop_if(|(_, buffer)| buffer.len() == length) {
        Some((_, buffer)) => buffer,
        None => {
            let mut data = BytesMut::with_capacity(length);
            for (offset, buffer) in parts {
                data.resize(offset, 0);
                data.extend_from_slice(&buffer);
            }
            data.resize(length, 0);
            data.freeze()
        }
    };
    let is_intact =
        data.chunks(CHUNK_BYTES).zip(rows).zip(read.get_chunks()).all(|((chunk, row), index)| {
            read.released.contains(index) || compute_checksum(chunk) == row.checksum
        });
    let shard = read.piece.info.shard;
    (is_intact || !read.needs_verification()).then(|| VerifiedChunks {
        checksums: rows.iter().map(|row| row.checksum).collect(),
        stripe_checksums: rows
            .iter()
            .filter_map(|row| shard.map(|_| row.stripe_checksum))
            .collect(),
        shard,
        data,
    })
}
