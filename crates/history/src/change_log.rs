//! Tells the leader's background work where the index has changed, so that it visits nothing else.
//!
//! The log is not replicated state, and affects no result.

use piecelog_proto::{FileId, Version};

use crate::pieces::SequenceKey;

/// Each list may have duplicates.
#[derive(Debug, Default)]
pub struct IndexChanges {
    /// Includes every file whose blocks, floor or holds have changed.
    pub files: Vec<FileId>,
    /// `(file, block index)` of each block that has received entries, and their lowest version.
    pub(crate) blocks: Vec<((FileId, u64), Version)>,
    /// The pieces with a reference count that have lost a reference.
    pub(crate) pieces: Vec<SequenceKey>,
    /// The pieces that have lost their last reference.
    pub(crate) dead_pieces: Vec<SequenceKey>,
}

#[derive(Default)]
pub(crate) struct ChangeLog {
    /// `None` while nothing reads the log.
    pub recorded: Option<IndexChanges>,
}

impl ChangeLog {
    /// Must precede the changes of the file's blocks.
    pub fn select_file(&mut self, file: FileId) {
        if let Some(changes) = &mut self.recorded
            && changes.files.last() != Some(&file)
        {
            changes.files.push(file);
        }
    }

    pub fn record_block(&mut self, block_index: u64, version: Version) {
        if let Some(changes) = &mut self.recorded {
            let file = *changes.files.last().expect("select_file precedes record_block");
            changes.blocks.push(((file, block_index), version));
        }
    }

    pub fn record_death(&mut self, piece: SequenceKey) {
        if let Some(changes) = &mut self.recorded {
            changes.dead_pieces.push(piece);
        }
    }

    pub fn record_piece(&mut self, piece: SequenceKey) {
        if let Some(changes) = &mut self.recorded {
            changes.pieces.push(piece);
        }
    }
}
