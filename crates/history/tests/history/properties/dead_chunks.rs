//! Compares the reported dead chunks with the piece bytes that reads of retained versions fetch.

use std::collections::BTreeSet;

use piecelog_history::DeadChunkFinder;
use piecelog_proto::reclamation::{ListLiveChunks, PieceState};
use rand::Rng;

use super::{ChunkKey, Scenario};
use crate::harness::GROUP;

impl Scenario {
    /// Plays a new leader, which knows nothing of earlier changes.
    pub fn restart_finder(&mut self) {
        self.finder = DeadChunkFinder::new(self.options.block_bytes, self.chunk_bytes);
        self.harness.state.set_change_recording(true);
    }

    /// Runs one round. Every later read asserts that it fetches no released chunk.
    pub fn release_dead_chunks(&mut self) {
        let changes = self.harness.state.take_changes();
        let snapshot = self.harness.state.create_index_snapshot();
        for dead in self.finder.find_dead_chunks(&snapshot, [changes]) {
            assert_eq!(self.harness.get_piece_state(dead.piece), PieceState::Live);
            let chunks = dead.chunks.iter().flatten();
            self.released_chunks.extend(chunks.map(|chunk| (dead.piece, chunk)));
        }
        assert!(self.finder.count_dead_bytes() <= self.harness.state.get_status().live_piece_bytes);
        assert_eq!(self.list_live_chunks().intersection(&self.released_chunks).next(), None);
    }

    fn list_live_chunks(&self) -> BTreeSet<ChunkKey> {
        let (state, mut live_chunks) = (&self.harness.state, BTreeSet::new());
        for key in self.files.keys().filter(|&&key| !self.list_retained(key).is_empty()) {
            let mut next_block_index = Some(0);
            while let Some(block_index) = next_block_index {
                let request = ListLiveChunks { group: GROUP, file: key.id, block_index };
                let page = state.list_live_chunks(&request, self.chunk_bytes).unwrap();
                for (id, chunks) in page.pieces {
                    live_chunks.extend(
                        chunks.iter().flatten().map(|index| ((id.lease, id.sequence), index)),
                    );
                }
                next_block_index = page.next_block_index;
            }
        }
        live_chunks
    }

    /// Expires the history, and checks that exactly the chunks which no read fetches are released.
    pub fn check_released_chunks(&mut self) {
        if self.rng.random_ratio(1, 4) {
            self.released_chunks.clear();
            self.finder.request_sweep();
        }
        self.harness.expire_history();
        self.release_dead_chunks();
        let fetched_chunks = self.check_all_versions();
        assert_eq!(fetched_chunks.difference(&self.list_live_chunks()).next(), None);
        for (&piece, &length) in &self.uploaded_pieces {
            if length > self.chunk_bytes && self.harness.get_piece_state(piece) == PieceState::Live
            {
                for chunk in (0..length.div_ceil(self.chunk_bytes)).map(|index| (piece, index)) {
                    let is_live = fetched_chunks.contains(&chunk) || self.fills_hole(chunk);
                    assert!(is_live || self.released_chunks.contains(&chunk), "{chunk:?}");
                }
            }
        }
    }

    /// A truncation does not overwrite a hole, so an image's copy of one may stay beyond the size.
    fn fills_hole(&self, (piece, index): ChunkKey) -> bool {
        let mut offsets = index * self.chunk_bytes..(index + 1) * self.chunk_bytes;
        offsets.any(|offset| self.image_bytes.get(&Some((piece, offset))) == Some(&None))
    }
}
