//! The encodings of segment headers and batch headers. Integers are little-endian.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use piecelog_proto::FIRST_FORMAT_VERSION;
use piecelog_proto::checksum::compute_checksum;

/// Every write starts and ends at a multiple of this, so it never touches a durable block.
pub const ALIGNMENT_BYTES: u64 = 4096;
/// The first two blocks each hold a copy of the segment header.
pub const FIRST_BATCH_OFFSET: u64 = 2 * ALIGNMENT_BYTES;
pub(crate) const BATCH_HEADER_BYTES: usize = 41;

const MAGIC: [u8; 8] = *b"PLSEGMNT";
const SEGMENT_HEADER_BYTES: usize = 40;

/// Returns the space that a batch occupies, given the total length of its body and attachment.
pub fn compute_batch_length(content_bytes: u64) -> u64 {
    (BATCH_HEADER_BYTES as u64 + content_bytes).next_multiple_of(ALIGNMENT_BYTES)
}

pub(crate) fn compute_body_checksum(buffers: &[Bytes]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    buffers.iter().for_each(|buffer| digest.update(buffer));
    digest.finalize() as u32
}

/// Returns `bytes` without its trailing checksum, if that matches.
fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (covered, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(covered) == u32::from_le_bytes(*checksum)).then_some(covered)
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentHeader {
    pub sequence: u64,
    pub nonce: u64,
    pub footer_offset: Option<u64>,
}

impl SegmentHeader {
    /// Returns one block.
    pub fn encode(&self) -> Bytes {
        let mut block = MAGIC.to_vec();
        block.put_u32_le(FIRST_FORMAT_VERSION);
        block.put_u64_le(self.sequence);
        block.put_u64_le(self.nonce);
        block.put_u64_le(self.footer_offset.unwrap_or(0));
        block.put_u32_le(compute_checksum(&block));
        block.resize(ALIGNMENT_BYTES as usize, 0);
        block.into()
    }

    /// Returns `None` if `block` is damaged, and `Unsupported` for another format version.
    pub fn decode(block: &[u8]) -> io::Result<Option<Self>> {
        let covered = block.get(..SEGMENT_HEADER_BYTES).and_then(strip_checksum);
        let Some(mut fields) = covered.and_then(|covered| covered.strip_prefix(&MAGIC)) else {
            return Ok(None);
        };
        let version = fields.get_u32_le();
        if version != FIRST_FORMAT_VERSION {
            let message = format!(
                "segment format version {version} differs from supported {FIRST_FORMAT_VERSION}"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(Some(Self {
            sequence: fields.get_u64_le(),
            nonce: fields.get_u64_le(),
            footer_offset: Some(fields.get_u64_le()).filter(|&offset| offset != 0),
        }))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BatchHeader {
    pub nonce: u64,
    pub offset: u64,
    /// Everything below this offset was durable before the batch was written.
    pub synced_offset: u64,
    pub body_length: u32,
    pub attachment_length: u32,
    pub body_checksum: u32,
    pub is_footer: bool,
}

impl BatchHeader {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(BATCH_HEADER_BYTES);
        bytes.put_u64_le(self.nonce);
        bytes.put_u64_le(self.offset);
        bytes.put_u64_le(self.synced_offset);
        bytes.put_u32_le(self.body_length);
        bytes.put_u32_le(self.attachment_length);
        bytes.put_u32_le(self.body_checksum);
        bytes.put_u8(self.is_footer.into());
        bytes.put_u32_le(compute_checksum(&bytes));
        bytes.into()
    }

    /// Decodes the start of `bytes`, unless it is damaged or has another `nonce` or `offset`.
    pub fn decode(bytes: &[u8], nonce: u64, offset: u64) -> Option<Self> {
        let mut fields = strip_checksum(bytes.get(..BATCH_HEADER_BYTES)?)?;
        let header = Self {
            nonce: fields.get_u64_le(),
            offset: fields.get_u64_le(),
            synced_offset: fields.get_u64_le(),
            body_length: fields.get_u32_le(),
            attachment_length: fields.get_u32_le(),
            body_checksum: fields.get_u32_le(),
            is_footer: fields.get_u8() != 0,
        };
        (header.nonce == nonce && header.offset == offset).then_some(header)
    }

    /// Returns the total length of the body and the attachment.
    pub fn get_content_length(&self) -> u64 {
        u64::from(self.body_length) + u64::from(self.attachment_length)
    }

    pub fn get_attachment_offset(&self) -> u64 {
        self.offset + BATCH_HEADER_BYTES as u64 + u64::from(self.body_length)
    }

    /// Returns the offset of the next batch.
    pub fn get_end_offset(&self) -> u64 {
        self.offset + compute_batch_length(self.get_content_length())
    }
}
