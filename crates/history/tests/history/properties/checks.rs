//! Comparisons of the state machine's answers with the model.

use std::collections::BTreeSet;

use piecelog_history::LogState;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::DiffVersions;
use piecelog_proto::reclamation::{ListDeadPieces, ListLivePieces, PieceState};
use piecelog_proto::{ByteRange, FileKey, Version};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{ChunkKey, Profile, Scenario};
use crate::harness::{GROUP, PieceKey, STORAGE_GROUP, list_fragmented_blocks};
use crate::model::overlay_plan;

const WHOLE_FILE: ByteRange = ByteRange { start: 0, end: 1 << 20 };

impl Scenario {
    pub fn check_random_read(&mut self) {
        let (&file, model) = self.files.iter().choose(&mut self.rng).unwrap();
        let retained = self.list_retained(file);
        let probed = Version(self.rng.random_range(0..model.get_latest().0 + 3));
        let result = self.harness.resolve_range(file, probed, WHOLE_FILE);
        let is_held_for_copy = result.is_ok() && self.copy_sources.contains(&(file, probed));
        assert_eq!(
            result.is_ok(),
            retained.contains(&probed) || is_held_for_copy,
            "version {probed}"
        );
        if !retained.is_empty() {
            let bound_count = self.rng.random_range(2..10);
            let mut bounds = (0..self.max_offset * 2).choose_multiple(&mut self.rng, bound_count);
            bounds.sort_unstable();
            let ranges = bounds.chunks_exact(2).map(|pair| ByteRange::new(pair[0], pair[1]));
            let version = self.choose_retained(file);
            self.check_read(file, version, ranges.collect());
        }
    }

    /// Returns the chunks that the reads fetch.
    pub fn check_all_versions(&self) -> BTreeSet<ChunkKey> {
        let mut fetched_chunks = BTreeSet::new();
        for &file in self.files.keys() {
            for version in self.list_retained(file) {
                fetched_chunks.extend(self.check_read(file, version, vec![WHOLE_FILE]));
            }
        }
        fetched_chunks
    }

    /// Checks that the plans give the model's bytes, and only fetch live chunks, which it returns.
    fn check_read(
        &self,
        file: FileKey,
        version: Version,
        mut ranges: Vec<ByteRange>,
    ) -> Vec<ChunkKey> {
        let expected = self.files[&file].get_bytes(version);
        let mut fetched_chunks = Vec::new();
        while !ranges.is_empty() {
            let selector = VersionSelector::Number(version);
            let plan = self
                .harness
                .state
                .isolate_file(file.id)
                .resolve_read(file.id, &selector, &ranges)
                .unwrap();
            assert_eq!((plan.version, plan.size), (version, expected.len() as u64));
            assert!(plan.resolved_end > ranges[0].start);
            assert!(plan.runs.len() <= 2 * self.options.max_plan_runs);
            let (sources, end) = (overlay_plan(&plan), plan.resolved_end.min(plan.size));
            for offset in ranges.iter().flat_map(|range| range.start..range.end.min(end)) {
                let source = sources[offset as usize];
                fetched_chunks
                    .extend(source.map(|(piece, offset)| (piece, offset / self.chunk_bytes)));
                let byte = self.image_bytes.get(&source).unwrap_or(&source);
                assert_eq!(*byte, expected[offset as usize], "version {version}, offset {offset}");
            }
            ranges.iter_mut().for_each(|range| range.start = range.start.max(plan.resolved_end));
            ranges.retain(|range| !range.is_empty());
        }
        fetched_chunks.dedup();
        for chunks in fetched_chunks.chunk_by(|left, right| left.0 == right.0) {
            let piece = chunks[0].0;
            let is_staged = self.get_staged_key() == Some(piece);
            let expected = if is_staged { PieceState::Unsettled } else { PieceState::Live };
            assert_eq!(self.harness.get_piece_state(piece), expected, "{piece:?}");
            let released = chunks.iter().find(|chunk| self.released_chunks.contains(chunk));
            assert_eq!(released, None, "version {version} shows a released chunk");
        }
        fetched_chunks
    }

    pub fn check_diff(&mut self, file: FileKey) {
        let (old, new) = (self.choose_retained(file), self.choose_retained(file));
        let (mut reported, mut next_start) = (Vec::new(), Some(0));
        while let Some(start) = next_start {
            let page = self.harness.state.diff_versions(&DiffVersions { file, old, new, start });
            let page = page.unwrap();
            reported.extend(
                page.ranges.iter().flat_map(|range| range.start as usize..range.end as usize),
            );
            next_start = page.next_start;
        }
        assert!(reported.is_sorted_by(|left, right| left < right));

        let (old, new, model) = (old.min(new), old.max(new), &self.files[&file]);
        let (old_bytes, new_bytes) = (model.get_bytes(old), model.get_bytes(new));
        let offsets = 0..old_bytes.len().max(new_bytes.len());
        let mut changed: BTreeSet<_> =
            offsets.filter(|&i| old_bytes.get(i) != new_bytes.get(i)).collect();
        // A byte may have been written, and be equal again.
        let later = &model.versions[old.0 as usize + 1..=new.0 as usize];
        changed.extend(
            later.iter().flat_map(|version| version.written_offsets.range(..old_bytes.len())),
        );
        assert!(changed.iter().all(|offset| reported.binary_search(offset).is_ok()));
        if self.is_change_set_exact(file, old, new) {
            assert_eq!(reported, Vec::from_iter(changed), "versions {old} and {new}");
        }
    }

