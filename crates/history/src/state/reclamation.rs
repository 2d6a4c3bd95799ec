//! Queries about piece liveness. A piece is dead if and only if it is settled and not live (I6).

use std::ops::RangeInclusive;

use piecelog_proto::reclamation::{
    DeadPieces, GetPieceStates, ListDeadPieces, ListLivePieces, LivePieceCursor, LivePieces,
    PieceState,
};
use piecelog_proto::{FileId, Result};

use super::LogState;
use crate::context::Context;
use crate::index::IndexView;
use crate::{IndexChanges, IndexSnapshot};

impl LogState {
    /// Starts or stops the recording of changes. Either discards those that have been recorded.
    pub fn set_change_recording(&mut self, is_enabled: bool) {
        self.context.changes.recorded = is_enabled.then(IndexChanges::default);
    }

    /// Returns the changes since the last call.
    pub fn take_changes(&mut self) -> IndexChanges {
        self.context.changes.recorded.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Takes constant time.
    pub fn create_index_snapshot(&self) -> IndexSnapshot {
        let Context { leases, pieces, packs, .. } = &self.context;
        let (leases, pieces, packs) = (leases.clone(), pieces.clone(), packs.clone());
        let max_rewind_entries = self.context.options.max_rewind_entries;
        IndexSnapshot {
            files: self.files.unpacked.clone(),
            leases,
            pieces,
            packs,
            max_rewind_entries,
        }
    }

    pub fn get_piece_states(&self, request: &GetPieceStates) -> Result<Vec<PieceState>> {
        request.validate()?;
        let Context { leases, deaths, .. } = &self.context;
        let mut cursors = request.min_cursors.iter();
        let is_lagging = cursors.any(|&(group, cursor)| deaths.get_end_cursor(group) < cursor);
        let states = request.pieces.iter().map(|&key| match leases.get_piece_state(key) {
            PieceState::Live if is_lagging => PieceState::Unsettled,
            state => state,
        });
        Ok(states.collect())
    }

    /// Increases whenever a death queue grows or skips entries.
    pub fn count_deaths(&self) -> u64 {
        let deaths = &self.context.deaths;
        let ends = deaths.queues.values().map(|queue| queue.get_indexes().end);
        ends.fold(deaths.base_cursor, u64::wrapping_add)
    }

    pub fn list_dead_pieces(&self, request: &ListDeadPieces) -> Vec<DeadPieces> {
        let cursors = request.cursors.iter();
        let Context { deaths, leases, .. } = &self.context;
        let pages =
            Vec::from_iter(cursors.map(|&(group, cursor)| deaths.list_deaths(group, cursor)));
        for &piece in pages.iter().flat_map(|page| &page.pieces) {
            let state = leases.get_piece_state(piece);
            assert_eq!(state, PieceState::Dead, "I6: piece {piece:?} is in a death queue");
        }
        pages
    }

    pub fn list_live_pieces(&self, request: &ListLivePieces) -> Result<LivePieces> {
        let cursor = request.cursor;
        let file_ids = match request.file {
            Some(id) => self.get_file(id).map(|_| id..=id)?,
            None => cursor.file..=FileId(u64::MAX),
        };
        Ok(self.list_file_pieces(file_ids, cursor))
    }

    /// Bounds the time for which a page holds the state's lock.
    pub(super) fn count_files_per_page(&self) -> usize {
        self.context.options.max_plan_runs.div_ceil(8)
    }

    pub(super) fn list_file_pieces(
        &self,
        file_ids: RangeInclusive<FileId>,
        cursor: LivePieceCursor,
    ) -> LivePieces {
        let mut page = LivePieces { pieces: Vec::new(), next_cursor: None };
        'files: for (visited_count, (id, file)) in self.files.range(file_ids).enumerate() {
            if visited_count >= self.count_files_per_page() {
                page.next_cursor = Some(LivePieceCursor { file: id, block_index: 0 });
                break;
            }
            let view = IndexView { index: &file.index, sources: &self.list_clone_sources(&file) };
            for block_index in
                view.iter_blocks(if id == cursor.file { cursor.block_index } else { 0 })
            {
                if page.pieces.len() >= self.context.options.max_plan_runs {
                    page.next_cursor = Some(LivePieceCursor { file: id, block_index });
                    break 'files;
                }
                let addresses = (view.iter_entries(block_index))
                    .filter_map(|entry| self.context.packs.find_stored_piece(&entry));
                page.pieces.extend(addresses.map(|address| address.to_location(self.group)));
            }
        }
        page.pieces.dedup();
        page
    }
}
