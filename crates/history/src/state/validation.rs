//! Checks that the parts of a restored snapshot agree, as far as later commands assert it.

use std::collections::BTreeMap;
use std::thread;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::{FileId, LeaseId, Sequence, Version};

use super::{LogState, Timer};
use crate::block::{BLOCKS_PER_EXTENT, Block, Entry};
use crate::file::File;
use crate::file_table::ALL_FILES;
use crate::index::CopySource;
use crate::leases::Liveness;
use crate::packs::{PackContent, PackTable, get_chunk_indexes};
use crate::pieces::SequenceKey;
use piecelog_proto::FORMAT_VERSION;

const MAX_THREAD_COUNT: usize = 8;
const MIN_BLOCKS_PER_THREAD: usize = 4096;

/// A sealed piece counts as this many references, so that no entry can stand in for its span.
const SEALED_REFERENCE_COUNT: u64 = 1 << 40;

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// What the files contain, and what the rest of the state says that they contain.
#[derive(Debug, Default, PartialEq)]
struct Counts {
    block_count: u64,
    entry_count: u64,
    version_count: u64,
    /// The sum of a hash of each piece reference, which compares two multisets in constant memory.
    reference_digest: u64,
}

impl Counts {
    fn add_references(&mut self, (lease, sequence): SequenceKey, count: u64) {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let hash = (lease.0.wrapping_mul(MULTIPLIER) ^ sequence.0).wrapping_mul(MULTIPLIER);
        let term = (hash ^ hash >> 32).wrapping_mul(count);
        self.reference_digest = self.reference_digest.wrapping_add(term);
    }

    fn add_chunk_references(&mut self, pack_number: u64, chunk_index: usize, count: u32) {
        self.add_references((LeaseId(!(chunk_index as u64)), Sequence(pack_number)), count.into());
    }

    /// An entry that lies outside its pack counts as a reference to a piece that cannot be live.
    fn add_entry(&mut self, entry: &Entry, packs: &PackTable) {
        if let Some(number) = entry.get_pack_number()
            && packs
                .by_number
                .get(number)
                .is_some_and(|pack| entry.is_within_piece(pack.count_bytes()))
        {
            for chunk_index in get_chunk_indexes(entry.get_piece_offsets()) {
                self.add_chunk_references(number, chunk_index, 1);
            }
        } else if let Some(piece) = entry.get_piece() {
            self.add_references(piece.key, 1);
        }
    }
}

impl LogState {
    /// Describes the first contradiction in a state whose chunks have all been restored.
    pub fn validate_snapshot(&self) -> Result<(), String> {
        let (context, totals) = (&self.context, self.context.totals);
        let level = context.feature_level;
        ensure!(level <= FORMAT_VERSION, "feature level {level} exceeds {FORMAT_VERSION}");
        ensure!(totals.last_commit_ms <= context.clock.now_ms, "a commit is ahead of the clock");
        for (group, queue) in &context.deaths.queues {
            ensure!(queue.has_valid_chunks(), "the death queue of group {group} is malformed");
        }
        for &(deadline_ms, timer) in &self.timers {
            if let Timer::MaintainFile(id) = timer {
                let maintenance_ms = self.files.get(&id).and_then(|file| file.maintenance_ms);
                ensure!(maintenance_ms == Some(deadline_ms), "file {id} has an unknown timer");
            }
        }
        let (mut holds, mut actual) = (self.count_holds()?, self.validate_all_blocks()?);
        for (id, file) in self.files.range(ALL_FILES) {
            self.validate_file(&file, holds.remove(&id).unwrap_or_default(), &mut actual)
                .map_err(|cause| format!("file {id}: {cause}"))?;
        }
        ensure!(holds.is_empty(), "the held files {:?} do not exist", holds.keys());
        for (_, pack) in context.packs.by_number.iter_from(0) {
            if let PackContent::Stored { piece, .. } = pack.content {
                actual.add_references(piece.key, 1);
            }
        }
        let expected = self.compute_expected_counts()?;
        ensure!(actual == expected, "the files have {actual:?}; expected {expected:?}");
        Ok(())
    }

    fn count_holds(&self) -> Result<BTreeMap<FileId, BTreeMap<Version, u64>>, String> {
        let mut holds = BTreeMap::<_, BTreeMap<_, u64>>::new();
        let mut add_hold =
            |id, version| *holds.entry(id).or_default().entry(version).or_default() += 1;
        let (mut pin_count, expected) = (0, self.context.totals.pin_count);
        let leases = self.context.leases.iter();
        for (_, file, version) in leases.flat_map(|(_, lease)| lease.results.iter_pins()) {
            add_hold(file, version);
            pin_count += 1;
        }
        ensure!(pin_count == expected, "the leases have {pin_count} pins; expected {expected}");
        self.tree_holds.versions.iter().for_each(|(&(_, file), &version)| add_hold(file, version));
        for (id, file) in self.files.range(ALL_FILES) {
            file.iter_own_holds().for_each(|version| add_hold(id, version));
            for copy in &file.index.pending_copies {
                match copy.source {
                    CopySource::Restore(version) => add_hold(id, version),
                    CopySource::Clone(source, version) => add_hold(source, version),
                    CopySource::Zeros | CopySource::Previous => {}
                }
            }
        }
        Ok(holds)
    }