    /// Restores the previous snapshot, which is encoded only now, and replays the later commands.
    /// The scenario continues on the restored state.
    pub fn check_snapshot(&mut self) {
        if let Some(snapshot) = self.snapshot.take() {
            let mut restored = LogState::new(GROUP, self.options.clone());
            snapshot.for_each(|chunk| restored.restore_chunk(&chunk).unwrap());
            restored.validate_snapshot().unwrap();
            for (command, response) in self.harness.trace.take().unwrap() {
                assert_eq!(restored.apply(command), response);
                restored.validate_snapshot().unwrap();
            }
            assert!(restored.create_snapshot().eq(self.harness.state.create_snapshot()));
            assert_eq!(restored.prepare_digest()(), self.harness.state.prepare_digest()());
            let [actual, expected] = [&restored, &self.harness.state].map(|state| {
                // Replicas differ in packing, which `charged_index_bytes` ignores.
                let mut status = state.get_status();
                status.index_bytes = 0;
                // The pieces are in the order of the entries, on which conflicts may depend.
                let request =
                    ListLivePieces { group: GROUP, file: None, cursor: Default::default() };
                let pieces = state.list_live_pieces(&request);
                format!("{:?}", (status, list_fragmented_blocks(state), pieces))
            });
            assert_eq!(actual, expected);
            self.release_dead_chunks();
            self.harness.state = restored;
            self.harness.state.set_change_recording(true);
        }
        self.snapshot = Some(self.harness.state.create_snapshot());
        self.harness.trace = Some(Vec::new());
    }

    /// Completes the pending pruning, then checks the live set and the death queue.
    pub fn check_pieces(&mut self) {
        self.settle_staged_piece();
        self.harness.advance_clock(0);
        self.copy_sources.clear();
        let uploaded = self.uploaded_pieces.keys().copied();
        let (live, dead): (BTreeSet<_>, BTreeSet<_>) =
            uploaded.partition(|&piece| self.harness.get_piece_state(piece) != PieceState::Dead);
        assert_eq!(live, self.list_indexed_pieces());
        if self.profile == Profile::Exact {
            assert_eq!(live, self.list_needed_pieces());
        }
        let request =
            ListDeadPieces { group: GROUP, cursors: vec![(STORAGE_GROUP, self.death_cursor)] };
        let deaths = self.harness.state.list_dead_pieces(&request).remove(0);
        assert!(deaths.pieces.iter().all(|piece| dead.contains(piece)));
        assert!(self.live_pieces.difference(&live).all(|piece| deaths.pieces.contains(piece)));
        (self.live_pieces, self.death_cursor) = (live, deaths.next_cursor);
    }

    fn list_indexed_pieces(&self) -> BTreeSet<PieceKey> {
        let (mut pieces, mut next_cursor) = (BTreeSet::new(), Some(Default::default()));
        while let Some(cursor) = next_cursor {
            let request = ListLivePieces { group: GROUP, file: None, cursor };
            let page = self.harness.state.list_live_pieces(&request).unwrap();
            pieces.extend(page.pieces.iter().map(|piece| (piece.id.lease, piece.id.sequence)));
            next_cursor = page.next_cursor;
        }
        pieces
    }

    /// Returns the pieces that are visible at a retained version or were written above the floor.
    fn list_needed_pieces(&self) -> BTreeSet<PieceKey> {
        let mut pieces = BTreeSet::new();
        for (&file, model) in &self.files {
            for version in self.list_retained(file) {
                let extents = model.get_bytes(version).chunk_by(|left, right| {
                    left.map(|(piece, _)| piece) == right.map(|(piece, _)| piece)
                });
                pieces.extend(extents.filter_map(|extent| Some(extent[0]?.0)));
                if !model.is_deleted && version > self.harness.get_floor(file) {
                    pieces.extend(&model.versions[version.0 as usize].pieces);
                }
            }
        }
        pieces
    }

    /// Checks that whole-file images release all other pieces, and that deletion releases the rest.
    pub fn check_final_reclamation(&mut self) {
        self.replace_lease();
        let files = self.files.iter().filter(|(_, model)| !model.is_deleted);
        let files: Vec<_> = files.map(|(&file, _)| file).collect();
        if self.profile != Profile::Exact && self.rng.random_bool(0.5) {
            let images: BTreeSet<_> = files.iter().map(|&file| self.compact_file(file)).collect();
            self.harness.expire_history();
            self.check_all_versions();
            self.check_pieces();
            assert!(self.live_pieces.is_subset(&images), "{:?}", self.live_pieces);
        }
        files.into_iter().for_each(|file| self.delete_file(file));
        self.check_pieces();
        let status = self.harness.state.get_status();
        assert_eq!((status.live_piece_bytes, status.index_bytes, status.pin_count), (0, 0, 0));
        assert_eq!((status.charged_index_bytes, status.sealed_bytes), (0, 0));
    }

    /// Removes the tags of `file`, and returns the piece of an image of its latest version.
    fn compact_file(&mut self, file: FileKey) -> PieceKey {
        for name in std::mem::take(&mut self.files.get_mut(&file).unwrap().tags).into_keys() {
            self.harness.remove_tag(file, &name).unwrap();
        }
        let image =
            self.commit_image(file, self.files[&file].get_latest(), WHOLE_FILE, false, false);
        (self.harness.lease, image.pieces[0].sequence)
    }
}
