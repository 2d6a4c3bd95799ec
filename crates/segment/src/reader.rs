//! Reads a segment after a restart, and tells a torn tail from corruption.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::checksum::compute_checksum;
use piecelog_runtime::File;

use crate::format::{
    ALIGNMENT_BYTES, BATCH_HEADER_BYTES, BatchHeader, FIRST_BATCH_OFFSET, SegmentHeader,
};
use crate::salvage::SalvagingFile;

/// A batch whose header and body are intact.
#[derive(Clone, Debug)]
pub struct Batch {
    pub offset: u64,
    pub body: Bytes,
    /// Not verified.
    pub attachment: Bytes,
    pub attachment_offset: u64,
}

#[derive(Clone, Debug)]
pub struct SegmentScan {
    /// The intact batches below `end_offset`, in order. They share one buffer of the file's size.
    pub batches: Vec<Batch>,
    /// The damaged file ranges that had been fsynced, in order. They held batches that are lost.
    pub corrupt_ranges: Vec<Range<u64>>,
    /// The offset of the footer, or else of the first missing or torn batch.
    pub end_offset: u64,
    /// The highest offset that the segment records as fsynced. The last batch of an unsealed
    /// segment lies above it, so corruption of that batch looks like a torn tail.
    pub synced_offset: u64,
    /// Whether a block could not be read. It may have held acknowledged batches beyond `end_offset`.
    pub has_unreadable_blocks: bool,
}

pub struct SegmentReader {
    source: SalvagingFile,
    file_length: u64,
    header: SegmentHeader,
}

impl SegmentReader {
    pub(crate) async fn open(file: Arc<dyn File>, sequence: u64) -> io::Result<Self> {
        file.wait_for_direct_writer().await?;
        file.sync().await?;
        Self::read_headers(file, sequence).await
    }

    pub(crate) async fn read_headers(file: Arc<dyn File>, sequence: u64) -> io::Result<Self> {
        let (file_length, source) = (file.get_metadata().await?.length, SalvagingFile::new(file));
        let blocks = source.read_at(0, FIRST_BATCH_OFFSET as usize).await?;
        source.check_device().await?;
        let copies = blocks.chunks(ALIGNMENT_BYTES as usize).map(SegmentHeader::decode);
        let header = (copies.collect::<io::Result<Vec<_>>>()?.into_iter().flatten())
            .filter(|header| header.sequence == sequence)
            .max_by_key(|header| header.footer_offset)
            .ok_or_else(|| {
                let message = format!("both headers of segment {sequence} are corrupt");
                io::Error::new(io::ErrorKind::InvalidData, message)
            })?;
        Ok(Self { source, file_length, header })
    }

    pub fn file(&self) -> &Arc<dyn File> {
        &self.source.file
    }

    pub fn file_length(&self) -> u64 {
        self.file_length
    }

    /// Returns `None` if the segment is not sealed or its footer is corrupt.
    pub async fn read_footer(&self) -> io::Result<Option<Bytes>> {
        let Some(offset) = self.header.footer_offset else { return Ok(None) };
        let bytes = self.source.read_at(offset, BATCH_HEADER_BYTES).await?;
        let Some(header) = BatchHeader::decode(&bytes, self.header.nonce, offset) else {
            return Ok(None);
        };
        let bytes =
            self.source.read_at(offset, (header.get_end_offset() - offset) as usize).await?;
        Ok(self.decode_batch(bytes, offset).map(|(_, batch)| batch.body))
    }

    /// Reads every batch except the footer, and makes sure that they are durable.
    pub async fn scan_batches(&self) -> io::Result<SegmentScan> {
        let (scan, content) = self.scan_content().await?;
        let SegmentScan { synced_offset, end_offset, .. } = scan;
        if end_offset > synced_offset {
            // Linux marks pages clean when their fsync fails, so these batches may exist only in
            // the page cache. Another fsync would not write them unless they are dirtied again.
            let tail =
                content.slice(synced_offset as usize..content.len().min(end_offset as usize));
            self.source.file.write_and_sync_at(synced_offset, vec![tail]).await?;
        }
        Ok(scan)
    }

    /// Like [`Self::scan_batches`], but writes nothing.
    pub async fn read_batches(&self) -> io::Result<SegmentScan> {
        Ok(self.scan_content().await?.0)
    }

    /// Also returns the content of the file.
    async fn scan_content(&self) -> io::Result<(SegmentScan, Bytes)> {
        let footer_offset = self.header.footer_offset;
        let content = self.source.read_at(0, footer_offset.unwrap_or(self.file_length) as usize);
        let content = content.await?;
        let intact_batches = self.find_intact_batches(&content);
        let recorded_offsets = intact_batches.iter().map(|(header, _)| header.synced_offset);
        let synced_offset = footer_offset.or(recorded_offsets.max()).unwrap_or(FIRST_BATCH_OFFSET);

        let (mut batches, mut corrupt_ranges) = (Vec::new(), Vec::new());
        let mut end_offset = FIRST_BATCH_OFFSET;
        for (header, batch) in intact_batches.into_iter().filter(|(header, _)| !header.is_footer) {
            if batch.offset > end_offset {
                if end_offset >= synced_offset {
                    break;
                }
                corrupt_ranges.push(end_offset..batch.offset);
            }
            end_offset = header.get_end_offset();
            batches.push(batch);
        }
        if end_offset < synced_offset {
            corrupt_ranges.push(end_offset..synced_offset);
            end_offset = synced_offset;
        }
        let has_unreadable_blocks = self.source.has_unreadable_blocks();
        let scan = SegmentScan {
            batches,
            corrupt_ranges,
            end_offset,
            synced_offset,
            has_unreadable_blocks,
        };
        Ok((scan, content))
    }

    fn find_intact_batches(&self, content: &Bytes) -> Vec<(BatchHeader, Batch)> {
        let mut batches = Vec::new();
        let mut offset = FIRST_BATCH_OFFSET;
        while offset < content.len() as u64 {
            match self.decode_batch(content.slice(offset as usize..), offset) {
                Some((header, batch)) => {
                    offset = header.get_end_offset();
                    batches.push((header, batch));
                }
                None => offset += ALIGNMENT_BYTES,
            }
        }
        batches
    }

    /// Decodes the start of `bytes`, which were read at `offset`.
    fn decode_batch(&self, bytes: Bytes, offset: u64) -> Option<(BatchHeader, Batch)> {
        let header = BatchHeader::decode(&bytes, self.header.nonce, offset)?;
        let mut content = bytes.slice(BATCH_HEADER_BYTES..);
        if (content.len() as u64) < header.get_content_length() {
            return None;
        }
        let batch = Batch {
            offset,
            body: content.split_to(header.body_length as usize),
            attachment: content.split_to(header.attachment_length as usize),
            attachment_offset: header.get_attachment_offset(),
        };
        (compute_checksum(&batch.body) == header.body_checksum).then_some((header, batch))
    }
}
