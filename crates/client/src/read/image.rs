//! Rewrites ranges of one version as an image, which is how compaction removes fragments.
//!
//! An image of the latest version frees nothing while an older version is retained. That *base*
//! version therefore gets an image too, which refers to the first one wherever the bytes are equal.

use std::iter;
use std::sync::Arc;

use futures::TryStreamExt;
use piecelog_proto::compaction::ImageCopy;
use piecelog_proto::log::CommitImage;
use piecelog_proto::record::{Record, Run};
use piecelog_proto::storage::UploadCause;
use piecelog_proto::{ByteRange, Result, format_error};

use super::merge_overlaps;
use super::window::Window;
use crate::write::{RecordBuilder, RecordPieces, check_rewrite};
use crate::{Snapshot, WriteRange};

/// Versions are compared in chunks of this size. Sharing less would not pay for its index entry.
const COMPARISON_BYTES: u64 = 256;

/// Contiguous bytes of an uploaded image.
#[derive(Clone, Copy)]
struct ImageRow {
    range: ByteRange,
    piece_index: u32,
    piece_offset: u32,
}

/// A range of the base version, and the index of the [`ImageRow`] that has the same bytes.
type BasePart = (ByteRange, Option<usize>);

impl Snapshot {
    /// Reads the ascending and disjoint `ranges`, uploads their data as new pieces, and commits an
    /// image with the same holes. With a `base`, it also commits an image of that older version.
    /// Returns the number of bytes uploaded.
    ///
    /// So that the data keeps its redundancy, it fails with `Unavailable` unless every member of a storage
    /// group stores each piece, or space or the index is nearly exhausted.
    pub async fn commit_image(&self, ranges: &[ByteRange], base: Option<&Self>) -> Result<u64> {
        self.commit_shared_image(ranges, base, Vec::new()).await
    }

    /// Like [`Self::commit_image`], but a quorum of each storage group suffices.
    pub async fn commit_urgent_image(
        &self,
        ranges: &[ByteRange],
        base: Option<&Self>,
    ) -> Result<u64> {
        self.write_image(ranges, base, Vec::new(), false).await
    }

    /// Like [`Self::commit_image`], and also offers the image of this version to its `copies`.
    pub async fn commit_shared_image(
        &self,
        ranges: &[ByteRange],
        base: Option<&Self>,
        copies: Vec<ImageCopy>,
    ) -> Result<u64> {
        let (file, byte_count) = (self.file(), ranges.iter().map(|range| range.len()).sum::<u64>());
        check_rewrite(&file.session, file.key.group, byte_count.min(self.size()))?;
        self.write_image(ranges, base, copies, true).await
    }

    async fn write_image(
        &self,
        ranges: &[ByteRange],
        base: Option<&Self>,
        copies: Vec<ImageCopy>,
        is_rewrite: bool,
    ) -> Result<u64> {
        let mut builder = self.create_builder(is_rewrite);
        let mut windows = self.prefetch_windows(Vec::from(ranges).into_iter(), |window| {
            WriteRange::from_pairs(window.list_slices())
        });
        while let Some(extents) = windows.try_next().await? {
            for extent in extents? {
                builder.add_range(&extent).await?;
            }
        }
        let (record, pieces) =
            builder.finish_record(self.file().session.compute_deadline()).await?;
        self.send_image(ranges, record.clone(), copies, &pieces).await?;
        match base {
            Some(base) => base.commit_base_image(ranges, self, record, &pieces, is_rewrite).await,
            None => Ok(count_piece_bytes(&record)),
        }
    }

