//! Appends batches to one segment.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_runtime::{File, Writeback};

use crate::format::{
    ALIGNMENT_BYTES, BatchHeader, FIRST_BATCH_OFFSET, SegmentHeader, compute_body_checksum,
};

static PADDING: [u8; ALIGNMENT_BYTES as usize] = [0; ALIGNMENT_BYTES as usize];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// The batch and all earlier ones are durable when the append returns.
    Synced,
    /// Like `Synced`, but faster for a small batch, which may not be in the page cache afterwards.
    Direct,
    /// Like `Synced`, but slower for a large batch, which then delays other writers less.
    Stepped,
    /// The batch becomes durable with the next synced one.
    Buffered,
}

/// The only writer of a segment. The caller decides when the segment is full, and continues in a
/// new segment after an error.
pub struct SegmentWriter {
    file: Arc<dyn File>,
    header: SegmentHeader,
    end_offset: u64,
    synced_offset: u64,
    has_failed: bool,
}

impl SegmentWriter {
    /// Durably writes a new header to `file`, which invalidates all of its old batches.
    pub(crate) async fn create(file: Arc<dyn File>, sequence: u64, nonce: u64) -> io::Result<Self> {
        let header = SegmentHeader { sequence, nonce, footer_offset: None };
        file.write_and_sync_at(0, vec![header.encode(); 2]).await?;
        let offset = FIRST_BATCH_OFFSET;
        Ok(Self { file, header, end_offset: offset, synced_offset: offset, has_failed: false })
    }

    pub fn sequence(&self) -> u64 {
        self.header.sequence
    }

    pub fn file(&self) -> &Arc<dyn File> {
        &self.file
    }

    /// Returns the offset of the next batch.
    pub fn end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Appends a batch whose body is the concatenation of `body`, without copying it.
    pub async fn append(&mut self, body: Vec<Bytes>, durability: Durability) -> io::Result<()> {
        self.append_with_attachment(body, Vec::new(), durability).await.map(drop)
    }

    /// Appends a batch, and returns the file offset of its attachment. The batch checksum does not
    /// cover the attachment, which is for data that has its own checksums.
    pub async fn append_with_attachment(
        &mut self,
        body: Vec<Bytes>,
        attachment: Vec<Bytes>,
        durability: Durability,
    ) -> io::Result<u64> {
        if self.has_failed {
            let sequence = self.sequence();
            return Err(io::Error::other(format!("an earlier write to segment {sequence} failed")));
        }
        let header = BatchHeader {
            nonce: self.header.nonce,
            offset: self.end_offset,
            synced_offset: self.synced_offset,
            body_length: sum_lengths(&body),
            attachment_length: sum_lengths(&attachment),
            body_checksum: compute_body_checksum(&body),
            is_footer: self.header.footer_offset.is_some(),
        };
        let content_end = header.get_attachment_offset() + u64::from(header.attachment_length);
        let padding = &PADDING[..(header.get_end_offset() - content_end) as usize];
        let buffers = [header.encode()].into_iter().chain(body).chain(attachment);
        let buffers = buffers.chain([Bytes::from_static(padding)]).collect();

        // The flag stays set if the write fails or this future is dropped.
        self.has_failed = true;
        match durability {
            Durability::Buffered => self.file.write_at(header.offset, buffers).await?,
            Durability::Stepped => {
                self.file
                    .write_ranges_and_sync(vec![(header.offset, buffers)], Writeback::Stepped)
                    .await?
            }
            // A direct write makes only its own range durable.
            Durability::Direct if self.synced_offset == header.offset => {
                self.file.write_direct_at(header.offset, buffers).await?;
            }
            _ => self.file.write_and_sync_at(header.offset, buffers).await?,
        }
        self.has_failed = false;
        self.end_offset = header.get_end_offset();
        if durability != Durability::Buffered {
            self.synced_offset = self.end_offset;
        }
        Ok(header.get_attachment_offset())
    }

    /// Appends `footer` as the last batch, and durably records its offset in the second header.
    /// Recovery then treats damage to any batch as corruption.
    pub async fn seal(mut self, footer: Bytes) -> io::Result<()> {
        self.header.footer_offset = Some(self.end_offset);
        self.append(vec![footer], Durability::Synced).await?;
        self.file.write_and_sync_at(ALIGNMENT_BYTES, vec![self.header.encode()]).await
    }
}

fn sum_lengths(buffers: &[Bytes]) -> u32 {
    let length: usize = buffers.iter().map(Bytes::len).sum();
    length.try_into().expect("a batch is shorter than 4 GiB")
}
