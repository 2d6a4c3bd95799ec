//! Reads and verifies spans of pieces.
//!
//! Readers hold no lock during I/O, so space may be reused under them. They detect that afterwards:
//! a container leaves the catalog before its records or rows are overwritten, and a chunk is deleted
//! or released before its block is.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use piecelog_proto::checksum::{CHUNK_BYTES, ChunkChecksums};
use piecelog_proto::shard::ChunkRanges;
use piecelog_runtime::{File, FileRange};

use crate::catalog::{Catalog, Container, SharedCatalog};
use crate::disk::is_out_of_resources;
use crate::index::StoredPiece;
use crate::volume::reader::RowLocations;
use crate::{Piece, PieceError, VerifiedChunks, segment};

const MAX_CONCURRENT_CONTAINER_READS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) enum ReadSource {
    /// The page cache and the open files, where they have the data.
    Cache,
    Device,
    /// Like `Device`, but chunks that do not match their checksums are returned too.
    UnverifiedDevice,
}

#[derive(Clone)]
pub(crate) struct SpanRead {
    /// The same for all reads of one call.
    source: ReadSource,
    pub piece: StoredPiece,
    /// The span lies within `piece`.
    pub span: Range<u32>,
    /// The released chunks that touch the span. They are read as zeros.
    pub released: ChunkRanges,
}

impl SpanRead {
    pub fn new(catalog: &Catalog, piece: StoredPiece, span: Range<u32>) -> Self {
        let mut read =
            Self { source: ReadSource::Cache, piece, span, released: ChunkRanges::default() };
        read.released = catalog.list_released(&piece, read.get_chunks());
        read
    }

    pub fn needs_verification(&self) -> bool {
        !matches!(self.source, ReadSource::UnverifiedDevice)
    }

