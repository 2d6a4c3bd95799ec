//! Groups extents into the fragments that are fetched for them.

use std::ops::Range;

use piecelog_proto::StorageGroupId;
use piecelog_proto::access::Capability;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::storage::Fragment;

use super::overlay::Extent;

/// A fragment and the storage group that holds its piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LocatedFragment {
    pub(crate) span: Fragment,
    pub(crate) storage_group: StorageGroupId,
    pub(crate) capability: Capability,
}

/// Extents, and fragments such that each extent lies within one of them.
#[derive(Debug)]
pub(crate) struct FragmentLayout {
    pub(crate) extents: Vec<Extent>,
    pub(crate) fragments: Vec<LocatedFragment>,
    /// For each extent, the index of its fragment.
    pub(crate) fragment_indexes: Vec<usize>,
}

impl FragmentLayout {
    /// Extents of one piece share a fragment if at most `max_gap_bytes` of the piece separate them.
    pub(crate) fn new(extents: Vec<Extent>, max_gap_bytes: u32) -> Self {
        let mut order: Vec<usize> = (0..extents.len()).collect();
        order.sort_unstable_by_key(|&index| (extents[index].piece.id, extents[index].piece_offset));

        let mut fragments: Vec<LocatedFragment> = Vec::new();
        let mut fragment_indexes = vec![0; extents.len()];
        for extent_index in order {
            let extent = &extents[extent_index];
            let (piece, offset) = (extent.piece.id, extent.piece_offset);
            match fragments.last_mut().map(|fragment| &mut fragment.span) {
                Some(span)
                    if span.piece == piece
                        && can_fetch_gap(span.offset + span.length..offset, max_gap_bytes) =>
                {
                    span.length = span.length.max(extent.get_piece_end() - span.offset);
                }
                _ => fragments.push(LocatedFragment {
                    span: Fragment { piece, offset, length: extent.range.len() as u32 },
                    storage_group: extent.piece.storage_group,
                    capability: extent.capability,
                }),
            }
            fragment_indexes[extent_index] = fragments.len() - 1;
        }
        Self { extents, fragments, fragment_indexes }
    }
}

/// A gap must not contain a whole chunk, because nodes release the chunks that no version shows.
fn can_fetch_gap(gap: Range<u32>, max_gap_bytes: u32) -> bool {
    let first_chunk_end = (gap.start as usize).next_multiple_of(CHUNK_BYTES) + CHUNK_BYTES;
    gap.len() <= max_gap_bytes as usize && (gap.end as usize) < first_chunk_end
}

#[cfg(test)]
mod tests {
    use piecelog_proto::ByteRange;

    use super::*;
    use crate::read::overlay::tests::build_location;

    #[test]
    fn fragments_span_small_gaps_within_one_piece() {
        let sources = [(1, 0), (2, 0), (1, 14), (2, 15)];
        let extents = sources.into_iter().zip(0..).map(|((sequence, piece_offset), index)| {
            let range = ByteRange::new(index * 10, index * 10 + 10);
            Extent {
                range,
                piece: build_location(sequence),
                piece_offset,
                capability: Default::default(),
            }
        });

        let layout = FragmentLayout::new(extents.collect(), 4);

        let spans = layout.fragments.iter().map(|fragment| fragment.span);
        let spans: Vec<_> =
            spans.map(|span| (span.piece.sequence.0, span.offset, span.length)).collect();
        assert_eq!(spans, [(1, 0, 24), (2, 0, 10), (2, 15, 10)]);
        assert_eq!(layout.fragment_indexes, [0, 1, 0, 2]);
    }

    #[test]
    fn no_fragment_includes_a_chunk_without_a_visible_byte() {
        for (piece_offsets, expected_count) in
            [([4086, 8192], 2), ([4087, 8192], 1), ([4086, 8191], 1)]
        {
            let extents = piece_offsets.map(|piece_offset| Extent {
                range: ByteRange::new(piece_offset.into(), u64::from(piece_offset) + 10),
                piece: build_location(1),
                piece_offset,
                capability: Default::default(),
            });
            assert_eq!(
                FragmentLayout::new(extents.into(), u32::MAX).fragments.len(),
                expected_count
            );
        }
    }
}
