//! Overlaps the cache misses of consecutive commits, which mostly write to different blocks.

use piecelog_proto::log::{Change, Commit};
use smallvec::SmallVec;
use triomphe::Arc;

use super::LogState;
use crate::Command;
use crate::block::Block;
use crate::prefetch::prefetch_value;

impl LogState {
    /// Loads memory that `commands` will use into the CPU cache.
    pub fn prefetch_state(&self, commands: &[Command]) {
        let blocks = commands.iter().filter_map(|command| self.find_written_block(command));
        let blocks = SmallVec::<[_; 32]>::from_iter(blocks.inspect(|block| {
            prefetch_value(block.heap_ptr().cast::<(usize, Block)>());
        }));
        blocks.into_iter().for_each(|block| block.prefetch_entries());
    }

    /// Returns the block in which a write starts.
    fn find_written_block(&self, command: &Command) -> Option<&Arc<Block>> {
        let Commit { file, change: Change::Write { record, .. }, .. } = command.get_commit()?
        else {
            return None;
        };
        let index = record.runs.first()?.rows.offset >> self.context.options.block_bytes.ilog2();
        self.files.unpacked.get(&file.id)?.index.blocks.get(index)
    }
}
