//! Locates the chunks of a span without copying them. Their receiver verifies them.

use piecelog_proto::checksum::ChunkChecksums;
use piecelog_runtime::FileRange;

use crate::catalog::SharedCatalog;
use crate::reader::SpanRead;
use crate::record::{decode_checksums, locate_chunks};

/// Returns the checksums and the location of the chunks that touch the span, after loading them
/// into the page cache. Returns `None` after any failure, which a verified read then classifies.
pub(crate) async fn open_span(
    catalog: &SharedCatalog,
    SpanRead { piece, span }: SpanRead,
) -> Option<(ChunkChecksums, FileRange)> {
    let segment = catalog.lock().segments.get(&piece.location.segment).cloned()?;
    let file = segment.disk.open_file(segment.sequence).await.ok()?;
    if !catalog.lock().segments.contains_key(&piece.location.segment) {
        segment.disk.close_file(segment.sequence);
        return None;
    }
    let ranges = <[_; 2]>::from(locate_chunks(piece.info.length, &span))
        .map(|range| (u64::from(piece.location.offset) + range.start as u64, range.len()));
    file.load_ranges(&ranges).await.ok()?;
    let [(checksum_offset, checksum_length), (offset, length)] = ranges;
    let checksums = file.read_at(checksum_offset, checksum_length).await.ok()?;
    let catalog = catalog.lock();
    let is_usable = checksums.len() == checksum_length
        && catalog.segments.contains_key(&piece.location.segment)
        && !catalog.is_corrupt(piece.info.id);
    is_usable
        .then(|| (decode_checksums(piece.info.id, &checksums), FileRange { file, offset, length }))
}
