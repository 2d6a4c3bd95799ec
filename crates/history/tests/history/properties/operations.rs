//! Random operations, each applied to both the state machine and the model.

use piecelog_history::Command;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::record::{Record, Run};
use piecelog_proto::{ByteRange, ErrorKind, FileId, FileKey, StridedRange, Version};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Profile, Scenario};
use crate::harness::{FILE, PieceKey, RETENTION, create_tag, create_write, get_error_kind};
use crate::model::{ModelFile, ModelVersion, iter_record_bytes};

impl Scenario {
    fn generate_rows(&mut self, max_offset: u64) -> StridedRange {
        let offset = self.rng.random_range(0..max_offset);
        if self.rng.random_bool(0.3) {
            let length = self.rng.random_range(1..12);
            let stride = length + self.rng.random_range(0..20);
            return StridedRange { offset, length, stride, count: self.rng.random_range(1..8) };
        }
        let max_length = 1 << self.rng.random_range(0..8);
        ByteRange::new(offset, offset + self.rng.random_range(1..=max_length)).into()
    }

    fn generate_record(&mut self, max_offset: u64) -> Record {
        let mut record = Record::default();
        let max_count = if self.rng.random_bool(0.8) { 1 } else { 3 };
        for _ in 0..self.rng.random_range(1..=max_count) {
            let run_count = self.rng.random_range(1..=max_count);
            let runs: Vec<_> = (0..run_count).map(|_| self.generate_rows(max_offset)).collect();
            self.harness.extend_record(&mut record, &runs);
        }
        self.register_pieces(&record);
        record
    }

    fn register_pieces(&mut self, record: &Record) {
        let lease = self.harness.lease;
        self.uploaded_pieces
            .extend(record.pieces.iter().map(|piece| ((lease, piece.sequence), piece.length)));
    }

    fn get_model(&mut self, file: FileKey) -> &mut ModelFile {
        self.files.get_mut(&file).unwrap()
    }

    pub fn commit_random_change(&mut self, file: FileKey) {
        let size = self.rng.random_range(0..self.max_offset * 2);
        let change = match self.rng.random_range(0..60) {
            0..3 => Change::Append { record: self.generate_record(2) },
            3..6 => Change::Truncate { size },
            6 => Change::Replace { record: self.generate_record(self.max_offset), size },
            7 if self.profile != Profile::Exact => {
                let source = self.choose_retained(file);
                self.copy_sources.insert((file, source));
                Change::Restore { selector: VersionSelector::Number(source), fence: false }
            }
            _ => create_write(self.generate_record(self.max_offset)),
        };
        let result = self.harness.commit_change(file, change.clone()).unwrap();
        let lease = self.harness.lease;
        let model = self.get_model(file);
        assert_eq!(result.previous_size, model.get_bytes(model.get_latest()).len() as u64);
        model.apply_change(&change, lease);
        assert_eq!(result.version, model.get_latest());
    }

    /// Commits the whole of a new piece, or any part of the staged one, and leaves it unsettled.
    pub fn write_from_staged_piece(&mut self, file: FileKey) {
        let rows = self.generate_rows(self.max_offset);
        let length = rows.count_bytes() as u32;
        let record = match self.staged_piece.filter(|piece| piece.length >= length) {
            Some(piece) => {
                let piece_offset = self.rng.random_range(0..=piece.length - length);
                let run = Run { rows, piece_index: 0, piece_offset };
                Record { pieces: [piece].into(), runs: [run].into() }
            }
            None => {
                self.settle_staged_piece();
                let mut record = self.harness.create_record(&[rows]);
                record.pieces[0].length += 100 * self.rng.random_range(0..2);
                self.register_pieces(&record);
                self.staged_piece = Some(record.pieces[0]);
                record
            }
        };
        let (change, lease) = (create_write(record), self.harness.lease);
        let commit = self.harness.create_commit(file, change.clone());
        self.harness.apply(Command::Commit(commit)).unwrap();
        self.get_model(file).apply_change(&change, lease);
    }

    pub fn get_staged_key(&self) -> Option<PieceKey> {
        Some((self.harness.lease, self.staged_piece?.sequence))
    }

    pub fn settle_staged_piece(&mut self) {
        if let Some(piece) = self.get_staged_key() {
            self.harness.settle_sequence(piece);
            self.staged_piece = None;
        }
    }

    pub fn write_conditionally(&mut self, file: FileKey) {
        let (since, lease) = (self.choose_retained(file), self.harness.lease);
        let record = self.generate_record(self.max_offset);
        let model = &self.files[&file];
        let (old, new) = (model.get_bytes(since), model.get_bytes(model.get_latest()));
        let later = &model.versions[since.0 as usize + 1..];
        let offsets: Vec<_> = iter_record_bytes(&record, lease).map(|(offset, _)| offset).collect();
        let has_changed =
            offsets.iter().any(|&i| old.get(i).unwrap_or(&None) != new.get(i).unwrap_or(&None));
        let is_written =
            later.iter().any(|version| offsets.iter().any(|i| version.written_offsets.contains(i)));
        let min_size = later.iter().map(|version| version.bytes.len()).min().unwrap_or(old.len());
        let is_removed = offsets.iter().any(|offset| (min_size..old.len()).contains(offset));
        let is_written = is_written || (is_removed && !self.has_first_level);
        let is_exact = self.is_change_set_exact(file, since, model.get_latest());

        let change = Change::Write { record, if_unchanged_since: Some(since) };
        let result = self.harness.commit_change(file, change.clone());
        assert!(!is_exact || result.is_err() == is_written, "since {since}: {result:?}");
        if result.is_ok() {
            assert!(
                !has_changed && !is_written,
                "a change since version {since} caused no conflict"
            );
            self.get_model(file).apply_change(&change, lease);
        } else {
            assert_eq!(get_error_kind(result), ErrorKind::Conflict);
        }
    }

