//! Writes batches of pieces to the kind of container that suits them.

use std::io;
use std::sync::Arc;

use piecelog_proto::checksum::CHUNK_BYTES;

use crate::catalog::SharedCatalog;
use crate::disk::Disk;
use crate::index::StoredPiece;
use crate::segment::appender::{SegmentAppender, SpareSegment};
use crate::segment::record::compute_stored_bytes;
use crate::volume::appender::VolumeAppender;
use crate::{Piece, StoreOptions};

/// A batch is written again if its container is deleted or unrecoverable. That can be true of the open
/// container and of the prepared one, so the third attempt has a new file.
const MAX_ATTEMPT_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Foreground,
    Background,
}

/// Where whole copies of at least `min_volume_piece_bytes` go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Destination {
    Volumes,
    Segments,
}

/// Whether all pieces of a batch match their checksums.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Integrity {
    Intact,
    /// An empty batch follows in the same container, because recovery takes a mismatch in the last
    /// batch for a torn write, and drops the piece.
    Corrupt,
}

pub(crate) fn needs_volume(piece: &Piece, options: &StoreOptions) -> bool {
    piece.data.len() as u64 >= options.min_volume_piece_bytes || !fits_segment(piece)
}

/// The records of segments can describe neither shards nor released chunks.
fn fits_segment(piece: &Piece) -> bool {
    piece.shard.is_none() && piece.released.is_empty()
}

/// A shard counts with the length of its piece, so that coding makes no bulk upload urgent.
pub(crate) fn is_large(piece: &Piece, options: &StoreOptions) -> bool {
    let length = piece.shard.map_or(piece.data.len() as u64, |shard| shard.piece_length.into());
    length >= options.large_piece_bytes
}

/// Returns the space that a put of `piece` takes, with its metadata and its padding in a volume.
pub(crate) fn compute_disk_bytes(piece: &Piece, options: &StoreOptions) -> u64 {
    let alignment = if needs_volume(piece, options) { CHUNK_BYTES } else { 1 };
    compute_stored_bytes(piece.data.len().next_multiple_of(alignment) as u32)
}

pub(crate) struct Appender {
    pub disk: Arc<Disk>,
    priority: Priority,
    segments: SegmentAppender,
    pub volumes: VolumeAppender,
}

impl Appender {
    pub fn new(
        disk: Arc<Disk>,
        catalog: SharedCatalog,
        priority: Priority,
        spare_segment: Option<SpareSegment>,
    ) -> Self {
        let segments = SegmentAppender::new(disk.clone(), catalog.clone(), spare_segment);
        Self { volumes: VolumeAppender::new(disk.clone(), catalog), disk, priority, segments }
    }

    pub fn uses_volume(&self, piece: &Piece) -> bool {
        needs_volume(piece, &self.disk.options)
    }

    /// Durably writes a prefix of `pieces` that is not empty. The caller must add the result to
    /// the catalog before the next call, which may close the container.
    pub async fn append_batch(
        &mut self,
        pieces: &[Piece],
        destination: Destination,
        integrity: Integrity,
    ) -> io::Result<Vec<StoredPiece>> {
        let Disk { options, scheduler, .. } = &*self.disk;
        let step = match self.priority {
            Priority::Foreground => None,
            Priority::Background => Some(scheduler.begin_background_step().await),
        };
        let max_bytes =
            step.as_ref().map_or(u64::MAX, |step| step.max_bytes).min(options.max_batch_bytes);
        let uses_volume = |piece| match destination {
            Destination::Volumes => needs_volume(piece, options),
            Destination::Segments => !fits_segment(piece),
        };
        let (is_for_volume, mut batch_bytes) = (uses_volume(&pieces[0]), 0);
        let batch = pieces.iter().take_while(|piece| {
            let is_included = batch_bytes < max_bytes && uses_volume(piece) == is_for_volume;
            batch_bytes += if is_included { piece.data.len() as u64 } else { 0 };
            is_included
        });
        let pieces = &pieces[..batch.count()];
        let has_large_piece = pieces.iter().any(|piece| is_large(piece, options));
        let is_urgent = step.is_none() && !has_large_piece;
        let _foreground_batch =
            step.is_none().then(|| scheduler.begin_foreground_batch(batch_bytes));
        let writeback = scheduler.select_writeback(is_urgent, batch_bytes);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let result = match is_for_volume {
                true => self.volumes.append_batch(pieces, writeback, integrity).await,
                false => self.segments.append_batch(pieces, writeback, integrity).await,
            };
            let is_file_lost =
                result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            if !is_file_lost || attempt_count == MAX_ATTEMPT_COUNT {
                return result.inspect_err(|_| self.disk.health.request_probe());
            }
        }
    }
}
