//! The unit in which snapshots are checksummed, read and transferred.
//!
//! Layout: the content length (u32), the kind (u8), the content, and the CRC32C (u32) of everything
//! before it. Integers are little-endian.

use std::io;

use bytes::{BufMut, Bytes};
use piecelog_proto::checksum::compute_checksum;
use piecelog_runtime::File;

const LENGTH_BYTES: usize = 4;
const HEADER_BYTES: usize = LENGTH_BYTES + 1;
const CHECKSUM_BYTES: usize = 4;
/// The length of the frame that ends a file.
pub(super) const EMPTY_FRAME_BYTES: u64 = (HEADER_BYTES + CHECKSUM_BYTES) as u64;
const MAX_CONTENT_BYTES: usize = 16 << 20;

#[derive(Clone, Copy)]
pub(super) enum FrameKind {
    /// The next frame continues the chunk.
    PartialChunk = 1,
    EndOfChunk = 2,
    EndOfFile = 3,
}

/// An encoded frame with a valid checksum.
pub(super) struct Frame(Bytes);

impl Frame {
    pub fn decode(bytes: Bytes, offset: u64) -> io::Result<Self> {
        let is_valid = bytes.split_last_chunk().is_some_and(|(covered, checksum)| {
            covered.len() >= HEADER_BYTES
                && compute_checksum(covered) == u32::from_le_bytes(*checksum)
        });
        if !is_valid {
            let message = format!("the snapshot frame at offset {offset} is corrupt");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self(bytes))
    }

    pub async fn read(file: &dyn File, offset: u64) -> io::Result<Self> {
        let prefix = file.read_at(offset, LENGTH_BYTES).await?;
        let length = prefix.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
        let length = HEADER_BYTES + length.min(MAX_CONTENT_BYTES) + CHECKSUM_BYTES;
        Self::decode(file.read_at(offset, length).await?, offset)
    }

    pub fn has_kind(&self, kind: FrameKind) -> bool {
        self.0[LENGTH_BYTES] == kind as u8
    }

    pub fn content(&self) -> &[u8] {
        &self.0[HEADER_BYTES..self.0.len() - CHECKSUM_BYTES]
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }
}

pub(super) fn encode_frame(kind: FrameKind, content: &[u8], output: &mut Vec<u8>) {
    let start_offset = output.len();
    output.reserve(HEADER_BYTES + content.len() + CHECKSUM_BYTES);
    output.put_u32_le(content.len() as u32);
    output.put_u8(kind as u8);
    output.put_slice(content);
    output.put_u32_le(compute_checksum(&output[start_offset..]));
}

pub(super) fn encode_chunk(mut chunk: &[u8], frame_bytes: usize, output: &mut Vec<u8>) {
    let frame_bytes = frame_bytes.min(MAX_CONTENT_BYTES);
    while chunk.len() > frame_bytes {
        encode_frame(FrameKind::PartialChunk, &chunk[..frame_bytes], output);
        chunk = &chunk[frame_bytes..];
    }
    encode_frame(FrameKind::EndOfChunk, chunk, output);
}

/// Reads the chunk at `offset` and advances `offset`. Returns `None` after the last chunk.
pub(super) async fn read_chunk(file: &dyn File, offset: &mut u64) -> io::Result<Option<Vec<u8>>> {
    let mut chunk = Vec::new();
    loop {
        let frame = Frame::read(file, *offset).await?;
        *offset += frame.as_bytes().len() as u64;
        chunk.extend_from_slice(frame.content());
        if !frame.has_kind(FrameKind::PartialChunk) {
            return Ok(frame.has_kind(FrameKind::EndOfChunk).then_some(chunk));
        }
    }
}