    pub fn commit_random_image(&mut self, file: FileKey) {
        let version = self.choose_retained(file);
        let alignment = if self.rng.random_bool(0.7) { self.options.block_bytes.into() } else { 1 };
        let start = self.rng.random_range(0..self.max_offset * 2) / alignment * alignment;
        let end = (start + self.rng.random_range(1..200)).next_multiple_of(alignment);
        let (is_delta, fills_holes) = (self.rng.random_bool(0.3), self.rng.random_bool(0.3));
        self.commit_image(file, version, ByteRange::new(start, end), is_delta, fills_holes);
    }

    /// Copies `range` of `version` to a new piece. A delta copies only some of its extents.
    pub fn commit_image(
        &mut self,
        file: FileKey,
        version: Version,
        range: ByteRange,
        is_delta: bool,
        fills_holes: bool,
    ) -> Record {
        let bytes = self.files[&file].get_bytes(version).to_vec();
        let offsets = range.start..range.end.min(bytes.len() as u64);
        let copied: Vec<_> = offsets
            .filter(|&offset| fills_holes || bytes[offset as usize].is_some())
            .filter(|_| !is_delta || self.rng.random_bool(0.95))
            .collect();
        let extents = copied.chunk_by(|left, right| left + 1 == *right);
        let runs: Vec<_> = extents
            .map(|extent| ByteRange::new(extent[0], extent[0] + extent.len() as u64).into())
            .collect();
        let record = self.harness.create_record(&runs);
        self.register_pieces(&record);
        let copies = iter_record_bytes(&record, self.harness.lease);
        self.image_bytes.extend(copies.map(|(offset, copy)| (copy, bytes[offset])));
        let cleared = if is_delta { vec![] } else { vec![range] };
        self.harness.commit_image(file, version, cleared, &record).unwrap();
        record
    }

    pub fn advance_clock_once(&mut self) {
        let elapsed_ms = self.rng.random_range(0..self.max_clock_step_ms);
        self.harness.advance_clock_once(elapsed_ms);
    }

    pub fn acquire_random_pin(&mut self, file: FileKey) {
        let version = self.choose_retained(file);
        let pin = self.harness.acquire_pin(file, version).unwrap();
        self.get_model(file).pins.push((pin, version));
    }

    pub fn release_random_pin(&mut self) {
        let pinned_files = self.files.values_mut().filter(|model| !model.pins.is_empty());
        if let Some(model) = pinned_files.choose(&mut self.rng) {
            let (pin, _) = model.pins.swap_remove(self.rng.random_range(0..model.pins.len()));
            self.harness.settle_sequence(pin);
        }
    }

    pub fn toggle_random_tag(&mut self, file: FileKey) {
        let name = format!("tag-{}", self.rng.random_range(0..4));
        if self.get_model(file).tags.remove(&name).is_some() {
            self.harness.remove_tag(file, &name).unwrap();
        } else {
            let version = self.choose_retained(file);
            self.harness.add_tag(file, create_tag(&name), version).unwrap();
            self.get_model(file).tags.insert(name, version);
        }
    }

    pub fn replace_lease(&mut self) {
        self.harness.end_lease(self.harness.lease);
        self.harness.open_lease();
        self.staged_piece = None;
        self.files.values_mut().for_each(|model| model.pins.clear());
    }

    pub fn clone_or_delete(&mut self, file: FileKey) {
        let file_count = self.files.values().filter(|model| !model.is_deleted).count();
        if file_count > self.rng.random_range(1..4) {
            return self.delete_file(file);
        }
        let (version, target) = (self.choose_retained(file), FileId(self.files.len() as u64 + 1));
        let command = Command::CloneFile { source: file.id, version, target, retention: RETENTION };
        self.harness.apply(command).unwrap();
        self.copy_sources.insert((file, version));
        let (mut model, bytes) = (ModelFile::new(), self.files[&file].get_bytes(version).to_vec());
        model.versions.push(ModelVersion { bytes, has_cleared: true, ..ModelVersion::default() });
        self.files.insert(FileKey { id: target, ..FILE }, model);
    }

    pub fn delete_file(&mut self, file: FileKey) {
        self.harness.delete_file(file.id);
        let model = self.get_model(file);
        model.is_deleted = true;
        model.tags.clear();
    }

    /// Whether diffs and conditions between the versions must report exactly the written bytes.
    pub fn is_change_set_exact(&self, file: FileKey, old: Version, new: Version) -> bool {
        let later = &self.files[&file].versions[old.0 as usize + 1..=new.0 as usize];
        let has_all_writes = !self.has_first_level
            || self.profile == Profile::Exact
            || new >= self.harness.get_floor(file);
        has_all_writes && !later.iter().any(|version| version.has_cleared)
    }
}
