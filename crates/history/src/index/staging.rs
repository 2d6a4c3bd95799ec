//! Collects a large record over several commands. No read sees it until it becomes a pending copy.

use piecelog_proto::{Result, Version, format_error};

use super::{BlockIndex, CopySource, PendingCopy, PlacedRecord};
use crate::context::Context;
use crate::pieces::SequenceKey;

/// The version of a staged copy, which no block has reached.
const UNASSIGNED_VERSION: Version = Version(u64::MAX);

impl BlockIndex {
    /// Starts an empty record for `request`, and thereby abandons all earlier ones.
    pub fn begin_staging(&mut self, request: SequenceKey) {
        let copy = PendingCopy::new(CopySource::Previous, UNASSIGNED_VERSION);
        self.staged_copies.push((request, copy));
    }

    pub fn stage_part(
        &mut self,
        request: SequenceKey,
        part: PlacedRecord,
        context: &mut Context,
    ) -> Result<()> {
        context.check_index_space(self.estimate_entry_bytes(part.iter_entries()))?;
        let first_index = part.iter_entries().map(|(index, _)| index).min();
        let mut copy = self.take_staged_copy(request, first_index.unwrap_or(u64::MAX))?;
        self.extend_copy(&mut copy, part, context);
        self.staged_copies.push((request, copy));
        Ok(())
    }

    /// Removes the record of `request`, which must be intact and end by the block `max_index`.
    pub fn take_staged_copy(
        &mut self,
        request: SequenceKey,
        max_index: u64,
    ) -> Result<PendingCopy> {
        let staged = self.staged_copies.pop_if(|(key, copy)| {
            *key == request
                && copy.blocks.start == 0
                && copy.record.last().is_none_or(|(index, _)| index <= max_index)
        });
        staged.map(|(_, copy)| copy).ok_or_else(|| {
            format_error!(InvalidArgument, "a step of request {request:?} is out of order")
        })
    }

    /// Discards the abandoned records within the budget, and returns whether none is left.
    pub fn discard_abandoned_copies(&mut self, is_deleted: bool, context: &mut Context) -> bool {
        while let Some(&(request, _)) = self.staged_copies.first()
            && (is_deleted
                || self.staged_copies.len() > 1
                || context.leases.find_response(request).is_some())
        {
            let (_, mut copy) = self.staged_copies.remove(0);
            if !self.discard_copy(&mut copy, context) {
                self.staged_copies.insert(0, (request, copy));
                return false;
            }
        }
        true
    }
}
