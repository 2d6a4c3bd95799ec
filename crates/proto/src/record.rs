//! The content of a commit record: which bytes of which pieces go where in a file.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::{MAX_PIECE_BYTES, MAX_RUNS_PER_VERSION};
use crate::{Result, Sequence, StorageGroupId, StridedRange, format_error};

/// A piece of the committing lease that is durable on two members of `storage_group`.
/// Several records may name it, until its sequence is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadedPiece {
    pub sequence: Sequence,
    pub storage_group: StorageGroupId,
    pub length: u32,
}

/// Maps `rows` of a file to consecutive bytes of one piece, starting at `piece_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub rows: StridedRange,
    /// An index into [`Record::pieces`].
    pub piece_index: u32,
    pub piece_offset: u32,
}

/// Runs in the order in which they apply, so a later run wins an overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub pieces: SmallVec<[UploadedPiece; 1]>,
    pub runs: SmallVec<[Run; 1]>,
}

impl Record {
    /// Checks the limits, and that every run lies within its piece.
    pub fn validate(&self) -> Result<()> {
        let (run_count, piece_count) = (self.runs.len(), self.pieces.len());
        if run_count.max(piece_count) > MAX_RUNS_PER_VERSION {
            return Err(format_error!(
                InvalidArgument,
                "{run_count} runs in {piece_count} pieces exceed the limit of \
                 {MAX_RUNS_PER_VERSION} per version"
            ));
        }
        if let Some(piece) =
            self.pieces.iter().find(|piece| piece.length as usize > MAX_PIECE_BYTES)
        {
            return Err(format_error!(
                InvalidArgument,
                "piece length {} exceeds the limit {MAX_PIECE_BYTES}",
                piece.length
            ));
        }
        self.runs.iter().try_for_each(|run| self.validate_run(run))
    }

    fn validate_run(&self, run: &Run) -> Result<()> {
        run.rows.validate()?;
        let piece_end = u64::from(run.piece_offset) + run.rows.count_bytes();
        match self.pieces.get(run.piece_index as usize) {
            Some(piece) if piece_end <= u64::from(piece.length) => Ok(()),
            _ => Err(format_error!(
                InvalidArgument,
                "piece_index {} names no piece of at least {piece_end} bytes",
                run.piece_index
            )),
        }
    }
}
