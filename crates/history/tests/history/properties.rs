//! Seeded random command sequences, compared with the reference model.
//!
//! `PIECELOG_HISTORY_SEED_COUNT` raises the number of seeds.

mod checks;
mod dead_chunks;
mod operations;
mod sealing;

use std::collections::{BTreeMap, BTreeSet};

use piecelog_history::CommitInline;
use piecelog_history::{Command, DeadChunkFinder, HistoryOptions, SealPlanner};
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::log::{Commit, CommitImage};
use piecelog_proto::record::UploadedPiece;
use piecelog_proto::{FileId, FileKey, Version, codec};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::{FILE, Harness, PieceKey};
use crate::model::{Byte, ModelFile};

const STEP_COUNT: usize = 700;

/// A piece and the index of one of its chunks.
type ChunkKey = (PieceKey, u32);

#[derive(Clone, Copy, PartialEq)]
enum Profile {
    /// No images, clones or restores, so that the model predicts the exact set of live pieces.
    Exact,
    /// All operations.
    Images,
    /// Images, and limits so low that analyses and images are often omitted.
    LowLimits,
    /// All operations, with blocks so small that a file has several extents, and frequent sealing.
    Extents,
}

struct Scenario {
    rng: SmallRng,
    profile: Profile,
    /// The scenario began at the first feature level.
    has_first_level: bool,
    has_sealing: bool,
    options: HistoryOptions,
    /// Writes start below this offset.
    max_offset: u64,
    max_clock_step_ms: u64,
    harness: Harness,
    files: BTreeMap<FileKey, ModelFile>,
    /// The sources of clones and restores since the last time without pending work.
    copy_sources: BTreeSet<(FileKey, Version)>,
    /// The written byte of which each byte of an image piece is a copy.
    image_bytes: BTreeMap<Byte, Byte>,
    /// The length of each piece.
    uploaded_pieces: BTreeMap<PieceKey, u32>,
    /// An unsettled piece of the current lease, which several records name.
    staged_piece: Option<UploadedPiece>,
    chunk_bytes: u32,
    finder: DeadChunkFinder,
    planner: SealPlanner,
    /// The sum of the sealed data after each random sealing.
    sealed_bytes: u64,
    released_chunks: BTreeSet<ChunkKey>,
    /// The pieces that were live at the last check.
    live_pieces: BTreeSet<PieceKey>,
    death_cursor: u64,
    snapshot: Option<Box<dyn Iterator<Item = Vec<u8>> + Send>>,
}

