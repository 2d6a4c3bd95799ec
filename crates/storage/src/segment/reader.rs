//! Reads spans of pieces from a segment.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::checksum::ChunkChecksums;
use piecelog_runtime::{File, FileRange};

use super::record::{decode_checksums, decode_chunks, locate_chunks};
use crate::VerifiedChunks;
use crate::catalog::Container;
use crate::reader::SpanRead;

/// Checksums and data at most this far apart are read with one system call.
const MAX_GAP_BYTES: usize = 8192;

/// Returns `None` for each read that fails verification.
pub(crate) async fn read_chunks(
    segment: &Container,
    file: &Arc<dyn File>,
    reads: &[&SpanRead],
) -> io::Result<Vec<Option<VerifiedChunks>>> {
    let ranges: Vec<_> = reads.iter().flat_map(|read| list_file_ranges(read)).collect();
    segment.disk.readahead.record_reads(segment, file, reads);
    let mut buffers = file.read_ranges(&ranges).await?.into_iter();
    Ok(reads.iter().map(|read| decode_buffers(read, &mut buffers)).collect())
}

/// See [`crate::reader::open_span`].
pub(crate) async fn open_span(
    file: Arc<dyn File>,
    read: &SpanRead,
) -> io::Result<(ChunkChecksums, Vec<FileRange>)> {
    let SpanRead { piece, span, .. } = read;
    let ranges = <[_; 2]>::from(locate_chunks(piece.info.length, span))
        .map(|range| (u64::from(piece.location.offset) + range.start as u64, range.len()));
    file.load_ranges(&ranges).await?;
    let [(checksum_offset, checksum_length), (offset, length)] = ranges;
    let checksums = file.read_at(checksum_offset, checksum_length).await?;
    if checksums.len() != checksum_length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((decode_checksums(piece.info.id, &checksums), vec![FileRange { file, offset, length }]))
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
