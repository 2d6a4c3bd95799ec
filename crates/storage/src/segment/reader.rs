//! Reads spans of pieces from a segment.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_runtime::File;

use super::record::{decode_checksums, decode_chunks, locate_chunks};
use crate::VerifiedChunks;
use crate::catalog::Container;
use crate::reader::{ChunkPlan, SpanRead};

/// Checksums and data at most this far apart are read with one system call.
const MAX_GAP_BYTES: usize = 8192;

/// Returns `None` for each read that fails verification.
pub(crate) async fn read_chunks(
    segment: &Container,
    file: &Arc<dyn File>,
    reads: &[&SpanRead],
) -> io::Result<Vec<Option<VerifiedChunks>>> {
    let ranges: Vec<_> = reads.iter().flat_map(|read| list_file_ranges(read)).collect();
    if reads[0].uses_page_cache() {
        segment.disk.readahead.record_reads(segment, file, &ranges);
    }
    let mut buffers = file.read_ranges(&ranges).await?.into_iter();
    Ok(reads.iter().map(|read| decode_buffers(read, &mut buffers)).collect())
}

/// Returns `None` if the file was truncated.
pub(crate) async fn plan_chunks(file: &dyn File, read: &SpanRead) -> io::Result<Option<ChunkPlan>> {
    let [(offset, length), data_range] = locate_span(read);
    let checksums = file.read_at(offset, length).await?;
    Ok((checksums.len() == length).then(|| build_plan(read, &checksums, data_range)))
}

/// Like [`plan_chunks`], if the checksums are in the page cache.
pub(crate) fn plan_cached_chunks(file: &dyn File, read: &SpanRead) -> Option<ChunkPlan> {
    let ([(offset, length), data_range], mut checksums) = (locate_span(read), Vec::new());
    file.append_cached(offset, length, &mut checksums)
        .then(|| build_plan(read, &checksums, data_range))
}

/// Returns the file ranges of the checksums and of the data.
fn locate_span(SpanRead { piece, span, .. }: &SpanRead) -> [(u64, usize); 2] {
    <[_; 2]>::from(locate_chunks(piece.info.length, span))
        .map(|range| (u64::from(piece.location.offset) + range.start as u64, range.len()))
}

fn build_plan(read: &SpanRead, checksums: &[u8], data_range: (u64, usize)) -> ChunkPlan {
    ChunkPlan {
        checksums: decode_checksums(read.piece.info.id, checksums),
        ranges: vec![data_range],
    }
}

/// Returns the record's ranges of checksums and data, and whether one read covers both.
fn plan_ranges(read: &SpanRead) -> (Range<usize>, Range<usize>, bool) {
    let (checksums, data) = locate_chunks(read.piece.info.length, &read.span);
    let is_merged = data.start - checksums.end <= MAX_GAP_BYTES;
    (checksums, data, is_merged)
}

fn list_file_ranges(read: &SpanRead) -> impl Iterator<Item = (u64, usize)> + use<> {
    let ranges = match plan_ranges(read) {
        (checksums, data, true) => [Some(checksums.start..data.end), None],
        (checksums, data, false) => [Some(checksums), Some(data)],
    };
    let offset = u64::from(read.piece.location.offset);
    ranges.into_iter().flatten().map(move |range| (offset + range.start as u64, range.len()))
}

/// Consumes one buffer per range of [`list_file_ranges`]. They are short if the file was truncated.
fn decode_buffers(
    read: &SpanRead,
    buffers: &mut impl Iterator<Item = Bytes>,
) -> Option<VerifiedChunks> {
    let (checksums, data, is_merged) = plan_ranges(read);
    let mut first_buffer = buffers.next()?;
    let data_buffer = if is_merged {
        first_buffer.split_off((data.start - checksums.start).min(first_buffer.len()))
    } else {
        buffers.next()?
    };
    if data_buffer.len() != data.len() {
        return None;
    }
    let (id, checksums) = (read.piece.info.id, first_buffer.get(..checksums.len())?);
    if !read.needs_verification() {
        let checksums = decode_checksums(id, checksums);
        return Some(VerifiedChunks { checksums, data: data_buffer, ..Default::default() });
    }
    decode_chunks(id, checksums, data_buffer)
}