    /// Uses several threads for a large index, because a restart waits for it.
    fn validate_all_blocks(&self) -> Result<Counts, String> {
        let blocks = Vec::from_iter(self.files.unpacked.iter().flat_map(|(&id, file)| {
            file.index.blocks.iter_from(0).map(move |(index, block)| (id, index, block.as_ref()))
        }));
        let mut chunks =
            blocks.chunks(blocks.len().div_ceil(MAX_THREAD_COUNT).max(MIN_BLOCKS_PER_THREAD));
        let first_chunk = chunks.next().unwrap_or_default();
        thread::scope(|scope| {
            let threads = Vec::from_iter(chunks.map(|chunk| {
                (chunk, thread::Builder::new().spawn_scoped(scope, || self.validate_blocks(chunk)))
            }));
            let mut total = self.validate_blocks(first_chunk)?;
            for (chunk, thread) in threads {
                let counts = match thread {
                    Ok(thread) => thread.join().expect("validation does not panic")?,
                    // The process has reached its limit of threads.
                    Err(_) => self.validate_blocks(chunk)?,
                };
                total.block_count += counts.block_count;
                total.entry_count += counts.entry_count;
                total.reference_digest =
                    total.reference_digest.wrapping_add(counts.reference_digest);
            }
            Ok(total)
        })
    }

    fn validate_blocks(&self, blocks: &[(FileId, u64, &Block)]) -> Result<Counts, String> {
        let (now_ms, block_bytes) = (self.context.clock.now_ms, self.context.options.block_bytes);
        let (mut counts, packs) = (Counts::default(), &self.context.packs);
        for &(id, index, block) in blocks {
            let is_valid = index <= MAX_FILE_BYTES / u64::from(block_bytes)
                && block.last_version < self.files.unpacked[&id].versions.get_next()
                && block.last_write_ms <= now_ms
                && block.has_valid_entries(block_bytes, |entry| counts.add_entry(entry, packs))
                && block.has_valid_visible_bytes(block_bytes);
            ensure!(is_valid, "file {id}: block {index} is malformed");
            counts.block_count += 1;
            counts.entry_count += block.count_entries() as u64;
        }
        Ok(counts)
    }

    fn validate_file(
        &self,
        file: &File,
        hold_counts: BTreeMap<Version, u64>,
        counts: &mut Counts,
    ) -> Result<(), String> {
        let (now_ms, block_bytes) = (self.context.clock.now_ms, self.context.options.block_bytes);
        ensure!(file.versions.is_consistent(hold_counts), "its versions or holds are malformed");
        ensure!(file.has_valid_timers(), "a timer has no tag");
        ensure!(file.get_last_activity_ms() <= now_ms, "a change is ahead of the clock");
        let (latest, max_index) =
            (file.versions.get_latest(), MAX_FILE_BYTES / u64::from(block_bytes));
        let indexes = file.versions.infos.get_indexes();
        counts.version_count += indexes.end - indexes.start;
        for (index, extent) in file.index.extents.iter_from(0) {
            let add_reference = |reference: Result<&Entry, _>| match reference {
                Ok(entry) => counts.add_entry(entry, &self.context.packs),
                Err(piece) => counts.add_references(piece, SEALED_REFERENCE_COUNT),
            };
            let is_valid = index <= max_index / BLOCKS_PER_EXTENT
                && extent.is_valid(block_bytes, latest, &self.context.leases, add_reference);
            ensure!(is_valid, "extent {index} is malformed");
        }
        let mut indexes = file.index.blocks.iter_from(0).map(|(index, _)| index);
        ensure!(
            indexes.all(|index| file.index.find_extent(index).is_none()),
            "a block is repeated"
        );
        let pending = file.index.pending_copies.iter().map(|copy| (copy, false));
        let staged = file.index.staged_copies.iter().map(|(_, copy)| (copy, true));
        for (copy, is_staged) in pending.chain(staged) {
            let version = copy.version;
            let is_valid = copy.iter_record_from(0).all(|(index, entry)| {
                if file.index.get_last_version(index) < version {
                    counts.add_entry(&entry, &self.context.packs);
                }
                index <= max_index && entry.is_within_block(block_bytes)
            });
            ensure!(
                is_valid && is_staged == (version > latest),
                "the copy of version {version} is malformed"
            );
        }
        Ok(())
    }

    fn compute_expected_counts(&self) -> Result<Counts, String> {
        let (context, totals) = (&self.context, self.context.totals);
        let mut counts = Counts {
            block_count: totals.block_count,
            entry_count: totals.entry_count,
            version_count: totals.version_count,
            reference_digest: 0,
        };
        let open_number = context.packs.open_number;
        ensure!((1..1 << 63).contains(&open_number), "the open pack has the number {open_number}");
        for (number, pack) in context.packs.by_number.iter_from(0) {
            let is_valid = number < open_number + u64::from(pack.get_data().is_some())
                && pack.entry_counts.len() == pack.count_bytes().div_ceil(CHUNK_BYTES);
            ensure!(is_valid, "pack {number} is malformed");
            for (chunk_index, &count) in pack.entry_counts.iter().enumerate() {
                counts.add_chunk_references(number, chunk_index, count);
            }
        }
        // Both are in ascending order.
        let mut counted_pieces = context.pieces.iter();
        let (mut piece_count, expected) = (0, totals.piece_count);
        for (id, lease) in context.leases.iter() {
            ensure!(id <= context.leases.last_id, "lease {id} has not been allocated");
            for piece in lease.pieces.iter_live() {
                let describe_failure = || format!("the live pieces of lease {id} are malformed");
                let (sequence, liveness) = piece.ok_or_else(describe_failure)?;
                let mut entry_count =
                    if liveness == Liveness::Sealed { SEALED_REFERENCE_COUNT } else { 1 };
                if liveness == Liveness::Counted {
                    let counted = counted_pieces.next().filter(|(key, _)| **key == (id, sequence));
                    entry_count = counted.ok_or_else(describe_failure)?.1.entry_count;
                }
                counts.add_references((id, sequence), entry_count);
                piece_count += 1;
            }
        }
        ensure!(piece_count == expected, "{piece_count} pieces are live; expected {expected}");
        Ok(counts)
    }
}
