//! Reads and verifies spans of pieces.
//!
//! All spans of a request form one batch per disk, which reads first their rows and then their data.
//!
//! Readers hold no lock during I/O, so space may be reused under them. They detect that afterwards:
//! a container leaves the catalog before its records or rows are overwritten, and a chunk is deleted
//! or released before its block is.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums};
use piecelog_proto::shard::ChunkRanges;
use piecelog_runtime::{File, FileRange, RangeRead};

use crate::catalog::{Catalog, SharedCatalog};
use crate::disk::{Disk, is_out_of_resources};
use crate::index::{ContainerId, StoredPiece};
use crate::volume::reader::{SpanRows, list_row_reads};
use crate::{Piece, PieceError, VerifiedChunks, segment};

const MAX_CONCURRENT_OPEN_COUNT: usize = 32;

#[derive(Clone)]
pub(crate) struct SpanRead {
    pub piece: StoredPiece,
    /// It lies within the piece.
    pub span: Range<u32>,
    /// The released chunks that touch the span. They are read as zeros.
    pub released: ChunkRanges,
    /// Whether the result must be [`SpanData::Verified`].
    pub is_verified: bool,
}

impl SpanRead {
    pub fn new(catalog: &Catalog, piece: StoredPiece, span: Range<u32>) -> Self {
        let mut read = Self { piece, span, released: ChunkRanges::default(), is_verified: true };
        read.released = catalog.list_released(&piece, read.get_chunks());
        read
    }

    /// Returns the indexes of the chunks that touch the span.
    pub fn get_chunks(&self) -> Range<u32> {
        self.span.start / CHUNK_BYTES as u32..self.span.end.div_ceil(CHUNK_BYTES as u32)
    }

    pub fn count_chunk_bytes(&self) -> usize {
        let chunks = self.get_chunks();
        (chunks.end as usize * CHUNK_BYTES).min(self.piece.info.length as usize)
            - chunks.start as usize * CHUNK_BYTES
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadError {
    /// The piece was moved, deleted or partly released, so the caller must look it up again.
    Moved,
    /// After `Corrupt`, the piece is marked as corrupt.
    Failed(PieceError),
}

pub(crate) type ReadResult<T> = Result<T, ReadError>;

/// The chunks that touch a span.
pub(crate) enum SpanData {
    Verified(VerifiedChunks),
    /// Their checksums, and their location in the page cache. The receiver verifies them.
    Unverified(ChunkChecksums, Vec<FileRange>),
}

impl SpanData {
    pub fn into_verified(self) -> VerifiedChunks {
        let Self::Verified(chunks) = self else { unreachable!("the read has is_verified set") };
        chunks
    }
}

pub(crate) async fn read_spans(
    catalog: &SharedCatalog,
    reads: &[SpanRead],
) -> Vec<ReadResult<SpanData>> {
    let mut spans = read_batch(catalog, reads).await.unwrap_or_default().into_iter();
    let mut results =
        Vec::from_iter(reads.iter().map(|_| spans.next().flatten().ok_or(ReadError::Moved)));
    // One unreadable block must not mark the other pieces as corrupt.
    let failures = results.iter_mut().zip(reads).filter(|(result, _)| result.is_err());
    let retries = Vec::from_iter(
        failures.map(|(result, read)| async move { *result = retry_read(catalog, read).await }),
    );
    stream::iter(retries).buffer_unordered(MAX_CONCURRENT_OPEN_COUNT).count().await;
    results
}

pub(crate) async fn read_pieces(
    catalog: &SharedCatalog,
    pieces: &[StoredPiece],
) -> Vec<ReadResult<Piece>> {
    let plan_read =
        |&piece: &StoredPiece| SpanRead::new(&catalog.lock(), piece, 0..piece.info.length);
    let reads: Vec<_> = pieces.iter().map(plan_read).collect();
    let build_piece = |(result, read): (ReadResult<SpanData>, SpanRead)| {
        let VerifiedChunks { checksums, data, shard, stripe_checksums } = result?.into_verified();
        let copy =
            Piece::from_copy(read.piece.info.id, read.piece.info.storage_group, checksums, data);
        Ok(Piece { shard, stripe_checksums, released: read.released, ..copy })
    };
    read_spans(catalog, &reads).await.into_iter().zip(reads).map(build_piece).collect()
}

/// Verifies one span by itself, and classifies a failure.
async fn retry_read(catalog: &SharedCatalog, read: &SpanRead) -> ReadResult<SpanData> {
    let result = read_batch(catalog, &[SpanRead { is_verified: true, ..read.clone() }]).await;
    match result.map(|mut spans| spans.remove(0)) {
        Ok(Some(data)) => Ok(data),
        Err(error) if is_out_of_resources(&error) => Err(ReadError::Failed(PieceError::Overloaded)),
        Ok(None) | Err(_) => {
            let mut catalog = catalog.lock();
            if !catalog.is_current(&read.piece)
                || catalog.list_released(&read.piece, read.get_chunks()) != read.released
            {
                return Err(ReadError::Moved);
            }
            catalog.mark_corrupt(&read.piece);
            Err(ReadError::Failed(PieceError::Corrupt))
        }
    }
}

/// Returns `None` for each read whose space may have been reused, or whose data is wrong.
async fn read_batch(
    catalog: &SharedCatalog,
    reads: &[SpanRead],
) -> io::Result<Vec<Option<SpanData>>> {
    let batches = plan_batches(catalog, reads).await?;
    let mut spans = Vec::from_iter(reads.iter().map(|_| None));
    let results = try_join_all(batches.iter().map(DiskBatch::read_spans)).await?;
    for (index, data) in results.into_iter().flatten() {
        let (catalog, SpanRead { piece, is_verified, .. }) = (catalog.lock(), &reads[index]);
        let has_container = catalog.containers.contains_key(&piece.location.container);
        spans[index] =
            (has_container && (*is_verified || catalog.is_current(piece))).then_some(data);
    }
    Ok(spans)
}

async fn plan_batches<'a>(
    catalog: &SharedCatalog,
    reads: &'a [SpanRead],
) -> io::Result<Vec<DiskBatch<'a>>> {
    let get_container = |index: usize| reads[index].piece.location.container;
    let mut order = Vec::from_iter(0..reads.len());
    order.sort_unstable_by_key(|&index| reads[index].piece.location);
    let groups =
        Vec::from_iter(order.chunk_by(|&left, &right| get_container(left) == get_container(right)));
    let openings = Vec::from_iter(
        groups.iter().map(|indexes| open_container(catalog, get_container(indexes[0]))),
    );
    let files: Vec<_> =
        stream::iter(openings).buffered(MAX_CONCURRENT_OPEN_COUNT).try_collect().await?;

