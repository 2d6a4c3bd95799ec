//! Queries about piece liveness. A piece is dead if and only if it is settled and not live (I6).

use piecelog_proto::reclamation::{
    DeadPieces, GetPieceStates, ListDeadPieces, ListLivePieces, LivePieceCursor, LivePieces,
    PieceState,
};
use piecelog_proto::{FileId, Result, Version};

use super::LogState;
use crate::context::Context;

impl LogState {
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

    pub fn list_dead_pieces(&self, request: &ListDeadPieces) -> Vec<DeadPieces> {
        let cursors = request.cursors.iter();
        cursors.map(|&(group, cursor)| self.context.deaths.list_deaths(group, cursor)).collect()
    }

    pub fn list_live_pieces(&self, request: &ListLivePieces) -> Result<LivePieces> {
        let cursor = request.cursor;
        let file_ids = match request.file {
            Some(id) => self.get_file(id).map(|_| id..=id)?,
            None => cursor.file..=FileId(u64::MAX),
        };
        let mut blocks = self.files.range(file_ids).flat_map(|(&id, file)| {
            let first_index = if id == cursor.file { cursor.block_index } else { 0 };
            let blocks = file.index.blocks.iter_from(first_index);
            blocks
                .map(move |(block_index, block)| (LivePieceCursor { file: id, block_index }, block))
        });
        let mut pieces = Vec::new();
        while pieces.len() < self.context.options.max_plan_runs
            && let Some((_, block)) = blocks.next()
        {
            let addresses = block.iter_newer(Version(0)).filter_map(|entry| entry.get_piece());
            pieces.extend(addresses.map(|address| address.to_location(self.group)));
        }
        pieces.dedup();
        Ok(LivePieces { pieces, next_cursor: blocks.next().map(|(cursor, _)| cursor) })
    }
}
