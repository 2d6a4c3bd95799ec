//! Seeded requests whose numbers, durations and selectors are at the limits of their types.
//!
//! A panic in a command would stop every replica, and again at each restart.

use std::time::Duration;

use piecelog_history::CommitInline;
use piecelog_history::{Command, HistoryOptions, LogState};
use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::limits::{MAX_FILE_BYTES, MAX_NAME_BYTES, MAX_PIECE_BYTES};
use piecelog_proto::log::inline::MAX_INLINE_BYTES;
use piecelog_proto::log::locks::{FindLockConflict, Lock, LockKind, LockMode, SetLock};
use piecelog_proto::log::{AcquirePin, Change, Consistency, ResolveRead, VersionSelector};
use piecelog_proto::publication::{
    AddTag, DiffVersions, JoinCollectiveTag, ListTags, ListVersions, NewTag, RemoveTag,
    SetRetention, WaitForVersion,
};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{
    ByteRange, ErrorKind, FileId, FileKey, LeaseId, Sequence, StridedRange, Version,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::*;

struct Generator {
    rng: SmallRng,
    harness: Harness,
    last_file: FileId,
}

impl Generator {
    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn generate_option<T>(&mut self, generate: fn(&mut Self) -> T) -> Option<T> {
        self.rng.random_bool(0.5).then(|| generate(self))
    }

    /// Most numbers are small, so that an extreme one gets past the checks of the other fields.
    fn generate_number(&mut self) -> u64 {
        if self.rng.random_ratio(3, 4) {
            return self.rng.random_range(0..4);
        }
        let limits = [0, 1 << 20, MAX_PIECE_BYTES as u64, 1 << 32, MAX_FILE_BYTES, 1 << 63];
        self.choose_item(&limits).wrapping_add_signed(self.rng.random_range(-2..2))
    }

    fn generate_version(&mut self) -> Version {
        Version(self.generate_number())
    }

    fn generate_duration(&mut self) -> Duration {
        Duration::new(self.generate_number(), self.choose_item(&[0, 999_999_999]))
    }

    fn generate_range(&mut self) -> ByteRange {
        ByteRange::new(self.generate_number(), self.generate_number())
    }

    fn generate_name(&mut self) -> String {
        let count = self.choose_item(&[0, 1, 1, 1, MAX_NAME_BYTES, MAX_NAME_BYTES + 1]);
        self.choose_item(&["a", "a", "b", "*", "a*", "\u{e9}", "\0", "7"]).repeat(count)
    }

    fn generate_selector(&mut self) -> VersionSelector {
        match self.rng.random_range(0..4) {
            0 => VersionSelector::Latest,
            1 => VersionSelector::Tag(self.generate_name()),
            _ => VersionSelector::Number(self.generate_version()),
        }
    }

    fn generate_file(&mut self) -> FileKey {
        FileKey { id: FileId(self.last_file.0.wrapping_sub(self.rng.random_range(0..3))), ..FILE }
    }

    fn generate_lock(&mut self) -> Lock {
        let mode = self.choose_item(&[LockMode::Unlocked, LockMode::Shared, LockMode::Exclusive]);
        let (owner, range) = (self.generate_number(), self.generate_range());
        Lock { kind: LockKind::Fcntl, owner, process_id: u32::MAX, range, mode, is_ofd_wait: false }
    }

    fn generate_change(&mut self) -> Change {
        let mut record = Record::default();
        for piece_index in 0..self.rng.random_range(0..3) {
            let [offset, length, gap, count, piece_offset, unused_bytes] =
                std::array::from_fn(|_| self.generate_number());
            let stride = length.wrapping_add(gap);
            let rows = StridedRange { offset, length, stride, count: count as u32 };
            record.runs.push(Run { rows, piece_index, piece_offset: piece_offset as u32 });
            let sequences = [self.harness.create_header().sequence, Sequence(u64::MAX)];
            record.pieces.push(UploadedPiece {
                sequence: self.choose_item(&sequences),
                storage_group: STORAGE_GROUP,
                length: (MAX_PIECE_BYTES as u32).wrapping_sub(unused_bytes as u32),
            });
        }
        match self.rng.random_range(0..6) {
            0 => Change::Append { record },
            1 => Change::Truncate { size: self.generate_number() },
            2 => Change::Replace { record, size: self.generate_number() },
            3 => Change::Restore { selector: self.generate_selector(), fence: self.rng.random() },
            _ => Change::Write {
                record,
                if_unchanged_since: self.generate_option(Self::generate_version),
            },
        }
    }

    fn generate_command(&mut self) -> Command {
        let (file, selector) = (self.generate_file(), self.generate_selector());
        let (mut header, fence_count) = (self.harness.create_header(), self.generate_number());
        if self.rng.random_ratio(1, 8) {
            header.sequence.0 = self.generate_number();
        } else if self.rng.random_ratio(1, 8) {
            header.sequence.0 = header.sequence.0.wrapping_sub(self.rng.random_range(0..20));
        } else if self.rng.random_ratio(1, 50) {
            header.settled.push(Sequence(self.generate_number())..Sequence(self.generate_number()));
        }
        let (name, ttl) = (self.generate_name(), self.generate_option(Self::generate_duration));
        let tag = NewTag { name, ttl, replace: self.rng.random() };
        let (change, duration) = (self.generate_change(), self.generate_duration());
        let mut commit = self.harness.create_commit(file, change);
        (commit.header, commit.fence_count) = (header.clone(), fence_count);
        match self.rng.random_range(0..30) {
            0 => {
                self.last_file = self.last_file.next();
                Command::CreateFile { file: self.last_file, retention: RETENTION }
            }
            1 => {
                self.last_file = self.last_file.next();
                let (version, target) = (self.generate_version(), self.last_file);
                Command::CloneFile { source: file.id, version, target, retention: RETENTION }
            }
            2 => Command::DeleteFiles { files: file.id..=file.id },
            3..7 => Command::AcquirePin(AcquirePin { header, file, selector }),
            7 => Command::AddTimedPin(AddTimedPin { file, selector, duration }),
            8..10 => Command::AddTag(AddTag { header, file, fence_count, tag, selector }),
            10 => Command::RemoveTag(RemoveTag {
                header,
                file,
                name: tag.name,
                fence_count: u64::MAX,
            }),
            11..14 => Command::JoinCollectiveTag(JoinCollectiveTag {
                header,
                file,
                fence_count,
                tag,
                rank: self.generate_number() as u32,
                rank_count: self.generate_number() as u32,
                timeout: duration,
                poll_timeout: duration,
            }),
            14..18 => {
                let lock = self.generate_lock();
                Command::SetLock(SetLock { header, file, lock, poll_timeout: ttl })
            }
            18 => {
                let history_bytes = self.generate_option(Self::generate_number);
                Command::SetRetention(SetRetention {
                    header,
                    file,
                    window: ttl,
                    history_bytes,
                    fence_count: u64::MAX,
                })
            }
            19..22 if self.harness.state.get_feature_level() >= 2 => {
                commit.change.get_record_mut().into_iter().for_each(|record| record.pieces.clear());
                let length = self.choose_item(&[0, 1, MAX_INLINE_BYTES, MAX_INLINE_BYTES + 1]);
                Command::CommitInline(CommitInline { commit, data: vec![1; length].into() })
            }
            _ => Command::Commit(commit),
        }
    }

    /// Returns whether the command succeeded.
    fn apply_command(&mut self) -> bool {
        let command = self.generate_command();
        self.harness.state.estimate_command_units(&command);
        self.harness.state.prefetch_state(std::slice::from_ref(&command));
        match command {
            Command::Commit(commit) => self.harness.execute_commit(commit).is_ok(),
            command => self.harness.apply(command).is_ok(),
        }
    }

    fn run_queries(&mut self) {
        let (file, selector) = (self.generate_file(), self.generate_selector());
        let [old, new] = std::array::from_fn(|_| self.generate_version());
        let (start, lock) = (self.generate_number(), self.generate_lock());
        let (ranges, start_after) = ([self.generate_range()].into(), Some(self.generate_name()));
        let state = &self.harness.state;
        let read = ResolveRead {
            file,
            selector,
            consistency: Consistency::Linearizable,
            ranges,
            is_background: false,
        };
        state.is_costly_read(&read, 1024);
        let _ = state.resolve_read(file.id, &read.selector, &read.ranges);
        let (selector, poll_timeout) = (read.selector, Duration::MAX);
        let wait = WaitForVersion { file, selector, min_version: old, poll_timeout };
        let _ = state.find_reached_version(&wait);
        let _ = state.diff_versions(&DiffVersions { file, old, new, start });
        let max_count = start as u32;
        let _ =
            state.list_versions(&ListVersions { file, before: Some(old), max_count, tag: None });
        let _ = state.list_tags(&ListTags { file, start_after });
        let _ = state.find_lock_conflict(&FindLockConflict { file, lease: LeaseId(start), lock });
        state.get_maintenance_delay();
    }

    fn check_snapshot(&self) {
        let state = &self.harness.state;
        let mut restored = LogState::new(GROUP, state.options().clone());
        state.create_snapshot().for_each(|chunk| restored.restore_chunk(&chunk).unwrap());
        restored.validate_snapshot().unwrap();
        assert!(restored.create_snapshot().eq(state.create_snapshot()));
    }

    fn check_reclamation(mut self) {
        let harness = &mut self.harness;
        harness.apply(Command::EndLeases { leases: harness.state.list_active_leases() }).unwrap();
        harness.apply(Command::DeleteFiles { files: FileId(0)..=FileId(u64::MAX) }).unwrap();
        harness.advance_clock(0);
        harness.advance_clock(piecelog_proto::gateway::MAX_PIN_DURATION.as_millis() as u64);
        let status = harness.state.get_status();
        assert_eq!((status.live_piece_count, status.charged_index_bytes), (0, 0));
    }
}

#[test]
fn extreme_requests_leave_a_state_that_can_be_restored_and_reclaimed() {
    let mut success_count = 0;
    for seed in 0..300 {
        println!("seed {seed}");
        let options = HistoryOptions { max_step_entries: 2, ..HistoryOptions::default() };
        let mut harness = Harness::at_first_feature_level(options);
        let level = 1 + seed % piecelog_proto::FORMAT_VERSION;
        harness.apply(Command::RaiseFeatureLevel { level }).unwrap();
        let rng = SmallRng::seed_from_u64(seed.into());
        let mut generator = Generator { rng, harness, last_file: FILE.id };
        for step in 1..=400 {
            success_count += usize::from(generator.apply_command());
            generator.run_queries();
            if step % 50 == 0 {
                generator.harness.advance_clock_once(WINDOW_MS / 2);
                generator.harness.open_lease();
            }
        }
        generator.check_snapshot();
        generator.check_reclamation();
    }
    assert!(success_count > 10_000, "only {success_count} commands succeeded");
}

#[test]
fn highest_version_of_a_removed_file_is_not_found() {
    let mut harness = Harness::default();
    harness.acquire_pin(FILE, Version(0)).unwrap();
    harness.delete_file(FILE.id);
    let version = Version(u64::MAX);
    assert_eq!(get_error_kind(harness.acquire_pin(FILE, version)), ErrorKind::NotFound);
    let read = harness.resolve_range(FILE, version, ByteRange::new(0, 1));
    assert_eq!(get_error_kind(read), ErrorKind::NotFound);
}