    pub fn uses_page_cache(&self) -> bool {
        matches!(self.source, ReadSource::Cache)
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

/// Where the chunks that touch a span are, and what they must match.
pub(crate) struct ChunkPlan {
    pub checksums: ChunkChecksums,
    /// Each is an offset in the file and a length.
    pub ranges: Vec<(u64, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadError {
    /// The piece was moved, deleted or partly released, so the caller must look it up again.
    Moved,
    /// After `Corrupt` or `TimedOut`, the piece is marked as corrupt.
    Failed(PieceError),
}

pub(crate) type ReadResult<T> = Result<T, ReadError>;

/// Returns the chunks that touch each span.
pub(crate) async fn read_spans(
    catalog: &SharedCatalog,
    reads: &[SpanRead],
) -> Vec<ReadResult<VerifiedChunks>> {
    let get_location = |index: usize| reads[index].piece.location;
    let mut order: Vec<usize> = (0..reads.len()).collect();
    order.sort_unstable_by_key(|&index| get_location(index));
    let container_reads: Vec<_> = order
        .chunk_by(|&left, &right| get_location(left).container == get_location(right).container)
        .map(|indexes| {
            read_container(catalog, indexes.iter().map(|&index| &reads[index]).collect())
        })
        .collect();
    let sorted_results =
        stream::iter(container_reads).buffered(MAX_CONCURRENT_CONTAINER_READS).concat().await;
    let mut results = vec![Err(ReadError::Moved); reads.len()];
    for (index, result) in order.into_iter().zip(sorted_results) {
        results[index] = result;
    }
    results
}

pub(crate) async fn read_pieces(
    catalog: &SharedCatalog,
    pieces: &[StoredPiece],
    source: ReadSource,
) -> Vec<ReadResult<Piece>> {
    let plan_read = |&piece: &StoredPiece| SpanRead {
        source,
        ..SpanRead::new(&catalog.lock(), piece, 0..piece.info.length)
    };
    let reads: Vec<_> = pieces.iter().map(plan_read).collect();
    let build_piece = |(result, read): (ReadResult<VerifiedChunks>, SpanRead)| {
        let VerifiedChunks { checksums, data, shard, stripe_checksums } = result?;
        let copy =
            Piece::from_copy(read.piece.info.id, read.piece.info.storage_group, checksums, data);
        Ok(Piece { shard, stripe_checksums, released: read.released, ..copy })
    };
    read_spans(catalog, &reads).await.into_iter().zip(reads).map(build_piece).collect()
}

/// Returns the checksums and the location of the chunks that touch the span, after loading them
/// into the page cache. Their receiver verifies them. Returns `None` after any failure, which a
/// verified read then classifies.
pub(crate) async fn open_span(
    catalog: &SharedCatalog,
    read: &SpanRead,
) -> Option<(ChunkChecksums, Vec<FileRange>)> {
    let container = find_container(catalog, read).ok()?;
    let opening = async {
        let (file, rows) = open_container(catalog, &container, &[read]).await?;
        let plan = match rows {
            Some(rows) => rows.plan_chunks(&*file, read).await?,
            None => segment::reader::plan_chunks(&*file, read).await?,
        };
        let ChunkPlan { checksums, ranges } = plan.ok_or(io::ErrorKind::InvalidData)?;
        file.load_ranges(&ranges).await?;
        let build_range = |(offset, length)| FileRange { file: file.clone(), offset, length };
        Ok((checksums, ranges.into_iter().map(build_range).collect()))
    };
    let result = container.disk.health.limit_read(opening).await;
    let catalog = catalog.lock();
    result.ok().filter(|_| {
        catalog.is_current(&read.piece) && !catalog.is_corrupt(read.piece.info.get_part_id())
    })
}

fn find_container(catalog: &SharedCatalog, read: &SpanRead) -> io::Result<Container> {
    let container = catalog.lock().containers.get(&read.piece.location.container).cloned();
    Ok(container.ok_or(io::ErrorKind::NotFound)?)
}

/// Opens the container of `reads`. For a volume, it also locates their rows.
async fn open_container(
    catalog: &SharedCatalog,
    Container { disk, name, .. }: &Container,
    reads: &[&SpanRead],
) -> io::Result<(Arc<dyn File>, Option<RowLocations>)> {
    let id = reads[0].piece.location.container;
    let file = match reads[0].source {
        ReadSource::Cache => disk.open_file(*name).await?,
        ReadSource::Device | ReadSource::UnverifiedDevice => {
            disk.open_uncached_file(&disk.build_path(*name)).await?
        }
    };
    let catalog = catalog.lock();
    if !catalog.containers.contains_key(&id) {
        disk.close_file(*name);
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok((file, catalog.get_layout(id).map(|layout| RowLocations::new(layout, reads))))
}

/// Returns `None` for each read that fails verification.
async fn read_file(
    catalog: &SharedCatalog,
    reads: &[&SpanRead],
) -> io::Result<Vec<Option<VerifiedChunks>>> {
    let container = find_container(catalog, reads[0])?;
    let read = async {
        match open_container(catalog, &container, reads).await? {
            (file, Some(rows)) => rows.read_chunks(&container, &file, reads).await,
            (file, None) => segment::reader::read_chunks(&container, &file, reads).await,
        }
    };
    match reads[0].source {
        ReadSource::Cache | ReadSource::UnverifiedDevice => {
            container.disk.health.limit_read(read).await
        }
        ReadSource::Device => container.disk.health.limit_verification(read).await,
    }
}

/// Performs `reads`, which are all in one container.
async fn read_container(
    catalog: &SharedCatalog,
    reads: Vec<&SpanRead>,
) -> Vec<ReadResult<VerifiedChunks>> {
    let mut results = Vec::new();
    match read_file(catalog, &reads).await {
        Ok(chunks) => {
            results.extend(chunks.into_iter().map(|chunks| chunks.ok_or(PieceError::Corrupt)))
        }
        Err(error) if error.kind() == io::ErrorKind::TimedOut => {
            results.resize(reads.len(), Err(PieceError::TimedOut))
        }
        // One unreadable block must not mark the other pieces as corrupt.
        Err(_) => {
            for &read in &reads {
                results.push(match read_file(catalog, &[read]).await {
                    Err(error) if is_out_of_resources(&error) => Err(PieceError::Overloaded),
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                        Err(PieceError::TimedOut)
                    }
                    result => result
                        .ok()
                        .and_then(|mut chunks| chunks.remove(0))
                        .ok_or(PieceError::Corrupt),
                });
            }
        }
    }
    let mut catalog = catalog.lock();
    if !catalog.containers.contains_key(&reads[0].piece.location.container) {
        return vec![Err(ReadError::Moved); reads.len()];
    }
    let classify_result = |(result, read): (Result<VerifiedChunks, PieceError>, &SpanRead)| {
        if matches!(result, Err(PieceError::Corrupt | PieceError::TimedOut)) {
            if !catalog.is_current(&read.piece)
                || catalog.list_released(&read.piece, read.get_chunks()) != read.released
            {
                return Err(ReadError::Moved);
            }
            catalog.mark_corrupt(&read.piece);
        }
        result.map_err(ReadError::Failed)
    };
    results.into_iter().zip(reads).map(classify_result).collect()
}
