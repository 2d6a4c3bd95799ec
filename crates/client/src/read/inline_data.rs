//! Treats the inline data of read plans as one local piece, which needs no fetch.

use piecelog_proto::plan::{PieceLocation, ReadPlan, RunSource};
use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};

/// No stored piece has this ID. It is the lowest, so its fragments are the first of a layout.
pub(super) const INLINE_PIECE: PieceId =
    PieceId { group: GroupId::ROOT, lease: LeaseId(0), sequence: Sequence(0) };

/// Moves the inline data of `plan` to the end of `inline_data`, the content of [`INLINE_PIECE`].
pub(super) fn extract_inline_data(plan: &mut ReadPlan, inline_data: &mut Vec<u8>) {
    let (piece_index, previous_length) = (plan.pieces.len() as u32, inline_data.len());
    for run in &mut plan.runs {
        if let RunSource::Inline(data) = &run.source {
            let piece_offset = inline_data.len() as u32;
            inline_data.extend_from_slice(data);
            run.source = RunSource::Piece { piece_index, piece_offset };
        }
    }
    if inline_data.len() > previous_length {
        plan.pieces.push(PieceLocation { id: INLINE_PIECE, storage_group: StorageGroupId(0) });
    }
}
