//! Incompressible payloads that are regenerated from eight bytes.

use std::num::NonZeroU64;

use bytes::Bytes;
use piecelog_proto::StridedRange;
use serde::{Deserialize, Serialize};

const WORD_BYTES: usize = size_of::<u64>();

/// A position in one pseudorandom stream of 2^64 bytes. A write with this content stores the
/// stream's byte `position + offset` at each file offset that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content(NonZeroU64);

impl Content {
    /// Returns new content. The position is far enough from 0 and 2^64 for any file offset.
    pub fn generate() -> Self {
        Self::at_position(rand::random_range(1 << 60..15 << 60))
    }

    fn at_position(position: u64) -> Self {
        Self(NonZeroU64::new(position).expect("the position exceeds every file offset"))
    }

    /// Returns the content that has at `offset` what this one has at offset 0.
    pub fn move_to_offset(self, offset: u64) -> Self {
        Self::at_position(self.0.get() - offset)
    }

    /// Fills `buffer` with the bytes that start at the file offset `offset`.
    pub fn fill_buffer(self, offset: u64, buffer: &mut [u8]) {
        let position = self.0.get() + offset;
        let first_index = position / WORD_BYTES as u64;
        let skipped_count = position as usize % WORD_BYTES;
        let (head, body) = buffer.split_at_mut(buffer.len().min(WORD_BYTES - skipped_count));
        head.copy_from_slice(&generate_word(first_index)[skipped_count..][..head.len()]);
        let (words, tail) = body.as_chunks_mut();
        let mut index = first_index.wrapping_add(1);
        for word in words {
            *word = generate_word(index);
            index = index.wrapping_add(1);
        }
        tail.copy_from_slice(&generate_word(index)[..tail.len()]);
    }

    /// Returns the concatenated bytes of `rows`.
    pub fn build_payload(self, rows: StridedRange) -> Bytes {
        let mut payload = vec![0; rows.count_bytes() as usize];
        for (row, row_index) in payload.chunks_exact_mut(rows.length as usize).zip(0..) {
            self.fill_buffer(rows.get_row(row_index).start, row);
        }
        payload.into()
    }
}

/// The output function of the wyrand generator, applied to a counter.
fn generate_word(index: u64) -> [u8; WORD_BYTES] {
    let state = index.wrapping_mul(0x2d35_8dcc_aa6c_78a5);
    let product = u128::from(state) * u128::from(state ^ 0x8bb8_4b93_962e_acc9);
    (product as u64 ^ (product >> 64) as u64).to_le_bytes()
}

pub fn compute_digest(data: &[u8]) -> u64 {
    crc_fast::crc64_nvme(data)
}

#[cfg(test)]
mod tests {
    use piecelog_proto::ByteRange;

    use super::*;

    #[test]
    fn every_subrange_has_the_bytes_of_the_whole() {
        let content = Content::generate();
        let whole = content.build_payload(ByteRange::new(0, 40).into());
        for (start, end) in (0..40).flat_map(|start| (start + 1..=40).map(move |end| (start, end)))
        {
            let part = content.build_payload(ByteRange::new(start, end).into());
            assert_eq!(part, whole.slice(start as usize..end as usize));
        }
        assert_eq!(content.move_to_offset(13).build_payload(ByteRange::new(13, 53).into()), whole);
    }
}
