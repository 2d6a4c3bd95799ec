//! Clone and restore, which copy index entries and no data.
//!
//! Each is one command, so its source is retained until all references are counted (I5).

use piecelog_proto::Version;

use super::BlockIndex;
use crate::block::{Entry, get_block_range};
use crate::context::Context;

impl BlockIndex {
    /// Gives `version` of this empty index the content that `source_index` has at `source`.
    pub fn copy_version(
        &mut self,
        source_index: &Self,
        source: Version,
        version: Version,
        context: &mut Context,
    ) {
        for (block_index, block) in source_index.blocks.iter_from(0) {
            self.append_copies(block_index, block.list_visible(source), version, context);
        }
    }

    /// Gives `version` the content of `source`. Blocks without a later write stay as they are.
    pub fn restore_version(&mut self, source: Version, version: Version, context: &mut Context) {
        let changed = self.blocks.iter_from(0).filter(|(_, block)| block.last_version > source);
        for block_index in changed.map(|(block_index, _)| block_index).collect::<Vec<_>>() {
            let entries =
                self.blocks.get(block_index).expect("a listed block exists").list_visible(source);
            self.clear_block(block_index, 0, version, context);
            self.append_copies(block_index, entries, version, context);
        }
    }

    fn append_copies(
        &mut self,
        block_index: u64,
        entries: Vec<Entry>,
        version: Version,
        context: &mut Context,
    ) {
        let block_end = get_block_range(block_index, context.options.block_bytes).end;
        self.data_end = self.data_end.max(block_end);
        self.update_block(block_index, context, |block, context| {
            context.share_entries(&entries);
            for entry in entries.into_iter().skip_while(|entry| entry.get_piece().is_none()) {
                block.append_entry(entry, version, context);
            }
        });
    }
}
