//! Appends batches of pieces to a succession of segments.
//!
//! Full segments are sealed, and spare ones created, in the background, so that a change of
//! segment adds no fsync to the latency of a put.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_proto::codec;
use piecelog_proto::disks::WriteCause;
use piecelog_runtime::{Task, Writeback};
use piecelog_segment::{ALIGNMENT_BYTES, Durability, SegmentWriter, compute_batch_length};

use super::record::{self, FooterEntry, MAX_ENTRY_BYTES};
use crate::appender::Integrity;
use crate::catalog::{ContainerState, SharedCatalog};
use crate::disk::{Disk, RESERVED_FILE_COUNT};
use crate::index::{ContainerId, StoredPiece};
use crate::piece::Piece;

/// Batches with at most this much data are written over zeros, and bypass the page cache. For larger
/// ones, the additional disk writes and reads would cost more than the latency is worth.
const SMALL_BATCH_BYTES: u64 = 16 << 10;
/// Direct writes start only after this many small batches in a row, so that large ones rarely follow.
const MIN_SMALL_BATCH_COUNT: u32 = 8;
const ZERO_FILL_BYTES: u64 = 256 << 10;

/// The segment that is being created for the next writer of a disk that needs one.
pub(crate) type SpareSegment = Arc<Mutex<Option<Task<io::Result<OpenSegment>>>>>;

pub(crate) struct OpenSegment {
    id: ContainerId,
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
    fn count_fitting_pieces(&self, pieces: &[Piece], integrity: Integrity) -> usize {
        let footer_bytes = self.footer.len() as u64 * MAX_ENTRY_BYTES;
        // The headers and padding of the batch and of the footer take less than three blocks.
        // An empty batch takes one.
        let block_count = 3 + u64::from(integrity == Integrity::Corrupt);
        let committed_bytes =
            self.writer.end_offset() + footer_bytes + block_count * ALIGNMENT_BYTES;
        let mut batch_bytes = 0;
        let fitting_pieces = pieces.iter().take_while(|piece| {
            batch_bytes += record::compute_stored_bytes(piece.data.len() as u32);
            committed_bytes + batch_bytes <= self.capacity_bytes
        });
        fitting_pieces.count().max(self.footer.is_empty().into())
    }
}

pub(crate) struct SegmentAppender {
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    /// `None` for the cleaner, which creates segments on demand and may use the reserved files.
    spare_segment: Option<SpareSegment>,
    segment: Option<OpenSegment>,
    sealing_task: Option<Task>,
}

impl SegmentAppender {
    pub fn new(
        disk: Arc<Disk>,
        catalog: SharedCatalog,
        spare_segment: Option<SpareSegment>,
    ) -> Self {
        Self { disk, catalog, spare_segment, segment: None, sealing_task: None }
    }

    /// See `Appender::append_batch`.
    pub async fn append_batch(
        &mut self,
        pieces: &[Piece],
        writeback: Writeback,
        integrity: Integrity,
    ) -> io::Result<Vec<StoredPiece>> {
        loop {
            let mut segment = match self.segment.take() {
                Some(segment) => segment,
                None => self.open_segment().await?,
            };
            let count = segment.count_fitting_pieces(pieces, integrity);
            if count == 0 {
                self.start_sealing(segment).await;
                continue;
            }
            let mut result = self.write_batch(&mut segment, &pieces[..count], writeback).await;
            if result.is_ok() && integrity == Integrity::Corrupt {
                result = self.write_batch(&mut segment, &[], writeback).await.and(result);
            }
            match result {
                Ok(_) => self.segment = Some(segment),
                Err(_) => {
                    self.catalog.lock().get_container_mut(segment.id).state =
                        ContainerState::Failed;
                }
            }
            return result;
        }
    }

    async fn write_batch(
        &self,
        segment: &mut OpenSegment,
        pieces: &[Piece],
        writeback: Writeback,
    ) -> io::Result<Vec<StoredPiece>> {
        let data_bytes: u64 = pieces.iter().map(|piece| piece.data.len() as u64).sum();
        segment.small_batch_count =
            if data_bytes > SMALL_BATCH_BYTES { 0 } else { segment.small_batch_count + 1 };
        let durability = if writeback == Writeback::Stepped {
            Durability::Stepped
        } else if segment.small_batch_count < MIN_SMALL_BATCH_COUNT {
            Durability::Synced
        } else {
            self.extend_with_zeros(segment, data_bytes).await?;
            Durability::Direct
        };
        let infos: Vec<_> = pieces.iter().map(Piece::compute_info).collect();
        let (body, records) =
            (vec![codec::compact::encode(&infos).into()], record::encode_records(pieces));
        let writer = &mut segment.writer;
        let start_offset = writer.end_offset();
        let offset = writer.append_with_attachment(body, records, durability).await?;
        writer.file().check_linked()?;
        let entries = record::assign_offsets(infos, offset as u32);
        segment.footer.extend(&entries);

        let batch_bytes = writer.end_offset() - start_offset;
        let padding_bytes =
            writer.end_offset() - entries.last().map_or(offset, FooterEntry::get_end_offset);
        self.disk.count_write(WriteCause::Padding, padding_bytes);
        self.disk.count_write(WriteCause::Metadata, batch_bytes - data_bytes - padding_bytes);
        let mut catalog = self.catalog.lock();
        let metadata = catalog.get_container_mut(segment.id);
        metadata.check_recoverable()?;
        metadata.written_bytes += batch_bytes;
        metadata.allocated_bytes =
            metadata.allocated_bytes.max(writer.end_offset()).max(segment.initialized_length);
        Ok(entries.iter().map(|entry| entry.locate_in(segment.id)).collect())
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
        self.disk.count_write(WriteCause::ZeroFill, end_offset - start_offset);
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
    let capacity_bytes = if disk.is_full_length(initialized_length) {
        initialized_length
    } else {
        disk.preallocate_file(&**writer.file(), disk.options.segment_bytes).await;
        disk.options.segment_bytes
    };
    let file_length = get_length().await;
    let mut catalog = catalog.lock();
    let id = catalog.add_container(disk, writer.sequence(), None);
    catalog.get_container_mut(id).allocated_bytes = file_length;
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
    let footer = codec::compact::encode(&segment.footer);
    let footer_bytes = compute_batch_length(footer.len() as u64);
    let end_offset = segment.writer.end_offset() + footer_bytes;
    catalog.lock().get_container_mut(segment.id).rewrite_count += 1;
    let result = segment.writer.seal(footer.into()).await;
    disk.count_write(WriteCause::Metadata, footer_bytes);
    let mut catalog = catalog.lock();
    let metadata = catalog.get_container_mut(segment.id);
    metadata.allocated_bytes = metadata.allocated_bytes.max(end_offset);
    metadata.rewrite_count += 1;
    metadata.state = match result {
        Ok(()) => ContainerState::Closed,
        Err(error) => {
            tracing::warn!(%disk, %error, "failed to seal a segment");
            ContainerState::Failed
        }
    };
}
