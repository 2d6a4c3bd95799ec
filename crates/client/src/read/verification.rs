//! Verifies the fragments in the response of a storage node.

use bytes::Bytes;
use piecelog_erasure::ShardData;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, verify_chunks};
use piecelog_proto::shard::ChunkRanges;
use piecelog_proto::storage::{Fragment, FragmentStatus, PartKind, StripeHeader};

#[derive(Debug, PartialEq, Eq)]
pub(super) enum FragmentError {
    NotFound,
    Corrupt,
    /// The node has not finished the read.
    Delayed,
    /// Data that the node did not verify is wrong. The node may merely have moved the piece.
    Mismatch,
}

/// The verified data of one query.
pub(super) enum Part {
    Span(Bytes),
    Stripes(Box<ShardData>),
}

/// Removes the data of one query from the start of `payload`, and returns it if it is intact.
pub(super) fn take_part(
    request: Fragment,
    kind: PartKind,
    status: FragmentStatus,
    payload: &mut Bytes,
) -> Result<Part, FragmentError> {
    let data = take_fragment(request, &status, payload)?;
    match (status, kind.is_stripes()) {
        (FragmentStatus::Stripes(header), true) => {
            let StripeHeader { shard, checksums, stripe_checksums, .. } = *header;
            let released = ChunkRanges::default();
            Ok(Part::Stripes(
                ShardData { shard, data, checksums, stripe_checksums, released }.into(),
            ))
        }
        (FragmentStatus::Found { .. } | FragmentStatus::Unverified { .. }, false) => {
            Ok(Part::Span(data))
        }
        _ => Err(FragmentError::Corrupt),
    }
}

fn take_fragment(
    fragment: Fragment,
    status: &FragmentStatus,
    payload: &mut Bytes,
) -> Result<Bytes, FragmentError> {
    let mut take_bytes = |length: u32| payload.split_to(payload.len().min(length as usize));
    match status {
        FragmentStatus::NotFound => Err(FragmentError::NotFound),
        FragmentStatus::Delayed => Err(FragmentError::Delayed),
        FragmentStatus::Corrupt => Err(FragmentError::Corrupt),
        FragmentStatus::Found { checksum } => {
            let data = take_bytes(fragment.length);
            let is_intact =
                data.len() == fragment.length as usize && compute_checksum(&data) == *checksum;
            is_intact.then_some(data).ok_or(FragmentError::Corrupt)
        }
        FragmentStatus::Unverified { length, checksums } => {
            let chunks = take_bytes(*length);
            let start = fragment.offset as usize % CHUNK_BYTES;
            let end = start + fragment.length as usize;
            let is_intact = end <= chunks.len() && verify_chunks(&chunks, checksums);
            is_intact.then(|| chunks.slice(start..end)).ok_or(FragmentError::Mismatch)
        }
        FragmentStatus::Stripes(header) => {
            let data = take_bytes(header.length);
            verify_chunks(&data, &header.checksums).then_some(data).ok_or(FragmentError::Corrupt)
        }
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::checksum::compute_chunk_checksums;

    use super::*;
    use crate::read::overlay::tests::build_location;

    #[test]
    fn unverified_chunks_are_accepted_only_whole_and_intact() {
        let chunks: Vec<u8> = (0..5000u32).map(|index| (index % 251) as u8).collect();
        let checksums = compute_chunk_checksums(&chunks);
        let status = FragmentStatus::Unverified { length: 5000, checksums };
        let fragment = Fragment { piece: build_location(1).id, offset: 8200, length: 4100 };
        let take = |payload: &[u8]| take_fragment(fragment, &status, &mut payload.to_vec().into());

        assert_eq!(take(&chunks).unwrap(), chunks[8..4108]);
        assert_eq!(take(&chunks[..4096]), Err(FragmentError::Mismatch));
        let mut damaged = chunks.clone();
        damaged[4100] ^= 1;
        assert_eq!(take(&damaged), Err(FragmentError::Mismatch));
    }
}
