//! Appends batches of pieces to a succession of segments.
//!
//! Full segments are sealed, and spare ones created, in the background, so that a change of
//! segment adds no fsync to the latency of a put.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::codec;
use piecelog_runtime::Task;
use piecelog_segment::{ALIGNMENT_BYTES, Durability, SegmentWriter, compute_batch_length};
use tokio::time::Instant;

use crate::catalog::{SegmentState, SharedCatalog};
use crate::disk::{Disk, RESERVED_FILE_COUNT};
use crate::index::{SegmentId, StoredPiece};
use crate::piece::Piece;
use crate::record::{self, FooterEntry, MAX_ENTRY_BYTES};

/// Batches with at most this much data are written over zeros, and bypass the page cache. For larger
/// ones, the additional disk writes and reads would cost more than the latency is worth.
const SMALL_BATCH_BYTES: u64 = 16 << 10;
/// That starts only after this many small batches in a row, so that large ones rarely follow.
const MIN_SMALL_BATCH_COUNT: u32 = 8;
const ZERO_FILL_BYTES: u64 = 256 << 10;
/// Large pieces are written in steps for this long after a put of small ones.
const SMALL_PUT_INTERVAL: Duration = Duration::from_millis(5);
/// A larger batch indicates a backlog, and is written at full speed.
const MAX_STEPPED_BYTES: u64 = 3 << 20;
/// A new file is preallocated only while the disk has space for this many, twice the open ones.
const MIN_FREE_SEGMENT_COUNT: u64 = 12;

/// The segment that is being created for the next writer of a disk that needs one.
pub(crate) type SpareSegment = Arc<Mutex<Option<Task<io::Result<OpenSegment>>>>>;

pub(crate) struct OpenSegment {
    id: SegmentId,
    writer: SegmentWriter,
    capacity_bytes: u64,
    /// The length of the recycled file, or the end of the zeros in a new one.
    initialized_length: u64,
    footer: Vec<FooterEntry>,
    /// The number of small batches since the last large one.
    small_batch_count: u32,
}

impl OpenSegment {
    /// Returns how many of `pieces` fit in the next batch. An empty segment takes at least one.
    fn count_fitting_pieces(&self, pieces: &[Piece], max_batch_bytes: u64) -> usize {
        let footer_bytes = self.footer.len() as u64 * MAX_ENTRY_BYTES;
        // The headers and padding of the batch and of the footer take less than three blocks.
        let committed_bytes = self.writer.end_offset() + footer_bytes + 3 * ALIGNMENT_BYTES;
        let mut batch_bytes = 0;
        let fitting_pieces = pieces.iter().take_while(|piece| {
            let is_batch_full = batch_bytes >= max_batch_bytes;
            batch_bytes += record::compute_stored_bytes(piece.data.len() as u32);
            !is_batch_full && committed_bytes + batch_bytes <= self.capacity_bytes
        });
        fitting_pieces.count().max(self.footer.is_empty().into())
    }
}

pub(crate) struct Appender {
    pub disk: Arc<Disk>,
    catalog: SharedCatalog,
    /// `None` for the cleaner, which creates segments on demand and may use the reserved files.
    spare_segment: Option<SpareSegment>,
    segment: Option<OpenSegment>,
    sealing_task: Option<Task>,
}

impl Appender {
    pub fn new(
        disk: Arc<Disk>,
        catalog: SharedCatalog,
        spare_segment: Option<SpareSegment>,
    ) -> Self {
        Self { disk, catalog, spare_segment, segment: None, sealing_task: None }
    }

    /// Durably writes a prefix of `pieces` that is not empty. The caller must add the result to
    /// the catalog before the next call, which may close the segment.
    pub async fn append_batch(&mut self, pieces: &[Piece]) -> io::Result<Vec<StoredPiece>> {
        loop {
            let mut segment = match self.segment.take() {
                Some(segment) => segment,
                None => self.open_segment().await?,
            };
            let count = segment.count_fitting_pieces(pieces, self.disk.options.max_batch_bytes);
            if count == 0 {
                self.start_sealing(segment).await;
                continue;
            }
            let result = self.write_batch(&mut segment, &pieces[..count]).await;
            match result {
                Ok(_) => self.segment = Some(segment),
                Err(_) => {
                    self.catalog.lock().get_segment_mut(segment.id).state = SegmentState::Failed;
                }
            }
            return result;
        }
    }

    async fn write_batch(
        &self,
        segment: &mut OpenSegment,
        pieces: &[Piece],
    ) -> io::Result<Vec<StoredPiece>> {
        let data_bytes: u64 = pieces.iter().map(|piece| piece.data.len() as u64).sum();
        segment.small_batch_count =
            if data_bytes > SMALL_BATCH_BYTES { 0 } else { segment.small_batch_count + 1 };
        let durability = if self.should_yield_disk(pieces, data_bytes) {
            Durability::Stepped
        } else if segment.small_batch_count < MIN_SMALL_BATCH_COUNT {
            Durability::Synced
        } else {
            self.extend_with_zeros(segment, data_bytes).await?;
            Durability::Direct
        };
        let infos: Vec<_> = pieces.iter().map(Piece::compute_info).collect();
        let (body, records) = (vec![codec::encode(&infos).into()], record::encode_records(pieces));
        let writer = &mut segment.writer;
        let start_offset = writer.end_offset();
        let offset = writer.append_with_attachment(body, records, durability).await?;
        let entries = record::assign_offsets(infos, offset as u32);
        segment.footer.extend(&entries);

        let batch_bytes = writer.end_offset() - start_offset;
        self.disk.counters.written_bytes.fetch_add(batch_bytes, Relaxed);
        let mut catalog = self.catalog.lock();
        let metadata = catalog.get_segment_mut(segment.id);
        metadata.written_bytes += batch_bytes;
        metadata.file_length =
            metadata.file_length.max(writer.end_offset()).max(segment.initialized_length);
        Ok(entries.iter().map(|entry| entry.locate_in(segment.id)).collect())
    }

