//! Reads spans of pieces from a segment, whose records have their checksums before their data.

use std::sync::Arc;

use bytes::Bytes;
use piecelog_runtime::{File, FileRange, RangeRead};

use super::record::{decode_checksums, decode_chunks, locate_chunks};
use crate::reader::{SpanData, SpanRead};

pub(crate) fn list_data_reads(file: &Arc<dyn File>, read: &SpanRead) -> [RangeRead; 2] {
    let (checksums, data) = locate_chunks(read.piece.info.length, &read.span);
    [(checksums, true), (data, read.is_verified)].map(|(range, is_copied)| {
        let offset = u64::from(read.piece.location.offset) + range.start as u64;
        RangeRead {
            range: FileRange { file: file.clone(), offset, length: range.len() },
            is_copied,
        }
    })
}

/// Takes the reads of [`list_data_reads`] and their results. Returns `None` if those are wrong.
pub(crate) fn decode_span(
    read: &SpanRead,
    reads: &[RangeRead],
    buffers: &[Bytes],
) -> Option<SpanData> {
    let id = read.piece.info.id;
    if read.is_verified {
        return decode_chunks(id, &buffers[0], buffers[1].clone()).map(SpanData::Verified);
    }
    Some(SpanData::Unverified(decode_checksums(id, &buffers[0]), vec![reads[1].range.clone()]))
}