impl Scenario {
    fn new(seed: u64, profile: Profile) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut options = HistoryOptions {
            block_bytes: 1 << rng.random_range(3..10),
            maintenance_budget: *[33, 200, 16_384].choose(&mut rng).unwrap(),
            max_plan_runs: *[1, 6, 8192].choose(&mut rng).unwrap(),
            max_command_units: [40, 200_000][seed as usize % 5 % 2],
            max_step_entries: [2, 8192][seed as usize % 7 % 2],
            max_unpacked_entries: seed % 3 * 100,
            ..HistoryOptions::default()
        };
        if profile == Profile::LowLimits {
            options.max_analysis_rows = rng.random_range(1..40);
            options.max_rewind_entries = rng.random_range(0..20);
        }
        if profile == Profile::Extents {
            options.block_bytes = 1 << rng.random_range(1..3);
        }
        let (chunk_bytes, has_first_level) = (1 << (seed % 5 / 2), seed.is_multiple_of(4));
        let mut scenario = Self {
            chunk_bytes,
            finder: DeadChunkFinder::new(options.block_bytes, chunk_bytes),
            planner: SealPlanner::new(options.block_bytes),
            sealed_bytes: 0,
            released_chunks: BTreeSet::new(),
            staged_piece: None,
            max_offset: rng.random_range(8..400),
            max_clock_step_ms: 1 << rng.random_range(4..11),
            rng,
            profile,
            has_first_level,
            has_sealing: true,
            harness: match has_first_level {
                true => Harness::at_first_feature_level(options.clone()),
                false => Harness::new(options.clone()),
            },
            options,
            files: BTreeMap::from([(FILE, ModelFile::new())]),
            copy_sources: BTreeSet::new(),
            image_bytes: BTreeMap::new(),
            uploaded_pieces: BTreeMap::new(),
            live_pieces: BTreeSet::new(),
            death_cursor: 0,
            snapshot: None,
        };
        scenario.restart_finder();
        scenario
    }

    fn run_step(&mut self) {
        let files = self.files.iter().filter(|(_, model)| !model.is_deleted);
        let file = *files.choose(&mut self.rng).unwrap().0;
        if self.profile == Profile::Extents && self.rng.random_ratio(1, 20) {
            self.run_planner(0.05);
            self.seal_random_blocks(file);
        }
        match self.rng.random_range(0..if self.has_sealing { 254 } else { 238 }) {
            0..110 => self.commit_random_change(file),
            110..116 => self.write_conditionally(file),
            116..130 if self.profile != Profile::Exact => self.commit_random_image(file),
            116..150 => self.advance_clock_once(),
            150..156 => self.acquire_random_pin(file),
            156..161 => self.release_random_pin(),
            161..166 => self.toggle_random_tag(file),
            166 => self.replace_lease(),
            167 if self.profile != Profile::Exact => self.clone_or_delete(file),
            168..172 => self.check_snapshot(),
            172..176 => self.check_pieces(),
            176..182 => self.check_diff(file),
            182 => self.harness.raise_feature_level(),
            183..186 if self.profile != Profile::Exact => self.clone_or_delete(file),
            204..226 => self.release_dead_chunks(),
            226..234 if self.profile != Profile::Exact => self.write_from_staged_piece(file),
            234..236 => self.settle_staged_piece(),
            236 if self.rng.random_ratio(1, 3) => self.check_released_chunks(),
            237 if self.rng.random_ratio(1, 3) => self.restart_finder(),
            238..246 => self.seal_random_blocks(file),
            246..250 => _ = self.run_planner(0.05),
            250..254 if self.profile != Profile::Exact => {
                self.commit_image_with_random_copies(file)
            }
            _ => self.check_random_read(),
        }
    }

    fn list_retained(&self, file: FileKey) -> BTreeSet<Version> {
        let model = &self.files[&file];
        let mut versions = model.list_held();
        if !model.is_deleted {
            versions.extend((self.harness.get_floor(file).0..=model.get_latest().0).map(Version));
        }
        versions
    }

    /// Prefers the held versions and the latest, which would otherwise be rare choices.
    fn choose_retained(&mut self, file: FileKey) -> Version {
        let model = &self.files[&file];
        let preferred = match self.rng.random_range(0..3) {
            0 => model.list_held().into_iter().choose(&mut self.rng),
            1 if !model.is_deleted => Some(model.get_latest()),
            _ => None,
        };
        preferred.or_else(|| self.list_retained(file).into_iter().choose(&mut self.rng)).unwrap()
    }
}

fn run_scenarios(profile: Profile) {
    // Sealing often expires the history first, so only scenarios without it get a long one.
    let (default_count, sealing_options): (_, &[_]) = match profile {
        Profile::Extents => (10, &[true]),
        _ => (100, &[false, true]),
    };
    let seed_count = std::env::var("PIECELOG_HISTORY_SEED_COUNT");
    let mut sealed_bytes = 0;
    for seed in 0..seed_count.map_or(default_count, |count| count.parse().unwrap()) {
        for &has_sealing in sealing_options {
            println!("seed {seed}, has_sealing {has_sealing}");
            let mut scenario = Scenario { has_sealing, ..Scenario::new(seed, profile) };
            (0..STEP_COUNT).for_each(|_| scenario.run_step());
            if has_sealing && profile != Profile::Exact && seed % 2 == 1 {
                scenario.check_end_of_rewrites();
            }
            scenario.check_all_versions();
            scenario.check_released_chunks();
            scenario.check_final_reclamation();
            sealed_bytes += scenario.sealed_bytes;
        }
    }
    assert!(sealed_bytes > 0, "no scenario has sealed a block");
}