    /// Returns whether a batch has a large piece that would delay the puts of small ones.
    fn should_yield_disk(&self, pieces: &[Piece], data_bytes: u64) -> bool {
        let is_large =
            |piece: &Piece| piece.data.len() as u64 >= self.disk.options.large_piece_bytes;
        let has_large_piece = pieces.iter().any(is_large);
        let mut last_time = self.disk.last_small_put_time.lock();
        if !has_large_piece && self.spare_segment.is_some() {
            *last_time = Some(Instant::now());
        }
        has_large_piece
            && data_bytes <= MAX_STEPPED_BYTES
            && last_time.is_some_and(|time| time.elapsed() < SMALL_PUT_INTERVAL)
    }

    /// Extends a new file well ahead of a small batch. An fdatasync that allocates blocks takes twice
    /// as long, and this way only one of many does.
    async fn extend_with_zeros(
        &self,
        segment: &mut OpenSegment,
        data_bytes: u64,
    ) -> io::Result<()> {
        let start_offset = segment.initialized_length.max(segment.writer.end_offset());
        let end_offset = segment.capacity_bytes.min(start_offset + ZERO_FILL_BYTES);
        let has_space = segment.writer.end_offset() + compute_batch_length(data_bytes)
            <= segment.initialized_length;
        if has_space || end_offset <= start_offset {
            return Ok(());
        }
        let zeros = vec![0; (end_offset - start_offset) as usize];
        segment.writer.file().write_direct_at(start_offset, vec![zeros.into()]).await?;
        self.disk.counters.written_bytes.fetch_add(end_offset - start_offset, Relaxed);
        segment.initialized_length = end_offset;
        Ok(())
    }

    async fn open_segment(&self) -> io::Result<OpenSegment> {
        let create = |reserved_file_count| {
            create_segment(self.disk.clone(), self.catalog.clone(), reserved_file_count)
        };
        let Some(spare_segment) = &self.spare_segment else { return create(0).await };
        let next_task = self.disk.environment.spawn(create(RESERVED_FILE_COUNT));
        let task = spare_segment.lock().replace(next_task);
        // The error of a spare segment may be long outdated, so it does not fail a put.
        if let Some(task) = task
            && let Ok(segment) = task.await
        {
            return Ok(segment);
        }
        create(RESERVED_FILE_COUNT).await
    }

    async fn start_sealing(&mut self, segment: OpenSegment) {
        let sealing = seal_segment(self.disk.clone(), self.catalog.clone(), segment);
        if let Some(previous) = self.sealing_task.replace(self.disk.environment.spawn(sealing)) {
            previous.await;
        }
    }
}

async fn create_segment(
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    reserved_file_count: usize,
) -> io::Result<OpenSegment> {
    let writer = disk.directory.create_segment_with_reserve(reserved_file_count).await?;
    let get_length =
        async || writer.file().get_metadata().await.map_or(0, |metadata| metadata.length);
    let initialized_length = get_length().await;
    let mut file_length = initialized_length;
    let capacity_bytes =
        if disk.is_full_length(file_length) { file_length } else { disk.options.segment_bytes };
    // Files that grow at the same time get interleaved extents, and each fdatasync must then also
    // write a block of the extent tree. A nearly empty or nearly full store does not spend the space.
    if file_length < capacity_bytes
        && disk.counters.put_bytes.load(Relaxed) > capacity_bytes / 2
        && disk.get_free_bytes() > MIN_FREE_SEGMENT_COUNT * capacity_bytes
    {
        // After a failure, the file grows with its batches.
        writer.file().allocate_blocks(capacity_bytes).await.ok();
        file_length = get_length().await;
    }
    let id = catalog.lock().add_segment(disk, writer.sequence(), file_length);
    Ok(OpenSegment {
        id,
        writer,
        capacity_bytes,
        initialized_length,
        footer: Vec::new(),
        small_batch_count: 0,
    })
}

async fn seal_segment(disk: Arc<Disk>, catalog: SharedCatalog, segment: OpenSegment) {
    let footer = codec::encode(&segment.footer);
    let footer_bytes = compute_batch_length(footer.len() as u64);
    let end_offset = segment.writer.end_offset() + footer_bytes;
    let result = segment.writer.seal(footer.into()).await;
    disk.counters.written_bytes.fetch_add(footer_bytes, Relaxed);
    let mut catalog = catalog.lock();
    let metadata = catalog.get_segment_mut(segment.id);
    metadata.file_length = metadata.file_length.max(end_offset);
    metadata.state = match result {
        Ok(()) => SegmentState::Closed,
        Err(error) => {
            tracing::warn!(%disk, %error, "failed to seal a segment");
            SegmentState::Failed
        }
    };
}
