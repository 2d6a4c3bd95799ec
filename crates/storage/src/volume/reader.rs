//! Reads spans of pieces from a volume: first their rows, and then the blocks that those name.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum};
use piecelog_runtime::{File, FileRange, RangeRead};

use super::format::{Row, decode_rows, get_block_offset, list_extents};
use super::layout::Layout;
use crate::VerifiedChunks;
use crate::reader::{SpanData, SpanRead};

pub(crate) fn list_row_reads(
    file: &Arc<dyn File>,
    layout: &Layout,
    read: &SpanRead,
) -> impl Iterator<Item = RangeRead> {
    let build_read = |(block, range): (_, Range<usize>)| {
        let (offset, length) = (get_block_offset(block) + range.start as u64, range.len());
        RangeRead { range: FileRange { file: file.clone(), offset, length }, is_copied: true }
    };
    layout.locate_rows(&read.piece, read.get_chunks()).into_iter().map(build_read)
}

/// The rows of the chunks that one span touches.
pub(crate) struct SpanRows(Vec<Row>);

impl SpanRows {
    /// `buffers` are the results of [`list_row_reads`].
    pub fn decode(read: &SpanRead, buffers: &[Bytes]) -> Self {
        let mut rows = decode_rows(&read.piece.info, read.get_chunks().start, &buffers.concat());
        for (row, index) in rows.iter_mut().zip(read.get_chunks()) {
            if read.released.contains(index) {
                *row = Row::default();
            }
        }
        Self(rows)
    }

    pub fn list_data_reads(
        &self,
        file: &Arc<dyn File>,
        read: &SpanRead,
    ) -> impl Iterator<Item = RangeRead> {
        list_extents(&self.0, read.count_chunk_bytes()).map(|(block, range)| {
            let (offset, length) = (get_block_offset(block), range.len());
            let range = FileRange { file: file.clone(), offset, length };
            RangeRead { range, is_copied: read.is_verified }
        })
    }

    /// Takes the reads of [`Self::list_data_reads`] and their results. Returns `None` if those or
    /// the rows are wrong.
    pub fn decode_span(
        &self,
        read: &SpanRead,
        reads: &[RangeRead],
        buffers: &[Bytes],
    ) -> Option<SpanData> {
        if self.0.len() != read.get_chunks().len() {
            return None;
        }
        if read.is_verified {
            return verify_buffers(read, &self.0, buffers).map(SpanData::Verified);
        }
        let ranges = Vec::from_iter(reads.iter().map(|read| read.range.clone()));
        (ranges.iter().map(|range| range.length).sum::<usize>() == read.count_chunk_bytes())
            .then(|| SpanData::Unverified(self.0.iter().map(|row| row.checksum).collect(), ranges))
    }
}

fn verify_buffers(read: &SpanRead, rows: &[Row], buffers: &[Bytes]) -> Option<VerifiedChunks> {
    let length = read.count_chunk_bytes();
    let data = match buffers {
        [buffer] if buffer.len() == length => buffer.clone(),
        _ => {
            let mut data = BytesMut::with_capacity(length);
            for ((_, range), buffer) in list_extents(rows, length).zip(buffers) {
                data.resize(range.start, 0);
                data.extend_from_slice(buffer);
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
    is_intact.then(|| VerifiedChunks {
        checksums: rows.iter().map(|row| row.checksum).collect(),
        stripe_checksums: rows
            .iter()
            .filter_map(|row| shard.map(|_| row.stripe_checksum))
            .collect(),
        shard,
        data,
    })
}