    let mut batches = Vec::<DiskBatch>::new();
    for (indexes, container) in groups.into_iter().zip(files) {
        let (catalog, id) = (catalog.lock(), get_container(indexes[0]));
        let Some((disk, file)) = container.filter(|_| catalog.containers.contains_key(&id)) else {
            continue;
        };
        let batch_index =
            batches.iter().take_while(|batch| !Arc::ptr_eq(&batch.disk, &disk)).count();
        if batch_index == batches.len() {
            batches.push(DiskBatch { disk, spans: Vec::new(), row_reads: Vec::new() });
        }
        let (DiskBatch { spans, row_reads, .. }, layout) =
            (&mut batches[batch_index], catalog.get_layout(id));
        for &index in indexes {
            let read = &reads[index];
            let row_indexes =
                layout.map(|layout| append_reads(row_reads, list_row_reads(&file, layout, read)));
            spans.push(LocatedSpan { index, read, file: file.clone(), row_indexes });
        }
    }
    Ok(batches)
}

/// Returns `None` if the container has been discarded.
async fn open_container(
    catalog: &SharedCatalog,
    id: ContainerId,
) -> io::Result<Option<(Arc<Disk>, Arc<dyn File>)>> {
    let Some(container) = catalog.lock().containers.get(&id).cloned() else { return Ok(None) };
    let result = container.disk.open_file(container.name).await;
    if !catalog.lock().containers.contains_key(&id) {
        container.disk.close_file(container.name);
        return Ok(None);
    }
    Ok(Some((container.disk, result?)))
}

struct DiskBatch<'a> {
    disk: Arc<Disk>,
    /// Those of one container are consecutive.
    spans: Vec<LocatedSpan<'a>>,
    row_reads: Vec<RangeRead>,
}

struct LocatedSpan<'a> {
    /// The index of `read` in the request.
    index: usize,
    read: &'a SpanRead,
    file: Arc<dyn File>,
    /// Its part of `DiskBatch::row_reads`, or `None` in a segment.
    row_indexes: Option<Range<usize>>,
}

impl DiskBatch<'_> {
    /// Returns the index and the data of each span that is not known to be wrong.
    async fn read_spans(&self) -> io::Result<Vec<(usize, SpanData)>> {
        let row_buffers = self.disk.reader.read_ranges(&self.row_reads).await?;
        let (mut data_reads, mut plans) = (Vec::new(), Vec::with_capacity(self.spans.len()));
        for LocatedSpan { index, read, file, row_indexes } in &self.spans {
            let rows =
                row_indexes.clone().map(|indexes| SpanRows::decode(read, &row_buffers[indexes]));
            let indexes = match &rows {
                Some(rows) => append_reads(&mut data_reads, rows.list_data_reads(file, read)),
                None => append_reads(&mut data_reads, segment::reader::list_data_reads(file, read)),
            };
            plans.push((*index, read, rows, indexes));
        }
        let data_buffers = self.disk.reader.read_ranges(&data_reads).await?;
        let mut spans = Vec::with_capacity(plans.len());
        for (index, read, rows, indexes) in plans {
            let (reads, buffers) = (&data_reads[indexes.clone()], &data_buffers[indexes]);
            let is_truncated = (reads.iter().zip(buffers))
                .any(|(read, buffer)| read.is_copied && buffer.len() < read.range.length);
            let data = match rows {
                _ if is_truncated => None,
                Some(rows) => rows.decode_span(read, reads, buffers),
                None => segment::reader::decode_span(read, reads, buffers),
            };
            spans.extend(data.map(|data| (index, data)));
            tokio::task::consume_budget().await;
        }
        Ok(spans)
    }
}

/// Returns the indexes that `new_reads` get in `reads`.
fn append_reads(
    reads: &mut Vec<RangeRead>,
    new_reads: impl IntoIterator<Item = RangeRead>,
) -> Range<usize> {
    let start = reads.len();
    reads.extend(new_reads);
    start..reads.len()
}
