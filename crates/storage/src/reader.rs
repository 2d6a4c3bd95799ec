//! Reads and verifies spans of pieces.
//!
//! Readers hold no lock during I/O, so the cleaner may recycle a segment under them. They detect
//! that afterwards, because a segment leaves the catalog before its file is reused.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::catalog::{Segment, SharedCatalog};
use crate::index::StoredPiece;
use crate::piece::{Piece, VerifiedChunks};
use crate::record::{decode_chunks, locate_chunks};

/// Checksums and data at most this far apart are read with one system call.
const MAX_GAP_BYTES: usize = 8192;
const MAX_CONCURRENT_SEGMENT_READS: usize = 32;

#[derive(Clone)]
pub(crate) struct SpanRead {
    pub piece: StoredPiece,
    /// It lies within the piece.
    pub span: Range<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadError {
    /// The segment was discarded, so the caller must look up the piece again.
    Moved,
    /// The piece is now marked as corrupt.
    Corrupt,
}

type ReadResult<T> = Result<T, ReadError>;

/// Returns the chunks that touch each span.
pub(crate) async fn read_spans(
    catalog: &SharedCatalog,
    reads: &[SpanRead],
) -> Vec<ReadResult<VerifiedChunks>> {
    let get_location = |index: usize| reads[index].piece.location;
    let mut order: Vec<usize> = (0..reads.len()).collect();
    order.sort_unstable_by_key(|&index| get_location(index));
    let segment_reads: Vec<_> = order
        .chunk_by(|&left, &right| get_location(left).segment == get_location(right).segment)
        .map(|indexes| read_segment(catalog, indexes.iter().map(|&index| &reads[index]).collect()))
        .collect();
    let sorted_results =
        stream::iter(segment_reads).buffered(MAX_CONCURRENT_SEGMENT_READS).concat().await;
    let mut results = vec![Err(ReadError::Moved); reads.len()];
    for (index, result) in order.into_iter().zip(sorted_results) {
        results[index] = result;
    }
    results
}

pub(crate) async fn read_pieces(
    catalog: &SharedCatalog,
    pieces: &[StoredPiece],
) -> Vec<ReadResult<Piece>> {
    let reads: Vec<_> =
        pieces.iter().map(|&piece| SpanRead { piece, span: 0..piece.info.length }).collect();
    let build_piece = |(result, piece): (ReadResult<VerifiedChunks>, &StoredPiece)| {
        let VerifiedChunks { checksums, data, .. } = result?;
        Ok(Piece::from_copy(piece.info.id, piece.info.storage_group, checksums, data))
    };
    read_spans(catalog, &reads).await.into_iter().zip(pieces).map(build_piece).collect()
}

/// Performs `reads`, which are all in one segment.
async fn read_segment(
    catalog: &SharedCatalog,
    reads: Vec<&SpanRead>,
) -> Vec<ReadResult<VerifiedChunks>> {
    let id = reads[0].piece.location.segment;
    let Some(segment) = catalog.lock().segments.get(&id).cloned() else {
        return vec![Err(ReadError::Moved); reads.len()];
    };
    let results = match read_file(&segment, &reads).await {
        Ok(results) => results,
        Err(_) => {
            // One unreadable block must not mark the other pieces as corrupt.
            let mut results = Vec::new();
            for &read in &reads {
                let result = read_file(&segment, &[read]).await;
                results.push(result.ok().and_then(|mut results| results.remove(0)));
            }
            results
        }
    };
    let mut catalog = catalog.lock();
    if !catalog.segments.contains_key(&id) {
        segment.disk.close_file(segment.sequence);
        return vec![Err(ReadError::Moved); reads.len()];
    }
    let report_corruption = |(chunks, read): (Option<VerifiedChunks>, &SpanRead)| {
        chunks.ok_or(ReadError::Corrupt).inspect_err(|_| catalog.mark_corrupt(&read.piece))
    };
    results.into_iter().zip(reads).map(report_corruption).collect()
}

/// Returns `None` for each read that fails verification.
async fn read_file(
    segment: &Segment,
    reads: &[&SpanRead],
) -> io::Result<Vec<Option<VerifiedChunks>>> {
    let ranges: Vec<_> = reads.iter().flat_map(|read| read.list_file_ranges()).collect();
    let file = segment.disk.open_file(segment.sequence).await?;
    segment.disk.readahead.record_reads(segment, &file, reads);
    let mut buffers = file.read_ranges(&ranges).await?.into_iter();
    Ok(reads.iter().map(|read| read.decode_buffers(&mut buffers)).collect())
}

impl SpanRead {
    /// Returns the record's ranges of checksums and data, and whether one read covers both.
    fn plan_ranges(&self) -> (Range<usize>, Range<usize>, bool) {
        let (checksums, data) = locate_chunks(self.piece.info.length, &self.span);
        let is_merged = data.start - checksums.end <= MAX_GAP_BYTES;
        (checksums, data, is_merged)
    }

    fn list_file_ranges(&self) -> impl Iterator<Item = (u64, usize)> + use<> {
        let ranges = match self.plan_ranges() {
            (checksums, data, true) => [Some(checksums.start..data.end), None],
            (checksums, data, false) => [Some(checksums), Some(data)],
        };
        let offset = u64::from(self.piece.location.offset);
        ranges.into_iter().flatten().map(move |range| (offset + range.start as u64, range.len()))
    }

    /// Consumes one buffer per range of [`Self::list_file_ranges`]. They are short if the file was
    /// truncated.
    fn decode_buffers(&self, buffers: &mut impl Iterator<Item = Bytes>) -> Option<VerifiedChunks> {
        let (checksums, data, is_merged) = self.plan_ranges();
        let mut first_buffer = buffers.next()?;
        let data_buffer = if is_merged {
            first_buffer.split_off((data.start - checksums.start).min(first_buffer.len()))
        } else {
            buffers.next()?
        };
        if data_buffer.len() != data.len() {
            return None;
        }
        decode_chunks(self.piece.info.id, first_buffer.get(..checksums.len())?, data_buffer)
    }
}
