//! Reads spans of pieces from a volume: first their rows, and then the blocks that those name.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums, compute_checksum};
use piecelog_runtime::{File, FileRange};

use super::format::{BLOCK_BYTES, BlockIndex, Row, decode_rows, get_block_offset, list_extents};
use super::layout::Layout;
use crate::VerifiedChunks;
use crate::reader::SpanRead;

/// For each read, the blocks and the byte ranges within them that hold its rows.
pub(crate) struct RowLocations(Vec<Vec<(BlockIndex, Range<usize>)>>);

impl RowLocations {
    pub fn new(layout: &Layout, reads: &[&SpanRead]) -> Self {
        Self(reads.iter().map(|read| layout.locate_rows(&read.piece, read.get_chunks())).collect())
    }

    async fn read_rows(&self, file: &dyn File, reads: &[&SpanRead]) -> io::Result<Vec<Vec<Row>>> {
        let mut blocks = Vec::from_iter(self.0.iter().flatten().map(|(block, _)| *block));
        blocks.sort_unstable();
        blocks.dedup();
        let ranges =
            Vec::from_iter(blocks.iter().map(|&block| (get_block_offset(block), BLOCK_BYTES)));
        let buffers = file.read_ranges(&ranges).await?;
        let mut row_lists = Vec::new();
        for (read, locations) in reads.iter().zip(&self.0) {
            let mut bytes = Vec::new();
            for (block, range) in locations {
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
        file: &dyn File,
        reads: &[&SpanRead],
    ) -> io::Result<Vec<Option<VerifiedChunks>>> {
        let row_lists = self.read_rows(file, reads).await?;
        let ranges =
            reads.iter().zip(&row_lists).flat_map(|(read, rows)| list_file_ranges(read, rows));
        let ranges = Vec::from_iter(ranges);
        let mut buffers = file.read_ranges(&ranges).await?.into_iter();
        Ok(reads
            .iter()
            .zip(&row_lists)
            .map(|(read, rows)| verify_buffers(read, rows, &mut buffers))
            .collect())
    }

    /// See [`crate::reader::open_span`].
    pub async fn open_span(
        &self,
        file: Arc<dyn File>,
        read: &SpanRead,
    ) -> io::Result<(ChunkChecksums, Vec<FileRange>)> {
        let rows = self.read_rows(&*file, &[read]).await?.remove(0);
        let ranges = Vec::from_iter(list_file_ranges(read, &rows));
        if ranges.iter().map(|range| range.1).sum::<usize>() != read.count_chunk_bytes() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        file.load_ranges(&ranges).await?;
        let build_range = |(offset, length)| FileRange { file: file.clone(), offset, length };
        Ok((
            rows.iter().map(|row| row.checksum).collect(),
            ranges.into_iter().map(build_range).collect(),
        ))
    }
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