    /// Commits an image that shares `record`, the image of `latest`. Returns the size of both.
    async fn commit_base_image(
        &self,
        ranges: &[ByteRange],
        latest: &Self,
        mut record: Record,
        shared_pieces: &RecordPieces,
        is_rewrite: bool,
    ) -> Result<u64> {
        let rows: Vec<_> = record.runs.drain(..).flat_map(list_rows).collect();
        let mut builder = self.create_builder(is_rewrite);
        for &range in ranges {
            let mut windows = self.prefetch_windows(iter::once(range), |window| window);
            while let Some(window) = windows.try_next().await? {
                record.runs.extend(share_window(window, latest, &rows, &mut builder).await?);
            }
        }
        let (changes, pieces) =
            builder.finish_record(self.file().session.compute_deadline()).await?;
        if !Arc::ptr_eq(&pieces.lease, &shared_pieces.lease) {
            return Err(format_error!(Unavailable, "the lease of the shared pieces has ended"));
        }
        let first_index = record.pieces.len() as u32;
        let shift_run = |run: Run| Run { piece_index: first_index + run.piece_index, ..run };
        record.runs.extend(changes.runs.into_iter().map(shift_run));
        record.pieces.extend(changes.pieces);
        let byte_count = count_piece_bytes(&record);
        self.send_image(ranges, record, Vec::new(), &pieces).await?;
        Ok(byte_count)
    }

    fn create_builder(&self, is_rewrite: bool) -> RecordBuilder {
        let mut builder = RecordBuilder::new(self.file().clone());
        (builder.cause, builder.is_rewrite) = (UploadCause::Image, is_rewrite);
        builder
    }

    async fn send_image(
        &self,
        cleared: &[ByteRange],
        record: Record,
        copies: Vec<ImageCopy>,
        pieces: &RecordPieces,
    ) -> Result<()> {
        let (file, version, cleared) = (self.file().key, self.version(), cleared.to_vec());
        let build_request = |header| CommitImage { header, file, version, cleared, record, copies };
        pieces.lease.send_request(self.file().session.compute_deadline(), build_request).await?;
        Ok(())
    }
}

fn count_piece_bytes(record: &Record) -> u64 {
    record.pieces.iter().map(|piece| u64::from(piece.length)).sum()
}

fn list_rows(run: Run) -> impl Iterator<Item = ImageRow> {
    (0..run.rows.count).map(move |index| ImageRow {
        range: run.rows.get_row(index),
        piece_index: run.piece_index,
        piece_offset: run.piece_offset + index * run.rows.length as u32,
    })
}

/// Returns runs into `rows` for the data of `window` that `latest` has too, and adds the rest of
/// its data to `builder`. The window has at most one range.
async fn share_window(
    window: Window,
    latest: &Snapshot,
    rows: &[ImageRow],
    builder: &mut RecordBuilder,
) -> Result<Vec<Run>> {
    let Some(&bounds) = window.ranges.first() else { return Ok(Vec::new()) };
    let get_span = |range: ByteRange| {
        (range.start - bounds.start) as usize..(range.end - bounds.start) as usize
    };
    let data_ranges = window.layout.extents.iter().map(|extent| extent.range).collect();
    let base_content = window.into_bytes();
    let latest_content = latest.read(bounds.start, bounds.len()).await?;
    let is_equal = |range| base_content.get(get_span(range)) == latest_content.get(get_span(range));

    let mut runs = Vec::new();
    for (range, row_index) in divide_ranges(merge_overlaps(data_ranges), rows, is_equal) {
        if let Some(row) = row_index.map(|index| rows[index]) {
            let piece_offset = row.piece_offset + (range.start - row.range.start) as u32;
            runs.push(Run { rows: range.into(), piece_index: row.piece_index, piece_offset });
        } else {
            let data = base_content.slice(get_span(range));
            builder.add_range(&WriteRange::new(range.start, data)?).await?;
        }
    }
    Ok(runs)
}

/// Divides the ascending `data_ranges` into parts that a row provides and parts that none does.
fn divide_ranges(
    data_ranges: Vec<ByteRange>,
    rows: &[ImageRow],
    is_equal: impl Fn(ByteRange) -> bool,
) -> Vec<BasePart> {
    let mut parts: Vec<BasePart> = Vec::new();
    for range in data_ranges {
        for start in (range.start..range.end).step_by(COMPARISON_BYTES as usize) {
            let chunk = ByteRange::new(start, range.end.min(start + COMPARISON_BYTES));
            let row_index = (rows.partition_point(|row| row.range.start <= start).checked_sub(1))
                .filter(|&index| chunk.end <= rows[index].range.end && is_equal(chunk));
            match parts.last_mut() {
                Some((last, index)) if last.end == start && *index == row_index => {
                    last.end = chunk.end;
                }
                _ => parts.push((chunk, row_index)),
            }
        }
    }
    parts
}
