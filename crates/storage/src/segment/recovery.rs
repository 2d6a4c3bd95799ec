//! Lists the pieces of a segment.
//!
//! Deletes are not stored, so a deleted piece reappears unless its segment has been cleaned.

use std::io;

use piecelog_proto::codec;
use piecelog_segment::{Batch, FIRST_BATCH_OFFSET, SegmentReader};

use super::record::{
    FooterEntry, assign_offsets, compute_record_length, decode_chunks, locate_chunks,
};
use crate::PieceInfo;
use crate::disk::Disk;
use crate::index::ContainerId;
use crate::recovery::ContainerContent;

/// Returns `None` if the segment has no intact footer.
pub(crate) async fn read_footer(reader: &SegmentReader) -> io::Result<Option<Vec<FooterEntry>>> {
    let footer = reader.read_footer().await?;
    let entries =
        footer.and_then(|footer| codec::compact::decode::<Vec<FooterEntry>>(&footer).ok());
    let is_valid = |entry: &FooterEntry| {
        entry.info.is_valid() && entry.get_end_offset() <= reader.file_length()
    };
    Ok(entries.filter(|entries| entries.iter().all(is_valid)))
}

/// Returns `None` unless the body of `batch` describes exactly its attachment.
fn decode_batch_body(batch: &Batch) -> Option<Vec<PieceInfo>> {
    let infos: Vec<PieceInfo> = codec::compact::decode(&batch.body).ok()?;
    let lengths = infos.iter().map(|info| compute_record_length(info.length) as usize);
    (infos.iter().all(PieceInfo::is_valid) && lengths.sum::<usize>() == batch.attachment.len())
        .then_some(infos)
}

pub(crate) async fn read_segment(disk: &Disk, sequence: u64) -> io::Result<ContainerContent> {
    let reader = disk.directory.open_segment(sequence).await?;
    let Some(entries) = read_footer(&reader).await? else { return scan_segment(&reader).await };
    let written_bytes =
        entries.last().map_or(0, |entry| entry.get_end_offset().saturating_sub(FIRST_BATCH_OFFSET));
    let pieces = entries.iter().map(|entry| entry.locate_in(ContainerId::default())).collect();
    let allocated_bytes = reader.file_length();
    Ok(ContainerContent { allocated_bytes, written_bytes, pieces, ..ContainerContent::default() })
}

/// Fails with `InvalidData` unless the device has the entries of all records below `end_offset`.
pub(crate) async fn verify_segment(disk: &Disk, sequence: u64, end_offset: u64) -> io::Result<()> {
    let reader = disk.directory.open_uncached_segment(sequence).await?;
    if read_footer(&reader).await?.is_some() {
        return Ok(());
    }
    let scan = reader.read_batches().await?;
    let intact_length = scan.corrupt_ranges.first().map_or(scan.end_offset, |range| range.start);
    if intact_length < end_offset {
        let message = format!("segment {sequence} has no intact batch at offset {intact_length}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

/// Reads and verifies all batches. Only the pieces of a torn last batch are left out.
async fn scan_segment(reader: &SegmentReader) -> io::Result<ContainerContent> {
    let scan = reader.scan_batches().await?;
    let mut content = ContainerContent {
        allocated_bytes: reader.file_length(),
        written_bytes: reader.file_length(),
        has_lost_pieces: !scan.corrupt_ranges.is_empty() || scan.has_unreadable_blocks,
        ..ContainerContent::default()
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
            let piece = entry.locate_in(ContainerId::default());
            if decode_chunks(entry.info.id, &checksums, data).is_some() {
                content.pieces.push(piece);
            } else if batch.offset < scan.synced_offset {
                content.pieces.push(piece);
                content.corrupt_pieces.push(piece);
            }
        }
    }
    Ok(content)
}
