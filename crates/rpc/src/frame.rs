//! The unit of transfer on a connection.
//!
//! | Bytes | Field (little-endian) |
//! |---|---|
//! | 4 | CRC32C of the rest of the header and the body |
//! | 4 | body length |
//! | 4 | payload length |
//! | 2 | method; 0 in handshakes, keepalives and responses |
//! | 8 | call ID; 0 if no response is expected |
//! | 8 | in a request, the node ID of the recipient, or 0 for any node; in a response, a revision or 0 |
//!
//! The body (a tagged message) and the payload (bulk data with its own checksums) follow.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::limits::{MAX_BODY_BYTES, MAX_PAYLOAD_BYTES};
use piecelog_proto::{NodeId, Result, codec, format_error};
use piecelog_runtime::DataSource;
use serde::Serialize;
use smallvec::SmallVec;

const HEADER_BYTES: usize = 30;
const CHECKSUM_BYTES: usize = 4;
pub(crate) const MAX_FRAME_BYTES: usize = MAX_BODY_BYTES + MAX_PAYLOAD_BYTES;
pub(crate) const KEEPALIVE_METHOD: u16 = 0;

/// Bulk data that is sent without being copied, and received as one buffer.
#[derive(Clone, Debug, Default)]
pub struct Payload(SmallVec<[DataSource; 1]>);

impl Payload {
    pub(crate) fn into_sources(self) -> impl Iterator<Item = DataSource> {
        self.0.into_iter()
    }

    fn len(&self) -> usize {
        self.0.iter().map(DataSource::count_bytes).sum()
    }
}

impl From<Bytes> for Payload {
    fn from(buffer: Bytes) -> Self {
        Self(SmallVec::from_buf([DataSource::Memory(buffer)]))
    }
}

impl From<Vec<Bytes>> for Payload {
    fn from(buffers: Vec<Bytes>) -> Self {
        Self(buffers.into_iter().map(DataSource::Memory).collect())
    }
}

