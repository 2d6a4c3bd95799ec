//! Lists the chunks that retained versions show, which `fsck` compares with the released ones (I6).

use std::collections::BTreeMap;

use piecelog_proto::Result;
use piecelog_proto::reclamation::{ListLiveChunks, LiveChunks};

use super::{LogState, describe_absent_file};
use crate::block::{Entry, Overwrites};
use crate::owner_map::OwnerMap;

impl LogState {
    pub fn list_live_chunks(
        &self,
        request: &ListLiveChunks,
        chunk_bytes: u32,
    ) -> Result<LiveChunks> {
        let file =
            self.files.get(&request.file).ok_or_else(|| describe_absent_file(request.file))?;
        let options = &self.context.options;
        let (mut overwrites, mut owner_map) =
            (Overwrites::default(), OwnerMap::new(options.block_bytes));
        let (mut pieces, mut entry_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut add_entries = |overwrites: &Overwrites| {
            for (index, entry) in overwrites.entries.iter().enumerate() {
                if let Some(piece) = self.context.packs.find_stored_piece(entry) {
                    let chunks = (overwrites.iter_live_offsets(index)).map(|offsets| {
                        offsets.start / chunk_bytes..offsets.end.div_ceil(chunk_bytes)
                    });
                    pieces.entry(piece.to_location(self.group).id).or_default().extend(chunks);
                }
            }
            overwrites.entries.len()
        };
        let index = &file.index;
        let mut next_block_index = index.find_block_from(request.block_index);
        while let Some(block_index) =
            next_block_index.filter(|_| entry_count < options.max_plan_runs)
        {
            let block = &*index.get_block(block_index).expect("the key was found");
            overwrites.analyze_block(block, &file.versions, &mut owner_map);
            entry_count += add_entries(&overwrites);
            // A clone or restore copies entries that overwrite each other into one version.
            let mut newer_entries = Vec::from_iter(block.iter_newer(file.versions.get_floor()));
            newer_entries.sort_by_key(Entry::get_order);
            for entries in newer_entries.chunk_by(|left, right| left.version == right.version) {
                entries.clone_into(&mut overwrites.entries);
                overwrites.analyze_entries(&file.versions, &mut owner_map);
                entry_count += add_entries(&overwrites);
            }
            next_block_index = index.find_block_from(block_index + 1);
        }
        let pieces = pieces.into_iter().map(|(id, chunks)| (id, chunks.into())).collect();
        Ok(LiveChunks { pieces, next_block_index })
    }
}
