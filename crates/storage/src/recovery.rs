//! Rebuilds the catalog from the segments of a disk.
//!
//! Deletes are not stored, so a deleted piece reappears unless its segment has been cleaned.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, stream};
use piecelog_proto::codec;
use piecelog_proto::limits::MAX_PIECE_BYTES;
use piecelog_runtime::Environment;
use piecelog_segment::{Batch, FIRST_BATCH_OFFSET, SegmentDirectory, SegmentReader};

use crate::catalog::{Catalog, SegmentState, SharedCatalog, count_used_bytes};
use crate::disk::Disk;
use crate::index::StoredPiece;
use crate::reader::read_pieces;
use crate::record::{
    FooterEntry, assign_offsets, compute_record_length, decode_chunks, locate_chunks,
};
use crate::{PieceInfo, StoreOptions};

const MAX_CONCURRENT_SEGMENT_COUNT: usize = 8;
const MAX_PENDING_PIECE_COUNT: usize = 1 << 20;

#[derive(Default)]
struct SegmentContent {
    file_length: u64,
    /// The space that cleaning the segment would free if no piece were live.
    written_bytes: u64,
    entries: Vec<FooterEntry>,
    /// The subset of `entries` that is known to be corrupt.
    corrupt_entries: Vec<FooterEntry>,
    has_lost_pieces: bool,
}

pub(crate) async fn recover_disk(
    environment: &Environment,
    path: &Path,
    options: &StoreOptions,
    catalog: &SharedCatalog,
) -> io::Result<Arc<Disk>> {
    let (directory, sequences) = SegmentDirectory::open(environment, path).await?;
    let disk = Arc::new(Disk::new(environment, directory, options.clone()).await?);
    let reads: Vec<_> = sequences.iter().map(|&sequence| read_segment(&disk, sequence)).collect();
    let contents = stream::iter(reads).buffered(MAX_CONCURRENT_SEGMENT_COUNT);
    let mut contents = contents.zip(stream::iter(sequences));
    let mut pending = PendingPieces::default();
    while let Some((content, sequence)) = contents.next().await {
        pending.register_segment(&mut catalog.lock(), &disk, sequence, content?);
        if pending.pieces.len() >= MAX_PENDING_PIECE_COUNT {
            pending.index_pieces(catalog).await;
        }
    }
    drop(contents);
    pending.index_pieces(catalog).await;
    disk.measure_free_space(count_used_bytes(catalog, &disk)).await?;
    Ok(disk)
}

/// Returns `None` if the segment has no intact footer.
pub(crate) async fn read_footer(reader: &SegmentReader) -> io::Result<Option<Vec<FooterEntry>>> {
    let footer = reader.read_footer().await?;
    let entries = footer.and_then(|footer| codec::decode::<Vec<FooterEntry>>(&footer).ok());
    let is_valid = |entry: &FooterEntry| {
        has_valid_length(&entry.info) && entry.get_end_offset() <= reader.file_length()
    };
    Ok(entries.filter(|entries| entries.iter().all(is_valid)))
}

/// Returns `None` unless the body of `batch` describes exactly its attachment.
fn decode_batch_body(batch: &Batch) -> Option<Vec<PieceInfo>> {
    let infos: Vec<PieceInfo> = codec::decode(&batch.body).ok()?;
    let lengths = infos.iter().map(|info| compute_record_length(info.length) as usize);
    (infos.iter().all(has_valid_length) && lengths.sum::<usize>() == batch.attachment.len())
        .then_some(infos)
}

fn has_valid_length(info: &PieceInfo) -> bool {
    info.length as usize <= MAX_PIECE_BYTES
}

async fn read_segment(disk: &Disk, sequence: u64) -> io::Result<SegmentContent> {
    let reader = match disk.directory.open_segment(sequence).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            return Ok(SegmentContent { has_lost_pieces: true, ..SegmentContent::default() });
        }
        result => result?,
    };
    let Some(entries) = read_footer(&reader).await? else { return scan_segment(&reader).await };
    let written_bytes =
        entries.last().map_or(0, |entry| entry.get_end_offset().saturating_sub(FIRST_BATCH_OFFSET));
    let file_length = reader.file_length();
    Ok(SegmentContent { file_length, written_bytes, entries, ..SegmentContent::default() })
}

/// Reads and verifies all batches. Only the pieces of a torn last batch are left out.
async fn scan_segment(reader: &SegmentReader) -> io::Result<SegmentContent> {
    let scan = reader.scan_batches().await?;
    let mut content = SegmentContent {
        file_length: reader.file_length(),
        written_bytes: reader.file_length(),
        has_lost_pieces: !scan.corrupt_ranges.is_empty() || scan.has_unreadable_blocks,
        ..SegmentContent::default()
    };
    for mut batch in scan.batches {
        let Some(infos) = decode_batch_body(&batch) else {
            content.has_lost_pieces = true;
            continue;
        };
        for entry in assign_offsets(infos, batch.attachment_offset as u32) {
            let (checksums, data) = locate_chunks(entry.info.length, &(0..entry.info.length));
            let checksums = batch.attachment.split_to(checksums.len());
            let data = batch.attachment.split_to(data.len());
            if decode_chunks(entry.info.id, &checksums, data).is_some() {
                content.entries.push(entry);
            } else if batch.offset < scan.synced_offset {
                content.entries.push(entry);
                content.corrupt_entries.push(entry);
            }
        }
    }
    Ok(content)
}

/// The pieces of registered segments that are not in the index yet.
#[derive(Default)]
struct PendingPieces {
    pieces: Vec<StoredPiece>,
    /// The subset of `pieces` that is known to be corrupt.
    corrupt_pieces: Vec<StoredPiece>,
}

impl PendingPieces {
    fn register_segment(
        &mut self,
        catalog: &mut Catalog,
        disk: &Arc<Disk>,
        sequence: u64,
        content: SegmentContent,
    ) {
        let id = catalog.add_segment(disk.clone(), sequence, content.file_length);
        let segment = catalog.get_segment_mut(id);
        segment.written_bytes = content.written_bytes;
        segment.state = SegmentState::Closed;
        if content.has_lost_pieces {
            tracing::error!(%disk, sequence, "a corrupt segment has lost unidentified pieces");
            segment.state = SegmentState::Damaged;
        }
        self.pieces.extend(content.entries.iter().map(|entry| entry.locate_in(id)));
        self.corrupt_pieces.extend(content.corrupt_entries.iter().map(|entry| entry.locate_in(id)));
    }

    /// Indexes the pieces in ID order, which avoids several cache misses for each.
    async fn index_pieces(&mut self, catalog: &SharedCatalog) {
        self.pieces.sort_unstable_by_key(|piece| (piece.info.id, piece.location));
        let mut duplicates = Vec::new();
        {
            let mut catalog = catalog.lock();
            for piece in self.pieces.drain(..) {
                match catalog.index().get(piece.info.id) {
                    Some(_) => duplicates.push(piece),
                    None => catalog.insert_absent_piece(piece),
                }
            }
            self.corrupt_pieces.drain(..).for_each(|piece| catalog.mark_corrupt(&piece));
        }
        // A second copy stems from interrupted cleaning, or from the replacement of a corrupt copy,
        // which may lie in either segment. Reading one segment at a time bounds the memory.
        duplicates.sort_unstable_by_key(|piece| piece.location);
        for pieces in
            duplicates.chunk_by(|left, right| left.location.segment == right.location.segment)
        {
            for (result, &piece) in read_pieces(catalog, pieces).await.iter().zip(pieces) {
                if result.is_ok() {
                    catalog.lock().insert_piece(piece);
                }
            }
        }
    }
}