impl FromIterator<DataSource> for Payload {
    fn from_iter<T: IntoIterator<Item = DataSource>>(sources: T) -> Self {
        Self(sources.into_iter().collect())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FrameHeader {
    pub(crate) method: u16,
    pub(crate) call_id: u64,
    pub(crate) recipient: Option<NodeId>,
    /// In a response of a Raft group, its revision. See [`crate::SeenRevisions`].
    pub(crate) revision: u64,
}

pub(crate) struct OutboundFrame {
    pub(crate) call_id: u64,
    pub(crate) length: usize,
    pub(crate) header_and_body: Vec<u8>,
    pub(crate) payload: Payload,
}

impl OutboundFrame {
    pub(crate) fn encode(
        header: FrameHeader,
        body: &impl Serialize,
        payload: Payload,
    ) -> Result<Self> {
        Self::build(header, |buffer| codec::encode_into(body, buffer), payload)
    }

    /// `write_body` appends the body to its argument.
    pub(crate) fn build(
        header: FrameHeader,
        write_body: impl FnOnce(&mut Vec<u8>),
        payload: Payload,
    ) -> Result<Self> {
        let mut buffer = Vec::with_capacity(128);
        buffer.resize(HEADER_BYTES, 0);
        write_body(&mut buffer);
        let (body_length, payload_length) = (buffer.len() - HEADER_BYTES, payload.len());
        if body_length > MAX_BODY_BYTES || payload_length > MAX_PAYLOAD_BYTES {
            return Err(format_error!(
                InvalidArgument,
                "body length {body_length} or payload length {payload_length} exceeds its limit \
                 ({MAX_BODY_BYTES} and {MAX_PAYLOAD_BYTES} bytes)"
            ));
        }
        let mut fields = &mut buffer[CHECKSUM_BYTES..HEADER_BYTES];
        fields.put_u32_le(body_length as u32);
        fields.put_u32_le(payload_length as u32);
        fields.put_u16_le(header.method);
        fields.put_u64_le(header.call_id);
        fields.put_u64_le(header.recipient.map_or(header.revision, |node| node.0));
        let checksum = compute_checksum(&buffer[CHECKSUM_BYTES..]);
        buffer[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        let length = buffer.len() + payload_length;
        Ok(Self { call_id: header.call_id, length, header_and_body: buffer, payload })
    }

    pub(crate) fn encode_keepalive() -> Self {
        Self::encode(FrameHeader::default(), &(), Payload::default()).expect("the frame is empty")
    }
}

pub(crate) struct InboundFrame {
    pub(crate) header: FrameHeader,
    pub(crate) body: Bytes,
    pub(crate) payload: Bytes,
}

struct ReceivedHeader {
    checksum: u32,
    body_length: usize,
    payload_length: usize,
    header: FrameHeader,
}

impl ReceivedHeader {
    fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let mut fields = &bytes[..];
        let (checksum, body_length) = (fields.get_u32_le(), fields.get_u32_le() as usize);
        let payload_length = fields.get_u32_le() as usize;
        let (method, call_id) = (fields.get_u16_le(), fields.get_u64_le());
        let (recipient, revision) = match fields.get_u64_le() {
            revision if method == KEEPALIVE_METHOD => (None, revision),
            node => (Some(NodeId(node)).filter(|node| node.0 != 0), 0),
        };
        let header = FrameHeader { method, call_id, recipient, revision };
        Self { checksum, body_length, payload_length, header }
    }

    /// Returns the total length of the body and the payload.
    fn check_length(&self, max_length: usize) -> io::Result<usize> {
        let Self { body_length, payload_length, .. } = *self;
        let message = match body_length + payload_length {
            length if length > max_length => {
                format!("frame length {length} exceeds the limit of {max_length} bytes")
            }
            _ if body_length > MAX_BODY_BYTES || payload_length > MAX_PAYLOAD_BYTES => format!(
                "body length {body_length} or payload length {payload_length} exceeds its limit"
            ),
            length => return Ok(length),
        };
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

/// If `bytes` starts with a whole frame, returns its length and whether it is a notification.
/// A simulated network uses this to drop, duplicate and reorder notifications.
pub fn inspect_frame(bytes: &[u8]) -> Option<(usize, bool)> {
    let ReceivedHeader { body_length, payload_length, header, .. } =
        ReceivedHeader::decode(bytes.first_chunk()?);
    let length = HEADER_BYTES + body_length + payload_length;
    (length <= bytes.len())
        .then_some((length, header.call_id == 0 && header.method != KEEPALIVE_METHOD))
}

/// Collects the bytes of one frame after another.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    buffer: Vec<u8>,
    /// The length of the frame in `buffer`, or 0 until its header is complete.
    length: usize,
}

impl FrameDecoder {
    pub(crate) fn count_missing_bytes(&self) -> usize {
        self.length.saturating_sub(self.buffer.len())
    }

    /// Consumes `input` up to the end of the next frame. One whose body and payload exceed
    /// `max_length` is refused before allocation.
    pub(crate) fn take_frame(
        &mut self,
        input: &mut &[u8],
        max_length: usize,
    ) -> io::Result<Option<InboundFrame>> {
        if self.length == 0 {
            if !self.buffer.is_empty() || input.len() < HEADER_BYTES {
                self.fill_buffer(input, HEADER_BYTES);
            }
            let Some(header) = self.buffer.first_chunk().or(input.first_chunk()) else {
                return Ok(None);
            };
            self.length = HEADER_BYTES + ReceivedHeader::decode(header).check_length(max_length)?;
            self.buffer.reserve_exact(self.length - self.buffer.len());
        }
        self.fill_buffer(input, self.length);
        if self.buffer.len() < self.length {
            return Ok(None);
        }
        let mut body = Bytes::from(std::mem::take(self).buffer);
        let ReceivedHeader { checksum, body_length, header, .. } =
            ReceivedHeader::decode(body.first_chunk().expect("the frame is complete"));
        let payload = body.split_off(HEADER_BYTES + body_length);
        if compute_checksum(&body[CHECKSUM_BYTES..]) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "frame checksum mismatch"));
        }
        body.advance(HEADER_BYTES);
        Ok(Some(InboundFrame { header, body, payload }))
    }

    fn fill_buffer(&mut self, input: &mut &[u8], length: usize) {
        let prefix;
        (prefix, *input) = input.split_at(input.len().min(length - self.buffer.len()));
        self.buffer.extend_from_slice(prefix);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_limits_the_body_and_the_payload_separately() {
        for (offset, max_length) in [(4, MAX_BODY_BYTES), (8, MAX_PAYLOAD_BYTES)] {
            let mut header = [0; HEADER_BYTES];
            header[offset..offset + 4].copy_from_slice(&(max_length as u32 + 1).to_le_bytes());
            let result = FrameDecoder::default().take_frame(&mut &header[..], MAX_FRAME_BYTES);
            assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
        }
    }
}