#[test]
fn live_pieces_are_exactly_those_of_retained_versions() {
    run_scenarios(Profile::Exact);
}

#[test]
fn images_change_no_retained_version() {
    run_scenarios(Profile::Images);
}

#[test]
fn omitted_analyses_and_images_change_no_retained_version() {
    run_scenarios(Profile::LowLimits);
}

#[test]
fn sealing_across_extents_changes_no_retained_version() {
    run_scenarios(Profile::Extents);
}

/// Mutates the fields of a command. Its compact parts have a length prefix, so they are unwrapped.
fn mutate_command(command: &Command, rng: &mut SmallRng) -> Option<Command> {
    let mut command = command.clone();
    match &mut command {
        Command::Commit(commit) | Command::CommitInline(CommitInline { commit, .. }) => {
            let Commit { header, file, fence_count, change } = commit.clone();
            (commit.header, commit.file, commit.fence_count, commit.change) =
                mutate_value(&(header, file, fence_count, change), rng)?;
        }
        Command::CommitImage(image) => {
            let CommitImage { header, file, version, cleared, record, copies } = image.clone();
            (image.header, image.file, image.version, image.cleared, image.record, image.copies) =
                mutate_value(&(header, file, version, cleared, record, copies), rng)?;
        }
        other => *other = mutate_value(other, rng)?,
    }
    Some(command)
}

/// Replaces one byte of the encoding of `original` with the encoding of a boundary value.
fn mutate_value<T: Serialize + DeserializeOwned>(original: &T, rng: &mut SmallRng) -> Option<T> {
    let value = *[0, 1, 2, 1 << 22, u32::MAX.into(), MAX_FILE_BYTES, u64::MAX].choose(rng)?;
    let mut bytes = codec::compact::encode(original);
    let index = rng.random_range(0..bytes.len());
    bytes
        .splice(index..=index, codec::compact::encode(&value.wrapping_sub(rng.random_range(0..2))));
    codec::compact::decode(&bytes).ok()
}

/// A panic would stop every replica, and again at each restart.
#[test]
fn malformed_commands_leave_a_state_that_can_be_reclaimed() {
    let mut commit_count = 0;
    for seed in 0..100 {
        let mut scenario = Scenario::new(seed, Profile::Images);
        let mut harness = Harness::new(scenario.options.clone());
        let mut finder = DeadChunkFinder::new(scenario.options.block_bytes, 4);
        harness.state.set_change_recording(true);
        for _ in 0..STEP_COUNT {
            (scenario.snapshot, scenario.harness.trace) = (None, Some(Vec::new()));
            scenario.run_step();
            for (command, _) in scenario.harness.trace.take().unwrap() {
                let is_from_client = !matches!(command, Command::AdvanceClock { .. });
                let mutant = mutate_command(&command, &mut scenario.rng).filter(|_| is_from_client);
                let is_settlement = matches!(command, Command::SettleLease { .. });
                let mutant = mutant.filter(|_| !is_settlement || scenario.rng.random_ratio(1, 50));
                let _ = harness.apply(mutant.unwrap_or(command));
            }
            if scenario.rng.random_ratio(1, 50) {
                let changes = harness.state.take_changes();
                finder.find_dead_chunks(&harness.state.create_index_snapshot(), [changes]);
            }
        }
        harness.apply(Command::DeleteFiles { files: FileId(0)..=FileId(u64::MAX) }).unwrap();
        harness.apply(Command::EndLeases { leases: harness.state.list_active_leases() }).unwrap();
        harness.expire_history();
        let status = harness.state.get_status();
        assert_eq!((status.live_piece_count, status.index_bytes), (0, 0), "seed {seed}");
        commit_count += status.commit_count;
    }
    assert!(commit_count > 1000, "only {commit_count} commits reached the index");
}
